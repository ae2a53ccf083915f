//! `place retire`: nothing that names a place goes wrong when it ends.

use std::path::Path;
use std::time::Duration;

use serde_json::{Value, json};

use crate::harness::{Cluster, Running, launches, wait_until};

/// Everything is born at the launch's first place, so that is the home of every mailbox.
const TALKERS: &str = "
from waypoint import go, me, places, random, receive, ref, send, sleep, spawn, travel
from gates import stock
def wander(place):
    verdict = go(place)
    assert verdict or verdict.reason == 'retired'
class Tally:
    def __init__(self):
        self.count = 0
    def settle(self):
        travel('depot-0')
    def next(self):
        self.count += 1
        return self.count
def listener(talker):
    expected = 1
    while number := receive():
        assert number == expected
        expected += 1
        send(talker, number)
        wander(f'depot-{number % 4}')
    return expected - 1
def main(_):
    tally = ref(Tally())
    tally.settle()
    other = spawn(listener, me())
    number, is_over = 0, False
    while not is_over:
        number += 1
        send(other, number)
        wander(f'depot-{int(4 * random())}')
        assert tally.next() == number == receive()
        travel('depot-0')
        stock.add('rounds', 1)
        is_over = stock.get('stop')
        sleep(0.1)
    send(other, 0)
    assert other.join() == number
    return number, places()
";
const PAIRS: usize = 60;

fn place_names(cluster: &Cluster) -> Vec<Value> {
    cluster.status()["places"]
        .as_array()
        .unwrap()
        .iter()
        .map(|place| place["name"].clone())
        .collect()
}

fn wait_for_more_rounds(cluster: &Cluster) {
    let rounds = || cluster.stock("depot-0", "rounds").as_u64().unwrap_or(0);
    let goal = rounds() + 2 * PAIRS as u64;
    wait_until("the agents have made more rounds", || rounds() >= goal);
}

#[test]
fn a_place_and_then_its_successor_retire_under_load_and_kills() {
    let mut cluster = Cluster::start(3, 4);
    cluster.launch(TALKERS, "talk", &launches(PAIRS, "depot-1"));
    for (place, victim) in [("depot-1", 1), ("depot-2", 0)] {
        wait_for_more_rounds(&cluster);
        let retiring = Running::start(&mut cluster.command(&["place", "retire", place]));
        std::thread::sleep(Duration::from_millis(50));
        cluster.kill_nodes([victim]);
        retiring.finish().succeeds();
        cluster.start_nodes([victim]);
        cluster.wait_until_recovered();
    }
    cluster.cut_power();
    wait_for_more_rounds(&cluster);
    cluster.open_gate("depot-0", "stop");

    let results = cluster.results("talk");
    assert_eq!(results.len(), PAIRS);
    let rounds: u64 = results.iter().map(|result| result[0].as_u64().unwrap()).sum();
    assert_eq!(cluster.stock("depot-0", "rounds"), rounds);
    assert!(results.iter().all(|result| result[1] == json!(["depot-0", "depot-3"])));
    assert_eq!(place_names(&cluster), ["depot-0", "depot-3"]);

    // The ids are still known, though half of their homes have gone.
    cluster.launch(TALKERS, "talk", &launches(PAIRS, "depot-1"));
    let elsewhere =
        cluster.run(&["launch", "job.py", "--batch", "talk"], &launches(PAIRS, "depot-0"));
    elsewhere.fails(1, &format!("{PAIRS} launches were not made"));
    assert_eq!(cluster.results("talk"), results);
    cluster.run(&["forget", "talk"], "").succeeds();
    wait_until("nothing is left", || {
        let is_empty = |place: &Value| place["mailboxes"] == 0 && place["servers"] == 0;
        cluster.status()["places"].as_array().unwrap().iter().all(is_empty)
    });
}

#[test]
fn it_waits_for_occupants_and_goes_on_if_it_is_interrupted() {
    let cluster = Cluster::start(3, 3);
    let source = "from gates import wait_at\ndef main(_):\n wait_at('door')";
    cluster.launch(source, "idlers", &launches(2, "depot-0"));
    cluster.wait_for_agents_at("depot-0", "door", 2);
    cluster.run(&["place", "retire", "depot-0"], "").fails(1, "--drop-tables");
    cluster.launch("def main(_):\n pass", "early", &launches(1, "depot-0"));
    assert_eq!(cluster.results("early").len(), 1);

    let retire = ["place", "retire", "depot-0", "--drop-tables"];
    let retiring = Running::start(&mut cluster.command(&retire));
    wait_until("it names them", || retiring.stderr().contains("idlers/a0, idlers/a1"));
    drop(retiring);
    cluster.open_gate("depot-0", "door");
    assert_eq!(cluster.results("idlers").len(), 2);
    // Its rows are not saved, so it stays closed until the command is repeated.
    cluster.run(&["place", "retire", "depot-0"], "").fails(1, "refuses arrivals");
    cluster.run(&retire, "").succeeds();
    assert_eq!(place_names(&cluster).len(), 2);
    cluster.run(&retire, "").succeeds();

    cluster.launch("def main(_):\n pass", "late", &launches(1, "depot-0"));
    assert_eq!(cluster.outcomes("late")[0]["error"]["type"], "Refused");
    cluster.launch(source, "cancelled", &launches(9, "depot-1"));
    cluster.run(&["cancel", "cancelled"], "").succeeds();
    assert_eq!(cluster.outcomes("cancelled").len(), 9);
    cluster.run(&["table", "create", "extra"], "").succeeds();
    assert!(cluster.run(&["table", "dump", "extra"], "").succeeds().lines().is_empty());
    cluster.run(&["table", "dump", "inventory", "--place", "depot-0"], "").fails(2, "is gone");
    cluster.write("here.py", "from waypoint import here\ndef main():\n return here()");
    assert!(cluster.run(&["run", "here.py"], "").succeeds().stdout.contains("depot-1"));

    cluster.run(&["place", "retire", "depot-1", "--drop-tables"], "").succeeds();
    cluster.run(&["place", "retire", "depot-2"], "").fails(2, "last open place");
    cluster.run(&["place", "retire", "depot-9"], "").fails(2, "no place");
    cluster.wait_until_serving();
}

