//! Arbiters: how a replica can end an exclusion although its ally is dead.
//!
//! A and B have excluded X (`exclusion.rs`), B dies, and X returns. A must not just go on with X. If its disk then
//! went back, it would recover from B alone, which still vouches for it, and both would lack what A and X had
//! committed. No disk of the group can prevent that, so nodes outside the group do:
//!
//! 1. **Issue.** While X is missing, A asks a few such nodes, its *arbiters*, for a *warrant* each. It pledges under
//!    those that it has by then, and B stores them with its word.
//! 2. **Restart.** A relies on B's word only once one of those arbiters has said, since A started, that its warrant stands.
//! 3. **Revoke.** A may end its pledge without B once *all* of them have stored that their warrants are revoked.
//!
//! A pledge without warrants needs no arbiter, and ends only with B's consent. If A gets some later, it asks B to *amend* its word,
//! and may use them once B has stored them.
//!
//! A warrant names its arbiter's disk, so none stands on a disk that is empty, or is known to have lost data. A disk may
//! also go back unnoticed. So A keeps its revocations too, and the two nodes exchange them whenever they meet again. An
//! arbiter shares some other group with A, so only two bad disks of that group can both have forgotten one.
//!
//! Like `exclusion`, this module depends on nothing else in the node, so that `crates/model` can check it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use waypoint_map::{DiskId, NodeId};

use crate::exclusion::Pact;

/// It is issued to one node for one pact, in all the groups that those three nodes share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Warrant {
    pub arbiter: NodeId,
    disk: u64,
    /// How many before it have been revoked.
    number: u64,
}

pub type Warrants = BTreeSet<Warrant>;

/// Asks an arbiter which warrant stands for the pact, once it has revoked the given one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Plea {
    pub pact: Pact,
    pub revoke: Option<Warrant>,
}

/// An arbiter's answer. It must have synced its [`Revocations`] first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ruling {
    pub plea: Plea,
    pub standing: Warrant,
}

/// The revocations in which a node has had a part, as the arbiter or as the holder.
///
/// It has one entry for each holder, pact and arbiter's disk, however many groups and exclusions those have had.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Revocations(BTreeMap<Series, u64>);

/// The holder, the pact, the arbiter and its disk.
type Series = (NodeId, Pact, NodeId, u64);

impl Revocations {
    /// Returns whether that is news.
    pub fn note(&mut self, holder: NodeId, Plea { pact, revoke }: Plea) -> bool {
        revoke.is_some_and(|Warrant { arbiter, disk, number }| {
            self.raise((holder, pact, arbiter, disk), number.saturating_add(1))
        })
    }

    /// Call [`Revocations::note`] first.
    pub fn rule(
        &self,
        holder: NodeId,
        plea: Plea,
        arbiter: NodeId,
        DiskId(disk): DiskId,
    ) -> Ruling {
        let number = self.0.get(&(holder, plea.pact, arbiter, disk)).copied().unwrap_or(0);
        Ruling { plea, standing: Warrant { arbiter, disk, number } }
    }

    /// Those in which the other node has had a part too, if there are any.
    pub fn shared_with(&self, other: NodeId) -> Option<Revocations> {
        let mut shared = self.0.clone();
        shared.retain(|(holder, _, arbiter, _), _| [*holder, *arbiter].contains(&other));
        (!shared.is_empty()).then_some(Revocations(shared))
    }

    /// Returns whether any of them is news.
    pub fn merge(&mut self, others: Revocations) -> bool {
        others.0.into_iter().filter(|(key, count)| self.raise(*key, *count)).count() > 0
    }

    fn raise(&mut self, key: Series, count: u64) -> bool {
        let known = self.0.entry(key).or_default();
        std::mem::replace(known, count.max(*known)) < count
    }
}
