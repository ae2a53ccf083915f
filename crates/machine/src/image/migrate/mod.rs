//! Translating an agent's image, or a parcel, for a corrected version of its program.
//!
//! Routines, globals and frozen objects are numbered across a whole program, so every object is copied into a machine of the
//! new program. Variables keep their values, and functions and classes become the new program's. Whatever cannot be matched
//! for certain is a [`Mismatch`].
//!
//! - `edits` lists the statements that differ, `past` says what an agent may have run, and `rule` judges the one by the other,
//!   with the help of `progress` and `stored_keys`.
//! - `effects` counts the ways in which the old code meets a difference, in an `influence` graph of `differences`, `uses` and
//!   the `library_state`. `failures` says which errors no agent gets past, and `lookups` and `reflection` what needs no name.
//! - `routines` pairs the two programs' code. `candidates` and `counterparts` pair their frozen objects, with the help of
//!   `anatomy`, `digests` and `growth`. `names` finds the definitions that have changed, and `replacements` and `partials`
//!   the code that something else stands in for.
//! - `assignments` lists where code may store a first value again, less what `escapes` rules out.
//! - `operands` says what each operand of a frame means, and `position` uses that to find the call that the frame waits in.
//!   `variables` moves a frame's variables to their new slots.
//! - `translate` merges the module state, and copies the objects and the frames. It leaves out the library's `caches`, and
//!   has the `keys` of dicts hashed again.

mod anatomy;
mod assignments;
mod caches;
mod candidates;
mod counterparts;
mod differences;
mod digests;
pub mod edits;
mod effects;
mod escapes;
mod failures;
mod growth;
mod influence;
mod keys;
mod library_state;
mod lookups;
mod names;
mod operands;
mod partials;
mod past;
mod position;
mod progress;
mod reflection;
mod replacements;
mod routines;
mod rule;
mod stored_keys;
mod translate;
mod uses;
mod variables;

pub use anatomy::attribute;
pub use past::FINDERS_OF_METHODS;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use bytes::Bytes;
use foldhash::{HashMap, HashSet};

use self::assignments::Assignments;
use self::counterparts::Counterparts;
use self::digests::Digests;
use self::edits::{Edits, Parser};
use self::effects::Effects;
use self::names::Names;
use self::past::Past;
use self::position::Relocation;
use self::routines::Routines;
use self::translate::{LibraryState, Translator};
use super::ImageError;
use crate::error::Interrupt;
use crate::heap::{Heap, Id, Object, Position};
use crate::machine::{Budget, Machine};
use crate::program::{ModuleId, Program, RoutineId};
use crate::value::Value;

/// What is translated was within its agent's budget, and the next step checks that again.
const NO_LIMITS: Budget = Budget { fuel: u64::MAX, memory_bytes: 1 << 40 };

const OLDER_LIBRARY: &str = ". If another release built its program, retry it without --code";

/// What the translations from one program to another share.
pub struct Migration {
    programs: Programs,
    routines: Routines,
    edits: Edits,
    /// Whether the owner vouches for the agents' values, whatever the edits are.
    keeps_values: bool,
    /// What the old top levels may have called.
    build: OnceLock<Past>,
    effects: OnceLock<Effects>,
    abandoned_keys: OnceLock<Vec<stored_keys::Store>>,
    counterparts: Counterparts,
    names: Names,
    corrected_partials: Vec<(RoutineId, Id)>,
    /// Those of the old program's own files, and those of its installed packages.
    assignments: [OnceLock<Assignments>; 2],
    library_state: OnceLock<LibraryState>,
    /// The objects and modules that the old frozen objects hold.
    parts: OnceLock<HashSet<Value>>,
    caches: HashSet<Id>,
    /// Each old frozen instance, by the dict of its attributes.
    instances: HashMap<Id, Id>,
    /// What `id` and `hash` gave for each frozen object, and what they give for its partner, if that differs. These numbers
    /// are 57 bits of a digest or more, so no other integer is taken for one.
    ids: HashMap<i64, i64>,
    relocations: Mutex<BTreeMap<Position, Result<Arc<Relocation>>>>,
}

struct Programs {
    old: Arc<Program>,
    new: Arc<Program>,
}

/// Why an agent cannot take the new code.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Mismatch(pub String);

type Result<T> = std::result::Result<T, Mismatch>;

impl Migration {
    /// This takes time in proportion to the size of the programs.
    pub fn new(old: Arc<Program>, new: Arc<Program>, parser: Parser) -> Migration {
        let programs = Programs { old, new };
        let routines = Routines::pair(&programs);
        let heaps = programs.heaps();
        let heaps @ [old, new] = heaps.each_ref();
        let counterparts = Counterparts::find(&programs, &routines, heaps);
        let names = Names::compare(&programs, &routines, &counterparts, heaps);
        let instances = programs.old.objects.iter().enumerate().filter_map(|(index, object)| {
            let Object::Instance(instance) = object else { return None };
            Some((
                instance.attributes.as_object().filter(|_| instance.packed().is_none())?,
                Id::frozen(index),
            ))
        });
        let identities = counterparts.tokens[0]
            .iter()
            .filter_map(|(was, is)| old.known_identity(*was).zip(new.known_identity(*is)));
        let ids = identities.flat_map(|(was, is)| [(was.id, is.id), (was.hash, is.hash)]);
        Migration {
            ids: ids
                .filter(|(was, is)| was != is)
                .map(|(was, is)| (was as i64, is as i64))
                .collect(),
            instances: instances.collect(),
            caches: caches::frozen_caches(old),
            assignments: Default::default(),
            library_state: OnceLock::new(),
            parts: OnceLock::new(),
            corrected_partials: partials::corrected_partials(&routines, &counterparts, heaps),
            edits: Edits::between(&programs, parser),
            keeps_values: false,
            build: OnceLock::new(),
            effects: OnceLock::new(),
            abandoned_keys: OnceLock::new(),
            programs,
            routines,
            counterparts,
            names,
            relocations: Mutex::default(),
        }
    }

