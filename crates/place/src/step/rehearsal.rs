//! Running a transaction's program for the host, which sends its statements to the database. See `block.rs`.
//!
//! A rehearsal keeps its machine between two statements, and holds no thread meanwhile. One that has freed its machine makes
//! another, and runs that on the answers that it has had.
//!
//! It does not pass the gate, so it can claim no more time than its ticket has. One that outruns its ticket goes on to
//! learn how much it needs, and is then rolled back. Its receipt only asks the leader for another attempt with that much.

use std::any::Any;
use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use waypoint_machine::{Answer, Isolation, Program, Statement};

use super::block::{Block, Cue, Recording};
use super::pause::{Paused, Pending};
use super::{AgentStep, Dropped, Tier, run};
use crate::agent::resident::{Wait, Wakeup};
use crate::ids::{LaunchKey, Name};
use crate::outside::{BlockStart, NO_BARE_JSON, Receipt, aborts, takes_bare_json};

/// A quick rehearsal restores no larger image.
const QUICK_BYTES_MAX: usize = 1 << 20;
/// Nor does its machine hold more between two statements.
const QUICK_HELD_BYTES_MAX: usize = 4 << 20;

/// What one transaction is to do.
pub struct Script {
    pub isolation: Isolation,
    /// Whether a number, a boolean or a list may be sent as JSON. A program of release 0.3 would round its floats there.
    pub takes_bare_json: bool,
    /// It has no inputs yet.
    receipt: Arc<Receipt>,
    source: Source,
    stop: Arc<AtomicBool>,
}

/// The block of a withdrawn attempt may still be computing.
impl Drop for Script {
    fn drop(&mut self) {
        self.stop.store(true, Relaxed);
    }
}

enum Source {
    Statement(Statement),
    Block(SharedStep),
}

/// One run through a [`Script`].
pub struct Rehearsal {
    receipt: Receipt,
    /// The hash of the request that waits for its answer.
    asked: u64,
    is_quick: bool,
    wanted_width_micros: Option<u64>,
    progress: Progress,
    /// Anything of the host's, which is dropped after the machine.
    pub attachment: Option<Box<dyn Any + Send + Sync>>,
}

enum Progress {
    Statement(Option<Statement>),
    Block(SharedStep, Option<Box<Paused>>),
}

/// Only one rehearsal uses it at a time.
type SharedStep = Arc<Mutex<AgentStep>>;

fn lock(step: &SharedStep) -> MutexGuard<'_, AgentStep> {
    step.lock().unwrap_or_else(PoisonError::into_inner)
}

impl fmt::Debug for Script {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Script").finish_non_exhaustive()
    }
}

impl Script {
    /// That of its call.
    pub fn key(&self) -> u128 {
        self.receipt.key
    }

    /// The program is that of its agent, if that is at this place.
    pub(crate) fn of_statement(
        key: u128,
        mut statement: Statement,
        program: Option<&Program>,
    ) -> Script {
        let unmarked = statement.sql.strip_suffix(NO_BARE_JSON).map(str::len);
        unmarked.into_iter().for_each(|length| statement.sql.truncate(length));
        let receipt = Arc::new(Receipt { key, ..Receipt::default() });
        Script {
            isolation: Isolation::Serializable,
            takes_bare_json: unmarked.is_none() && program.is_none_or(takes_bare_json),
            receipt,
            source: Source::Statement(statement),
            stop: Arc::default(),
        }
    }

    /// `step` is for a resident that waits at the start of a block.
    pub(crate) fn of_block(
        key: u128,
        resource: Name,
        isolation: Isolation,
        mut step: AgentStep,
    ) -> Script {
        let block = Some(BlockStart::new(resource, step.seed, step.directory.cluster_version));
        let receipt = Arc::new(Receipt { key, block, ..Receipt::default() });
        step.resident.wait = Wait::Over(Wakeup::Receipt(receipt.clone()));
        // A block cannot use them, and a copy would keep their old rows in memory.
        step.tables = Default::default();
        let stop = step.stop.insert(Arc::default()).clone();
        let takes_bare_json = takes_bare_json(&step.program);
        Script {
            isolation,
            takes_bare_json,
            receipt,
            source: Source::Block(Arc::new(step.into())),
            stop,
        }
    }

    /// A quick rehearsal may be advanced on a thread that has other work, and may end in [`Cue::TooLong`].
    pub fn rehearse(&self, is_quick: bool) -> Rehearsal {
        let progress = match &self.source {
            Source::Statement(statement) => Progress::Statement(Some(statement.clone())),
            Source::Block(step) => Progress::Block(step.clone(), None),
        };
        Rehearsal {
            receipt: Receipt::clone(&self.receipt),
            asked: 0,
            is_quick,
            wanted_width_micros: None,
            progress,
            attachment: None,
        }
    }
}

impl Paused {
    fn block(&mut self) -> &mut Block {
        self.meters.block.as_mut().expect("a rehearsal never leaves its block")
    }
}

