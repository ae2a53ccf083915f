//! Programs to attack, and ways to run them on the caller's own thread.

use std::sync::LazyLock;

use waypoint_compiler::Sources;
use waypoint_machine::bytecode::Unit;
use waypoint_machine::{Answer, Budget, Machine, Module, Output, Stop};

/// Enough for a program of the corpus to get somewhere, and little enough for thousands of runs.
pub const SMALL_BUDGET: Budget = Budget { fuel: 100_000, memory_bytes: 4 << 20 };

/// The prelude and the main modules of the library.
pub static LIBRARY: LazyLock<Vec<Module>> = LazyLock::new(|| {
    built(
        "import array, collections, dataclasses, decimal, hashlib, json, math, random, re, struct, typing, waypoint",
    )
});

/// Fewer of them, for tests that link a program for every case.
pub static SMALL_LIBRARY: LazyLock<Vec<Module>> =
    LazyLock::new(|| built("import hashlib, itertools, json, math"));

fn built(source: &str) -> Vec<Module> {
    let built = waypoint_compiler::build(&Sources::single("all.py", source), Budget::default());
    built.unwrap_or_else(|error| panic!("{error}")).modules
}

pub struct Sample {
    pub name: String,
    pub source: String,
    pub unit: Unit,
}

/// The programs of the corpus that import nothing else at first.
pub static SAMPLES: LazyLock<Vec<Sample>> = LazyLock::new(|| {
    let load = |path: std::path::PathBuf| {
        let name = path.file_name()?.to_string_lossy().into_owned();
        let source = std::fs::read_to_string(&path).ok()?;
        let unit = waypoint_compiler::compile("sample.py", &source).ok()?;
        let stop = Machine::top_level(&LIBRARY, unit.clone(), SMALL_BUDGET).ok()?.run();
        (!matches!(stop, Stop::Import(_))).then_some(Sample { name, source, unit })
    };
    waypoint_conformance::corpus().into_iter().filter_map(load).collect()
});

pub fn compile(source: &str) -> Unit {
    waypoint_compiler::compile("case.py", source).unwrap_or_else(|error| panic!("{error}"))
}

/// A machine about to run a top level that is known to be valid.
pub fn start(unit: Unit, budget: Budget) -> Machine {
    Machine::top_level(&LIBRARY, unit, budget).unwrap_or_else(|error| panic!("{error}"))
}

/// Runs a machine in any state, and puts what is left of it through everything that a host might.
pub fn exercise(mut machine: Machine) {
    let mut stop = machine.run();
    // Whether or not it asked for one.
    if !matches!(stop, Stop::Built) {
        machine.resume(Answer::Done);
        stop = machine.run();
    }
    if let Ok(image) = machine.save() {
        let _ = Machine::restore(machine.program().clone(), image, SMALL_BUDGET);
    }
    if matches!(stop, Stop::Built) {
        let _ = machine.freeze();
    }
}

pub fn printed(machine: &mut Machine) -> String {
    machine.take_output().into_iter().map(|Output::Text(text)| text).collect()
}

/// The cases of a file that has one on each line.
pub fn lines(file: &str) -> impl Iterator<Item = &str> {
    file.lines().filter(|line| !line.is_empty() && !line.starts_with('#'))
}
