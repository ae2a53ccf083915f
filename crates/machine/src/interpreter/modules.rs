//! Modules as objects, and the natives behind `import`. The rest is in `imports.py`.
//!
//! A module has a slot for each global that its own code names. Any others, which `import *` or another
//! module gave it, are in a dict in the slot [`OTHER_GLOBALS`].
//!
//! Globals are listed in the order of their slots, and then in that of the dict. So once a global has been bound
//! out of that order, the dict also gets the names of all those that are bound from then on.

use super::attribute::Found;
use crate::bytecode::{Constant, OTHER_GLOBALS, Origin};
use crate::cpython::cpython_module_lacks;
use crate::error::{Cause, Result, unsupported};
use crate::heap::{Function, Object};
use crate::library::shortcut::Known;
use crate::library::{Args, Native};
use crate::machine::{Machine, Stop};
use crate::program::{ModuleId, RoutineId};
use crate::stack::FRAMES_MAX;
use crate::value::{Unpacked, Value};

pub const NATIVES: &[Native] = &[
    Native::function("_find_module", |machine, args| {
        let [name] = args.exactly()?;
        let name = machine.heap.str(&name)?;
        machine.heap.charge_bytes(name.len())?;
        Ok(machine.program().module_named(name).map_or(Value::NONE, Value::module))
    }),
    Native::function("_main_module", |machine, _| {
        Ok(Value::module(machine.program().main_module()))
    }),
    Native::function("_is_building", |machine, _| Ok(Value::bool(machine.at_top_level()))),
    Native::function("_request_module", |machine, args| {
        let [name] = args.exactly()?;
        if !machine.at_top_level() {
            return Err(args.error("is only for a build"));
        }
        Err(Cause::Stop(Stop::Import(machine.heap.str(&name)?.to_owned())).into())
    }),
    Native::function("_has_started", |machine, args| {
        Ok(Value::bool(machine.has_started(module(args, args.exactly::<1>()?[0])?)))
    }),
    Native::function("_is_standard", |machine, args| {
        let module = module(args, args.exactly::<1>()?[0])?;
        Ok(Value::bool(machine.program().module(module).origin != Origin::Program))
    }),
    Native::function("_is_own", |machine, args| {
        let module = module(args, args.exactly::<1>()?[0])?;
        Ok(Value::bool(machine.program().module(module).is_own))
    }),
    Native::function("_is_called_by_own_code", |machine, _| {
        let program = machine.program();
        let frames = machine.frames.iter().rev().take(GO_BETWEEN_FRAMES_MAX);
        let mut modules = frames.map(|it| program.module_of(it.routine));
        let caller = modules.find(|it| !GO_BETWEENS.contains(&it.name.as_str()));
        Ok(Value::bool(caller.is_some_and(|it| it.is_own)))
    }),
    Native::function("_read_recursion_limit", |machine, _| {
        // The frames may have to be counted again.
        machine.heap.charge(machine.frames.len() / super::price::FRAMES_PER_FUEL)?;
        machine.read_recursion_limit();
        Ok(Value::NONE)
    }),
    Native::function("_check_recursion_limit", |machine, _| {
        machine.check_recursion_limit().map(|()| Value::NONE)
    }),
    Native::function("_module_name", |machine, args| {
        let module = module(args, args.exactly::<1>()?[0])?;
        machine.heap.new_str(machine.program().module(module).name.clone())
    }),
    Native::function("_cpython_lacks", |machine, args| {
        let [module, name] = args.exactly()?;
        let (module, name) = (machine.heap.str(&module)?, machine.heap.str(&name)?);
        machine.heap.charge_bytes(module.len() + name.len())?;
        Ok(Value::bool(cpython_module_lacks(module, name)))
    }),
    Native::function("_top_level", top_level),
    Native::function("_module_global", |machine, args| {
        let [owner, name] = args.exactly()?;
        let found = machine.global_by_name(module(args, owner)?, machine.heap.str(&name)?)?;
        Ok(found.unwrap_or(Value::EXHAUSTED))
    }),
    Native::function("_module_names", module_names),
];

