//! What a program can see of its own frames, tracebacks and code. `frames.py` dresses it as CPython's objects.
//!
//! A frame is described by a tuple, which is a snapshot: its module, its file, its code's name, its line, and its
//! code's position in the module.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::bytecode::{Code, Constant, Op, Origin, SNAPSHOT};
use crate::error::Result;
use crate::heap::{Exception, Object, Position};
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::program::{ModuleId, Program, RoutineId};
use crate::stack::Frame;
use crate::types::Type;
use crate::value::Value;

pub const NATIVES: &[Native] = &[
    Native::function("_calling_module", calling_module),
    Native::function("_frame_variables", frame_variables),
    Native::function("_frames", frames),
    Native::function("_handled_exception", |machine, _| {
        Ok(machine.handled_exception(machine.innermost_boundary())?.unwrap_or(Value::NONE))
    }),
    Native::function("_source_of", source_of),
    Native::function("_describe_code", describe_code),
    Native::getter("traceback.tb_lasti", |_, _| Ok(Value::int(-1))),
    Native::getter("traceback.tb_lineno", |machine, args| {
        Ok(machine.line_at(outermost(machine, args)?))
    }),
    Native::getter("traceback.tb_frame", |machine, args| {
        let frame = machine.describe_position(outermost(machine, args)?)?;
        machine.delegate("_frame_of_traceback", &[frame])
    }),
    Native::getter("traceback.tb_next", |machine, args| {
        let mut positions = machine.positions_in(args.exactly::<1>()?[0])?.to_vec();
        positions.pop();
        machine.new_traceback(positions)
    }),
];

/// A traceback keeps its positions under this name, in an [`Exception`] that holds nothing else.
const POSITIONS: &str = "<positions>";

impl Machine {
    /// A traceback object, or `None` if there are no positions. The innermost is first.
    pub(super) fn new_traceback(&mut self, traceback: Vec<Position>) -> Result<Value> {
        if traceback.is_empty() {
            return Ok(Value::NONE);
        }
        let (arguments, cause, context) = (Value::NONE, Value::NONE, Value::NONE);
        let holder = Exception {
            arguments,
            cause,
            context,
            suppress_context: false,
            traceback,
            generators: Value::NONE,
        };
        let holder = self.heap.allocate(Object::Exception(Box::new(holder)))?;
        let object =
            self.heap.new_instance(Value::builtin_type(Type::Traceback), Value::UNBOUND)?;
        let attributes = self.heap.instance(object)?.map_or(Value::NONE, |it| it.attributes);
        self.heap.insert(attributes, const { Value::name(POSITIONS) }, holder)?;
        Ok(object)
    }

    pub(super) fn positions_in(&self, traceback: Value) -> Result<&[Position]> {
        let attributes = self.heap.instance(traceback)?.map_or(Value::NONE, |it| it.attributes);
        let holder = self.heap.lookup_str(self.heap.dict(attributes)?, POSITIONS)?;
        match self.heap.object(holder.unwrap_or(Value::NONE))? {
            Some(Object::Exception(holder)) => Ok(&holder.traceback),
            _ => Err(self.heap.expected("traceback", traceback)),
        }
    }

    fn line_at(&self, position: Position) -> Value {
        let lines = &self.program().routine(position.routine).code.lines;
        Value::int(lines.get(position.pc as usize).copied().unwrap_or(0).into())
    }

    fn describe_position(&mut self, position: Position) -> Result<Value> {
        let program = self.program().clone();
        self.describe_as(position, &program.routine(position.routine).code.name)
    }

    fn describe_as(&mut self, position: Position, name: &str) -> Result<Value> {
        let program = self.program().clone();
        let routine = program.routine(position.routine);
        let file = self.heap.new_str(program.module(routine.module).file.as_str())?;
        let name = self.heap.new_str(name)?;
        let number =
            Value::int((position.routine.0 - program.module(routine.module).top_level.0).into());
        self.heap.new_tuple([
            Value::module(routine.module),
            file,
            name,
            self.line_at(position),
            number,
        ])
    }
}

