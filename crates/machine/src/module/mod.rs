//! Modules: code and frozen values as immutable bytes, named by their hash.
//!
//! A module holds its unit, the values that it owns, and the names of the modules that those refer to.
//! It names an object in another module by the global that holds it, or else by its position, and never by
//! a number of the whole program. So an edit to a module changes the bytes of an importer only if it
//! changes what the importer's top level leaves, and a release ships little else.
//!
//! A standard module comes as two of these: its code, which is the same in every program, and its values.
//!
//! The prelude is built first, by itself. What the other top levels change in it, such as `sys.modules`,
//! is held by the main module, and linking puts that in place.
//!
//! Which version of a dependency is meant is for the manifest to say. A build runs every top level
//! against the very modules that it lists, so equal bytes are never a stale copy.
//!
//! `build` is the machine that runs the top levels, `freeze` makes modules of what they left, and `link`
//! makes a program of modules. `twins` spares an agent the data of a late module.

mod build;
mod freeze;
mod link;
mod twins;

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use link::MODULES_MAX;
pub(crate) use link::Provenance;
pub(crate) use twins::NATIVES;
pub use twins::Twins;

use crate::error::Interrupt;
use crate::image::ImageError;

/// Its last byte is the version, which changes with the bytecode, with what the natives take, and with the encoding of objects.
const MAGIC: &[u8; 4] = b"WPM\x09";

/// The BLAKE3 hash of a module's bytes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ModuleHash(pub [u8; 32]);

/// The hash of a [`Manifest`].
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ProgramHash(pub [u8; 32]);

/// A program's modules: first the prelude, and last the main one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub modules: Vec<ModuleHash>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ModuleError {
    /// The bytes do not begin as a module of this version does.
    #[error("these bytes are not a module that this build can read")]
    NotAModule,
    /// It was built against a module that the program lacks.
    #[error("the module `{name}` needs the module `{missing}`, which is missing")]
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
    unit: Option<&'a [u8]>,
    #[serde(borrow)]
    values: Option<Values<'a>>,
}

#[derive(Serialize, Deserialize)]
struct Values<'a> {
    /// The other modules that its values refer to.
    dependencies: Vec<&'a str>,
    /// For each of its globals that holds an object of its own: the global's and the object's position.
    named: Vec<(u32, u32)>,
    /// What the arena's numbers for frozen objects, routines and modules stand for.
    objects: Vec<ExternalObject<'a>>,
    routines: Vec<Member>,
    modules: Vec<Owner>,
    /// What the build changed in the modules that were linked before it began.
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
    Object(u32),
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
