//! Whether a call may have had an effect.
//!
//! **A call is *clean* only if this cluster can prove that no attempt under its key has had an effect.** Only a clean call may
//! raise `TimeoutError`, or be answered with a status that says nothing of earlier attempts. A `GET` is always clean.
//!
//! | a call is not clean if | the evidence |
//! |---|---|
//! | an attempt had no answer | `Pending::has_left` for HTTP, and the slots for a database (`slots.rs`). |
//! | it is asked again after a response that may have been to a repeat | Its timing, until the leader has set `has_left`. |
//! | the place has gone back to an earlier state while it waited, or within a day and the length of the lost history | The place's [`Lapse`]. A database that has had nothing since then clears its calls. |

use std::time::Duration;

use crate::agent::outside::Timing;
use crate::ids::Timestamp;
use crate::leader::Leader;
use crate::outside::{CallId, History, Kind, Lapse};
use crate::record::OutsideChange;
use crate::state::outside::Pending;

/// Nothing says which calls a lost history has made. Agents that sleep need its whole length to make them again, and the doubt
/// lasts this much longer. Services commonly keep their idempotency keys for this long.
const LAPSE_TIME: Duration = Duration::from_secs(86_400);

impl Leader {
    /// It does not count an attempt that is under way.
    pub(super) fn is_clean(&self, id: CallId) -> bool {
        let Pending { call, has_left, .. } = self.pending(id);
        let lapse = self.draft.state().lapse();
        let lasts = |it: &Lapse| it.until.is_none_or(|until| self.clock.now() < until);
        let lapse = lapse.filter(|it| id < it.first_call || lasts(it));
        match Kind::of(&call.request) {
            Kind::Http => !call.needs_marks() || (!has_left && lapse.is_none()),
            Kind::Postgres => {
                let is_cleared = |it: Lapse| !it.has_repeats && self.lane_of(id).slots.has_fenced();
                !self.may_have_committed(id) && lapse.is_none_or(is_cleared)
            }
        }
    }

    /// For a call that this leader has not seen before. Only an idempotent service is sent repeats, so a response that an
    /// earlier release has stored may have been to one only there.
    pub(super) fn doubt_if_asked_again(&mut self, id: CallId) {
        let Pending { call, mark, has_left, .. } = self.pending(id);
        let bound = self.bound(&call.resource, self.dispatcher.calls[&id].identity);
        let may_be_a_repeat = match call.timing.not_before {
            Some(Timing::AFTER_A_LOST_ANSWER) => true,
            Some(Timing::AFTER_A_RESPONSE) => bound.is_some_and(|it| it.binding.is_idempotent),
            _ => false,
        };
        if may_be_a_repeat && call.needs_marks() && mark.is_none() && !has_left {
            self.change_outside(OutsideChange::Unmark { call: id, has_left: true });
        }
    }

    /// The place has gone back to an earlier state. It may have forgotten any attempt, and no other place would know.
    pub(in crate::leader) fn begin_lapse(&mut self) {
        let state = self.draft.state();
        let first_call = state.outside.next_call;
        // An accepted database shows its repeats to no later fence, and the state's agents may still be about to make them.
        let has_repeats = state.lapse().is_some_and(|it| it.has_repeats);
        // What they have yet to make again of an earlier lost history counts too.
        let lost_from = match state.lapse() {
            Some(Lapse { until: None, lost_from, .. }) => lost_from,
            _ if state.clock == Timestamp(0) => None,
            earlier => {
                let left = earlier
                    .and_then(|it| it.until)
                    .map_or(Duration::ZERO, |it| it.since(state.clock));
                let left = left.saturating_sub(LAPSE_TIME).as_micros() as u64;
                Some(Timestamp(state.time_of_day().0.saturating_sub(left)))
            }
        };
        let outages = state.outside.bindings.0.keys().filter_map(|name| {
            let history = state.history(name).filter(|it| it.in_doubt.is_some())?;
            let history = History { in_doubt: None, ..history.clone() };
            Some(OutsideChange::History(name.clone(), history))
        });
        Vec::from_iter(outages).into_iter().for_each(|it| self.change_outside(it));
        self.store_lapse(Lapse { until: None, lost_from, first_call, has_repeats });
    }

    pub(super) fn time_lapse(&mut self) {
        let state = self.draft.state();
        if let Some(lapse @ Lapse { until: None, .. }) = state.lapse()
            && self.may_run_agents()
        {
            let lost =
                lapse.lost_from.map_or(Duration::ZERO, |it| self.clock.time_of_day().since(it));
            let until = self.clock.now().after_seconds((lost + LAPSE_TIME).as_secs_f64());
            self.store_lapse(Lapse { until: Some(until), ..lapse });
        }
    }

    /// A database has had transactions that agents will make again.
    pub(super) fn note_repeats(&mut self) {
        if let Some(lapse) = self.draft.state().lapse() {
            self.store_lapse(Lapse { has_repeats: true, ..lapse });
        }
    }

    fn store_lapse(&mut self, lapse: Lapse) {
        let state = self.draft.state();
        if !state.lifecycle.is_frozen() && state.lapse() != Some(lapse) {
            self.change_outside(OutsideChange::History(Lapse::NAME.into(), lapse.into()));
        }
    }
}
