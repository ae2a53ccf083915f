//! Where `Cancelled` is raised in a loop, or a recursion, that waits only in cleanups.
//!
//! The next round's block raises it as it ends, just before the cleanup that would wait. A program expects exceptions there,
//! and every handler around the wait sees it. But the rest of that round is skipped. So it is raised between the two
//! rounds instead if no handler could tell (`handlers.rs`), and the first has left nothing for the second to undo (`lookahead.rs`).
//! A block that raises has no end. Then it is raised at whichever other point misses the fewest handlers.
//!
//! Only running on shows whether there is another round, and what it waits in (`trace.rs`). So a step that comes round runs twice.

use super::trace::{Position, Trace};
use crate::bytecode::Mark;
use crate::machine::{Machine, Stop};
use crate::program::RoutineId;

/// Follows one step of a cancelled agent that has begun in a cleanup.
pub struct CleanupLoop {
    start: Position,
    /// The one whose cleanup that is.
    routine: RoutineId,
    /// The class of the exception that was passing through it.
    passing: Option<String>,
    has_left_start: bool,
    trace: Box<Trace>,
    /// Where the second run stops.
    goal: Option<Position>,
}

impl CleanupLoop {
    /// `None` unless the machine is in a cleanup.
    pub fn follow(machine: &Machine) -> Option<CleanupLoop> {
        let start = machine.position_in_cleanup()?;
        let frame = &machine.frames[start.len() - 1];
        let (routine, passing) =
            (frame.routine, machine.class_handled_by(frame).map(str::to_owned));
        Some(CleanupLoop {
            start,
            routine,
            passing,
            has_left_start: false,
            trace: Box::default(),
            goal: None,
        })
    }

    /// Like [`Machine::run`], but in the second run it returns `None` where the machine must be resumed with `Cancelled`.
    pub fn run(&mut self, machine: &mut Machine) -> Option<Stop> {
        if !self.has_left_start {
            if let Some(stop) = machine.finish_cleanup() {
                return Some(stop);
            }
            self.has_left_start = true;
        }
        machine.heap.join_thread();
        while !self.goal.as_ref().is_some_and(|goal| machine.is_at(goal)) {
            if let Some(stop) = self.trace.step(machine) {
                return Some(stop);
            }
        }
        None
    }

    /// For a request that changes something outside the agent, without waiting.
    pub fn note_effect(&mut self, machine: &Machine) {
        if self.has_left_start {
            self.trace.note_effect(machine);
        }
    }

    /// For a wait in a cleanup: whether the step has come round to it, and must run again.
    pub fn has_come_round(&mut self, machine: &Machine) -> bool {
        let wait =
            machine.position_in_cleanup().filter(|_| self.has_left_start && self.goal.is_none());
        let Some(wait) = wait else { return false };
        self.goal = self.goal_for(machine, &wait);
        self.has_left_start = self.goal.is_none();
        self.must_run_again()
    }

    fn goal_for(&self, machine: &Machine, wait: &Position) -> Option<Position> {
        let (trace, recursion) = (&self.trace, self.recursive_call(machine, wait));
        if *wait > self.start && recursion.is_none() {
            return None;
        }
        // An inner loop may have gone round without waiting.
        let round = trace.round.as_ref().filter(|it| {
            let (callers, level) = (&it.end[..it.end.len() - 1], it.end.len() - 1);
            wait.starts_with(callers) && wait.get(level).is_some_and(|pc| it.ops.contains(pc))
        });
        let (top, before_cleanup) = (&machine.frames[wait.len() - 1], trace.before_cleanup(wait));
        let block_end = before_cleanup
            .clone()
            .filter(|it| machine.code_of(top).has_mark(Mark::BlockEnd, it[wait.len() - 1]));
        // A position with how many blocks it misses, unless it misses a clause for `Cancelled`.
        let rated = |position: Option<Position>, generators: usize| {
            let it = position
                .filter(|it| it.len() <= wait.len() && !machine.misses_a_handler(it, wait))?;
            Some((machine.blocks_missed(&it, wait) + generators, it))
        };
        let lookahead = round.and_then(|it| machine.lookahead_of(it, wait));
        let is_finished = lookahead.is_none()
            && !recursion.as_ref().is_some_and(|it| trace.has_effect_before(it));
        // A `continue` in the cleanup has ended the round already. It would swallow `Cancelled`.
        let continued =
            trace.settled_at.clone().filter(|it| it.len() == self.start.len() && *it < self.start);
        if continued.is_some() && block_end.is_some() {
            return continued;
        }
        let between =
            rated(round.map(|it| it.end.clone()).or(recursion), trace.open_generators.len());
        if block_end.is_some() {
            return between.filter(|it| is_finished && it.0 == 0).map(|it| it.1).or(block_end);
        }
        // The next block raises. Its exception may be on its way to an undo, so it is replaced only if the round has done nothing.
        let is_idle = is_finished && trace.effects == round.map_or(0, |it| it.effects);
        let passing = machine.class_handled_by(top);
        let raised_at = before_cleanup.filter(|_| passing.is_some_and(|it| it != "GeneratorExit"));
        let in_place_of_exception = raised_at.clone().filter(|_| is_idle).map(|it| (0, it));
        let choices = [
            rated(lookahead, 0),
            between,
            in_place_of_exception,
            rated(trace.settled_at.clone(), 0),
        ];
        // Failing all that, the last round may have shown that such an exception leads to no undo.
        let is_ignored = *wait == self.start
            && passing == self.passing.as_deref()
            && round.is_some_and(|it| it.effects == 0);
        let best = choices.into_iter().flatten().min_by_key(|it| it.0);
        best.map(|it| it.1).or(raised_at.filter(|_| is_ignored))
    }

    /// The call by which a function that was running at the start has been entered again, if that leads to the same cleanup.
    fn recursive_call(&self, machine: &Machine, wait: &Position) -> Option<Position> {
        let frames = &machine.frames[..wait.len()];
        if wait.len() <= self.start.len() || frames.last()?.routine != self.routine {
            return None;
        }
        let (lasting, later) = frames.split_at_checked(self.trace.lasting_frames)?;
        let running = std::collections::BTreeSet::from_iter(lasting.iter().map(|it| it.routine.0));
        let callers =
            lasting.len() + later.iter().position(|it| running.contains(&it.routine.0))?;
        Some(wait[..callers].to_vec())
    }

    pub fn must_run_again(&self) -> bool {
        self.goal.is_some() && !self.has_left_start
    }

    /// What another run of the step must know, if anything.
    pub fn restarted(self) -> Option<CleanupLoop> {
        self.goal.is_some().then(|| CleanupLoop {
            has_left_start: false,
            trace: Box::default(),
            ..self
        })
    }
}

impl Machine {
    /// Up to the first frame that is cleaning up, if one is.
    fn position_in_cleanup(&self) -> Option<Position> {
        let last = self.frames.iter().position(|it| self.is_cleanup(it))?;
        Some(self.frames[..=last].iter().map(|it| it.pc).collect())
    }

    fn is_at(&self, position: &Position) -> bool {
        self.frames.len() == position.len()
            && self.frames.iter().map(|it| &it.pc).rev().eq(position.iter().rev())
    }
}
