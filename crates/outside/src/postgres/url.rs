//! The options in a binding's URL, or in libpq's `key=value` form.
//!
//! tokio-postgres knows only some of libpq's, and has no way to add any. So they are translated here before it parses the rest.
//! A binding is stored translated, which a node of release 0.3 can read too.

use std::borrow::Cow;

use percent_encoding::percent_decode_str;
use tokio_postgres::Config;

const EXAMPLE: &str = "`postgres` must be a URL such as postgresql://user:password@host:5432/database?sslmode=verify-full";

pub struct Url<'a> {
    /// All that comes before the options. It is empty in the `key=value` form.
    base: &'a str,
    /// Each `key=value` as it is written.
    options: Vec<Cow<'a, str>>,
}

impl<'a> Url<'a> {
    pub fn new(text: &'a str) -> Url<'a> {
        if !["postgres://", "postgresql://"].iter().any(|it| text.starts_with(it)) {
            return Url { base: "", options: keywords(text) };
        }
        // As to the parser, all before the first `@` is the login.
        let host = text.find('@').unwrap_or(0);
        let (base, query) =
            text.split_at(text[host..].find('?').map_or(text.len(), |it| host + it));
        let query = query.strip_prefix('?').unwrap_or(query);
        Url { base, options: query.split_terminator('&').map(Cow::from).collect() }
    }

    fn decode(&self, option: &str) -> (String, String) {
        let decode = |it: &str| match self.base {
            "" => it.trim().trim_matches('\'').to_owned(),
            _ => percent_decode_str(it).decode_utf8_lossy().into_owned(),
        };
        let (key, value) = option.split_once('=').unwrap_or((option, ""));
        (decode(key), decode(value))
    }

    /// Each `sslmode` that it names.
    pub fn ssl_modes(&self) -> Vec<String> {
        let options = self.options.iter().map(|it| self.decode(it));
        options.filter_map(|(key, value)| (key == "sslmode").then_some(value)).collect()
    }

    pub fn push(&mut self, option: &'a str) {
        self.options.push(option.into());
    }

    /// The same with only the options that tokio-postgres knows, and the modes that verify.
    pub fn translate(self) -> Result<Url<'a>, String> {
        let (mut options, mut may_be_secret) = (Vec::new(), false);
        for option in &self.options {
            let (key, value) = self.decode(option);
            let refuse = |why: &str| Err(format!("`postgres` has the option `{key}`, {why}"));
            let alone = Url {
                base: if self.base.is_empty() { "" } else { "postgres://u@h" },
                options: vec![option.clone()],
            };
            options.push(match (&*key, &*value) {
                ("sslmode", "verify-ca" | "verify-full") => option.clone(),
                ("sslmode", "allow") => "sslmode=prefer".into(),
                ("target_session_attrs", "primary") => "target_session_attrs=read-write".into(),
                ("keepalives_count", count) if count.parse::<u32>().is_ok() => {
                    format!("keepalives_retries={count}").into()
                }
                ("sslrootcert", "system") if self.ssl_modes().iter().all(|it| it == "verify-full") => {
                    "sslmode=verify-full".into()
                }
                // These ask for nothing but what the driver does anyway.
                ("client_encoding", name) if ["utf8", "utf-8", "unicode", "auto"].contains(&&*name.to_lowercase()) => continue,
                ("gssencmode", "disable" | "prefer")
                | ("sslsni", "1")
                | ("sslcertmode", "disable" | "allow")
                | ("ssl_min_protocol_version", "TLSv1" | "TLSv1.1" | "TLSv1.2")
                | ("ssl_max_protocol_version", "TLSv1.3")
                | ("fallback_application_name" | "sslcompression", _) => continue,
                _ if alone.text().parse::<Config>().is_ok() => option.clone(),
                _ if may_be_secret => {
                    return Err("`postgres` has an option after the password that cannot be used: \
                        if it is part of the password, quote or encode that, and otherwise put it first to see why".to_owned());
                }
                ("sslrootcert", _) => {
                    return refuse("but a node reads no such file: leave it out, and give the certificates' text as the binding's `ca`");
                }
                ("sslcert" | "sslkey" | "sslpassword", _) => {
                    return refuse("but client certificates are not supported: log in with a password");
                }
                ("passfile" | "service", _) => {
                    return refuse("but a node reads no such file: put what it holds in the URL");
                }
                ("client_encoding", _) => {
                    return refuse("but an agent's text is always UTF-8, which the server converts: leave it out");
                }
                _ if option.contains('=') && key.chars().all(|it| it.is_ascii_alphanumeric() || "_-".contains(it)) => {
                    return refuse("which is not supported, or not with that value: correct it, or leave it out");
                }
                _ => return Err(EXAMPLE.to_owned()),
            });
            may_be_secret = key == "password";
        }
        Ok(Url { base: self.base, options })
    }

