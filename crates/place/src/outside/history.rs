//! What a place remembers of a name that it has unbound. `leader/outside/identity.rs` uses it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::CallId;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct History {
    /// The name has it again when it is next bound.
    pub identity: u128,
    /// Earlier calls came before the latest unbinding, so no later binding may carry them.
    pub first_call: CallId,
    /// That of the latest fence.
    pub epoch: u64,
    /// Oldest first.
    pub databases: Vec<FormerDatabase>,
}

/// What a database's slots held when it was unbound.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FormerDatabase {
    /// See [`Binding::location`](super::Binding::location).
    pub location: u128,
    pub counts: BTreeMap<u16, u64>,
    /// The keys of the calls that raised `InDoubt`, and may have used a slot too.
    pub in_doubt: BTreeSet<u128>,
}
