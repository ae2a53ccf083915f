//! A model of one tick of a schedule, from its start until its batch is forgotten.
//!
//! Two drivers change the real [`Schedule`] through its real decisions, and either may crash, or act on what it saw long ago. The
//! plan yields two lines, and pauses after the first. The keeper may be lost, and its stand-in then has only the copy. A client
//! may repair the batch with a launch of its own, and gives one other command. The time of day is always past that of
//! an expiry, as if it had jumped, and after the loss it is past `--catch-up` too.
//!
//! A place is one atomic state here. Declaring one lost takes longer than any copy of its schedules is on its way.

mod driver;

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use stateright::{Model, Property};
use waypoint_place::PlaceId;
use waypoint_place::launchers::LauncherState;
use waypoint_schedule::{Schedule, Settings, Stage};

use self::driver::{Driver, Duty};

pub const DONE: &str = "a tick is done only if its plan has ended well and every line was launched";
pub const ACCOUNTED: &str =
    "once a plan's end is stored, it does not run, and no line of it is lost";
pub const KNOWN: &str = "a tick that has a batch is neither skipped nor unknown";
pub const KILLED: &str = "no plan runs after its kill has returned";
pub const KEPT: &str = "no batch is forgotten early";
pub const DELETED: &str = "no batch is forgotten after `delete` has returned";

const DUE: i64 = 10;
const LINES: u8 = 2;
/// In seconds, and so is the steady clock.
const KEEP: u8 = 1;
const TIME_MAX: u8 = 2;

