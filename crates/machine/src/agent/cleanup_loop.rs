//! Where `Cancelled` is raised in a loop that waits only in cleanups.
//!
//! It is raised between two rounds, so that each round runs whole or not at all. That could miss a handler around the wait,
//! or run one for a round that is over: see `handlers.rs`. Then the block before the cleanup raises it as it ends.
//!
//! Only running on shows whether there is another round, and what it waits in. So a step that comes round runs twice.

use std::cmp::Reverse;

use crate::bytecode::{Mark, Op};
use crate::machine::{Machine, Stop};

/// Where each frame stands. Of two positions, the one that a run reaches later is the greater, unless it has gone round a loop.
type Position = Vec<u32>;

/// A loop's number of frames, its first op and its last. Of nested loops, the outer has the lesser.
type Nesting = (usize, u32, Reverse<u32>);

/// Follows one step of a cancelled agent that has begun in a cleanup.
pub struct CleanupLoop {
    start: Position,
    has_left_start: bool,
    /// The end of a round of the outermost loop that has gone round.
    round_end: Option<(Nesting, Position)>,
    /// The end of the block whose cleanup is running.
    block_end: Option<Position>,
    /// Where the second run stops.
    goal: Option<Position>,
}

impl CleanupLoop {
    /// `None` unless the machine is in a cleanup.
    pub fn follow(machine: &Machine) -> Option<CleanupLoop> {
        let start = machine.position_in_cleanup()?;
        Some(CleanupLoop {
            start,
            has_left_start: false,
            round_end: None,
            block_end: None,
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
            let (depth, before) =
                (machine.frames.len(), machine.frames.last().map(|it| it.position()));
            self.note_block_end(machine);
            if let Some(stop) = machine.step_or_stop() {
                return Some(stop);
            }
            if let Some((before, top)) = before.zip(machine.frames.last())
                && (machine.frames.len(), top.routine) == (depth, before.routine)
                && top.pc <= before.pc
            {
                self.note_round_end(machine, before.pc, top.pc);
            }
        }
        None
    }

    /// For a wait in a cleanup: whether the step has come round to it, and must run again.
    pub fn has_come_round(&mut self, machine: &Machine) -> bool {
        let wait =
            machine.position_in_cleanup().filter(|it| self.has_left_start && *it <= self.start);
        let Some(wait) = wait.filter(|_| self.goal.is_none()) else { return false };
        let round_end = self.round_end.take().map(|it| it.1).filter(|it| it.len() <= wait.len());
        let block_end = self.block_end.take().filter(|it| it.len() == wait.len());
        let is_wrong = |end: &Position| {
            machine.misses_a_handler(end, &wait)
                || block_end.is_some() && machine.misleads_a_manager(end, &wait)
        };
        self.goal = round_end.filter(|end| !is_wrong(end)).or(block_end);
        self.has_left_start = self.goal.is_none();
        self.must_run_again()
    }

    pub fn must_run_again(&self) -> bool {
        self.goal.is_some() && !self.has_left_start
    }

    /// What another run of the step must know, if anything.
    pub fn restarted(self) -> Option<CleanupLoop> {
        self.goal.is_some().then_some(CleanupLoop { has_left_start: false, ..self })
    }

    fn note_block_end(&mut self, machine: &Machine) {
        let Some(top) = machine.frames.last() else { return };
        let code = &machine.program().routine(top.routine).code;
        let is_called = self.block_end.as_ref().is_some_and(|it| it.len() < machine.frames.len());
        if !is_called && !code.is_cleanup(top.pc) {
            self.block_end =
                code.has_mark(Mark::BlockEnd, top.pc).then(|| machine.position_with(top.pc));
        }
    }

    fn note_round_end(&mut self, machine: &Machine, from: u32, to: u32) {
        let key = (machine.frames.len(), to, Reverse(from));
        let code = &machine.program().routine(machine.frames[key.0 - 1].routine).code;
        if self.round_end.as_ref().is_some_and(|it| it.0 <= key)
            || code.ops[from as usize].jump().is_none()
            || machine.is_cleaning_up()
        {
            return;
        }
        let end = match code.ops[to as usize] {
            Op::ForIter(_) => Some(from),
            // That is the loop of a `yield from`.
            Op::Send(_) | Op::Yield => None,
            _ => (to..=from).rfind(|pc| code.has_mark(Mark::LoopTest, *pc)),
        };
        if let Some(end) = end {
            self.round_end = Some((key, machine.position_with(end)));
        }
    }
}

impl Machine {
    /// Up to the first frame that is cleaning up, if one is.
    fn position_in_cleanup(&self) -> Option<Position> {
        let last = self.frames.iter().position(|it| self.is_cleanup(it))?;
        Some(self.frames[..=last].iter().map(|it| it.pc).collect())
    }

    /// As if the top frame stood at `pc`.
    fn position_with(&self, pc: u32) -> Position {
        self.frames[..self.frames.len() - 1].iter().map(|it| it.pc).chain([pc]).collect()
    }

    fn is_at(&self, position: &Position) -> bool {
        self.frames.len() == position.len()
            && self.frames.iter().map(|it| &it.pc).rev().eq(position.iter().rev())
    }
}
