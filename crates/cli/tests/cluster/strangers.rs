//! Other users of a node's machine, and other clusters at its address.

use std::io::Read;
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;

use serde_json::Value;

use crate::harness::{Cluster, Running, launches};

fn description(cluster: &Cluster) -> Value {
    serde_json::from_slice(&std::fs::read(cluster.directory().join("cluster.json")).unwrap())
        .unwrap()
}

#[test]
fn other_users_cannot_read_a_nodes_data() {
    let cluster = Cluster::start(1, 1);
    let data = cluster.directory().join("n0");
    let entries = data.read_dir().unwrap().map(|entry| entry.unwrap().path());
    for path in entries.chain([data.clone(), data.with_extension("log")]) {
        let mode = path.metadata().map_or(0, |metadata| metadata.permissions().mode());
        assert_eq!(mode & 0o077, 0, "{}", path.display());
    }
}

#[test]
fn whoever_listens_at_a_dead_nodes_address_is_sent_no_token() {
    let cluster = Cluster::stopped(1, 1);
    let address = &description(&cluster)["map"]["nodes"][0]["http_address"];
    let listener = TcpListener::bind(address.as_str().unwrap()).unwrap();
    let _dump = Running::start(&mut cluster.command(&["table", "dump", "inventory"]));
    let mut heard = [0; 4096];
    let length = listener.accept().unwrap().0.read(&mut heard).unwrap();
    assert!(!String::from_utf8_lossy(&heard[..length]).contains("Bearer"));
}

#[test]
fn commands_go_round_another_cluster_at_a_dead_nodes_address() {
    let (mut cluster, other) = (Cluster::start(3, 3), Cluster::start(1, 1));
    cluster.kill_nodes([2]);
    let mut altered = description(&cluster);
    altered["map"]["nodes"][2]["http_address"] =
        description(&other)["map"]["nodes"][0]["http_address"].clone();
    std::fs::write(cluster.directory().join("cluster.json"), altered.to_string()).unwrap();
    cluster.launch("def main(number): return number", "b", &launches(9, "depot-2"));
    assert_eq!(cluster.results("b").len(), 9);
    cluster.run(&["table", "dump", "inventory"], "").succeeds();
}
