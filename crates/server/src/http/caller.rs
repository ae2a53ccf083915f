//! Decides what the caller of a request may do, and keeps owners apart from each other.
//!
//! The caller is either the *operator*, who may do anything, or an *owner*, who may use only its
//! own batches, and only reads them if its token is a reader's. Places know nothing about owners, so the gateway enforces this through the names
//! that a client can give:
//!
//! - A batch's name is prefixed with its owner's name.
//! - A session's number and a program's hash are handed out with a *seal*, which is a message
//!   authentication code over that name. Its key is the owner's own, and is in the cluster map. So any
//!   node can compute a seal, and no client can. The number or hash is accepted only with the right
//!   seal for the caller.
//!
//! So no node has to store who owns a batch, a session or a program.

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use axum::http::Method;
use waypoint_api::{Code, Problem, Role, check_name, full_batch_name};
use waypoint_node::{ClusterMap, Owner, SealKey, TokenHash, UnixTime};
use waypoint_place::{LaunchKey, Name, PlaceId, SessionId};

use super::gateway::Call;

/// The routes that owners may use. All others are for the operator only, so a new route is closed
/// by default.
const OWNERS_ROUTES: &[&str] = &[
    "/v1/openapi.json",
    "/v1/health",
    "/v1/me",
    "/v1/passes",
    "/v1/passes/redeem",
    "/v1/passes/end",
    "/v1/passes/onward",
    "/v1/condition",
    "/v1/map",
    "/v1/ready",
    "/v1/programs",
    "/v1/sources",
    "/v1/sources/{file}",
    "/v1/stuck",
    "/v1/tables",
    "/v1/resources",
    "/v1/names",
    "/v1/batches",
    "/v1/batches/{batch}",
    "/v1/batches/{batch}/failures",
    "/v1/batches/{batch}/launches/{id}/agents",
    "/v1/batches/{batch}/launches/{id}/history",
    "/v1/launches",
    "/v1/batches/{batch}/cancel",
    "/v1/batches/{batch}/retry",
    "/v1/batches/{batch}/launches",
    "/v1/batches/{batch}/launches/{id}",
    "/v1/batches/{batch}/launches/{id}/cancel",
    "/v1/batches/{batch}/launches/{id}/messages",
    "/v1/batches/{batch}/launchers",
    "/v1/batches/{batch}/settle",
    "/v1/batches/{batch}/close",
    "/v1/batches/{batch}/results",
    "/v1/batches/{batch}/homes",
    "/v1/batches/{batch}/pages",
    "/v1/schedules",
    "/v1/schedules/{schedule}",
    "/v1/schedules/{schedule}/pause",
    "/v1/schedules/{schedule}/resume",
    "/v1/schedules/{schedule}/run",
    "/v1/places/{place}/dumps/{table}",
    "/v1/places/{place}/sessions",
    "/v1/places/{place}/tables/{table}",
    "/v1/places/{place}/tables/{table}/{*key}",
];

/// A seal has only as many bits as survive in a JSON reader that parses every number as a float.
const SEAL_BITS: u32 = 53;

/// Requests that are not `GET`, and that a reader may make all the same. A transaction's own operations decide.
const READING_ROUTES: &[&str] = &[
    "/v1/passes",
    "/v1/passes/redeem",
    "/v1/passes/end",
    "/v1/passes/onward",
    "/v1/batches/{batch}/pages",
    "/v1/batches/{batch}/settle",
    "/v1/places/{place}/tables/{table}",
];
const METRICS_ROUTES: &[&str] = &["/metrics", "/v1/health"];
/// What the console needs, which is all that a pass opens. None of them may make a token, or show a token's hash.
const CONSOLE_ROUTES: &[&str] = &[
    "GET /v1/me",
    "GET /v1/map",
    "GET /v1/overview",
    "GET /v1/stuck",
    "GET /v1/schedules",
    "GET /v1/batches",
    "GET /v1/batches/{batch}/failures",
    "GET /v1/batches/{batch}/results",
    "GET /v1/batches/{batch}/launches/{id}/agents",
    "GET /v1/batches/{batch}/launches/{id}/history",
    "GET /v1/launches",
    "POST /v1/batches/{batch}/retry",
    "POST /v1/batches/{batch}/cancel",
    "POST /v1/batches/{batch}/launches/{id}/cancel",
    "POST /v1/passes/redeem",
    "POST /v1/passes/end",
    "POST /v1/passes/onward",
];