/// How deeply data can be nested in `repr`, comparison and JSON.
const DATA_DEPTH_MAX: usize = 1000;

/// These stand between a program and a weak reference or a file that it uses, with no more than so many frames.
const GO_BETWEENS: [&str; 6] =
    ["builtins", "_weakref", "weakref", "_weakrefset", "_collections_abc", "linecache"];
const GO_BETWEEN_FRAMES_MAX: usize = 12;

/// CPython gives these to every module.
const LOADER_ATTRIBUTES: [&str; 3] = ["__loader__", "__cached__", "__builtins__"];

/// Whether the module lacks this name, but `_listed_value` has CPython's value, or a stand-in that no filter by kind tells from that.
fn is_only_listed(module: &str, name: &str) -> bool {
    matches!(
        (module, name),
        (_, "__loader__" | "__cached__")
            | ("itertools", "_grouper" | "_tee" | "_tee_dataobject")
            | (
                "builtins",
                "False" | "None" | "True" | "__debug__" | "copyright" | "credits" | "license"
            )
    )
}

impl Machine {
    /// A top level begins by setting `__name__`.
    pub(crate) fn has_started(&self, module: ModuleId) -> bool {
        matches!(self.global_by_name(module, "__name__"), Ok(Some(_)))
    }

    pub(crate) fn global_by_name(&self, module: ModuleId, name: &str) -> Result<Option<Value>> {
        let linked = self.program().module(module);
        self.heap.charge_bytes(name.len())?;
        match (linked.globals.get(name), self.other_globals(module)) {
            _ if name == OTHER_GLOBALS => Ok(None),
            (Some(slot), _) => Ok(Some(self.heap.global(*slot)).filter(|it| !it.is_unbound())),
            (None, Some(others)) => self.heap.lookup_str(self.heap.dict(others)?, name),
            (None, None) => Ok(None),
        }
    }

    /// For a global that a module lacks. CPython's might have it, if the top level left with an inner agent, or
    /// could not make its value.
    pub(super) fn check_not_half_imported(&self, id: ModuleId, name: &str) -> Result<()> {
        if let Some(withheld) = self.program().global(ModuleId::PRELUDE, "_withheld")
            && let Some(names) = self.heap.lookup(self.heap.dict(withheld)?, Value::module(id))?
            && self.heap.lookup_str(self.heap.dict(names)?, name)?.is_some()
        {
            return Err(unsupported(format!("`{name}`, a string with a lone surrogate,")));
        }
        if let Some(halves) = self.program().global(ModuleId::PRELUDE, "_half_imported")
            && self.heap.lookup(self.heap.dict(halves)?, Value::module(id))?.is_some()
        {
            let module = &self.program().module(id).name;
            return Err(unsupported(format!(
                "`{module}.{name}`, after an inner agent hopped away in that module's top level,"
            )));
        }
        Ok(())
    }

    fn other_globals(&self, module: ModuleId) -> Option<Value> {
        let slot = self.program().module(module).globals.get(OTHER_GLOBALS)?;
        Some(self.heap.global(*slot)).filter(|it| !it.is_unbound())
    }

    /// The `__name__` of a module, which its own code may have changed.
    pub(crate) fn name_of_module(&mut self, module: ModuleId) -> Result<Value> {
        match self.global_by_name(module, "__name__")? {
            Some(name) => Ok(name),
            None => self.heap.new_str(self.program().module(module).name.clone()),
        }
    }

