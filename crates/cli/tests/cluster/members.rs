//! Nodes come and go, and places are added, while agents hop and count their visits.

use std::collections::BTreeSet;
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use serde_json::Value;

use crate::harness::{Cluster, Running, launches, run, signal, text, wait_until, waypoint};

const AGENTS: usize = 40;

/// Each agent tours every place until it finds the gate open, and returns its count of visits.
const TOUR: &str = "
from waypoint import places, travel
from gates import stock
def main(number):
    visits, cargo = 0, 'x' * 5000
    while True:
        travel('depot-0')
        if stock.get('stop'):
            return visits
        for place in places():
            travel(place)
            stock.add('visits', 1)
            visits += 1
";

fn start_touring(nodes: usize, places: usize) -> Cluster {
    let cluster = Cluster::start(nodes, places);
    wait_until("all have recovered", || is_settled(&cluster.status()));
    cluster.launch(TOUR, "tour", &launches(AGENTS, "depot-0"));
    cluster
}

fn list<'a>(status: &'a Value, key: &str) -> &'a Vec<Value> {
    status[key].as_array().unwrap()
}

fn is_settled(status: &Value) -> bool {
    list(status, "nodes").iter().all(|node| node["recovering"] == 0)
        && list(status, "places").iter().all(|place| place["leader"] == place["replicas"][0])
}

/// Every place has three replicas on these nodes, and every visit was counted once.
fn finish_touring(cluster: &Cluster, nodes: &[&str]) {
    wait_until("leaders are where they belong", || is_settled(&cluster.status()));
    let status = cluster.status();
    let names: Vec<&Value> = list(&status, "nodes").iter().map(|node| &node["name"]).collect();
    assert_eq!(names, nodes);
    for place in list(&status, "places") {
        let replicas: BTreeSet<_> =
            list(place, "replicas").iter().flat_map(Value::as_str).collect();
        assert!(replicas.len() == 3 && replicas.iter().all(|it| nodes.contains(it)), "{place}");
    }
    cluster.open_gate("depot-0", "stop");
    let results = cluster.results("tour");
    assert_eq!(results.len(), AGENTS);
    let rows = cluster.run(&["table", "dump", "inventory"], "").succeeds().lines();
    let counted =
        rows.iter().filter(|row| row["key"] == "visits").flat_map(|it| it["value"].as_u64());
    assert_eq!(counted.sum::<u64>(), results.iter().flat_map(Value::as_u64).sum::<u64>());
}

/// Kills a node that `node add` started, even if the test fails.
struct Added(u32);

impl Drop for Added {
    fn drop(&mut self) {
        signal("KILL", self.0);
    }
}

fn free_port() -> String {
    // Below those that the system gives to outgoing connections, which could take one meanwhile.
    static PORTS_TRIED: AtomicU32 = AtomicU32::new(0);
    let is_free = |port| TcpListener::bind(("127.0.0.1", port)).is_ok();
    let next = || (std::process::id() * 8 + PORTS_TRIED.fetch_add(1, Ordering::Relaxed)) % 500;
    let mut ports = std::iter::repeat_with(next).map(|number| 26_000 + 2 * number as u16);
    ports.find(|port| is_free(*port) && is_free(port + 1)).unwrap().to_string()
}

fn add_node(cluster: &Cluster, name: &str) -> Added {
    let run = cluster.run(&["node", "add", "--port", &free_port()], "");
    let pid = std::fs::read_to_string(cluster.directory().join(format!("{name}.pid")));
    let added = pid.map(|pid| Added(pid.trim().parse().unwrap()));
    run.succeeds();
    added.unwrap()
}

