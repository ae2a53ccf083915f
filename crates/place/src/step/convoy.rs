//! The workers' side of a convoy (`leader/schedule/convoy.rs`).
//!
//! The place adds steps to a queue, and sends off *stints*. Each stint runs whichever steps are at the front of the queue,
//! and only one runs at a time. So it does not matter in which order the host starts them.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use super::{AgentStep, Effects, Reads, SeriesId, Tier};
use crate::ids::LaunchKey;
use crate::store::tables::{Tables, Write};

/// A stint ends once it has reached any of these.
const STINT_STEPS_MAX: usize = 96;
const STINT_FUEL_MAX: u64 = 1_000_000;
const STINT_BYTES_MAX: usize = 2 << 20;

#[derive(Default)]
pub struct Track {
    queue: Mutex<VecDeque<Queued>>,
    /// The writes of the steps that have run, by their numbers, until every later step's copy has them.
    writes: Mutex<VecDeque<(u64, Vec<Write>)>>,
}

pub struct Queued {
    pub step: AgentStep,
    pub number: u64,
    /// The steps below this number had been through the gate when this one's copy of the tables was made.
    pub first_unsettled: u64,
    /// This differs between two steps if anybody else has changed the tables between them.
    pub other_changes: u64,
}

pub struct Stint {
    pub(crate) id: SeriesId,
    pub(crate) track: Arc<Track>,
    /// One of the tenant's launches, and the most that any of the steps may take without spending fuel.
    pub(crate) launch: LaunchKey,
    pub(crate) unmetered: Duration,
    /// The host suspects it, so it runs nothing, and the place takes the steps one by one.
    pub(crate) is_suspect: bool,
}

/// A step has none if it needs more than it could have in its place's turn.
pub type StepResult = Option<Box<(Effects, Reads)>>;

pub struct StintDone {
    pub(crate) id: SeriesId,
    pub(crate) fuel_spent: u64,
    pub(crate) median_fuel: Option<u64>,
    /// By number.
    pub(crate) results: Vec<(u64, StepResult)>,
    pub(crate) has_left_steps: bool,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Track {
    pub fn add(&self, steps: impl Iterator<Item = Queued>) {
        lock(&self.queue).extend(steps);
    }

    fn pop(&self) -> Option<Queued> {
        lock(&self.queue).pop_front()
    }
}

impl Stint {
    pub fn run(self) -> StintDone {
        let Stint { id, track, is_suspect, .. } = self;
        let mut writes = lock(&track.writes);
        let (mut fuel_spent, mut bytes, mut results) = (0, 0, Vec::new());
        let mut fuels = Vec::new();
        let (mut tables, mut seen_changes) = (Tables::default(), None);
        while results.len() < STINT_STEPS_MAX
            && fuel_spent < STINT_FUEL_MAX
            && bytes < STINT_BYTES_MAX
            && let Some(Queued { mut step, number, first_unsettled, other_changes }) = track.pop()
        {
            // The step sees its own copy, and the unsettled writes. The last step's tables usually come to the same.
            if seen_changes.replace(other_changes) == Some(other_changes) {
                step.tables = tables;
            } else {
                writes.retain(|(number, _)| *number >= first_unsettled);
                writes.iter().for_each(|(_, writes)| step.tables.write_all(writes));
            }
            step.reads.series = Some(id);
            let mut fuel = 0;
            let effects = if is_suspect { None } else { step.attempt(Tier::Inline, &mut fuel) };
            fuel_spent += fuel;
            fuels.push(fuel);
            // A paused step may share pages of the tables.
            drop(step.paused);
            tables = step.tables;
            if let Some(effects) = &effects {
                bytes += effects.size_bytes();
                tables.write_all(&effects.writes);
                writes.push_back((number, effects.writes.clone()));
            }
            results.push((number, effects.map(|effects| Box::new((effects, step.reads)))));
        }
        let has_left_steps = !lock(&track.queue).is_empty();
        fuels.sort_unstable();
        let median_fuel = fuels.get(fuels.len() / 2).copied();
        StintDone { id, fuel_spent, median_fuel, results, has_left_steps }
    }
}

impl StintDone {
    pub fn effects(&self) -> impl Iterator<Item = &Effects> {
        self.results.iter().filter_map(|(_, result)| Some(&result.as_ref()?.0))
    }
}
