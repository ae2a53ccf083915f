//! Random agents print what they do under CPython. Set `WAYPOINT_ORACLE_SEED` and `WAYPOINT_ORACLE_COUNT` for
//! other or more of them.

use std::process::Command;

use waypoint_compiler::Sources;
use waypoint_conformance::{Mode, repository_path, setting};

const PYTHON: &str = "python3.11";
const PROGRAMS: u64 = 20;

fn compare(kind: &str) {
    if Command::new(PYTHON).arg("-V").output().is_err() {
        return eprintln!("WARNING: there is no {PYTHON}, so this test is SKIPPED.");
    }
    let count = setting("WAYPOINT_ORACLE_COUNT", PROGRAMS);
    for seed in (setting("WAYPOINT_ORACLE_SEED", 0) * count..).take(count as usize) {
        let folder = tempfile::tempdir().unwrap();
        let mut script = Command::new(PYTHON);
        script.arg("-B").arg(repository_path("tests/oracle/agents.py"));
        assert!(
            script.args([kind, &seed.to_string()]).arg(folder.path()).status().unwrap().success()
        );
        let world = crate::run(&Sources::at(folder.path().join("main.py")), Mode::Plain);
        let tracebacks = String::from_iter(world.failures.iter().map(|it| it.traceback.as_str()));
        let expected = std::fs::read_to_string(folder.path().join("main.out")).unwrap();
        assert_eq!(world.output, expected, "agents.py {kind} {seed}\n{tracebacks}");
    }
}

#[test]
fn modules_run_where_the_source_imports_them() {
    compare("imports");
}

#[test]
fn values_mean_the_same_after_a_message() {
    compare("messages");
}

#[test]
fn streams_act_as_those_of_the_c_module() {
    compare("streams");
}

#[test]
fn coders_act_as_those_of_the_c_module() {
    compare("coders");
}

#[test]
fn elements_act_as_those_of_the_c_module() {
    compare("elements");
}

#[test]
fn pickles_act_as_those_of_the_c_module() {
    compare("pickles");
}

#[test]
fn compressors_act_as_those_of_the_c_module() {
    compare("compressors");
}

#[test]
fn smaller_modules_act_as_their_c_versions() {
    compare("helpers");
}
