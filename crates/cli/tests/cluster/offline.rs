//! An offline region or depot holds up only the batches that have a home there.

use std::io::Write;
use std::path::Path;
use std::process::Stdio;

use serde_json::{Value, json};
use waypoint_local::{Host, Throwaway};

use crate::harness::{BINARY, Cluster, Running, launches, wait_until};

const ECHO: &str = "
def main(number):
    return number
";
const SLEEPER: &str = "
from waypoint import go, sleep
def main(place):
    assert go(place)
    print('arrived')
    sleep(3600)
";
const COUNT: usize = 40;

fn line(id: &str, place: &str, argument: Value) -> String {
    json!({"id": id, "place": place, "args": [argument]}).to_string() + "\n"
}

fn require_all_cancelled(cluster: &Cluster, batch: &str, count: usize) {
    let outcomes = cluster.outcomes(batch);
    let cancelled = outcomes.iter().filter(|it| it["error"]["type"] == "Cancelled");
    assert_eq!((outcomes.len(), cancelled.count()), (count, count), "{outcomes:?}");
}

/// `ended` is launched, read and forgotten, and `asleep` is launched and cancelled.
fn use_batches_at(cluster: &Cluster, home: &str) {
    cluster.launch(ECHO, "ended", &launches(COUNT, home));
    assert_eq!(cluster.results("ended").len(), COUNT);
    assert_eq!(cluster.run(&["list", "ended", "--json"], "").succeeds().lines().len(), COUNT);
    cluster.run(&["forget", "ended"], "").succeeds();
    cluster.run(&["forget", "ended"], "").succeeds();
    assert_eq!(cluster.run(&["list", "ended", "--json"], "").succeeds().stdout, "");
    cluster.run(&["results", "ended"], "").fails(2, "forgotten");
    cluster.run(&["results", "unused"], "").fails(2, "no batch");
    cluster.run(&["cancel", "unused"], "").fails(2, "no batch");

    cluster.launch(SLEEPER, "asleep", &line("a", home, json!(home)));
    cluster.run(&["history", "asleep", "a"], "").succeeds();
    cluster.run(&["forget", "asleep"], "").fails(1, "still running");
    cluster.run(&["cancel", "asleep"], "").succeeds();
    require_all_cancelled(cluster, "asleep", 1);
}

fn require_names_to_stay_closed_at(cluster: &Cluster, place: &str) {
    cluster.launch(SLEEPER, "asleep", &line("b", place, json!(place)));
    require_all_cancelled(cluster, "asleep", 2);
    cluster.write("job.py", ECHO);
    cluster
        .run(&["launch", "job.py", "--batch", "ended"], &launches(1, place))
        .fails(2, "forgotten");
}

/// `depot-K` and node K are in region K mod 3.
#[test]
fn a_region_that_is_down_holds_up_only_the_batches_with_a_home_there() {
    let nodes = Throwaway::start_on(Path::new(BINARY), Host::on_loopback(9, 3), 6);
    let mut cluster = Cluster::of(nodes.unwrap());
    cluster.run(&["status", "--wait-healthy"], "").succeeds();
    cluster.launch(
        ECHO,
        "there",
        &(line("a", "depot-0", json!(0)) + &line("b", "depot-1", json!(1))),
    );
    assert_eq!(cluster.results("there").len(), 2);
    cluster.launch(SLEEPER, "visiting", &line("a", "depot-1", json!("depot-3")));
    wait_until("the visitor sleeps", || cluster.status()["places"][3]["agents"] == 1);

    cluster.kill_nodes([0, 3, 6]);
    let reader = Running::start(&mut cluster.command(&["results", "there", "--wait"]));
    use_batches_at(&cluster, "depot-4");
    // For all that the others know, the region is only cut off, and the visitor runs on.
    let mut cancelling = Running::start(&mut cluster.command(&["cancel", "visiting"]));
    wait_until("it names the silent places", || {
        cancelling.stderr().contains("may still have agents")
    });
    wait_until("the outcome outside the region is shown", || reader.stdout().contains("\"b\""));
    assert_eq!(cancelling.child.try_wait().unwrap(), None, "{}", cancelling.stderr());

    cluster.start_nodes([0, 3, 6]);
    assert_eq!(reader.finish().succeeds().lines().len(), 2);
    cancelling.finish().succeeds();
    require_all_cancelled(&cluster, "visiting", 1);
    require_names_to_stay_closed_at(&cluster, "depot-0");
}

#[test]
fn two_dead_nodes_of_one_depot_hold_up_no_batch_that_avoids_it() {
    let mut cluster = Cluster::start(14, 28);
    cluster.run(&["status", "--wait-healthy"], "").succeeds();
    let description = std::fs::read(cluster.directory().join("cluster.json")).unwrap();
    let description: Value = serde_json::from_slice(&description).unwrap();
    let places = description["map"]["places"].as_array().unwrap();
    assert_eq!((places.len(), &places[0]["replicas"]), (28, &json!([0, 1, 2])));
    assert_eq!(cluster.status()["places"].as_array().map(Vec::len), Some(28));

    cluster.kill_nodes([0, 2]);
    use_batches_at(&cluster, "depot-6");
    assert_eq!(cluster.run(&["batches", "--json"], "").succeeds().lines().len(), 1);
    cluster.start_nodes([0, 2]);
    require_names_to_stay_closed_at(&cluster, "depot-0");
}

#[test]
fn a_waiting_reader_follows_the_homes_that_its_batch_gains() {
    let cluster = Cluster::start(4, 100);
    cluster.write("job.py", ECHO);
    let mut launching = cluster.command(&["launch", "job.py", "--batch", "b"]);
    let mut launcher = launching.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
    let mut input = launcher.stdin.take().unwrap();
    let mut launch = |number: usize| {
        let line = line(&number.to_string(), &format!("depot-{number}"), json!(number));
        input.write_all(line.as_bytes()).unwrap();
    };
    launch(0);
    wait_until("the batch exists", || !cluster.run(&["results", "b"], "").stdout.is_empty());
    let reader = Running::start(&mut cluster.command(&["results", "b", "--wait"]));
    for number in 1..4 {
        launch(number);
        wait_until("its outcome is shown", || reader.stdout().lines().count() == number + 1);
    }
    drop(input);
    assert!(launcher.wait().unwrap().success());
    assert_eq!(reader.finish().succeeds().lines().len(), 4);
}