/// The holder of a token that was valid in this `version` of the map. That is 0 if it has no grant.
#[derive(Clone)]
pub struct Caller {
    pub holder: Arc<Owner>,
    pub token: TokenHash,
    pub seal_key: SealKey,
    pub version: u64,
    pub shows_a_pass: bool,
}

/// What a role may do.
struct Rights {
    routes: Routes,
    may_change: bool,
}

#[derive(PartialEq)]
enum Routes {
    All,
    Owners,
    Metrics,
}

impl Caller {
    /// The node itself, at work on the schedules of this owner, or with the operator's rights. It has no token.
    pub fn of_schedule(owner: Option<Owner>) -> Caller {
        let holder = Arc::new(owner.unwrap_or_else(|| Owner::new("schedules", Role::Operator)));
        let (token, seal_key) = (TokenHash([0; 32]), SealKey([0; 32]));
        Caller { holder, token, seal_key, version: 0, shows_a_pass: false }
    }

    /// Nothing else looks at a caller's role to decide what it may do.
    fn rights(&self) -> Rights {
        match self.holder.terms.role {
            Role::Operator => Rights { routes: Routes::All, may_change: true },
            Role::Owner => Rights { routes: Routes::Owners, may_change: true },
            Role::Reader => Rights { routes: Routes::Owners, may_change: false },
            Role::Metrics => Rights { routes: Routes::Metrics, may_change: false },
        }
    }

    /// `None` for an operator.
    pub fn owner(&self) -> Option<&Owner> {
        (self.rights().routes != Routes::All).then_some(&self.holder)
    }

    /// Fails if the caller's token has been revoked, or has expired. A stream can last for days, so this is
    /// checked before each command and after its reply.
    pub fn check_not_revoked(&self, map: &ClusterMap) -> Result<(), Problem> {
        if has_expired(&self.holder) {
            return Err(Problem::new(Code::Unauthorized, "the token has expired"));
        }
        let is_valid = || match map.access.find(self.token) {
            Some(grant) if self.version > 0 => grant.owner.as_ref() == Some(&*self.holder),
            Some(grant) => grant.owner.is_some(),
            // The map has forgotten it, or has left the history in which it was granted.
            None => self.version == 0,
        };
        if map.version == self.version || is_valid() { Ok(()) } else { Err(revoked()) }
    }

    pub fn check_route(&self, method: &Method, route: &str) -> Result<(), Problem> {
        let refusal = match self.rights().routes {
            _ if self.shows_a_pass && !CONSOLE_ROUTES.contains(&&*format!("{method} {route}")) => {
                "a pass opens only what the console needs, so use a token"
            }
            Routes::All => return Ok(()),
            Routes::Metrics if METRICS_ROUTES.contains(&route) => return Ok(()),
            Routes::Metrics => "this token may only read the metrics",
            Routes::Owners if !is_for_owners(route) => "only the operator may do this",
            Routes::Owners if only_reads(method, route) => return Ok(()),
            Routes::Owners => return self.check_may_change(),
        };
        Err(Problem::new(Code::Forbidden, refusal))
    }

    pub fn check_may_change(&self) -> Result<(), Problem> {
        match self.rights().may_change {
            true => Ok(()),
            false => Err(Problem::new(Code::Forbidden, "a reader's token may change nothing")),
        }
    }

