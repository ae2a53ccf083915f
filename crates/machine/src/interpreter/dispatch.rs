//! What each instruction means.
//!
//! An instruction only peeks at its operands until nothing more can go wrong, so that it can be
//! abandoned and run again. The verifier has vouched for every index and for the stack's depth.

use super::attribute::Found;
use super::stand_in::is_same_object;
use super::{Flow, Resumption, common};
use crate::bytecode::{Code, Op};
use crate::error::{Interrupt, Result, fault, raise, value_error};
use crate::heap::{Dict, Function, Object};
use crate::machine::Machine;
use crate::program::{ModuleId, Program, Routine, RoutineId};
use crate::types::Type;
use crate::value::Value;

pub(super) const NEXT: Value = Value::name("__next__");

impl Machine {
    pub(super) fn execute(&mut self, routine: &Routine, op: Op) -> Result<Flow> {
        let (base, pc) = (self.frame().base as usize, self.frame().pc as usize);
        let local = |slot: u32| base + slot as usize;
        let constant = |index: u32| routine.constants[index as usize];
        let pops = op.effect().pops as usize;
        if self.answers.is_empty() && common::has_cases(op) {
            match (op, common::attempt(&mut self.heap, op, &self.stack[self.stack.len() - pops..]))
            {
                (_, None) => self.heap.check_fuel()?,
                (Op::ForIter(end), Some(Value::EXHAUSTED)) => return self.jump(1, [], end),
                (_, Some(common::NO_VALUE)) => {
                    return self.finish(pops - op.effect().pushes as usize, []);
                }
                (_, Some(value)) => {
                    return self.finish(pops + 1 - op.effect().pushes as usize, [value]);
                }
            }
        }
        let value = match op {
            Op::Const(index) => constant(index),
            Op::LoadLocal(slot) => bound(self.stack[local(slot)], routine, pc, slot)?,
            Op::StoreLocal(slot) => {
                self.stack[local(slot)] = self.peek(0);
                return self.finish(pops, []);
            }
            Op::ClearLocal(slot) => {
                self.stack[local(slot)] = Value::UNBOUND;
                return self.finish(pops, []);
            }
            Op::MakeCell(slot) => {
                self.stack[local(slot)] =
                    self.heap.allocate(Object::Cell(self.stack[local(slot)]))?;
                return self.finish(pops, []);
            }
            Op::LoadCell(slot) => match self.heap.object(self.stack[local(slot)])? {
                Some(Object::Cell(value)) => bound(*value, routine, pc, slot)?,
                _ => return Err(fault("a variable is not a cell")),
            },
            Op::StoreCell(slot) => {
                self.set_cell(self.stack[local(slot)], self.peek(0))?;
                return self.finish(pops, []);
            }
            Op::ClearCell(slot) => {
                self.set_cell(self.stack[local(slot)], Value::UNBOUND)?;
                return self.finish(pops, []);
            }
            Op::LoadGlobal(slot) => self.load_global(slot)?,
            Op::StoreGlobal(slot) => {
                self.set_global(slot, self.peek(0))?;
                return self.finish(pops, []);
            }
            Op::DeleteGlobal(slot) => {
                if self.set_global(slot, Value::UNBOUND)?.is_unbound() {
                    return Err(name_error(&self.heap.program().global_names[slot as usize]));
                }
                return self.finish(pops, []);
            }

            Op::Pop => return self.finish(pops, []),
            Op::Copy(depth) => return self.finish(0, [self.peek(depth as usize)]),
            Op::Swap(depth) => {
                let top = self.stack.len() - 1;
                self.stack.swap(top, top - depth as usize);
                return self.finish(0, []);
            }

            Op::Unary(operator) => self.unary(operator, self.peek(0))?,
            Op::Not => Value::bool(!self.truth(self.peek(0))?),
            Op::Binary(operator) => self.binary(operator, self.peek(1), self.peek(0))?,
            Op::InPlace(operator) => self.in_place(operator, self.peek(1), self.peek(0))?,
            Op::Compare(comparison) => self.compare(comparison, self.peek(1), self.peek(0))?,
            Op::Is(negated) => {
                Value::bool(is_same_object(&self.heap, self.peek(1), self.peek(0))? != negated)
            }
            Op::Contains(negated) => {
                Value::bool(self.contains(self.peek(0), self.peek(1))? != negated)
            }

            Op::GetItem => self.get_item(self.peek(1), self.peek(0))?,
            Op::SetItem => {
                self.set_item(self.peek(1), self.peek(0), self.peek(2))?;
                return self.finish(pops, []);
            }
            Op::DeleteItem => {
                self.delete_item(self.peek(1), self.peek(0))?;
                return self.finish(pops, []);
            }
            Op::GetAttr(name) => self.get_attribute(self.peek(0), constant(name))?,
            Op::SetAttr(name) => {
                self.change_attribute(self.peek(0), constant(name), Some(self.peek(1)))?;
                return self.finish(pops, []);
            }
            Op::DeleteAttr(name) => {
                self.change_attribute(self.peek(0), constant(name), None)?;
                return self.finish(pops, []);
            }
            Op::LoadMethod(name) => {
                let (object, name) = (self.peek(0), constant(name));
                let pair = match self.find_attribute(object, name)? {
                    Found::Method { function, receiver } => [function, receiver],
                    found => [self.resolve(found, object, name)?, Value::UNBOUND],
                };
                return self.finish(pops, pair);
            }

            Op::Jump(target) => return self.jump(pops, [], target),
            Op::JumpIfFalse(target) | Op::JumpIfTrue(target) => {
                let is_taken = self.truth(self.peek(0))? == matches!(op, Op::JumpIfTrue(_));
                return if is_taken { self.jump(pops, [], target) } else { self.finish(pops, []) };
            }
            Op::GetIter => self.iterate(self.peek(0))?,
            Op::ForIter(target) => {
                let iterator = self.peek(0);
                if self.is_generator(iterator)? {
                    return self.resume_generator(iterator, Resumption::Send(Value::NONE));
                }
                return match self.next(iterator)? {
                    Some(item) => self.finish(0, [item]),
                    None => self.jump(1, [], target),
                };
            }

            Op::BuildList(_) => self.heap.new_list(self.top(pops).to_vec())?,
            Op::BuildTuple(_) => self.heap.new_tuple(self.top(pops).to_vec())?,
            Op::BuildSet(_) => self.build_set(pops)?,
            Op::BuildDict(_) => self.build_dict(pops)?,
            Op::BuildSlice => {
                let (start, stop, step) = (self.peek(2), self.peek(1), self.peek(0));
                self.heap.allocate(Object::Slice { start, stop, step })?
            }
            Op::BuildString(_) => self.heap.join(&self.stack[self.stack.len() - pops..])?,
            Op::Format(conversion) => self.format(self.peek(1), conversion, self.peek(0))?,
            Op::ListAppend(depth) => {
                self.heap.append(self.peek(depth as usize + 1), self.peek(0))?;
                return self.finish(1, []);
            }
            Op::SetAdd(depth) => {
                self.insert_key(self.peek(depth as usize + 1), self.peek(0), Value::NONE)?;
                return self.finish(1, []);
            }
            Op::DictSet(depth) => {
                self.insert_key(self.peek(depth as usize + 2), self.peek(1), self.peek(0))?;
                return self.finish(2, []);
            }
            Op::Unpack(count) => return self.unpack_exactly(count as usize),
            Op::UnpackStar(before, after) => return self.unpack_star(before.into(), after.into()),

            Op::Call(_) | Op::CallMethod(_) | Op::CallKeywords(_) | Op::CallSpread => {
                return self.call_operands(op);
            }
            Op::MakeFunction(routine) => self.heap.allocate(function_in(
                self.heap.program(),
                routine,
                &self.stack[base..],
            ))?,
            Op::Shortcut(target) => match routine.try_shortcut(&mut self.heap, &self.stack[base..])
            {
                Some(value) => value,
                None => return self.jump(0, [], target),
            },
            Op::Return => return self.leave(self.peek(0)),

            Op::MakeGenerator => {
                let generator = self.make_generator()?;
                return self.leave(generator);
            }
            Op::Yield => return self.suspend_generator(),
            Op::Send(target) => return self.send_onward(target),
            Op::Throw(target) => return self.throw_onward(target),

            Op::Raise => {
                let exception = self.exception_to_raise(self.peek(0))?;
                return self.raise(exception);
            }
            Op::RaiseFrom => return self.raise_from(self.peek(1), self.peek(0)),
            Op::RaiseHandled => return self.raise_handled(),
            Op::Reraise => return self.reraise(self.peek(0)),
            Op::MatchException => {
                let matched = self.exception_matches(self.peek(1), self.peek(0))?;
                return self.finish(1, [Value::bool(matched)]);
            }
        };
        self.finish(pops, [value])
    }

