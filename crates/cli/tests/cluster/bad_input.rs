//! Each mistake gets a clear error, and loses nothing.

use std::net::TcpListener;

use serde_json::{Value, json};
use waypoint_map::NodeId;

use crate::harness::{Cluster, Running, launches, run, text, waypoint};

#[test]
fn a_bad_launch_line_is_named_and_earlier_lines_stand() {
    let cluster = Cluster::start(1, 2);
    cluster.write("job.py", "def main(number): return number");
    let bad_lines = [
        "not JSON",
        r#"{"id": "x", "place": "atlantis", "args": [1]}"#,
        r#"{"place": "depot-0", "args": [1]}"#,
        r#"{"id": "x", "place": "depot-0", "args": 1}"#,
    ];
    for (index, bad) in bad_lines.iter().enumerate() {
        let batch = format!("batch-{index}");
        let later = json!({"id": "later", "place": "depot-0", "args": [9]});
        let input = format!("{}{bad}\n{later}\n", launches(2, "depot-1"));
        let run = cluster.run(&["launch", "job.py", "--batch", &batch], &input).fails(2, "line 3");
        assert_eq!(run.lines().len(), 2);
        cluster.run(&["results", &batch, "--wait"], "").fails(1, "not every launcher");
        cluster.run(&["close", &batch], "").succeeds();
        assert_eq!(cluster.results(&batch), [0, 1]);
    }
}

#[test]
fn a_bad_row_is_named_and_earlier_rows_stand() {
    let cluster = Cluster::start(1, 1);
    let bad_lines = [
        "{",
        r#"{"place": "atlantis", "key": "k", "value": 1}"#,
        r#"{"place": "depot-0", "key": "k"}"#,
    ];
    for (index, bad) in bad_lines.iter().enumerate() {
        let good = json!({"place": "depot-0", "key": "good", "value": index});
        cluster.run(&["table", "load", "inventory"], &format!("{good}\n{bad}")).fails(2, "line 2");
        assert_eq!(cluster.stock("depot-0", "good"), index);
    }
}

#[test]
fn what_does_not_exist_is_named() {
    let cluster = Cluster::start(1, 1);
    cluster.run(&["table", "dump", "absent"], "").fails(2, "absent");
    let row = json!({"place": "depot-0", "key": "k", "value": 1}).to_string();
    cluster.run(&["table", "load", "absent"], &row).fails(2, "absent");
    cluster.run(&["table", "dump", "inventory", "--place", "atlantis"], "").fails(2, "atlantis");
    cluster.run(&["place", "set", "atlantis", "--capacity", "1"], "").fails(2, "atlantis");
    cluster.run(&["serve", text(&cluster.directory()), "n7"], "").fails(2, "n7");
    cluster.run(&["launch", "gates.py", "--batch", "b"], "").fails(2, "`main`");
    run(&mut waypoint(&["status"]), "").fails(2, "WAYPOINT_CLUSTER");
    run(&mut waypoint(&["status", "--cluster", "nowhere"]), "").fails(2, "nowhere");
}

#[test]
fn a_node_uses_its_configuration_and_does_not_start_with_a_mistake_in_it() {
    let cluster = Cluster::stopped(1, 1);
    let (directory, file) = (cluster.directory(), cluster.directory().join("waypoint.toml"));
    let serve = || waypoint(&["serve", text(&directory), "n0"]);
    std::fs::write(&file, "failure_timeout = 3").unwrap();
    run(&mut serve(), "").fails(2, "waypoint.toml: line 1: a duration is a number and a unit");
    std::fs::write(&file, "failure_timeout = '3s'\nreplace_after = '1h'").unwrap();
    run(serve().env("WAYPOINT_REPLACE_AFTER", "10"), "").fails(2, "WAYPOINT_REPLACE_AFTER");
    assert!(!directory.join("n0").exists());

    let node = Running::start(serve().env("WAYPOINT_REPLACE_AFTER", "10s"));
    cluster.wait_until_serving();
    node.signal("TERM");
    let log = node.finish().succeeds().stderr;
    assert!(log.contains("failure_timeout=3s") && log.contains("replace_after=10s"), "{log}");
}

