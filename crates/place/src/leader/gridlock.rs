//! Ending a *gridlock*: launches that hold nearly all of some nodes' memory, and each need more before they can end.
//!
//! When every agent of a launch waits, and some wait for memory, its home tells the places where they are
//! (`home/credits.rs`). Each place records how much it holds for such launches, and each node adds that up. If a step
//! would not fit beside that sum alone, no other work can ever make room for it, and the younger launches fail.
//!
//! Only news counts, and it lapses unless the home repeats it. So a place that is down makes the sum smaller, and an
//! agent that waits for such a place is not in it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::Leader;
use super::room::{self, Obstacle};
use crate::host::Context;
use crate::ids::{LaunchKey, Moment, ResidentId};
use crate::record::Change;
use crate::state::State;

/// How long the news of a standstill holds. It is repeated several times within this.
const NEWS_LIFETIME: Duration = Duration::from_secs(15);
/// How long a gridlock must last. By then, all news that was out of date at its start has lapsed.
const CONFIRMATION_TIME: Duration = Duration::from_secs(20);
/// How long the launches that fail are given to free their room, before more must.
const FAILURE_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Gridlock {
    /// The launches that are at a standstill, and when that news lapses.
    standstills: BTreeMap<LaunchKey, Moment>,
    /// While there is a gridlock: when launches must next fail.
    next_failure: Option<Moment>,
    failing: BTreeSet<LaunchKey>,
}

impl Gridlock {
    pub fn hear_of_standstill(&mut self, now: Moment, launch: &LaunchKey) {
        self.standstills.insert(launch.clone(), now + NEWS_LIFETIME);
    }

    pub fn needs_surveys(&self, state: &State) -> bool {
        !self.standstills.is_empty() || state.standstill_bytes > 0
    }

    pub fn must_fail(&self, launch: &LaunchKey) -> bool {
        self.failing.contains(launch)
    }

    /// What the launches hold here. That includes the states of their batches' failed agents, because a batch cannot
    /// be forgotten while one of its launches runs.
    fn held_bytes(&self, state: &State) -> u64 {
        if self.standstills.is_empty() {
            return 0;
        }
        let residents = state.residents.iter().map(|(_, it)| it);
        let residents = residents.filter(|it| self.standstills.contains_key(&it.terms.launch));
        let mut bytes: usize = residents.map(|it| it.size_bytes()).sum();
        for home in state.homes.values() {
            let mut batches = BTreeSet::new();
            for key in self.standstills.keys() {
                let Some(record) = home.launch(key) else { continue };
                let batch = home.batch(&key.batch).filter(|_| batches.insert(&key.batch));
                bytes += record.size_bytes() + batch.map_or(0, |it| it.saved_bytes);
            }
        }
        bytes as u64
    }
}

impl Leader {
    pub(super) fn survey_gridlock(&mut self, context: Context<'_>) {
        let (state, gridlock, now) = (self.draft.state(), &mut self.gridlock, context.now);
        gridlock.standstills.retain(|_, lapses_at| now < *lapses_at);
        let mut seen = BTreeSet::new();
        let stuck = self.blocked.lacking_room(ResidentId(0)).filter_map(|(id, obstacle)| {
            let Obstacle::Growth(growth) = obstacle else { return None };
            let launch = &state.residents.get(id)?.terms.launch;
            let is_stuck = gridlock.standstills.contains_key(launch)
                && room::can_never_fit(context, context.room.standstill_bytes + growth.bytes);
            (is_stuck && seen.insert(launch)).then_some(launch)
        });
        let stuck: Vec<&LaunchKey> = stuck.collect();
        if stuck.is_empty() {
            (gridlock.next_failure, gridlock.failing) = Default::default();
        } else if *gridlock.next_failure.get_or_insert(now + CONFIRMATION_TIME) <= now {
            gridlock.next_failure = Some(now + FAILURE_INTERVAL);
            gridlock.failing = stuck[stuck.len() / 2..].iter().copied().cloned().collect();
        }
        let bytes = gridlock.held_bytes(state);
        if bytes != state.standstill_bytes {
            self.draft.change(Change::Standstill { bytes });
        }
    }
}
