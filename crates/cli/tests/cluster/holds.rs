//! `launch --on-failure hold`, `retry`, and the commands that show held launches.

use serde_json::{Value, json};

use crate::harness::{Cluster, launches};

const BOOKER: &str = r#"from waypoint import rebind, travel
stock = rebind("inventory")
def main(n):
    stock.add("left", 1)
    travel("depot-1")
    stock.add("booked", 1)
    if n == 0:
        travel("depot-0")
        raise OSError("=1+1")
    if n % 2 and not stock.get("mended"):
        raise ValueError(n)
    if n == 2:
        for _ in range(200_000): pass
    if n == 6:
        try:
            raise LookupError
        finally:
            travel("depot-0")
            stock.add("freed", 1)
    return -n
"#;

fn launch_and_hold(cluster: &Cluster, source: &str, count: usize) {
    cluster.write("job.py", source);
    let launch = ["launch", "job.py", "--batch", "b", "--on-failure", "hold", "--fuel", "100000"];
    cluster.run(&launch, &launches(count, "depot-0")).succeeds();
}

fn with_status(cluster: &Cluster, status: &str) -> Vec<Value> {
    cluster.run(&["results", "b", "--wait", "--status", status], "").succeeds().lines()
}

#[test]
fn held_launches_are_listed_grouped_and_retried_by_their_error() {
    let cluster = Cluster::start(3, 2);
    launch_and_hold(&cluster, BOOKER, 600);
    assert_eq!(with_status(&cluster, "held").len(), 302);
    cluster.run(&["results", "b", "--check", "--expect", "600"], "").fails(1, "302 held");
    cluster.run(&["forget", "b"], "").fails(1, "held");
    let failures = cluster.run(&["batches", "--failures", "b", "--json"], "").succeeds().lines();
    let groups = failures[0]["groups"].as_array().unwrap().iter();
    let groups = Vec::from_iter(groups.map(|it| json!([it["type"], it["line"], it["count"]])));
    let expected = json!([
        ["ValueError", 11, 300],
        ["BudgetExceeded", 13, 1],
        ["LookupError", 16, 1],
        ["OSError", 9, 1]
    ]);
    assert_eq!(json!(groups), expected);
    let seen = cluster.run(&["inspect", "b", "a1", "--full", "--json"], "").succeeds().lines();
    assert_eq!(seen[0]["status"], "held");
    assert_eq!(seen[0]["outcome"]["state"]["complete"], true);
    let csv = cluster.run(&["results", "b", "--csv"], "").succeeds().stdout;
    assert!(csv.contains("\na0,held,,OSError,'=1+1,depot-0,\n") && csv.contains("\na4,done,-4,"));

    cluster.open_gate("depot-1", "mended");
    let dry = cluster.run(&["retry", "b", "--dry-run"], "").succeeds();
    assert_eq!(dry.stdout, "302 launches can be retried\n");
    let retried = cluster.run(&["retry", "b", "--error", "ValueError"], "").succeeds();
    assert_eq!(retried.stdout, "300 launches retried\n");
    assert_eq!(with_status(&cluster, "held").len(), 2);
    cluster.run(&["retry", "b", "a1"], "").fails(1, "is not held");
    cluster.run(&["retry", "b", "a2", "--fuel", "10000000"], "").succeeds();
    cluster.run(&["cancel", "b", "a0"], "").succeeds();
    assert_eq!(with_status(&cluster, "done").len(), 598);
    assert_eq!(cluster.stock("depot-0", "freed"), 1);
    assert_eq!([cluster.stock("depot-0", "left"), cluster.stock("depot-1", "booked")], [600, 600]);
    cluster.run(&["forget", "b"], "").succeeds();
}

const TOURER: &str = r#"from waypoint import randbytes, rebind, travel
stock = rebind("inventory")
def share(n, stop):
    return 1 // (n % 20 != 1 or stop != 1)
def main(n):
    cargo, total = randbytes(700_000 if n < 3 else 100), 0
    for stop in range(4):
        travel(f"depot-{(n + stop) % 3}")
        stock.add(f"{n} {stop}", 1)
        total += share(n, stop)
        total += 1 // (n % 20 != 2 or stop != 2)
    return total + len(cargo) % 100
"#;

#[test]
fn corrected_code_has_every_effect_once_while_a_node_is_killed() {
    correct_while_a_node_is_killed(TOURER, &["--keep-values"]);
}

#[test]
fn a_single_edit_passes_the_check_of_values_while_a_node_is_killed() {
    let source = TOURER.replace("1 // (n % 20 != 2 or stop != 2)", "1");
    correct_while_a_node_is_killed(&source.replace("n % 20 != 1", "n % 10 != 1"), &[]);
}

fn correct_while_a_node_is_killed(source: &str, flags: &[&str]) {
    let mut cluster = Cluster::start(3, 3);
    launch_and_hold(&cluster, source, 1000);
    assert_eq!(with_status(&cluster, "held").len(), 100);
    cluster.write("unfit.py", &source.replace("range(4)", "range(5)"));
    cluster
        .run(&["retry", "b", "--code", "unfit.py", "--dry-run"], "")
        .fails(1, "in `main` (job.py, line 8)");
    let refusal = cluster
        .run(&["retry", "b", "--code", "unfit.py"], "")
        .fails(1, "in `main` (job.py, line 8)");
    let held = with_status(&cluster, "held");
    assert_eq!(held.len(), 100);
    assert!(held.iter().all(|it| refusal.stderr.contains(it["id"].as_str().unwrap())));
    cluster.write("fixed.py", &source.replace("1 // (", "1 or ("));
    let retry = [&["retry", "b", "--code", "fixed.py"], flags].concat();
    let retry = crate::harness::Running::start(&mut cluster.command(&retry));
    cluster.kill_nodes([0]);
    assert_eq!(retry.finish().succeeds().stdout, "100 launches retried\n");
    cluster.cut_power();
    cluster.start_nodes(0..3);
    assert_eq!(cluster.results("b"), vec![json!(8); 1000]);
    let rows = cluster.run(&["table", "dump", "inventory"], "").succeeds().lines();
    assert!(rows.len() == 4000 && rows.iter().all(|row| row["value"] == 1));
}

const JOINER: &str = r#"from waypoint import sleep, spawn
def main(_):
    children = [spawn(abs, it) for it in range(12)]
    sleep(1)
    return sum([1 // (it.join() != 5) for it in children])
"#;

#[test]
fn a_parent_that_is_held_among_many_joins_takes_corrected_code() {
    let cluster = Cluster::start(1, 1);
    launch_and_hold(&cluster, JOINER, 1);
    assert_eq!(with_status(&cluster, "held").len(), 1);
    cluster.write("fixed.py", &JOINER.replace("!= 5", "!= 50"));
    cluster.run(&["retry", "b", "--code", "fixed.py"], "").succeeds();
    assert_eq!(cluster.results("b"), [json!(12)]);
}
