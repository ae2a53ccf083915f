//! What a home has of one batch: counters that show its progress, and which outcomes are shown.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use waypoint_machine::ProgramHash;

use super::coverage::Coverage;
use super::held_index::HeldIndex;
use super::outcomes::{OutcomeList, OutcomeStore};
use crate::agent::leftovers::{Leftovers, Origin};
use crate::agent::report::Outcome;
use crate::command::failure_groups::FailureGroups;
use crate::command::view::{Failed, Tally, View};
use crate::common::tick_names::is_plan;
use crate::common::version::VERSION_16;
use crate::ids::{Name, PlaceId, Timestamp, owner_of};
use crate::store::map::Value;
use crate::store::shelf::{Mark, Shelved};

const FAILURES_LISTED_MAX: usize = 32;
/// This limit keeps one launch with many children from filling the list.
const CHILDREN_LISTED_PER_LAUNCH_MAX: usize = 4;
/// About the memory of one [`Failed`], and of the trees in a batch that has no failures.
const FAILED_BYTES: usize = 400;
const TREES_BYTES: usize = 600;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Batch {
    /// How many launch records it has.
    pub running: u64,
    /// The programs of the batch's launches, kept until none is running. The report on a lost agent
    /// needs its program.
    pub programs: BTreeSet<ProgramHash>,
    /// The programs that are kept until the batch is forgotten, because a failed agent's saved state
    /// needs them.
    pub(crate) programs_of_failures: BTreeSet<ProgramHash>,
    /// Its number also stands for the batch in the keys of launch records and left states.
    pub outcomes: OutcomeList,
    /// Readers are shown only this many of the outcomes. See `state/outcome_copies.rs`.
    pub(crate) shown: u64,
    pub coverage: Coverage,
    /// How many outcomes there were when a loss recovery had last judged the launches.
    pub judged: u64,
    /// At a stand-in: the launches whose outcomes had been promised, but had not come, when they were judged.
    pub awaited: BTreeSet<Name>,
    /// How many of [`Home::left`](super::Home) are its own.
    pub(crate) left: u64,
    /// By launch: what the replicas of lost places had that no outcome shows, each with how new it is. From format 16
    /// on, they go to [`Home::leftovers`](super::Home).
    pub salvaged: BTreeMap<(Name, Origin), (u64, Arc<Leftovers>)>,
    /// What the batch adds to its home's two ledgers.
    pub counted_bytes: usize,
    pub saved_bytes: usize,
    pub began: Option<Timestamp>,
    pub(crate) last_ended: Option<Timestamp>,
    pub(crate) failed: u64,
    pub(crate) first_failures: Vec<Arc<Failed>>,
    /// How many agents other than `main` have failed. A cancelled one counts only if its launch is done.
    pub(crate) failed_children: u64,
    /// The first few failed children of the first few launches that are still running.
    pub(crate) children_of_running: BTreeMap<Name, Vec<Arc<Failed>>>,
    /// The first few failed children of the launches that have ended.
    pub(crate) children_of_ended: Vec<Arc<Failed>>,
    /// How many of [`Home::senders`](super::Home) are its own.
    pub(crate) senders: u64,
    pub(crate) failure_groups: FailureGroups,
    pub held: HeldIndex,
}

impl Value for Batch {
    fn memory_bytes(&self) -> usize {
        let of_running: usize = self.children_of_running.values().map(Vec::len).sum();
        let listed = self.first_failures.len() + self.children_of_ended.len() + of_running;
        let others = self.failure_groups.0.len() + self.awaited.len() + self.salvaged.len();
        TREES_BYTES + FAILED_BYTES * (listed + others)
    }
}

impl Shelved for Batch {
    fn is_settled(&self) -> bool {
        self.tally().running == 0 && self.held.launches == 0 && self.children_of_running.is_empty()
    }

    fn marks(&self, name: &Name) -> Vec<(Mark, u64)> {
        let mut marks = Vec::from_iter(self.programs.iter().map(|it| (Mark::Program(*it), 1)));
        if !is_plan(name) {
            let owner = || Name::from(owner_of(name));
            marks.extend([
                (Mark::Batches(owner()), 1),
                (Mark::FailedLaunches(owner()), self.failed),
            ]);
        }
        marks
    }
}

impl Batch {
    /// Stores an outcome without showing it.
    pub fn file(&mut self, store: &mut OutcomeStore, outcome: Outcome) {
        if self.running == 0 {
            self.programs = self.programs_of_failures.clone();
        }
        self.programs_of_failures.extend(outcome.program());
        // A salvaged outcome can bring a program that no launch here has brought.
        self.programs.extend(outcome.program());
        store.push(&mut self.outcomes, Arc::new(outcome))
    }

    pub fn unshown(&self) -> Range<u64> {
        self.shown..self.outcomes.len()
    }

    /// How many launches have ended, and have no outcome to show yet.
    pub fn count_waiting(&self) -> u64 {
        self.outcomes.len().saturating_sub(self.shown) + self.awaited.len() as u64
    }

    /// The first of the outcomes that are shown, and have no second copy.
    pub fn first_uncopied(&self) -> Option<Range<u64>> {
        self.coverage.first_gap(0..self.shown)
    }

