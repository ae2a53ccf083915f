//! An agent that is given corrected code goes on as that code says, or is refused.

mod constants;
mod doubts;
mod edits;
mod examples;
mod misplaced;
mod mixtures;
mod moves;
mod random;
mod replaced;
mod rule;
mod settings;
mod state;
mod unnamed;

use std::sync::Arc;

use waypoint_compiler::{SentDirectory, Sources};
use waypoint_machine::{Answer, Budget, Ending, Machine, Migration, Program, Request, Stop};

/// What follows a line `# parts.py` is a second file, and what follows `# installed.py` is an installed package.
/// After those, `# rules/factor` begins a data file. `by_2` and `by_3` are there to be imported.
/// A comment `# for older nodes` builds it as before `upgrade finalize`.
fn build(file: &str, source: &str) -> Arc<Program> {
    let (source, factor) = source.split_once("# rules/factor\n").unwrap_or((source, ""));
    let (source, installed) = source.split_once("# installed.py\n").unwrap_or((source, ""));
    let (main, parts) = source.split_once("# parts.py\n").unwrap_or((source, ""));
    let directory = |files: &[(&str, &str)]| {
        let files = files.iter().map(|&(name, text)| {
            let head = if name.ends_with(".py") { "from waypoint import sleep\n" } else { "" };
            (name.to_owned(), format!("{head}{text}").into_bytes())
        });
        SentDirectory::new(files.collect(), Default::default())
    };
    let own = directory(&[
        (file, main),
        ("parts.py", parts),
        ("rules/__init__.py", ""),
        ("rules/factor", factor),
        ("by_2.py", "def times(x): return x * 2"),
        ("by_3.py", "def times(x): return x * 3"),
    ]);
    let sources = Sources::sent(file, own, &[directory(&[("installed.py", installed)])])
        .with_older_nodes(main.contains("# for older nodes"));
    let built = waypoint_compiler::build(&sources, Budget::default());
    Arc::new(
        Program::link(&built.unwrap_or_else(|error| panic!("{error}\n{source}")).modules).unwrap(),
    )
}

fn launch(program: &Arc<Program>, arguments: &str) -> Machine {
    Machine::launch(program.clone(), arguments, b"main", Budget::default()).unwrap()
}

/// Runs to the next sleep, or else returns the result, or the type of the failure.
fn step(machine: &mut Machine) -> Option<String> {
    loop {
        match machine.run() {
            Stop::Request(Request::Sleep { .. }) => return None,
            Stop::Request(Request::Random { bytes }) => {
                machine.resume(Answer::Bytes(vec![7; bytes].into()))
            }
            Stop::Request(Request::Now) => machine.resume(Answer::Number(1.0)),
            Stop::Ended(Ending::Json(result)) => return Some(result),
            Stop::Failed(failure) => return Some(format!("{}: {}", failure.kind, failure.message)),
            stop => panic!("{stop:?}"),
        }
    }
}

fn finish(mut machine: Machine) -> String {
    loop {
        match step(&mut machine) {
            Some(result) => return result,
            None => machine.resume(Answer::Done),
        }
    }
}

/// Gives a sleeping machine the new code, and returns its result, or why it was refused.
fn finish_with(
    sleeper: &Machine,
    migration: &Migration,
    new: &Arc<Program>,
) -> Result<String, String> {
    let image = migration.image(sleeper.save().unwrap()).map_err(|mismatch| mismatch.0)?;
    let mut machine = Machine::restore(new.clone(), image, Budget::default()).unwrap();
    machine.resume(Answer::Done);
    Ok(finish(machine))
}
