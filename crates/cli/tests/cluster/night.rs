//! Small nights, with crashes. A rate makes each last until its crashes have happened.

use serde_json::{Value, json};

use crate::harness::{Cluster, Run, launches, run, text, waypoint};

fn words(line: &str) -> Vec<&str> {
    line.split(' ').collect()
}

#[track_caller]
fn right_night(run: Run, agents: u64) -> Value {
    let summary = run.succeeds().lines().remove(0);
    assert_eq!((&summary["violations"], &summary["failures"]), (&json!(0), &json!(0)));
    assert!((20 * agents..=50 * agents).contains(&summary["hops"].as_u64().unwrap()));
    summary
}

#[test]
fn a_night_is_right_while_nodes_are_killed() {
    let line = "night --json --agents 400 --rate 1000 --shape records --crash-every 6";
    let summary = right_night(run(&mut waypoint(&words(line)), ""), 400);
    assert!(summary["crashes"].as_array().unwrap().len() >= 2, "{summary}");
}

#[test]
fn a_night_is_right_after_every_node_is_killed_at_once() {
    let line = "night --json --agents 300 --rate 5000 --crash-all-at 1";
    let summary = right_night(run(&mut waypoint(&words(line)), ""), 300);
    assert_eq!(summary["crashes"][0]["nodes"], json!(["n0", "n1", "n2"]));
}

#[test]
fn a_node_that_is_frozen_when_every_node_is_killed_starts_again_with_the_rest() {
    let line = "night --json --agents 200 --rate 1000 --freeze-every 3 --crash-all-at 4";
    let summary = right_night(run(&mut waypoint(&words(line)), ""), 200);
    let restarts = summary["by_node"].as_array().unwrap().iter().map(|node| &node["restarts"]);
    assert_eq!(restarts.collect::<Vec<_>>(), [1, 1, 1], "{summary}");
    assert_eq!(summary["crashes"][0]["fault"], "freeze");
    assert_eq!(summary["crashes"][1]["nodes"], json!(["n0", "n1", "n2"]));
}

#[test]
fn a_night_of_talkers_round_a_hub_is_right_while_nodes_are_frozen() {
    let variant = "--talk --hub 0.33 --rows 20000 --batch-size 50";
    let line = format!("night --json --agents 200 --rate 1000 --freeze-every 3 {variant}");
    let summary = right_night(run(&mut waypoint(&words(&line)), ""), 200);
    assert_eq!(summary["crashes"][0]["fault"], "freeze");
    assert_eq!(summary["talk_times"]["count"], summary["hops"]);
}

#[test]
fn the_real_night_is_right_while_nodes_are_killed() {
    let variant = "--visit money --total-rows 50000 --clerks 100 --errands 5 --sleepers 300";
    let line = format!("night --json --agents 60 --rate 300 --crash-every 4 {variant}");
    let summary = right_night(run(&mut waypoint(&words(&line)), ""), 60);
    assert_eq!(summary["crashes"][0]["fault"], "kill");
    for times in [&summary["clerk_times"]["writes_at_busiest"], &summary["errand_times"]] {
        assert!(times["count"].as_u64() > Some(0), "{summary}");
    }
}

#[test]
fn plain_visits_to_large_tables_and_integer_visits_are_right() {
    for variant in ["--total-rows 150000", "--visit integer --release 5"] {
        let line = format!("night --json --agents 20 {variant}");
        right_night(run(&mut waypoint(&words(&line)), ""), 20);
    }
}

#[test]
fn a_night_with_a_release_keeps_to_its_places_and_accounts_for_each_node() {
    let line = "night --json --agents 200 --release 50 --only depot-1,depot-5 --settle 0.1";
    let summary = right_night(run(&mut waypoint(&words(line)), ""), 200);
    assert_eq!(summary["places"], 2);
    assert!(summary["released_at_seconds"].is_number(), "{summary}");
    assert!(summary["footprint_settled"]["disk_in_use_bytes"].as_u64() > Some(0), "{summary}");
    let nodes = summary["by_node"].as_array().unwrap();
    assert_eq!(nodes.iter().map(|node| &node["name"]).collect::<Vec<_>>(), ["n0", "n1", "n2"]);
}

fn night_on(cluster: &Cluster, line: &str) -> Run {
    run(waypoint(&words(line)).arg("--cluster").arg(cluster.directory()), "")
}

#[test]
fn a_night_meets_a_cluster_only_by_its_option_and_leaves_its_rows_and_agents_alone() {
    let cluster = Cluster::start(1, 2);
    let waiter = "from gates import wait_at\ndef main(n):\n    wait_at('gate')\n    return n";
    cluster.launch(waiter, "night-1", &launches(1, "depot-1"));
    cluster.wait_for_agents_at("depot-1", "gate", 1);
    let tables = || cluster.run(&["table", "list", "--json"], "").succeeds().lines();
    let (before, line) = (tables(), "night --json --agents 5 --state 2KiB");

    assert_eq!(right_night(cluster.run(&words(line), ""), 5)["places"], 12);
    assert_eq!(tables(), before);

    assert_eq!(right_night(night_on(&cluster, line), 5)["places"], 2);
    let mut after = tables();
    after.retain(|table| table["name"] != "waypoint_night");
    assert_eq!(after, before);
}

/// Stops the nodes even if the test fails.
struct Up(Cluster);

impl Drop for Up {
    fn drop(&mut self) {
        let _ = waypoint(&["cluster", "down", text(&self.0.directory())]).output();
    }
}

#[test]
fn a_named_cluster_has_the_same_night_twice_and_is_left_whole() {
    let up = Up(Cluster::stopped(3, 4));
    let cluster = &up.0;
    cluster.run(&["cluster", "up", text(&cluster.directory())], "").succeeds();

    let line = "night --json --agents 100 --seed 7";
    let calm = right_night(night_on(cluster, line), 100);
    let line = format!("{line} --rate 1000 --crash-all-at 1");
    let crashed = right_night(night_on(cluster, &line), 100);
    assert_eq!(calm["hops"], crashed["hops"]);
    assert_eq!(crashed["crashes"][0]["nodes"], json!(["n0", "n1", "n2"]));

    night_on(cluster, "night --places 5").fails(2, "only 4 places");
}

#[test]
fn a_night_of_working_visits_is_right_after_one_with_other_aisles() {
    let up = Up(Cluster::stopped(1, 2));
    let cluster = &up.0;
    cluster.run(&["cluster", "up", text(&cluster.directory())], "").succeeds();
    for seed in [1, 2] {
        let line = "night --json --agents 5 --visit integer --no-compute --total-rows 2000";
        right_night(night_on(cluster, &format!("{line} --seed {seed}")), 5);
    }
}
