//! This binary meets running nodes of earlier releases, and its own files say that the cluster has format 13.
//!
//! Each new leader of 0.3 marks a waiting `POST` before it finds that the service is down, and to kill it just then
//! puts the call in doubt. So these tests kill no node of 0.3 that could lead a place with such a call.

use std::path::Path;
use std::process::Command;

use super::THIS;
use crate::harness::{Cluster, run, text, wait_until};
use crate::released::{NEWEST, SECOND, Saved, THIRD};

fn start(cluster: &mut Cluster, binary: &Path, nodes: std::ops::Range<usize>) {
    cluster.nodes.use_binary(binary);
    cluster.start_nodes(nodes);
}

fn running_under(binary: &Path, scene: &str) -> Saved {
    let mut saved = Saved::unpack(THIRD, scene, 5);
    start(&mut saved.cluster, binary, 0..5);
    wait_until_healthy(&saved.cluster);
    saved
}

fn wait_until_healthy(cluster: &Cluster) {
    cluster.run(&["status", "--wait-healthy"], "").succeeds();
}

/// The names, sizes and times of all that n0 has written.
fn files_of_n0(cluster: &Cluster) -> String {
    let mut find = Command::new("find");
    find.arg(cluster.directory()).args(["-path", "*/n0*", "-printf", "%p %s %T@\n"]);
    run(&mut find, "").succeeds().stdout
}

#[test]
#[ignore = "it needs a build of release 0.3: run `.ci/run upgrade-from-release`"]
fn a_node_exits_before_it_writes_anything_until_all_have_stopped() {
    let mut saved = running_under(&super::release_0_3(), "unfinalized");
    saved.answer_the_calls();
    saved.cluster.outcomes("calling");
    let cluster = &mut saved.cluster;
    for is_emptied in [false, true] {
        cluster.kill_nodes([0]);
        cluster.empty_disks(is_emptied.then_some(0));
        let files = files_of_n0(cluster);
        let serve = cluster.run(&["serve", text(&cluster.directory()), "n0"], "");
        assert!(serve.fails(2, "stop all nodes").stderr.contains("n1, n2, n3"));
        assert_eq!(files_of_n0(cluster), files);
        cluster.start_nodes([0]);
        wait_until_healthy(cluster);
        assert_eq!(cluster.status()["format"], 13);
    }
    cluster.kill_nodes(0..5);
    cluster.nodes.use_binary(THIS.as_ref());
    saved.finish();
}

#[test]
#[ignore = "it needs a build of release 0.3: run `.ci/run upgrade-from-release`"]
fn old_nodes_that_start_later_are_shut_out_and_can_follow() {
    start_old_nodes_late(Saved::unpack(SECOND, "checkpoints", 5), 1..5);
    // The calls wait at depot-2, whose nodes are n2, n3 and n4.
    start_old_nodes_late(Saved::unpack(THIRD, "unfinalized", 5), 1..3);
}

fn start_old_nodes_late(mut saved: Saved, old: std::ops::Range<usize>) {
    start(&mut saved.cluster, THIS.as_ref(), 0..1);
    wait_until("n0 has raised its data", || saved.format_of(0) == NEWEST);
    // Now only its data tells it to refuse the others.
    saved.cluster.kill_nodes([0]);
    saved.cluster.start_nodes([0]);
    start(&mut saved.cluster, &super::release_0_3(), old.clone());
    let log = saved.cluster.directory().join("n0.log");
    wait_until("n0 refuses a peer", || {
        std::fs::read_to_string(&log).unwrap().contains("it speaks version 14")
    });
    saved.cluster.kill_nodes(old);
    assert!((1..5).all(|node| saved.format_of(node) == 13));
    start(&mut saved.cluster, THIS.as_ref(), 1..5);
    wait_until_healthy(&saved.cluster);
    assert_eq!(saved.cluster.status()["format"], NEWEST);
    saved.cluster.kill_nodes(0..5);
    saved.finish();
}

#[test]
#[ignore = "it needs a build of release 0.3: run `.ci/run upgrade-from-release`"]
fn a_node_whose_files_are_older_than_its_cluster_rolls_and_goes_back() {
    roll_a_node_with_older_files(&super::release_0_3(), "finalized", 14);
    roll_a_node_with_older_files(&super::release_0_4(), "unfinalized", 15);
}

fn roll_a_node_with_older_files(released: &Path, scene: &str, format: u8) {
    let mut saved = running_under(released, scene);
    let cluster = &mut saved.cluster;
    cluster.kill_nodes([0]);
    cluster.empty_disks([0]);
    let path = cluster.directory().join("cluster.json");
    let mut description: serde_json::Value =
        serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    description["map"]["cluster_version"] = 13.into();
    std::fs::write(&path, description.to_string()).unwrap();
    for binary in [THIS.as_ref(), released] {
        start(cluster, binary, 0..1);
        wait_until_healthy(cluster);
        assert_eq!(cluster.status()["format"], format);
        cluster.kill_nodes([0]);
    }
    assert_eq!(saved.format_of(0), format);
}
