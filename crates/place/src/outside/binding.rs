//! What the operator has bound a name to.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use waypoint_machine::{Answer, OutsideRequest, Problem};

use super::stored::StoredBinding;
use crate::ids::{Name, digest};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    Http,
    Postgres,
}

/// How a service wants to be called. Any but the default needs format 15.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Manners {
    /// How many attempts may begin in any second.
    pub rate: Option<u32>,
    /// The statuses which mean that nothing was done.
    pub retry_on: Vec<u16>,
}

impl Manners {
    /// The statuses that `retry_on` may have.
    pub const RETRIABLE: std::ops::RangeInclusive<u16> = 400..=599;
}

/// The URL and the headers are secrets.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "StoredBinding", into = "StoredBinding")]
pub struct Binding {
    pub kind: Kind,
    pub url: String,
    pub headers: Vec<(String, String)>,
    /// Whether the service gives one effect to all requests with the same `Idempotency-Key`.
    pub is_idempotent: bool,
    /// The certificates to trust instead of the host's, as PEM.
    pub ca: Option<String>,
    pub timeout: Duration,
    /// How many connections the place may use at once.
    pub connections: u32,
    pub manners: Manners,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bound {
    /// See `leader/outside/identity.rs`. No other resource has it, except in a cluster that is restored from a backup.
    pub identity: u128,
    pub binding: Arc<Binding>,
}

/// Every step has a copy.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Bindings(pub Arc<BTreeMap<Name, Bound>>);

impl fmt::Debug for Binding {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Binding").field("kind", &self.kind).finish_non_exhaustive()
    }
}

impl Kind {
    pub(crate) fn of(request: &OutsideRequest) -> Kind {
        match request {
            OutsideRequest::Http(_) => Kind::Http,
            OutsideRequest::Sql(_) | OutsideRequest::Transaction(_) => Kind::Postgres,
        }
    }

    pub(crate) fn describe(self) -> &'static str {
        match self {
            Kind::Http => "an HTTP service",
            Kind::Postgres => "a database",
        }
    }
}

impl Binding {
    pub const TIMEOUT_MAX: Duration = Duration::from_secs(3600);

    /// With the default settings.
    pub fn new(kind: Kind, url: String) -> Binding {
        let connections = match kind {
            Kind::Http => 64,
            Kind::Postgres => 16,
        };
        let timeout = Duration::from_secs(30);
        Binding {
            kind,
            url,
            headers: Vec::new(),
            is_idempotent: false,
            ca: None,
            timeout,
            connections,
            manners: Manners::default(),
        }
    }

    /// How long a service's responses may be of no use before its call is given up.
    pub fn patience(&self) -> Duration {
        self.timeout.saturating_mul(10).max(Duration::from_secs(60))
    }

    /// A hash of the parts of the URL that choose the database. The user's name does so only if nothing else names one.
    pub fn location(&self) -> u128 {
        if let Some(location) = self.location_before_blank() {
            return location;
        }
        let url = self.url.split_once("://").map_or(&*self.url, |(_, rest)| rest);
        let (login, url) = url.split_once('@').unwrap_or(("", url));
        let (address, options) = url.split_once('?').unwrap_or((url, ""));
        let (hosts, path) = address.split_once('/').unwrap_or((address, ""));
        let option = |key: &str| options.rsplit('&').find_map(|it| it.strip_prefix(key));
        let user = option("user=").or(login.split(':').next());
        let name = option("dbname=").or(Some(path).filter(|it| !it.is_empty())).or(user);
        let parts = [Some(hosts), option("host="), option("hostaddr="), option("port="), name];
        digest(&parts.map(|it| it.unwrap_or_default().as_bytes()))
    }

    /// The exception for using it as something that it is not, such as "a table".
    pub(crate) fn is_not(&self, name: &str, what: &str) -> Answer {
        Answer::Error(
            Problem::TypeError,
            format!("'{name}' is {}, not {what}", self.kind.describe()),
        )
    }
}

impl Bindings {
    /// Whether the status of this response is in the name's `retry_on`.
    pub fn retry_on(&self, name: &str, response: &Answer) -> bool {
        let statuses = self.0.get(name).map_or(&[][..], |it| &it.binding.manners.retry_on);
        super::status_of(response).is_some_and(|it| statuses.contains(&it))
    }

    /// What the request is for, or the exception that it raises.
    pub fn find(&self, name: &str, request: &OutsideRequest) -> Result<&Bound, Answer> {
        let bound = self.0.get(name).ok_or_else(|| crate::store::tables::no_such_table(name))?;
        match Kind::of(request) {
            kind if kind == bound.binding.kind => Ok(bound),
            kind => Err(bound.binding.is_not(name, kind.describe())),
        }
    }
}
