//! `inspect`, `stuck` and `batches`, with all well and with places down.

use serde_json::{Value, json};

use crate::harness::{Cluster, Run, launches, run, signal, wait_until};
use crate::watching::get;

const FAMILY: &str = "
from waypoint import agent, receive, ref, sleep, spawn, travel
class Loud:
    def __repr__(self):
        raise ValueError('a look ran the program')
def sleeper():
    cargo = 'x' * 4_000_000
    travel('depot-1')
    sleep(3600)
def listener():
    receive(timeout=3600)
def pusher():
    travel('depot-2')
def parent():
    outer = 1
    agent(lambda: sleep(3600))
def main(number):
    loud, server = Loud(), ref(Loud())
    children = [spawn(each) for each in (sleeper, listener, pusher, parent)]
    children[0].join()
";

const HOPPER: &str = "
from waypoint import sleep, travel
from gates import wait_at
def main(number):
    if number == 0:
        sleep(3600)
    wait_at('start')
    travel('depot-3')
    sleep(3600)
";

/// The command must succeed exactly if its answer is whole.
pub fn look(cluster: &Cluster, arguments: &[&str]) -> Value {
    let run = cluster.run(&[arguments, &["--json"]].concat(), "");
    let answer = run.lines().pop().unwrap_or_else(|| panic!("{run:?}"));
    let is_whole = answer["unreachable"] == json!([]);
    assert_eq!(answer["error"]["code"].as_str(), (!is_whole).then_some("unavailable"));
    check_status(run, is_whole);
    answer
}

#[track_caller]
fn check_status(run: Run, is_whole: bool) -> Run {
    if is_whole { run.succeeds() } else { run.fails(1, "the answer is incomplete without depot-") }
}

pub fn look_until(cluster: &Cluster, arguments: &[&str], holds: impl Fn(&Value) -> bool) -> Value {
    let mut last = Value::Null;
    wait_until(&format!("{arguments:?} shows it"), || {
        last = look(cluster, arguments);
        holds(&last)
    });
    last
}

fn causes(waiting: &Value) -> Vec<&str> {
    let waiting = waiting.as_array().unwrap().iter();
    waiting.map(|each| each["wait"]["cause"].as_str().unwrap()).collect()
}

#[track_caller]
pub fn says(cluster: &Cluster, arguments: &[&str], phrases: &[&str]) {
    let run = cluster.run(arguments, "");
    let is_whole = !run.stdout.contains("INCOMPLETE");
    let text = check_status(run, is_whole).stdout;
    println!("{text}");
    phrases.iter().for_each(|phrase| assert!(text.contains(phrase), "no `{phrase}` in:\n{text}"));
}

pub const STUCK: &[&str] = &["stuck", "--older-than", "0"];