    /// Notes that a witness has these outcomes, and shows all up to the first that no witness has.
    pub fn note_copies(
        &mut self,
        store: &OutcomeStore,
        positions: Range<u64>,
        witness: PlaceId,
        clock: Timestamp,
    ) {
        self.coverage.add(positions, witness);
        let gap = self.coverage.first_gap(self.unshown());
        self.show_up_to(store, gap.map_or(self.outcomes.len(), |gap| gap.start), clock);
    }

    /// Shows the newest outcome, which the lost home may have shown already, unless others wait before it. There is no
    /// `witness` unless another place has returned it.
    pub fn show_returned(
        &mut self,
        store: &OutcomeStore,
        witness: Option<PlaceId>,
        clock: Timestamp,
    ) {
        let newest = self.outcomes.len().saturating_sub(1)..self.outcomes.len();
        match witness {
            Some(witness) => self.note_copies(store, newest, witness, clock),
            None if self.unshown() == newest => self.show_up_to(store, newest.end, clock),
            None => {}
        }
    }

    pub fn show_up_to(&mut self, store: &OutcomeStore, end: u64, clock: Timestamp) {
        let count = end.saturating_sub(self.shown) as usize;
        for outcome in store.read(self.outcomes).starting_at(self.shown).take(count) {
            self.show(&outcome, clock);
        }
    }

    fn show(&mut self, outcome: &Outcome, clock: Timestamp) {
        (self.shown, self.last_ended) = (self.shown + 1, Some(clock));
        self.failed += u64::from(outcome.result.is_err());
        if let Err(report) = &outcome.result {
            let failed = Failed::new(outcome.id.clone(), report, clock);
            self.failure_groups.of(&failed).failed += 1;
            if self.first_failures.len() < FAILURES_LISTED_MAX {
                self.first_failures.push(Arc::new(failed));
            }
        }
        if let Some(children) = self.children_of_running.remove(&outcome.id) {
            self.children_of_ended.extend(children);
            self.children_of_ended.truncate(FAILURES_LISTED_MAX);
        }
    }

    pub fn note_failed_children(&mut self, id: &Name, children: &[Failed], version: u8) {
        for child in children {
            self.failed_children += 1;
            let child = Failed { id: id.clone(), ..child.clone() };
            self.failure_groups.of(&child).failed_children += 1;
            // Readers are shown no more than these. If they end, they fill the list of the ended.
            let is_full =
                version >= VERSION_16 && self.children_of_running.len() >= FAILURES_LISTED_MAX;
            if is_full && !self.children_of_running.contains_key(id) {
                continue;
            }
            let listed = self.children_of_running.entry(id.clone()).or_default();
            if listed.len() < CHILDREN_LISTED_PER_LAUNCH_MAX {
                listed.push(Arc::new(child));
            }
        }
    }

    pub fn note_cancelled_children(&mut self, outcome: &Outcome, clock: Timestamp, version: u8) {
        self.note_failed_children(&outcome.id, &outcome.cancelled_children(clock), version);
    }

    /// Takes the true numbers of children that have failed for some causes.
    pub(crate) fn raise_counts_to(&mut self, found: FailureGroups) {
        for group in found.0.into_values() {
            let counted = &mut self.failure_groups.of(&group.example).failed_children;
            let missing = group.failed_children.saturating_sub(*counted);
            *counted += missing;
            self.failed_children += missing;
            if missing > 0 && self.children_of_ended.len() < FAILURES_LISTED_MAX {
                self.children_of_ended.push(group.example);
            }
        }
    }

    /// An earlier format listed the failed children of every running launch.
    pub fn keep_only_listed_children(&mut self) {
        if let Some(first_unlisted) =
            self.children_of_running.keys().nth(FAILURES_LISTED_MAX).cloned()
        {
            self.children_of_running.split_off(&first_unlisted);
        }
    }

    /// Some of the failed children of the launches that still run.
    pub fn failed_children_of_running(&self) -> impl Iterator<Item = Arc<Failed>> {
        self.children_of_running.values().flatten().take(FAILURES_LISTED_MAX).cloned()
    }

    pub fn tally(&self) -> Tally {
        Tally {
            running: self.running + self.count_waiting(),
            done: self.shown.saturating_sub(self.failed),
            failed: self.failed,
            held: self.held.launches,
            failed_children: self.failed_children,
            began: self.began,
            last_ended: self.last_ended,
            is_lost: false,
        }
    }

    pub fn failures(&self, may_be_incomplete: bool, groups: FailureGroups) -> View {
        View::Failures {
            groups,
            held: self.held.launches,
            may_be_incomplete,
            count: self.failed,
            first: self.first_failures.clone(),
            failed_children: self.failed_children,
            children_of_running: self.failed_children_of_running().collect(),
            children_of_ended: self.children_of_ended.clone(),
        }
    }
}

impl Outcome {
    /// If `main` has returned, nothing else in a batch's counts shows that some of the launch's work was not done.
    pub(crate) fn cancelled_children(&self, clock: Timestamp) -> Vec<Failed> {
        let cancelled =
            self.failures.iter().filter(|it| self.result.is_ok() && it.is_cancellation());
        cancelled.map(|report| Failed::new(self.id.clone(), report, clock)).collect()
    }

    pub(super) fn failed_children(&self, clock: Timestamp) -> Vec<Failed> {
        let failed = self.failures.iter().filter(|report| !report.is_cancellation());
        failed.map(|report| Failed::new(self.id.clone(), report, clock)).collect()
    }
}