#[test]
fn removing_a_dead_node_by_force_frees_those_that_restarted_without_it_and_it_cannot_return() {
    let mut cluster = start_touring(4, 6);
    let (directory, first) =
        (cluster.directory(), std::fs::read(cluster.directory().join("cluster.json")));
    // However long the kills take, n1 has no time to exclude n0.
    cluster.nodes.pause(1).unwrap();
    cluster.kill_nodes([0, 1]);
    // The bookmark does not count without the watermark, so to n1 this is a reboot.
    std::fs::remove_file(directory.join("n1.started")).unwrap();
    cluster.start_nodes([1]);
    let began = Instant::now();
    let unforced = Running::start(&mut cluster.command(&["node", "remove", "n0"]));
    wait_until("it says why it waits", || unforced.stderr().contains("remove n0 --force"));
    assert!(began.elapsed() >= Duration::from_secs(10), "it gave n1 no time to recover");
    drop(unforced);
    cluster.run(&["node", "remove", "n0", "--force"], "").succeeds();
    cluster.run(&["node", "remove", "n0"], "").succeeds();
    let refusal = cluster.run(&["node", "remove", "n1"], "").fails(2, "too few nodes");
    assert!(refusal.stderr.ends_with("add one first, with `waypoint node add`\n"), "{refusal:?}");
    cluster.run(&["node", "remove", "n9"], "").fails(2, "no node `n9`");

    std::fs::write(directory.join("cluster.json"), first.unwrap()).unwrap();
    run(&mut waypoint(&["serve", text(&directory), "n0"]), "").fails(1, "has been removed");
    cluster.kill_nodes([3]);
    std::fs::remove_dir_all(directory.join("n3")).unwrap();
    cluster.start_nodes([3]);
    finish_touring(&cluster, &["n1", "n2", "n3"]);
}

#[test]
fn a_dead_node_is_removed_without_force_although_another_has_restarted_without_it() {
    let mut cluster = start_touring(4, 6);
    cluster.nodes.pause(1).unwrap();
    cluster.kill_nodes([0, 1]);
    cluster.start_nodes([1]);
    let mut removal = Running::start(&mut cluster.command(&["node", "remove", "n0"]));
    wait_until("it has ended", || {
        assert!(!removal.stderr().contains("remove n0 --force"), "it asks for force");
        removal.child.try_wait().unwrap().is_some()
    });
    removal.finish().succeeds();
    finish_touring(&cluster, &["n1", "n2", "n3"]);
}

#[test]
fn a_new_node_takes_its_share_a_new_place_has_the_tables_and_a_live_node_hands_over() {
    let mut cluster = start_touring(3, 8);
    cluster.kill_nodes([0]);
    let leaver = Running::start(&mut waypoint(&["serve", text(&cluster.directory()), "n0"]));
    wait_until("it is back", || is_settled(&cluster.status()));
    let _added = add_node(&cluster, "n3");
    let status = cluster.status();
    let slots = list(&status, "places").iter().flat_map(|place| list(place, "replicas"));
    assert_eq!(slots.filter(|node| *node == "n3").count(), 6, "{status}");
    let led = list(&status, "places").iter().filter(|place| place["replicas"][0] == "n3");
    assert_eq!(led.count(), 2, "{status}");

    cluster.run(&["table", "create", "ledger"], "").succeeds();
    cluster.run(&["place", "add", "annex"], "").succeeds();
    let row = r#"{"place": "annex", "key": "k", "value": 1}"#;
    cluster.run(&["table", "load", "ledger"], row).succeeds();
    wait_until("agents visit it", || cluster.stock("annex", "visits").is_u64());

    cluster.run(&["node", "remove", "n0"], "").succeeds();
    leaver.finish().fails(1, "has been removed");
    finish_touring(&cluster, &["n1", "n2", "n3"]);
}