#[test]
fn each_agent_shows_what_it_waits_for() {
    let cluster = Cluster::start(3, 3);
    cluster.set_capacity("depot-2", 0);
    cluster.launch(FAMILY, "family", &launches(1, "depot-0"));
    cluster.launch(FAMILY, "late", &launches(2, "depot-2"));
    let expected = ["join", "refused", "message", "timer", "timer", "inner", "call"];
    let launch = look_until(&cluster, &["inspect", "family", "a0"], |launch| {
        causes(&launch["agents"]) == expected
            && launch["agents"][1]["wait"]["refusals"].as_u64() > Some(1)
    });
    assert_eq!((&launch["unlisted"], &launch["unreachable"]), (&json!(0), &json!([])));
    assert_eq!(launch["sources"], json!([{"file": "job.py", "text": FAMILY}]));
    let agents = launch["agents"].as_array().unwrap();
    assert_eq!(agents[0]["frames"][0]["source"], "children[0].join()");
    assert!(agents[0]["frames"][0]["variables"]["loud"].as_str().unwrap().contains("Loud"));
    assert_eq!(agents[5]["frames"][0]["variables"], json!({"outer": "1"}));
    let sleeper = agents.iter().find(|agent| agent["place"] == "depot-1").unwrap();
    let handle = format!("[<Handle {}>, ", sleeper["id"].as_str().unwrap());
    assert!(agents[0]["frames"][0]["variables"]["children"].as_str().unwrap().starts_with(&handle));
    assert_eq!(sleeper["path"]["places"], json!(["depot-0", "depot-1"]));
    assert_eq!(sleeper["memory"]["holders"][0]["variable"], "cargo");
    let only = ["inspect", "family", "a0", "--agent", sleeper["id"].as_str().unwrap()];
    says(&cluster, &only, &["at depot-1: asleep", "> sleep(3600)", "cargo, in sleeper"]);
    says(&cluster, &["inspect", "family", "a0"], &["with 7 agents", "refused by depot-2"]);
    says(&cluster, &["inspect", "late", "a0"], &["waiting to start at depot-2"]);

    let expected = ["refused", "not_started", "join", "message", "timer"];
    let stuck = look_until(&cluster, STUCK, |stuck| causes(&stuck["groups"]) == expected);
    assert_eq!(stuck["groups"][1]["count"], 2);
    says(&cluster, STUCK, &["depot-2 is full", "waypoint inspect late a1"]);
    says(&cluster, &["stuck", "--older-than", "3000"], &["Nothing has been held up"]);

    cluster.run(&["cancel", "family"], "").succeeds();
    cluster.outcomes("family");
    says(&cluster, &["inspect", "family", "a0"], &["has failed", "Cancelled"]);
    cluster.run(&["inspect", "family", "a1"], "").fails(2, "no such launch");
}

#[test]
fn a_doubt_comes_first_and_keeps_its_age_under_a_new_leader() {
    let mut cluster = Cluster::start(6, 6);
    cluster.launch(HOPPER, "doubt", &launches(9, "depot-0"));
    cluster.wait_for_agents_at("depot-0", "start", 8);
    cluster.kill_nodes(3..6);
    cluster.open_gate("depot-0", "start");
    let is_all_in_doubt = |stuck: &Value| stuck["groups"][0]["count"] == 8;
    let before = look_until(&cluster, STUCK, is_all_in_doubt);
    assert_eq!(causes(&before["groups"]), ["in_doubt", "timer"]);
    says(&cluster, STUCK, &["8 agents in doubt towards depot-3", "does not answer", "INCOMPLETE"]);
    says(&cluster, &["batches"], &["INCOMPLETE"]);

    cluster.kill_nodes([0]);
    let after = look_until(&cluster, STUCK, is_all_in_doubt);
    let age = |stuck: &Value| stuck["groups"][0]["wait"]["seconds"].as_f64().unwrap();
    assert!(age(&after) > age(&before), "{before} {after}");
    let inspect = ["inspect", "doubt", "a1"];
    says(&cluster, &inspect, &["depot-0: in doubt towards depot-3", "number = 1", "INCOMPLETE"]);
    // No agent of this launch can be at a silent place, so nothing is missing.
    look_until(&cluster, &["inspect", "doubt", "a0"], |it| it["unreachable"] == json!([]));

    cluster.start_nodes([0, 3, 4, 5]);
    let launch = look_until(&cluster, &inspect, |it| it["agents"][0]["place"] == "depot-3");
    assert_eq!(causes(&launch["agents"]), ["timer"]);
}

#[test]
fn an_agent_that_never_stops_is_one_agent() {
    let cluster = Cluster::start(3, 3);
    let source = "
from waypoint import places, travel
def main(number):
    while True:
        for place in places():
            travel(place)
";
    cluster.launch(source, "restless", &launches(1, "depot-0"));
    for _ in 0..20 {
        let launch = look(&cluster, &["inspect", "restless", "a0"]);
        let listed = launch["agents"].as_array().unwrap().len() as u64;
        assert_eq!(listed + launch["unlisted"].as_u64().unwrap(), 1, "{launch}");
    }
}

