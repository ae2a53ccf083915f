//! A stop that is the runtime's act drops its whole step. Only the program's own exception commits it.

use serde_json::json;
use waypoint_place::Limits;

use crate::world::{A, World, failures, result};

/// Statements that stop their agent, inline or in a long step, with the type of its report.
const STOPS: [(&str, &str); 4] = [
    ("'abc'.__sizeof__", "Unsupported"),
    ("sum(n for n in range(100_000)); 'abc'.__sizeof__", "Unsupported"),
    ("'x' * 10**12", "BudgetExceeded"),
    ("all(True for _ in iter(int, 1))", "BudgetExceeded"),
];

const TRANSFER: &str = "
def transfer(pauses):
    if pauses:
        stock.put('earlier', 1)
        sleep(1)
    stock.add('shelf', -3)
    print('taken')
    spawn(stock.put, 'child', 1)
    try:
        STOP
    finally:
        stock.add('van', 3)
";

fn launched(stop: &str, main: &str) -> World {
    let mut world = World::new();
    let limits = Limits { fuel: 10_000_000, ..Limits::default() };
    world.launch(limits, &(TRANSFER.replace("STOP", stop) + main));
    world
}

#[track_caller]
fn assert_no_transfer(world: &mut World, stop: &str) {
    for key in ["shelf", "van", "child"] {
        assert_eq!(world.row(A, key), None, "{key} after {stop}");
    }
}

#[test]
fn a_stop_leaves_no_row_line_or_child_of_its_step() {
    for (stop, kind) in STOPS {
        let mut world = launched(stop, "def main():\n    transfer(True)");
        let outcome = world.finish();
        assert_eq!((failures(&outcome), outcome.output.as_str()), (vec![kind], ""));
        assert_no_transfer(&mut world, stop);
        assert_eq!(world.row(A, "earlier"), Some(json!(1)));
    }
}

#[test]
fn an_exception_commits_its_step() {
    let mut world = launched("1 / 0", "def main():\n    transfer(True)");
    let outcome = world.finish();
    assert_eq!((failures(&outcome)[0], outcome.output.as_str()), ("ZeroDivisionError", "taken\n"));
    assert_eq!([world.row(A, "shelf"), world.row(A, "van")], [Some(json!(-3)), Some(json!(3))]);
}

#[test]
fn a_stop_in_an_inner_agents_first_step_fails_the_caller_whose_step_that_is() {
    for (stop, kind) in STOPS {
        let main = "def main():\n    stock.put('caller', 1)\n    agent(transfer, False)";
        let mut world = launched(stop, main);
        let outcome = world.finish();
        assert_eq!(failures(&outcome), [kind]);
        assert!(outcome.result.as_ref().unwrap_err().failure.traceback.contains("in transfer"));
        assert_no_transfer(&mut world, stop);
        assert_eq!(world.row(A, "caller"), None);
    }
}

#[test]
fn a_stop_in_an_inner_agents_later_step_leaves_its_caller_the_heap_from_before_that_step() {
    let main = "
def inner(log):
    log.append('before')
    sleep(1)
    log.append('dropped')
    transfer(False)
def main():
    log = []
    handle = agent(inner, log)
    try:
        handle.join()
    except AgentFailed:
        return log";
    for (stop, kind) in STOPS {
        let mut world = launched(stop, main);
        let outcome = world.finish();
        assert_eq!((result(&outcome), failures(&outcome)), (json!(["before"]), vec![kind]));
        assert_no_transfer(&mut world, stop);
    }
}

#[test]
fn an_agent_does_not_wait_for_ever_for_a_child_that_was_unsupported() {
    let main = "def main():\n    spawn(transfer, False)\n    return receive()";
    let (stop, kind) = STOPS.into_iter().find(|(_, kind)| *kind == "Unsupported").unwrap();
    let outcome = launched(stop, main).finish();
    assert_eq!(failures(&outcome), [kind, kind]);
}
