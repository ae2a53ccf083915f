//! A queue that serves its tenants in turn, so that no owner's agents can keep another's waiting.

use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;

use crate::ids::{LaunchKey, ResidentId};

/// A hash of [`LaunchKey::tenant`], which is cheaper to keep than the name.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tenant(u64);

impl Tenant {
    pub fn of(launch: &LaunchKey) -> Tenant {
        Tenant(foldhash::quality::FixedState::default().hash_one(launch.tenant()))
    }
}

#[derive(Clone, Default)]
pub struct FairQueue {
    /// No queue is empty.
    queues: BTreeMap<Tenant, VecDeque<ResidentId>>,
    /// The keys of `queues`, with the next to be served first.
    turns: VecDeque<Tenant>,
    len: usize,
}

impl FairQueue {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn push(&mut self, tenant: Tenant, id: ResidentId) {
        let queue = self.queues.entry(tenant).or_default();
        self.turns.extend(queue.is_empty().then_some(tenant));
        queue.push_back(id);
        self.len += 1;
    }

    pub fn has_any(&self, may_go: impl Fn(Tenant) -> bool) -> bool {
        self.turns.iter().copied().any(may_go)
    }

    /// The oldest resident of the next tenant that may go.
    pub fn pop(&mut self, may_go: impl Fn(Tenant) -> bool) -> Option<ResidentId> {
        let tenant = self.turns.remove(self.turns.iter().copied().position(may_go)?)?;
        let queue = self.queues.get_mut(&tenant)?;
        let id = queue.pop_front();
        match queue.is_empty() {
            true => drop(self.queues.remove(&tenant)),
            false => self.turns.push_back(tenant),
        }
        self.len -= 1;
        id
    }
}
