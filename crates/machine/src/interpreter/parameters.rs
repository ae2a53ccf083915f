//! Entering a function: matching arguments to parameters, in a new frame.

use super::Flow;
use super::price::NAME_COMPARISONS_PER_FUEL;
use crate::bytecode::Code;
use crate::error::{Cause, Interrupt, Result, fault, raise, type_error};
use crate::heap::{Demand, Heap, Object, VALUE_BYTES, hash_of_bytes};
use crate::machine::Machine;
use crate::stack::{Frame, Role, SLOTS_PER_FUEL};
use crate::types::Type;
use crate::value::Value;

impl Machine {
    /// Pushes a frame for a function of the program. On an error nothing has been pushed.
    pub(crate) fn enter(
        &mut self,
        function: Value,
        positional: &[Value],
        keywords: &[(Value, Value)],
        role: Role,
        anchor: Value,
    ) -> Result<Flow> {
        let Some(Object::Function(callee)) = self.heap.object(function)? else {
            return Err(fault("only a function can be entered"));
        };
        let routine = callee.routine;
        let code = &self.heap.program().routine(routine).code;
        let slots = code.locals.len();
        self.check_room_for_frame(slots)?;
        if callee.cells.len() != code.captures.len() {
            return Err(fault("a function has the wrong number of cells"));
        }
        self.stack.push(anchor);
        let base = self.stack.len();
        self.stack.resize(base + slots - callee.cells.len(), Value::UNBOUND);
        self.stack.extend(callee.cells.iter().copied());
        if let Err(error) = self.bind_parameters(function, base, positional, keywords) {
            self.stack.truncate(base - 1);
            return Err(error);
        }
        self.frames.push(Frame { routine, pc: 0, base: base as u32, answers: 0, role });
        Ok(None)
    }

    pub(crate) fn check_room_for_frame(&self, slots: usize) -> Result<()> {
        if self.frames.len() >= self.frames_max && self.is_too_deep()? {
            return Err(raise(Type::RecursionError, "maximum recursion depth exceeded"));
        }
        self.heap.charge(slots / SLOTS_PER_FUEL)?;
        self.heap.reserve((self.stack.len() + slots) * VALUE_BYTES)
    }

    fn bind_parameters(
        &mut self,
        function: Value,
        base: usize,
        positional: &[Value],
        keywords: &[(Value, Value)],
    ) -> Result<()> {
        let Some(Object::Function(callee)) = self.heap.object(function)? else { return Ok(()) };
        let routine = self.heap.program().routine(callee.routine);
        let (code, parameters) = (&routine.code, routine.code.parameters);
        let named = (parameters.positional + parameters.keyword_only) as usize;
        if keywords.is_empty() && positional.len() == routine.plain_arity {
            self.stack[base..base + named].copy_from_slice(positional);
            return Ok(());
        }
        let mut binding =
            Binding { heap: &self.heap, code, slots: &mut self.stack[base..base + named] };
        let extra_positional = binding.place_positional(positional, callee.defaults)?;
        let extra_keywords = binding.place_keywords(keywords)?;
        if !self.keyword_hashes.is_empty() {
            binding.check_none_may_equal_a_name(&extra_keywords, &self.keyword_hashes)?;
        }
        binding.place_defaults(callee.defaults, callee.keyword_defaults)?;
        let mut next = base + named;
        if parameters.has_star_args {
            self.stack[next] = self.heap.new_tuple(extra_positional)?;
            next += 1;
        }
        if parameters.has_star_keywords {
            self.stack[next] = self.dict_of(&extra_keywords)?;
        }
        Ok(())
    }
}

/// The named parameters of a frame that is being filled.
struct Binding<'a> {
    heap: &'a Heap,
    code: &'a Code,
    slots: &'a mut [Value],
}

