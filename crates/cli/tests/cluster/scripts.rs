//! Exit statuses that scripts rely on, and `results --wait` beside a `launch` that is still sending.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::{ChildStdin, Stdio};
use std::time::Duration;

use crate::harness::{Cluster, Running, launches, wait_until};

pub const ECHO: &str = "def main(number): return number";

/// A `launch` whose input the test writes a line at a time.
pub struct Launcher {
    pub running: Running,
    stdin: ChildStdin,
}

impl Launcher {
    pub fn start(cluster: &Cluster, batch: &str) -> Launcher {
        let mut command = cluster.command(&["launch", "job.py", "--batch", batch]);
        let mut running = Running::start(command.stdin(Stdio::piped()));
        let stdin = running.child.stdin.take().unwrap();
        Launcher { running, stdin }
    }

    pub fn send(&mut self, id: &str) {
        self.stdin.write_all(line(id).as_bytes()).unwrap();
        wait_until("it is acknowledged", || self.running.stdout().contains(id));
    }

    fn finish(self) {
        drop(self.stdin);
        self.running.finish().succeeds();
    }
}

pub fn line(id: &str) -> String {
    format!("{}\n", serde_json::json!({"id": id, "place": "depot-0", "args": [0]}))
}

fn wait_for_results(cluster: &Cluster, batch: &str) -> Running {
    Running::start(&mut cluster.command(&["results", batch, "--wait"]))
}

#[test]
fn a_mistyped_batch_is_refused_and_its_name_stays_free() {
    let cluster = Cluster::start(1, 5);
    let commands: [&[&str]; 6] = [
        &["results", "typo"],
        &["results", "typo", "--wait"],
        &["cancel", "typo"],
        &["forget", "typo"],
        &["batches", "--failures", "typo"],
        &["batches", "--failures", "typo", "--json"],
    ];
    for command in commands {
        assert_eq!(cluster.run(command, "").fails(2, "there is no batch `typo`").stdout, "");
    }
    cluster.launch(ECHO, "typo", &launches(3, "depot-0"));
    assert_eq!(cluster.results("typo"), [0, 1, 2]);
    for command in ["cancel", "cancel", "forget", "forget", "cancel"] {
        cluster.run(&[command, "typo"], "").succeeds();
    }
}

#[test]
fn a_launch_with_no_input_makes_an_empty_batch_and_one_that_fails_makes_none() {
    let cluster = Cluster::start(1, 2);
    cluster.launch(ECHO, "empty", "");
    assert!(cluster.outcomes("empty").is_empty());
    cluster.run(&["forget", "empty"], "").succeeds();

    cluster.run(&["launch", "job.py", "--batch", "bad"], "nonsense").fails(2, "line 1");
    cluster.run(&["results", "bad"], "").fails(2, "there is no batch");
    cluster.run(&["forget", "bad"], "").fails(2, "there is no batch");
}

#[test]
fn status_fails_if_no_node_answers_and_still_prints_its_json() {
    let cluster = Cluster::stopped(3, 3);
    let status = cluster.run(&["status", "--json"], "").fails(1, "no node").lines().remove(0);
    assert_eq!(status["nodes"][2]["up"], false);
    cluster.run(&["status"], "").fails(1, "no node");
}

#[test]
fn results_waits_for_idle_launchers_through_a_power_cut() {
    let mut cluster = Cluster::start(3, 4);
    cluster.write("job.py", ECHO);
    let (mut first, mut second) = (Launcher::start(&cluster, "b"), Launcher::start(&cluster, "b"));
    second.send("early");
    let results = wait_for_results(&cluster, "b");
    first.send("first");
    first.finish();
    wait_until("outcomes are printed meanwhile", || results.stdout().lines().count() == 2);
    cluster.cut_power();
    // Longer than a reader waits for a silent launcher.
    std::thread::sleep(Duration::from_secs(11));
    second.send("late");
    second.finish();
    assert_eq!(results.finish().succeeds().lines().len(), 3);
}

