//! What an operator's tools see: the overview, the metrics, the probes and the log.

use std::io::{Read, Write};
use std::net::TcpStream;

use serde_json::{Value, json};

use crate::harness::{Cluster, Running, launches, run, text, wait_until, waypoint};

pub const PROGRAM: &str = "
from waypoint import travel
from gates import wait_at
def main(number):
    wait_at('start')
    travel('depot-3')
    travel('depot-0')
    return 1 // number
";

/// The status and the body, or `None` while the port is closed.
pub fn get(cluster: &Cluster, node: usize, path: &str, has_token: bool) -> Option<(u16, String)> {
    let config = waypoint_config::Cluster::open(&cluster.directory()).unwrap();
    let token = if has_token { config.token().unwrap().expose().to_owned() } else { String::new() };
    let mut socket = TcpStream::connect(&config.map().nodes[node].http_address).ok()?;
    write!(socket, "GET {path} HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n").ok()?;
    let mut response = String::new();
    socket.read_to_string(&mut response).ok()?;
    let (head, body) = response.split_once("\r\n\r\n")?;
    assert!(has_token || !head.contains("waypoint"), "{head}");
    Some((head[9..12].parse().unwrap(), body.to_owned()))
}

pub fn probe(cluster: &Cluster, node: usize, path: &str) -> Option<u16> {
    let (status, body) = get(cluster, node, path, false)?;
    // A caller without a token must learn nothing but these fixed words.
    let answers = [
        "ok\n",
        "no: it does not answer\n",
        "no: its disk is hung\n",
        "no: its disk is full\n",
        "no: it is stopping\n",
        "no: it reaches none of its peers\n",
        "no: its replicas are recovering\n",
    ];
    assert!(answers.contains(&&*body), "{body}");
    Some(status)
}

pub fn overview(cluster: &Cluster, node: usize) -> Value {
    serde_json::from_str(&get(cluster, node, "/v1/overview", true).unwrap().1).unwrap()
}

/// Summed over the nodes that are up.
pub fn metric(cluster: &Cluster, name: &str) -> f64 {
    let pages = (0..cluster.nodes.node_count()).filter_map(|n| get(cluster, n, "/metrics", true));
    let value = |line: &str| line.strip_prefix(name)?.strip_prefix(' ')?.parse::<f64>().ok();
    pages.filter_map(|(_, page)| page.lines().find_map(value)).sum()
}

fn sum_of_history(overview: &Value, field: &str) -> f64 {
    let samples = overview["history"].as_array().unwrap();
    samples.iter().map(|sample| sample[field].as_f64().unwrap()).sum()
}

#[test]
fn the_overview_and_the_metrics_show_hops_in_doubt_and_then_count_them() {
    let mut cluster = Cluster::start(6, 6);
    cluster.launch(PROGRAM, "b", &launches(5, "depot-0"));
    cluster.wait_for_agents_at("depot-0", "start", 5);
    cluster.kill_nodes(3..6);
    cluster.open_gate("depot-0", "start");

    wait_until("all are in doubt", || {
        let overview = overview(&cluster, 1);
        let source = &overview["places"][0];
        overview["unreachable"] == json!(["n3", "n4", "n5"])
            && (&source["in_doubt"], &source["health"]) == (&json!(5), &json!("healthy"))
            && source["oldest_doubt_seconds"].as_f64() > Some(0.0)
    });
    let seen = overview(&cluster, 1);
    assert_eq!(seen["places"][3]["health"], "unavailable", "{seen}");
    assert_eq!(seen["places"][3]["agents"], Value::Null, "{seen}");
    assert!(seen["history"].as_array().unwrap().last().is_none_or(|last| last["partial"] == true));
    wait_until("the metrics agree", || metric(&cluster, "waypoint_hops_in_doubt") == 5.0);
    assert!(metric(&cluster, "waypoint_oldest_doubt_seconds") > 0.0);
    assert!(metric(&cluster, "waypoint_peers_unreachable") > 0.0);

    cluster.start_nodes(3..6);
    cluster.run(&["results", "b", "--wait"], "");
    // A node that has never been asked, as when a console is opened late.
    wait_until("the history has them", || {
        let overview = overview(&cluster, 4);
        let step_seconds = overview["step_seconds"].as_f64().unwrap();
        (sum_of_history(&overview, "hops_per_second") * step_seconds).round() == 10.0
            && sum_of_history(&overview, "launches_ended") == 5.0
            && sum_of_history(&overview, "launches_failed") == 1.0
    });
    assert_eq!(metric(&cluster, "waypoint_hops_total"), 10.0);
    assert_eq!(metric(&cluster, "waypoint_launches_failed_total"), 1.0);
    assert!(metric(&cluster, "waypoint_hop_duration_seconds_count") >= 10.0);
    assert!(metric(&cluster, "waypoint_sync_duration_seconds_count") > 0.0);
    assert_every_alert_has_its_metrics(&cluster);
}

