//! The order in which a lane's calls begin. Tenants take turns, and each one's calls go in the order of their arrival.
//!
//! Under overload, the oldest call has the least time left, so each attempt would begin just too late to be answered. A call with
//! too little time left is therefore *passed over*: it changes places with the newest call of its [`Group`]. So no group loses
//! a turn to another, or to calls without a deadline, and none is judged by the time that another's answers take.
//!
//! A call that is its batch's only one is *lone*, and could change places with none. So an owner's lone calls form groups together.
//! Those may be of many kinds, so each is judged by its own batch's answers if there were any, and yields only to a call that has time enough.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use crate::common::tenant::BatchTag;
use crate::ids::{LaunchKey, Timestamp};
use crate::leader::fair::{FairQueue, Tenant};
use crate::outside::CallId;

/// Batches come and go without end. The answer times of so many groups with no queue are remembered.
const IDLE_GROUPS_MAX: usize = 1024;

/// A batch's calls that have joined the queue with about the same time left. A program chooses a deadline to suit what it asks.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Group {
    /// `None` for the lone calls of all the owner's batches.
    batch: Option<BatchTag>,
    owner: Tenant,
    log_of_millis: u32,
}

/// The group in which a call has waited, and that of its batch. They differ if it is lone.
#[derive(Clone, Copy)]
pub struct Groups {
    joined: Group,
    own: Group,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Ticket(u64);

#[derive(Clone, Copy)]
struct Waiting {
    id: CallId,
    deadline: Option<(Groups, Timestamp)>,
}

#[derive(Default)]
pub struct CallQueue {
    turns: FairQueue<Ticket>,
    /// How many of the lane's calls each batch has, in the queue or not.
    counts: BTreeMap<BatchTag, usize>,
    last_ticket: Ticket,
    /// Some of these may have ended since.
    holders: BTreeMap<Ticket, Waiting>,
    /// The tickets of each group, by their holders' deadlines. None is empty.
    groups: BTreeMap<Group, BTreeMap<(Timestamp, CallId), Ticket>>,
    /// How long recent attempts took, and by how much they differed from that. Both are smoothed as in RFC 6298.
    answer_times: BTreeMap<Group, (Duration, Duration)>,
}

impl CallQueue {
    pub fn len(&self) -> usize {
        self.turns.len()
    }

    pub fn note_new(&mut self, launch: &LaunchKey) {
        *self.counts.entry(BatchTag::of(launch)).or_default() += 1;
    }

    pub fn note_ended(&mut self, launch: &LaunchKey) {
        if let Entry::Occupied(mut count) = self.counts.entry(BatchTag::of(launch)) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }

    /// Returns the call's groups, if it has a deadline.
    pub fn push(
        &mut self,
        now: Timestamp,
        launch: &LaunchKey,
        id: CallId,
        due: Option<Timestamp>,
    ) -> Option<Groups> {
        let deadline = due.map(|due| {
            let (batch, log_of_millis) =
                (BatchTag::of(launch), due.since(now).as_millis().max(1).ilog2());
            let own = Group { batch: Some(batch), owner: batch.owner, log_of_millis };
            let is_lone = self.counts.get(&batch) == Some(&1);
            (Groups { joined: if is_lone { Group { batch: None, ..own } } else { own }, own }, due)
        });
        self.last_ticket.0 += 1;
        self.turns.push(Tenant::of(launch), self.last_ticket);
        self.give(self.last_ticket, Waiting { id, deadline });
        deadline.map(|(groups, _)| groups)
    }

    pub fn pop(&mut self, now: Timestamp, is_pending: impl Fn(&CallId) -> bool) -> Option<CallId> {
        let first = loop {
            let ticket = self.turns.pop(|_, _| true)?;
            if let Some(first) = self.take(ticket).filter(|it| is_pending(&it.id)) {
                break first;
            }
        };
        let Some((Groups { joined, own }, due)) = first.deadline else { return Some(first.id) };
        let usual = self.time_for_an_answer(joined).unwrap_or_default();
        if due.since(now) >= self.time_for_an_answer(own).unwrap_or(usual) {
            return Some(first.id);
        }
        let enough =
            if joined == own { due } else { due.max(now.after_seconds(usual.as_secs_f64())) };
        while let Some(ticket) = self.newest_after(joined, enough) {
            if let Some(newest) = self.take(ticket).filter(|it| is_pending(&it.id)) {
                self.give(ticket, first);
                return Some(newest.id);
            }
        }
        Some(first.id)
    }

    pub fn retain(&mut self, is_pending: impl Fn(&CallId) -> bool) {
        self.holders.retain(|_, it| is_pending(&it.id));
        self.groups.retain(|_, tickets| {
            tickets.retain(|(_, id), _| is_pending(id));
            !tickets.is_empty()
        });
        self.turns.retain(|it| self.holders.contains_key(it));
    }

    /// An attempt that was withdrawn shows only that an answer would have taken longer.
    pub fn note_time(
        &mut self,
        Groups { joined, own }: Groups,
        taken: Duration,
        is_withdrawn: bool,
    ) {
        if self.answer_times.len() > 2 * self.groups.len() + IDLE_GROUPS_MAX {
            self.answer_times.retain(|it, _| self.groups.contains_key(it));
        }
        self.add_time(joined, taken, is_withdrawn);
        if joined != own && (!is_withdrawn || self.answer_times.contains_key(&own)) {
            self.add_time(own, taken, is_withdrawn);
        }
    }