#[derive(Clone, Copy, clap::Args)]
pub struct ScheduleModel {
    #[arg(long, value_enum)]
    pub command: Command,
    #[arg(long, value_enum)]
    pub scope: Scope,
    /// The first line is refused.
    #[arg(long)]
    pub has_bad_line: bool,
    /// How many times a driver may crash, or the keeper be lost.
    #[arg(long, default_value_t = 1)]
    pub faults: u8,
    #[arg(long, value_enum)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scope {
    /// Until the tick has ended.
    Plan,
    /// From then on.
    Expiry,
    /// Both, with drivers that are left over from the one in the other. This takes minutes.
    Whole,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Command {
    Kill,
    /// And then `forget`.
    Close,
    Delete,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Flaw {
    /// A driver acts before a second place has its decision.
    NoCopy,
    /// A bad line is known only to the driver that has met it.
    ErrorInMemory,
    ClosedMeansFinished,
    /// A command on the batch leaves its plan to the driver.
    PlanLeftToDriver,
    /// The expiry has no timer, as in format 15.
    TimeOfDay,
    /// Launches may join between the last look and the forgetting.
    NoHold,
    /// `delete` does not wait for a marked expiry.
    HastyDelete,
}

/// The schedule, in a form that is quick to compare.
#[derive(Clone, Debug)]
struct Document {
    schedule: Arc<Schedule>,
    hash: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Launch {
    #[default]
    Absent,
    Running,
    Ended {
        is_well: bool,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Plan {
    launch: Launch,
    yielded: u8,
    /// Its home has dropped so many lines.
    taken: u8,
    is_cancelled: bool,
    is_bad_line_recorded: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Batch {
    launcher: Option<LauncherState>,
    has_error: bool,
    is_cancelled: bool,
    is_forgotten: bool,
    /// Each ends as it is launched.
    lines: [bool; LINES as usize],
    repair: Launch,
    /// By the steady clock.
    last_ended: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    original: Document,
    /// It is `None` once it has become the original.
    copy: Option<Document>,
    drivers: [Driver; 2],
    plan: Plan,
    batch: Batch,
    time: u8,
    faults: u8,
    /// How many parts of its command the client has carried out. It has returned after two.
    client: u8,
    was_forgotten_early: bool,
    was_forgotten_after_delete: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Begin(usize, Duty),
    GoOn(usize),
    GiveUp(usize),
    Crash(usize),
    LoseKeeper,
    StepPlan,
    FailPlan,
    Command,
    Repair,
    PassTime,
}

fn hash_of(value: &impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}

impl Document {
    fn new(schedule: Schedule) -> Document {
        Document { hash: hash_of(&format!("{schedule:?}")), schedule: Arc::new(schedule) }
    }

    fn stage(&self) -> Option<Stage> {
        self.schedule.run(DUE).map(|run| run.stage)
    }
}

impl PartialEq for Document {
    fn eq(&self, other: &Document) -> bool {
        self.hash == other.hash
    }
}

impl Eq for Document {}

impl Hash for Document {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.hash.hash(hasher);
    }
}

impl State {
    fn make_copy(&mut self) {
        self.copy.iter_mut().for_each(|copy| *copy = self.original.clone());
    }

    fn kill_plan(&mut self) {
        self.plan.is_cancelled = true;
        if self.plan.launch == Launch::Running {
            self.plan.launch = Launch::Ended { is_well: false };
        }
    }

    fn is_accounted_for(&self, line: u8) -> bool {
        let is_kept = !self.original.schedule.expiries.iter().any(|it| it.is_plan);
        self.batch.lines[line as usize]
            || line == 0 && self.plan.is_bad_line_recorded && is_kept
            || line >= self.plan.taken && is_kept
    }
}

impl ScheduleModel {
    fn command(&self, state: &mut State) -> Option<()> {
        let launcher = state.batch.launcher;
        match (self.command, state.client) {
            (Command::Delete, 0) => {
                let mut schedule = Schedule::clone(&state.original.schedule);
                schedule.delete(true);
                state.original = Document::new(schedule);
                state.make_copy();
            }
            (Command::Delete, 1)
                if !state.original.schedule.is_forgetting()
                    || self.flaw == Some(Flaw::HastyDelete) =>
            {
                state.make_copy()
            }
            (Command::Kill | Command::Close, 0) => {
                if launcher? == LauncherState::Sending && self.flaw != Some(Flaw::PlanLeftToDriver)
                {
                    state.kill_plan();
                }
            }
            (Command::Kill, 1) => state.batch.is_cancelled = true,
            (Command::Close, 1) if launcher? <= LauncherState::Failed => {
                state.batch.launcher = Some(LauncherState::Closed)
            }
            (Command::Close, 2)
                if ![state.plan.launch, state.batch.repair].contains(&Launch::Running) =>
            {
                state.batch.is_forgotten = true
            }
            _ => return None,
        }
        state.client += 1;
        Some(())
    }
}

impl Model for ScheduleModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let (program, limits, on_failure, overlap) = Default::default();
        let settings = Settings {
            cron: format!("{DUE} 0 0 1 1 *"),
            zone: "UTC".into(),
            place: PlaceId(0),
            program,
            has_plan: true,
            limits,
            on_failure,
            overlap,
            catch_up: 5,
            late_after: None,
            keep: Some(KEEP.into()),
        };
        let mut schedule = Schedule::default();
        schedule.set(settings, 0).expect("it has one period");
        let original = Document::new(schedule);
        let mut state = State {
            copy: Some(original.clone()),
            original,
            drivers: [Driver::Idle, Driver::Idle],
            plan: Plan::default(),
            batch: Batch::default(),
            time: 0,
            faults: 0,
            client: 0,
            was_forgotten_early: false,
            was_forgotten_after_delete: false,
        };
        while self.scope == Scope::Expiry && state.original.stage() <= Some(Stage::Held) {
            let duties = [Duty::Tick, Duty::Advance].map(|duty| Action::Begin(0, duty));
            let mut script =
                [Action::GoOn(0), Action::GoOn(1), Action::StepPlan].into_iter().chain(duties);
            state = script.find_map(|it| self.next_state(&state, it)).expect("a tick can end");
        }
        vec![state]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        for driver in 0..2 {
            actions
                .extend([Duty::Advance, Duty::Tick, Duty::Expiry].map(|duty| Begin(driver, duty)));
            actions.extend([GoOn(driver), GiveUp(driver), Crash(driver)]);
        }
        actions.extend([LoseKeeper, StepPlan, FailPlan, Command, Repair, PassTime]);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        let may_fail = state.faults < self.faults;
        let is_paused = (state.plan.yielded, state.plan.taken) == (1, 0);
        let may_step = state.plan.launch == Launch::Running && !is_paused;
        match action {
            Action::Begin(_, Duty::Expiry) | Action::Repair | Action::PassTime
                if self.scope == Scope::Plan =>
            {
                return None;
            }
            Action::Begin(at, duty) if state.drivers[at] == Driver::Idle => {
                state.drivers[at] = self.begin(&mut state, duty)?
            }
            Action::GoOn(at) => {
                let driver = std::mem::replace(&mut state.drivers[at], Driver::Idle);
                state.drivers[at] = self.go_on(&mut state, driver)?
            }
            Action::GiveUp(at) => state.drivers[at] = self.give_up(&state, &state.drivers[at])?,
            Action::Crash(at) if may_fail && state.drivers[at] != Driver::Idle => {
                (state.drivers[at], state.faults) = (Driver::Idle, state.faults + 1)
            }
            Action::LoseKeeper if may_fail => {
                (state.original, state.faults) = (state.copy.take()?, state.faults + 1);
                let copying =
                    state.drivers.iter_mut().filter(|it| matches!(it, Driver::Copying(_)));
                copying.for_each(|it| *it = Driver::Idle);
            }
            Action::StepPlan if may_step && state.plan.yielded < LINES => state.plan.yielded += 1,
            Action::StepPlan | Action::FailPlan if may_step => {
                state.plan.launch = Launch::Ended { is_well: action == Action::StepPlan }
            }
            Action::Command => self.command(&mut state)?,
            Action::Repair if state.batch.repair == Launch::Running => {
                state.batch.repair = Launch::Ended { is_well: true };
                state.batch.last_ended = state.time;
            }
            Action::Repair
                if state.batch.repair == Launch::Absent
                    && state.batch.launcher > Some(LauncherState::Sending)
                    && !state.batch.is_forgotten
                    && (self.flaw == Some(Flaw::NoHold)
                        || !state.drivers.iter().any(Driver::holds_launches)) =>
            {
                state.batch.repair = Launch::Running
            }
            // Until then no decision reads the steady clock.
            Action::PassTime
                if state.time < TIME_MAX && state.original.stage() > Some(Stage::Held) =>
            {
                state.time += 1
            }
            _ => return None,
        }
        // The drivers are alike.
        state.drivers.sort_by_key(hash_of);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(DONE, |_, state: &State| {
                let is_shown_done = state.original.stage() == Some(Stage::Done)
                    || state.batch.launcher == Some(LauncherState::Finished);
                !is_shown_done
                    || state.plan.launch == Launch::Ended { is_well: true }
                        && !state.batch.lines.contains(&false)
            }),
            Property::always(ACCOUNTED, |_, state: &State| {
                state
                    .original
                    .stage()
                    .is_none_or(|it| it == Stage::Planning || it == Stage::Skipped)
                    || state.plan.launch != Launch::Running
                        && (0..state.plan.yielded).all(|line| state.is_accounted_for(line))
            }),
            Property::always(KNOWN, |_, state: &State| {
                state.batch.launcher.is_none()
                    || state.original.schedule.settings().is_none()
                    || state.original.stage().is_some_and(|it| it != Stage::Skipped)
            }),
            Property::always(KILLED, |_, state: &State| {
                !state.batch.is_cancelled || state.plan.launch != Launch::Running
            }),
            Property::always(KEPT, |_, state: &State| !state.was_forgotten_early),
            Property::always(DELETED, |_, state: &State| !state.was_forgotten_after_delete),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tick_keeps_its_promises_unless_a_rule_is_broken() {
        use {Command::*, Scope::*};
        for (command, scope, has_bad_line, flaw, broken) in [
            (Kill, Plan, false, None, &[][..]),
            (Close, Plan, true, None, &[]),
            (Delete, Plan, true, None, &[]),
            (Delete, Expiry, false, None, &[]),
            (Close, Expiry, true, None, &[]),
            (Kill, Plan, false, Some(Flaw::NoCopy), &[KNOWN]),
            (Delete, Plan, true, Some(Flaw::ErrorInMemory), &[DONE, ACCOUNTED]),
            (Close, Plan, false, Some(Flaw::ClosedMeansFinished), &[DONE, ACCOUNTED]),
            (Kill, Plan, false, Some(Flaw::PlanLeftToDriver), &[KILLED]),
            (Delete, Expiry, false, Some(Flaw::TimeOfDay), &[KEPT]),
            (Delete, Expiry, false, Some(Flaw::NoHold), &[KEPT]),
            (Delete, Expiry, false, Some(Flaw::HastyDelete), &[DELETED]),
        ] {
            let model = ScheduleModel { command, scope, has_bad_line, faults: 1, flaw };
            let violation = crate::check(model, 2).violation;
            let is_as_expected =
                violation.as_ref().map_or(broken.is_empty(), |it| broken.contains(&it.property));
            assert!(is_as_expected, "{command:?}, {scope:?}, {flaw:?}: {violation:#?}");
        }
    }
}
