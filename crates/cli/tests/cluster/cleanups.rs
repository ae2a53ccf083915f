//! `waypoint cancel` and `waypoint stuck`, for a loop that waits only in cleanups.

use crate::harness::{Cluster, launches, wait_until};

const PATROL: &str = "from waypoint import sleep, travel
def main(number):
    while True:
        try: pass
        finally: travel('depot-1'); sleep(0.2); travel('depot-0')
";

#[test]
fn stuck_names_the_line_of_a_cancelled_loop_and_a_kill_ends_it() {
    let cluster = Cluster::start(1, 2);
    cluster.launch(PATROL, "b", &launches(1, "depot-0"));
    let stuck = || cluster.run(&["stuck", "--older-than=1"], "").succeeds().stdout;
    wait_until("it has begun", || {
        cluster.run(&["inspect", "b", "a0"], "").stdout.contains("line 5")
    });
    assert!(!stuck().contains("--kill"));
    cluster.run(&["cancel", "b"], "").succeeds();
    wait_until("`stuck` names its line", || stuck().contains(", line 5, in main"));
    let shown = stuck();
    assert!(shown.starts_with("1 launch cancelled, and still cleaning up, for "), "{shown}");
    assert!(shown.contains("`waypoint cancel --kill`"), "{shown}");
    cluster.run(&["cancel", "b", "--kill"], "").succeeds();
    assert!(cluster.run(&["results", "b", "--wait"], "").stdout.contains("Cancelled"));
    assert!(!stuck().contains("--kill"));
}