    pub fn text(&self) -> String {
        match (self.base, &self.options[..]) {
            ("", options) => options.join(" "),
            (base, []) => base.to_owned(),
            (base, options) => format!("{base}?{}", options.join("&")),
        }
    }

    /// For one that is translated. The modes that verify become `require`, since tokio-postgres knows no others.
    pub fn config(&self) -> Result<Config, String> {
        let plain = |option: &Cow<'a, str>| match self.decode(option) {
            (key, value) if key == "sslmode" && value.starts_with("verify-") => {
                "sslmode=require".into()
            }
            _ => option.clone(),
        };
        let url = Url { base: self.base, options: self.options.iter().map(plain).collect() };
        let config: Config = url.text().parse().map_err(|error| match self.base {
            "" => EXAMPLE.to_owned(),
            _ => format!("{EXAMPLE}: {}", crate::describe(&error)),
        })?;
        let (hosts, addresses) = (config.get_hosts().len(), config.get_hostaddrs().len());
        match hosts {
            0 => Err(format!("{EXAMPLE}, with a host")),
            _ if ![0, hosts].contains(&addresses) => {
                Err("`postgres` needs one `hostaddr` for each host".to_owned())
            }
            _ if ![0, 1, hosts].contains(&config.get_ports().len()) => {
                Err("`postgres` needs one `port`, or one for each host".to_owned())
            }
            _ => Ok(config),
        }
    }
}

/// Splits the `key=value` form. Spaces may surround the `=`, a value may be in single quotes, and a backslash escapes.
fn keywords(mut text: &str) -> Vec<Cow<'_, str>> {
    let mut options = Vec::new();
    while let rest = text.trim_start()
        && !rest.is_empty()
    {
        let value = rest.split_once('=').map_or("", |(_, value)| value.trim_start());
        let quoted = value.strip_prefix('\'');
        let mut characters = quoted.unwrap_or(value).chars();
        while let Some(next) = characters.next() {
            match next {
                '\\' => _ = characters.next(),
                '\'' if quoted.is_some() => break,
                _ => {}
            }
            if quoted.is_none() && characters.as_str().starts_with(char::is_whitespace) {
                break;
            }
        }
        text = characters.as_str();
        options.push(rest[..rest.len() - text.len()].into());
    }
    options
}

#[cfg(test)]
mod tests {
    use super::*;

    fn config(text: &str) -> Result<Config, String> {
        Url::new(text).translate()?.config()
    }

    #[test]
    fn what_the_library_parses_keeps_its_meaning() {
        for text in [
            "postgres://h",
            "postgresql://u:a?b&sslmode=verify-full@h:1,[::1]:2/d?sslmode=require&connect_timeout=2&",
            "postgresql:///d?host=%2Frun&%70assword=a%26b&options=-c%20a=b",
            r"host = h password='a \' sslmode=verify-ca'user=u\ v  sslmode=disable",
        ] {
            assert!(config(text) == Ok(text.parse().unwrap()), "{text}");
            assert!(
                Url::new(text).ssl_modes().iter().all(|it| !it.starts_with("verify")),
                "{text}"
            );
        }
    }

    #[test]
    fn libpqs_options_are_translated_or_refused_by_name() {
        let given = "postgres://h?client_encoding=UTF8&target_session_attrs=primary&gssencmode=disable&keepalives_count=5&sslmode=allow";
        let stored =
            "postgres://h?target_session_attrs=read-write&keepalives_retries=5&sslmode=prefer";
        assert_eq!(Url::new(given).translate().unwrap().text(), stored);
        for option in [
            "sslrootcert=/a",
            "sslcert=/a",
            "gssencmode=require",
            "sslmode=on",
            "port=x",
            "ssl_mode=require",
        ] {
            for text in [format!("postgres://h?{option}"), format!("host=h {option}")] {
                let (key, _) = option.split_once('=').unwrap();
                assert!(config(&text).unwrap_err().contains(&format!("`{key}`")), "{text}");
            }
        }
    }

    #[test]
    fn no_refusal_shows_a_password() {
        for text in [
            "postgres://h?password=a&SECRET=b",
            "postgres://u:SECRET/d",
            "postgres://u:a@b?SECRET@h",
            "host=h password=a SECRET=b",
            "mysql://u:SECRET@h?a=b",
        ] {
            assert!(!config(text).unwrap_err().contains("SECRET"), "{text}");
        }
    }
}