/// Gives the node addresses at which it meets no peer. Clients still reach it.
pub fn restart_cut_off(cluster: &mut Cluster, node: usize, copy: &Path) {
    cluster.kill_nodes([node]);
    let directory = cluster.directory();
    let description = std::fs::read(directory.join("cluster.json")).unwrap();
    let mut description: Value = serde_json::from_slice(&description).unwrap();
    let elsewhere = format!("127.0.0.1:{}", free_port());
    for (id, entry) in description["map"]["nodes"].as_array_mut().unwrap().iter_mut().enumerate() {
        let nowhere = format!("127.0.0.1:{}", id + 1);
        entry["peer_address"] = if id == node { elsewhere.clone() } else { nowhere }.into();
    }
    std::fs::write(copy.join("cluster.json"), description.to_string()).unwrap();
    std::os::unix::fs::symlink(directory.join("credentials"), copy.join("credentials")).unwrap();
    cluster.nodes.start_node_in(node, copy).unwrap();
    wait_until("it has started", || TcpStream::connect(&elsewhere).is_ok());
    let http = description["map"]["nodes"][node]["http_address"].as_str().unwrap();
    wait_until("it takes clients", || TcpStream::connect(http).is_ok());
}

#[test]
fn the_disk_of_a_node_that_is_up_is_not_given_up_because_another_cannot_hear_it() {
    let (copy, mut cluster) = (tempfile::tempdir().unwrap(), Cluster::start(4, 4));
    wait_until("all have recovered", || is_settled(&cluster.status()));
    std::os::unix::fs::symlink(cluster.directory().join("n3"), copy.path().join("n3")).unwrap();
    restart_cut_off(&mut cluster, 3, copy.path());
    let mut removing = Running::start(&mut cluster.command(&["node", "remove", "n3"]));
    wait_until("it waits for n3", || {
        assert!(removing.child.try_wait().unwrap().is_none(), "{}", removing.stderr());
        removing.stderr().contains("waiting for n3, which is up")
    });
    assert_eq!(list(&cluster.status(), "nodes").len(), 4);
    cluster.kill_nodes([3]);
    removing.finish().succeeds();
    assert_eq!(list(&cluster.status(), "nodes").len(), 3);
}

#[test]
fn two_nodes_that_are_paused_while_they_are_removed_lose_nothing() {
    let mut cluster = start_touring(6, 12);
    cluster.kill_nodes([0, 1]);
    let serve = |node| Running::start(&mut waypoint(&["serve", text(&cluster.directory()), node]));
    let leavers = ["n0", "n1"].map(serve);
    wait_until("they are back", || is_settled(&cluster.status()));
    let remove = |node| Running::start(&mut cluster.command(&["node", "remove", node]));
    let signal_both = |name| leavers.iter().for_each(|leaver| leaver.signal(name));
    signal_both("STOP");
    let removals = ["n0", "n1"].map(remove);
    wait_until("both say what they wait for", || {
        removals.iter().all(|removal| removal.stderr().contains("could lose the tables"))
    });
    signal_both("CONT");
    for removal in removals {
        removal.finish().succeeds();
    }
    finish_touring(&cluster, &["n2", "n3", "n4", "n5"]);
}

#[test]
fn a_node_that_stays_down_is_replaced_without_an_operator_and_can_come_back() {
    let mut cluster = Cluster::stopped(5, 10);
    std::fs::write(cluster.directory().join("waypoint.toml"), "replace_after = '2s'").unwrap();
    cluster.start_nodes(0..5);
    wait_until("all have recovered", || is_settled(&cluster.status()));
    cluster.launch(TOUR, "tour", &launches(AGENTS, "depot-0"));
    let replicas_at_n0 = |status: &Value| {
        let slots = list(status, "places").iter().flat_map(|place| list(place, "replicas"));
        slots.filter(|node| *node == "n0").count()
    };

    cluster.kill_nodes([0]);
    wait_until("its replicas have been rebuilt", || {
        let status = cluster.status();
        let others = &list(&status, "nodes")[1..];
        replicas_at_n0(&status) == 0 && others.iter().all(|node| node["recovering"] == 0)
    });
    // Before the replacement, this would have stalled the places that n1 shared with n0.
    cluster.kill_nodes([1]);
    std::fs::remove_dir_all(cluster.directory().join("n1")).unwrap();
    cluster.start_nodes([1]);
    wait_until("n1 has recovered", || list(&cluster.status(), "nodes")[1]["recovering"] == 0);
    cluster.wait_until_serving();

    cluster.start_nodes([0]);
    wait_until("it has its share again", || replicas_at_n0(&cluster.status()) >= 5);
    cluster.run(&["status", "--wait-healthy"], "").succeeds();
    finish_touring(&cluster, &["n0", "n1", "n2", "n3", "n4"]);
}

