//! What a release has left in `released/`: its programs, each stopped halfway, and a list of the
//! names and numbers by which they call the machine.
//!
//! A program carries its own prelude, library and bytecode, so those may change freely. The
//! *interface* beneath them may only grow: opcodes, natives, built-in classes, the encoding of
//! objects, hash functions and the counting of memory. A native whose arguments change gets a new
//! name.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waypoint_machine::{Module, ModuleError, PRELUDE, Program, native_names};

use crate::{Pause, repository_path};

pub const PROGRAMS_FILE: &str = "programs.zst";
pub const INTERFACE_FILE: &str = "interface.txt";

#[derive(Default, Serialize, Deserialize)]
pub struct Release {
    /// Programs share most of their modules.
    pub modules: Vec<Bytes>,
    pub programs: Vec<SavedProgram>,
}

#[derive(Serialize, Deserialize)]
pub struct SavedProgram {
    pub name: String,
    /// Positions in [`Release::modules`].
    pub modules: Vec<usize>,
    pub halfway: Halfway,
    pub printed_before: String,
    pub printed_after: String,
}

#[derive(Serialize, Deserialize)]
pub enum Halfway {
    /// The image of a program of `tests/language`, after half of its instructions.
    TopLevel(Bytes),
    /// The agents, mail and tables of a program of `tests/agents`, after half of its turns.
    Agents(Pause),
}

impl Release {
    pub fn read(folder: &Path) -> io::Result<Release> {
        let bytes = zstd::decode_all(std::fs::File::open(folder.join(PROGRAMS_FILE))?)?;
        postcard::from_bytes(&bytes).map_err(io::Error::other)
    }

    pub fn link(&self, program: &SavedProgram) -> Result<Arc<Program>, ModuleError> {
        let modules =
            program.modules.iter().map(|at| Module::from_bytes(self.modules[*at].clone()));
        Program::link(&modules.collect::<Result<Vec<_>, _>>()?).map(Arc::new)
    }
}

/// A line for each native, built-in class, and part of a module's format, that there is today.
pub fn interface() -> BTreeSet<String> {
    // A test of the machine holds this file to the code.
    let pin = std::fs::read_to_string(repository_path("crates/formats/pinned/modules.txt"));
    let pin = pin.expect("the format of modules is pinned");
    let classes = pin.lines().find_map(|line| line.strip_prefix("(built-in types) "));
    let classes = classes.expect("it lists the classes").trim_matches(['[', ']']).split(", ");
    let classes = classes.enumerate().map(|(position, name)| format!("class {position} {name}"));
    let shapes = pin.lines().filter(|line| !line.starts_with('(')).map(|it| format!("shape {it}"));
    native_names().map(|name| format!("native {name}")).chain(classes).chain(shapes).collect()
}

/// The globals that today's prelude defines.
pub fn prelude_names() -> BTreeSet<&'static str> {
    let defined = |line: &'static str| {
        let definition = line.strip_prefix("def ").or_else(|| line.strip_prefix("class "));
        definition.map_or_else(|| Some(line.split_once(" = ")?.0), |it| it.split(['(', ':']).next())
    };
    let is_name = |name: &&str| name.chars().all(|it| it == '_' || it.is_ascii_alphanumeric());
    let top_level = PRELUDE.lines().filter(|line| !line.starts_with([' ', '#']));
    top_level.filter_map(defined).flat_map(|names| names.split(", ")).filter(is_name).collect()
}
