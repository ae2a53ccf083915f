//! More disks are bad than the fault model allows, and the cluster says so.

use std::fs;
use std::process::Command;
use std::time::{Duration, Instant};

use crate::founding::wait_until_none_has_a_map;
use crate::harness::{Cluster, Running, launches, run, text, wait_until, waypoint};
use crate::warnings::has_logged;

fn start_with_a_row(nodes: usize) -> Cluster {
    let cluster = Cluster::start(nodes, 1);
    cluster.run(&["status", "--wait-healthy"], "").succeeds();
    let row = r#"{"place": "depot-0", "key": "bolts", "value": 40}"#;
    cluster.run(&["table", "load", "inventory"], row).succeeds();
    cluster
}

fn wait_until_halted(cluster: &Cluster, remedy: &str) {
    let halt = || cluster.status()["places"][0]["halt"].as_str().map(str::to_owned);
    wait_until("the place has halted", || halt().is_some_and(|halt| halt.contains(remedy)));
}

#[test]
fn nodes_that_start_without_their_disks_wait_for_them() {
    let mut cluster = start_with_a_row(3);
    let directory = cluster.directory();
    let rename = |from: &str, to: &str, node| {
        fs::rename(directory.join(format!("{from}{node}")), directory.join(format!("{to}{node}")))
    };
    cluster.kill_nodes(0..3);
    (0..3).for_each(|node| rename("n", "real", node).unwrap());
    cluster.start_nodes(0..3);
    wait_until_none_has_a_map(&cluster);
    for node in 0..3 {
        cluster.kill_nodes([node]);
        rename("n", "empty", node).and_then(|()| rename("real", "n", node)).unwrap();
        cluster.start_nodes([node]);
    }
    assert_eq!(cluster.stock("depot-0", "bolts"), 40);
}

#[test]
fn a_place_goes_on_from_its_last_copy_only_when_the_loss_is_accepted() {
    let mut cluster = start_with_a_row(3);
    let directory = cluster.directory();
    // A restart shows that n2 has caught up. It then misses a write.
    cluster.kill_nodes([2]);
    cluster.start_nodes([2]);
    cluster.run(&["status", "--wait-healthy"], "").succeeds();
    cluster.kill_nodes([2]);
    let row = r#"{"place": "depot-0", "key": "nuts", "value": 1}"#;
    cluster.run(&["table", "load", "inventory"], row).succeeds();
    cluster.kill_nodes([0, 1]);
    ["n0", "n1"].into_iter().for_each(|node| fs::remove_dir_all(directory.join(node)).unwrap());
    cluster.start_nodes(0..3);
    wait_until_halted(&cluster, "accept-loss depot-0");
    for risk in ["hops at depot-0 may be lost", "HTTP calls and SQL transactions may be repeated"] {
        cluster.run(&["place", "accept-loss"], "").fails(1, risk);
    }
    cluster.accept_losses_at("depot-0");
    assert_eq!(cluster.stock("depot-0", "bolts"), 40);
}

const LEAVER: &str = "
from gates import wait_at
from waypoint import travel
def main(number):
    wait_at('leave')
    travel('depot-3')
    wait_at('end')
";

/// Lets depot-0 go on from a copy that has missed a hop to depot-3, with which it shares no node.
fn forget_a_hop(is_agent_in_the_copy: bool) -> Cluster {
    let mut cluster = Cluster::start(6, 4);
    let row = r#"{"place": "depot-0", "key": "bolts", "value": 40}"#;
    cluster.run(&["table", "load", "inventory"], row).succeeds();
    if is_agent_in_the_copy {
        cluster.launch(LEAVER, "b", &launches(1, "depot-0"));
        cluster.wait_for_agents_at("depot-0", "leave", 1);
    }
    // A restart shows that n2 has caught up.
    cluster.kill_nodes([2]);
    cluster.start_nodes([2]);
    cluster.run(&["status", "--wait-healthy"], "").succeeds();
    cluster.kill_nodes([2]);
    cluster.launch(LEAVER, "b", &launches(1, "depot-0"));
    cluster.open_gate("depot-0", "leave");
    cluster.wait_for_agents_at("depot-3", "end", 1);
    cluster.kill_nodes([0, 1]);
    cluster.empty_disks([0, 1]);
    cluster.blank_watermarks([0, 1]);
    cluster.start_nodes(0..3);
    cluster.accept_losses_at("depot-0");
    cluster
}

#[test]
fn a_place_that_has_forgotten_the_hop_of_one_of_its_agents_halts_before_it_makes_another() {
    wait_until_halted(&forget_a_hop(true), "declare-lost depot-0");
}

