//! Where a bucket is, and the keys for it. They come from the URL and from six variables, and from nowhere else.

use std::fmt;
use std::str::FromStr;

use hyper::Uri;
use object_store::aws::AmazonS3Builder;
use object_store::path::Path as Key;

const DEFAULT_REGION: &str = "us-east-1";
/// S3 takes keys of 1,024 bytes, and a program's file has a name of 73.
const PREFIX_BYTES_MAX: usize = 900;

/// `s3://BUCKET/PREFIX`. The prefix is a folder, and may be empty.
#[derive(Clone, Debug, PartialEq)]
pub struct BucketUrl {
    pub(super) bucket: String,
    pub(super) prefix: Key,
}

impl BucketUrl {
    pub const SCHEME: &str = "s3://";
}

impl FromStr for BucketUrl {
    type Err = String;

    fn from_str(url: &str) -> Result<BucketUrl, String> {
        let rest = url.strip_prefix(BucketUrl::SCHEME).ok_or("it does not begin with `s3://`")?;
        let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        if !is_name(bucket) {
            return Err("write it as s3://BUCKET/PREFIX. A bucket's name has letters, digits, `-`, `_` and `.`".into());
        }
        if prefix.len() > PREFIX_BYTES_MAX {
            return Err(format!("the prefix has more than {PREFIX_BYTES_MAX} bytes"));
        }
        let prefix = Key::parse(prefix).ok().filter(|_| !prefix.starts_with('/'));
        let prefix = prefix.ok_or(
            "no part of the prefix may be empty, `.` or `..`, or have a control character",
        )?;
        Ok(BucketUrl { bucket: bucket.to_owned(), prefix })
    }
}

impl fmt::Display for BucketUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let slash = if self.prefix.as_ref().is_empty() { "" } else { "/" };
        write!(formatter, "{}{}{slash}{}", BucketUrl::SCHEME, self.bucket, self.prefix)
    }
}

/// It is safe as a part of a URL's host or path.
fn is_name(name: &str) -> bool {
    name.starts_with(|it: char| it.is_ascii_alphanumeric())
        && name.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_.".contains(&it))
}

/// It has no `Debug`, because of its keys.
pub(super) struct Access {
    key_id: String,
    secret_key: String,
    token: Option<String>,
    region: String,
    pub endpoint: String,
}

impl Access {
    /// An empty variable counts as unset. No error repeats a value.
    pub fn from_variables(variable: impl Fn(&str) -> Option<String>) -> Result<Access, String> {
        let get = |name: &str| match variable(name).filter(|it| !it.is_empty()) {
            Some(value) if !value.bytes().all(|it| it.is_ascii_graphic()) => {
                Err(format!("{name} has a space, or a character that is not ASCII"))
            }
            value => Ok(value),
        };
        let (Some(key_id), Some(secret_key)) =
            (get("AWS_ACCESS_KEY_ID")?, get("AWS_SECRET_ACCESS_KEY")?)
        else {
            return Err("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. No other source of credentials is tried".into());
        };
        let region = get("AWS_REGION")?.unwrap_or_else(|| DEFAULT_REGION.to_owned());
        if !is_name(&region) || region.contains('.') {
            return Err(format!(
                "AWS_REGION is not the name of a region, such as {DEFAULT_REGION}"
            ));
        }
        let allows_http = match get("AWS_ALLOW_HTTP")?.map(|it| it.to_lowercase()).as_deref() {
            Some("true" | "1" | "yes" | "y" | "on") => true,
            None | Some("false" | "0" | "no" | "n" | "off") => false,
            Some(_) => return Err("AWS_ALLOW_HTTP is neither `true` nor `false`".into()),
        };
        let endpoint = get("AWS_ENDPOINT_URL")?.unwrap_or_else(|| amazons_endpoint(&region));
        let uri = endpoint.parse::<Uri>().ok().filter(|_| !endpoint.contains(['@', '?', '#']));
        let uri = uri.filter(|it| it.host().is_some_and(|host| !host.is_empty()));
        match uri.as_ref().and_then(Uri::scheme_str) {
            Some("https") => {}
            Some("http") if allows_http => {}
            Some("http") => {
                return Err(
                    "AWS_ENDPOINT_URL is not encrypted. Use https://, or set AWS_ALLOW_HTTP=true"
                        .into(),
                );
            }
            _ => return Err("AWS_ENDPOINT_URL is not of the form https://HOST[:PORT]".into()),
        }
        Ok(Access { key_id, secret_key, token: get("AWS_SESSION_TOKEN")?, region, endpoint })
    }

