//! Identifies the caller of a request, and keeps owners apart from each other.
//!
//! The caller is either the *operator*, who may do anything, or an *owner*, who may use only its
//! own batches. Places know nothing about owners, so the gateway enforces this through the names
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

use waypoint_api::{Code, Problem, check_name, full_batch_name};
use waypoint_config::Token;
use waypoint_node::{ClusterMap, Owner, SealKey, TokenHash};
use waypoint_place::{LaunchKey, Name, PlaceId, SessionId};

use super::founding::WITHOUT_A_MAP;
use super::gateway::{Call, Gateway};

/// The routes that owners may use. All others are for the operator only, so a new route is closed
/// by default.
const OWNERS_ROUTES: &[&str] = &[
    "/v1/openapi.json",
    "/v1/health",
    "/v1/condition",
    "/v1/map",
    "/v1/ready",
    "/v1/programs",
    "/v1/sources",
    "/v1/sources/{file}",
    "/v1/stuck",
    "/v1/names",
    "/v1/batches",
    "/v1/batches/{batch}",
    "/v1/batches/{batch}/failures",
    "/v1/batches/{batch}/launches/{id}/agents",
    "/v1/batches/{batch}/cancel",
    "/v1/batches/{batch}/retry",
    "/v1/batches/{batch}/launches",
    "/v1/batches/{batch}/launches/{id}",
    "/v1/batches/{batch}/launches/{id}/cancel",
    "/v1/batches/{batch}/launchers",
    "/v1/batches/{batch}/settle",
    "/v1/batches/{batch}/close",
    "/v1/batches/{batch}/results",
    "/v1/batches/{batch}/pages",
    "/v1/places/{place}/dumps/{table}",
    "/v1/places/{place}/sessions",
    "/v1/places/{place}/tables/{table}",
    "/v1/places/{place}/tables/{table}/{*key}",
];

/// A seal has only as many bits as survive in a JSON reader that parses every number as a float.
const SEAL_BITS: u32 = 53;

#[derive(Clone)]
pub enum Caller {
    Operator,
    /// An owner, whose token was valid in this `version` of the map.
    Owner {
        owner: Arc<Owner>,
        token: TokenHash,
        seal_key: SealKey,
        version: u64,
    },
}

impl Caller {
    /// A node that has just started may have an old map, so it admits no owner until that is confirmed.
    /// It admits the operator, who may have to repair the cluster first, once it has any real map.
    pub async fn identify(
        gateway: &Gateway,
        offered: &str,
        needs_a_map: bool,
    ) -> Result<Caller, Problem> {
        let node = &gateway.node;
        let unconfirmed = || {
            let message =
                format!("{} waits for other nodes to confirm the cluster map", gateway.me);
            Problem::new(Code::Unavailable, message)
        };
        let wrong = || Problem::new(Code::Unauthorized, "the token is wrong");
        let token = Token::parse(offered).ok_or_else(wrong)?;
        let is_operators = || token.has_hash(node.map().access.operators(gateway.token));
        if is_operators() && needs_a_map && node.map().is_placeholder() {
            node.is_map_confirmed().await;
        }
        if is_operators() {
            let can_serve = !needs_a_map || !node.map().is_placeholder();
            return can_serve.then_some(Caller::Operator).ok_or_else(|| lacks_a_map(gateway));
        }
        if !node.is_map_confirmed().await {
            return Err(unconfirmed());
        }
        // The confirmed map may have brought a new operator's token.
        if is_operators() {
            return Ok(Caller::Operator);
        }
        let map = node.map();
        match map.access.find(token.hash()) {
            Some(grant) => {
                let owner = Arc::new(grant.owner.clone().ok_or_else(revoked)?);
                let (token, seal_key) = (grant.hash, grant.seal_key);
                Ok(Caller::Owner { owner, token, seal_key, version: map.version })
            }
            None if token.is_issued_by(map.access.operators(gateway.token)) => {
                let message = format!("{} has not heard of this token yet", gateway.me);
                Err(Problem::new(Code::Unavailable, message))
            }
            None => Err(wrong()),
        }
    }

    pub fn owner(&self) -> Option<&Owner> {
        match self {
            Caller::Operator => None,
            Caller::Owner { owner, .. } => Some(owner),
        }
    }

    /// Fails if the caller's token has been revoked. A stream can last for days, so this is checked
    /// before each command and after its reply.
    pub fn check_not_revoked(&self, map: &ClusterMap) -> Result<(), Problem> {
        match self {
            Caller::Owner { token, version, .. } if map.version != *version => {
                let owner = map.access.find(*token).and_then(|grant| grant.owner.as_ref());
                owner.map(drop).ok_or_else(revoked)
            }
            _ => Ok(()),
        }
    }

    pub fn check_route(&self, route: &str) -> Result<(), Problem> {
        if self.owner().is_none() || is_for_owners(route) {
            return Ok(());
        }
        Err(Problem::new(Code::Forbidden, "only the operator may do this"))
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
        check_name("a batch's name", name)?;
        let full = full_batch_name(self.caller.owner().map(|owner| &*owner.name), name);
        // The full name must be valid too, or the operator could not refer to the batch.
        check_name("a batch's name, with its owner's in front,", &full)?;
        Ok(full.into())
    }

    pub fn launch_key(&self, batch: &str, id: &str) -> Result<LaunchKey, Problem> {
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
        let Caller::Owner { seal_key, .. } = &self.caller else { return None };
        let signature = blake3::keyed_hash(&seal_key.0, &[kind, name].concat());
        let first = signature.as_bytes().first_chunk().expect("a hash is 32 bytes");
        Some(u64::from_le_bytes(*first) >> (u64::BITS - SEAL_BITS))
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

fn revoked() -> Problem {
    Problem::new(Code::Unauthorized, "the token has been revoked")
}

fn lacks_a_map(gateway: &Gateway) -> Problem {
    let message = format!(
        "{} waits to be founded, or has an empty or old disk, and no other node has sent it the cluster map",
        gateway.me
    );
    Problem { code: Code::Unavailable, message, remedy: WITHOUT_A_MAP.to_owned() }
}