impl Rehearsal {
    pub fn is_quick(&self) -> bool {
        self.is_quick
    }

    /// The memory that it keeps until it is next advanced.
    pub fn held_bytes(&self) -> usize {
        if let Progress::Block(_, Some(paused)) = &self.progress { paused.bytes } else { 0 }
    }

    pub fn free_machine(&mut self) {
        if let Progress::Block(_, kept) = &mut self.progress {
            *kept = None;
        }
    }

    /// The arguments for [`Backstop::watch`](crate::Backstop::watch), if advancing it runs an owner's code.
    pub fn owners_work(&self) -> Option<(LaunchKey, Duration)> {
        let Progress::Block(step, _) = &self.progress else { return None };
        let step = lock(step);
        Some((step.resident.terms.launch.clone(), step.unmetered_time()))
    }

    /// Runs to the next cue. A block that fails is rolled back, and the agent's real step then meets the same failure.
    pub fn advance(&mut self) -> Cue {
        match catch_unwind(AssertUnwindSafe(|| self.catch_up())) {
            Ok(Ok(cue)) => cue,
            Ok(Err(Dropped::Unfinished)) => Cue::TooLong,
            Ok(Err(_)) | Err(_) => Cue::RollBack,
        }
    }

    fn catch_up(&mut self) -> Result<Cue, Dropped> {
        let has_no_machine = matches!(self.progress, Progress::Block(_, None));
        let earlier =
            if has_no_machine { std::mem::take(&mut self.receipt.inputs) } else { Vec::new() };
        let mut compared = 0;
        loop {
            let cue = self.next_cue()?;
            let known = self.receipt.inputs.len().min(earlier.len());
            let is_alike = self.receipt.inputs[compared..known] == earlier[compared..known];
            match (earlier.get(known), cue) {
                (None, cue) if is_alike => return Ok(cue),
                (Some((asked, answer)), Cue::Statement(_)) if is_alike && *asked == self.asked => {
                    self.answer(answer.clone())
                }
                _ => return Ok(Cue::TooLong),
            }
            compared = known + 1;
        }
    }

    fn next_cue(&mut self) -> Result<Cue, Dropped> {
        let (step, kept) = match &mut self.progress {
            Progress::Block(step, kept) => (lock(step), kept),
            Progress::Statement(_) if self.receipt.inputs.iter().any(|(_, it)| aborts(it)) => {
                return Ok(Cue::RollBack);
            }
            Progress::Statement(statement) => {
                return Ok(statement.take().map_or(Cue::Commit, Cue::Statement));
            }
        };
        if self.is_quick && step.resident.size_bytes() > QUICK_BYTES_MAX {
            return Ok(Cue::TooLong);
        }
        let mut paused = kept.take().map_or_else(|| run::begin(&step).map(Box::new), Ok)?;
        paused.block().recording = Some(Recording::default());
        let tier = if self.is_quick { Tier::Inline } else { Tier::Long };
        let ran = run::run(&step, Some(paused), tier, &mut Default::default(), &mut 0);
        let Err(Dropped::Paused(mut paused)) = ran else { return ran.map(|_| Cue::RollBack) };
        let is_too_large = self.is_quick && paused.bytes > QUICK_HELD_BYTES_MAX;
        if is_too_large || !matches!(paused.pending, Pending::Nothing) {
            return Ok(Cue::TooLong);
        }
        let Recording { inputs, cue } = paused.block().recording.take().unwrap_or_default();
        self.receipt.inputs.extend(inputs);
        let (asked, cue) = cue.unwrap_or((0, Cue::RollBack));
        self.wanted_width_micros = paused.meters.clock.wanted_width_micros(step.ticket);
        (self.asked, *kept) = (asked, Some(paused));
        Ok(match cue {
            Cue::Commit if self.wanted_width_micros.is_some() => Cue::RollBack,
            cue => cue,
        })
    }

    /// Answers a [`Cue::Statement`].
    pub fn answer(&mut self, answer: Answer) {
        self.receipt.inputs.push((self.asked, answer.clone()));
        if let Progress::Block(_, Some(paused)) = &mut self.progress {
            let answer = paused.block().learn(self.asked, answer);
            paused.machine.resume(answer);
        }
    }

    /// After [`Cue::Commit`], the receipt to commit with the transaction.
    pub fn receipt_of_commit(&self) -> Receipt {
        let mut receipt = Receipt { has_written: true, ..self.receipt.clone() };
        receipt.inputs.push((self.asked, Answer::Done));
        receipt
    }

    /// The receipt of a transaction that was rolled back. `refusal` answers a [`Cue::Commit`] that has failed.
    pub fn into_receipt(mut self, refusal: Option<Answer>) -> Receipt {
        if let Some(micros) = self.wanted_width_micros {
            return self.receipt.asking_for_width(micros);
        }
        self.receipt.inputs.extend(refusal.map(|answer| (self.asked, answer)));
        self.receipt
    }
}
