//! A linked program: the code and frozen values of all its modules, ready to run and shared by all
//! its agents.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;

use crate::bytecode::{CAUGHT, Code, Constant, Op, Origin, Parameters, Unit, verify};
use crate::heap::{Changed, Complex, Heap, Id, Object, Region};
use crate::interpreter::{Registers, plain_arity};
use crate::library::shortcut::{Known, Shortcut, shortcut};
use crate::library::{self, is_public};
use crate::module::Provenance;
use crate::value::Value;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ModuleId(pub u32);

impl ModuleId {
    pub const PRELUDE: ModuleId = ModuleId(0);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RoutineId(pub u32);

// Every step on every thread changes the counts of the `Arc` that holds a program. The alignment keeps
// the fields, which the interpreter reads all the time, out of the cache line of those counts.
#[derive(Default)]
#[repr(align(128))]
pub struct Program {
    /// The first is the prelude.
    pub(crate) modules: Vec<LinkedModule>,
    modules_by_name: HashMap<String, ModuleId>,
    pub(crate) main: ModuleId,
    pub(crate) routines: Vec<Routine>,
    pub(crate) globals: Vec<Value>,
    pub(crate) global_names: Vec<String>,
    /// For each global, the builtin of its name, if there is one. An unbound global falls back on it.
    pub(crate) fallbacks: Vec<Value>,
    /// The slot of each, if its module is there.
    pub(crate) known: Vec<Option<u32>>,
    pub(crate) objects: Vec<Object>,
    /// The ids that frozen objects were given while their top levels ran.
    pub(crate) ids: HashMap<Id, u64>,
    /// Each frozen object that other frozen data holds, with that holder, in order. A message makes it when it needs it.
    pub(crate) holders: OnceLock<Box<[(Id, Id)]>>,
    /// The frozen generators that have cleanups. The first agent that ends lists them.
    pub(crate) frozen_generators: OnceLock<Box<[Id]>>,
    /// The same for the streams that the top levels left open.
    pub(crate) frozen_streams: OnceLock<Box<[Id]>>,
    /// What holds each frozen object on a shortest path from a global. The first agent that needs them finds them.
    pub(crate) first_holders: OnceLock<Box<[Option<Changed>]>>,
    /// For each module, if an earlier release has built the program. The first agent that waits finds them.
    pub(crate) unmarked_cleanups: OnceLock<Box<[crate::agent::CleanupLines]>>,
    /// Likewise, the functions that only its cleanups lead to.
    pub(crate) only_for_cleanups: OnceLock<std::collections::BTreeSet<RoutineId>>,
    /// Whether any generator of the program's has [`Code::cleanups`].
    pub(crate) has_cleanups: bool,
    /// Whether its own code, or a package's, can get a `memoryview`.
    pub(crate) names_views: bool,
    /// Whether that code can read the flags of a decimal context.
    pub(crate) names_flags: bool,
    /// Whether one of its packages defines a `__del__`.
    pub(crate) has_finalizers: bool,
    /// Whether it can get the handle of `main`.
    pub(crate) names_me: bool,
    /// Long string constants are shared, so that equal names usually have equal bits.
    interned: HashMap<String, Value>,
    source_hash: OnceLock<[u8; 32]>,
    pub(crate) source_and_data_hash: OnceLock<[u8; 32]>,
    pub(crate) hashes_with_less_data: OnceLock<Vec<[u8; 32]>>,
    pub(crate) provenance: Provenance,
    pub(crate) serial: Serial,
    /// Offsets into frozen strings, which all its agents share. See `library/text/offset.rs`.
    pub(crate) milestones: std::sync::Mutex<HashMap<Id, Vec<usize>>>,
}

/// Tells one program in this process from every other, for the sake of caches.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Serial(u64);

impl Default for Serial {
    fn default() -> Serial {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        Serial(NEXT.fetch_add(1, Ordering::Relaxed))
    }
}

pub struct LinkedModule {
    pub name: String,
    pub file: String,
    pub source: String,
    pub origin: Origin,
    pub is_own: bool,
    pub shadows_builtins: bool,
    /// Indices into the program's globals.
    pub slots: Range<u32>,
    /// The same by name.
    pub globals: HashMap<String, u32>,
    pub top_level: RoutineId,
}

/// A [`Code`] whose globals, imports and functions are numbered across the whole program.
pub struct Routine {
    pub module: ModuleId,
    pub code: Code,
    pub constants: Vec<Value>,
    /// How many operands there are before each op, or `None` if nothing leads to it.
    pub depths: Vec<Option<u32>>,
    registers: OnceLock<Registers>,
    /// Whether only the general path may end its frames.
    pub returns_slowly: bool,
    pub plain_arity: usize,
    /// The name of each parameter but `*args` and `**kwargs`. It is unbound if no short keyword gives it.
    pub keywords: Box<[Value]>,
    pub shortcut: Option<Shortcut>,
    is_builtin: bool,
    binds: bool,
}

impl Routine {
    /// The exceptions that a frame has caught must learn of its views when it ends, and the fast tier would not tell them.
    fn return_slowly_if_it_catches(&mut self) {
        self.returns_slowly = self.code.locals.iter().any(|name| name == CAUGHT);
    }

