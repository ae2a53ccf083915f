//! `waypoint check` and `waypoint run`, from outside: what goes to which stream, and the exit status.

use std::process::{Command, Stdio};

use tempfile::TempDir;

#[derive(Debug)]
struct Run {
    status: Option<i32>,
    stdout: String,
    stderr: String,
}

fn run_with_stdout(source: &str, arguments: &[&str], stdout: Stdio) -> Run {
    let directory = TempDir::new().unwrap();
    std::fs::write(directory.path().join("job.py"), source).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_waypoint"));
    command.env_remove("WAYPOINT_CLUSTER");
    let output = command.args(arguments).current_dir(&directory).stdout(stdout).output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    Run { status: output.status.code(), stdout: text(output.stdout), stderr: text(output.stderr) }
}

fn waypoint(source: &str, arguments: &[&str]) -> Run {
    run_with_stdout(source, arguments, Stdio::piped())
}

impl Run {
    #[track_caller]
    fn expect(&self, status: i32, stdout: &str, in_stderr: &str) {
        assert_eq!((self.status, self.stdout.as_str()), (Some(status), stdout), "{self:?}");
        assert!(self.stderr.contains(in_stderr), "{self:?}");
        // On a slow machine, any command may say what it is waiting for.
        let is_quiet = self.stderr.lines().all(|line| line.starts_with("waiting"));
        assert_eq!(is_quiet, in_stderr.is_empty(), "{self:?}");
    }
}

#[test]
fn check_runs_the_top_level_and_not_main() {
    let check = |source| waypoint(source, &["check", "job.py"]);
    check("def main(): print(1 / 0)").expect(0, "", "");
    check("print('top')\ndef main(): pass").expect(0, "", "top");
    check("print(1 / 0)\ndef main(): pass").expect(1, "", "ZeroDivisionError");
    check("import absent\ndef main(): pass").expect(1, "", "ModuleNotFoundError");
    check("x = 'a' * (31 << 20)\ndef main(): pass").expect(2, "", "a built program may have");
    check("x = 1").expect(2, "", "has no `main`");
    check("def main():\n from waypoint import tavel").expect(0, "", "has no `tavel`");
}

#[test]
fn a_compile_error_shows_its_source_line() {
    for command in ["check", "run"] {
        waypoint("print(1)\nx = = 2\n", &[command, "job.py"]).expect(2, "", "x = = 2");
    }
}

#[test]
fn bad_input_exits_2() {
    waypoint("", &["run", "absent.py"]).expect(2, "", "absent.py");
    waypoint("", &["run", "job.py", "bare words"]).expect(2, "", "not JSON");
    waypoint("", &["run", "job.py", "--max-memory", "lots"]).expect(2, "", "--max-memory");
}

#[test]
fn a_file_without_main_runs_its_top_level() {
    waypoint("print('top')", &["run", "job.py"]).expect(0, "top\n", "");
}

