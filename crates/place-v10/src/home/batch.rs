//! One batch at one home: its running launches, its outcomes, and counters that show its progress
//! without a search of the outcomes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use waypoint_machine::{ProgramHash, SavedState};

use super::launch::Launch;
use super::outcomes::Outcomes;
use crate::agent::leftovers::{Leftovers, Origin};
use crate::agent::report::Outcome;
use crate::command::Failed;
use crate::command::{Evidence, SalvagedLeftovers};
use crate::sizes;
use waypoint_primitives::ids::{AgentId, Name, Timestamp};

const FAILURES_LISTED_MAX: usize = 32;
/// This limit keeps one launch with many children from filling the list.
const CHILDREN_LISTED_PER_LAUNCH_MAX: usize = 4;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Batch {
    pub running: BTreeMap<Name, Launch>,
    /// The programs of the batch's launches, kept until none is running. The report on a lost agent
    /// needs its program.
    pub programs: BTreeSet<ProgramHash>,
    /// The programs that are kept until the batch is forgotten, because a failed agent's saved state
    /// needs them.
    pub programs_of_failures: BTreeSet<ProgramHash>,
    pub outcomes: Outcomes,
    /// The outcomes that a replica of the lost home may still correct. See `state/salvage.rs`.
    pub provisional: imbl::OrdMap<Name, Evidence>,
    /// By launch and agent: the whole states that other homes had no room for. See `state/left.rs`.
    pub left: BTreeMap<(Name, AgentId), SavedState>,
    /// By launch: what the replicas of lost places had that no outcome shows, each with how new it is.
    pub salvaged: BTreeMap<(Name, Origin), (u64, Arc<Leftovers>)>,
    /// What the batch adds to its home's two ledgers.
    pub counted_bytes: usize,
    pub saved_bytes: usize,
    pub began: Option<Timestamp>,
    pub last_ended: Option<Timestamp>,
    pub failed: u64,
    pub first_failures: Vec<Arc<Failed>>,
    /// How many agents other than `main` have failed, not counting those that were cancelled.
    pub failed_children: u64,
    /// The first few failed children of each launch that is still running.
    pub children_of_running: BTreeMap<Name, Vec<Arc<Failed>>>,
    /// The first few failed children of the launches that have ended.
    pub children_of_ended: Vec<Arc<Failed>>,
}

impl Batch {
    /// Stores an outcome, and returns whether that filled a block of outcomes.
    pub fn file(&mut self, outcome: Outcome, clock: Timestamp) -> bool {
        if self.running.is_empty() {
            self.programs = self.programs_of_failures.clone();
        }
        self.last_ended = Some(clock);
        self.count(&outcome, clock);
        self.outcomes.push(outcome, clock)
    }

    /// Replaces a launch's outcome, and returns the earlier one.
    pub fn replace(&mut self, outcome: Arc<Outcome>) -> Option<Arc<Outcome>> {
        let (id, clock) = (&outcome.id, self.outcomes.ended_at(&outcome.id)?);
        let earlier = self.outcomes.replace(outcome.clone())?;
        self.failed = self.failed.saturating_sub(earlier.result.is_err().into());
        self.failed_children =
            self.failed_children.saturating_sub(earlier.failed_children(clock).len() as u64);
        self.first_failures.retain(|it| it.id != *id);
        self.children_of_ended.retain(|it| it.id != *id);
        self.note_failed_children(id, &outcome.failed_children(clock));
        self.count(&outcome, clock);
        Some(earlier)
    }

    fn count(&mut self, outcome: &Outcome, clock: Timestamp) {
        self.programs_of_failures.extend(outcome.program());
        // A salvaged outcome can bring a program that no launch here has brought.
        self.programs.extend(outcome.program());
        self.failed += u64::from(outcome.result.is_err());
        if let Err(report) = &outcome.result
            && self.first_failures.len() < FAILURES_LISTED_MAX
        {
            self.first_failures.push(Arc::new(Failed::new(outcome.id.clone(), report, clock)));
        }
        if let Some(children) = self.children_of_running.remove(&outcome.id) {
            self.children_of_ended.extend(children);
            self.children_of_ended.truncate(FAILURES_LISTED_MAX);
        }
    }

    pub fn note_failed_children(&mut self, id: &Name, children: &[Failed]) {
        for child in children {
            self.failed_children += 1;
            let listed = self.children_of_running.entry(id.clone()).or_default();
            if listed.len() < CHILDREN_LISTED_PER_LAUNCH_MAX {
                listed.push(Arc::new(Failed { id: id.clone(), ..child.clone() }));
            }
        }
    }

    /// Keeps a state for the launch's home, and returns how many more bytes that takes.
    pub fn keep(&mut self, id: &Name, agent: AgentId, saved: SavedState) -> usize {
        if self.left.contains_key(&(id.clone(), agent)) {
            return 0;
        }
        self.programs_of_failures.extend(saved.needed_program());
        self.programs.extend(saved.needed_program());
        let bytes = sizes::LEFT_STATE + saved.bytes.len();
        self.left.insert((id.clone(), agent), saved);
        bytes
    }

    /// Keeps salvaged leftovers unless it has newer ones. Returns the sizes of what it had and of what it has.
    pub fn keep_salvaged(&mut self, salvaged: SalvagedLeftovers) -> (usize, usize) {
        let SalvagedLeftovers { id, origin, age, leftovers } = salvaged;
        let (key, bytes) = ((id, origin), leftovers.size_bytes());
        if self.salvaged.get(&key).is_some_and(|(newest, _)| *newest > age) {
            return (0, 0);
        }
        self.programs_of_failures.extend(leftovers.program());
        self.programs.extend(leftovers.program());
        let earlier = self.salvaged.insert(key, (age, leftovers));
        (earlier.map_or(0, |(_, it)| it.size_bytes()), bytes)
    }
}

impl Outcome {
    pub(super) fn failed_children(&self, clock: Timestamp) -> Vec<Failed> {
        let failed = self.failures.iter().filter(|report| !report.is_cancellation());
        failed.map(|report| Failed::new(self.id.clone(), report, clock)).collect()
    }
}
