//! Owners and their tokens. No secret is ever in a body: a token is named by its hash.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
pub use waypoint_map::Role;

use super::{Code, Limits, Problem, check_name};

const OWNER_BYTES_MAX: usize = 32;
/// Each hop of an owner's agents carries the names.
const TABLES_MAX: usize = 32;
const LABEL_BYTES_MAX: usize = 200;

/// The default ceilings allow a step of some seconds, and an agent that fits in an ordinary host's
/// memory.
pub const DEFAULT_CEILINGS: waypoint_place::Limits = waypoint_place::Limits {
    fuel: 1_500_000_000,
    memory_bytes: 1 << 30,
    children: 1_000_000,
    mailbox: 1_000_000,
};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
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
    #[serde(default)]
    #[schema(value_type = String, pattern = "^(owner|reader|metrics|operator)$")]
    pub role: Role,
    /// In seconds since 1970. Without it the token lasts until it is revoked.
    pub expires_at: Option<u64>,
    /// Says what it is for.
    pub label: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ListedToken {
    /// In hexadecimal.
    pub hash: String,
    pub owner: String,
    pub tables: Option<Vec<String>>,
    pub ceilings: Limits,
    #[schema(value_type = String, pattern = "^(owner|reader|metrics|operator)$")]
    pub role: Role,
    pub expires_at: Option<u64>,
    pub label: Option<String>,
}

/// A request that changed something, or dumped a table.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AuditEntry {
    /// As RFC 3339, by the node's clock.
    pub time: String,
    pub node: String,
    /// The token's hash.
    pub token: String,
    pub owner: String,
    #[schema(value_type = String, pattern = "^(owner|reader|metrics|operator)$")]
    pub role: Role,
    pub label: Option<String>,
    pub request: String,
    /// The HTTP status of the answer, if that was recorded.
    pub status: Option<u16>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct AuditLog {
    pub entries: Vec<AuditEntry>,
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

/// What to show in `Authorization: Bearer`.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Bearer {
    pub token: String,
}

/// A node's proof that it knows a token's hash.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Proofs {
    /// One for each of the node's certificates.
    pub proofs: Vec<String>,
    /// Why there are none, if so.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<Problem>,
}

/// Passes with which a console can carry on at other nodes.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct OnwardPasses {
    pub passes: Vec<OnwardPass>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct OnwardPass {
    /// The one node that accepts it.
    pub node: String,
    pub token: String,
    /// The node that gives the pass cannot reach that one just now.
    pub seems_down: bool,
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
        if self.label.as_ref().is_some_and(|label| label.len() > LABEL_BYTES_MAX) {
            let message = format!("a label may have {LABEL_BYTES_MAX} bytes at most");
            return Err(Problem::new(Code::Invalid, message));
        }
        let is_limited = self.tables.is_some() || self.ceilings != Limits::default();
        if is_limited && !self.role.has_batches() {
            let message = "only the token of an owner or a reader can have tables or ceilings";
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

/// Whose token a request has.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Identity {
    /// It is null for an operator.
    pub owner: Option<String>,
    /// It is false for a reader.
    pub may_change: bool,
    /// The token's label, if it has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub label: Option<String>,
}