#[test]
fn a_place_that_is_added_while_a_node_is_down_serves_at_once() {
    let mut cluster = Cluster::start(3, 2);
    wait_until("all have recovered", || is_settled(&cluster.status()));
    cluster.kill_nodes([0]);
    cluster.run(&["place", "add", "annex"], "").succeeds();
    cluster.run(&["table", "create", "ledger"], "").succeeds();
}

#[test]
fn adding_a_node_names_the_one_that_it_waits_for() {
    let mut cluster = start_touring(3, 8);
    cluster.kill_nodes([2]);
    let adding = Running::start(&mut cluster.command(&["node", "add", "--port", &free_port()]));
    wait_until("it has started n3", || adding.stderr().contains("started n3"));
    let pid = std::fs::read_to_string(cluster.directory().join("n3.pid")).unwrap();
    let _added = Added(pid.trim().parse().unwrap());
    wait_until("it names n2", || adding.stderr().contains("waiting for n2 to be up or removed"));
    cluster.start_nodes([2]);
    adding.finish().succeeds();
    finish_touring(&cluster, &["n0", "n1", "n2", "n3"]);
}

#[test]
fn a_cluster_of_one_grows_to_three_copies() {
    let cluster = start_touring(1, 3);
    let _added = [add_node(&cluster, "n1"), add_node(&cluster, "n2")];
    finish_touring(&cluster, &["n0", "n1", "n2"]);
}

#[test]
fn a_node_with_no_disk_and_the_first_map_is_found_by_nodes_that_it_has_never_heard_of() {
    let mut cluster = start_touring(3, 2);
    let description = cluster.directory().join("cluster.json");
    let first = std::fs::read(&description).unwrap();
    let _added = [add_node(&cluster, "n3"), add_node(&cluster, "n4")];
    for node in [1, 2] {
        cluster.kill_nodes([node]);
        cluster.run(&["node", "remove", &format!("n{node}")], "").succeeds();
    }
    cluster.kill_nodes([0]);
    std::fs::remove_dir_all(cluster.directory().join("n0")).unwrap();
    std::fs::write(&description, first).unwrap();
    cluster.start_nodes([0]);
    finish_touring(&cluster, &["n0", "n3", "n4"]);
}

#[test]
fn the_first_node_of_a_cluster_that_grew_can_lose_its_disk() {
    let mut cluster = start_touring(1, 3);
    let _added = [add_node(&cluster, "n1"), add_node(&cluster, "n2")];
    wait_until("all have recovered", || is_settled(&cluster.status()));
    cluster.kill_nodes([0]);
    std::fs::remove_dir_all(cluster.directory().join("n0")).unwrap();
    cluster.start_nodes([0]);
    finish_touring(&cluster, &["n0", "n1", "n2"]);
}

#[test]
fn a_founder_that_has_forgotten_all_growth_catches_up_and_keeps_its_history_from_the_others() {
    let mut cluster = start_touring(1, 3);
    let (directory, description) = (cluster.directory(), cluster.directory().join("cluster.json"));
    let first = std::fs::read(&description).unwrap();
    let _added = [add_node(&cluster, "n1"), add_node(&cluster, "n2")];
    wait_until("all have recovered", || is_settled(&cluster.status()));
    // Without its watermark too, it founds the cluster again before its peers reach it.
    for is_all_forgotten in [false, true] {
        cluster.kill_nodes([0]);
        std::fs::remove_dir_all(directory.join("n0")).unwrap();
        if is_all_forgotten {
            std::fs::remove_file(directory.join("n0.started")).unwrap();
        }
        std::fs::write(&description, &first).unwrap();
        cluster.start_nodes([0]);
        wait_until("it has recovered", || {
            let status = cluster.status();
            list(&status, "nodes").len() == 3 && is_settled(&status)
        });
    }
    finish_touring(&cluster, &["n0", "n1", "n2"]);
}

