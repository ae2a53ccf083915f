//! Stopping nodes on purpose, one at a time, as an upgrade does.

use serde_json::{Value, json};

use crate::harness::{Cluster, Running, wait_until};

fn healthy(cluster: &Cluster) -> Value {
    let status = cluster.run(&["status", "--wait-healthy", "--json"], "").succeeds().lines();
    for node in status[0]["nodes"].as_array().unwrap() {
        assert_eq!((&node["up"], &node["recovering"]), (&json!(true), &json!(0)), "{node}");
        assert!(node["version"].as_str().unwrap().starts_with(env!("CARGO_PKG_VERSION")));
    }
    status[0].clone()
}

#[test]
fn a_night_is_right_while_every_node_is_restarted_in_turn() {
    let mut cluster = Cluster::start(4, 24);
    let night = ["night", "--json", "--agents", "900", "--rate", "2000"];
    let mut night =
        Running::start(cluster.command(&night).arg("--cluster").arg(cluster.directory()));
    wait_until("agents are moving", || cluster.status()["totals"]["hops"].as_u64() > Some(500));

    // For as long as the night lasts, so that the restarts are under load on a machine of any speed.
    let mut restarts = 0;
    while restarts < 4 || night.child.try_wait().unwrap().is_none() {
        healthy(&cluster);
        cluster.nodes.stop(restarts % 4).unwrap();
        cluster.start_nodes([restarts % 4]);
        restarts += 1;
    }
    let summary = night.finish().succeeds().lines().remove(0);
    assert_eq!((&summary["violations"], &summary["failures"]), (&json!(0), &json!(0)));
    healthy(&cluster);
}

#[test]
fn a_cluster_that_serves_is_not_healthy_while_a_node_is_down() {
    let mut cluster = Cluster::start(3, 3);
    healthy(&cluster);
    cluster.nodes.stop(1).unwrap();
    cluster.wait_until_serving();

    let mut waiting = Running::start(&mut cluster.command(&["status", "--wait-healthy"]));
    wait_until("it names n1", || waiting.stderr().contains("waiting for n1 to be up"));
    assert!(waiting.child.try_wait().unwrap().is_none());
    cluster.start_nodes([1]);
    waiting.finish().succeeds();
}
