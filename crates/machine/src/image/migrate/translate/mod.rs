//! Copying a machine's objects, module state and frames into a machine of the new program.

mod arguments;
mod calls;
mod dataclasses;
mod first_values;
mod instances;
mod iterators;
mod module_state;

use std::cell::OnceCell;

use foldhash::{HashMap, HashSet};

use self::dataclasses::ChangedField;
pub use self::first_values::LibraryState;
use super::caches::cache_of;
use super::digests::Digests;
use super::keys;
use super::operands::routine_meaning;
use super::past::Past;
use super::rule::Rule;
use super::variables::{Keeping, first_captured};
use super::{Migration, Mismatch, NO_LIMITS, Programs, Result};
use crate::bytecode::{Code, Op};
use crate::heap::{
    Dict, Function, Generator, GeneratorState, Heap, Id, Maker, Object, Position, Region,
};
use crate::machine::Machine;
use crate::program::ModuleId;
use crate::stack::Frame;
use crate::value::{Unpacked, Value};

pub struct Translator<'a> {
    migration: &'a Migration,
    programs: &'a Programs,
    source: &'a Machine,
    target: Machine,
    /// What the old top levels left, and what the new ones leave.
    heaps: [&'a Heap; 2],
    /// The digests of those.
    built: [Digests<'a>; 2],
    /// The digests of the source's values.
    held: Digests<'a>,
    /// The target's object for each of the source's that has been met.
    objects: HashMap<Id, Id>,
    /// Those whose contents have yet to be copied.
    waiting: Vec<(Id, Id)>,
    /// The source's dicts that are to be emptied.
    caches: HashSet<Id>,
    /// The target's dicts and sets.
    tables: Vec<Value>,
    past: OnceCell<Past>,
    /// By the old class.
    changed_fields: HashMap<Value, Vec<ChangedField>>,
}

impl<'a> Translator<'a> {
    pub fn new(
        migration: &'a Migration,
        source: &'a Machine,
        heaps: [&'a Heap; 2],
    ) -> Result<Translator<'a>> {
        let programs = &migration.programs;
        let target = Machine::new(programs.new.clone(), NO_LIMITS);
        let digests = |heaps| migration.digests(heaps);
        let (built, [held, _]) = (digests(heaps), digests([&source.heap, heaps[1]]));
        let (objects, waiting, caches, tables, past) = Default::default();
        let mut translator = Translator {
            migration,
            programs,
            source,
            target,
            heaps,
            built,
            held,
            objects,
            waiting,
            caches,
            tables,
            past,
            changed_fields: HashMap::default(),
        };
        translator.module_state()?;
        Ok(translator)
    }

    pub fn check_edits(&self) -> Result<()> {
        let Translator { migration, source: agent, heaps, .. } = *self;
        if migration.keeps_values {
            return Ok(());
        }
        Rule { migration, agent, past: self.past(), heaps }.check()
    }

    fn past(&self) -> &Past {
        self.past.get_or_init(|| Past::of(self.source))
    }

    pub fn value(&mut self, value: Value) -> Result<Value> {
        self.check_not_replaced(value)?;
        self.spent_value(value)
    }

    /// For one that the agent will not call again.
    fn spent_value(&mut self, value: Value) -> Result<Value> {
        let id = match value.unpack() {
            Unpacked::Object(id) => id,
            Unpacked::Module(module) => return self.module(module).map(Value::module),
            Unpacked::Int(number) => {
                return Ok(self.migration.ids.get(&number).map_or(value, |id| Value::int(*id)));
            }
            _ => return Ok(value),
        };
        self.migration.counterparts.check_may_be_held(self.programs, id)?;
        if let Some(known) = self.known(id) {
            return Ok(Value::object(known));
        }
        let copy = self.target.heap.allocate(Object::Cell(Value::NONE))?;
        self.objects.extend(copy.as_object().map(|copy| (id, copy)));
        self.waiting.extend(copy.as_object().map(|copy| (id, copy)));
        Ok(copy)
    }

    fn known(&self, id: Id) -> Option<Id> {
        self.objects.get(&id).copied().or_else(|| self.migration.counterparts.get(id))
    }

    fn module(&self, module: ModuleId) -> Result<ModuleId> {
        let name = &self.programs.old.module(module).name;
        let missing = || {
            Mismatch(format!("it holds the module `{name}`, which the new code does not import"))
        };
        self.programs.module(module).ok_or_else(missing)
    }

    /// A top level that the agent itself has run is not run again, so it must not have changed.
    fn check_late_imports(&self) -> Result<()> {
        let Programs { old, new } = self.programs;
        let built = Machine::new(old.clone(), NO_LIMITS);
        let is_late = |it: &ModuleId| self.source.has_started(*it) && !built.has_started(*it);
        for was in (0..old.modules.len() as u32).map(ModuleId).filter(is_late) {
            let is = self.module(was)?;
            if self.target.has_started(is)
                || routine_meaning(old, old.module(was).top_level)
                    != routine_meaning(new, new.module(is).top_level)
            {
                return Err(Mismatch(format!(
                    "it has imported `{}` inside a function, and the new code changes that top level, or runs it sooner",
                    old.module(was).name
                )));
            }
        }
        Ok(())
    }

    pub fn frames(&mut self) -> Result<()> {
        let Machine { frames, stack, is_waiting, .. } = self.source;
        self.target.is_waiting = *is_waiting;
        for (index, frame) in frames.iter().enumerate() {
            let end = frames.get(index + 1).map_or(stack.len(), |next| next.base as usize - 1);
            let anchor = self.spent_value(stack[frame.base as usize - 1])?;
            let (Position { routine, pc }, slots) =
                self.frame(frame.position(), &stack[frame.base as usize..end])?;
            let caller = frames[..index].last();
            self.check_call(caller, frame)?;
            self.check_arguments(
                frame.position(),
                &stack[frame.base as usize..end],
                caller.zip(Some(frame)),
            )?;
            self.target.stack.push(anchor);
            self.target.frames.push(Frame {
                routine,
                pc,
                base: self.target.stack.len() as u32,
                ..*frame
            });
            self.target.stack.extend(slots);
        }
        Ok(())
    }

    fn frame(&mut self, at: Position, slots: &[Value]) -> Result<(Position, Vec<Value>)> {
        self.relocate(at, slots).map_err(|mismatch| self.programs.in_frame(at, mismatch))
    }

    fn relocate(&mut self, at: Position, slots: &[Value]) -> Result<(Position, Vec<Value>)> {
        let (relocation, mut new) = (self.migration.relocation(at)?, Vec::new());
        let code = &self.programs.old.routine(at.routine).code;
        if code.parameters.positional > 0 {
            self.check_method(Some(at.routine), self.contents(slots[0]))?;
        }
        for variable in &relocation.variables.0 {
            let (held, may_be_cell) =
                variable.source.map_or((Value::UNBOUND, false), |it| (slots[it.0], it.1));
            let (contents, is_cell) = match self.source.heap.peek(held) {
                Some(Object::Cell(contents)) if may_be_cell => (*contents, true),
                _ => (held, false),
            };
            if contents.is_unbound() && variable.must_be_bound {
                let name = &variable.name;
                return Err(Mismatch(format!(
                    "the new code could read `{name}` before it assigns it"
                )));
            }
            new.push(match variable.keeping {
                Keeping::Plain if !variable.is_live => self.spent_value(contents)?,
                Keeping::Plain => self.value(contents)?,
                _ if is_cell => self.value(held)?,
                Keeping::InCellIfBound if held.is_unbound() => held,
                Keeping::InCell | Keeping::InCellIfBound => {
                    let cell = Object::Cell(self.value(held)?);
                    self.target.heap.allocate(cell)?
                }
            });
        }
        let operands = &slots[code.locals.len()..];
        // A method that is yet to be called lies beneath its receiver.
        for pair in operands.windows(2) {
            self.check_method(self.routine_of(pair[0]), pair[1])?;
        }
        let mut kept = operands.iter().zip(&relocation.is_kept).filter(|(_, is_kept)| **is_kept);
        for fixed in &relocation.operands {
            let copied = || kept.next().map(|(operand, _)| self.value(*operand));
            new.extend(fixed.map(Ok).or_else(copied).transpose()?);
        }
        for own in operands.iter().skip(relocation.is_kept.len()) {
            new.push(self.value(*own)?);
        }
        Ok((relocation.to, new))
    }

    /// The value of the variable whose slot holds this.
    fn contents(&self, slot: Value) -> Value {
        if let Some(Object::Cell(it)) = self.source.heap.peek(slot) { *it } else { slot }
    }

    /// Copies all that the translated values lead to.
    pub fn copy_objects(&mut self) -> Result<()> {
        while let Some((id, copy)) = self.waiting.pop() {
            let object = self.object(id)?;
            if matches!(object, Object::Dict(_) | Object::Set(_) | Object::FrozenSet(_)) {
                self.tables.push(Value::object(copy));
            }
            *self.target.heap.get_mut(copy)? = object;
        }
        Ok(())
    }

    /// `kept` is a translated value that no frame holds.
    pub fn finish(mut self, kept: Value) -> Result<Machine> {
        self.identities();
        self.target.heap.forget_classes();
        keys::rehash(&mut self.target, self.tables, kept)?;
        Ok(self.target)
    }

    fn object(&mut self, id: Id) -> Result<Object> {
        let heap = &self.source.heap;
        let mut object = heap.get_or_tombstone(id)?.clone();
        self.caches.extend(cache_of(heap, id));
        let is_id =
            |key: Value| key.as_int().is_some_and(|it| self.migration.ids.contains_key(&it));
        match &mut object {
            Object::Dict(cache) if self.caches.contains(&id) => *cache = Dict::default(),
            // A set of integers keeps each at a position that comes from its value.
            Object::Set(set) | Object::FrozenSet(set) if set.keys().any(is_id) => {
                *set = keys::in_place(set)
            }
            Object::Instance(instance) => return self.instance(id, instance).map(Object::Instance),
            Object::Iterator(iterator) => {
                if let Some(corrected) = self.corrected_iterator(iterator)? {
                    return Ok(Object::Iterator(corrected));
                }
            }
            Object::Generator(generator) => return self.generator(generator).map(|()| object),
            Object::Function(function) => self.function(function)?,
            Object::Method { function, receiver } => {
                self.check_method(self.routine_of(*function), *receiver)?
            }
            Object::Exception(exception) => {
                exception.traceback =
                    exception.traceback.iter().filter_map(|at| self.line(*at)).collect();
            }
            Object::Class(class) => self.class(id, class)?,
            Object::WideRange(bounds) => {
                for bound in bounds {
                    *bound = self.value(*bound)?;
                }
            }
            _ => {}
        }
        let mut outcome = Ok(());
        object.for_each_value_mut(|value| match self.value(*value) {
            Ok(new) => *value = new,
            Err(mismatch) => outcome = Err(mismatch),
        });
        outcome.map(|()| object)
    }

    /// A closure gets its new code, and keeps its cells and its defaults.
    fn function(&self, function: &mut Function) -> Result<()> {
        let was = &self.programs.old.routine(function.routine).code;
        let has_other_defaults = self.migration.names.changed_defaults.contains(&function.routine);
        function.routine = self.migration.routines.require(self.programs, function.routine)?;
        let is = &self.programs.new.routine(function.routine).code;
        let mismatch = |change: &str| {
            Mismatch(format!("it holds the function `{}`, {change}", was.qualified_name))
        };
        if (was.parameters, parameter_names(was)) != (is.parameters, parameter_names(is)) {
            return Err(mismatch("whose parameters have changed"));
        }
        if has_other_defaults {
            return Err(mismatch("whose defaults have changed since it was defined"));
        }
        let cell = |name: &String| {
            let position = was.locals[first_captured(was)..].iter().position(|it| it == name);
            let cell = position.and_then(|position| function.cells.get(position).copied());
            cell.ok_or_else(|| mismatch(&format!("which was made without the variable `{name}`")))
        };
        function.cells = is.locals[first_captured(is)..].iter().map(cell).collect::<Result<_>>()?;
        Ok(())
    }

    fn generator(&mut self, generator: &mut Generator) -> Result<()> {
        let Generator { routine, pc, slots, state } = generator;
        if matches!(state, GeneratorState::Created | GeneratorState::Suspended) {
            let at = Position { routine: *routine, pc: *pc };
            let moved = self.frame(at, slots)?;
            self.check_generator(at)?;
            self.check_arguments(at, slots, None)?;
            (Position { routine: *routine, pc: *pc }, *slots) = moved;
        } else {
            *routine = self.migration.routines.require(self.programs, *routine)?;
            let ops = &self.programs.new.routine(*routine).code.ops;
            *pc = ops.iter().position(|op| *op == Op::MakeGenerator).unwrap_or(0) as u32;
        }
        Ok(())
    }

    /// For a traceback: a position on the line of the new function that has the same text.
    fn line(&self, at: Position) -> Option<Position> {
        let (Programs { old, new }, routine) =
            (self.programs, self.migration.routines.get(at.routine)?);
        let line = *old.routine(at.routine).code.lines.get(at.pc as usize)?;
        let text =
            old.module_of(at.routine).source.lines().nth((line as usize).checked_sub(1)?)?.trim();
        let mut same =
            (1..).zip(new.module_of(routine).source.lines()).filter(|(_, it)| it.trim() == text);
        let pc = same.find_map(|(line, _)| {
            new.routine(routine).code.lines.iter().position(|it| *it == line)
        })?;
        Some(Position { routine, pc: pc as u32 })
    }

    fn identities(&mut self) {
        let was = self.source.heap.identities.borrow();
        let mut is = self.target.heap.identities.take();
        (is.last_id, is.generators.dropped) =
            (was.last_id, was.generators.dropped.and_then(|at| self.line(at)));
        (is.versions.forks, is.versions.stamped) =
            (was.versions.forks.clone(), was.versions.stamped.clone());
        for (id, &copy) in self
            .objects
            .iter()
            .filter(|(id, copy)| ![id.region(), copy.region()].contains(&Region::Frozen))
        {
            is.of_objects.extend(was.of_objects.get(id).map(|identity| (copy, *identity)));
            is.originals
                .extend(was.originals.get(id).and_then(|it| Some((copy, self.known(*it)?))));
            was.generators.all().get(id).inspect(|watch| is.generators.insert(copy, **watch));
            let named = was.names.get(id).copied().and_then(|mut named| {
                match &mut named.name.maker {
                    Maker::Agent => {}
                    Maker::Module(module) => *module = self.programs.module(ModuleId(*module))?.0,
                    Maker::Build => {
                        let original = Id::frozen(named.name.number as usize);
                        named.name.number =
                            self.migration.counterparts.get(original)?.index() as u64;
                    }
                }
                Some((copy, named))
            });
            is.names.extend(named);
            self.target
                .heap
                .marked_to_move
                .extend(self.source.heap.marked_to_move.get(id).map(|_| copy));
        }
        self.target.heap.identities.replace(is);
    }
}

fn parameter_names(code: &Code) -> &[String] {
    &code.locals[..(code.parameters.positional + code.parameters.keyword_only) as usize]
}
