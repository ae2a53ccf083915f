//! What the tests of this crate share: the corpus of programs, and the ways to run one.
//!
//! - `tests/language.rs` holds the language to CPython's output.
//! - `tests/launched.rs` does so for the results of whole launches.
//! - `tests/tiers/` holds the fast tier to the general path.
//! - `tests/agents/` runs agents that move, on a host in which nothing fails.
//! - `tests/pinned.rs` wakes an agent that an earlier binary saved.
//! - `tests/released.rs` finishes the programs that each release built and saved.
//! - `tests/hostile/` feeds the compiler and the machine input that is meant to break them.

pub mod release;
mod world;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use waypoint_compiler::{BuildError, Sources};
use waypoint_machine::{Answer, Budget, Machine, Output, Program, Stop};

pub use world::{Pause, World};

/// A path from the root of the repository.
pub fn repository_path(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)
}

/// A number from the environment.
pub fn setting(variable: &str, default: u64) -> u64 {
    std::env::var(variable).map_or(default, |text| text.parse().expect("the setting is a number"))
}

/// Every `tests/language/TOPIC/NAME.py`, in order.
pub fn corpus() -> Vec<PathBuf> {
    let topics = entries(&repository_path("tests/language"));
    topics.iter().filter(|topic| topic.is_dir()).flat_map(|topic| programs_in(topic)).collect()
}

pub fn programs_in(directory: &Path) -> Vec<PathBuf> {
    let is_program = |path: &PathBuf| path.extension().is_some_and(|extension| extension == "py");
    entries(directory).into_iter().filter(is_program).collect()
}

pub fn entries(directory: &Path) -> Vec<PathBuf> {
    let listing = directory.read_dir().expect("the directory can be listed");
    let mut paths: Vec<_> = listing.map(|entry| entry.expect("it can be read").path()).collect();
    paths.sort();
    paths
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    Plain,
    /// After every instruction the machine is saved, thrown away, and restored from the bytes.
    Restored,
}

impl Mode {
    pub const ALL: [Mode; 2] = [Mode::Plain, Mode::Restored];

    pub fn name(self) -> &'static str {
        match self {
            Mode::Plain => "plain",
            Mode::Restored => "restored",
        }
    }

    /// Builds the program, and gives what its top level printed.
    pub fn run(self, sources: &Sources) -> Result<String, BuildError> {
        if self == Mode::Plain {
            return Ok(waypoint_compiler::build(sources, Budget::default())?.output);
        }
        let (mut machine, mut printed) = (start_top_level(sources)?, Vec::new());
        let stop = self.drive(&mut machine, &mut printed);
        let output = printed.into_iter().chain(machine.take_output());
        let output = output.map(|Output::Text(text)| text).collect();
        match stop {
            Stop::Failed(failure) => Err(BuildError::Failed { output, failure }),
            _ => Ok(output),
        }
    }

    /// Runs a machine to its next stop. The output of any machine that it replaces goes to `output`.
    pub fn drive(self, machine: &mut Machine, output: &mut Vec<Output>) -> Stop {
        loop {
            match if self == Mode::Plain { machine.run() } else { run_restoring(machine, output) } {
                // The machine has every module that is installed.
                Stop::Import(_) => machine.resume(Answer::Done),
                stop => return stop,
            }
        }
    }
}

/// A machine about to run the program's own top levels. Those of the library have run.
pub fn start_top_level(sources: &Sources) -> Result<Machine, BuildError> {
    let modules = waypoint_compiler::build_library_only(sources, Budget::default())?;
    Ok(Machine::for_top_level(Arc::new(Program::link(&modules)?), Budget::default()))
}

fn run_restoring(machine: &mut Machine, output: &mut Vec<Output>) -> Stop {
    loop {
        match machine.step() {
            Stop::Paused => output.extend(machine.take_output()),
            stop => return stop,
        }
        let image = machine.save().expect("a paused machine can be saved");
        *machine = Machine::restore(machine.program().clone(), image, Budget::default())
            .expect("a saved machine can be restored");
    }
}
