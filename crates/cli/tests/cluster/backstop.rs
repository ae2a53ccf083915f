//! Steps that would hang or crash each leader in turn.

use crate::harness::{Cluster, Running, launches, text, wait_until};
#[cfg(debug_assertions)]
use crate::tokens::Owner;

fn logs(cluster: &Cluster) -> String {
    let read = |node| std::fs::read_to_string(cluster.directory().join(format!("n{node}.log")));
    (0..cluster.nodes.node_count()).map(|node| read(node).unwrap()).collect()
}

/// Only a debug build has the faults that `job.py` asks for. Before the fault it spends `fuel`, which
/// decides whether it strikes the node's own thread or a worker.
#[cfg(debug_assertions)]
fn only_the_guilty_agent_fails(fault: &str, fuel: u32, kind: &str) {
    let mut cluster = Cluster::start(3, 3);
    let (eve, ann) = (Owner::admit(&cluster, &["eve"]), Owner::admit(&cluster, &["ann"]));
    let source = format!(
        "
import gates
from waypoint import travel
def main(n, is_guilty=False):
    gates.wait_at('start')
    travel('depot-1')
    sum(range({fuel}))
    if is_guilty:
        print('debug build: {fault}')
    travel('depot-2')
    return n
"
    );
    cluster.write("job.py", &source);
    let guilty = r#"{"id": "guilty", "place": "depot-0", "args": [9, true]}"#;
    let launch = ["launch", "job.py", "--batch", "b"];
    eve.run(&launch, &(launches(2, "depot-0") + guilty)).succeeds();
    ann.run(&launch, &launches(5, "depot-0")).succeeds();
    cluster.wait_for_agents_at("depot-0", "start", 8);
    cluster.open_gate("depot-0", "start");

    // The nodes forget what they have learned, and learn it again.
    wait_until("a node restarts itself", || logs(&cluster).contains("step_suspected"));
    cluster.cut_power();

    assert_eq!(cluster.results("@ann/b"), [0, 1, 2, 3, 4]);
    let outcomes = cluster.outcomes("@eve/b");
    let statuses: Vec<_> = outcomes.iter().map(|outcome| &outcome["status"]).collect();
    assert_eq!(statuses, ["done", "done", "failed"]);
    assert_eq!(outcomes[2]["error"]["type"], kind);
    assert!(outcomes[2]["state"].to_string().contains("is_guilty"), "{}", outcomes[2]);
    let logs = logs(&cluster);
    let blamed: Vec<&str> = logs.lines().filter(|line| line.contains("step_blamed")).collect();
    let names_it = |line: &&str| line.contains(r#"owner="eve" batch="@eve/b" id="guilty""#);
    assert!(!blamed.is_empty() && blamed.iter().all(names_it), "{logs}");
    cluster.wait_until_serving();
}

#[cfg(debug_assertions)]
#[test]
fn a_step_that_hangs_its_nodes_own_thread_fails_only_its_agent() {
    only_the_guilty_agent_fails("hang", 1, "BudgetExceeded");
}

#[cfg(debug_assertions)]
#[test]
fn a_step_that_crashes_a_worker_fails_only_its_agent() {
    only_the_guilty_agent_fails("crash", 500_000, "MachineFault");
}

#[cfg(debug_assertions)]
#[test]
fn a_node_that_is_told_to_stop_while_a_step_hangs_does_not_restart_itself() {
    let cluster = Cluster::stopped(1, 1);
    let directory = cluster.directory();
    let node = Running::start(&mut cluster.command(&["serve", text(&directory), "n0"]));
    let source = "import gates\ndef main(n):\n    gates.sleep(1)\n    print('debug build: hang')\n";
    cluster.launch(source, "b", &launches(1, "depot-0"));
    std::thread::sleep(std::time::Duration::from_secs(2));
    node.signal("TERM");
    node.finish();
}

#[test]
fn pauses_kills_and_signals_during_a_long_step_fail_no_agent() {
    let cluster = Cluster::stopped(1, 1);
    let directory = cluster.directory();
    let serve = || Running::start(&mut cluster.command(&["serve", text(&directory), "n0"]));
    let mut node = serve();
    let source = "
import gates
def main(n):
    gates.wait_at('start')
    while not gates.stock.get('stop'):
        gates.sleep(0)
        for _ in range(100_000_000):
            pass
        gates.sleep(0)
    return n
";
    cluster.write("job.py", source);
    let launch = ["launch", "job.py", "--batch", "b", "--fuel", "1000000000"];
    cluster.run(&launch, &launches(1, "depot-0")).succeeds();
    cluster.open_gate("depot-0", "start");
    let pause = |seconds| std::thread::sleep(std::time::Duration::from_secs_f64(seconds));
    let mut log = String::new();
    for signal in ["KILL", "ABRT", "KILL", "ABRT"] {
        pause(0.3);
        node.signal(signal);
        log += &node.finish().stderr;
        node = serve();
        cluster.wait_until_serving();
    }
    pause(0.3);
    node.signal("STOP");
    pause(5.0);
    node.signal("CONT");
    cluster.open_gate("depot-0", "stop");
    assert_eq!(cluster.results("b"), [0]);
    assert!(!(log + &node.stderr()).contains("step_suspected"));
}

#[test]
fn an_allocation_that_no_host_could_make_fails_its_agent_or_its_top_level() {
    let cluster = Cluster::start(1, 1);
    let budget = ["--max-memory", "4096PiB", "--fuel", "18000000000000000000"];
    cluster.write("step.py", "def main():\n    return len('x' * (1 << 50))\n");
    cluster.run(&[&["run", "step.py"], &budget[..]].concat(), "").fails(1, "BudgetExceeded");
    cluster.write("top.py", "print(len('x' * (1 << 50)))\n");
    cluster.run(&[&["run", "top.py"], &budget[..]].concat(), "").fails(1, "BudgetExceeded");
    assert!(!logs(&cluster).contains("step_suspected"));
}
