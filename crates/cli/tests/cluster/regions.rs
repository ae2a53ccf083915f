//! Places stay in their regions, each replica on a host of its own, as the cluster changes.

use std::collections::BTreeSet;
use std::net::TcpListener;
use std::path::PathBuf;

use serde_json::Value;

use crate::harness::{Run, run, text, waypoint};

const HOSTS: &str = "east=127.0.0.1,east=127.0.0.2,east=127.0.0.3,\
                     west=127.0.0.4,west=127.0.0.5,west=127.0.0.6";

/// A cluster that `cluster up` started.
struct Detached(PathBuf);

impl Detached {
    fn run(&self, arguments: &[&str]) -> Run {
        run(waypoint(arguments).args(["--cluster", text(&self.0)]), "")
    }

    /// Gives each place's region.
    fn check_slots(&self) -> Vec<Value> {
        let status = self.run(&["status", "--json"]).succeeds().lines().remove(0);
        let nodes = status["nodes"].as_array().unwrap();
        let region_of =
            |name: &Value| &nodes.iter().find(|node| node["name"] == *name).unwrap()["region"];
        let places = status["places"].as_array().unwrap();
        for place in places {
            let replicas = place["replicas"].as_array().unwrap();
            assert_eq!(replicas.iter().map(Value::as_str).collect::<BTreeSet<_>>().len(), 3);
            for replica in replicas {
                assert_eq!(*region_of(replica), place["region"], "{status}");
            }
        }
        places.iter().map(|place| place["region"].clone()).collect()
    }
}

impl Drop for Detached {
    fn drop(&mut self) {
        run(&mut waypoint(&["cluster", "down", text(&self.0)]), "");
    }
}

/// The first of so many in a row, below those that the system gives to outgoing connections.
fn free_ports(count: u16) -> String {
    let is_free = |port| TcpListener::bind(("0.0.0.0", port)).is_ok();
    let mut firsts = (25_000..26_000).step_by(count.into());
    firsts.find(|first| (*first..first + count).all(is_free)).unwrap().to_string()
}

#[test]
fn a_region_needs_three_hosts_and_a_host_one_region() {
    let scratch = tempfile::tempdir().unwrap();
    let directory = scratch.path().join("cluster");
    let init = |hosts| {
        let arguments = ["cluster", "init", text(&directory), "--nodes", "6", "--hosts", hosts];
        run(&mut waypoint(&arguments), "")
    };
    init("a=h1,a=h2,a=h3,b=h4,b=h5").fails(2, "region b would have 2");
    init("a=h1,a=h2,a=h3,h4").fails(2, "has regions");
    init("a=h1,a=h2,a=h3,b=h1").fails(2, "h1 is in another region");
    init("=h1").fails(2, "cannot be a region");
}

#[test]
fn places_stay_in_their_regions_as_nodes_come_and_go() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Detached(scratch.path().join("cluster"));
    let port = free_ports(14);
    let layout = ["--nodes", "6", "--places", "6", "--hosts", HOSTS, "--base-port", &port];
    run(waypoint(&["cluster", "up", text(&cluster.0)]).args(layout), "").succeeds();
    assert_eq!(cluster.check_slots(), ["east", "east", "east", "west", "west", "west"]);

    cluster.run(&["node", "remove", "n4"]).fails(2, "region west would have 2");
    cluster.run(&["place", "add", "annex"]).fails(2, "--region");
    cluster.run(&["place", "add", "annex", "--region", "north"]).fails(2, "north would have 0");
    cluster.run(&["place", "add", "annex", "--region", "west"]).succeeds();
    cluster.run(&["node", "add", "--host", "127.0.0.7"]).fails(2, "--region");
    cluster.run(&["node", "add", "--host", "127.0.0.7", "--region", "west"]).succeeds();
    cluster.check_slots();
    cluster.run(&["node", "remove", "n4"]).succeeds();
    assert_eq!(cluster.check_slots()[3..], ["west"; 4]);
    assert!(cluster.run(&["status"]).succeeds().stdout.contains("REGION"));
}
