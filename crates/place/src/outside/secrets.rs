//! What a backup has in place of a binding that may hold a secret.
//!
//! The name stays bound, so it keeps its identity, its calls and its record of commits. But it is bound to a *blank*: an
//! address at which nothing can listen. So its calls wait until the operator binds it again, in any release.

use std::sync::Arc;

use http::Uri;

use super::{Binding, Bindings, Kind};

const BLANK_SERVICE: &str = "http://bind-again.invalid:0";
/// The database's [location](Binding::location) follows.
const BLANK_DATABASE: &str = "postgresql://bind-again.invalid:0/";

impl Binding {
    pub const WHY_BLANK: &str =
        "a backup holds no secrets, so it must be bound again with `waypoint resource bind`";

    /// Why no call can be made, if this is a blank.
    pub fn why_blank(&self) -> Option<String> {
        let is_blank = self.url == BLANK_SERVICE || self.url.starts_with(BLANK_DATABASE);
        is_blank.then(|| Binding::WHY_BLANK.to_owned())
    }

    pub(super) fn location_before_blank(&self) -> Option<u128> {
        u128::from_str_radix(self.url.strip_prefix(BLANK_DATABASE)?, 16).ok()
    }

    /// Whatever is not known to be harmless counts as a secret. A webhook's is its path.
    fn is_only_an_address(&self) -> bool {
        let Ok(url) = self.url.parse::<Uri>() else { return false };
        let login = url.authority().and_then(|it| Some(it.as_str().rsplit_once('@')?.0));
        let mut options = url.query().into_iter().flat_map(|it| it.split('&'));
        let is_plain = match self.kind {
            Kind::Http => login.is_none() && url.path() == "/" && options.next().is_none(),
            Kind::Postgres => {
                login.is_none_or(|it| !it.contains(':'))
                    && self.url.matches('@').count() == usize::from(login.is_some())
                    && options.all(|it| it.starts_with("sslmode="))
            }
        };
        is_plain
            && url.scheme().is_some()
            && !self.url.contains('#')
            && self.headers.is_empty()
            && self.ca.as_ref().is_none_or(|it| !it.contains("PRIVATE KEY"))
    }

    fn to_blank(&self) -> Binding {
        let Binding { kind, url, headers: _, is_idempotent, ca: _, timeout, connections, manners } =
            self.clone();
        let is_url = ["postgres://", "postgresql://"].iter().any(|it| url.starts_with(it));
        let url = match kind {
            Kind::Http => BLANK_SERVICE.to_owned(),
            Kind::Postgres if is_url => format!("{BLANK_DATABASE}{:x}", self.location()),
            // The location of `host=… password=…` is a hash of the password too.
            Kind::Postgres => BLANK_DATABASE.to_owned(),
        };
        Binding {
            kind,
            url,
            headers: Vec::new(),
            is_idempotent,
            ca: None,
            timeout,
            connections,
            manners,
        }
    }
}

impl Bindings {
    pub(crate) fn blank_secrets(&mut self) {
        for bound in Arc::make_mut(&mut self.0).values_mut() {
            if !bound.binding.is_only_an_address() {
                bound.binding = Arc::new(bound.binding.to_blank());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_bare_address_goes_into_a_backup() {
        for (kind, url, is_kept) in [
            (Kind::Http, "https://h:8443", true),
            (Kind::Http, "http://[::1]/", true),
            (Kind::Http, "https://h/hooks/secret", false),
            (Kind::Http, "https://h?key=secret", false),
            (Kind::Http, "https://h/#secret", false),
            (Kind::Http, "https://secret@h", false),
            (Kind::Postgres, "postgresql://ann@h:5432/erp?sslmode=require", true),
            (Kind::Postgres, "postgresql://ann:secret@h/erp", false),
            (Kind::Postgres, "postgresql://ann:1/secret@h/erp", false),
            (Kind::Postgres, "postgresql://h/erp?sslmode=require&%70assword=secret", false),
            (Kind::Postgres, "host=h password=secret", false),
            (Kind::Postgres, "host='h'password='secret'", false),
        ] {
            let binding = Binding::new(kind, url.to_owned());
            assert_eq!(binding.is_only_an_address(), is_kept, "{url}");
            assert!(binding.why_blank().is_none() && binding.to_blank().why_blank().is_some());
        }
    }

    #[test]
    fn a_blank_is_where_its_database_was() {
        let binding = Binding::new(Kind::Postgres, "postgres://ann:secret@h/erp".to_owned());
        assert_eq!(binding.to_blank().to_blank().location(), binding.location());
    }
}
