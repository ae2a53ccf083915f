//! The order in which a lane's calls begin. Tenants take turns, and passing a call over (`deadline.rs`) only reorders
//! its own tenant's calls.

use std::collections::{BTreeMap, VecDeque};

use crate::leader::fair::Tenant;
use crate::outside::CallId;

#[derive(Default)]
pub struct CallQueue {
    /// None is empty.
    calls: BTreeMap<Tenant, Calls>,
    /// The keys of `calls`, with the next to be served first.
    turns: VecDeque<Tenant>,
    len: usize,
}

#[derive(Default)]
struct Calls {
    ordinary: VecDeque<CallId>,
    /// The latest has the most time left, and is taken first.
    passed_over: Vec<CallId>,
}

impl Calls {
    fn len(&self) -> usize {
        self.ordinary.len() + self.passed_over.len()
    }
}

impl CallQueue {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn push(&mut self, tenant: Tenant, id: CallId) {
        let calls = self.calls.entry(tenant).or_default();
        self.turns.extend((calls.len() == 0).then_some(tenant));
        calls.ordinary.push_back(id);
        self.len += 1;
    }

    /// Takes back the call that has just been popped. Its tenant has not used its turn.
    pub fn pass_over(&mut self, tenant: Tenant, id: CallId) {
        self.turns.pop_back_if(|it| *it == tenant);
        self.turns.push_front(tenant);
        self.calls.entry(tenant).or_default().passed_over.push(id);
        self.len += 1;
    }

    /// The next call, and whether it may still be passed over.
    pub fn pop(&mut self) -> Option<(CallId, bool)> {
        let tenant = self.turns.pop_front()?;
        let calls = self.calls.get_mut(&tenant)?;
        let is_ordinary = !calls.ordinary.is_empty();
        let id = calls.ordinary.pop_front().or_else(|| calls.passed_over.pop())?;
        match calls.len() {
            0 => _ = self.calls.remove(&tenant),
            _ => self.turns.push_back(tenant),
        }
        self.len -= 1;
        Some((id, is_ordinary))
    }

    pub fn retain(&mut self, is_kept: impl Fn(&CallId) -> bool) {
        self.calls.retain(|_, calls| {
            calls.ordinary.retain(&is_kept);
            calls.passed_over.retain(&is_kept);
            calls.len() > 0
        });
        self.turns.retain(|tenant| self.calls.contains_key(tenant));
        self.len = self.calls.values().map(Calls::len).sum();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_that_is_passed_over_yields_only_to_its_own_tenant() {
        let [busy, hurried] = ["busy", "hurried"].map(|it| Tenant::of_owner(it).unwrap());
        let (mut queue, mut begun) = (CallQueue::default(), Vec::new());
        (0..5).for_each(|it| queue.push(busy, CallId(it)));
        (10..13).for_each(|it| queue.push(hurried, CallId(it)));
        while let Some((id, may_be_passed_over)) = queue.pop() {
            match may_be_passed_over && [10, 11].contains(&id.0) {
                true => queue.pass_over(hurried, id),
                false => begun.push(id.0),
            }
        }
        assert_eq!((begun, queue.len()), (vec![0, 12, 1, 11, 2, 10, 3, 4], 0));
    }
}
