//! The `main` of each program in `tests/language/launched/` returns what it returns under CPython, where a hop does nothing
//! and a child runs at once.
//!
//! A program is a folder with a `main.py`, whose last line has that result as compact JSON. Its packages are in `installed/`.

use std::path::Path;
use std::process::ExitCode;
use std::sync::Arc;

use libtest_mimic::{Arguments, Failed, Trial};
use waypoint_compiler::{BuildError, Sources};
use waypoint_conformance::{Mode, World, entries, repository_path};
use waypoint_machine::{Answer, Budget, Program};

const RESULT_MARK: &str = "# CPython 3.11 gives: ";
/// Only a program with this line may be refused instead.
const REFUSAL_MARK: &str = "# It may be `Unsupported`.";

fn main() -> ExitCode {
    let trial = |folder: std::path::PathBuf| {
        let name = folder.file_name().unwrap_or_default().to_string_lossy().into_owned();
        Trial::test(name, move || compare(&folder))
    };
    let trials = entries(&repository_path("tests/language/launched")).into_iter().map(trial);
    libtest_mimic::run(&Arguments::from_args(), trials.collect()).exit_code()
}

fn compare(folder: &Path) -> Result<(), Failed> {
    let source = std::fs::read_to_string(folder.join("main.py"))?;
    let (_, expected) = source.rsplit_once(RESULT_MARK).ok_or("it names no result")?;
    let expected = expected.trim_end();
    match launch(folder)? {
        Ok(result) if result == expected => Ok(()),
        Ok(result) => Err(format!("it gives {result}, where CPython gives {expected}").into()),
        Err(trace) if source.contains(REFUSAL_MARK) && trace.contains("Unsupported") => Ok(()),
        Err(trace) => Err(format!("CPython gives {expected}, but it fails:\n{trace}").into()),
    }
}

/// The result of `main`, or the tracebacks of the top level or the agents that failed.
fn launch(folder: &Path) -> Result<Result<String, String>, Failed> {
    let installed = Some(folder.join("installed")).filter(|it| it.is_dir());
    let sources = Sources::at(folder.join("main.py")).with_import_paths(installed);
    let built = match waypoint_compiler::build(&sources, Budget::default()) {
        Err(BuildError::Failed { failure, .. }) => return Ok(Err(failure.traceback)),
        built => built?,
    };
    let world = World::run(Arc::new(Program::link(&built.modules)?), Mode::Plain);
    Ok(match world.outcomes.get([1].as_slice()) {
        Some(Answer::Json(result)) if world.failures.is_empty() => Ok(result.clone()),
        _ => Err(world.failures.iter().map(|failure| failure.traceback.as_str()).collect()),
    })
}