fn outermost(machine: &Machine, args: Args<'_>) -> Result<Position> {
    let positions = machine.positions_in(args.exactly::<1>()?[0])?;
    positions.last().copied().ok_or_else(|| args.error("needs a traceback"))
}

/// The innermost frame that is not the prelude's.
fn caller(machine: &Machine) -> Result<Frame> {
    for frame in machine.frames.iter().rev() {
        machine.heap.charge(1)?;
        if machine.program().routine(frame.routine).module != ModuleId::PRELUDE {
            return Ok(*frame);
        }
    }
    Ok(machine.frame())
}

/// `_calling_module()`: the module whose code has called the prelude.
fn calling_module(machine: &mut Machine, _: Args<'_>) -> Result<Value> {
    Ok(Value::module(machine.program().routine(caller(machine)?.routine).module))
}

/// `_frame_variables(index=the caller's)`: a dict of the variables of one of [`frames`]; the namespace of a class
/// body; or for a top level, `None`.
fn frame_variables(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let frame = match args.bind([], [""])? {
        ([], [None]) => scopes_of(machine.program(), caller(machine)?).pop(),
        ([], [Some(index)]) => {
            shown_frames(machine)?.get(index.as_int().unwrap_or(-1) as usize).cloned()
        }
    };
    let ((frame, ops), program) =
        (frame.ok_or_else(|| args.error("needs a frame"))?, machine.program().clone());
    let routine = program.routine(frame.routine);
    let (code, base) = (&routine.code, frame.base as usize);
    machine.heap.charge(code.locals.len() + code.handlers.len())?;
    let inlined = ops.map(|it| slots_used(&program, code, it));
    if inlined.is_none() && program.module(routine.module).top_level == frame.routine {
        return Ok(Value::NONE);
    }
    let kept = code.locals.iter().position(|it| it == SNAPSHOT).filter(|_| inlined.is_none());
    let variables = match kept.map(|it| machine.stack[base + it]) {
        Some(earlier) if !earlier.is_unbound() => earlier,
        _ => machine.heap.new_dict()?,
    };
    kept.into_iter().for_each(|it| machine.stack[base + it] = variables);
    for (slot, name) in code.locals.iter().enumerate() {
        let value = match machine.heap.peek(machine.stack[base + slot]) {
            Some(Object::Cell(held)) => *held,
            _ => machine.stack[base + slot],
        };
        if name == ".class" && inlined.is_none() {
            return Ok(if value.is_unbound() { variables } else { value });
        }
        let is_seen = |it: &BTreeSet<u32>| it.contains(&(slot as u32));
        if name.starts_with('.')
            || !inlined.as_ref().map_or(!is_only_inlined(code, slot as u32), is_seen)
        {
            continue;
        }
        let key = machine.heap.new_str(name.as_str())?;
        if !value.is_unbound() {
            machine.heap.insert(variables, key, value)?;
        } else if kept.is_some() {
            machine.heap.remove(variables, key)?;
        }
    }
    Ok(variables)
}

/// The ops of each comprehension that runs in the frame, with the slots that it clears when it fails.
fn comprehensions(code: &Code) -> impl Iterator<Item = (Range<u32>, &[Op])> {
    code.handlers.iter().filter_map(|it| {
        let cleanup = code.ops.get(it.target as usize..)?;
        let cleared = cleanup.iter().position(|it| !matches!(it, Op::ClearLocal(_)))?;
        let is_loop = matches!(code.ops.get(it.start as usize)?, Op::ForIter(_));
        (is_loop && cleanup[cleared] == Op::Reraise)
            .then(|| (it.start..it.target, &cleanup[..cleared]))
    })
}

fn is_only_inlined(code: &Code, slot: u32) -> bool {
    comprehensions(code).any(|it| it.1.contains(&Op::ClearLocal(slot)))
}

/// A frame as CPython would have it: that of a call, or with its ops, that of a comprehension which runs in the call's.
type Scope = (Frame, Option<Range<u32>>);

/// The outermost is first.
fn scopes_of(program: &Program, frame: Frame) -> Vec<Scope> {
    let around =
        comprehensions(&program.routine(frame.routine).code).filter(|it| it.0.contains(&frame.pc));
    let mut scopes = Vec::from_iter(around.map(|it| (frame, Some(it.0))).chain([(frame, None)]));
    scopes.sort_by_key(|it| it.1.as_ref().map(|ops| ops.start));
    scopes
}

