//! Owners and their tokens. No secret is ever in a body: a token is named by its hash.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Code, Limits, Problem, check_name};

const OWNER_BYTES_MAX: usize = 32;
/// Each hop of an owner's agents carries the names.
const TABLES_MAX: usize = 32;

/// The default ceilings allow a step of some seconds, and an agent that fits in an ordinary host's
/// memory.
pub const DEFAULT_CEILINGS: waypoint_place::Limits = waypoint_place::Limits {
    fuel: 1_500_000_000,
    memory_bytes: 1 << 30,
    children: 1_000_000,
    mailbox: 1_000_000,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Grant {
    #[schema(pattern = "^[A-Za-z0-9_-]{1,32}$")]
    pub owner: String,
    /// The only tables that it may use. Without them it may use all.
    #[schema(max_items = 32)]
    pub tables: Option<Vec<String>>,
    /// The largest budget that a launch made with this token may have. What is left out has its default.
    #[serde(default)]
    pub ceilings: Limits,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ListedToken {
    /// In hexadecimal.
    pub hash: String,
    pub owner: String,
    pub tables: Option<Vec<String>>,
    pub ceilings: Limits,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Tokens {
    pub tokens: Vec<ListedToken>,
    pub revoked: Vec<RevokedToken>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RevokedToken {
    pub hash: String,
    pub owner: String,
}

/// How far a committed change has spread.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Spread {
    /// The nodes that did not show that they have it.
    pub unconfirmed: Vec<String>,
    /// Given for a revocation that some nodes did not confirm.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<Problem>,
}

impl Grant {
    pub fn check(&self) -> Result<(), Problem> {
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
        if !(1..=OWNER_BYTES_MAX).contains(&self.owner.len()) || !self.owner.bytes().all(is_plain) {
            let message =
                format!("an owner's name is 1 to {OWNER_BYTES_MAX} letters, digits, `-` or `_`");
            return Err(Problem::new(Code::Invalid, message));
        }
        let tables = self.tables.as_deref().unwrap_or_default();
        if tables.len() > TABLES_MAX {
            let message = format!("an owner can be limited to {TABLES_MAX} tables at most");
            return Err(Problem::new(Code::Invalid, message));
        }
        tables.iter().try_for_each(|table| check_name("a table's name", table))
    }
}

/// The name by which the places, and the operator, know a batch. No owner's name has a `/`, so no
/// name that one owner can give is another's.
pub fn full_batch_name(owner: Option<&str>, batch: &str) -> String {
    match owner {
        Some(owner) => format!("@{owner}/{batch}"),
        None => batch.to_owned(),
    }
}

/// The owner in a name that [`full_batch_name`] made, or `None` for the operator's batch.
pub fn owner_of_batch(full_name: &str) -> Option<&str> {
    Some(full_name.strip_prefix('@')?.split_once('/')?.0)
}