fn disk_bytes(path: &Path) -> u64 {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| disk_bytes(&entry.path())).sum(),
        Err(_) => path.metadata().map_or(0, |metadata| metadata.len()),
    }
}

fn resident_bytes(pid: u32) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    1024 * line.trim_end_matches("kB").trim().parse::<u64>().unwrap()
}

#[test]
#[cfg(target_os = "linux")]
fn its_replicas_memory_and_disk_are_freed() {
    const ROWS_BYTES: u64 = 96 << 20;
    let cluster = Cluster::start(3, 2);
    let used = |node: usize| {
        let disk = disk_bytes(&cluster.directory().join(format!("n{node}")));
        [disk, resident_bytes(cluster.nodes.pid(node).unwrap())]
    };
    let empty = [0, 1, 2].map(used);
    // Noise, so that it cannot be compressed.
    let noise = || (0..1 << 16).map(|_| fastrand::alphanumeric()).collect::<String>();
    let row = |key| format!(r#"{{"place": "depot-1", "key": "{key}", "value": "{}"}}"#, noise());
    let rows: String = (0..ROWS_BYTES >> 16).map(|key| row(key) + "\n").collect();
    cluster.run(&["table", "load", "inventory"], &rows).succeeds();
    let growth =
        |node: usize| [0, 1].map(|kind| used(node)[kind].saturating_sub(empty[node][kind]));
    let growths = || (0..3).flat_map(growth);
    wait_until("every replica has the rows", || growths().all(|bytes| bytes > ROWS_BYTES / 2));
    eprintln!("disk and memory gained, by node: {:?}", [0, 1, 2].map(growth));

    cluster.run(&["place", "retire", "depot-1", "--drop-tables"], "").succeeds();
    wait_until("they are freed", || growths().all(|bytes| bytes < ROWS_BYTES / 2));
    eprintln!("and afterwards: {:?}", [0, 1, 2].map(growth));
}

#[test]
fn forgotten_and_cancelled_names_stay_closed_after_their_places_have_been_replaced() {
    const COUNTER: &str = "from gates import stock\ndef main(number): stock.add('runs', 1)";
    let cluster = Cluster::start(3, 2);
    for batch in ["forgotten", "cancelled"] {
        cluster.launch(COUNTER, batch, &launches(1, "depot-0"));
        cluster.results(batch);
    }
    cluster.run(&["forget", "forgotten"], "").succeeds();
    cluster.run(&["cancel", "cancelled"], "").succeeds();
    cluster.run(&["place", "add", "new"], "").succeeds();
    cluster.run(&["place", "retire", "depot-1"], "").succeeds();
    cluster.run(&["place", "declare-lost", "depot-0", "--force"], "").succeeds();

    for line in launches(8, "new").lines() {
        let again = cluster.run(&["launch", "job.py", "--batch", "forgotten"], line);
        assert!(again.status != Some(0) && again.stderr.contains("forgotten"), "{again:?}");
    }
    cluster.run(&["launch", "job.py", "--batch", "cancelled"], &launches(20, "new"));
    let outcomes = cluster.run(&["results", "cancelled", "--wait"], "").lines();
    assert!(outcomes.iter().any(|it| it["error"]["type"] == "Cancelled"), "{outcomes:?}");
    assert_eq!(cluster.stock("new", "runs"), Value::Null);
}

#[test]
fn a_forgotten_name_stays_closed_when_only_places_that_were_added_later_survive() {
    let cluster = Cluster::start(3, 1);
    cluster.launch("def main(number): pass", "b", &launches(1, "depot-0"));
    cluster.results("b");
    cluster.run(&["forget", "b"], "").succeeds();
    cluster.run(&["place", "add", "new"], "").succeeds();
    cluster.run(&["place", "declare-lost", "depot-0", "--force"], "").succeeds();
    let again = cluster.run(&["launch", "job.py", "--batch", "b"], &launches(1, "new"));
    assert!(again.status != Some(0) && again.stderr.contains("forgotten"), "{again:?}");
}
