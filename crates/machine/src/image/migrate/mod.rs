//! Translating an agent's image, or a parcel, for a corrected version of its program.
//!
//! Routines, globals and frozen objects are numbered across a whole program, so every object is copied into a machine of the
//! new program. Variables keep their values, and functions and classes become the new program's. Whatever cannot be matched
//! for certain is a [`Mismatch`].
//!
//! - `routines` pairs the two programs' code, and `counterparts` their frozen objects.
//! - `operands` says what each operand of a frame means, and `position` uses that to find the call that the frame waits in.
//! - `variables` moves a frame's variables to their new slots.
//! - `translate` copies the objects and the frames.

mod counterparts;
mod operands;
mod position;
mod routines;
mod translate;
mod variables;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};

use bytes::Bytes;

use self::counterparts::Counterparts;
use self::position::Relocation;
use self::routines::Routines;
use self::translate::Translator;
use super::ImageError;
use crate::error::Interrupt;
use crate::heap::Position;
use crate::machine::{Budget, Machine};
use crate::program::{ModuleId, Program};

/// What is translated was within its agent's budget, and the next step checks that again.
const NO_LIMITS: Budget = Budget { fuel: u64::MAX, memory_bytes: 1 << 40 };

/// What the translations from one program to another share.
pub struct Migration {
    programs: Programs,
    routines: Routines,
    counterparts: Counterparts,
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
    pub fn new(old: Arc<Program>, new: Arc<Program>) -> Migration {
        let programs = Programs { old, new };
        let routines = Routines::pair(&programs);
        let counterparts = Counterparts::find(&programs, &routines);
        Migration { programs, routines, counterparts, relocations: Mutex::default() }
    }

    pub fn new_program(&self) -> crate::ProgramHash {
        self.programs.new.hash()
    }

    pub fn image(&self, image: Bytes) -> Result<Bytes> {
        let source = Machine::restore(self.programs.old.clone(), image, NO_LIMITS)?;
        let mut translator = Translator::new(self, &source)?;
        translator.frames()?;
        let image = translator.finish()?.save_exact()?;
        Machine::verify_image(self.programs.new.clone(), image.clone(), NO_LIMITS)?;
        Ok(image)
    }

    /// For a message, a result or a task.
    pub fn parcel(&self, parcel: &Bytes) -> Result<Bytes> {
        let mut source = Machine::new(self.programs.old.clone(), NO_LIMITS);
        let value = source.unpack_task(parcel)?;
        let mut translator = Translator::new(self, &source)?;
        let value = translator.value(value)?;
        Ok(translator.finish()?.capture_task(value)?.bytes)
    }

    fn relocation(&self, at: Position) -> Result<Arc<Relocation>> {
        let mut known = self.relocations.lock().unwrap_or_else(PoisonError::into_inner);
        known.entry(at).or_insert_with(|| Relocation::find(self, at).map(Arc::new)).clone()
    }
}

impl Programs {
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
