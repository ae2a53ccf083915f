//! Choosing the witness, which keeps a second copy of what only this place knows of launches.
//! `state/witness.rs` explains it.

use std::time::Duration;

use super::Leader;
use crate::common::directory::Standing;
use crate::host::Context;
use crate::ids::PlaceId;
use crate::record::Change;

/// A place is passed over while it has left an offer unanswered for this long.
pub const WITNESS_TIMEOUT: Duration = Duration::from_millis(500);

impl Leader {
    /// Keeps the copies moving, if there are any to send.
    pub(super) fn review_witness(&mut self, context: Context<'_>) {
        let state = self.draft.state();
        if state.witness.is_awaited() || (state.owes_copies() && !state.lifecycle.is_frozen()) {
            self.choose_witness(context);
        }
    }

    pub(super) fn answers(&self, context: Context<'_>, place: PlaceId) -> bool {
        let floor = self.draft.state().outbox.floor(place);
        let oldest = self.transmitter.offered_for(context.now, place, floor);
        oldest.is_none_or(|age| age < WITNESS_TIMEOUT * context.slowdown)
    }

    /// Takes the best witness that answers. If none does, it keeps the one that it has.
    pub(super) fn choose_witness(&mut self, context: Context<'_>) {
        let (state, directory) = (self.draft.state(), context.directory);
        let candidates = self.copier.witnesses(state.id, directory);
        let current = state.witness.place.filter(|it| directory.standing(*it) == Standing::Open);
        let silent = || current.or(candidates.first().copied()).filter(|_| context.needs_witnesses);
        // To change would send again what is on its way.
        let busy = current.filter(|_| state.witness.is_awaited() || state.owes_copies());
        let mut all = busy.into_iter().chain(candidates.iter().copied());
        let chosen = all.find(|it| self.answers(context, *it)).or_else(silent);
        if chosen != state.witness.place || (chosen.is_some() && state.witness.has_unsent_copies())
        {
            self.draft.change(Change::ChooseWitness(chosen));
        }
    }

    /// Whether a second place knows of every launch that has been accepted here, and has every outcome that
    /// has been shown, if there is one to tell.
    pub(super) fn has_delivered_copies(&mut self, context: Context<'_>) -> bool {
        self.review_witness(context);
        if self.owes_outcomes(context, |_| true) {
            return false;
        }
        let state = self.draft.state();
        !state.owes_copies() || context.directory.open_after(state.id).next().is_none()
    }
}
