//! Binding names to resources outside the cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use waypoint_place::outside::{self, Kind, Manners};

use super::{Code, Problem, parse_object};

const CONNECTIONS_MAX: u32 = 1024;
const BINDING_BYTES_MAX: usize = 64 << 10;

/// What a name is to be bound to. It holds secrets, so it cannot be printed.
#[derive(Clone, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Binding {
    /// Only for a line of `waypoint resource bind`. In a request, the path names the place.
    pub place: Option<String>,
    /// The URL of an HTTP service. Agents can reach only what is below it.
    pub http: Option<String>,
    /// The URL of a PostgreSQL database.
    pub postgres: Option<String>,
    /// Sent with every request, instead of an agent's headers of the same names.
    pub headers: BTreeMap<String, String>,
    /// Whether the service gives one effect to all requests with the same `Idempotency-Key`.
    pub idempotent: bool,
    /// The certificates to trust instead of the host's, as PEM.
    pub ca: Option<String>,
    /// The seconds that one attempt may take. It is 30 unless given.
    pub timeout: Option<f64>,
    /// How many connections the place may use at once.
    pub connections: Option<u32>,
    /// How many attempts may begin in any second, from this place.
    // An earlier release refuses this field and the next.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rate: Option<u32>,
    /// The statuses, from 400 to 599, which mean that the service has done nothing. Such a call is tried again.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub retry_on: Vec<u16>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BoundResources {
    pub resources: Vec<BoundResource>,
    /// The places that did not answer.
    pub unreachable: Vec<String>,
    /// Set if there are any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<Problem>,
}

/// A binding, without its secrets.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BoundResource {
    pub name: String,
    pub place: String,
    /// The service's scheme, host and port.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub http: Option<String>,
    /// The database's host, port and name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub postgres: Option<String>,
    /// The names of the bound headers.
    pub headers: Vec<String>,
    pub idempotent: bool,
    pub timeout: f64,
    pub connections: u32,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rate: Option<u32>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub retry_on: Vec<u16>,
    /// How many calls have no answer yet.
    pub calls: u64,
    /// Why the latest attempt failed, if any calls still wait.
    pub trouble: Option<String>,
}

fn invalid(message: impl Into<String>) -> Problem {
    Problem::new(Code::Invalid, message)
}

impl Binding {
    pub fn parse(text: &[u8]) -> Result<Binding, Problem> {
        if text.len() > BINDING_BYTES_MAX {
            let message = format!("a binding may have {BINDING_BYTES_MAX} bytes at most");
            return Err(Problem::new(Code::TooLarge, message));
        }
        // Such a message would quote the string, which may be a secret.
        parse_object(text).map_err(|problem| match problem.message.rsplit_once(", expected ") {
            Some((found, expected)) if found.contains("string \"") => {
                invalid(format!("found a string, but expected {expected}"))
            }
            _ => problem,
        })
    }

    /// The form in which a place stores it.
    pub fn lower(self) -> Result<outside::Binding, Problem> {
        let retry_on = Vec::from_iter(BTreeSet::from_iter(self.retry_on));
        let manners = Manners { rate: self.rate, retry_on };
        let usual = match (self.http, self.postgres) {
            (Some(url), None) => outside::Binding::new(Kind::Http, url),
            (None, Some(_)) if self.idempotent || !self.headers.is_empty() => {
                return Err(invalid("`headers` and `idempotent` are only for `http`"));
            }
            (None, Some(_)) if manners != Manners::default() => {
                return Err(invalid("`rate` and `retry_on` are only for `http`"));
            }
            (None, Some(url)) => outside::Binding::new(Kind::Postgres, url),
            _ => return Err(invalid("a binding needs either `http` or `postgres`")),
        };
        let seconds_max = outside::Binding::TIMEOUT_MAX.as_secs_f64();
        if !self.timeout.is_none_or(|it| (0.001..=seconds_max).contains(&it)) {
            return Err(invalid(format!("`timeout` must be 0.001 to {seconds_max} seconds")));
        }
        if !self.connections.is_none_or(|it| (1..=CONNECTIONS_MAX).contains(&it)) {
            return Err(invalid(format!("`connections` must be 1 to {CONNECTIONS_MAX}")));
        }
        if manners.rate == Some(0) {
            return Err(invalid("`rate` must be a positive integer"));
        }
        if !manners.retry_on.iter().all(|it| Manners::RETRIABLE.contains(it)) {
            return Err(invalid("`retry_on` may have only the statuses 400 to 599"));
        }
        Ok(outside::Binding {
            manners,
            headers: self.headers.into_iter().collect(),
            is_idempotent: self.idempotent,
            ca: self.ca,
            timeout: self.timeout.map_or(usual.timeout, Duration::from_secs_f64),
            connections: self.connections.unwrap_or(usual.connections),
            ..usual
        })
    }
}