    /// Checks that the caller may use a table. The answer does not reveal whether the table exists.
    pub fn check_table(&self, table: &str) -> Result<(), Problem> {
        check_name("a table's name", table)?;
        match self.owner().filter(|owner| !owner.may_use(table)) {
            Some(Owner { name, .. }) => {
                Err(Problem::new(Code::Forbidden, format!("{name} may not use `{table}`")))
            }
            None => Ok(()),
        }
    }
}

impl Call {
    pub fn batch_name(&self, name: &str) -> Result<Name, Problem> {
        let name = without_dot_escape(name);
        check_name("a batch's name", name)?;
        let full = full_batch_name(self.caller.owner().map(|owner| &*owner.name), name);
        // The full name must be valid too, or the operator could not refer to the batch.
        check_name("a batch's name, with its owner's in front,", &full)?;
        Ok(full.into())
    }

    pub fn launch_key(&self, batch: &str, id: &str) -> Result<LaunchKey, Problem> {
        let id = without_dot_escape(id);
        check_name("a launch's id", id)?;
        Ok(LaunchKey { batch: self.batch_name(batch)?, id: id.into() })
    }

    pub fn session_seal(&self, place: PlaceId, session: SessionId) -> Option<u64> {
        self.seal(b"session", &[&place.0.to_le_bytes()[..], &session.0.to_le_bytes()].concat())
    }

    pub fn program_seal(&self, hash: &[u8]) -> Option<u64> {
        self.seal(b"program", hash)
    }

    /// Computes the caller's seal for a name. Returns `None` for the operator, who needs no seals.
    fn seal(&self, kind: &[u8], name: &[u8]) -> Option<u64> {
        let seal_key = self.caller.owner().map(|_| self.caller.seal_key)?;
        let signature = blake3::keyed_hash(&seal_key.0, &[kind, name].concat());
        let first = signature.as_bytes().first_chunk().expect("a hash is 32 bytes");
        Some(u64::from_le_bytes(*first) >> (u64::BITS - SEAL_BITS))
    }
}

/// A browser takes `.` and `..` out of a path, however they are escaped. So they may have underscores in
/// front, as many as make them too long to be any other name.
fn without_dot_escape(segment: &str) -> &str {
    match segment.trim_start_matches('_') {
        dots @ ("." | "..") if segment.len() > waypoint_api::NAME_BYTES_MAX => dots,
        _ => segment,
    }
}

pub fn is_for_owners(route: &str) -> bool {
    OWNERS_ROUTES.contains(&route)
}

/// `expected` is `None` for the operator, who may use anything.
pub fn check_seal(what: &str, expected: Option<u64>, given: Option<u64>) -> Result<(), Problem> {
    if expected.is_none() || expected == given {
        return Ok(());
    }
    Err(Problem::new(Code::Forbidden, format!("the {what} was not given to this owner")))
}

pub fn only_reads(method: &Method, route: &str) -> bool {
    method.is_safe() || method == Method::POST && READING_ROUTES.contains(&route)
}

pub fn now() -> UnixTime {
    UnixTime(UNIX_EPOCH.elapsed().map_or(0, |it| it.as_secs()))
}

pub fn has_expired(holder: &Owner) -> bool {
    holder.has_expired(now())
}

pub fn revoked() -> Problem {
    Problem::new(Code::Unauthorized, "the token has been revoked")
}

#[cfg(test)]
mod tests {
    use waypoint_node::NodeEntry;

    use super::*;

    #[test]
    fn a_caller_is_valid_only_while_the_map_lists_its_token() {
        let (mut map, token) =
            (ClusterMap::new(vec![NodeEntry::default()], 1, 1), TokenHash([1; 32]));
        map.access.add_operator(token);
        let holder = Arc::new(map.access.grants[0].owner.clone().unwrap());
        let caller = Caller { holder, token, version: map.version, ..Caller::of_schedule(None) };
        map.version += 1;
        assert!(caller.check_not_revoked(&map).is_ok());
        map.access.grants.clear();
        assert_eq!(caller.check_not_revoked(&map), Err(revoked()));
        assert!(Caller::of_schedule(None).check_not_revoked(&map).is_ok());
    }
}