fn ops_in(code: &Code, ops: Range<u32>) -> &[Op] {
    code.ops.get(ops.start as usize..ops.end as usize).unwrap_or_default()
}

/// A comprehension's own frame would have only these.
fn slots_used(program: &Program, code: &Code, ops: Range<u32>) -> BTreeSet<u32> {
    let mut slots = BTreeSet::new();
    for op in ops_in(code, ops) {
        match *op {
            Op::LoadLocal(it) | Op::StoreLocal(it) | Op::LoadCell(it) | Op::StoreCell(it) => {
                _ = slots.insert(it)
            }
            Op::MakeFunction(it) => slots.extend(&program.routine(RoutineId(it)).code.captures),
            _ => {}
        }
    }
    slots
}

/// `_frames()`: the frames inside the innermost boundary, outermost first. Those of our own library are left
/// out, as those of C functions are in CPython.
fn frames(machine: &mut Machine, _: Args<'_>) -> Result<Value> {
    let (program, mut described) = (machine.program().clone(), Vec::new());
    for (frame, ops) in shown_frames(machine)? {
        let code = &program.routine(frame.routine).code;
        let name =
            ops.into_iter().flat_map(|it| ops_in(code, it).iter().rev()).find_map(|op| match op {
                Op::ListAppend(_) => Some("<listcomp>"),
                Op::SetAdd(_) => Some("<setcomp>"),
                Op::DictSet(_) => Some("<dictcomp>"),
                _ => None,
            });
        described.push(machine.describe_as(frame.position(), name.unwrap_or(&code.name))?);
    }
    machine.heap.new_list(described)
}

fn shown_frames(machine: &Machine) -> Result<Vec<Scope>> {
    machine.heap.charge(machine.frames.len())?;
    let is_shown = |it: &Frame| machine.program().module_of(it.routine).origin != Origin::Library;
    let shown = machine.frames[machine.innermost_boundary()..].iter().copied().filter(is_shown);
    Ok(shown.flat_map(|it| scopes_of(machine.program(), it)).collect())
}

/// `_source_of(file)`: the text of one of the program's files, or an empty string.
fn source_of(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([file], program) = (args.exactly()?, machine.program().clone());
    machine.heap.charge(program.modules.len())?;
    let file = machine.heap.str(&file)?;
    let module = program.modules.iter().find(|module| module.file == file);
    machine.heap.new_str(module.map_or("", |module| &module.source))
}

/// `_describe_code(function)`: its first line as a frame, the names of its parameters, how many of them are
/// positional, positional-only and keyword-only, and CPython's `co_flags`.
fn describe_code(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let Some(Object::Function(function)) = machine.heap.object(args.exactly::<1>()?[0])? else {
        return Err(args.error("needs a function"));
    };
    let (routine, program) = (function.routine, machine.program().clone());
    let code = &program.routine(routine).code;
    machine.heap.charge(code.ops.len())?;
    let shape = code.parameters;
    let (star, stars) = (u32::from(shape.has_star_args), u32::from(shape.has_star_keywords));
    let is_generator = u32::from(code.ops.contains(&Op::MakeGenerator));
    let makes = |class: &str| u32::from(code.constants.contains(&Constant::Builtin(class.into())));
    let flags = 0x3
        | star << 2
        | stars << 3
        | is_generator << 5
        | makes("_Coroutine") << 7
        | makes("_AsyncGenerator") << 9;
    let names =
        code.locals.iter().take((shape.positional + shape.keyword_only + star + stars) as usize);
    let names: Vec<Value> =
        names.map(|it| machine.heap.new_str(it.as_str())).collect::<Result<_>>()?;
    let mut parts = vec![machine.describe_position(Position { routine, pc: 0 })?];
    parts.push(machine.heap.new_tuple(names)?);
    let numbers = [shape.positional, shape.positional_only, shape.keyword_only, flags];
    parts.extend(numbers.map(|number| Value::int(number.into())));
    machine.heap.new_tuple(parts)
}
