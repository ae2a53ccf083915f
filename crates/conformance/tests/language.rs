//! A program prints what CPython 3.11 prints, and saving and restoring it changes nothing.
//!
//! Each program of the corpus is two tests, such as `plain::dict::order` and
//! `restored::dict::order`. The `oracle::` tests need `python3.11`. Set `WAYPOINT_ORACLE_SEED` and
//! `WAYPOINT_ORACLE_COUNT` for other or more random programs, and `WAYPOINT_ORACLE_STRIDE=1` to
//! run every one of them both ways.

use std::path::Path;
use std::process::{Command, ExitCode};

use libtest_mimic::{Arguments, Failed, Trial};
use waypoint_compiler::Sources;
use waypoint_conformance::{Mode, corpus, programs_in, repository_path, setting};

const PYTHON: &str = "python3.11";
const RANDOM_PROGRAMS: u64 = 200;
/// Random programs come in batches, so that they are made and run on every core.
const BATCHES: u64 = 20;
/// Restoring a random program after every instruction is slow, so one in this many is.
const STRIDE: u64 = 5;

fn main() -> ExitCode {
    let mut trials = corpus_trials();
    trials.extend(oracle_trials());
    libtest_mimic::run(&Arguments::from_args(), trials).exit_code()
}

fn corpus_trials() -> Vec<Trial> {
    let mut trials = Vec::new();
    for mode in Mode::ALL {
        for program in corpus() {
            let topic = stem(program.parent().expect("a program is in a topic"));
            let name = format!("{}::{topic}::{}", mode.name(), stem(&program));
            trials.push(Trial::test(name, move || compare(&program, mode)));
        }
    }
    trials
}

fn stem(path: &Path) -> String {
    path.file_stem().unwrap_or_default().to_string_lossy().into_owned()
}

fn oracle_trials() -> Vec<Trial> {
    let has_python = Command::new(PYTHON).arg("-V").output().is_ok_and(|run| run.status.success());
    if !has_python {
        eprintln!("\nWARNING: there is no {PYTHON}, so the tests against CPython are SKIPPED.\n");
    }
    let mut trials =
        vec![Trial::test("oracle::out_files_are_cpythons", || python("expect.py", &[]))];
    let first_seed = setting("WAYPOINT_ORACLE_SEED", 0) * BATCHES;
    let count = setting("WAYPOINT_ORACLE_COUNT", RANDOM_PROGRAMS).div_ceil(BATCHES);
    for seed in first_seed..first_seed + BATCHES {
        let name = format!("oracle::random_programs::seed_{seed}");
        trials.push(Trial::test(name, move || compare_random_programs(seed, count)));
    }
    trials.push(Trial::test("oracle::the_standard_library_is_cpythons", || {
        python("../../crates/compiler/standard/bundle.py", &["--check".to_owned()])
    }));
    let scripts = [
        ("order_of_sets", "set_order.py"),
        ("decimals", "decimals.py"),
        ("objects", "objects.py"),
        ("dates", "dates.py"),
        ("lifetimes", "lifetimes.py"),
        ("subclasses", "subclasses.py"),
        ("shortcuts", "shortcuts.py"),
        ("formats", "formats.py"),
        ("common_cases", "common_cases.py"),
    ];
    for (name, script) in scripts {
        trials.push(Trial::test(format!("oracle::{name}"), move || {
            (first_seed..first_seed + count).try_for_each(|seed| compare_printed(script, seed))
        }));
    }
    trials.into_iter().map(|trial| trial.with_ignored_flag(!has_python)).collect()
}

fn python(script: &str, arguments: &[String]) -> Result<(), Failed> {
    let script = repository_path("tests/oracle").join(script);
    let run = Command::new(PYTHON).arg("-B").arg(script).args(arguments).output()?;
    if run.status.success() {
        return Ok(());
    }
    Err(String::from_utf8_lossy(&[run.stdout, run.stderr].concat()).into())
}

/// Checks the program that a script prints for this seed.
fn compare_printed(script: &str, seed: u64) -> Result<(), Failed> {
    let folder = tempfile::tempdir()?;
    let (script, program) =
        (repository_path("tests/oracle").join(script), folder.path().join("printed.py"));
    let source = Command::new(PYTHON).arg(&script).arg(seed.to_string()).output()?.stdout;
    std::fs::write(&program, source)?;
    python("expect.py", &["--write".to_owned(), program.display().to_string()])?;
    let mode = if seed.is_multiple_of(STRIDE) { Mode::Restored } else { Mode::Plain };
    let describe =
        |failure: Failed| format!("seed {seed}: {}", failure.message().unwrap_or_default());
    Ok(compare(&program, mode).map_err(describe)?)
}

fn compare_random_programs(seed: u64, count: u64) -> Result<(), Failed> {
    let mut folder = tempfile::Builder::new().prefix("waypoint-oracle-").tempdir()?;
    let out = format!("--out={}", folder.path().display());
    python("generate.py", &[format!("--seed={seed}"), format!("--count={count}"), out])?;
    let programs = programs_in(folder.path());
    assert_eq!(programs.len() as u64, count);
    // A stride of 1 restores every random program, and not one in five. It is off because that is
    // slow. Set it after a change to images. No journal entry covers it, and its gain was not
    // measured.
    let restored = programs.iter().step_by(setting("WAYPOINT_ORACLE_STRIDE", STRIDE) as usize);
    let plain = programs.iter().map(|program| compare(program, Mode::Plain));
    let verdicts = plain.chain(restored.map(|program| compare(program, Mode::Restored)));
    let failures: Vec<Failed> = verdicts.filter_map(Result::err).collect();
    if failures.is_empty() {
        return Ok(());
    }
    // The programs stay on disk, to be looked at.
    folder.disable_cleanup(true);
    Err(failures.iter().filter_map(Failed::message).collect::<Vec<_>>().join("\n").into())
}

fn compare(program: &Path, mode: Mode) -> Result<(), Failed> {
    let expected = std::fs::read_to_string(program.with_extension("out"))?;
    let problem = match mode.run(&Sources::at(program)) {
        Ok(actual) if actual == expected => return Ok(()),
        Ok(actual) => first_difference(&expected, &actual),
        Err(error) => error.to_string(),
    };
    Err(format!("{} ({})\n{problem}", program.display(), mode.name()).into())
}

fn first_difference(expected: &str, actual: &str) -> String {
    let (expected, actual) = (expected.split_inclusive('\n'), actual.split_inclusive('\n'));
    let same = expected.clone().zip(actual.clone()).take_while(|(one, other)| one == other).count();
    let show = |mut lines: std::str::SplitInclusive<char>| {
        lines.nth(same).map_or("(no more output)".to_owned(), |line| format!("{line:?}"))
    };
    format!("line {}\n  CPython:  {}\n  Waypoint: {}", same + 1, show(expected), show(actual))
}
