//! What a registry or a keeper lacks is no evidence that it does not exist.

use std::collections::BTreeSet;

use serde_json::Value;

use crate::harness::{Cluster, launches, wait_until};

const ECHO: &str = "
def main(number):
    return number
";
const PLANNED: &str = "
def plan(due):
    yield {'id': 'a', 'place': 'HOME'}
def main():
    pass
";

/// A cluster with panels, two nodes of the first panel, and a place that has no replica on those.
fn start_with_panels() -> (Cluster, [usize; 2], String) {
    let cluster = Cluster::start(14, 28);
    cluster.run(&["status", "--wait-healthy"], "").succeeds();
    let status = cluster.status();
    let trio = nodes_of(&status["registries"][0]);
    let pair = [trio[0], trio[1]];
    let mut places = status["places"].as_array().unwrap().iter();
    let home = places.find(|it| nodes_of(it).iter().all(|node| !pair.contains(node))).unwrap();
    (cluster, pair, home["name"].as_str().unwrap().to_owned())
}

fn nodes_of(place: &Value) -> Vec<usize> {
    let names = place["replicas"].as_array().unwrap().iter();
    names.map(|name| name.as_str().unwrap()[1..].parse().unwrap()).collect()
}

/// The first of these names whose registries are the first panel.
fn in_first_panel(cluster: &Cluster, mut names: impl Iterator<Item = String>) -> String {
    let config = waypoint_config::Cluster::open(&cluster.directory()).unwrap();
    let (directory, first) = (config.map().directory(), config.map().first_registrar);
    names.find(|name| directory.registrars_of(name).start == first).unwrap()
}

fn lose_first_panel(cluster: &Cluster) {
    for number in 0..6 {
        cluster
            .run(&["place", "declare-lost", &format!("@registry-{number}"), "--force"], "")
            .succeeds();
    }
}

#[test]
fn finished_launchers_and_plans_stay_finished_when_their_keepers_are_lost_together() {
    let (mut cluster, pair, home) = start_with_panels();
    let batch = in_first_panel(&cluster, (0..).map(|it| format!("batch-{it}x")));
    let tick = in_first_panel(&cluster, (0..).map(|it| format!("s{it}x-20250330T010000Z")));
    let schedule = tick.split_once('-').unwrap().0;
    cluster.launch(ECHO, &batch, &launches(3, &home));
    cluster.write("planned.py", &PLANNED.replace("HOME", &home));
    cluster
        .run(&["schedule", "set", schedule, "planned.py", "--cron", "0 1 29 2 *"], "")
        .succeeds();
    cluster.run(&["schedule", "run", schedule, "--at", "2025-03-30T01:00:00Z"], "").succeeds();
    wait_until("the tick has ended", || {
        cluster.run(&["results", &tick, "--wait"], "").stdout.contains("done")
    });

    cluster.kill_nodes(pair);
    lose_first_panel(&cluster);
    assert_eq!(cluster.results(&batch).len(), 3);
    assert_eq!(cluster.results(&tick).len(), 1);
    cluster.run(&["forget", &tick], "").succeeds();
}

#[test]
fn batches_lists_those_that_have_only_a_launcher_until_they_are_forgotten() {
    for cluster in [Cluster::start(1, 4), Cluster::start(4, 100)] {
        cluster.write("job.py", ECHO);
        cluster.run(&["launch", "job.py", "--batch", "empty"], "").succeeds();
        cluster.run(&["launch", "job.py", "--batch", "stopped", "--as", "a"], "{\n").fails(2, "");
        cluster.launch(ECHO, "full", &launches(1, "depot-0"));
        let names = || {
            let all = cluster.run(&["batches", "--json"], "").succeeds().lines();
            let all = all[0]["batches"].as_array().unwrap();
            BTreeSet::from_iter(all.iter().map(|it| it["name"].as_str().unwrap().to_owned()))
        };
        assert_eq!(names(), ["empty", "full", "stopped"].map(String::from).into());
        cluster.run(&["forget", "empty"], "").succeeds();
        assert_eq!(names(), ["full", "stopped"].map(String::from).into());
    }
}
