//! What a cancelled agent has done since the cleanup in which its step began. `cleanup_loop.rs` decides from that.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use crate::bytecode::{Mark, Op};
use crate::machine::{Machine, Stop};
use crate::program::RoutineId;
use crate::stack::Role;

/// Where each frame stands. Of two positions, the one that a run reaches later is the greater, unless it has gone round a loop.
pub type Position = Vec<u32>;

/// A round of a loop that has ended.
pub struct Round {
    /// Before the loop's next test or item.
    pub end: Position,
    /// The loop's ops, in the top frame of `end`.
    pub ops: RangeInclusive<u32>,
    /// Those of them that have had an effect since the cleanup.
    pub effective_ops: BTreeSet<u32>,
    /// [`Trace::effects`] at its end, as far as that is needed to tell whether the next round has had any.
    pub effects: usize,
}

/// What one frame has run since it was called or resumed.
struct Visit {
    routine: RoutineId,
    /// The last op outside cleanup.
    last_plain: Option<u32>,
    lowest: u32,
    /// The ops that have led to an effect, outside cleanups and `except` clauses.
    effective_ops: BTreeSet<u32>,
}

#[derive(Default)]
pub struct Trace {
    /// One for each frame.
    visits: Vec<Visit>,
    /// How many frames have been there all along.
    pub lasting_frames: usize,
    /// Of the outermost loop that has gone round.
    pub round: Option<Round>,
    /// The first position at which no exception that has passed through the cleanup was being handled.
    pub settled_at: Option<Position>,
    /// How many rows it has written, messages it has sent and children it has made.
    pub effects: usize,
    /// The generators that have entered a `try` or `with` block, and are suspended in it.
    pub open_generators: Vec<RoutineId>,
}

impl Trace {
    /// Runs one instruction.
    pub fn step(&mut self, machine: &mut Machine) -> Option<Stop> {
        let Some(before) = machine.frames.last().map(|it| it.position()) else {
            return machine.step_or_stop();
        };
        let depth = machine.frames.len();
        self.follow_frames(machine);
        self.note_op(machine);
        let stop = machine.step_or_stop();
        if stop.is_none()
            && let Some(top) = machine.frames.last()
            && (machine.frames.len(), top.routine) == (depth, before.routine)
            && top.pc <= before.pc
        {
            self.note_round(machine, before.pc, top.pc);
        }
        stop
    }

    /// The last op outside cleanup that the top frame of this position has run.
    pub fn before_cleanup(&self, wait: &[u32]) -> Option<Position> {
        let (_, callers) = wait.split_last()?;
        Some([callers, &[self.visits.get(callers.len())?.last_plain?]].concat())
    }

    /// Whether the frames of this position have had an effect before they reached it.
    pub fn has_effect_before(&self, position: &[u32]) -> bool {
        self.visits
            .iter()
            .zip(position)
            .any(|(visit, pc)| visit.effective_ops.iter().any(|it| it != pc))
    }

    fn follow_frames(&mut self, machine: &Machine) {
        let frames = &machine.frames;
        let is_first = self.visits.is_empty();
        self.visits.truncate(frames.len());
        let top = self.visits.len().saturating_sub(1);
        self.visits.pop_if(|it| it.routine != frames[top].routine);
        self.lasting_frames =
            if is_first { frames.len() } else { self.lasting_frames.min(self.visits.len()) };
        for frame in &frames[self.visits.len()..] {
            let ops = &machine.code_of(frame).ops;
            let is_new = ops[..frame.pc as usize].last() == Some(&Op::MakeGenerator);
            if frame.role == Role::Generator
                && !is_new
                && let Some(at) = self.open_generators.iter().rposition(|it| *it == frame.routine)
            {
                self.open_generators.swap_remove(at);
            }
            self.visits.push(Visit {
                routine: frame.routine,
                last_plain: None,
                lowest: frame.pc,
                effective_ops: BTreeSet::new(),
            });
        }
    }

    fn note_op(&mut self, machine: &Machine) {
        let (Some(top), Some(visit)) = (machine.frames.last(), self.visits.last_mut()) else {
            return;
        };
        let code = machine.code_of(top);
        visit.lowest = visit.lowest.min(top.pc);
        // After a pause, the same op comes again.
        if code.is_cleanup(top.pc) || visit.last_plain.replace(top.pc) == Some(top.pc) {
            return;
        }
        if code.cleanups.contains(&top.pc)
            && code
                .handler_at(top.pc)
                .is_some_and(|own| !code.handlers_around(visit.lowest).any(|it| it == own.target))
        {
            self.open_generators.push(top.routine);
        }
        if self.settled_at.is_none()
            && machine.frames.len() == self.lasting_frames
            && !machine.is_in_handler(top)
        {
            self.settled_at = Some(machine.position_with(top.pc));
        }
    }

    pub fn note_effect(&mut self, machine: &Machine) {
        self.effects += 1;
        let Some(level) = self.lasting_frames.checked_sub(1) else { return };
        if machine.frames.get(level).is_some_and(|frame| !machine.is_in_handler(frame)) {
            self.visits[..=level].iter_mut().for_each(|it| it.effective_ops.extend(it.last_plain));
        }
    }

    fn note_round(&mut self, machine: &Machine, from: u32, to: u32) {
        // Of nested loops, the outer has the lesser.
        let nesting = |it: &Round| (it.end.len(), *it.ops.start(), Reverse(*it.ops.end()));
        let depth = machine.frames.len();
        let code = machine.code_of(&machine.frames[depth - 1]);
        if self.round.as_ref().is_some_and(|it| nesting(it) <= (depth, to, Reverse(from)))
            || depth > self.lasting_frames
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
        if let Some(end) = end.map(|it| machine.position_with(it)) {
            let mut effective_ops = self.visits[depth - 1].effective_ops.clone();
            // The test of a `while` has run already, but belongs to the next round.
            let effects = self.effects - effective_ops.split_off(&end[depth - 1]).len();
            self.round = Some(Round { end, ops: to..=from, effective_ops, effects });
        }
    }
}

impl Machine {
    /// As if the top frame stood at `pc`.
    fn position_with(&self, pc: u32) -> Position {
        self.frames[..self.frames.len() - 1].iter().map(|it| it.pc).chain([pc]).collect()
    }
}