#[test]
fn an_idle_place_that_has_forgotten_a_launch_halts_and_loses_neither_that_nor_its_rows() {
    let cluster = forget_a_hop(false);
    wait_until_halted(&cluster, "declare-lost depot-0");
    cluster.run(&["place", "declare-lost", "depot-0"], "").succeeds();
    cluster.run(&["status", "--wait-healthy"], "").succeeds();
    cluster.open_gate("depot-3", "end");
    assert_eq!(cluster.outcomes("b").len(), 1);
    let saved = cluster.directory().join("n2/lost/depot-0/tables/inventory.jsonl");
    let has_row = |rows: String| rows.contains(r#""key":"bolts","value":40"#);
    wait_until("the row is set aside", || fs::read_to_string(&saved).is_ok_and(has_row));
}

#[test]
fn a_reader_fails_if_outcomes_that_it_has_read_are_lost_and_others_take_their_positions() {
    const SLEEPER: &str =
        "from waypoint import sleep\ndef main(number): sleep((number == 0) * 3600)";
    let mut cluster = start_with_a_row(3);
    let directory = cluster.directory();
    cluster.launch(SLEEPER, "b", &launches(1, "depot-0"));
    // A restart shows that n2 has caught up. It then misses five launches.
    cluster.kill_nodes([2]);
    cluster.start_nodes([2]);
    cluster.run(&["status", "--wait-healthy"], "").succeeds();
    cluster.kill_nodes([2]);
    cluster.launch(SLEEPER, "b", &launches(6, "depot-0"));
    let reader = Running::start(&mut cluster.command(&["results", "b", "--wait"]));
    wait_until("five have been read", || reader.stdout().lines().count() == 5);
    reader.signal("STOP");
    cluster.kill_nodes([0, 1]);
    ["n0", "n1"].into_iter().for_each(|node| fs::remove_dir_all(directory.join(node)).unwrap());
    cluster.start_nodes(0..3);
    wait_until_halted(&cluster, "accept-loss depot-0");
    cluster.accept_losses_at("depot-0");
    cluster.launch(SLEEPER, "b", &launches(6, "depot-0").replace(":\"a", ":\"later"));
    cluster.run(&["cancel", "b"], "").succeeds();
    assert_eq!(cluster.outcomes("b").len(), 7);
    reader.signal("CONT");
    reader.finish().fails(1, "no longer has the outcomes");
}

#[test]
fn the_only_node_never_serves_without_its_log() {
    let mut cluster = start_with_a_row(1);
    let directory = cluster.directory();
    cluster.kill_nodes([0]);
    fs::remove_dir_all(directory.join("n0/log")).unwrap();
    run(&mut waypoint(&["serve", text(&directory), "n0"]), "").fails(1, "n0.started");
    fs::remove_file(directory.join("n0.started")).unwrap();
    cluster.start_nodes([0]);
    wait_until_none_has_a_map(&cluster);
}

#[test]
fn the_only_node_halts_after_a_restore_of_all_its_files_until_the_loss_is_accepted() {
    let mut cluster = start_with_a_row(1);
    let directory = cluster.directory();
    cluster.kill_nodes([0]);
    // The backup lacks the watermark, which a copy of it would make no better.
    let mut copy = Command::new("cp");
    assert!(copy.args(["-a", "n0", "backup"]).current_dir(&directory).status().unwrap().success());
    fs::remove_dir_all(directory.join("n0")).unwrap();
    fs::remove_file(directory.join("n0.started")).unwrap();
    fs::rename(directory.join("backup"), directory.join("n0")).unwrap();
    let began = Instant::now();
    for _ in 0..2 {
        cluster.start_nodes([0]);
        wait_until_halted(&cluster, "restored or copied");
        cluster.kill_nodes([0]);
    }
    cluster.start_nodes([0]);
    let wait = Running::start(&mut waypoint(&["status", "--wait", "--cluster", text(&directory)]));
    wait_until("a command that waits says why", || wait.stderr().contains("depot-0 has halted"));
    wait_until("it logs the halt", || has_logged(&cluster, "places_halted", "depot-0"));
    assert!(began.elapsed() >= Duration::from_secs(15), "it gave its peers no time to call");
    cluster.accept_losses_at("depot-0");
    assert_eq!(cluster.stock("depot-0", "bolts"), 40);
}

#[test]
fn the_only_node_gives_unknown_peers_time_to_call_after_a_power_cut() {
    let mut cluster = start_with_a_row(1);
    cluster.kill_nodes([0]);
    fs::write(cluster.directory().join("n0.started"), "").unwrap();
    let began = Instant::now();
    cluster.start_nodes([0]);
    assert_eq!(cluster.stock("depot-0", "bolts"), 40);
    assert!(began.elapsed() >= Duration::from_secs(3));
}

#[test]
fn status_says_what_to_do_if_no_node_has_a_map() {
    let mut cluster = start_with_a_row(3);
    cluster.run(&["node", "add", "--no-start", "--host", "spare.invalid"], "").succeeds();
    cluster.kill_nodes(0..3);
    cluster.empty_disks(0..3);
    cluster.blank_watermarks(0..3);
    cluster.start_nodes(0..3);
    let says_so = || cluster.run(&["status"], "").stderr.contains("make a new cluster");
    wait_until("status gives the way on", says_so);
}

#[test]
fn an_address_that_one_machine_has_edited_before_the_first_start_stays_on_that_machine() {
    let (copy, mut cluster) = (tempfile::tempdir().unwrap(), Cluster::stopped(3, 1));
    let directory = cluster.directory();
    let address = || waypoint_config::Cluster::open(&directory).unwrap().map().nodes[2].clone();
    let right = address();
    let description = fs::read_to_string(directory.join("cluster.json")).unwrap();
    let edited = description.replace(&right.http_address, "127.0.0.1:1");
    fs::write(copy.path().join("cluster.json"), edited).unwrap();
    std::os::unix::fs::symlink(directory.join("credentials"), copy.path().join("credentials"))
        .unwrap();
    cluster.nodes.start_node_in(0, copy.path()).unwrap();
    cluster.start_nodes([1, 2]);
    cluster.run(&["node", "add", "--no-start", "--host", "spare.invalid"], "").succeeds();
    assert_eq!(address(), right);
}
