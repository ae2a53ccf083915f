//! The code around a loop's wait that tells a cancelled round from a finished one.
//!
//! `end` is where each frame stands at the end of a round, and `wait` is where each stands now, in the next round.

use crate::bytecode::{Code, Constant, Mark, Op, Origin};
use crate::heap::{GeneratorState, Object};
use crate::machine::Machine;
use crate::stack::Frame;
use crate::types::Type;
use crate::value::{Unpacked, Value};

/// How far an iterator or a manager is followed to a generator, as through `enumerate` or `yield from`.
const WRAPPERS_MAX: usize = 64;

impl Machine {
    /// Whether `Cancelled` at the end of a round would miss a clause for it, or a generator's block.
    pub(super) fn misses_a_handler(&self, end: &[u32], wait: &[u32]) -> bool {
        let mut called = self.frames[end.len()..wait.len()].iter();
        called.any(|it| !self.program().routine(it.routine).code.cleanups.is_empty())
            || self.clauses_at(end) != self.clauses_at(wait)
    }

    /// Whether it would miss a `with` that looks at its exception, or tell the loop's generator that a finished round has failed.
    pub(super) fn misleads_a_manager(&self, end: &[u32], wait: &[u32]) -> bool {
        (end.len() - 1..wait.len()).any(|index| {
            let (frame, routine) =
                (&self.frames[index], self.program().routine(self.frames[index].routine));
            // The round of a `for` ends with a jump, and has the iterator on top.
            let first = end.get(index).and_then(|pc| routine.slots_before(*pc));
            let first = first.map_or(routine.code.locals.len(), |(op, slots)| {
                let next = op.jump().map(|it| routine.code.ops[it.0 as usize]);
                slots.saturating_sub(usize::from(matches!(next, Some(Op::ForIter(_)))))
            });
            let top =
                self.frames.get(index + 1).map_or(self.stack.len(), |it| it.base as usize - 1);
            (frame.base as usize + first..top).any(|at| self.looks_at_exception(self.stack[at]))
        })
    }

    /// For an iterator, or an `__exit__`.
    fn looks_at_exception(&self, operand: Value) -> bool {
        let (heap, mut waiting) = (&self.heap, vec![operand]);
        (0..WRAPPERS_MAX).any(|_| {
            match waiting.pop().and_then(|it| heap.peek(it)) {
                Some(Object::Generator(it)) if it.state == GeneratorState::Suspended => {
                    let code = &self.program().routine(it.routine).code;
                    waiting.extend(it.slots.iter().skip(code.locals.len()));
                    return self.clauses_around(code, it.pc, &it.slots, &["Cancelled", "GeneratorExit"]) > 0;
                }
                Some(Object::Iterator(it)) if matches!(it.class, Type::Enumerate | Type::Zip | Type::Map | Type::Filter) => {
                    waiting.extend(heap.items(it.source).unwrap_or(&[it.source]))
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
            self.clauses_around(code, *pc, &self.stack[frame.base as usize..], &["Cancelled"])
        };
        self.frames.iter().zip(position).map(count).sum()
    }

    /// A `try` inside a cleanup does not count, since `Cancelled` is never raised there.
    fn clauses_around(&self, code: &Code, pc: u32, slots: &[Value], classes: &[&str]) -> usize {
        let outer =
            |pc: &u32| code.handler_at(*pc).map(|it| it.target).filter(|target| target > pc);
        std::iter::successors(outer(&pc), outer)
            .filter(|it| !(code.is_cleanup(*it) && code.is_cleanup(it - 1)))
            .filter(|it| {
                code.has_mark(Mark::CatchesCancelled, *it)
                    || self.names_one_of(code, *it, slots, classes)
            })
            .count()
    }

    /// Whether the head of one of the clauses that begin here has such a class, by any name, or in a tuple.
    fn names_one_of(&self, code: &Code, mut pc: u32, slots: &[Value], classes: &[&str]) -> bool {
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
                    if classes.contains(&&**name) {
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
                    .is_ok_and(|name| name == "BaseException" || classes.contains(&name))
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