    pub(super) fn module_attribute(&mut self, id: ModuleId, name: &str) -> Result<Found> {
        let object = Value::module(id);
        let found = match id {
            ModuleId::PRELUDE if name == "__build_class__" => Some(self.helper("_build_class")?),
            ModuleId::PRELUDE if !name.starts_with("__") || name == "__import__" => {
                self.program().public_builtin(name)
            }
            _ => self.global_by_name(id, name)?,
        };
        if let Some(value) = found {
            return Ok(Found::Value(value));
        }
        if name == "__spec__" {
            return Ok(Found::Computed {
                function: self.helper("_spec_of")?,
                arguments: vec![object],
            });
        }
        if name == "__dict__" {
            return Ok(Found::Computed {
                function: self.helper("_Globals")?,
                arguments: vec![object],
            });
        }
        if name == "__class__" {
            return self.builtin_attribute(object, name);
        }
        let module = self.program().module(id);
        // A module that was imported early for a function is not among its package's globals.
        if let Some(inner) = self.program().module_named(&format!("{}.{name}", module.name))
            && let Some(early) = self.program().global(ModuleId::PRELUDE, "_imported_early")
            && self.heap.lookup(self.heap.dict(early)?, Value::module(inner))?.is_some()
        {
            return Ok(Found::Value(Value::module(inner)));
        }
        // `dir` lists these, so a loop over its names must get past them.
        if is_only_listed(&module.name, name)
            && self.program().is_built_after_0_4()
            && module.origin != Origin::Program
            && crate::cpython::members_of_module(&module.name).split(' ').any(|it| it == name)
        {
            let arguments = vec![object, self.heap.new_str(name)?];
            return Ok(Found::Computed { function: self.helper("_listed_value")?, arguments });
        }
        if let Some(function) = self.global_by_name(id, "__getattr__")? {
            return Ok(Found::Computed { function, arguments: vec![self.heap.new_str(name)?] });
        }
        if !name.starts_with("__") || name == "__all__" {
            self.check_not_half_imported(id, name)?;
        }
        if module.name == "sys" {
            self.check_stream_is_not_lent(id, name)?;
        }
        let may_be_a_gap = module.origin == Origin::Library
            && !matches!(name, "__path__" | "__warningregistry__" | "__wrapped__")
            // CPython's own modules try for what a private module may lack.
            && !module.name.starts_with('_')
            && !cpython_module_lacks(&module.name, name);
        if may_be_a_gap || LOADER_ATTRIBUTES.contains(&name) {
            return Err(unsupported(format!("`{}.{name}`", module.name)));
        }
        self.builtin_attribute(object, name)
    }

    /// `module.name = value`, or with `None`, `del module.name`.
    pub(super) fn change_global(
        &mut self,
        id: ModuleId,
        name: Value,
        value: Option<Value>,
    ) -> Result<()> {
        let (module, text) = (self.heap.program().module(id), self.heap.str(&name)?);
        // Programs redirect `sys.stdout`. In the rest of our own library, native code would ignore a change.
        let is_open =
            module.origin != Origin::Library || module.name == "sys" || self.is_in_library();
        if !is_open || matches!(text, OTHER_GLOBALS | "__class__" | "__dict__") {
            return Err(unsupported(format!("changing `{}.{text}`", module.name)));
        }
        if value.is_none() && self.global_by_name(id, text)?.is_none() {
            return Err(self.no_attribute(Value::module(id), name));
        }
        if let Some(&slot) = module.globals.get(text) {
            if module.name == "sys" && matches!(text, "stdout" | "stderr") {
                // An id that is given before a hop is the same on both sides, which `join` relies on.
                value
                    .and_then(Value::as_object)
                    .into_iter()
                    .for_each(|it| _ = self.heap.identity(it));
                self.count_assignment(id, name)?;
            }
            return self.set_global(slot, value.unwrap_or(Value::UNBOUND)).map(drop);
        }
        let slot = module.globals.get(OTHER_GLOBALS).copied();
        let Some(slot) = slot.filter(|_| !self.binds_builtin(id, text)) else {
            return Err(unsupported(format!("adding the global `{}.{text}`", module.name)));
        };
        let others = self.dict_in_global(slot)?;
        self.change_entry(Value::module(id), others, name, value)
    }

