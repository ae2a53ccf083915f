//! A model of one node's bookmark, through kills at any instant, and copies of its disk that are put back.
//!
//! It runs the node's real `BatchMark`. The model of recovery relies on both properties: it lets a replica do without its
//! peers after any kill, and after nothing else.

use stateright::{Model, Property};
use waypoint_node::bookmark::BatchMark;
use waypoint_node::{Bookmark, Incarnation};

pub const NOTHING_FORGOTTEN: &str = "a disk that has reached the bookmark has every promise";
pub const ALWAYS_VOUCHED_FOR: &str = "the bookmark vouches for a disk that has stayed in place";

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct BookmarkModel {
    #[arg(long, default_value_t = 4)]
    pub runs: u8,
    /// In each run.
    #[arg(long, default_value_t = 2)]
    pub batches: u64,
    /// A deliberate bug, which shows that the model can fail.
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Flaw {
    /// A run does not name the bookmark that it has inherited.
    InheritanceUnnamed,
    /// A run names the kept bookmark although its disk has not reached it.
    InheritsAnyBookmark,
    /// The node acts on a sync before it keeps the bookmark.
    PromiseBeforeKeeping,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    mark: Option<BatchMark>,
    /// One bit for each batch of each run.
    batches: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Process {
    mark: BatchMark,
    written: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    disk: Disk,
    copy: Option<Disk>,
    kept: Option<Bookmark>,
    process: Option<Process>,
    runs: u8,
    /// The batches on which the node has acted. Those that a start did not inherit are left to recovery.
    promised: u64,
    /// Whether the disk has been exchanged since a bookmark was last kept.
    is_exchanged: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Start,
    Sync,
    Keep,
    Kill,
    Copy,
    /// The disk and the copy change places.
    Exchange,
}

impl State {
    fn inheritance(&self) -> Option<Bookmark> {
        self.kept.filter(|kept| self.disk.mark.is_some_and(|it| it.has_reached(*kept)))
    }
}

impl Model for BookmarkModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.push(Action::Copy);
        match state.process {
            Some(Process { written, .. }) => {
                actions.push(Action::Kill);
                actions.extend((written < self.batches).then_some(Action::Sync));
                actions.extend((written > 0).then_some(Action::Keep));
            }
            None => {
                actions.push(Action::Exchange);
                actions.extend((state.runs < self.runs).then_some(Action::Start));
            }
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Start => {
                let inherited = match self.flaw {
                    Some(Flaw::InheritanceUnnamed) => None,
                    Some(Flaw::InheritsAnyBookmark) => before.kept,
                    _ => before.inheritance(),
                };
                state.runs += 1;
                let mark = BatchMark::begin(Incarnation([state.runs; 8]), inherited);
                state.process = Some(Process { mark, written: 0 });
            }
            Action::Sync => {
                let process = state.process.as_mut()?;
                process.written += 1;
                state.disk.mark = Some(process.mark.of_batch(process.written));
                state.disk.batches |= 1 << (u64::from(state.runs) * self.batches + process.written);
                if self.flaw == Some(Flaw::PromiseBeforeKeeping) {
                    state.promised = state.disk.batches;
                }
            }
            Action::Keep => {
                let process = state.process.as_mut()?;
                process.mark = process.mark.after_keeping(process.written);
                (state.kept, state.promised) = (Some(process.mark.own), state.disk.batches);
                state.is_exchanged = false;
            }
            Action::Kill => state.process = None,
            Action::Copy => state.copy = Some(before.disk),
            Action::Exchange => {
                (state.disk, state.copy) = (before.copy?, Some(before.disk));
                state.is_exchanged = true;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOTHING_FORGOTTEN, |_, state: &State| {
                state.inheritance().is_none() || state.promised & !state.disk.batches == 0
            }),
            Property::always(ALWAYS_VOUCHED_FOR, |_, state: &State| {
                state.is_exchanged || state.inheritance() == state.kept
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_bookmark_vouches_at_every_instant_and_only_for_a_whole_disk() {
        for (flaw, broken) in [
            (None, None),
            (Some(Flaw::InheritanceUnnamed), Some(ALWAYS_VOUCHED_FOR)),
            (Some(Flaw::InheritsAnyBookmark), Some(NOTHING_FORGOTTEN)),
            (Some(Flaw::PromiseBeforeKeeping), Some(NOTHING_FORGOTTEN)),
        ] {
            let report = crate::check(BookmarkModel { runs: 4, batches: 2, flaw }, 1);
            assert_eq!(report.violation.map(|it| it.property), broken, "{flaw:?}");
        }
    }
}
