//! Carrying out the commands of a registry. `state/registry.rs` explains them.

use super::Leader;
use super::command::CommandResult;
use crate::command::{
    BatchChoice, ClosedBatches, Closing, LossRecoveryOrder, Phase, RegistryCommand, Rejection,
    Reply,
};
use crate::common::version::VERSION_15;
use crate::host::Context;
use crate::ids::{Name, PlaceId};
use crate::record::Change;

impl Leader {
    pub(super) fn perform_at_registry(
        &mut self,
        context: Context<'_>,
        at: PlaceId,
        command: RegistryCommand,
    ) -> CommandResult {
        let state = self.draft.state();
        match command {
            RegistryCommand::ListHomes(choice) => {
                if let BatchChoice::Named(batch) = &choice {
                    state.home_for(at, batch)?;
                }
                let keeps_lists = at == state.id && context.directory.is_registry(at);
                Ok(Reply::Homes(keeps_lists.then(|| state.recorded_homes(&choice)).flatten()))
            }
            RegistryCommand::Pass { .. } if state.version < VERSION_15 => Err(Rejection::Busy),
            RegistryCommand::Pass { batch, closing, places } => {
                // A name that gets no letter of its own must be in the whole list.
                match closing {
                    Closing::Cancelled(reason) => drop(self.cancel_batch(batch.clone(), reason)?),
                    Closing::Forgotten => match state.running_in(&batch) {
                        0 => self.draft.change(Change::Forget(batch.clone())),
                        running => return Err(Rejection::StillRunning(running)),
                    },
                }
                self.pass_closed(ClosedBatches::of_one(batch, closing), places);
                Ok(Reply::Done)
            }
        }
    }

    /// Only the homes that are on the list have been told of a hold, so the registry keeps it too.
    pub(super) fn prepare_claim_at_registry(
        &mut self,
        batch: &Name,
        home: PlaceId,
    ) -> Result<(), Rejection> {
        let state = self.draft.state();
        if state.held_until(batch).is_some_and(|until| until > self.clock.now()) {
            return Err(Rejection::HomeBusy(home));
        }
        if state.must_note_home(batch, home) {
            self.draft.change(Change::NoteHome { batch: batch.clone(), home });
        }
        Ok(())
    }

    /// A lost registry may have had letters waiting. By `Judge`, its stand-in has every name that any place knows.
    pub(super) fn pass_closed_for_lost_registry(
        &mut self,
        context: Context<'_>,
        order: &LossRecoveryOrder,
    ) {
        let (state, directory) = (self.draft.state(), context.directory);
        let is_own = |&(lost, stand_in): &_| stand_in == state.id && directory.is_registry(lost);
        if order.phase == Phase::Judge
            && state.version >= VERSION_15
            && order.lost.iter().any(is_own)
        {
            self.pass_closed(state.closed_batches(), directory.living().collect());
        }
    }

    /// One that goes on from an old copy may have had letters waiting too. Once it has taken in the audit's facts, it has
    /// every name that any place knows. A blank letter stands for them, because those facts may come many times.
    pub(super) fn pass_closed_for_audited_registry(&mut self, context: Context<'_>) {
        let (state, directory) = (self.draft.state(), context.directory);
        if std::mem::take(&mut self.is_just_reconciled)
            && state.version >= VERSION_15
            && directory.is_registry(state.id)
        {
            self.pass_closed(ClosedBatches::blank(), directory.living().collect());
        }
    }

    fn pass_closed(&mut self, closed: ClosedBatches, mut places: Vec<PlaceId>) {
        places.retain(|place| *place != self.draft.state().id);
        self.draft.change(Change::PassClosed { closed: Box::new(closed), places });
    }
}
