//! The large answers that no step can use for now, and that must not keep all others out (`answers.rs`).
//!
//! - A step that waits for its home to take its letters holds back only the answers of that home's launches.
//! - An agent that waits on disk for memory holds back no answer that comes in a letter. That letter, or the agent that
//!   waits for it, may be what fills the memory, and can leave it only once the answer is accepted.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Leader;
use super::room::{self, Holding, Lack, Priority, RECHECK_INTERVAL};
use super::schedule::Blocked;
use crate::common::ledger::SMALL_ANSWER_BYTES_MAX;
use crate::host::Context;
use crate::ids::{Moment, Name, PlaceId, ResidentId};
use crate::state::{State, UNUSED_ANSWERS_BYTES_MAX};

#[derive(Default)]
pub struct StuckAnswers {
    /// Only owners that are at the limit have an entry.
    by_owner: BTreeMap<Name, Stuck>,
    next_count: Moment,
}

#[derive(Default)]
struct Stuck {
    parked_bytes: u64,
    bytes_by_home: BTreeMap<PlaceId, u64>,
}

/// Whom an answer is for.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Addressee {
    pub place: PlaceId,
    pub owner: Name,
    /// It is known for an agent at this place.
    pub home: Option<PlaceId>,
}

impl StuckAnswers {
    /// Whether there is room for this answer beside those that are not stuck.
    pub fn let_pass(&self, state: &State, to: &Addressee, is_letter: bool) -> bool {
        let stuck = self.by_owner.get(&to.owner).filter(|_| to.place == state.id);
        stuck.is_some_and(|Stuck { parked_bytes, bytes_by_home }| {
            let of_others = bytes_by_home.iter().filter(|(home, _)| Some(**home) != to.home);
            let bytes = of_others.map(|(_, bytes)| bytes).sum::<u64>()
                + if is_letter { *parked_bytes } else { 0 };
            state.residents.answer_bytes().of(&to.owner) < UNUSED_ANSWERS_BYTES_MAX + bytes
        })
    }
}

fn owners_at_limit(state: &State) -> impl Iterator<Item = &Name> {
    state.residents.answer_bytes().owners().filter(|owner| !state.can_answer(state.id, owner))
}

impl Leader {
    pub(super) fn next_count_of_answers(&self) -> Option<Moment> {
        let StuckAnswers { by_owner, next_count } = &self.draft.stuck_answers;
        let is_needed = self.owes_answers() && owners_at_limit(self.draft.state()).next().is_some();
        (is_needed || !by_owner.is_empty()).then_some(*next_count)
    }

    pub(super) fn count_stuck_answers(&mut self, context: Context<'_>) {
        if self.next_count_of_answers().is_some_and(|due| due <= context.now) {
            // Those that are about to be swapped out would otherwise hold up the others until the next count.
            self.swap_agents(context, Duration::ZERO);
            let owners = owners_at_limit(self.draft.state());
            let by_owner =
                owners.map(|it| (it.clone(), self.stuck_answers_of(context, it))).collect();
            self.draft.stuck_answers =
                StuckAnswers { by_owner, next_count: context.now + RECHECK_INTERVAL };
        }
    }

    /// Others take the place of these, so each kind counts only while there is room where it lies.
    fn stuck_answers_of(&self, context: Context<'_>, owner: &str) -> Stuck {
        let state = self.draft.state();
        let mut stuck =
            Stuck { parked_bytes: state.residents.answer_bytes().of(owner), ..Stuck::default() };
        for (id, resident) in state.residents.active() {
            let bytes = resident.answer_bytes();
            if bytes > SMALL_ANSWER_BYTES_MAX && resident.terms.launch.owner() == owner {
                stuck.parked_bytes = stuck.parked_bytes.saturating_sub(bytes as u64);
                if let Some(Blocked::Outbox(home, _)) = self.blocked.get(id) {
                    *stuck.bytes_by_home.entry(*home).or_default() += bytes as u64;
                }
            }
        }
        let on_disk = Holding { working_bytes: None, ..state.usage_of(owner).into() };
        let has_disk =
            room::check(state, context, Priority::Credit, on_disk, UNUSED_ANSWERS_BYTES_MAX)
                .is_ok();
        let lack = self.lack_for(context, owner, UNUSED_ANSWERS_BYTES_MAX as usize);
        let own = (Name::from(owner), ResidentId(0))..=(Name::from(owner), ResidentId(u64::MAX));
        let waits_for_memory = lack == Some(Lack::Memory)
            || state.swapped.range(own).any(|(_, (needed_bytes, _))| *needed_bytes > 0);
        if !has_disk || !waits_for_memory {
            stuck.parked_bytes = 0;
        }
        if lack.is_some() {
            stuck.bytes_by_home.clear();
        }
        stuck
    }
}
