//! Failed children are shown at once, and `inspect --full` gives the whole state of a failed agent.

use std::io::read_to_string;

use serde_json::Value;

use crate::harness::{Cluster, Running, launches, poll, wait_until};
use crate::stale_maps::send;

const AUDITOR: &str = "
from waypoint import receive, send, spawn, travel
def audit(stops):
    findings = []
    for stop in range(stops):
        travel(f'depot-{stop % 2}')
        findings.append(f'finding {stop}: ' + 'x' * 40_000)
    raise KeyError('sku')
def main(number):
    send(spawn(audit, 29), {'never': 'read'})
    spawn(list, range(3))
    notes = list(range(1000))
    receive()
";

fn json(cluster: &Cluster, arguments: &[&str]) -> Value {
    cluster.run(&[arguments, &["--json"]].concat(), "").succeeds().lines().remove(0)
}

fn findings(report: &Value) -> usize {
    let text = report["state"]["frames"][0]["variables"]["findings"].as_str().unwrap();
    text.matches("finding ").count()
}

#[test]
fn a_failed_child_is_shown_at_once_and_whole_states_outlive_a_restart() {
    // Most nodes hold no replica of the launch's home, and must fetch its code to show a state.
    let mut cluster = Cluster::start(6, 2);
    cluster.launch(AUDITOR, "b", &launches(1, "depot-0"));
    let waiting = Running::start(&mut cluster.command(&["results", "b", "--wait"]));
    wait_until("`results` has named the child", || waiting.stderr().contains("KeyError: 'sku'"));

    let listed = json(&cluster, &["batches", "--failures", "b"]);
    assert_eq!((&listed["failed"], &listed["failed_children"]), (&0.into(), &1.into()));
    let child = &listed["children"][0];
    assert_eq!((&child["type"], &child["running"]), (&"KeyError".into(), &true.into()));
    assert_eq!(json(&cluster, &["stuck"])["failed_children"][0], *child);
    let id = child["id"].as_str().unwrap();
    for command in [&["inspect", "b", id][..], &["stuck"], &["batches", "--failures", "b"]] {
        let shown = cluster.run(command, "").succeeds().stdout;
        assert!(shown.contains("KeyError: 'sku'"), "{shown}");
    }
    assert_eq!(findings(&json(&cluster, &["inspect", "b", id])["failures"][0]), 1);
    assert_eq!(findings(&json(&cluster, &["inspect", "b", id, "--full"])["failures"][0]), 29);

    cluster.run(&["cancel", "b"], "").succeeds();
    let results = waiting.finish().succeeds();
    assert!(results.stdout.len() < 4000, "{}", results.stdout);
    cluster.kill_nodes(0..6);
    cluster.start_nodes(0..6);
    cluster.wait_until_serving();
    for _ in 0..6 {
        let outcome = &json(&cluster, &["inspect", "b", id, "--full"])["outcome"];
        assert_eq!(findings(&outcome["failures"][0]), 29);
        assert_eq!(outcome["state"]["complete"], true);
        let notes = outcome["state"]["frames"][0]["variables"]["notes"].as_str().unwrap();
        assert_eq!(notes, format!("{:?}", Vec::from_iter(0..1000)));
        let left = |index: usize| &outcome["leftovers"]["items"][index]["frames"][0]["variables"];
        assert_eq!(left(0)["message"], "{'never': 'read'}");
        assert_eq!(left(1)["result"], "[0, 1, 2]");
        assert_eq!(outcome["leftovers"]["complete"], true);
    }
    let shown = cluster.run(&["inspect", "b", id, "--full"], "").succeeds().stdout;
    assert!(shown.contains("message = {'never': 'read'}"), "{shown}");
    cluster.run(&["forget", "b"], "").succeeds();
    assert!(cluster.run(&["inspect", "b", id, "--full"], "").stderr.contains("forgotten"));
}

#[test]
fn whole_states_for_which_an_answer_has_no_time_can_be_asked_for_singly() {
    let source = "
from waypoint import spawn
def count(shelf):
    raise KeyError(shelf)
def main(number):
    for shelf in range(20_000):
        spawn(count, shelf)
";
    let cluster = Cluster::start(1, 1);
    cluster.launch(source, "b", &launches(1, "depot-0"));
    let outcome = cluster.outcomes("b").remove(0);
    let id = outcome["id"].as_str().unwrap();

    // Each state takes a commit and a new process, so no machine shows them all in two seconds.
    let request = format!("GET /v1/batches/b/launches/{id}/agents?full=true");
    let answer = poll(|| {
        let response = read_to_string(send(&cluster, 0, &request, 2)).unwrap();
        let answer: Value = serde_json::from_str(response.split_once("\r\n\r\n")?.1).ok()?;
        answer["outcome"]["failures"].as_array().cloned()
    });
    let reports = answer.expect("the node answers");
    let (first, last) = (&reports[0], &reports[19_999]);
    assert_eq!(first["state"]["complete"], true);
    assert_eq!(last["state"]["complete"], false);

    let agent = last["agent"].as_str().unwrap();
    let alone = json(&cluster, &["inspect", "b", id, "--full", "--agent", agent]);
    assert_eq!(alone["outcome"]["failures"][19_999]["state"]["complete"], true);
}