fn assert_every_alert_has_its_metrics(cluster: &Cluster) {
    let page_of = |node| get(cluster, node, "/metrics", true).map(|it| it.1).unwrap_or_default();
    let has = |page: &str, name| page.lines().any(|it| it.split([' ', '{']).next() == Some(name));
    let words = include_str!("../../../../deploy/alerts.yml")
        .split(|it: char| it != '_' && !it.is_ascii_lowercase());
    let (of_schedules, others): (Vec<_>, Vec<_>) = words
        .filter(|word| word.starts_with("waypoint_") || word.starts_with("process_"))
        .partition(|name| name.starts_with("waypoint_schedule_"));
    let page = page_of(0);
    others.into_iter().for_each(|name| assert!(has(&page, name), "there is no {name}"));

    // Only one node has these, and only if there is a schedule.
    cluster.write("tick.py", "def main(due): pass");
    cluster.run(&["schedule", "set", "tick", "tick.py", "--cron", "0 0 29 2 *"], "").succeeds();
    wait_until(&format!("a node has {of_schedules:?}"), || {
        let mut pages = (0..cluster.nodes.node_count()).map(page_of);
        pages.any(|page| of_schedules.iter().all(|name| has(&page, name)))
    });
}

#[test]
fn a_node_is_alive_but_not_ready_until_it_has_recovered() {
    let mut cluster = Cluster::start(3, 1);
    cluster.run(&["status", "--wait-healthy"], "").succeeds();
    cluster.kill_nodes([0, 1]);
    cluster.start_nodes([0]);
    wait_until("n0 is alive", || probe(&cluster, 0, "/livez") == Some(200));
    assert_eq!(probe(&cluster, 0, "/readyz"), Some(503));
    for path in ["/metrics", "/v1/overview", "/v1/health"] {
        assert_eq!(get(&cluster, 0, path, false).unwrap().0, 401);
    }
    cluster.start_nodes([1]);
    wait_until("n0 is ready", || probe(&cluster, 0, "/readyz") == Some(200));
}

/// The whole lines of the log so far that tell of this event.
pub fn events(node: &Running, event: &str) -> Vec<Value> {
    let log = node.stderr();
    let lines = log.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    let lines = lines.map(|line| serde_json::from_str::<Value>(line).expect(line));
    lines.filter(|line| line["event"] == event).collect()
}

#[test]
fn the_log_tells_of_a_peer_that_went_and_came_back_and_of_the_handover_on_sigterm() {
    let mut cluster = Cluster::stopped(3, 6);
    cluster.start_nodes([1, 2]);
    let directory = cluster.directory();
    let serve = ["serve", text(&directory), "n0", "--log-format", "json", "--log-level", "info"];
    let mut node = Running::start(&mut waypoint(&serve));
    cluster.run(&["status", "--wait-healthy"], "").succeeds();
    wait_until("it has recovered", || !events(&node, "recovered").is_empty());

    let names_n2 = |event| events(&node, event).iter().any(|line| line["peers"] == "n2");
    cluster.kill_nodes([2]);
    wait_until("it misses n2", || names_n2("peers_unreachable"));
    cluster.start_nodes([2]);
    wait_until("n2 is back", || names_n2("peers_back"));
    cluster.run(&["status", "--wait-healthy"], "").succeeds();
    wait_until("it leads", || cluster.status()["places"][0]["leader"] == "n0");
    wait_until("it says so", || !events(&node, "leads_gained").is_empty());

    // A leader that nobody has replaced goes on leading, so only a handover can leave it with none.
    node.signal("TERM");
    wait_until("it exits", || node.child.try_wait().unwrap().is_some());
    assert_eq!(events(&node, "leads_lost").pop().unwrap()["leads"], 0, "{}", node.stderr());
    for event in ["starting", "serving", "recovering", "recovered", "stopping", "stopped"] {
        assert_eq!(events(&node, event).len(), 1, "{}", node.stderr());
    }
    node.finish().succeeds();
}

#[test]
fn a_node_that_cannot_start_says_why_in_json() {
    let serve = ["serve", "/no/such/cluster", "n0", "--log-format", "json"];
    let log = run(&mut waypoint(&serve), "").fails(2, "/no/such/cluster").stderr;
    assert_eq!(serde_json::from_str::<Value>(&log).unwrap()["event"], "failed");
}

#[test]
fn completions_know_the_commands_and_their_options() {
    for shell in ["bash", "zsh", "fish"] {
        let script = run(&mut waypoint(&["completions", shell]), "").succeeds().stdout;
        assert!(script.contains("declare-lost") && script.contains("log-format"), "{shell}");
    }
}