    #[inline(always)]
    pub(crate) fn registers(&self) -> &Registers {
        self.registers.get_or_init(|| Registers::of(self))
    }

    /// Runs [`Op::Shortcut`] in a frame that has these slots.
    #[inline]
    pub(crate) fn try_shortcut(&self, heap: &mut Heap, slots: &[Value]) -> Option<Value> {
        let Parameters { has_star_args, has_star_keywords, .. } = self.code.parameters;
        let count =
            self.keywords.len() + usize::from(has_star_args) + usize::from(has_star_keywords);
        self.shortcut?(heap, slots.get(..count)?)
    }

    /// The op at `pc`, and how many locals and operands a frame has before it; or `None` if no frame
    /// can be there.
    pub(crate) fn slots_before(&self, pc: u32) -> Option<(Op, usize)> {
        let depth = (*self.depths.get(pc as usize)?)?;
        Some((*self.code.ops.get(pc as usize)?, self.code.locals.len() + depth as usize))
    }
}

impl Program {
    #[inline]
    pub(crate) fn routine(&self, id: RoutineId) -> &Routine {
        &self.routines[id.0 as usize]
    }

    pub(crate) fn module(&self, id: ModuleId) -> &LinkedModule {
        &self.modules[id.0 as usize]
    }

    pub(crate) fn module_of(&self, routine: RoutineId) -> &LinkedModule {
        self.module(self.routine(routine).module)
    }

    pub(crate) fn main_module(&self) -> ModuleId {
        self.main
    }

    pub(crate) fn module_named(&self, name: &str) -> Option<ModuleId> {
        self.modules_by_name.get(name).copied()
    }

    /// A bound global of a module that has been built.
    pub(crate) fn global(&self, module: ModuleId, name: &str) -> Option<Value> {
        let slot = *self.modules.get(module.0 as usize)?.globals.get(name)?;
        self.globals.get(slot as usize).copied().filter(|value| !value.is_unbound())
    }

    /// Whether it was built after ca691e6b. The machine refuses it some guesses with which an older program's agents,
    /// which are stored, must still finish.
    pub(crate) fn refuses_guesses(&self) -> bool {
        self.global(ModuleId::PRELUDE, "_collect_cycles").is_some()
    }

    /// Whether release 0.3 or an earlier one built it. Their `now()` moved within a step, so a stored agent may wait for that.
    pub fn may_poll_the_time(&self) -> bool {
        self.global(ModuleId::PRELUDE, "_time_stands_still").is_none()
    }

    /// In release 0.4, `now()` stood still within a step.
    pub fn has_distinct_readings(&self) -> bool {
        self.is_built_after_0_4()
    }

    /// It can tell as soon as the prelude's code has been added.
    pub(crate) fn is_built_after_0_4(&self) -> bool {
        self.modules.first().is_some_and(|it| it.globals.contains_key("_readings_differ"))
    }

    /// The module that has a global slot, and the global's name. The slot must exist.
    pub(crate) fn owner_of_global(&self, slot: u32) -> (ModuleId, &str) {
        let name = &self.global_names[slot as usize];
        let owner = self.modules.partition_point(|module| module.slots.end <= slot);
        (ModuleId(owner as u32), name)
    }

    /// The name and text of each of its own files, the main one first.
    pub fn sources(&self) -> impl Iterator<Item = (&str, &str)> {
        let own = self.modules.iter().rev().filter(|module| module.origin == Origin::Program);
        own.map(|module| (module.file.as_str(), module.source.as_str()))
    }