    fn dict_in_global(&mut self, slot: u32) -> Result<Value> {
        if self.heap.global(slot).is_unbound() {
            *self.heap.global_mut(slot)? = self.heap.new_dict()?;
        }
        Ok(self.heap.global(slot))
    }

    /// Binds or unbinds a global, and returns what it held.
    pub(super) fn set_global(&mut self, slot: u32, value: Value) -> Result<Value> {
        if self.heap.global(slot).is_unbound() != value.is_unbound() {
            self.keep_order_of_globals(slot, !value.is_unbound())?;
        }
        Ok(std::mem::replace(self.heap.global_mut(slot)?, value))
    }

    fn keep_order_of_globals(&mut self, slot: u32, is_bound: bool) -> Result<()> {
        let program = self.program().clone();
        let module =
            program.modules.get(program.modules.partition_point(|it| it.slots.end <= slot));
        let module = module.filter(|it| it.origin == Origin::Program);
        let Some(&last) = module.and_then(|it| it.globals.get(OTHER_GLOBALS)) else {
            return Ok(());
        };
        if self.heap.global(last).is_unbound() {
            self.heap.charge_bytes(last.saturating_sub(slot) as usize)?;
            if !is_bound || (slot..last).all(|later| self.heap.global(later).is_unbound()) {
                return Ok(());
            }
        }
        let others = self.dict_in_global(last)?;
        let name = self.heap.new_str(program.global_names[slot as usize].as_str())?;
        match is_bound {
            true => self.heap.insert(others, name, Value::NONE).map(drop),
            false => self.heap.remove(others, name).map(drop),
        }
    }

    /// Whether the compiler took this name for a builtin in the module, whose code would then ignore a global.
    fn binds_builtin(&self, id: ModuleId, name: &str) -> bool {
        let program = self.program();
        if program.public_builtin(name).is_none() || program.module(id).shadows_builtins {
            return false;
        }
        let routines = program.routines[program.module(id).top_level.0 as usize..].iter();
        let codes =
            routines.take_while(|routine| routine.module == id).map(|routine| &routine.code);
        let mut constants = codes.flat_map(|code| &code.constants);
        constants.any(|it| {
            self.heap.charge(1).is_err() || matches!(it, Constant::Builtin(it) if it == name)
        })
    }

    fn recursion_limit(&self) -> Option<usize> {
        Some(self.heap.known(Known::RecursionLimit)?.as_int()? as usize)
    }

    /// Only a limit that the program has set counts. An older library shows that only if it is below the default.
    /// An agent that has set one there, and has then taken new code, has the limit without the flag.
    pub(crate) fn read_recursion_limit(&mut self) {
        let is_set = |limit: &usize| {
            *limit < DATA_DEPTH_MAX
                || self
                    .heap
                    .known(Known::IsRecursionLimitSet)
                    .is_some_and(|it| it == Value::TRUE || *limit > DATA_DEPTH_MAX)
        };
        let frames_max =
            self.recursion_limit().filter(is_set).map_or(FRAMES_MAX, |it| it.min(FRAMES_MAX));
        if std::mem::replace(&mut self.frames_max, frames_max) != frames_max {
            self.own_frames.get_mut().clear();
        }
    }

    /// For a stack that has `frames_max` frames. Those of the library, which CPython may not have, do not count.
    #[cold]
    pub(super) fn is_too_deep(&self) -> Result<bool> {
        if self.frames.len() >= FRAMES_MAX {
            return Ok(true);
        }
        // Each call from this height on comes here, so the counts for the lower heights still hold.
        let mut counts = self.own_frames.borrow_mut();
        counts.truncate(self.frames.len() - self.frames_max);
        if self.frames.len() == self.frames_max {
            self.heap.charge(self.frames.len() / super::price::FRAMES_PER_FUEL)?;
        }
        for height in self.frames_max + counts.len()..=self.frames.len() {
            let (below, first) = counts.last().map_or((0, 0), |it| (*it, height - 1));
            counts.push(below + self.count_own_frames(first..height));
        }
        Ok(counts.last().is_some_and(|it| *it >= self.frames_max))
    }

