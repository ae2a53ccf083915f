//! Choosing when to look again at the launches whose machines wait for credit. `home/credits.rs` makes the decision.
//!
//! A launch is reviewed when its record changes. Room can appear without that, so it is also reviewed at intervals.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::Leader;
use super::room::RECHECK_INTERVAL;
use crate::host::Context;
use crate::ids::{LaunchKey, Moment, PlaceId};
use crate::record::Change;
use crate::state::State;

/// The least pause between two reviews of a launch, for each machine that still waits. It keeps a launch with very
/// many from taking more than a small part of the leader's time.
const PAUSE_PER_WAITER: Duration = Duration::from_micros(10);
const REVIEWED_AT_ONCE_MAX: usize = 64;

/// A home, and one of its launches.
type Key = (PlaceId, LaunchKey);

#[derive(Default)]
pub struct CreditReviews {
    /// The earliest time for each launch's next review, and when that is due.
    times: BTreeMap<Key, (Moment, Moment)>,
    queue: BTreeSet<(Moment, Key)>,
}

impl CreditReviews {
    pub fn new(state: &State) -> CreditReviews {
        let mut reviews = CreditReviews::default();
        for (id, home) in &state.homes {
            home.asking.iter().for_each(|launch| reviews.hasten((*id, launch.clone())));
        }
        reviews
    }

    pub fn next_deadline(&self) -> Option<Moment> {
        self.queue.first().map(|(due, _)| *due)
    }

    pub fn hasten(&mut self, key: Key) {
        let (earliest, due) = self.times.get(&key).copied().unwrap_or_default();
        self.queue.remove(&(due, key.clone()));
        self.schedule(key, earliest, earliest);
    }

    fn schedule(&mut self, key: Key, earliest: Moment, due: Moment) {
        self.times.insert(key.clone(), (earliest, due));
        self.queue.insert((due, key));
    }

    fn pop(&mut self, now: Moment) -> Option<Key> {
        self.next_deadline().filter(|due| *due <= now)?;
        let (_, key) = self.queue.pop_first()?;
        self.times.remove(&key);
        Some(key)
    }
}

impl Leader {
    pub(super) fn review_credits(&mut self, context: Context<'_>) {
        for _ in 0..REVIEWED_AT_ONCE_MAX {
            let Some((home, key)) = self.credit_reviews.pop(context.now) else { return };
            let state = self.draft.state();
            let Some(record) = state.homes.get(&home).and_then(|it| it.whole_launch(&key)) else {
                continue;
            };
            let waiters = record.credit_waiters();
            let decision =
                record.decide_credit(super::shares::fills(state, context, &key, &record));
            // What a frozen place has not decided, its successor will.
            if let Some(decision) = decision.filter(|_| !state.lifecycle.is_frozen()) {
                self.draft.change(Change::Credit { home, launch: Box::new(key), decision });
                self.take_events();
            } else if waiters > 0 {
                let earliest = context.now + PAUSE_PER_WAITER * waiters as u32;
                self.credit_reviews.schedule((home, key), earliest, earliest + RECHECK_INTERVAL);
            }
        }
    }
}
