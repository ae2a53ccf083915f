//! Modules: code and frozen values as immutable bytes, named by their hash.
//!
//! A module holds its unit, the values that its top level left, and the names of the modules that it
//! depends on. It names an object in those by the global that holds it, or else by its position, and
//! never by a number of the whole program. So an edit to a module changes the bytes of an importer
//! only if it changes what the importer's top level leaves, and a release ships little else.
//!
//! A top level may also change the globals and objects of the modules before it, as it does when it
//! adds to a registry. The module holds their new contents, and linking puts those in place.
//!
//! Which version of a dependency is meant is for the manifest to say. A build runs every top level
//! against the very modules that it lists, so equal bytes are never a stale copy.
//!
//! `freeze` makes a module of a top level that has run, and `link` makes a program of modules.

mod freeze;
mod link;

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub(crate) use link::Provenance;

use crate::error::Interrupt;
use crate::image::ImageError;

/// Its last byte is the version, which changes with the bytecode and with the encoding of objects.
const MAGIC: &[u8; 4] = b"WPM\x04";

/// The BLAKE3 hash of a module's bytes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ModuleHash(pub [u8; 32]);

/// The hash of a [`Manifest`].
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ProgramHash(pub [u8; 32]);

/// A program's modules, each after those that it depends on: first the prelude, last the main one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub modules: Vec<ModuleHash>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ModuleError {
    /// The bytes do not begin as a module of this version does.
    #[error("these bytes are not a module that this build can read")]
    NotAModule,
    /// It was built against a module that does not come before it.
    #[error("the module `{name}` needs the module `{missing}`, which does not come before it")]
    MissingDependency { name: String, missing: String },
    /// Imports are by name, so a program cannot have two modules of one name.
    #[error("two modules are named `{0}`")]
    Duplicate(String),
    /// The values that the top level left do not fit the memory budget.
    #[error("the module's values are over the memory budget")]
    OverBudget,
    /// No compiler or top level could have made it.
    #[error("the module is malformed: {0}")]
    Malformed(String),
}

/// Cheap to clone. Its contents are checked when it is linked.
#[derive(Clone)]
pub struct Module {
    bytes: Bytes,
    hash: ModuleHash,
    name: String,
}

/// What follows the magic number, in `postcard`'s encoding.
#[derive(Serialize, Deserialize)]
struct Contents<'a> {
    name: &'a str,
    /// The prelude, the modules that it imports, and any others that its values refer to.
    dependencies: Vec<&'a str>,
    unit: &'a [u8],
    /// What the arena's numbers for frozen objects, routines and modules stand for.
    objects: Vec<ExternalObject<'a>>,
    routines: Vec<Member>,
    modules: Vec<Owner>,
    /// What its top level changed in earlier modules.
    changes: Vec<Change<'a>>,
    /// Its roots are the module's globals, and then a value for each change.
    arena: &'a [u8],
}

#[derive(Serialize, Deserialize)]
enum Change<'a> {
    Global {
        owner: Owner,
        name: &'a str,
    },
    /// The object is a position in `objects`. Its new contents are an object of the arena.
    Object {
        owner: Owner,
        object: u32,
    },
}

/// Something of an earlier module that a top level has changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ModuleChange<'a> {
    pub module: &'a str,
    /// The global that it assigned or deleted, or `None` if it changed an object.
    pub global: Option<&'a str>,
}

/// The module itself, or one of its dependencies by position.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Owner {
    Itself,
    Dependency(u32),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Member {
    owner: Owner,
    position: u32,
}

#[derive(Serialize, Deserialize)]
enum ExternalObject<'a> {
    Owned(Member),
    /// The value of one of its owner's globals, whose name outlasts edits as no position does.
    Global {
        owner: Owner,
        name: &'a str,
    },
    /// Equal string constants share an object, which may have come from an unrelated module.
    Interned(&'a str),
}

impl Manifest {
    pub fn hash(&self) -> ProgramHash {
        let mut hasher = blake3::Hasher::new_derive_key("waypoint program 1");
        for module in &self.modules {
            hasher.update(&module.0);
        }
        ProgramHash(hasher.finalize().into())
    }
}

impl Module {
    pub fn from_bytes(bytes: Bytes) -> Result<Module, ModuleError> {
        let name = Contents::read(&bytes)?.name.to_owned();
        Ok(Module { hash: ModuleHash(blake3::hash(&bytes).into()), bytes, name })
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn hash(&self) -> ModuleHash {
        self.hash
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// What its top level changed in the modules before it.
    pub fn changes(&self) -> Vec<ModuleChange<'_>> {
        let Ok(contents) = Contents::read(&self.bytes) else { return Vec::new() };
        let changes = contents.changes.iter().filter_map(|change| {
            let (owner, global) = match *change {
                Change::Global { owner, name } => (owner, Some(name)),
                Change::Object { owner, .. } => (owner, None),
            };
            let Owner::Dependency(position) = owner else { return None };
            Some(ModuleChange { module: contents.dependencies.get(position as usize)?, global })
        });
        changes.collect()
    }
}

impl<'a> Contents<'a> {
    fn read(bytes: &'a [u8]) -> Result<Contents<'a>, ModuleError> {
        read_all(bytes.strip_prefix(MAGIC).ok_or(ModuleError::NotAModule)?)
    }
}

fn read_all<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, ModuleError> {
    match postcard::take_from_bytes(bytes).map_err(malformed)? {
        (contents, []) => Ok(contents),
        _ => Err(malformed("there are bytes left over")),
    }
}

fn malformed(reason: impl ToString) -> ModuleError {
    ModuleError::Malformed(reason.to_string())
}

impl From<Interrupt> for ModuleError {
    fn from(interrupt: Interrupt) -> ModuleError {
        match ImageError::from(interrupt) {
            ImageError::OverBudget => ModuleError::OverBudget,
            ImageError::Malformed(reason) => ModuleError::Malformed(reason),
            other => malformed(other),
        }
    }
}

impl fmt::Debug for Module {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Module({}, {})", self.name, self.hash)
    }
}

macro_rules! show_in_hexadecimal {
    ($($hash:ty),*) => {$(
        impl fmt::Display for $hash {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.pad(&blake3::Hash::from_bytes(self.0).to_hex())
            }
        }

        impl fmt::Debug for $hash {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{self:.12}")
            }
        }
    )*};
}

show_in_hexadecimal!(ModuleHash, ProgramHash);

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use waypoint_formats::Format;

    use super::*;
    use crate::bytecode::Unit;
    use crate::types::Type;

    /// Modules and images name a built-in type by its position, and a native by its name.
    #[test]
    fn modules_are_as_pinned() {
        let natives: BTreeSet<&str> = crate::native_names().collect();
        let natives = blake3::hash(Vec::from_iter(natives).join(" ").as_bytes());
        (Format::default().with::<Manifest>().with::<Contents>().with::<Unit>())
            .with_fact("magic", MAGIC)
            .with_fact("built-in types", Type::ALL)
            .with_fact("names of natives", natives)
            .assert_pinned("modules");
    }
}
