//! Where an agent has been, and which variables hold its bytes: in `run`, and in `results`.

use serde_json::{Value, json};

use crate::harness::{Cluster, Running, launches, wait_until};

const TOUR: &str = "
from waypoint import spawn, travel
def child():
    travel('depot-1')
    raise ValueError('child')
def main(*_):
    for hop in range(1, 21):
        travel(f'depot-{hop % 3}')
    spawn(child).join()
";

#[test]
fn reports_and_runs_show_the_places_passed_with_a_node_down() {
    let mut cluster = Cluster::start(3, 3);
    cluster.kill_nodes([1]);
    cluster.launch(TOUR, "tour", &launches(1, "depot-0"));
    let outcome = &cluster.outcomes("tour")[0];
    let places = [0, 1, 2, 0, 1, 2, 0, 1, 2].map(|number| format!("depot-{number}"));
    assert_eq!(outcome["state"]["path"], json!({"places": places, "left_out": 12}));
    let child = json!({"places": ["depot-2", "depot-1"], "left_out": 0});
    assert_eq!(outcome["failures"][0]["state"]["path"], child);

    cluster.write("job.py", TOUR);
    let run = cluster.run(&["run", "job.py"], "").fails(1, "Path: depot-0 → (12 more) → depot-1");
    let is_hop = |line: &&str| line.contains('→') && line.ends_with(')');
    let hop = |hop| format!("main: depot-{} → depot-{} (job.py:8)", hop % 3, (hop + 1) % 3);
    let last = "child#1: depot-2 → depot-1 (job.py:4)".to_owned();
    let expected: Vec<String> = (0..20).map(hop).chain([last]).collect();
    assert_eq!(run.stderr.lines().filter(is_hop).collect::<Vec<_>>(), expected);
    assert_eq!(run.stdout, "");

    let quiet = cluster.run(&["run", "job.py", "--no-path"], "").fails(1, "Path: depot-0");
    assert!(!quiet.stderr.contains("main: "), "{quiet:?}");
}

#[test]
fn a_refusal_and_a_long_wait_are_shown_while_they_last() {
    let cluster = Cluster::start(1, 2);
    cluster.set_capacity("depot-1", 0);
    let source = "import waypoint as w\ndef main():\n w.travel('depot-1')\n w.receive()";
    cluster.write("job.py", source);
    let running = Running::start(&mut cluster.command(&["run", "job.py"]));
    let refusal = "main: depot-0 → depot-1 refused as full (job.py:3)";
    wait_until("it is refused", || running.stderr().contains(refusal));
    cluster.set_capacity("depot-1", 1);
    let wait = "main: at depot-1, waiting for a message (job.py:4)";
    wait_until("it waits", || running.stderr().contains(wait));
    assert_eq!(running.stderr().matches(refusal).count(), 1);
}

fn holders(outcome: &Value) -> Vec<(&str, &str, u64)> {
    let holders = outcome["state"]["memory"]["holders"].as_array().unwrap().iter();
    let large = holders.filter(|holder| holder["bytes"].as_u64().unwrap() >= 1 << 20);
    let named = large.map(|holder| {
        let (function, variable) = (holder["function"].as_str(), holder["variable"].as_str());
        (function.unwrap(), variable.unwrap_or("-"), holder["bytes"].as_u64().unwrap() >> 20)
    });
    named.collect()
}

#[test]
fn a_failure_for_size_says_which_variables_hold_the_bytes() {
    let cluster = Cluster::start(1, 2);
    let source = "
from waypoint import agent, travel
def carry(same, depth):
    own = bytes(2 << 20)
    return carry(same, depth - 1) if depth else [bytes(1 << 20), travel('depot-1')]
def child():
    photos = [bytes(12 << 20)]
    photos.append(photos)
    carry(photos, 2)
def hoard(log):
    while True:
        log.append(bytes(32 << 20))
def main(*_):
    stays = bytes(3 << 20)
    agent(child)
    hoard([])
";
    cluster.launch(source, "large", &launches(1, "depot-0"));
    let outcome = &cluster.outcomes("large")[0];
    let over_budget = holders(outcome);
    assert!(
        matches!(over_budget[..], [("hoard", "log", 224..), .., ("main", "stays", 3)]),
        "{outcome}"
    );

    let source = source.replace("    hoard([])\n", "");
    cluster.launch(&source, "refused", &launches(1, "depot-0"));
    let refused = &cluster.outcomes("refused")[0]["failures"][0];
    assert_eq!(holders(refused), [("child", "photos", 12), ("carry", "own", 6), ("carry", "-", 1)]);
}
