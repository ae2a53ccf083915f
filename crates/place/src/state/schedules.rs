//! Applying the changes about schedules. `schedules/mod.rs` explains them.

use std::sync::{Arc, LazyLock};

use super::options::StateOption;
use super::{Event, Item, State};
use crate::agent::launch::NewLaunch;
use crate::common::version::VERSION_16;
use crate::handoff::letter::Letter;
use crate::ids::PlaceId;
use crate::schedules::{
    PLAN_LAUNCHER, ScheduleChange, Schedules, StoredSchedule, WHOLE_TICK, is_plan,
};

impl State {
    pub(crate) fn schedules(&self) -> &Schedules {
        static NONE: LazyLock<Schedules> = LazyLock::new(Schedules::default);
        let stored = self.options.iter().find_map(|option| {
            if let StateOption::Schedules(all) = option { Some(&**all) } else { None }
        });
        stored.unwrap_or(&NONE)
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
            ScheduleChange::TakeLines { home, plan } => {
                self.with_launch(home, &plan, events, |launch, effects| launch.take_lines(effects))
            }
        }
    }

    pub(super) fn keep_schedules(&mut self, copies: Vec<StoredSchedule>, events: &mut Vec<Event>) {
        self.change_schedules(|all| copies.into_iter().for_each(|stored| all.keep(stored)));
        events.push(Event::News);
    }

    /// The handover is complete only once the outbox is empty, so the successor has these before it takes over.
    pub(super) fn hand_over_schedules(&mut self, successor: PlaceId, events: &mut Vec<Event>) {
        for page in Vec::from_iter(self.schedules().pages()) {
            self.outbox.push(successor, Item::letter(Letter::Schedules(page)), events);
        }
    }
}
