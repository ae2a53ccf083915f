//! The code around a loop's wait that tells a cancelled round from a finished one.
//!
//! `end` is where each frame stands at the end of a round, and `wait` is where each stands now, in the next round.

use super::cancel::is_matching;
use crate::bytecode::{Code, Constant, Mark, Op, Origin};
use crate::heap::{GeneratorState, Object};
use crate::machine::Machine;
use crate::program::Routine;
use crate::stack::Frame;
use crate::value::{Unpacked, Value};

/// How far a manager is followed to a generator, as through `yield from`.
const WRAPPERS_MAX: usize = 64;

impl Machine {
    /// Whether `Cancelled` at the end of a round would miss a clause for it, or a generator's block.
    pub(super) fn misses_a_handler(&self, end: &[u32], wait: &[u32]) -> bool {
        let mut called = self.frames[end.len()..wait.len()].iter();
        called.any(|it| !self.program().routine(it.routine).code.cleanups.is_empty())
            || self.clauses_at(end) != self.clauses_at(wait)
    }

    /// How many `finally` blocks and managers around the cleanup that waits it would miss. That one's own counts if it could tell.
    pub(super) fn blocks_missed(&self, end: &[u32], wait: &[u32]) -> usize {
        let in_frame = |index: usize| {
            let frame = &self.frames[index];
            let routine @ Routine { code, .. } = self.program().routine(frame.routine);
            let blocks_at = |pc: &u32| {
                code.blocks_around(*pc)
                    .filter(|it| code.is_cleanup(*it) && !is_matching(code, *it))
                    .count()
            };
            let blocks =
                blocks_at(&wait[index]).saturating_sub(end.get(index).map_or(0, blocks_at));
            let first = end.get(index).and_then(|pc| routine.slots_before(*pc));
            let first = first.map_or(code.locals.len(), |(_, slots)| slots);
            let top =
                self.frames.get(index + 1).map_or(self.stack.len(), |it| it.base as usize - 1);
            let mut operands = frame.base as usize + first..top;
            blocks + usize::from(operands.any(|at| self.looks_at_exception(self.stack[at])))
        };
        (end.len() - 1..wait.len()).map(in_frame).sum()
    }

    /// For an `__exit__`.
    fn looks_at_exception(&self, operand: Value) -> bool {
        let (heap, mut waiting) = (&self.heap, vec![operand]);
        (0..WRAPPERS_MAX).any(|_| {
            match waiting.pop().and_then(|it| heap.peek(it)) {
                Some(Object::Generator(it)) if it.state == GeneratorState::Suspended => {
                    let code = &self.program().routine(it.routine).code;
                    waiting.extend(it.slots.iter().skip(code.locals.len()));
                    return self.clauses_around(code, it.pc, &it.slots) > 0;
                }
                Some(Object::Method { function, receiver })
                    if let Some(Object::Function(exit)) = heap.peek(*function)
                        && let code = &self.program().routine(exit.routine).code
                        && code.name == "__exit__" =>
                {
                    if self.program().module_of(exit.routine).origin == Origin::Program {
                        let exception = 1..code.parameters.positional + u32::from(code.parameters.has_star_args);
                        return code.ops.iter().any(|op| matches!(op, Op::LoadLocal(it) | Op::MakeCell(it) if exception.contains(it)));
                    }
                    // That is where `contextmanager` keeps its generator.
                    if let Some(Object::Instance(manager)) = heap.peek(*receiver)
                        && let Ok(attributes) = heap.dict(manager.attributes)
                    {
                        waiting.extend(heap.lookup_str(attributes, "gen").ok().flatten());
                    }
                }
                _ => {}
            }
            false
        })
    }

    /// How many `try` statements would have a clause for `Cancelled`, if the lowest frames stood there.
    fn clauses_at(&self, position: &[u32]) -> usize {
        let count = |(frame, pc): (&Frame, &u32)| {
            let code = &self.program().routine(frame.routine).code;
            self.clauses_around(code, *pc, &self.stack[frame.base as usize..])
        };
        self.frames.iter().zip(position).filter(|it| !self.is_all_cleanup(it.0)).map(count).sum()
    }

    fn clauses_around(&self, code: &Code, pc: u32, slots: &[Value]) -> usize {
        code.blocks_around(pc)
            .filter(|it| {
                code.has_mark(Mark::CatchesCancelled, *it) || self.names_cancelled(code, *it, slots)
            })
            .count()
    }

    /// Whether the head of one of the clauses that begin here catches `Cancelled`, by any name, or in a tuple.
    fn names_cancelled(&self, code: &Code, mut pc: u32, slots: &[Value]) -> bool {
        let (heap, mut named) = (&self.heap, Vec::new());
        loop {
            match code.ops[pc as usize..] {
                [Op::LoadGlobal(slot), ..] => named.push(
                    Some(heap.global(slot))
                        .filter(|it| !it.is_unbound())
                        .unwrap_or(self.program().fallbacks[slot as usize]),
                ),
                [Op::LoadLocal(slot) | Op::LoadCell(slot), ..] => {
                    named.push(match heap.peek(slots[slot as usize]) {
                        Some(Object::Cell(it)) => *it,
                        _ => slots[slot as usize],
                    })
                }
                [Op::GetAttr(at), ..] if let Constant::Str(name) = &code.constants[at as usize] => {
                    let found = named.pop().and_then(|it| self.plain_attribute(it, name));
                    named.push(found.unwrap_or(Value::UNBOUND));
                }
                [Op::Const(at), ..]
                    if let Constant::Builtin(name) = &code.constants[at as usize] =>
                {
                    if &**name == "Cancelled" {
                        return true;
                    }
                }
                [Op::BuildTuple(_), ..] => {}
                [Op::MatchException, Op::JumpIfFalse(next), ..] if next > pc => pc = next - 1,
                _ => break,
            }
            pc += 1;
        }
        let is_one = |it: &Value| {
            !it.is_unbound()
                && heap
                    .class_name(*it)
                    .is_ok_and(|name| name == "BaseException" || name == "Cancelled")
        };
        named.iter().any(|it| match heap.peek(*it) {
            Some(Object::Tuple(items)) => items.iter().any(is_one),
            _ => is_one(it),
        })
    }

    /// One that takes no code to find.
    fn plain_attribute(&self, of: Value, name: &str) -> Option<Value> {
        let heap = &self.heap;
        match (of.unpack(), heap.peek(of)) {
            (Unpacked::Module(it), _) => {
                Some(heap.global(*self.program().module(it).globals.get(name)?))
            }
            (_, Some(Object::Instance(it))) => {
                let own =
                    heap.dict(it.attributes).ok().and_then(|it| heap.lookup_str(it, name).ok()?);
                own.or_else(|| heap.class_attribute(it.class, name).ok()?)
            }
            (_, Some(Object::Class(_))) => heap.class_attribute(of, name).ok()?,
            _ => None,
        }
    }
}

impl Code {
    /// The handlers that an exception at this op may reach, innermost first.
    pub(super) fn handlers_around(&self, pc: u32) -> impl Iterator<Item = u32> {
        let outer =
            |pc: &u32| self.handler_at(*pc).map(|it| it.target).filter(|target| target > pc);
        std::iter::successors(outer(&pc), outer)
    }

    /// The same without those of a `try` inside a cleanup, since `Cancelled` is never raised there.
    fn blocks_around(&self, pc: u32) -> impl Iterator<Item = u32> {
        self.handlers_around(pc).filter(|it| !(self.is_cleanup(*it) && self.is_cleanup(it - 1)))
    }
}
