//! Every line that a plan commits is launched or reported, and a command on a tick's batch reaches its plan.

use std::collections::BTreeSet;
use std::path::Path;

use serde_json::{Value, json};
use waypoint_local::{Host, Throwaway};

use super::NEVER;
use crate::harness::{BINARY, Cluster, wait_until};

fn ids(outcomes: &[Value]) -> BTreeSet<String> {
    outcomes.iter().map(|it| it["id"].as_str().unwrap().to_owned()).collect()
}

fn fail_over(cluster: &mut Cluster) {
    let status = cluster.status();
    let leader = status["places"][0]["leader"].as_str().unwrap();
    let node = leader[1..].parse().unwrap();
    cluster.kill_nodes([node]);
    cluster.start_nodes([node]);
    cluster.wait_until_serving();
}

#[test]
fn bad_lines_stop_no_others_and_are_kept_with_their_text_through_a_failover() {
    let mut cluster = Cluster::start(3, 3);
    // The long lines complete a round, which the plan's home then drops.
    let source = "
from gates import wait_at
def plan(due):
    yield {'id': 7, 'place': 'depot-1', 'args': ['first']}
    yield {'id': 7, 'place': 'depot-1', 'args': ['second']}
    yield {'id': 'x', 'place': 'nowhere'}
    yield {'id': 'y', 'place': 'depot-1', 'argz': []}
    for number in range(4):
        yield {'id': f'long {number}', 'place': 'depot-1', 'args': ['x' * (1 << 20)]}
    wait_at('gate')
    yield {'id': 'last', 'place': 'depot-1', 'args': ['']}
def main(text):
    return text[:5]
";
    cluster.set_schedule("uk", source, &[NEVER, "--place=depot-2"]);
    let batch = cluster.batch_of_tick("uk", 0);
    cluster.wait_for_agents_at("depot-2", "gate", 1);
    fail_over(&mut cluster);
    cluster.open_gate("depot-2", "gate");
    // The tick has the first refusal. That of line 2 comes later than the others if its place is busy.
    let results = cluster.run(&["results", &batch, "--wait"], "").fails(1, "every line that");
    let errors = ["line 2: the id `7`", "line 3: there is no place"];
    assert!(errors.iter().any(|it| results.stderr.contains(it)), "{results:?}");
    let outcomes = results.lines();
    assert_eq!(outcomes.len(), 6);
    assert!(outcomes.iter().any(|it| it["id"] == "7" && it["result"] == "first"));

    let hidden = "uk (plan)-19700101T000000Z";
    let records = cluster.run(&["results", hidden], "").succeeds().lines();
    assert_eq!(ids(&records), ["line 2", "line 3", "line 4", "plan"].map(String::from).into());
    let record = |id: &str| &records.iter().find(|it| it["id"] == id).unwrap()["result"];
    assert!(record("line 2")["error"].as_str().unwrap().starts_with("the id `7`"), "{records:?}");
    assert_eq!(record("line 3")["line"], r#"{"id":"x","place":"nowhere"}"#);
    cluster.run(&["close", &batch], "").succeeds();
    cluster.run(&["forget", &batch], "").succeeds();
    cluster.run(&["results", hidden], "").fails(2, "forgotten");
}

#[test]
fn what_a_plan_prints_is_no_line_and_a_dropped_step_loses_none() {
    let cluster = Cluster::start(1, 1);
    let source = r#"
import sys
from waypoint import rebind
def plan(due):
    for number in range(500):
        print('\x1eplan 999 {"id": "forged", "place": "depot-0"}')
        sys.stdout.write(f'\x1eplan {number}\n')
        rebind('inventory').add('taken', 1)
        yield {'id': number, 'place': 'depot-0'}
    rebind('inventory').add('taken', 1)
    hoard = []
    while True:
        hoard.append('x' * due * 1000)
def main():
    pass
"#;
    cluster.set_schedule("uk", source, &[NEVER, "--fuel=5000000", "--max-memory=8MiB"]);
    for (due, taken) in [(0, 500), (9, 1000)] {
        let results = cluster.run(&["results", &cluster.batch_of_tick("uk", due), "--wait"], "");
        let outcomes = results.fails(1, "BudgetExceeded").lines();
        assert_eq!(ids(&outcomes), (0..500).map(|it| it.to_string()).collect());
        assert_eq!(cluster.stock("depot-0", "taken"), taken);
    }
}

#[test]
fn a_child_that_fails_or_is_lost_fails_the_tick_and_loses_no_line() {
    let cluster = Cluster::start(1, 3);
    let source = "
from gates import wait_at
from waypoint import spawn, travel
def ask(due):
    travel('depot-2')
    assert due, 'the ledger is closed'
    wait_at('gate')
def plan(due):
    try:
        spawn(ask, due).join()
    except Exception:
        pass
    # They make it pause twice.
    for number in range(10):
        yield {'id': number, 'place': 'depot-1', 'args': ['x' * (1 << 20)]}
def main(_):
    pass
";
    cluster.set_schedule("uk", source, &[NEVER]);
    let results = cluster.run(&["results", &cluster.batch_of_tick("uk", 0), "--wait"], "");
    assert_eq!(results.fails(1, "the ledger is closed").lines().len(), 10);

    let batch = cluster.batch_of_tick("uk", 1);
    cluster.wait_for_agents_at("depot-2", "gate", 1);
    cluster.run(&["place", "declare-lost", "depot-2", "--force"], "").succeeds();
    wait_until("the tick has failed", || cluster.runs("uk", "failed").len() == 2);
    assert_eq!(cluster.run(&["results", &batch], "").lines().len(), 10);
    assert!(cluster.runs("uk", "failed")[1]["error"].as_str().unwrap().contains("in a child"));
}

#[test]
fn an_imported_plan_runs_and_its_decimal_is_refused_and_every_view_says_so() {
    let cluster = Cluster::start(1, 1);
    let common = "
from decimal import Decimal
def plan(due):
    yield {'id': 'text', 'place': 'depot-0', 'args': ['1.005']}
    yield {'id': 'number', 'place': 'depot-0', 'args': [{'tariff': Decimal('1.005')}]}
";
    cluster.write("common.py", common);
    cluster.set_schedule("uk", "from common import *\ndef main(tariff): pass", &[NEVER]);
    let batch = cluster.batch_of_tick("uk", 0);
    wait_until("the tick has failed", || cluster.runs("uk", "failed").len() == 1);
    let checked = cluster.run(&["results", &batch, "--check"], "").fails(1, "Decimal('1.005')");
    assert_eq!(ids(&checked.lines()), ["text".to_owned()].into());
    let failures = cluster.run(&["batches", "--failures", &batch], "").succeeds().stdout;
    assert!(failures.contains("The plan has failed with TypeError: line 2"), "{failures}");
}

#[test]
fn kill_close_and_forget_reach_the_plan() {
    let mut cluster = Cluster::start(3, 3);
    let source = "
from gates import wait_at
from waypoint import rebind
def plan(due):
    try:
        wait_at(f'gate {due}')
    finally:
        rebind('inventory').put(f'unwound {due}', 1)
    yield {'id': 'a', 'place': 'depot-1'}
def main():
    pass
";
    cluster.set_schedule("uk", source, &[NEVER, "--place=depot-1"]);
    let [killed, forgotten, closed] = [0, 1, 2].map(|due| {
        let batch = cluster.batch_of_tick("uk", due);
        cluster.wait_for_agents_at("depot-1", &format!("gate {due}"), 1);
        batch
    });
    cluster.run(&["cancel", &killed, "--kill"], "").succeeds();
    cluster.run(&["close", &forgotten], "").succeeds();
    wait_until("it is forgotten", || cluster.run(&["forget", &forgotten], "").status == Some(0));
    cluster.run(&["close", &closed], "").succeeds();
    fail_over(&mut cluster);
    wait_until("all have failed", || cluster.runs("uk", "failed").len() == 3);
    let unwound = [0, 1, 2].map(|due| cluster.stock("depot-1", &format!("unwound {due}")));
    assert_eq!(json!(unwound), json!([null, 1, 1]));
    crate::storm::wait_until_nothing_is_left(&cluster);
}

#[test]
fn a_tick_runs_until_its_launches_end_even_if_its_driver_has_seen_none() {
    let mut cluster = Cluster::start(3, 3);
    let source = "
from gates import wait_at
def plan(due):
    for number in range(4):
        yield {'id': number, 'place': 'depot-1', 'args': ['x' * (1 << 20)]}
    wait_at('gate')
def main(_):
    wait_at('gate')
    raise ValueError
";
    cluster.set_schedule("uk", source, &[NEVER, "--place=depot-2"]);
    cluster.batch_of_tick("uk", 0);
    cluster.wait_for_agents_at("depot-2", "gate", 1);
    fail_over(&mut cluster);
    cluster.open_gate("depot-2", "gate");
    wait_until("the plan has ended", || {
        cluster.run(&["batches", "--json"], "").lines()[0]["batches"][0]["launchers_sending"] == 0
    });
    assert_eq!(cluster.runs("uk", "running").len(), 1);
    cluster.open_gate("depot-1", "gate");
    wait_until("the tick has failed", || cluster.runs("uk", "failed").len() == 1);
}

/// `depot-K` and node K are in region K mod 3. Together the plans have more lines than the driver has room for.
#[test]
fn lines_that_wait_for_a_region_hold_nothing_that_other_plans_need() {
    let nodes = Throwaway::start_on(Path::new(BINARY), Host::on_loopback(9, 3), 3);
    let mut cluster = Cluster::of(nodes.unwrap());
    cluster.run(&["status", "--wait-healthy"], "").succeeds();
    let source = "
from waypoint import rebind
def plan(due):
    for number in range(8000):
        yield {'id': number, 'place': 'depot-0'}
    yield {'id': 'up', 'place': 'depot-2'}
def main():
    rebind('inventory').add('ran', 1)
";
    cluster.set_schedule("uk", source, &[NEVER, "--place=depot-1"]);
    cluster.launch(
        "from waypoint import receive\ndef main(_): receive()",
        "b",
        &crate::harness::launches(1, "depot-0"),
    );
    cluster.kill_nodes([0, 3, 6]);
    (0..12).for_each(|due| _ = cluster.batch_of_tick("uk", due));
    wait_until("each plan's last line has run", || cluster.stock("depot-2", "ran") == 12);
    // Nor does a question about a launch wait for its first place.
    let history = cluster.run(&["history", "b", "a0"], "").fails(1, "incomplete without depot-0");
    assert!(history.stdout.contains("unknown"), "{}", history.stdout);
}