#[test]
fn main_takes_and_gives_json() {
    let source = "print('top')\ndef main(*args):\n print('main')\n return args";
    let arguments = ["run", "job.py", "-1", "1.0", r#"{"b": 100000000000000000000000, "a": "x"}"#];
    let expected = "top\nmain\n[-1,1.0,{\"b\":100000000000000000000000,\"a\":\"x\"}]\n";
    waypoint(source, &arguments).expect(0, expected, "");
}

#[test]
fn a_result_of_none_is_not_printed() {
    waypoint("def main(): pass", &["run", "job.py"]).expect(0, "", "");
}

#[test]
fn a_failure_keeps_the_output_before_it() {
    for source in ["print('before'); 1 / 0", "def main(): print('before'); 1 / 0"] {
        waypoint(source, &["run", "job.py"]).expect(1, "before\n", "ZeroDivisionError");
    }
}

#[test]
fn the_options_set_the_budget() {
    let source = "def main(): return len([str(i) * 20 for i in range(100_000)])";
    waypoint(source, &["run", "job.py"]).expect(0, "100000\n", "");
    waypoint(source, &["run", "job.py", "--fuel", "10000"]).expect(1, "", "BudgetExceeded");
    waypoint(source, &["run", "job.py", "--max-memory", "1MiB"]).expect(1, "", "BudgetExceeded");
}

#[test]
fn a_small_budget_for_agents_does_not_limit_the_top_level() {
    let source = "N = len([str(i) * 20 for i in range(100_000)])\ndef main(): return N";
    let arguments = ["run", "job.py", "--fuel", "10000", "--max-memory", "1MiB"];
    waypoint(source, &arguments).expect(0, "100000\n", "");
}

#[test]
fn a_closed_pipe_ends_the_run_quietly() {
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let source = "for i in range(100_000): print(i)";
    run_with_stdout(source, &["run", "job.py"], writer.into()).expect(1, "", "");
}

#[test]
fn main_has_a_clock_and_randomness() {
    let source = "import waypoint as w\ndef main():\n start = w.now(); w.sleep(0.01)\n \
                  return w.now() > start, 0 <= w.random() < 1, len(w.randbytes(5))";
    waypoint(source, &["run", "job.py"]).expect(0, "[true,true,5]\n", "");
}

#[test]
fn the_throwaway_cluster_has_the_places_asked_for() {
    let source = "import waypoint as w\ndef main():\n w.travel(w.places()[-1])\n return w.here()";
    waypoint(source, &["run", "job.py"]).expect(0, "\"depot-3\"\n", "depot-0 → depot-3");
    waypoint(source, &["run", "job.py", "--places", "2", "--nodes", "3"]).expect(
        0,
        "\"depot-1\"\n",
        "depot-0 → depot-1",
    );
}

#[test]
fn a_result_has_a_line_of_its_own() {
    let source = "def main(result):\n    print('so far', end='')\n    return result";
    waypoint(source, &["run", "job.py", "1"]).expect(0, "so far\n1\n", "");
    waypoint(source, &["run", "job.py", "null"]).expect(0, "so far", "");
}

#[test]
fn a_caught_too_large_is_explained_and_the_agent_sees_only_its_refusal() {
    let source = "import waypoint as w\ndef main():\n blob = bytes(17 << 20)\n \
                  print(w.go('depot-1'))";
    let refusal = "Refusal(place='depot-1', reason='too_large')\n";
    waypoint(source, &["run", "job.py"]).expect(0, refusal, "17.0 MiB  blob, in main (job.py:4)");
    waypoint(source, &["run", "job.py", "--no-path"]).expect(0, refusal, "");
}

#[test]
fn memory_is_reported_at_its_peak() {
    let source = "import waypoint as w\ndef main():\n for size in (1, 3, 2):\n  \
                  blob = bytes(size << 20)\n  w.sleep(0)";
    waypoint(source, &["run", "job.py", "--memory"]).expect(0, "", "3.0 MiB  blob, in main");
}

#[test]
fn staying_put_is_no_part_of_the_path() {
    let source = "import waypoint as w\ndef main():\n w.travel('depot-1')\n w.travel('depot-1')";
    let run = waypoint(source, &["run", "job.py"]);
    assert_eq!(run.stderr.matches('→').count(), 1, "{run:?}");
}

#[test]
fn a_common_mistake_comes_with_what_to_do() {
    for (body, help) in [
        ("total = 1; print(totl)", "help: did you mean `total`?"),
        ("[].apend(1)", "help: did you mean `append`?"),
        ("w.travle('depot-1')", "help: did you mean `travel`?"),
        ("travel('depot-1')", "help: add `from waypoint import travel`"),
        ("w.travel('depot1')", "the places are depot-0, depot-1, depot-2, depot-3"),
        ("w.travel('depot1')", "help: no place has that name"),
        ("w.rebind('stock').get('a')", "`waypoint table create NAME`"),
        ("box = []; w.ref(box); box.append(1)", "use `r` in place of `v`"),
        ("w.spawn(len('')).join()", "write `spawn(f, x)`"),
        ("return {1}", "help: what `main` returns leaves as JSON"),
        ("return [0] * 10**9", "asked for more at once"),
    ] {
        let source = format!("import waypoint as w\ndef main():\n {body}");
        waypoint(&source, &["run", "job.py"]).expect(1, "", help);
    }
    waypoint("def main(depot): pass", &["run", "job.py"]).expect(1, "", "the launch's arguments");
    waypoint("def mian(): pass", &["run", "job.py"]).expect(0, "", "has no `main`");
}
