//! `place declare-lost`: every launch is accounted for, and the cluster carries on.
//!
//! With seven nodes, `depot-1` is on n1 to n3 and `depot-2` on n2 to n4. The map is on n0, n2 and n4.

use serde_json::{Value, json};

use crate::harness::{Cluster, launches, wait_until};

const TRAVELLER: &str = "
from waypoint import go, here, sleep
from gates import stock
def main(number):
    stock.add('started', 1)
    while not stock.get('leave'):
        sleep(0.05)
    if number % 2:
        assert go('depot-1')
    while not stock.get('end'):
        sleep(0.05)
    return go('depot-1').reason
";
const VISITOR: &str = "
from waypoint import go
def main(number):
    return bool(go('depot-1'))
";
const COUNT: usize = 60;

fn place(cluster: &Cluster, name: &str) -> Value {
    let status = cluster.status();
    let mut places = status["places"].as_array().unwrap().iter();
    places.find(|place| place["name"] == name).cloned().unwrap_or_default()
}

#[test]
fn two_places_are_lost_together_and_every_launch_is_accounted_for() {
    let mut cluster = Cluster::start(7, 7);
    cluster.launch(TRAVELLER, "b", &launches(COUNT, "depot-5"));
    wait_until("all have started", || cluster.stock("depot-5", "started") == COUNT);
    cluster.kill_nodes([2, 3]);
    cluster.open_gate("depot-5", "leave");
    wait_until("half are in doubt", || place(&cluster, "depot-5")["in_doubt"] == COUNT / 2);

    let first = cluster.run(&["place", "declare-lost", "depot-1"], "").succeeds();
    assert!(first.stderr.contains("the census waits for depot-2:"), "{}", first.stderr);
    let second = cluster.run(&["place", "declare-lost", "depot-2"], "").succeeds();
    assert!(!second.stderr.contains("the census waits"), "{}", second.stderr);
    cluster.start_nodes([2, 3]);
    cluster.open_gate("depot-5", "end");

    let results = cluster.run(&["results", "b", "--wait"], "").fails(1, "depot-1, depot-2");
    let outcomes = results.lines();
    assert!((COUNT / 2..COUNT).contains(&outcomes.len()), "{outcomes:?}");
    for outcome in outcomes {
        let number: usize = outcome["id"].as_str().unwrap()[1..].parse().unwrap();
        if number % 2 == 1 {
            assert_eq!(outcome["error"]["type"], "PlaceLost", "{outcome}");
            assert!(outcome["error"]["message"].as_str().unwrap().contains("may be stale"));
            assert_eq!(
                outcome["state"]["frames"][0]["variables"]["number"],
                number.to_string(),
                "{outcome}"
            );
        } else {
            assert_eq!(outcome["result"], "retired", "{outcome}");
        }
    }

    cluster.run(&["results", "unheard-of"], "").fails(1, "may have been lost");
    cluster.run(&["cancel", "b"], "").succeeds();
    cluster.run(&["forget", "b"], "").succeeds();
    cluster.launch(VISITOR, "new", &launches(COUNT, "depot-5"));
    assert_eq!(cluster.results("new"), vec![json!(false); COUNT]);
    assert_eq!(place(&cluster, "depot-1"), Value::Null);
    cluster.wait_until_serving();
}

/// A batch of one launch whose home is its first place leaves no trace anywhere else.
#[test]
fn a_launch_that_is_repeated_after_all_trace_of_it_was_lost_does_not_run_again() {
    const ERRAND: &str = "
from waypoint import rebind
def main(number):
    return rebind('inventory').add('runs', 1)
";
    let cluster = Cluster::start(3, 2);
    let batches: Vec<String> = (0..8).map(|number| format!("b{number}")).collect();
    let launch_each = || {
        let launch = |batch: &String| {
            cluster.launch(ERRAND, batch, &launches(1, "depot-1"));
            cluster.run(&["results", batch, "--wait"], "")
        };
        batches.iter().map(launch).collect::<Vec<_>>()
    };
    let before: Vec<_> = launch_each().into_iter().map(|run| run.succeeds().lines()).collect();
    for (runs, lines) in (1..).zip(&before) {
        let results: Vec<_> = lines.iter().map(|line| &line["result"]).collect();
        assert_eq!(results, [&Value::from(runs)], "each has run once");
    }
    cluster.run(&["place", "declare-lost", "depot-1"], "").succeeds();
    let mut traceless = 0;
    for (after, before) in launch_each().into_iter().zip(before) {
        if after.lines() == before {
            // Its own record survives, but nobody can know that its batch had no other at depot-1.
            after.fails(1, "recorded at depot-1 are lost");
            continue;
        }
        let [outcome] = &after.succeeds().lines()[..] else { panic!("there is one launch") };
        assert_eq!(outcome["error"]["type"], "PlaceLost", "{outcome}");
        assert!(outcome["error"]["message"].as_str().unwrap().contains("may have run"));
        traceless += 1;
    }
    assert!(traceless > 0, "no batch had its home at depot-1");
    assert!(traceless < batches.len(), "no batch kept its outcome");
    assert_eq!(cluster.stock("depot-0", "runs"), Value::Null);
}

#[test]
fn a_place_whose_disks_are_all_wiped_halts_until_it_is_declared_lost() {
    let mut cluster = Cluster::start(7, 2);
    cluster.launch(VISITOR, "before", &launches(COUNT, "depot-0"));
    assert_eq!(cluster.results("before"), vec![json!(true); COUNT]);
    cluster.launch(TRAVELLER, "b", &launches(COUNT, "depot-0"));
    wait_until("all have started", || cluster.stock("depot-0", "started") == COUNT);
    assert_eq!(place(&cluster, "depot-1")["halted"], false);

    // That is two of the three disks of depot-0 as well, and it recovers from the third.
    cluster.kill_nodes([1, 2, 3]);
    for node in [1, 2, 3] {
        std::fs::remove_dir_all(cluster.directory().join(format!("n{node}"))).unwrap();
    }
    cluster.start_nodes([1, 2, 3]);
    cluster.open_gate("depot-0", "leave");
    wait_until("depot-1 has halted", || place(&cluster, "depot-1")["halted"] == true);
    assert!(cluster.run(&["status"], "").succeeds().stdout.contains("depot-1 has HALTED"));

    cluster.run(&["place", "declare-lost", "depot-1"], "").succeeds();
    cluster.open_gate("depot-0", "end");
    cluster.run(&["results", "b", "--wait"], "").fails(1, "depot-1");
}