    fn count_own_frames(&self, among: std::ops::Range<usize>) -> usize {
        let origins =
            self.frames[among].iter().map(|it| self.program().module_of(it.routine).origin);
        origins.filter(|it| *it == Origin::Program).count()
    }

    /// For when a `RecursionError` is due. CPython would not raise it yet if the program has asked for more depth.
    pub(super) fn check_recursion_limit(&self) -> Result<()> {
        let is_full = self.frames.len() + 1 >= FRAMES_MAX
            || self.count_own_frames(0..self.frames.len()) + 1 >= self.frames_max;
        let frames = if is_full { self.frames_max } else { 0 };
        let reached = frames.max(DATA_DEPTH_MAX);
        match self.recursion_limit() {
            Some(asked) if asked > reached => Err(unsupported(format!(
                "recursion as deep as `sys.setrecursionlimit({asked})` allows"
            ))),
            _ => Ok(()),
        }
    }

    /// `sys.stdout`, if the program has replaced it.
    pub(crate) fn redirected_output(&self) -> Result<Option<Value>> {
        let Some(sys) = self.program().module_named("sys") else { return Ok(None) };
        let original = self.global_by_name(sys, "__stdout__")?;
        let Some(stream) = self.global_by_name(sys, "stdout")? else {
            return self.check_stream_is_not_lent(sys, "stdout").map(|()| None);
        };
        Ok(original.is_some_and(|it| it != stream).then_some(stream))
    }

    /// For a global that `sys` lacks.
    fn check_stream_is_not_lent(&self, sys: ModuleId, name: &str) -> Result<()> {
        if self.global_by_name(sys, &format!("_lent_{name}"))?.is_some_and(|it| !it.is_none()) {
            return Err(unsupported(format!(
                "using `sys.{name}` before joining the inner agent that has hopped away with it"
            )));
        }
        Ok(())
    }

    pub(super) fn module_of_routine(&mut self, routine: RoutineId) -> Result<Value> {
        self.name_of_module(self.program().routine(routine).module)
    }
}

fn module(args: Args<'_>, value: Value) -> Result<ModuleId> {
    match value.unpack() {
        Unpacked::Module(module) => Ok(module),
        _ => Err(args.error("needs a module")),
    }
}

/// `_top_level(module)`: a function that runs the module's top level.
fn top_level(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let routine = machine.program().module(module(args, args.exactly::<1>()?[0])?).top_level;
    let (defaults, keyword_defaults, attributes) = (Value::NONE, Value::NONE, Value::NONE);
    let function = Function { routine, defaults, keyword_defaults, cells: [].into(), attributes };
    machine.heap.allocate(Object::Function(Box::new(function)))
}

/// `_module_names(module)`: a list of the names of its bound globals.
fn module_names(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let id = module(args, args.exactly::<1>()?[0])?;
    let (program, mut names) = (machine.program().clone(), Vec::new());
    machine.heap.charge(program.module(id).slots.len())?;
    let (others, heap) = (machine.other_globals(id), &mut machine.heap);
    for slot in program.module(id).slots.clone() {
        let name = program.global_names[slot as usize].as_str();
        let listed = others.map(|it| heap.lookup_str(heap.dict(it)?, name)).transpose()?.flatten();
        if name != OTHER_GLOBALS && !heap.global(slot).is_unbound() && listed.is_none() {
            names.push(heap.new_str(name)?);
        }
    }
    if let Some(others) = others {
        names.extend(machine.heap.dict(others)?.keys());
    }
    machine.heap.new_list(names)
}
