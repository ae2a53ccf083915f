//! Checking that the new code would give each call that is under way the same arguments, in the same parameters.

use super::super::anatomy::attribute;
use super::super::operands::looked_up;
use super::super::operands::reachable;
use super::super::position::Outline;
use super::super::replacements::Route;
use super::super::variables::{first_captured, may_read};
use super::super::{Mismatch, Programs, Result};
use super::{Translator, parameter_names};
use crate::bytecode::Op;
use crate::heap::{Heap, Id, Object, Position};
use crate::program::{Program, RoutineId};
use crate::stack::{Frame, Role};
use crate::value::{Unpacked, Value};

/// What a caller has given.
struct Passed<'a> {
    /// How many arguments have surely come by position, and how many may have. A receiver makes the difference.
    positional: [usize; 2],
    keywords: Vec<&'a str>,
}

impl<'a> Translator<'a> {
    pub(super) fn check_arguments(
        &mut self,
        at: Position,
        slots: &[Value],
        call: Option<(&Frame, &Frame)>,
    ) -> Result<()> {
        let (programs @ Programs { old, new }, migration) = (self.programs, self.migration);
        let refuse = |reason: String| Err(programs.in_frame(at, Mismatch(reason)));
        let mut partials = migration.corrected_partials.iter().filter(|it| it.0 == at.routine);
        if partials.any(|it| self.past().may_have_taken(Route::PartOf(it.1)))
            && !call.is_some_and(|(caller, frame)| self.is_called_by_name(Some(caller), frame))
        {
            return refuse(
                "its arguments may have come from a `partial` that the new code changes".to_owned(),
            );
        }
        let routine = migration.relocation(at)?.to.routine;
        let (was, is) = (&old.routine(at.routine).code, &new.routine(routine).code);
        // Only its source shows the defaults of a function that the agent has made.
        let has_other_defaults = migration.names.changed_defaults.contains(&at.routine)
            && was.qualified_name.contains("<locals>");
        for (slot, name) in parameter_names(was).iter().enumerate() {
            let Some(new_slot) = parameter_names(is).iter().position(|it| it == name) else {
                continue;
            };
            let held = Some(self.contents(slots[slot])).filter(|it| !it.is_unbound());
            let corrected = self.corrected_defaults([at.routine, routine], name);
            let may_be_default = has_other_defaults
                || corrected.iter().any(|it| {
                    held.is_none_or(|held| held == *it) || may_have_assigned(old, at, slot)
                });
            let has_moved = new_slot != slot && slot < was.parameters.positional as usize;
            if !(may_be_default || has_moved)
                || !may_read(new, Position { routine, pc: 0 }, new_slot)
            {
                continue;
            }
            let passed = call.and_then(|(caller, frame)| self.passed(caller, frame));
            let [surely, perhaps] = passed.as_ref().map_or([0, usize::MAX], |it| it.positional);
            if passed.is_some_and(|it| it.keywords.contains(&&**name)) {
                continue;
            }
            if may_be_default && slot >= surely {
                return refuse(format!(
                    "`{name}` may have come from the defaults, which the new code changes"
                ));
            }
            if has_moved && slot < perhaps {
                return refuse(format!(
                    "`{name}` may have been given by its position, which the new code changes"
                ));
            }
        }
        Ok(())
    }

    /// The old defaults of a parameter to which the new top levels give another.
    fn corrected_defaults(&mut self, [was, is]: [RoutineId; 2], name: &str) -> Vec<Value> {
        let (migration, heaps) = (self.migration, self.heaps);
        let [old, new] = &migration.names.functions;
        let only = new.get(&is).filter(|it| it.len() == 1).map(|it| it[0]);
        let corrected = |function: &Id| {
            let partner = migration.counterparts.get(*function).or(only)?;
            let (was, is) =
                (default_of(heaps[0], *function, name)?, default_of(heaps[1], partner, name)?);
            (self.built[0].of(was) != self.built[1].of(is)).then_some(was)
        };
        old.get(&was).into_iter().flatten().filter_map(corrected).collect()
    }

