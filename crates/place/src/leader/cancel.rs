//! A leader's part in a cancellation: carrying out the commands, and finding the one that applies to a step.

use super::Leader;
use super::command::{CommandResult, progress};
use crate::agent::cancellation::{Cancellation, Kill};
use crate::agent::resident::Resident;
use crate::command::{Command, Reply};
use crate::host::Context;
use crate::ids::{LaunchKey, Name, PlaceId};
use crate::record::Change;
use crate::state::State;

impl Leader {
    pub(super) fn cancel_launch(
        &mut self,
        context: Context<'_>,
        home: PlaceId,
        launch: LaunchKey,
        reason: Cancellation,
    ) -> CommandResult {
        progress(self.draft.state(), home, &launch, u64::MAX, u64::MAX)?;
        self.draft.change(Change::Clock(self.clock.now()));
        self.draft.change(Change::Cancel { home, launch: launch.clone(), reason });
        Ok(unheard(self.draft.state(), context, home, &launch, reason).unwrap_or(Reply::Done))
    }

    pub(super) fn cancel_batch(&mut self, batch: Name, reason: Cancellation) -> CommandResult {
        if !self.draft.state().forgotten.contains(&batch) {
            self.draft.change(Change::CancelBatch(batch, reason));
        }
        Ok(Reply::Done)
    }

    /// The cancellation that the resident's next step would know of.
    pub(super) fn cancellation_of(
        &self,
        context: Context<'_>,
        resident: &Resident,
    ) -> Option<Cancellation> {
        Cancellation::strongest([
            resident.cancellation(),
            self.draft.state().cancellation_of(resident),
            context.hints.cancellation_of(resident),
        ])
    }
}

/// The reply to a command that repeats a launch's committed cancellation, while some place has yet to hear.
pub fn still_unheard(
    committed: &State,
    context: Context<'_>,
    home: PlaceId,
    command: &Command,
) -> Option<Reply> {
    let (launch, reason) = match command {
        Command::Cancel(launch) => (launch, Cancellation::Requested),
        Command::Kill(Kill::Launch(launch)) => (launch, Cancellation::Killed),
        _ => return None,
    };
    unheard(committed, context, home, launch, reason)
}

/// The reply to a cancellation that has been carried out, if some agent of the launch may not know yet.
fn unheard(
    state: &State,
    context: Context<'_>,
    home: PlaceId,
    launch: &LaunchKey,
    reason: Cancellation,
) -> Option<Reply> {
    // A launch needs no announcement if all its agents were waiting for their home.
    if !state.is_running(home, launch) || reason.outranks(state.cancellations.issued_for(launch)) {
        return None;
    }
    // Any place that does not answer is named first, since the others will soon have their letters.
    let living = || context.directory.living();
    let mut places = Vec::from_iter(living().filter(|it| state.is_announcing_to(*it)));
    if places.is_empty() {
        places.extend(living().filter(|it| state.cancellations.is_behind(*it)));
    }
    (!places.is_empty()).then_some(Reply::Unheard(places))
}
