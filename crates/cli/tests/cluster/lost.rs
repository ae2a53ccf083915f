//! `place declare-lost`: every launch is accounted for, and the cluster carries on.
//!
//! With seven nodes, `depot-1` is on n1 to n3 and `depot-2` on n2 to n4. The map is on n0, n2 and n4.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Write;
use std::process::Stdio;

use serde_json::{Value, json};
use waypoint_place::{LaunchKey, PlaceId};

use crate::harness::{Cluster, Running, launches, wait_until};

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
    assert!(first.stderr.contains("the loss recovery waits for depot-2:"), "{}", first.stderr);
    let second = cluster.run(&["place", "declare-lost", "depot-2"], "").succeeds();
    assert!(!second.stderr.contains("the loss recovery waits"), "{}", second.stderr);
    cluster.start_nodes([2, 3]);
    cluster.open_gate("depot-5", "end");

    let results = cluster.run(&["results", "b", "--wait"], "").fails(1, "depot-1, depot-2");
    let outcomes = results.lines();
    assert_eq!(outcomes.len(), COUNT, "{outcomes:?}");
    for outcome in outcomes {
        let number: usize = outcome["id"].as_str().unwrap()[1..].parse().unwrap();
        if number % 2 == 1 {
            assert_eq!(outcome["error"]["type"], "PlaceLost", "{outcome}");
            assert_eq!(outcome["output_incomplete"], true, "{outcome}");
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

    cluster.run(&["batches", "--failures", "b"], "").fails(1, "repeat the original launch");
    cluster.run(&["results", "unheard-of"], "").fails(1, "may have been lost");
    cluster.run(&["cancel", "b"], "").succeeds();
    cluster.run(&["forget", "b"], "").succeeds();
    cluster.launch(VISITOR, "new", &launches(COUNT, "depot-5"));
    assert_eq!(cluster.results("new"), vec![json!(false); COUNT]);
    assert_eq!(place(&cluster, "depot-1"), Value::Null);
    cluster.wait_until_serving();
}

const ERRAND: &str = "
from waypoint import here, rebind, sleep, travel
def main(number):
    goes_back = here() == 'depot-1' and number % 2 == 0
    travel('depot-5')
    runs = rebind('inventory').add('runs', 1)
    if goes_back:
        travel('depot-1')
        sleep(3600)
    return runs
";

fn ids(lines: &[Value]) -> BTreeSet<String> {
    lines.iter().map(|line| line["id"].as_str().unwrap().to_owned()).collect()
}

#[test]
fn launches_that_started_at_a_lost_place_are_named_and_no_repeat_runs_again() {
    let mut cluster = Cluster::start(7, 7);
    cluster.launch(ERRAND, "far", &launches(COUNT, "depot-6"));
    cluster.launch(ERRAND, "near", &launches(COUNT, "depot-1"));
    let (before, ended) =
        (cluster.outcomes("far"), || cluster.run(&["results", "near"], "").lines());
    wait_until("half have ended, and half have gone back", || {
        ended().len() == COUNT / 2
            && cluster.stock("depot-5", "runs") == 2 * COUNT
            && place(&cluster, "depot-5")["agents"] == 0
    });
    let ended = ended();
    let count_lost = |outcomes: &[Value]| {
        assert!(ended.iter().all(|it| outcomes.contains(it)), "{outcomes:?}");
        outcomes.iter().filter(|it| it["error"]["type"] == "PlaceLost").count()
    };
    // No replica of depot-1 is left to say which launches it had.
    cluster.kill_nodes([1, 2, 3]);
    for place in ["depot-0", "depot-1", "depot-2"] {
        cluster.run(&["place", "declare-lost", place], "").succeeds();
    }
    let results = |batch| cluster.run(&["results", batch, "--wait"], "").fails(1, "may be missing");
    let mut after = results("far").lines();
    after.sort_by_key(|line| before.iter().position(|it| it["id"] == line["id"]));
    assert_eq!(after, before);
    // One replica each of depot-0 and depot-2 is left, and names the ids that were claimed or witnessed there.
    wait_until("every launch is named", || results("near").lines().len() == COUNT);
    let named = results("near").lines();
    assert_eq!(count_lost(&named), COUNT / 2);
    // The arguments are not all that such an agent held.
    let inspected = cluster.run(&["inspect", "near", "a0", "--full", "--json"], "").succeeds();
    assert_eq!(inspected.lines()[0]["outcome"]["state"]["complete"], false);

    let repeat = |batch, place| {
        cluster.run(&["launch", "job.py", "--batch", batch], &launches(COUNT, place))
    };
    let all_conflict = format!("{COUNT} launches were not made");
    repeat("far", "depot-4").fails(1, &all_conflict);
    // Every id above has a trace. One that has none is refused if its registrar was lost, because it may have run.
    let key = |number| LaunchKey { batch: "far".into(), id: format!("a{number}").into() };
    let is_accepted = |number: &usize| *number < COUNT || key(*number).registrar(7) > PlaceId(2);
    let accepted: BTreeSet<String> =
        (0..2 * COUNT).filter(is_accepted).map(|number| format!("a{number}")).collect();
    let more = launches(2 * COUNT, "depot-4").replacen("depot-4", "depot-6", COUNT);
    let launched =
        cluster.run(&["launch", "job.py", "--batch", "far"], &more).fails(1, "were refused");
    for lines in [launched.lines(), results("far").lines()] {
        assert_eq!((lines.len(), &ids(&lines)), (accepted.len(), &accepted));
    }
    // A producer may wait for each line's answer before it writes the next.
    let refused = Vec::from_iter((COUNT..2 * COUNT).filter(|number| !is_accepted(number)));
    let mut command = cluster.command(&["launch", "job.py", "--batch", "far"]);
    let mut launcher = Running::start(command.stdin(Stdio::piped()));
    let mut input = launcher.child.stdin.take().unwrap();
    let line = |number: &usize| format!("{}\n", more.lines().nth(*number).unwrap());
    input.write_all(refused.iter().map(line).collect::<String>().as_bytes()).unwrap();
    let is_named = |number| launcher.stderr().contains(&format!(" a{number},"));
    wait_until("the launcher names every refused id", || refused.iter().all(is_named));
    drop(input);
    let summary = format!("{} launches were refused", refused.len());
    assert_eq!(launcher.finish().fails(1, &summary).stdout, "");

    repeat("near", "depot-4").fails(1, &all_conflict);
    let repeated = repeat("near", "depot-1").succeeds().lines();
    assert_eq!((repeated.len(), ids(&repeated)), (COUNT, ids(&named)));
    let all = results("near").lines();
    assert_eq!((all.len(), ids(&all).len()), (COUNT, COUNT));
    assert_eq!(count_lost(&all), COUNT / 2);
    assert_eq!(cluster.stock("depot-5", "runs"), COUNT + accepted.len());
}

#[test]
fn a_reader_that_waits_while_a_home_is_lost_gets_one_outcome_for_each_launch() {
    const SLEEPER: &str = "from waypoint import sleep\ndef main(number): sleep(number % 2 * 3600)";
    let cluster = Cluster::start(3, 3);
    cluster.launch(SLEEPER, "b", &launches(COUNT, "depot-1"));
    let reader = Running::start(&mut cluster.command(&["results", "b", "--wait"]));
    wait_until("half have ended", || reader.stdout().lines().count() == COUNT / 2);
    cluster.run(&["place", "declare-lost", "depot-1", "--force"], "").succeeds();
    let outcomes = reader.finish().succeeds().lines();
    assert_eq!((outcomes.len(), ids(&outcomes).len()), (COUNT, COUNT), "{outcomes:?}");
}

#[test]
fn launches_that_the_replicas_of_a_lost_place_acknowledge_get_outcomes_later() {
    // It takes two places to acknowledge a launch, and depot-8 is on the same nodes as depot-1.
    let mut cluster = Cluster::start(7, 9);
    cluster.run(&["status", "--wait-healthy"], "").succeeds();
    cluster.kill_nodes([1, 2, 3]);
    let declare = |PlaceId(number)| {
        Running::start(&mut cluster.command(&["place", "declare-lost", &format!("depot-{number}")]))
    };
    let lost = [0, 1, 2, 7, 8].map(PlaceId);
    for declaring in lost.map(declare) {
        declaring.finish().succeeds();
    }
    cluster.kill_nodes([0, 4, 5, 6]);
    cluster.start_nodes([1, 2, 3]);
    cluster.write("job.py", ERRAND);
    std::fs::write(cluster.directory().join("input"), launches(COUNT, "depot-1")).unwrap();
    let input = File::open(cluster.directory().join("input")).unwrap();
    // One of the two must be a keeper of the batch as well.
    let registrar =
        |batch: &str, id: &str| LaunchKey { batch: batch.into(), id: id.into() }.registrar(9);
    let mut batches = (0..).map(|number| format!("b{number}"));
    let batch = batches.find(|batch| registrar(batch, "") == PlaceId(1)).unwrap();
    let launch =
        Running::start(cluster.command(&["launch", "job.py", "--batch", &batch]).stdin(input));
    wait_until("the old replicas acknowledge a launch", || launch.stdout().ends_with('\n'));
    launch.signal("KILL");
    let acknowledged = ids(&launch.finish().lines());
    let may_have_begun = |id: &str| lost.contains(&registrar(&batch, id));
    assert!(acknowledged.iter().all(|id| may_have_begun(id)), "{acknowledged:?}");

    // A node may still hold a request for a registrar that was down. Such a launch was never claimed,
    // so it cannot have begun, and is refused if its request gets through now.
    cluster.start_nodes([0, 4, 5, 6]);
    wait_until("each has an outcome", || {
        let outcomes = cluster.run(&["results", &batch], "").lines();
        for outcome in &outcomes {
            let id = outcome["id"].as_str().unwrap();
            let expected = if may_have_begun(id) { "PlaceLost" } else { "Refused" };
            assert_eq!(outcome["error"]["type"], expected, "{outcome}");
        }
        ids(&outcomes).is_superset(&acknowledged)
    });
}

#[test]
fn a_place_whose_disks_are_all_wiped_halts_until_it_is_declared_lost() {
    wipe_a_place_and_declare_it_lost(|cluster| {
        cluster.start_nodes([1, 2, 3]);
        cluster.go_on_from_the_last_copy("depot-0");
    });
}

#[test]
fn a_place_with_one_copy_left_halts_too_if_the_watermarks_say_nothing() {
    wipe_a_place_and_declare_it_lost(|cluster| {
        cluster.blank_watermarks([1, 2, 3]);
        cluster.start_nodes([1, 2, 3]);
        cluster.accept_losses_at("depot-0");
    });
}

fn wipe_a_place_and_declare_it_lost(start_again: impl Fn(&mut Cluster)) {
    let mut cluster = Cluster::start(7, 2);
    cluster.launch(VISITOR, "before", &launches(COUNT, "depot-0"));
    assert_eq!(cluster.results("before"), vec![json!(true); COUNT]);
    cluster.launch(TRAVELLER, "b", &launches(COUNT, "depot-0"));
    wait_until("all have started", || cluster.stock("depot-0", "started") == COUNT);
    assert_eq!(place(&cluster, "depot-1")["halted"], false);

    // That is two of the three disks of depot-0 as well, which goes on from the third.
    cluster.kill_nodes([1, 2, 3]);
    cluster.empty_disks([1, 2, 3]);
    start_again(&mut cluster);
    cluster.open_gate("depot-0", "leave");
    wait_until("depot-1 has halted", || place(&cluster, "depot-1")["halted"] == true);
    assert!(cluster.run(&["status"], "").succeeds().stdout.contains("depot-1 has HALTED"));

    cluster.run(&["place", "declare-lost", "depot-1"], "").succeeds();
    cluster.open_gate("depot-0", "end");
    assert_eq!(cluster.run(&["results", "b", "--wait"], "").succeeds().lines().len(), COUNT);
}

#[test]
fn the_last_copy_of_a_lost_place_keeps_its_outcomes_and_its_rows() {
    let mut cluster = Cluster::start(7, 7);
    cluster.launch(ERRAND, "b", &launches(COUNT, "depot-5"));
    let by_id = |mut outcomes: Vec<Value>| {
        outcomes.sort_by_key(|outcome| outcome["id"].to_string());
        outcomes
    };
    let before = by_id(cluster.outcomes("b"));
    cluster.run(&["place", "declare-lost", "depot-5"], "").fails(1, "--force");
    // A restarted replica has caught up by the time that its node is healthy.
    cluster.kill_nodes([6]);
    cluster.start_nodes([6]);
    cluster.run(&["status", "--wait-healthy"], "").succeeds();
    let rows = cluster.run(&["table", "dump", "inventory"], "").succeeds().lines();

    // No other place has replicas on both of these.
    cluster.kill_nodes([5, 0]);
    cluster.run(&["place", "declare-lost", "depot-5"], "").succeeds();
    assert_eq!(by_id(cluster.run(&["results", "b"], "").succeeds().lines()), before);
    let table = cluster.directory().join("n6/lost/depot-5/tables/inventory.jsonl");
    wait_until("the rows are set aside", || table.exists());
    let kept: Value = serde_json::from_str(&std::fs::read_to_string(table).unwrap()).unwrap();
    assert_eq!([kept], rows[..]);
}
