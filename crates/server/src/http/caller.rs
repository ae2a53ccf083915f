//! Who is asking, and what an owner is kept from.
//!
//! Places know nothing of owners. The gateway keeps them apart by what it does to the three kinds of
//! name that a client can give. A batch's name gets the owner's in front. A session's number and a
//! program's hash come with a *seal*, which any node can work out and no owner can, and are good only
//! with the seal that was given to the same owner. So nothing is stored, and nothing is looked up.

use std::sync::Arc;

use waypoint_client::api::{Code, Problem, check_name, full_batch_name};
use waypoint_config::Token;
use waypoint_node::{ClusterMap, Owner, TokenHash};
use waypoint_place::{LaunchKey, Name, PlaceId, SessionId};

use super::gateway::{Call, Gateway};

/// Every route that is not here is the operator's alone, so a new one starts out closed.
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
    "/v1/batches",
    "/v1/batches/{batch}",
    "/v1/batches/{batch}/failures",
    "/v1/batches/{batch}/launches/{id}/agents",
    "/v1/batches/{batch}/cancel",
    "/v1/batches/{batch}/launches",
    "/v1/batches/{batch}/launches/{id}",
    "/v1/batches/{batch}/launches/{id}/cancel",
    "/v1/batches/{batch}/leases",
    "/v1/batches/{batch}/results",
    "/v1/batches/{batch}/pages",
    "/v1/places/{place}/sessions",
    "/v1/places/{place}/tables/{table}",
    "/v1/places/{place}/tables/{table}/{*key}",
];

/// As many as a JSON reader that has only floats keeps.
const SEAL_BITS: u32 = 53;

#[derive(Clone)]
pub enum Caller {
    Operator,
    /// As of this version of the map.
    Owner {
        owner: Arc<Owner>,
        token: TokenHash,
        version: u64,
    },
}

impl Caller {
    pub fn identify(gateway: &Gateway, offered: &str) -> Result<Caller, Problem> {
        if gateway.token.matches(offered) {
            return Ok(Caller::Operator);
        }
        let wrong = || Problem::new(Code::Unauthorized, "the token is wrong");
        let (token, map) = (Token::parse(offered).ok_or_else(wrong)?, gateway.node.map());
        match map.access.find(token.hash()) {
            Some(grant) => {
                let owner = Arc::new(grant.owner.clone().ok_or_else(revoked)?);
                Ok(Caller::Owner { owner, token: grant.hash, version: map.version })
            }
            None if gateway.token.has_issued(&token) => {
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

    /// A stream can last for days, so this is asked before each command and after its reply.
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

    /// It says the same whether or not the table exists.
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
        // Or the operator could not name it.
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

    /// The operator needs none.
    fn seal(&self, kind: &[u8], name: &[u8]) -> Option<u64> {
        let owner = self.caller.owner()?.name.as_bytes();
        let signature = self.gateway.token.sign(&[kind, owner, name]);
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
