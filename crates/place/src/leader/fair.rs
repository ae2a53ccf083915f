//! A queue that serves its tenants in turn, so that no owner's agents can keep another's waiting.

use std::collections::{BTreeMap, VecDeque};

pub use crate::common::tenant::Tenant;
use crate::ids::ResidentId;

const SPARE_ITEMS_MAX: usize = 4;

#[derive(Clone)]
pub struct FairQueue<T = ResidentId> {
    /// No queue is empty.
    queues: BTreeMap<Tenant, VecDeque<T>>,
    /// The keys of `queues`, with the next to be served first.
    turns: VecDeque<Tenant>,
    len: usize,
    /// A small queue that has become empty, so that a quiet place need not allocate for each item.
    spare: VecDeque<T>,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        FairQueue {
            queues: BTreeMap::new(),
            turns: VecDeque::new(),
            len: 0,
            spare: VecDeque::new(),
        }
    }
}

impl<T> FairQueue<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn push(&mut self, tenant: Tenant, item: T) {
        let queue = self.queues.entry(tenant).or_insert_with(|| std::mem::take(&mut self.spare));
        self.turns.extend(queue.is_empty().then_some(tenant));
        queue.push_back(item);
        self.len += 1;
    }

    /// The same, but the item comes before the tenant's others.
    pub fn push_front(&mut self, tenant: Tenant, item: T) {
        self.push(tenant, item);
        self.queues.entry(tenant).or_default().rotate_right(1);
    }

    pub fn retain(&mut self, is_kept: impl Fn(&T) -> bool) {
        self.queues.retain(|_, queue| {
            queue.retain(&is_kept);
            !queue.is_empty()
        });
        self.turns.retain(|tenant| self.queues.contains_key(tenant));
        self.len = self.queues.values().map(VecDeque::len).sum();
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.queues.values().flatten()
    }

    pub fn lengths(&self) -> impl Iterator<Item = (Tenant, usize)> {
        self.queues.iter().map(|(tenant, queue)| (*tenant, queue.len()))
    }

    pub fn has_any(&self, may_go: impl Fn(Tenant, &T) -> bool) -> bool {
        self.next_turn(may_go).is_some()
    }

    /// `may_go` is given a tenant and its oldest item.
    fn next_turn(&self, may_go: impl Fn(Tenant, &T) -> bool) -> Option<usize> {
        self.turns.iter().position(|tenant| may_go(*tenant, &self.queues[tenant][0]))
    }

    /// The oldest item of the next tenant that may go.
    pub fn pop(&mut self, may_go: impl Fn(Tenant, &T) -> bool) -> Option<T> {
        let tenant = self.turns.remove(self.next_turn(may_go)?)?;
        let queue = self.queues.get_mut(&tenant)?;
        let item = queue.pop_front();
        match queue.is_empty() {
            true => {
                self.spare = self
                    .queues
                    .remove(&tenant)
                    .filter(|it| it.capacity() <= SPARE_ITEMS_MAX)
                    .unwrap_or_default()
            }
            false => self.turns.push_back(tenant),
        }
        self.len -= 1;
        item
    }
}