#[test]
fn a_wrong_token_is_refused() {
    let cluster = Cluster::start(1, 1);
    let path = cluster.directory().join("credentials/operator.token");
    let token = std::fs::read(&path).unwrap();
    std::fs::write(&path, "a-guess").unwrap();
    cluster.run(&["status"], "").fails(2, "token");
    let row = json!({"place": "depot-0", "key": "forged", "value": 1}).to_string();
    cluster.run(&["table", "load", "inventory"], &row).fails(2, "token");
    std::fs::write(&path, token).unwrap();
    assert_eq!(cluster.stock("depot-0", "forged"), Value::Null);
}

#[test]
fn a_taken_port_is_named() {
    // Each port gets a cluster of its own, because a child that another test forks can keep the
    // first port bound after it has been closed here.
    for port in 0..2 {
        let cluster = Cluster::stopped(1, 1);
        let directory = cluster.directory();
        let configuration = waypoint_config::Cluster::open(&directory).unwrap();
        let node = configuration.node(NodeId(0)).unwrap();
        let address = [&node.peer_address, &node.http_address][port];
        let _squatter = TcpListener::bind(address).unwrap();
        cluster.run(&["serve", text(&directory), "n0"], "").fails(2, address);
        cluster.run(&["cluster", "up", text(&directory)], "").fails(2, address);
    }
}

#[test]
fn a_data_directory_serves_one_process_of_one_node_of_one_cluster() {
    let mut cluster = Cluster::start(2, 1);
    cluster.open_gate("depot-0", "kept");
    let (directory, data) = (cluster.directory(), cluster.directory().join("n0"));
    cluster.run(&["serve", text(&directory), "n0"], "").fails(2, "another process");

    cluster.kill_nodes([0, 1]);
    cluster.run(&["serve", text(&directory), "n1", "--data", text(&data)], "").fails(2, "n0");
    let other = Cluster::stopped(2, 1);
    let intruder = other.run(&["serve", text(&other.directory()), "n0", "--data", text(&data)], "");
    intruder.fails(2, "another cluster");

    cluster.start_nodes([0, 1]);
    assert_eq!(cluster.stock("depot-0", "kept"), true);
}

#[test]
fn a_newcomers_slips_are_explained() {
    let cluster = Cluster::start(1, 1);
    let mistyped = cluster.run(&["results", "mnoday", "--wait"], "");
    assert_eq!(mistyped.fails(2, "there is no batch `mnoday`").stdout, "");

    cluster.write("job.py", "def main(sku, depots, count, *, dry): pass");
    let run = |given: &[&str]| cluster.run(&[&["run", "job.py"], given].concat(), "");
    run(&[]).fails(1, "missing 3 required positional arguments: 'sku', 'depots', and 'count'");
    run(&["1"]).fails(1, "missing 2 required positional arguments: 'depots' and 'count'");
    run(&["1", "2"]).fails(1, "missing 1 required positional argument: 'count'");
    run(&["1", "2", "3"]).fails(1, "missing 1 required keyword-only argument: 'dry'");
}

#[test]
fn cancelling_a_mistyped_batch_says_so() {
    let cluster = Cluster::start(1, 2);
    let input = launches(1, "depot-0");
    cluster.launch("def main(number): pass", "monday", &input);
    cluster.run(&["cancel", "mondya"], "").fails(2, "there is no batch `mondya`");
    assert!(!cluster.run(&["cancel", "monday"], "").succeeds().stderr.contains("no batch"));
}

#[test]
fn a_look_at_a_cluster_that_is_down_gives_up() {
    let cluster = Cluster::stopped(3, 3);
    let looks: [&[&str]; 4] =
        [&["stuck"], &["batches"], &["batches", "--failures", "b"], &["inspect", "b", "a0"]];
    for look in looks.map(|look| Running::start(&mut cluster.command(look))) {
        assert_eq!(look.finish().fails(1, "no node of the cluster answers").stdout, "");
    }
}
