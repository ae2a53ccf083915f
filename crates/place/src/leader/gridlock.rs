//! Ending a *gridlock*: launches that hold nearly all of some nodes' memory, and each need more before they can end.
//!
//! When every agent of a launch waits, and some wait for memory, its home tells the places where they are
//! (`home/credits.rs`). Each place records how much it holds for such launches, and each node adds that up. If a step
//! would not fit beside that sum alone, no other work can ever make room for it, and the larger launches fail.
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
/// The same for a launch that holds little here. It may hold much elsewhere, or only wait for those that do.
const BYSTANDER_TIME: Duration = Duration::from_secs(60);
/// How long the launches that fail are given to free their room, before more must.
const FAILURE_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Gridlock {
    /// The launches that are at a standstill, and when that news lapses.
    standstills: BTreeMap<LaunchKey, Moment>,
    /// When the current gridlock began, if there is one.
    since: Option<Moment>,
    next_failure: Moment,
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

    /// What each of the launches holds here.
    fn held_bytes(&self, state: &State) -> BTreeMap<LaunchKey, u64> {
        let of_parked = |key| {
            state.residents.parked.of_launch(key).map(|(_, it)| it.size_bytes as u64).sum::<u64>()
        };
        let mut held = BTreeMap::from_iter(
            self.standstills.keys().map(|it| (it.clone(), record_bytes(state, it) + of_parked(it))),
        );
        for (_, resident) in state.residents.active().take_while(|_| !self.standstills.is_empty()) {
            if let Some(bytes) = held.get_mut(&resident.terms.launch) {
                *bytes += resident.size_bytes() as u64;
            }
        }
        held
    }

    /// The states of their batches' failed agents. A batch cannot be forgotten while one of its launches runs.
    fn saved_bytes(&self, state: &State) -> u64 {
        let names = BTreeSet::from_iter(self.standstills.keys().map(|it| &it.batch));
        let batches =
            state.homes.values().flat_map(|home| names.iter().filter_map(|it| home.batch(it)));
        batches.map(|it| it.saved_bytes as u64).sum()
    }
}

fn record_bytes(state: &State, launch: &LaunchKey) -> u64 {
    let record = state.homes.values().find_map(|home| home.launch(launch));
    record.map_or(0, |it| it.size_bytes() as u64)
}

impl Leader {
    pub(super) fn survey_gridlock(&mut self, context: Context<'_>) {
        let (state, gridlock, now) = (self.draft.state(), &mut self.gridlock, context.now);
        gridlock.standstills.retain(|_, lapses_at| now < *lapses_at);
        let held = gridlock.held_bytes(state);
        let stuck = self.blocked.lacking_room(ResidentId(0)).filter_map(|(id, obstacle)| {
            let Obstacle::Growth(growth) = obstacle else { return None };
            let (launch, bytes) = held.get_key_value(&state.residents.get(id)?.terms.launch)?;
            let patience =
                if *bytes < growth.bytes / 2 { BYSTANDER_TIME } else { CONFIRMATION_TIME };
            room::can_never_fit(context, context.room.standstill_bytes + growth.bytes)
                .then_some((*bytes, launch, patience))
        });
        let mut stuck = BTreeSet::from_iter(stuck);
        if stuck.is_empty() {
            (gridlock.since, gridlock.failing) = Default::default();
        } else if gridlock.next_failure <= now {
            let length = now.since(*gridlock.since.get_or_insert(now));
            stuck.retain(|(.., patience)| length >= *patience);
            gridlock.failing = stuck.iter().skip(stuck.len() / 2).map(|it| it.1.clone()).collect();
            gridlock.next_failure = now + FAILURE_INTERVAL;
        }
        // What is in the store keeps nobody from going on. But a record that is in use is in memory.
        let active = state.residents.active().take_while(|_| !held.is_empty());
        let stuck = active.filter(|(_, it)| held.contains_key(&it.terms.launch));
        let active_bytes: u64 = stuck.map(|(_, it)| it.size_bytes() as u64).sum();
        let all_bytes = held.values().sum::<u64>() + gridlock.saved_bytes(state);
        let in_use = active_bytes + held.keys().map(|it| record_bytes(state, it)).sum::<u64>();
        let bytes = in_use.max(all_bytes.saturating_sub(context.room.stored_bytes));
        if bytes != state.standstill_bytes {
            self.draft.change(Change::Standstill { bytes });
        }
    }
}