#[test]
fn results_waits_for_a_launcher_that_has_sent_nothing_and_not_for_one_that_has_died() {
    let cluster = Cluster::start(1, 2);
    cluster.write("job.py", ECHO);
    let mut launcher = Launcher::start(&cluster, "b");
    wait_until("the batch exists", || cluster.run(&["results", "b"], "").status == Some(0));
    let results = wait_for_results(&cluster, "b");
    cluster.run(&["forget", "b"], "").fails(1, "still sending");
    launcher.send("only");
    launcher.running.signal("KILL");
    assert_eq!(results.finish().fails(1, "not every launcher").lines().len(), 1);
    cluster.launch(ECHO, "b", &launches(1, "depot-0"));
    cluster.run(&["results", "b", "--wait"], "").fails(1, "not every launcher");
    cluster.launch(ECHO, "b", &line("only"));
    assert_eq!(cluster.results("b"), [0, 0]);
}

#[test]
fn a_paused_launcher_and_a_reader_that_lacks_its_launches_never_both_succeed() {
    let cluster = Cluster::start(1, 2);
    cluster.write("job.py", ECHO);
    let batches = ["alone", "overtaken", "unread"];
    let [mut alone, mut overtaken, unread] = batches.map(|batch| Launcher::start(&cluster, batch));
    alone.send("early");
    overtaken.send("early");
    wait_until("it has begun", || cluster.run(&["results", "unread"], "").status == Some(0));
    [&alone, &overtaken, &unread].iter().for_each(|launcher| launcher.running.signal("STOP"));
    let readers = ["alone", "unread"].map(|batch| wait_for_results(&cluster, batch));
    cluster.launch(ECHO, "overtaken", &line("early"));
    cluster.launch(ECHO, "unread", &line("early"));
    cluster.run(&["close", "unread"], "").succeeds();
    assert_eq!(["overtaken", "unread"].map(|batch| cluster.results(batch).len()), [1, 1]);
    let [results, _] = readers;
    assert_eq!(results.finish().fails(1, "not every launcher").lines().len(), 1);
    alone.running.signal("CONT");
    alone.send("late");
    alone.finish();
    for Launcher { running, mut stdin } in [overtaken, unread] {
        stdin.write_all(line("late").as_bytes()).unwrap();
        drop(stdin);
        running.signal("CONT");
        running.finish().fails(1, "has been closed");
    }
    // The readers that succeeded have missed nothing.
    assert_eq!(batches.map(|batch| cluster.results(batch).len()), [2, 1, 1]);
}

#[test]
fn a_report_comes_before_the_first_acknowledgement_although_many_nodes_are_dead() {
    let mut cluster = Cluster::stopped(24, 1);
    let map = std::fs::read_to_string(cluster.directory().join("cluster.json")).unwrap();
    let map: serde_json::Value = serde_json::from_str(&map).unwrap();
    let replicas = map["map"]["places"][0]["replicas"].as_array().unwrap();
    let keepers = map["map"]["keepers"].as_array().unwrap();
    let is_needed = |node: &usize| replicas.iter().chain(keepers).any(|needed| needed == node);
    cluster.start_nodes((0..24).filter(is_needed));
    cluster.wait_until_serving();
    cluster.write("job.py", ECHO);
    let config = waypoint_config::Cluster::open(cluster.directory().as_path()).unwrap();
    let address = &config.map().nodes[replicas[0].as_u64().unwrap() as usize].http_address;
    let authorization = format!("Authorization: Bearer {}", config.token().unwrap().expose());
    for batch in (0..8).map(|number| format!("b{number}")) {
        let mut launcher = Launcher::start(&cluster, &batch);
        launcher.send("first");
        let (mut socket, mut launchers) = (TcpStream::connect(address).unwrap(), String::new());
        write!(socket, "GET /v1/batches/{batch}/launchers HTTP/1.0\r\n{authorization}\r\n\r\n")
            .unwrap();
        socket.read_to_string(&mut launchers).unwrap();
        assert!(launchers.contains("sending"), "{launchers}");
        launcher.finish();
    }
}