#[test]
fn a_cluster_of_two_outlives_one_of_them() {
    let cluster = start_touring(1, 3);
    drop(add_node(&cluster, "n1"));
    cluster.run(&["node", "remove", "n1", "--force"], "").succeeds();
    let _added = [add_node(&cluster, "n2"), add_node(&cluster, "n3")];
    finish_touring(&cluster, &["n0", "n2", "n3"]);
}

/// The map is kept by n0, n1 and n3, and depot-0 by n0, n1 and n2.
#[test]
fn the_map_outlives_two_of_its_metadata_replicas_and_a_place_that_did_not_is_named() {
    let mut cluster = Cluster::start(5, 3);
    wait_until("all have recovered", || is_settled(&cluster.status()));
    cluster.kill_nodes([0, 1]);
    let unforced = Running::start(&mut cluster.command(&["node", "remove", "n0"]));
    let loss = "the tables and agents of depot-0, and the latest changes to the cluster map";
    wait_until("it says why it waits", || unforced.stderr().contains(loss));
    drop(unforced);
    let mut first = Running::start(&mut cluster.command(&["node", "remove", "n0", "--force"]));
    wait_until("it announces the loss", || first.stderr().contains(&format!("force loses {loss}")));
    cluster.run(&["node", "remove", "n1", "--force"], "").fails(1, "cannot be rebuilt: depot-0;");
    wait_until("the other has ended", || first.child.try_wait().unwrap().is_some());
    first.finish().fails(1, "declare-lost");
    cluster.run(&["place", "declare-lost", "depot-0"], "").succeeds();
    cluster.run(&["node", "remove", "n1"], "").succeeds();
    cluster.run(&["place", "add", "annex"], "").succeeds();
    assert_eq!(cluster.stock("depot-1", "nothing"), Value::Null);
}

/// With seven nodes, `depot-1` is on n1 to n3 and `depot-2` on n2 to n4, so `depot-2` holds the loss recovery up.
#[test]
fn adding_a_place_waits_for_the_loss_recovery_of_a_lost_one() {
    let mut cluster = Cluster::start(7, 7);
    cluster.kill_nodes([2, 3]);
    cluster.run(&["place", "declare-lost", "depot-1"], "").succeeds();
    let adding = Running::start(&mut cluster.command(&["place", "add", "extra"]));
    wait_until("it mentions the loss recovery", || {
        adding.stderr().contains("the recovery from a lost place")
    });
    cluster.start_nodes([2, 3]);
    adding.finish().succeeds();
}

#[test]
fn nodes_that_are_added_at_once_take_turns() {
    let cluster = Cluster::start(3, 1);
    let add = |number| {
        let host = format!("host{number}.invalid");
        Running::start(&mut cluster.command(&["node", "add", "--no-start", "--host", &host]))
    };
    [0, 1, 2, 3].map(add).into_iter().for_each(|adding| drop(adding.finish().succeeds()));
    assert_eq!(waypoint_config::Cluster::open(&cluster.directory()).unwrap().map().nodes.len(), 7);
}

#[test]
fn the_map_can_be_edited_again_after_two_nodes_of_three_are_destroyed() {
    let mut cluster = Cluster::start(3, 1);
    cluster.run(&["status", "--wait-healthy"], "").succeeds();
    cluster.kill_nodes([0, 1]);
    let remove = |node| Running::start(&mut cluster.command(&["node", "remove", node, "--force"]));
    let mut removals = ["n0", "n1"].map(remove).map(Running::finish);
    removals.sort_by_key(|removal| removal.status);
    // One may end before the other has reached the map. The place is not lost yet then, but it is named.
    let [first, last] = removals;
    last.fails(1, "cannot be rebuilt: depot-0");
    if first.status == Some(0) {
        assert!(first.stderr.contains("loses the tables and agents of depot-0"), "{first:?}");
    } else {
        first.fails(1, "cannot be rebuilt: depot-0");
    }
    cluster.run(&["token", "create", "ann"], "").succeeds();
}
