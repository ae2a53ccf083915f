//! Steps that must wait because the node's cluster map may lack a place that has been added.
//!
//! The map is never older than any that the agent has seen before, since the node takes in nothing from
//! a peer before it has that peer's map. But an agent can also learn a name from its owner, or have it in
//! its source. So two kinds of step are dropped and run again later:
//!
//! - One that would be told that a place is `unknown` waits until the metadata group has confirmed the map,
//!   or until its agent is cancelled.
//! - One that calls `places()` waits only if the node has just started or been paused, and only briefly.
//!   Ordinary tours call it, and they must go on while the metadata group is down.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::host::MapFreshness;
use crate::ids::{Moment, ResidentId};
use crate::step::MapUse;

/// How often to check whether a waiting agent has been cancelled.
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
pub struct Unconfirmed {
    waiting: Vec<Waiting>,
    /// The residents that have already waited. Their next step does not wait again for the same use of
    /// the map.
    released: BTreeMap<ResidentId, MapUse>,
    /// The confirmation that the waiting steps were last compared with.
    confirmed_at: Option<Moment>,
    /// When the waiting steps are next checked, unless a confirmation comes first.
    next_deadline: Option<Moment>,
}

#[derive(Clone)]
struct Waiting {
    id: ResidentId,
    used: MapUse,
    /// The step may run once the map is known to have been current at this moment or later.
    since: Moment,
    /// At this moment the step may run even without a confirmation.
    deadline: Option<Moment>,
}

impl Waiting {
    fn is_over(&self, now: Moment, map: MapFreshness) -> bool {
        map.confirmed_at >= Some(self.since) || self.deadline.is_some_and(|due| due <= now)
    }

    fn review_at(&self, now: Moment) -> Moment {
        let regular = now + REVIEW_INTERVAL;
        self.deadline.map_or(regular, |due| due.min(regular))
    }
}

impl Unconfirmed {
    /// Returns whether the step must be discarded. If so, [`Unconfirmed::release`] returns its agent
    /// later.
    pub fn hold(&mut self, now: Moment, map: MapFreshness, id: ResidentId, used: MapUse) -> bool {
        let has_waited = self.released.remove(&id) >= Some(used);
        let waiting = match used {
            _ if has_waited => return false,
            MapUse::None => return false,
            MapUse::Listed => {
                Waiting { id, used, since: map.suspect_since, deadline: Some(map.suspect_until) }
            }
            MapUse::NotFound => Waiting { id, used, since: now, deadline: None },
        };
        if waiting.is_over(now, map) {
            return false;
        }
        self.next_deadline = self.next_deadline.into_iter().chain([waiting.review_at(now)]).min();
        self.waiting.push(waiting);
        true
    }

    /// The agents whose wait is over, and those that must stop. The latter fail without running.
    pub fn release(
        &mut self,
        now: Moment,
        map: MapFreshness,
        must_stop: impl Fn(ResidentId) -> bool,
    ) -> Vec<ResidentId> {
        if self.confirmed_at == map.confirmed_at && self.next_deadline.is_none_or(|due| now < due) {
            return Vec::new();
        }
        let over = self.waiting.extract_if(.., |waiting| waiting.is_over(now, map));
        let over: Vec<Waiting> = over.collect();
        self.released.extend(over.iter().map(|waiting| (waiting.id, waiting.used)));
        let stopping: Vec<Waiting> = self.waiting.extract_if(.., |it| must_stop(it.id)).collect();
        self.confirmed_at = map.confirmed_at;
        self.next_deadline = self.waiting.iter().map(|waiting| waiting.review_at(now)).min();
        over.iter().chain(&stopping).map(|waiting| waiting.id).collect()
    }

    pub fn next_deadline(&self) -> Option<Moment> {
        self.next_deadline
    }
}
