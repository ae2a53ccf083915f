//! `results --wait` succeeds only on a whole batch: `launch --as`, `close` and `results --expect`.

use crate::harness::{Cluster, wait_until};
use crate::scripts::{ECHO, Launcher, line};

const LAUNCH: [&str; 4] = ["launch", "job.py", "--batch", "b"];
const WAIT: [&str; 3] = ["results", "b", "--wait"];

fn start() -> Cluster {
    let cluster = Cluster::start(1, 5);
    cluster.write("job.py", ECHO);
    cluster
}

fn launch_as(name: &str) -> Vec<&str> {
    [&LAUNCH[..], &["--as", name]].concat()
}

#[test]
fn after_a_bad_line_readers_fail_until_a_repeat_or_a_close() {
    let cluster = start();
    cluster.run(&LAUNCH, &(line("plumless") + "nonsense\n")).fails(2, "line 2");
    assert_eq!(cluster.run(&WAIT, "").fails(1, "`plumless` (failed)").lines().len(), 1);
    // The two ids have the same CRC-32.
    cluster.run(&LAUNCH, &line("buckeroo")).succeeds();
    cluster.run(&WAIT, "").fails(1, "`plumless` (failed)");
    cluster.run(&LAUNCH, &(line("plumless") + &line("second"))).succeeds();
    assert_eq!(cluster.results("b").len(), 3);

    let unknown_place = line("x") + &line("y").replace("depot-0", "nowhere");
    cluster.run(&LAUNCH, &unknown_place).fails(2, "line 2");
    cluster.run(&WAIT, "").fails(1, "`x` (failed)");
    assert!(cluster.run(&["close", "b"], "").succeeds().stderr.contains("`x` (failed)"));
    cluster.run(&["close", "b"], "").succeeds();
    cluster.run(&LAUNCH, &line("later")).succeeds();
    assert_eq!(cluster.results("b").len(), 5);
    cluster.run(&["close", "typo"], "").fails(2, "there is no batch");
}

#[test]
fn a_named_launcher_is_repeated_only_by_its_namesake() {
    let cluster = start();
    cluster.run(&launch_as("north"), "nonsense\n").fails(2, "line 1");
    cluster.run(&launch_as("south"), &line("north")).succeeds();
    cluster.run(&WAIT, "").fails(1, "`north` (failed)");
    cluster.run(&launch_as("north"), &line("other")).succeeds();
    assert_eq!(cluster.results("b").len(), 2);
    cluster.run(&launch_as(""), "").fails(2, "a launcher's name");
}

#[test]
fn a_program_that_does_not_build_creates_no_batch_but_is_missed_in_one_that_exists() {
    let cluster = start();
    cluster.write("broken.py", "def main(:");
    let broken = ["launch", "broken.py", "--batch", "b"];
    cluster.run(&broken, &line("typo")).fails(2, "broken.py");
    cluster.run(&LAUNCH, &line("north")).succeeds();
    assert_eq!(cluster.results("b").len(), 1);
    cluster.run(&broken, &line("south")).fails(2, "broken.py");
    cluster.run(&WAIT, "").fails(1, "(failed)");
}

#[test]
fn nothing_repeats_a_launcher_that_died_before_its_first_line() {
    let cluster = start();
    let idle = Launcher::start(&cluster, "b");
    wait_until("the batch exists", || cluster.run(&["results", "b"], "").status == Some(0));
    idle.running.signal("KILL");
    cluster.run(&LAUNCH, &line("other")).succeeds();
    cluster.run(&WAIT, "").fails(1, "one without a name (silent)");
    cluster.run(&["close", "b"], "").succeeds();
    assert_eq!(cluster.results("b").len(), 1);
}

#[test]
fn a_living_launcher_that_is_closed_fails_although_its_input_is_idle() {
    let cluster = start();
    let mut launcher = Launcher::start(&cluster, "b");
    launcher.send("first");
    cluster.run(&["close", "b"], "").succeeds();
    assert_eq!(cluster.results("b").len(), 1);
    launcher.running.finish().fails(1, "has been closed");
}

#[test]
fn results_fails_unless_it_has_the_expected_number() {
    let cluster = start();
    cluster.run(&LAUNCH, &(line("a") + &line("b"))).succeeds();
    let expect = |count| cluster.run(&[&WAIT[..], &["--expect", count]].concat(), "");
    expect("2").succeeds();
    assert_eq!(expect("3").fails(1, "expected 3 outcomes of `b`, but found 2").lines().len(), 2);
    expect("1").fails(1, "but found 2");
    cluster.run(&["results", "b", "--expect", "3"], "").fails(1, "but found 2");
}