/// More than one look goes through, both at their place and at their home.
#[test]
fn a_crowd_is_counted_exactly() {
    let cluster = Cluster::start(1, 1);
    let source = "
from waypoint import receive, sleep, spawn
def main(number):
    for each in range(9000):
        spawn(receive if each % 3 else lambda: sleep(3600))
    sleep(3600)
";
    cluster.launch(source, "crowd", &launches(1, "depot-0"));
    look_until(&cluster, STUCK, |stuck| {
        causes(&stuck["groups"]) == ["message", "timer"]
            && (&stuck["groups"][0]["count"], &stuck["groups"][1]["count"])
                == (&json!(6000), &json!(3001))
    });
    let launch = look(&cluster, &["inspect", "crowd", "a0"]);
    assert_eq!(
        (&launch["agents"][0]["id"], &launch["unlisted"]),
        (&json!("main"), &json!(9001 - 64))
    );
}

#[test]
fn batches_are_counted_and_an_owner_sees_only_its_own() {
    let mut cluster = Cluster::start(3, 3);
    cluster.launch(
        "def main(number):\n    return 1 // (number % 5)",
        "sums",
        &launches(200, "depot-0"),
    );
    cluster.outcomes("sums");
    cluster.launch(HOPPER, "nap", &launches(1, "depot-0"));
    let token = cluster.run(&["token", "create", "ann"], "").succeeds().stdout;
    let as_ann = |arguments: &[&str], input: &str| {
        run(cluster.command(arguments).env("WAYPOINT_TOKEN", token.trim()), input)
    };
    as_ann(&["launch", "job.py", "--batch", "own"], &launches(1, "depot-1")).succeeds();
    look_until(&cluster, STUCK, |stuck| stuck["groups"][0]["count"] == 2);
    let own = as_ann(&["batches", "--json"], "").succeeds().lines().remove(0);
    assert_eq!((&own["batches"][0]["name"], &own["batches"][1]), (&json!("own"), &Value::Null));
    let stuck = as_ann(&["stuck", "--older-than", "0", "--json"], "").succeeds().lines().remove(0);
    assert_eq!(stuck["groups"][0]["count"], 1);
    assert_eq!(stuck["groups"][0]["examples"][0]["batch"], "own");
    as_ann(&["inspect", "nap", "a0"], "").fails(2, "no such launch");

    cluster.cut_power();
    let all = look_until(&cluster, &["batches"], |all| all["unreachable"] == json!([]));
    let counts =
        |batch: &Value| json!([batch["name"], batch["running"], batch["done"], batch["failed"]]);
    let counts: Value = all["batches"].as_array().unwrap().iter().map(counts).collect();
    assert_eq!(counts, json!([["@ann/own", 1, 0, 0], ["nap", 1, 0, 0], ["sums", 0, 160, 40]]));
    says(&cluster, &["batches"], &["0% ended"]);
    says(&cluster, &["batches", "--failures", "sums"], &["ZeroDivisionError", "40 failed in all"]);
    cluster.run(&["forget", "sums"], "").succeeds();
    assert_eq!(look(&cluster, &["batches"])["batches"][2], Value::Null);
}

#[test]
fn a_leader_that_has_just_lost_its_peers_gives_no_whole_answer() {
    let cluster = Cluster::start(3, 1);
    cluster.launch(HOPPER, "b", &launches(1, "depot-0"));
    look_until(&cluster, &["batches"], |it| it["batches"][0]["running"] == 1);
    let mut leader = Value::Null;
    wait_until("the place has a leader", || {
        leader = cluster.status()["places"][0]["leader"].take();
        leader.is_string()
    });
    let leader: usize = leader.as_str().unwrap()[1..].parse().unwrap();
    for node in (0..3).filter(|node| *node != leader) {
        let pid = cluster.nodes.pid(node).unwrap();
        assert!(signal("STOP", pid));
        let stat = || std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
        wait_until("it has stopped", || stat().contains(") T "));
    }
    std::thread::scope(|scope| {
        for path in ["batches", "batches/b/failures", "batches/b/launches/a0/agents", "stuck"] {
            let cluster = &cluster;
            scope.spawn(move || {
                let (_, answer) = get(cluster, leader, &format!("/v1/{path}"), true).unwrap();
                assert!(answer.contains(r#""unreachable":["depot-0"]"#), "{answer}");
            });
        }
    });
}