    fn add_time(&mut self, group: Group, taken: Duration, is_withdrawn: bool) {
        let (usual, spread) = self.answer_times.entry(group).or_insert((taken, Duration::ZERO));
        if !is_withdrawn || taken >= *usual {
            *spread = (3 * *spread + usual.abs_diff(taken)) / 4;
            *usual = (7 * *usual + taken) / 8;
        }
    }

    /// The time in which the group's next attempt will very likely be answered.
    fn time_for_an_answer(&self, group: Group) -> Option<Duration> {
        let (usual, spread) = *self.answer_times.get(&group)?;
        Some(usual + (usual / 4).max(4 * spread))
    }

    fn newest_after(&self, group: Group, due: Timestamp) -> Option<Ticket> {
        let ((latest, _), ticket) = self.groups.get(&group)?.last_key_value()?;
        (*latest > due).then_some(*ticket)
    }

    fn give(&mut self, ticket: Ticket, call: Waiting) {
        if let Some((Groups { joined: group, .. }, due)) = call.deadline {
            self.groups.entry(group).or_default().insert((due, call.id), ticket);
        }
        self.holders.insert(ticket, call);
    }

    fn take(&mut self, ticket: Ticket) -> Option<Waiting> {
        let call = self.holders.remove(&ticket)?;
        if let Some((Groups { joined: group, .. }, due)) = call.deadline {
            let tickets = self.groups.get_mut(&group)?;
            tickets.remove(&(due, call.id));
            if tickets.is_empty() {
                self.groups.remove(&group);
            }
        }
        Some(call)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn launch(batch: &str) -> LaunchKey {
        LaunchKey { batch: batch.into(), id: "0".into() }
    }

    fn at(seconds: f64) -> Timestamp {
        Timestamp(0).after_seconds(seconds)
    }

    #[test]
    fn a_call_is_not_judged_by_the_answers_to_another_batch() {
        for batches in [["slow", "quick"], ["@one/slow", "@one/quick"]] {
            let ([slow, quick], mut queue) = (&batches.map(launch), CallQueue::default());
            queue.push(at(0.0), quick, CallId(0), Some(at(3.0)));
            let group = queue.push(at(0.5), slow, CallId(1), Some(at(3.5))).unwrap();
            queue.note_time(group, Duration::from_millis(2600), false);
            assert_eq!(queue.pop(at(0.5), |_| true), Some(CallId(0)));
        }
    }

    #[test]
    fn a_lone_call_yields_only_to_a_lone_one_of_its_owner_that_has_time_enough() {
        for (batch, calls, due, is_known_quick, begun) in [
            ("new", 1, 5.0, false, 1),
            ("new", 1, 5.0, true, 0),
            ("new", 1, 4.1, false, 0),
            ("new", 2, 5.0, false, 0),
            ("@other/new", 1, 5.0, false, 0),
        ] {
            let ([slow, old, new], mut queue) =
                (&["slow", "old", batch].map(launch), CallQueue::default());
            for launch in [slow, old].into_iter().chain(vec![new; calls]) {
                queue.note_new(launch);
            }
            let of_slow = queue.push(at(0.0), slow, CallId(9), Some(at(3.0))).unwrap();
            queue.pop(at(0.0), |_| true);
            queue.note_time(of_slow, Duration::from_secs(2), false);
            let of_old = queue.push(at(0.0), old, CallId(0), Some(at(3.0))).unwrap();
            if is_known_quick {
                queue.note_time(of_old, Duration::from_millis(10), false);
            }
            queue.push(at(due - 3.0), new, CallId(1), Some(at(due)));
            assert_eq!(queue.pop(at(2.0), |_| true), Some(CallId(begun)), "{batch} {calls} {due}");
        }
    }

    #[test]
    fn batches_that_have_ended_are_forgotten() {
        let mut queue = CallQueue::default();
        for number in 0..3 * IDLE_GROUPS_MAX {
            let group = queue.push(at(0.0), &launch(&number.to_string()), CallId(0), Some(at(3.0)));
            queue.pop(at(0.0), |_| true);
            queue.note_time(group.unwrap(), Duration::ZERO, false);
        }
        assert!(queue.groups.is_empty() && queue.answer_times.len() <= IDLE_GROUPS_MAX + 1);
    }

    #[test]
    fn a_call_that_is_short_of_time_changes_places_only_within_its_group() {
        let [one, other] = &["@one/a", "@other/a"].map(launch);
        let mut queue = CallQueue::default();
        let group = queue.push(at(0.0), one, CallId(0), Some(at(3.0))).unwrap();
        queue.note_time(group, Duration::from_secs(2), false);
        for (id, launch, due) in [
            (1, one, None),
            (2, one, Some(5.0)),
            (3, one, Some(5.5)),
            (4, one, Some(60.0)),
            (5, other, Some(5.6)),
        ] {
            queue.push(at(2.0), launch, CallId(id), due.map(at));
        }
        let begun = Vec::from_iter(std::iter::from_fn(|| queue.pop(at(2.0), |it| it.0 != 3)));
        assert_eq!((begun, queue.len()), ([2, 5, 1, 0, 4].map(CallId).to_vec(), 0));
    }
}