    pub(super) fn set_cell(&mut self, cell: Value, value: Value) -> Result<()> {
        match self.heap.object_mut(cell)? {
            Some(Object::Cell(held)) => *held = value,
            _ => return Err(fault("a variable is not a cell")),
        }
        Ok(())
    }

    fn load_global(&self, slot: u32) -> Result<Value> {
        if let Some(value) = self.heap.global_or_builtin(slot) {
            return Ok(value);
        }
        let program = self.heap.program();
        let name = &program.global_names[slot as usize];
        self.check_not_half_imported(program.routine(self.frame().routine).module, name)?;
        Err(name_error(name))
    }

    fn build_set(&mut self, count: usize) -> Result<Value> {
        let set = self.heap.allocate(Object::Set(Dict::default()))?;
        let mut members = self.stack[self.stack.len() - count..].iter();
        let built =
            members.try_for_each(|member| self.heap.insert(set, *member, Value::NONE).map(drop));
        built.map(|()| set).or_else(|error| self.build_by_program(error, "_set_of", count))
    }

    fn build_dict(&mut self, count: usize) -> Result<Value> {
        let built = self.heap.dict_of_pairs(&self.stack[self.stack.len() - count..]);
        built.or_else(|error| self.build_by_program(error, "_dict_of_pairs", count))
    }

