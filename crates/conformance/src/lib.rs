//! What the tests of this crate share: the corpus of programs, and the ways to run one.
//!
//! - `tests/language.rs` holds the language to CPython's output.
//! - `tests/tiers.rs` holds the fast tier to the general path.
//! - `tests/agents/` runs agents that move, on a host in which nothing fails.
//! - `tests/pinned.rs` wakes an agent that an earlier binary saved.
//! - `tests/hostile/` feeds the compiler and the machine input that is meant to break them.

use std::path::{Path, PathBuf};

use waypoint_compiler::{BuildError, Sources};
use waypoint_machine::{Budget, Machine, Output, Stop};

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

fn entries(directory: &Path) -> Vec<PathBuf> {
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
        let budget = Budget::default();
        let built = waypoint_compiler::build_with(sources, budget, |machine, output| {
            self.drive(machine, output)
        });
        Ok(built?.output)
    }

    /// Runs a machine to its next stop. The output of any machine that it replaces goes to `output`.
    pub fn drive(self, machine: &mut Machine, output: &mut Vec<Output>) -> Stop {
        match self {
            Mode::Plain => machine.run(),
            Mode::Restored => run_restoring(machine, output),
        }
    }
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
