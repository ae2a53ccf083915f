//! A leader's part in a cancellation: carrying out the commands, and finding the one that applies to a step.

use super::Leader;
use super::command::{CommandResult, progress};
use super::draft::Draft;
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
        let places = unheard(self.draft.state(), context, home, &launch, reason);
        Ok(places.map_or(Reply::Done, |it| self.await_letters(context, &launch, it)))
    }

    pub(super) fn cancel_batch(&mut self, batch: Name, reason: Cancellation) -> CommandResult {
        if !self.draft.state().forgotten.contains(&batch) {
            self.draft.change(Change::Clock(self.clock.now()));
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

    /// The reply to a command that repeats a launch's committed cancellation, while some place has yet to hear.
    pub(super) fn still_unheard(
        &mut self,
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
        let places = unheard(committed, context, home, launch, reason)?;
        Some(self.await_letters(context, launch, places))
    }

    fn await_letters(
        &mut self,
        context: Context<'_>,
        launch: &LaunchKey,
        places: Vec<PlaceId>,
    ) -> Reply {
        self.announcer.await_letters(launch, context.now);
        let is_left_out =
            self.announcer.lacks_room && self.draft.state().listed_for(launch).is_none();
        Reply::Unheard(if is_left_out { Vec::new() } else { places })
    }
}

impl Draft {
    /// Why the resident must stop, as far as the place knows, or its node did at the last hint.
    pub(super) fn cancellation_of(&self, resident: &Resident) -> Option<Cancellation> {
        let hinted = self.hints.cancellation_of(resident);
        Cancellation::strongest([self.state().cancellation_of(resident), hinted])
    }

    /// Likewise, why none of this launch's agents may run again.
    pub(super) fn kill_of(&self, launch: &LaunchKey) -> Option<Cancellation> {
        let hinted = || self.hints.cancellation_of_agent(launch, None).filter(|it| it.kills());
        self.state().cancellation_of_launch(launch).or_else(hinted)
    }
}

/// For a cancellation that has been carried out: the places that have yet to hear, if an agent may still be there.
fn unheard(
    state: &State,
    context: Context<'_>,
    home: PlaceId,
    launch: &LaunchKey,
    reason: Cancellation,
) -> Option<Vec<PlaceId>> {
    // A launch needs no announcement if all its agents were waiting for their home.
    if !state.is_running(home, launch) || reason.outranks(state.cancellations.issued_for(launch)) {
        return None;
    }
    // Any place that does not answer is named first, since the others will soon have their letters.
    let living = || context.directory.living();
    let mut places = Vec::from_iter(living().filter(|it| state.is_announcing_to(*it)));
    if places.is_empty() {
        let is_unlisted = reason.outranks(state.listed_for(launch));
        places.extend(living().filter(|it| is_unlisted || state.is_behind(*it)));
    }
    (!places.is_empty()).then_some(places)
}
