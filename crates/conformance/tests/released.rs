//! Whatever a release built and saved runs for ever. Nothing in `released/` is ever made again: if
//! one of these tests fails, the machine has broken agents that users have stored.

use std::collections::BTreeSet;
use std::path::Path;
use std::process::ExitCode;
use std::sync::Arc;

use libtest_mimic::{Arguments, Failed, Trial};
use waypoint_conformance::release::{
    Halfway, INTERFACE_FILE, Release, SavedProgram, interface, prelude_names,
};
use waypoint_conformance::{Mode, World, entries, repository_path};
use waypoint_machine::{Budget, Machine, Output, Stop};

/// Globals of the prelude that Rust names, and that some release lacks. List one here only once Rust
/// does without it for a program whose prelude has none.
const OPTIONAL_PRELUDE_NAMES: &[&str] = &[
    "_LOST_PAYLOAD",
    "_Cancelled",
    "_Lent",
    "_MARKS_EVERY_CLEANUP",
    "_Plan",
    "_close_when_dropped",
    "_collect_cycles",
    "_files_with",
    "_has_lost_a_payload",
    "_list_after",
    "_listed_value",
    "_needs_init",
    "_readings_differ",
    "_sorting",
    "_time_stands_still",
    "_until_collection",
    "_withheld",
];

fn main() -> ExitCode {
    let mut trials = Vec::new();
    for folder in entries(&repository_path("crates/conformance/released")) {
        let name = folder.file_name().unwrap().display().to_string();
        let release = Arc::new(Release::read(&folder).unwrap());
        for (position, program) in release.programs.iter().enumerate() {
            let release = release.clone();
            let test = move || finish(&release, &release.programs[position]);
            trials.push(Trial::test(format!("{name}::{}", program.name), test));
        }
        let lines = std::fs::read_to_string(folder.join(INTERFACE_FILE)).unwrap();
        let (prelude, rest) =
            lines.lines().map(str::to_owned).partition(|it| it.starts_with("prelude "));
        let grown = move || check_interface(&rest);
        trials.push(Trial::test(format!("{name}::the_interface_has_only_grown"), grown));
        let suffices = move || check_prelude(&prelude);
        trials.push(Trial::test(format!("{name}::its_prelude_has_all_that_rust_needs"), suffices));
    }
    libtest_mimic::run(&Arguments::from_args(), trials).exit_code()
}

/// Runs the program on from where it was saved, and also from its start, as a queued launch would.
fn finish(release: &Release, saved: &SavedProgram) -> Result<(), Failed> {
    let (program, budget) = (release.link(saved)?, Budget::default());
    let (rest, whole) = match &saved.halfway {
        Halfway::TopLevel(image) => (
            printed_by(Machine::restore(program.clone(), image.clone(), budget)?)?,
            printed_by(Machine::for_top_level(program, budget))?,
        ),
        Halfway::Agents(pause) => {
            let mut world = World::resume(program.clone(), Mode::Plain, pause.clone());
            world.finish();
            (world.output, World::run(program, Mode::Plain).output)
        }
    };
    assert_eq!(rest, saved.printed_after, "from halfway");
    assert_eq!(whole, saved.printed_before.clone() + &saved.printed_after, "from the start");
    Ok(())
}

fn printed_by(mut machine: Machine) -> Result<String, Failed> {
    match Mode::Plain.drive(&mut machine, &mut Vec::new()) {
        Stop::Built => Ok(machine.take_output().into_iter().map(|Output::Text(it)| it).collect()),
        stop => Err(format!("it stopped with {stop:?}").into()),
    }
}

fn check_interface(released: &BTreeSet<String>) -> Result<(), Failed> {
    let gone = released - &interface();
    if gone.is_empty() { Ok(()) } else { Err(format!("stored programs need {gone:#?}").into()) }
}

fn check_prelude(released: &BTreeSet<String>) -> Result<(), Failed> {
    let rust = rust_in(&repository_path("crates/machine/src"));
    let mut lacking = prelude_names();
    lacking.retain(|name| !released.contains(&format!("prelude {name}")));
    lacking
        .retain(|it| rust.contains(&format!("\"{it}\"")) && !OPTIONAL_PRELUDE_NAMES.contains(it));
    if lacking.is_empty() {
        return Ok(());
    }
    Err(format!("stored programs lack {lacking:?}: see `OPTIONAL_PRELUDE_NAMES`").into())
}

fn rust_in(path: &Path) -> String {
    match path.extension() {
        _ if path.is_dir() => entries(path).iter().map(|it| rust_in(it)).collect(),
        Some(extension) if extension == "rs" => std::fs::read_to_string(path).unwrap(),
        _ => String::new(),
    }
}
