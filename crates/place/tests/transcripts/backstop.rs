//! A place's side of its host's backstop.

use std::time::Duration;

use waypoint_place::{Backstop, Fault, LaunchKey, Limits};

use crate::world::{A, World, failures, result};

struct IsolatesAll;

impl Backstop for IsolatesAll {
    fn watch(&self, _: &LaunchKey, _: Duration, _: &mut dyn FnMut()) {
        panic!("the code of an isolated launch ran inline");
    }

    fn is_isolated(&self, _: &LaunchKey) -> bool {
        true
    }
}

pub struct SmallHost;

impl Backstop for SmallHost {
    fn memory_bytes_max(&self) -> u64 {
        8 << 20
    }
}

#[test]
fn isolation_changes_no_answer_and_runs_nothing_on_the_places_own_thread() {
    let source = "
def echo():
    for _ in range(5):
        sender, number = receive()
        send(sender, number + 1)
def main():
    child, number = spawn(echo), 0
    for _ in range(5):
        send(child, (me(), number))
        number = receive()
    travel('b')
    return [number, here()]
";
    let mut world = World::new();
    world.set_backstop(&IsolatesAll);
    world.launch(Limits::default(), source);
    assert_eq!(result(&world.finish()), serde_json::json!([5, "b"]));
}

/// The agent's second step has been handed to the host.
fn with_isolated_step() -> World {
    let mut world = World::new();
    let source = "def main():\n    found = 42\n    sleep(10)\n    stock.put('key', found)\n";
    world.launch(Limits::default(), source);
    world.pass(5.0);
    world.set_backstop(&IsolatesAll);
    world.parks_steps = true;
    world.pass(10.0);
    world
}

#[test]
fn a_blamed_step_has_no_effects_and_its_report_shows_the_state_before_it() {
    let mut world = with_isolated_step();
    world.parked[0].blame(Fault::Hang);
    world.unpark(A);
    let outcome = world.finish();
    assert_eq!(failures(&outcome), ["BudgetExceeded"]);
    assert_eq!(world.row(A, "key"), None);
    let frames = &outcome.result.as_ref().unwrap_err().failure.frames;
    assert_eq!(frames[0].variables, [("found".to_owned(), "42".to_owned())]);
}

#[test]
fn an_agent_whose_state_cannot_even_be_read_fails_with_the_launchs_arguments() {
    let mut world = with_isolated_step();
    world.parked[0].blame(Fault::Crash);
    world.parked[0].blame(Fault::Crash);
    world.unpark(A);
    let outcome = world.finish();
    assert_eq!(failures(&outcome), ["MachineFault"]);
    let frames = &outcome.result.as_ref().unwrap_err().failure.frames;
    assert_eq!(frames[0].variables, [("arguments".to_owned(), "[]".to_owned())]);
}

/// An allocation that the host refuses ends the process, although the step may be within its budget.
#[test]
fn a_step_that_crashes_on_a_small_host_waits_for_a_larger_one() {
    let mut world = World::new();
    let source = "def main():\n    sleep(10)\n    for _ in range(200_000): pass\n    return 42\n";
    world.launch(Limits::default(), source);
    world.pass(5.0);
    world.set_backstop(&SmallHost);
    world.parks_steps = true;
    world.pass(10.0);
    world.parked[0].blame(Fault::Crash);
    world.unpark(A);
    world.pass(5.0);
    world.parks_steps = false;
    world.set_backstop(&());
    world.fail_over(A);
    assert_eq!(result(&world.finish()), 42);
}

#[test]
fn a_budget_that_is_larger_than_the_host_cannot_abort_it() {
    for value in ["'x' * (1 << 50)", "[0] * (1 << 50)", "bytes(1 << 50)", "1 << (1 << 50)"] {
        let mut world = World::new();
        world.set_backstop(&SmallHost);
        let limits = Limits { fuel: u64::MAX, memory_bytes: u64::MAX, ..Limits::default() };
        world.launch(limits, &format!("def main():\n    size = len([{value}])\n"));
        let outcome = world.finish();
        assert_eq!(failures(&outcome), ["BudgetExceeded"], "{value}");
        let help = &outcome.result.as_ref().unwrap_err().failure.help;
        assert!(help.as_ref().is_some_and(|help| help.contains("only 8 MiB")), "{help:?}");
    }
}

/// Each report takes about a millisecond and costs no fuel, so thousands in one step would look like a hang.
#[test]
fn reporting_on_failed_children_counts_as_progress() {
    let source = "
BIG = 7**2000
def child(a, b, c, d):
    1 / 0
def main():
    for _ in range(100):
        agent(child, BIG, BIG, BIG, BIG)
";
    let mut world = World::new();
    let before = waypoint_machine::fuel_spent_on_this_thread();
    world.launch(Limits::default(), source);
    assert_eq!(world.finish().failures.len(), 100);
    assert!(waypoint_machine::fuel_spent_on_this_thread() - before > 100 * 1000);
}
