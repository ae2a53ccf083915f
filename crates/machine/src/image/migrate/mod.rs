//! Translating an agent's image, or a parcel, for a corrected version of its program.
//!
//! Routines, globals and frozen objects are numbered across a whole program, so every object is copied into a machine of the
//! new program. Variables keep their values, and functions and classes become the new program's. Whatever cannot be matched
//! for certain is a [`Mismatch`].
//!
//! - `routines` pairs the two programs' code. `candidates` and `counterparts` pair their frozen objects, with the help of
//!   `anatomy`, `digests` and `growth`. `names`, `renamings` and `renumberings` find what may have been renamed, and
//!   `replacements` and `partials` the code that something else stands in for.
//! - `accesses` and `assignments` list where code stores things, less what `escapes` rules out. `past` says which of that an
//!   agent may have run.
//! - `operands` says what each operand of a frame means, and `position` uses that to find the call that the frame waits in.
//!   `branches` and `statements` check that no other call could be meant, and `crossings` that nothing has moved past it.
//! - `variables` moves a frame's variables to their new slots, and `captures` follows those of closures through a renaming.
//! - `translate` merges the module state, and copies the objects and the frames. It leaves out the library's `caches`, and
//!   has the `keys` of dicts hashed again, and the instances of an older library converted, by code that runs `aside`.

mod accesses;
mod anatomy;
mod aside;
mod assignments;
mod branches;
mod caches;
mod candidates;
mod captures;
mod counterparts;
mod crossings;
mod digests;
mod escapes;
mod growth;
mod keys;
mod names;
mod operands;
mod partials;
mod past;
mod position;
mod renamings;
mod renumberings;
mod replacements;
mod routines;
mod statements;
mod translate;
mod variables;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use bytes::Bytes;
use foldhash::{HashMap, HashSet};

use self::assignments::Assignments;
use self::counterparts::Counterparts;
use self::crossings::check_crossings;
use self::digests::Digests;
use self::names::Names;
use self::past::Past;
use self::position::Relocation;
use self::renamings::Renamings;
use self::renumberings::{Renumbering, renumberings};
use self::routines::Routines;
use self::translate::{LibraryState, Translator, Use};
use super::ImageError;
use crate::error::Interrupt;
use crate::heap::{Heap, Id, Object, Position};
use crate::machine::{Budget, Machine};
use crate::program::{ModuleId, Program, RoutineId};
use crate::value::Value;

/// What is translated was within its agent's budget, and the next step checks that again.
const NO_LIMITS: Budget = Budget { fuel: u64::MAX, memory_bytes: 1 << 40 };

/// What the translations from one program to another share.
pub struct Migration {
    programs: Programs,
    routines: Routines,
    edited: Vec<(Option<RoutineId>, RoutineId)>,
    counterparts: Counterparts,
    names: Names,
    renamings: Renamings,
    renumberings: Vec<Renumbering>,
    corrected_partials: Vec<(RoutineId, Id)>,
    /// Those of the old program's own files, and those of its installed packages.
    assignments: [OnceLock<Assignments>; 2],
    library_state: OnceLock<LibraryState>,
    /// The objects and modules that the old frozen objects hold.
    parts: OnceLock<HashSet<Value>>,
    uses: OnceLock<[Vec<Use>; 2]>,
    caches: HashSet<Id>,
    /// Each old frozen instance, by the dict of its attributes.
    instances: HashMap<Id, Id>,
    /// What `id` and `hash` gave for each frozen object, and what they give for its partner, if that differs. These numbers
    /// are 57 bits of a digest or more, so no other integer is taken for one.
    ids: HashMap<i64, i64>,
    relocations: Mutex<BTreeMap<Position, Result<Arc<Relocation>>>>,
    crossings: Mutex<BTreeMap<BTreeSet<Position>, Result<()>>>,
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
    pub fn new(old: Arc<Program>, new: Arc<Program>) -> Migration {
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
            renamings: Renamings::find(&programs, &routines, &Past::of_build(old)),
            assignments: Default::default(),
            library_state: OnceLock::new(),
            parts: OnceLock::new(),
            uses: OnceLock::new(),
            renumberings: renumberings(&routines, heaps),
            corrected_partials: partials::corrected_partials(&routines, &counterparts, heaps),
            edited: routines.edited(&programs),
            crossings: Mutex::default(),
            programs,
            routines,
            counterparts,
            names,
            relocations: Mutex::default(),
        }
    }

    pub fn new_program(&self) -> crate::ProgramHash {
        self.programs.new.hash()
    }

    pub fn image(&self, image: Bytes) -> Result<Bytes> {
        let source = Machine::restore(self.programs.old.clone(), image, NO_LIMITS)?;
        let heaps = self.programs.heaps();
        let mut translator = Translator::new(self, &source, heaps.each_ref())?;
        translator.frames()?;
        let image = translator.finish(Value::NONE)?.save_exact()?;
        Machine::verify_image(self.programs.new.clone(), image.clone(), NO_LIMITS)?;
        Ok(image)
    }

    /// For a message, a result or a task.
    pub fn parcel(&self, parcel: &Bytes) -> Result<Bytes> {
        let mut source = Machine::new(self.programs.old.clone(), NO_LIMITS);
        let value = source.unpack_task(parcel)?;
        let heaps = self.programs.heaps();
        let mut translator = Translator::new(self, &source, heaps.each_ref())?;
        let value = translator.value(value)?;
        Ok(translator.finish(value)?.capture_task(value)?.bytes)
    }

    fn digests<'a>(&'a self, heaps: [&'a Heap; 2]) -> [Digests<'a>; 2] {
        Digests::both(heaps, &self.routines, &self.counterparts.tokens)
    }

    /// For an agent whose frames, and whose generators' frames, stand at these positions.
    fn check_crossings(&self, frames: &BTreeSet<Position>) -> Result<()> {
        let check = || {
            let mut own = Vec::new();
            for &at in frames {
                let wait = self.relocation(at).map(|it| ([at, it.to], it.surroundings))?;
                if self.programs.old.module_of(at.routine).is_own {
                    own.push(wait);
                } else {
                    check_crossings(&self.programs, &[wait])?;
                }
            }
            check_crossings(&self.programs, &own)
        };
        let mut known = self.crossings.lock().unwrap_or_else(PoisonError::into_inner);
        known.entry(frames.clone()).or_insert_with(check).clone()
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
        Mismatch(format!("in `{}` ({file}, line {line}), {reason}", code.qualified_name))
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