    #[cold]
    fn build_by_program(
        &mut self,
        error: crate::error::Interrupt,
        twin: &str,
        count: usize,
    ) -> Result<Value> {
        if !error.is_custom_key() {
            return Err(error);
        }
        let operands = self.heap.new_tuple(&self.stack[self.stack.len() - count..])?;
        self.ask(twin, &[operands])
    }

    fn unpack_exactly(&mut self, count: usize) -> Result<Flow> {
        let mut source = self.peek(0);
        if !self.answers.is_empty() || common::unpacked(&self.heap, source).is_none() {
            // One item too many is proof enough, and the iterable may be endless.
            source = self.ask("_take", &[source, Value::count(count + 1)])?;
        }
        let items = self.heap.items(self.heap.plain(source)?)?;
        if items.len() > count {
            return Err(value_error(format!("too many values to unpack (expected {count})")));
        }
        if items.len() < count {
            return Err(too_few(&count.to_string(), items.len()));
        }
        self.stack.pop();
        self.stack.extend(items.iter().rev().copied());
        self.finish(0, [])
    }

    fn unpack_star(&mut self, before: usize, after: usize) -> Result<Flow> {
        let iterable = self.peek(0);
        let sequence = match self.heap.special(iterable, "__iter__")? {
            Some(_)
                if before > 0
                    && self.program().global(ModuleId::PRELUDE, "_list_after").is_some() =>
            {
                self.ask("_list_after", &[iterable, Value::count(before)])?
            }
            _ => self.as_sequence(iterable)?,
        };
        let mut items = self.collect(sequence)?;
        if items.len() < before + after {
            return Err(too_few(&format!("at least {}", before + after), items.len()));
        }
        let rest = items.drain(before..items.len() - after).collect();
        items.insert(before, self.heap.new_list(rest)?);
        self.stack.pop();
        self.stack.extend(items.iter().rev().copied());
        self.finish(0, [])
    }
}

/// What [`Op::MakeFunction`] makes in a frame that has these slots.
pub(super) fn function_in(program: &Program, routine: u32, slots: &[Value]) -> Object {
    let routine = RoutineId(routine);
    Object::Function(Box::new(Function {
        routine,
        defaults: slots[slots.len() - 2],
        keyword_defaults: slots[slots.len() - 1],
        cells: program
            .routine(routine)
            .code
            .captures
            .iter()
            .map(|it| slots[*it as usize])
            .collect(),
        attributes: Value::NONE,
    }))
}

fn bound(value: Value, routine: &Routine, pc: usize, slot: u32) -> Result<Value> {
    if !value.is_unbound() {
        return Ok(value);
    }
    let code = &routine.code;
    if is_bare_super(code, pc) || slot == 0 && is_bare_super(code, pc.wrapping_sub(1)) {
        return Err(raise(Type::RuntimeError, "super(): its class or its instance was deleted"));
    }
    let name = code.locals[slot as usize].trim_start_matches('.');
    let is_free = slot as usize >= code.locals.len() - code.captures.len();
    let (class, kind) =
        if is_free { (Type::NameError, "free") } else { (Type::UnboundLocalError, "local") };
    Err(raise(
        class,
        format!("cannot access {kind} variable '{name}' where it is not associated with a value"),
    ))
}

/// Whether the arguments that the compiler gives a bare `super()` begin here.
fn is_bare_super(code: &Code, pc: usize) -> bool {
    let Some(&[Op::LoadCell(class), Op::LoadLocal(0) | Op::LoadCell(0), Op::Call(2), ..]) =
        code.ops.get(pc..)
    else {
        return false;
    };
    code.locals[class as usize].trim_start_matches('.') == "__class__"
}

pub(super) fn name_error(name: &str) -> Interrupt {
    raise(Type::NameError, format!("name '{name}' is not defined"))
}

fn too_few(expected: &str, got: usize) -> Interrupt {
    value_error(format!("not enough values to unpack (expected {expected}, got {got})"))
}