    /// Without keys, the library would ask the machine's metadata service for some. So this is the only builder.
    pub fn builder(self, url: &BucketUrl) -> AmazonS3Builder {
        let builder = AmazonS3Builder::new()
            .with_access_key_id(self.key_id)
            .with_secret_access_key(self.secret_key)
            .with_region(self.region)
            .with_disable_bulk_delete(true)
            .with_endpoint(self.endpoint)
            .with_bucket_name(&url.bucket);
        self.token.into_iter().fold(builder, AmazonS3Builder::with_token)
    }
}

fn amazons_endpoint(region: &str) -> String {
    let country = if region.starts_with("cn-") { ".cn" } else { "" };
    format!("https://s3.{region}.amazonaws.com{country}")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn access(variables: &str) -> Result<String, String> {
        let pairs = Vec::from_iter(variables.split(';').filter_map(|it| it.split_once('=')));
        let get = |name: &str| pairs.iter().rfind(|it| it.0 == name).map(|it| it.1.to_owned());
        Access::from_variables(get).map(|access| access.endpoint)
    }

    #[test]
    fn only_the_six_variables_count_and_nothing_is_tried_without_keys() {
        let keys = "AWS_ACCESS_KEY_ID=id;AWS_SECRET_ACCESS_KEY=hush";
        let others = "AWS_PROFILE=x;AWS_ENDPOINT=https://x;AWS_ENDPOINT_URL_S3=https://x;AWS_DEFAULT_REGION=x";
        assert!(access(others).unwrap_err().contains("set AWS_ACCESS_KEY_ID"));
        for (more, endpoint) in [
            (others, "https://s3.us-east-1.amazonaws.com"),
            ("AWS_REGION=eu-west-2;AWS_ENDPOINT_URL=", "https://s3.eu-west-2.amazonaws.com"),
            ("AWS_ENDPOINT_URL=http://[::1]:9;AWS_ALLOW_HTTP=TRUE", "http://[::1]:9"),
        ] {
            assert_eq!(access(&format!("{keys};{more}")).unwrap(), endpoint);
        }
        for (more, named) in [
            ("AWS_SECRET_ACCESS_KEY=", "AWS_SECRET_ACCESS_KEY"),
            ("AWS_SESSION_TOKEN=hush\n", "AWS_SESSION_TOKEN"),
            ("AWS_REGION=x.example/", "AWS_REGION"),
            ("AWS_ALLOW_HTTP=perhaps", "AWS_ALLOW_HTTP"),
            ("AWS_ENDPOINT_URL=http://store", "AWS_ALLOW_HTTP=true"),
            ("AWS_ENDPOINT_URL=store:9000", "AWS_ENDPOINT_URL"),
            ("AWS_ENDPOINT_URL=https://id:hush@store", "AWS_ENDPOINT_URL"),
        ] {
            let error = access(&format!("{keys};{more}")).unwrap_err();
            assert!(error.contains(named) && !error.contains("hush"), "{more}: {error}");
        }
    }

    #[test]
    fn a_url_names_a_bucket_and_a_folder_in_it() {
        for (url, meant) in
            [("s3://b", "s3://b"), ("s3://b/", "s3://b"), ("s3://b/a 1/é%/", "s3://b/a 1/é%")]
        {
            assert_eq!(url.parse::<BucketUrl>().unwrap().to_string(), meant);
        }
        for url in ["s3://", "s3:///a", "s3://../a", "s3://k:s@b/a", "s3://b//a", "s3://b/a/../c"] {
            assert!(url.parse::<BucketUrl>().is_err(), "{url}");
        }
    }
}
