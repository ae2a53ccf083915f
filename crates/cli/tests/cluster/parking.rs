//! Launching while some homes are out of reach.

use std::fs::File;

use serde_json::json;

use crate::harness::{Cluster, Running, wait_until};

/// The client's window.
const WINDOW: usize = 32_768;

#[test]
fn launches_go_on_past_those_whose_homes_are_down_and_the_first_line_still_wins() {
    const IDS: usize = 16;
    const REPEATED_LINES: usize = 3 * WINDOW;
    let line = |id: String, number| json!({"id": id, "place": "depot-1", "args": [number]});
    let early = (0..REPEATED_LINES).map(|at| line(format!("early-{:02}", at % IDS), at));
    let late = (0..IDS).map(|at| line(format!("late-{at:02}"), IDS + at));
    let input: String = early.chain(late).map(|line| format!("{line}\n")).collect();

    let mut cluster = Cluster::start(4, 4);
    cluster.run(&["status", "--wait-healthy"], "").succeeds();
    // Two of the four places have two of their replicas there.
    cluster.kill_nodes([0, 1]);
    cluster.write("job.py", "def main(number): return number");
    let path = cluster.directory().join("input");
    std::fs::write(&path, input).unwrap();
    let mut command = cluster.command(&["launch", "job.py", "--batch", "parked"]);
    let launch = Running::start(command.stdin(File::open(path).unwrap()));

    wait_until("the end of the input is reached", || launch.stdout().contains("late"));
    let acknowledged = launch.stdout();
    let waiting = (0..IDS).filter(|id| !acknowledged.contains(&format!("early-{id:02}")));
    assert!(waiting.count() * (REPEATED_LINES / IDS) > WINDOW, "too few homes were down");

    cluster.start_nodes([0, 1]);
    let conflicts = format!("{} launches were not made", REPEATED_LINES - IDS);
    assert_eq!(launch.finish().fails(1, &conflicts).lines().len(), 2 * IDS);
    assert_eq!(cluster.results("parked"), (0..2 * IDS).collect::<Vec<_>>());
}