    /// A hash of its own files alone, so another release of the compiler gives the same. The main file's name and
    /// the ends of lines do not count. Places store it, so it must never change.
    pub fn source_hash(&self) -> [u8; 32] {
        *self.source_hash.get_or_init(|| {
            let mut files = Vec::from_iter(self.sources());
            files.iter_mut().take(1).for_each(|(name, _)| *name = "");
            files.sort_unstable();
            let mut hasher = blake3::Hasher::new();
            for (name, text) in files {
                for line in [name].into_iter().chain(text.trim_start_matches('\u{feff}').lines()) {
                    hasher.update(line.as_bytes()).update(b"\n");
                }
                hasher.update(&[0xff]);
            }
            hasher.finalize().into()
        })
    }

    /// Whether its main module has this name once the top level has run, however it came by it.
    pub fn defines(self: &Arc<Self>, name: &str) -> bool {
        crate::Machine::new(self.clone(), crate::Budget::default()).has_entry_point(name)
    }

    /// Whether the release that built it could run a `plan`.
    pub fn can_plan(&self) -> bool {
        self.global(ModuleId::PRELUDE, "_Plan").is_some()
    }

    /// Whether its main module defines a `main` to launch.
    pub fn has_main(self: &Arc<Self>) -> bool {
        self.defines("main")
    }

    /// A global of the prelude, a built-in class or a native function.
    pub(crate) fn builtin(&self, name: &str) -> Option<Value> {
        self.global(ModuleId::PRELUDE, name).or_else(|| library::builtin(name))
    }

    /// The same, if a program may name it.
    pub(crate) fn public_builtin(&self, name: &str) -> Option<Value> {
        let from_prelude = self.global(ModuleId::PRELUDE, name).filter(|_| is_public(name));
        from_prelude.or_else(|| library::builtin(name).filter(|_| library::is_builtin(name, false)))
    }

    /// Whether this is the code of a function that is a builtin in CPython, and shows as one.
    #[inline(always)]
    pub(crate) fn is_builtin_routine(&self, id: RoutineId) -> bool {
        self.routine(id).is_builtin
    }

    /// Whether a function with this code takes the instance on which it is found. CPython's builtins do not.
    #[inline(always)]
    pub(crate) fn binds_as_method(&self, id: RoutineId) -> bool {
        self.routine(id).binds
    }

    /// Adds a unit's code. It adds no globals' values.
    pub(crate) fn add_unit(&mut self, unit: Unit) -> Result<ModuleId, String> {
        let depths = verify(&unit).map_err(|error| error.to_string())?;
        let module = ModuleId(self.modules.len() as u32);
        let had_views = self.names_views;
        let is_view = |name: &String| name == "memoryview" || name == "getbuffer";
        self.names_views |= unit.origin == Origin::Program && unit.globals.iter().any(is_view);
        let names = |word: &str| {
            let mut constants = unit.codes.iter().flat_map(|code| &code.constants);
            constants.any(|it| matches!(it, Constant::Str(it) if it == word))
                || unit.globals.iter().any(|it| it == word)
        };
        let reads_flags = |code: &Code| {
            let is_flags = |at: &u32| matches!(code.constants.get(*at as usize), Some(Constant::Str(it)) if it == "flags");
            code.ops.iter().any(|op| matches!(op, Op::GetAttr(at) if is_flags(at)))
        };
        self.names_me |= unit.origin == Origin::Program && names("me");
        self.names_flags |= unit.origin == Origin::Program
            && (names("FloatOperation")
                || unit.codes.iter().any(reads_flags)
                    && ["getcontext", "localcontext", "setcontext"].into_iter().any(names));
        let first_global = self.global_names.len() as u32;
        let first_routine = self.routines.len() as u32;
        for (mut code, depths) in unit.codes.into_iter().zip(depths) {
            for op in &mut code.ops {
                match op {
                    Op::LoadGlobal(slot) | Op::StoreGlobal(slot) | Op::DeleteGlobal(slot) => {
                        *slot += first_global;
                    }
                    Op::MakeFunction(routine) => *routine += first_routine,
                    _ => {}
                }
            }
            let constants = self.add_constants(&code.constants)?;
            let depths = depths.before;
            self.has_cleanups |= !code.cleanups.is_empty();
            self.has_finalizers |= unit.origin == Origin::Program
                && code
                    .constants
                    .iter()
                    .any(|it| matches!(it, Constant::Str(it) if it == "__del__"));
            self.names_views |= unit.origin == Origin::Program
                && code.constants.iter().any(
                    |it| matches!(it, Constant::Builtin(it) | Constant::Str(it) if is_view(it)),
                );
            let plain_arity = plain_arity(&code);
            let is_builtin = match module {
                ModuleId::PRELUDE => !code.qualified_name.contains(['_', '.', '<']),
                _ => {
                    unit.origin != Origin::Program
                        && crate::library::is_builtin_in_cpython(&unit.name, &code.qualified_name)
                }
            };
            let never_binds = unit.origin != Origin::Program
                && library::never_binds(&unit.name, &code.qualified_name)
                && self.is_built_after_0_4();
            let Parameters { positional_only, positional, keyword_only, .. } = code.parameters;
            let keywords = (0..positional + keyword_only).zip(&code.locals).map(|(at, name)| {
                Value::short_str(name).filter(|_| at >= positional_only).unwrap_or(Value::UNBOUND)
            });
            let has_shortcut = matches!(code.ops.first(), Some(Op::Shortcut(_)));
            self.routines.push(Routine {
                keywords: keywords.collect(),
                shortcut: has_shortcut
                    .then(|| shortcut(&unit.name, &code.qualified_name))
                    .flatten(),
                module,
                code,
                constants,
                depths,
                registers: OnceLock::new(),
                returns_slowly: false,
                plain_arity,
                is_builtin,
                binds: !is_builtin && !never_binds,
            });
        }
        if self.names_views {
            let first = if had_views { first_routine as usize } else { 0 };
            self.routines[first..].iter_mut().for_each(Routine::return_slowly_if_it_catches);
        }
        self.modules_by_name.insert(unit.name.clone(), module);
        self.modules.push(LinkedModule {
            name: unit.name,
            file: unit.file,
            source: unit.source,
            origin: unit.origin,
            is_own: unit.is_own,
            shadows_builtins: unit.shadows_builtins,
            slots: first_global..first_global + unit.globals.len() as u32,
            globals: unit.globals.iter().cloned().zip(first_global..).collect(),
            top_level: RoutineId(first_routine),
        });
        self.known.resize(Known::NAMES.len(), None);
        for (slot, (owner, name)) in self.known.iter_mut().zip(Known::NAMES) {
            let added = &self.modules[module.0 as usize];
            if added.name == *owner && added.origin != Origin::Program {
                *slot = added.globals.get(*name).copied();
            }
        }
        for name in unit.globals {
            self.fallbacks.push(self.public_builtin(&name).unwrap_or(Value::UNBOUND));
            self.global_names.push(name);
        }
        Ok(module)
    }