impl Binding<'_> {
    /// Returns those that are left for `*args`.
    fn place_positional<'v>(
        &mut self,
        arguments: &'v [Value],
        defaults: Value,
    ) -> Result<&'v [Value]> {
        let expected = self.code.parameters.positional as usize;
        let (placed, extra) = arguments.split_at(arguments.len().min(expected));
        if !extra.is_empty() && !self.code.parameters.has_star_args {
            let optional = if defaults.is_none() { 0 } else { self.heap.items(defaults)?.len() };
            return Err(self.error(too_many_arguments(expected, optional, arguments.len())));
        }
        self.slots[..placed.len()].copy_from_slice(placed);
        Ok(extra)
    }

    /// Returns those that are left for `**kwargs`.
    fn place_keywords(&mut self, keywords: &[(Value, Value)]) -> Result<Vec<(Value, Value)>> {
        let mut extra = Vec::new();
        let first = self.code.parameters.positional_only as usize;
        self.heap.charge(keywords.len() * self.slots.len() / NAME_COMPARISONS_PER_FUEL)?;
        for (keyword, value) in keywords {
            let name = self.heap.str(keyword)?;
            match (first..self.slots.len()).find(|slot| self.code.locals[*slot] == name) {
                Some(slot) if self.slots[slot].is_unbound() => self.slots[slot] = *value,
                Some(_) => {
                    return Err(self.error(format!("got multiple values for argument '{name}'")));
                }
                None if self.code.parameters.has_star_keywords => extra.push((*keyword, *value)),
                None => {
                    return Err(self.error(format!("got an unexpected keyword argument '{name}'")));
                }
            }
        }
        Ok(extra)
    }

    /// A keyword with another text may name a parameter if it has that name's hash. Only its own `__eq__` could tell.
    fn check_none_may_equal_a_name(
        &self,
        extra: &[(Value, Value)],
        hashes: &[(Value, i64)],
    ) -> Result<()> {
        let names =
            &self.code.locals[self.code.parameters.positional_only as usize..self.slots.len()];
        let mut hashes = hashes.iter();
        for (keyword, _) in extra {
            if self.heap.python_hash(*keyword, Demand::Any).is_err()
                && let Some((_, hash)) = hashes.find(|it| it.0 == *keyword)
                && names.iter().any(|name| hash_of_bytes(name.as_bytes()) == *hash)
            {
                return Err(Cause::CustomKey.into());
            }
        }
        Ok(())
    }

    fn place_defaults(&mut self, defaults: Value, keyword_defaults: Value) -> Result<()> {
        let positional = self.code.parameters.positional as usize;
        let mut missing = Vec::new();
        for slot in 0..self.slots.len() {
            if !self.slots[slot].is_unbound() {
                continue;
            }
            let name = &self.code.locals[slot];
            let default = if slot < positional && !defaults.is_none() {
                self.heap.items(defaults)?.iter().rev().nth(positional - 1 - slot).copied()
            } else if slot >= positional && !keyword_defaults.is_none() {
                self.heap.lookup_str(self.heap.dict(keyword_defaults)?, name)?
            } else {
                None
            };
            match default {
                Some(default) => self.slots[slot] = default,
                None => missing.push(slot),
            }
        }
        if missing.is_empty() { Ok(()) } else { Err(self.lacks(&missing)) }
    }

    /// As in CPython, keyword-only ones are named only if no positional one is missing.
    #[cold]
    fn lacks(&self, slots: &[usize]) -> Interrupt {
        let positional = self.code.parameters.positional as usize;
        let (kind, slots) = match slots.partition_point(|slot| *slot < positional) {
            0 => ("keyword-only", slots),
            count => ("positional", &slots[..count]),
        };
        self.error(missing_arguments(kind, slots.iter().map(|slot| &*self.code.locals[*slot])))
    }

    #[cold]
    fn error(&self, problem: String) -> Interrupt {
        type_error(format!("{}() {problem}", self.code.qualified_name))
    }
}

/// CPython's words for a call that lacks these positional or keyword-only arguments.
pub fn missing_arguments<'a>(kind: &str, names: impl Iterator<Item = &'a str>) -> String {
    let names = Vec::from_iter(names.map(|name| format!("'{name}'")));
    let (plural, list) = match names.as_slice() {
        [first, second] => ("s", format!("{first} and {second}")),
        [others @ .., last] if !others.is_empty() => {
            ("s", format!("{}, and {last}", others.join(", ")))
        }
        _ => ("", names.concat()),
    };
    format!("missing {} required {kind} argument{plural}: {list}", names.len())
}

/// The same for too many, where `optional` of the `expected` have defaults.
pub fn too_many_arguments(expected: usize, optional: usize, given: usize) -> String {
    let takes = match (expected, optional) {
        (1, 0) => "1 positional argument".to_owned(),
        (_, 0) => format!("{expected} positional arguments"),
        _ => {
            format!("from {} to {expected} positional arguments", expected.saturating_sub(optional))
        }
    };
    format!("takes {takes} but {given} {} given", if given == 1 { "was" } else { "were" })
}
