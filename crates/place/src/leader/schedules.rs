//! Carrying out the commands about schedules. `schedules/mod.rs` explains them.

use super::Leader;
use crate::command::Rejection;
use crate::common::version::{VERSION_15, VERSION_16};
use crate::host::Context;
use crate::ids::{Name, PlaceId, Timestamp, owner_of};
use crate::record::Change;
use crate::schedules::{
    Epoch, Epochs, ScheduleChange, ScheduleCommand, ScheduleReply, StoredSchedule,
};

impl Leader {
    pub(super) fn perform_on_schedules(
        &mut self,
        context: Context<'_>,
        at: PlaceId,
        command: ScheduleCommand,
    ) -> Result<ScheduleReply, Rejection> {
        let state = self.draft.state();
        // A successor answers for a place only once it has taken over.
        let home = state.homes.get(&at).filter(|_| state.version >= VERSION_15);
        let (home, schedules) = (home.ok_or(Rejection::Busy)?, state.schedules());
        let epochs = state.epochs();
        let revision_of =
            |new: &StoredSchedule| schedules.get(&new.name).map_or(0, |it| it.revision);
        let change = match command {
            ScheduleCommand::ListCopies { after } => {
                return Ok(ScheduleReply::Page(schedules.page(&Name::default(), &after)));
            }
            ScheduleCommand::Promise(epoch) => return self.set_epochs(epochs.promise(epoch)),
            ScheduleCommand::Serve(epoch) => return self.set_epochs(epochs.serve(epoch)),
            ScheduleCommand::Confirm { stored, .. } if !epochs.may_confirm(stored.revision) => {
                return Ok(ScheduleReply::Outdated);
            }
            ScheduleCommand::KeepCopy { stored, .. } | ScheduleCommand::Confirm { stored, .. }
                if revision_of(&stored) >= stored.revision =>
            {
                return Ok(ScheduleReply::Done);
            }
            ScheduleCommand::KeepCopy { stored, .. } | ScheduleCommand::Confirm { stored, .. } => {
                ScheduleChange::Keep(stored)
            }
            ScheduleCommand::TakeLines { plan, count } => {
                if !home.whole_launch(&plan).is_some_and(|it| it.has_paused_after(count)) {
                    return Ok(ScheduleReply::Done);
                }
                ScheduleChange::TakeLines { home: at, plan }
            }
            ScheduleCommand::ReadClock => {
                return Ok(ScheduleReply::Clock(state.id, self.clock.now()));
            }
            ScheduleCommand::ReadTimeOfDay => {
                let [early, late] = times_of_day(context.wall_clock, context.wall_clocks_heard);
                return Ok(ScheduleReply::TimesOfDay(early, late));
            }
            ScheduleCommand::Gathered(era) => ScheduleChange::Gathered(era),
            _ if schedules.gathered < home.era => {
                return state.counted_home(at).map(|_| ScheduleReply::NeedsCopies(home.era));
            }
            ScheduleCommand::Get(name) => {
                return Ok(ScheduleReply::Page(Vec::from_iter(schedules.get(&name).cloned())));
            }
            ScheduleCommand::List { prefix, after } => {
                return Ok(ScheduleReply::Page(schedules.page(&prefix, &after)));
            }
            // The committed state has yet to have the home.
            ScheduleCommand::Watch { .. } => return Err(Rejection::Busy),
            ScheduleCommand::Replace { stored, replaces, needs_room, .. } => {
                if revision_of(&stored) != replaces
                    || stored.revision <= replaces
                    || !epochs.serves(Epoch::of(stored.revision))
                {
                    return Ok(ScheduleReply::Outdated);
                }
                if needs_room {
                    self.check_room_for(context, owner_of(&stored.name), stored.size_bytes())?;
                }
                ScheduleChange::Keep(stored)
            }
        };
        let mut programs = change.stored().into_iter().flat_map(|it| &it.programs);
        if let Some(program) = programs.find(|it| !context.programs.contains_key(it)) {
            return Ok(ScheduleReply::Lacks(*program));
        }
        self.draft.change(Change::Schedule(Box::new(change)));
        Ok(ScheduleReply::Done)
    }

    fn set_epochs(&mut self, epochs: Epochs) -> Result<ScheduleReply, Rejection> {
        if self.draft.state().version < VERSION_16 {
            return Err(Rejection::Busy);
        }
        if epochs != self.draft.state().epochs() {
            self.draft.change(Change::Schedule(Box::new(ScheduleChange::Epochs(epochs))));
        }
        Ok(ScheduleReply::Epochs(epochs))
    }
}

/// Of three clocks it is the middle one. Of two, either may be right.
fn times_of_day(own: Timestamp, heard: Option<[Timestamp; 2]>) -> [Timestamp; 2] {
    match heard.unwrap_or([own; 2]) {
        [earliest, latest] if earliest < latest => [own.clamp(earliest, latest); 2],
        [other, _] => [own.min(other), own.max(other)],
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_wrong_clock_is_outvoted_or_else_sets_only_one_bound() {
        let times = |own, heard: [u64; 2]| {
            times_of_day(Timestamp(own), Some(heard.map(Timestamp))).map(|it| it.0)
        };
        assert_eq!([times(900, [50, 51]), times(1, [50, 51])], [[51, 51], [50, 50]]);
        assert_eq!([times(50, [51, 900]), times(50, [1, 51])], [[51, 51], [50, 50]]);
        assert_eq!([times(1, [50, 50]), times(900, [50, 50])], [[1, 50], [50, 900]]);
    }
}
