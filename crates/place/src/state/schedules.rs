//! Applying the changes about schedules. `schedules/mod.rs` explains them.

use std::sync::{Arc, LazyLock};

use waypoint_machine::ProgramHash;

use super::options::StateOption;
use super::{Event, Item, State};
use crate::agent::launch::NewLaunch;
use crate::command::Command;
use crate::common::version::VERSION_16;
use crate::handoff::letter::Letter;
use crate::ids::PlaceId;
use crate::schedules::{
    Epoch, Epochs, PLAN_LAUNCHER, REVISION_OF_LOST, ScheduleChange, ScheduleCommand, Schedules,
    StoredSchedule, WHOLE_TICK, is_plan,
};

impl State {
    pub(crate) fn schedules(&self) -> &Schedules {
        static NONE: LazyLock<Schedules> = LazyLock::new(Schedules::default);
        let stored = self.options.iter().find_map(|option| {
            if let StateOption::Schedules(all) = option { Some(&**all) } else { None }
        });
        stored.unwrap_or(&NONE)
    }

    pub(crate) fn epochs(&self) -> Epochs {
        let stored = self.options.iter().find_map(|option| {
            if let StateOption::ScheduleEpochs(epochs) = option { Some(*epochs) } else { None }
        });
        stored.unwrap_or_default()
    }

    /// Whether the launch is a tick's first, which must not be refused because its place has begun to retire.
    pub(super) fn starts_anyway(&self, launch: &NewLaunch) -> bool {
        let is_whole_tick = (launch.launcher.as_ref())
            .is_some_and(|it| it.attempt == WHOLE_TICK && it.id == PLAN_LAUNCHER);
        self.version >= VERSION_16
            && !self.lifecycle.is_frozen()
            && (is_whole_tick || is_plan(&launch.terms.launch.batch))
    }

    fn change_schedules(&mut self, change: impl FnOnce(&mut Schedules)) {
        let mut all = self.schedules().clone();
        change(&mut all);
        self.options.retain(|it| !matches!(it, StateOption::Schedules(_)));
        self.options.push(StateOption::Schedules(Arc::new(all)));
    }

    pub(super) fn apply_schedule_change(
        &mut self,
        change: ScheduleChange,
        events: &mut Vec<Event>,
    ) {
        match change {
            ScheduleChange::Keep(stored) => self.keep_schedules(vec![stored], events),
            ScheduleChange::Gathered(era) => {
                self.change_schedules(|all| all.gathered = all.gathered.max(era))
            }
            ScheduleChange::Epochs(epochs) => {
                self.options.retain(|it| !matches!(it, StateOption::ScheduleEpochs(_)));
                self.options.push(StateOption::ScheduleEpochs(epochs));
            }
            ScheduleChange::TakeLines { home, plan } => {
                self.with_launch(home, &plan, events, |launch, effects| launch.take_lines(effects))
            }
        }
    }

    pub(super) fn keep_schedules(&mut self, copies: Vec<StoredSchedule>, events: &mut Vec<Event>) {
        self.change_schedules(|all| copies.into_iter().for_each(|stored| all.keep(stored)));
        events.push(Event::News);
    }

    /// At a replica of a lost place: the commands that give its schedules to the stand-in of the first keeper. If its last
    /// records may not have been committed, `committed` is the state without them.
    pub fn salvage_schedules(
        &self,
        committed: Option<&State>,
        first_keeper: PlaceId,
        has_program: impl Fn(&ProgramHash) -> bool,
    ) -> Vec<Command> {
        // A copy is made of what has been committed, but an original may be a deposed leader's.
        let has_originals = self.epochs().served != Epoch::NONE
            || self.homes_held().any(|(id, _)| *id == first_keeper);
        let committed = committed.filter(|_| has_originals).unwrap_or(self).schedules();
        let mut commands = Vec::new();
        for mut stored in self.schedules().pages().flatten() {
            let sure = committed.get(&stored.name).map_or(REVISION_OF_LOST, |it| it.revision);
            stored.revision = stored.revision.min(sure + 1);
            if stored.programs.iter().all(&has_program) {
                // A command brings one program.
                let programs = stored.programs.iter().copied().map(Some);
                let keep = |brings| ScheduleCommand::KeepCopy { stored: stored.clone(), brings };
                let all = programs.chain(stored.programs.is_empty().then_some(None)).map(keep);
                commands.extend(all.map(|it| Command::Schedule(it.into())));
            }
        }
        commands
    }

    /// The handover is complete only once the outbox is empty, so the successor has these before it takes over.
    pub(super) fn hand_over_schedules(&mut self, successor: PlaceId, events: &mut Vec<Event>) {
        for page in Vec::from_iter(self.schedules().pages()) {
            self.outbox.push(successor, Item::letter(Letter::Schedules(page)), events);
        }
    }
}