    fn add_constants(&mut self, constants: &[Constant]) -> Result<Vec<Value>, String> {
        let mut values: Vec<Value> = Vec::with_capacity(constants.len());
        for constant in constants {
            values.push(match constant {
                Constant::None => Value::NONE,
                Constant::Ellipsis => Value::ELLIPSIS,
                Constant::Bool(truth) => Value::bool(*truth),
                Constant::Int(number) => match i64::try_from(number) {
                    Ok(small) => Value::int(small),
                    Err(_) => self.add_object(Object::BigInt(number.clone())),
                },
                Constant::Float(bits) => Value::float(f64::from_bits(*bits)),
                Constant::Complex(parts) => {
                    let [real, imag] = parts.map(f64::from_bits);
                    self.add_object(Object::Complex(Complex { real, imag }))
                }
                Constant::Str(text) => self.intern(text),
                Constant::Bytes(bytes) => self.add_object(Object::Bytes(bytes.clone().into())),
                Constant::Tuple(items) => {
                    let items = items.iter().map(|item| values[*item as usize]).collect();
                    self.add_object(Object::Tuple(items))
                }
                Constant::Builtin(name) => {
                    self.builtin(name).ok_or_else(|| format!("there is no builtin `{name}`"))?
                }
            });
        }
        Ok(values)
    }

    pub(crate) fn intern(&mut self, text: &str) -> Value {
        if let Some(value) = Value::short_str(text).or_else(|| self.interned.get(text).copied()) {
            return value;
        }
        let value = self.add_object(Object::long_str(text.to_owned()));
        self.interned.insert(text.to_owned(), value);
        value
    }

    /// The text of a frozen object that is a string constant, which no one module owns.
    pub(crate) fn interned_text(&self, id: Id) -> Option<&str> {
        let Object::Str { text, .. } = self.objects.get(id.index())? else { return None };
        (self.interned.get(text.as_str()) == Some(&Value::object(id))).then_some(text)
    }

    fn add_object(&mut self, object: Object) -> Value {
        self.objects.push(object);
        Value::object(Id::new(Region::Frozen, self.objects.len() - 1))
    }
}