    /// With `true`, any code that an agent has run may be edited.
    pub fn keeping_values(self, keeps_values: bool) -> Migration {
        Migration { keeps_values, ..self }
    }

    pub fn new_program(&self) -> crate::ProgramHash {
        self.programs.new.hash()
    }

    pub fn image(&self, image: Bytes) -> Result<Bytes> {
        let source = Machine::restore(self.programs.old.clone(), image, NO_LIMITS)?;
        let heaps = self.programs.heaps();
        let mut translator = Translator::new(self, &source, heaps.each_ref())?;
        translator.frames()?;
        translator.copy_objects()?;
        translator.check_edits()?;
        let image = translator.finish(Value::NONE)?.save_exact()?;
        Machine::verify_image(self.programs.new.clone(), image.clone(), NO_LIMITS)?;
        Ok(image)
    }

    /// For an agent that has yet to start. Its maker may have run anything.
    pub fn task(&self, task: &Bytes) -> Result<Bytes> {
        self.translate_parcel(task, |it| it.check_edits())
    }

    /// For a message or a result, which comes with an agent.
    pub fn parcel(&self, parcel: &Bytes) -> Result<Bytes> {
        self.translate_parcel(parcel, |_| Ok(()))
    }

    fn translate_parcel(
        &self,
        parcel: &Bytes,
        check: fn(&Translator) -> Result<()>,
    ) -> Result<Bytes> {
        let mut source = Machine::new(self.programs.old.clone(), NO_LIMITS);
        let value = source.unpack_task(parcel)?;
        let heaps = self.programs.heaps();
        let mut translator = Translator::new(self, &source, heaps.each_ref())?;
        let value = translator.value(value)?;
        translator.copy_objects()?;
        check(&translator)?;
        Ok(translator.finish(value)?.capture_task(value)?.bytes)
    }

    fn digests<'a>(&'a self, heaps: [&'a Heap; 2]) -> [Digests<'a>; 2] {
        Digests::both(heaps, &self.routines, &self.counterparts.tokens)
    }

    fn relocation(&self, at: Position) -> Result<Arc<Relocation>> {
        let mut known = self.relocations.lock().unwrap_or_else(PoisonError::into_inner);
        known.entry(at).or_insert_with(|| Relocation::find(self, at).map(Arc::new)).clone()
    }
}

impl Programs {
    /// What the old top levels left, and what the new ones leave.
    fn heaps(&self) -> [Heap; 2] {
        [&self.old, &self.new].map(|program| Machine::new(program.clone(), NO_LIMITS).heap)
    }

    /// The slots of the new program's own modules that the old program lacks.
    fn new_globals(&self) -> impl Iterator<Item = u32> {
        let kept =
            HashSet::from_iter((0..self.old.globals.len() as u32).filter_map(|it| self.global(it)));
        let is_own =
            |slot: &u32| anatomy::is_programs(&self.new, self.new.owner_of_global(*slot).0);
        (0..self.new.globals.len() as u32).filter(move |slot| !kept.contains(slot)).filter(is_own)
    }

    /// The main file may have been given another name.
    fn module(&self, old: ModuleId) -> Option<ModuleId> {
        let by_name = || self.new.module_named(&self.old.module(old).name);
        if old == self.old.main { Some(self.new.main) } else { by_name() }
    }

    fn global(&self, slot: u32) -> Option<u32> {
        let (module, name) = self.old.owner_of_global(slot);
        self.new.module(self.module(module)?).globals.get(name).copied()
    }

    /// Says of which frame of the old program a mismatch is.
    fn in_frame(&self, at: Position, Mismatch(reason): Mismatch) -> Mismatch {
        let (code, file) =
            (&self.old.routine(at.routine).code, &self.old.module_of(at.routine).file);
        let line = code.lines.get(at.pc as usize).unwrap_or(&0);
        let is_librarys = !anatomy::is_programs(&self.old, self.old.routine(at.routine).module);
        let advice = if is_librarys { OLDER_LIBRARY } else { "" };
        Mismatch(format!("in `{}` ({file}, line {line}), {reason}{advice}", code.qualified_name))
    }
}

impl From<ImageError> for Mismatch {
    fn from(error: ImageError) -> Mismatch {
        Mismatch(error.to_string())
    }
}

impl From<Interrupt> for Mismatch {
    fn from(interrupt: Interrupt) -> Mismatch {
        ImageError::from(interrupt).into()
    }
}
