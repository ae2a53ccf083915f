//! Choosing the witness, which keeps a second copy of what only this place knows of launches.
//! `state/witness.rs` explains it.

use std::time::Duration;

use super::Leader;
use crate::common::directory::Standing;
use crate::host::Context;
use crate::ids::PlaceId;
use crate::record::Change;

/// A place is passed over while it has left an offer unanswered for this long.
const WITNESS_TIMEOUT: Duration = Duration::from_millis(500);

impl Leader {
    /// Keeps the copies moving, if there are any to send.
    pub(super) fn review_witness(&mut self, context: Context<'_>) {
        let state = self.draft.state();
        if state.witness.is_awaited() || (state.owes_copies() && !state.lifecycle.is_frozen()) {
            self.choose_witness(context);
        }
    }

    /// Keeps the witness if it answers, and otherwise takes the next open place that does.
    pub(super) fn choose_witness(&mut self, context: Context<'_>) {
        let (state, directory) = (self.draft.state(), context.directory);
        let answers = |place: &PlaceId| {
            let oldest =
                self.transmitter.offered_for(context.now, *place, state.outbox.floor(*place));
            oldest.is_none_or(|age| age < WITNESS_TIMEOUT * context.slowdown)
        };
        let current = state.witness.place.filter(|it| directory.standing(*it) == Standing::Open);
        let candidates = || current.into_iter().chain(directory.open_after(state.id));
        let silent = || candidates().next().filter(|_| context.needs_witnesses);
        let chosen = candidates().find(answers).or_else(silent);
        if chosen != state.witness.place || (chosen.is_some() && state.witness.has_unsent_copies())
        {
            self.draft.change(Change::ChooseWitness(chosen));
        }
    }

    /// Whether a second place knows of every launch that has been accepted here, if there is one to tell.
    pub(super) fn has_delivered_copies(&mut self, context: Context<'_>) -> bool {
        self.review_witness(context);
        let state = self.draft.state();
        !state.owes_copies() || context.directory.open_after(state.id).next().is_none()
    }
}