    /// Returns `None` if the caller's source does not show it.
    fn passed(&self, caller: &Frame, frame: &Frame) -> Option<Passed<'a>> {
        matches!(frame.role, Role::Call | Role::Initializer).then_some(())?;
        let old = &self.programs.old;
        let (count, keywords) = arguments_of(self.heaps[0], caller.position())?;
        let is_bound = if !has_receiver(old, frame.routine) {
            Some(false)
        } else if count == 0 {
            Some(true)
        } else {
            self.is_bound(&Outline::of(old, caller.routine), caller, frame)
        };
        let positional = is_bound.map_or([count, count + 1], |it| [count + usize::from(it); 2]);
        Some(Passed { positional, keywords })
    }

    /// Whether a method has got its receiver beside the arguments, and not as the first, as in `Base.method(self)`.
    fn is_bound(&self, outline: &Outline, caller: &Frame, frame: &Frame) -> Option<bool> {
        let (ops, pc) = (&outline.code.ops, caller.pc as usize);
        let first = if let Op::CallMethod(_) = ops[pc] { 2 } else { 1 };
        let [start, argument, end] =
            [0, first, first + 1].map(|it| outline.start_of_operand(pc, it));
        let receiver = self.contents(self.source.stack[frame.base as usize]);
        let is_class = |it: Value| matches!(self.source.heap.peek(it), Some(Object::Class(_)));
        let has_instance = match &ops[start..argument] {
            _ if frame.role == Role::Initializer => true,
            [maker, .., Op::Call(_) | Op::CallKeywords(_), Op::LoadMethod(_) | Op::GetAttr(_)] => {
                looked_up(&self.programs.old, outline.code, *maker) == Some("super")
                    || self.value_of(caller, &[*maker]).is_some_and(is_class)
            }
            [owner @ .., Op::LoadMethod(_) | Op::GetAttr(_)] => {
                self.value_of(caller, owner) == Some(receiver)
            }
            _ => false,
        };
        Some(has_instance || self.value_of(caller, &ops[argument..end])? != receiver)
    }

    /// What a constant, a variable, or an attribute of one now gives in this frame.
    fn value_of(&self, frame: &Frame, expression: &[Op]) -> Option<Value> {
        let (old, heap) = (&self.programs.old, &self.source.heap);
        let routine = old.routine(frame.routine);
        let value = match *expression {
            [Op::Const(at)] => routine.constants[at as usize],
            [Op::LoadGlobal(slot)] => heap.global(slot),
            [Op::LoadLocal(slot) | Op::LoadCell(slot)] => {
                self.contents(self.source.stack[(frame.base + slot) as usize])
            }
            [ref owner @ .., op @ Op::GetAttr(_)] => {
                let (owner, name) =
                    (self.value_of(frame, owner)?, looked_up(old, &routine.code, op)?);
                match owner.unpack() {
                    Unpacked::Module(it) => heap.global(*old.module(it).globals.get(name)?),
                    _ => attribute(heap, owner, name)?,
                }
            }
            _ => return None,
        };
        Some(value).filter(|it| !it.is_unbound())
    }
}

/// How many arguments a call gives by position, and the names of the others, unless it spreads some.
pub fn arguments_of(heap: &Heap, call: Position) -> Option<(usize, Vec<&str>)> {
    let routine = heap.program().routine(call.routine);
    let (count, keywords) = match routine.code.ops[..=call.pc as usize] {
        [.., Op::Call(count) | Op::CallMethod(count)] => (count, &[][..]),
        [.., Op::Const(labels), Op::CallKeywords(count)] => {
            (count, heap.items(routine.constants[labels as usize]).ok()?)
        }
        _ => return None,
    };
    Some((
        count as usize - keywords.len(),
        keywords.iter().filter_map(|it| heap.str(it).ok()).collect(),
    ))
}

fn has_receiver(program: &Program, routine: RoutineId) -> bool {
    let first = parameter_names(&program.routine(routine).code).first();
    first.is_some_and(|it| it == "self" || it == "cls")
}

/// Whether a frame that stands here, or a closure that it has made, may have assigned the variable.
fn may_have_assigned(program: &Program, at: Position, slot: usize) -> bool {
    let code = &program.routine(at.routine).code;
    let before = reachable(code, at.pc as usize, true);
    code.ops.iter().zip(before).any(|(op, has_run)| has_run && assigns(program, *op, slot as u32))
}

fn assigns(program: &Program, op: Op, slot: u32) -> bool {
    let Op::MakeFunction(made) = op else {
        return op == Op::StoreLocal(slot) || op == Op::StoreCell(slot);
    };
    let code = &program.routine(RoutineId(made)).code;
    let inner = code.captures.iter().position(|it| *it == slot).map(|it| first_captured(code) + it);
    inner.is_some_and(|inner| code.ops.iter().any(|op| assigns(program, *op, inner as u32)))
}

fn default_of(heap: &Heap, function: Id, name: &str) -> Option<Value> {
    let Object::Function(function) = heap.get(function).ok()? else { return None };
    let code = &heap.program().routine(function.routine).code;
    let positional = &code.locals[..code.parameters.positional as usize];
    match positional.iter().rev().position(|it| it == name) {
        Some(from_end) => heap.items(function.defaults).ok()?.iter().nth_back(from_end).copied(),
        None => heap.lookup_str(heap.dict(function.keyword_defaults).ok()?, name).ok()?,
    }
}
