//! `inspect`, `stuck` and `batches` with many batches, with places that retire or are lost, and with
//! an owner who means harm.

use serde_json::{Value, json};

use crate::harness::{Cluster, Running, launches};
use crate::inspect::{STUCK, look, look_until, says};

const SLEEPER: &str = "
from waypoint import sleep
def main(number):
    sleep(3600)
";

/// A home lists 256 at a time, so with two of them the first page ends before one has said all.
#[test]
fn batches_beyond_a_page_are_each_listed_once_and_whole() {
    const BATCHES: usize = 300;
    let cluster = Cluster::start(1, 2);
    cluster.write("one.py", "def main(number):\n    return number");
    let names: Vec<String> = (0..BATCHES).map(|number| format!("b{number:03}")).collect();
    std::thread::scope(|scope| {
        for some in names.chunks(BATCHES / 6) {
            scope.spawn(|| {
                for name in &*some {
                    cluster
                        .run(&["launch", "one.py", "--batch", name], &launches(6, "depot-0"))
                        .succeeds();
                }
            });
        }
    });
    let all = look(&cluster, &["batches"]);
    let listed = all["batches"].as_array().unwrap().iter();
    let listed: Vec<Value> = listed.map(|it| json!([it["name"], it["acknowledged"]])).collect();
    assert_eq!(listed, names.iter().map(|name| json!([name, 6])).collect::<Vec<_>>());
    says(&cluster, &["batches"], &["and 280 more"]);
    says(&cluster, &["batches", "--failures", "b299"], &["No failures found"]);
    cluster.run(&["batches", "--failures", "b300"], "").fails(2, "there is no batch `b300`");
}

#[test]
fn a_retiring_place_shows_who_holds_it_up_and_its_records_are_shown_after_it() {
    let cluster = Cluster::start(3, 3);
    cluster.launch(SLEEPER, "far", &launches(12, "depot-0"));
    cluster.launch(SLEEPER, "near", &launches(1, "depot-1"));
    look_until(&cluster, STUCK, |stuck| stuck["groups"][0]["count"] == 13);
    let retire = Running::start(&mut cluster.command(&["place", "retire", "depot-1"]));
    crate::harness::wait_until("it waits", || !retire.stderr().is_empty());
    says(&cluster, &["inspect", "near", "a0"], &["at depot-1: asleep"]);
    cluster.run(&["cancel", "near"], "").succeeds();
    retire.finish().succeeds();

    let all = look_until(&cluster, &["batches"], |all| all["unreachable"] == json!([]));
    assert_eq!(
        (&all["batches"][0]["running"], &all["batches"][1]["failed"]),
        (&json!(12), &json!(1))
    );
    look_until(&cluster, STUCK, |stuck| {
        stuck["groups"][0]["count"] == 12 && stuck["unreachable"] == json!([])
    });
    for number in 0..12 {
        says(&cluster, &["inspect", "far", &format!("a{number}")], &["is running, with 1 agent"]);
    }
}

#[test]
fn agents_whose_home_was_lost_can_be_inspected_and_two_losses_make_their_batch_look_incomplete() {
    const LEAVER: &str =
        "from waypoint import sleep, travel\ndef main(number):\n travel('depot-0')\n sleep(3600)";
    let mut cluster = Cluster::start(7, 4);
    cluster.launch(LEAVER, "b", &launches(12, "depot-1"));
    look_until(&cluster, STUCK, |stuck| {
        stuck["groups"][0]["wait"]["cause"] == "timer" && stuck["groups"][0]["count"] == 12
    });
    cluster.kill_nodes([2, 3]);
    for place in ["depot-1", "depot-2"] {
        cluster.run(&["place", "declare-lost", place], "").succeeds();
    }
    says(&cluster, &["batches"], &["partly lost"]);
    says(&cluster, &["batches", "--failures", "b"], &["INCOMPLETE"]);
    for number in 0..12 {
        let launch = look(&cluster, &["inspect", "b", &format!("a{number}")]);
        assert_eq!((&launch["status"], &launch["home"]), (&json!("running"), &json!("depot-3")));
        assert_eq!(launch["agents"][0]["frames"][0]["source"], "sleep(3600)");
    }

    cluster.run(&["cancel", "b"], "").succeeds();
    cluster.run(&["results", "b", "--wait"], "");
    cluster.run(&["forget", "b"], "").succeeds();
    assert_eq!(look(&cluster, &["batches"])["batches"], json!([]));
}

#[test]
fn an_owner_cannot_steer_the_operators_terminal_or_forge_a_line_on_it() {
    const HARM: &str = "-x\nFORGED\u{1b}[2J\u{9b}2J\u{202e}";
    const FAILING: &str = r"
from waypoint import go
def main(number=0):
    harm = 'x\x1b[2J\x9b2J\u202e'
    refusal = go(harm)
    raise ValueError(harm)
";
    let cluster = Cluster::start(1, 2);
    cluster.set_capacity("depot-1", 0);
    cluster.write("job.py", FAILING);
    let line = |id: &str, place| format!("{}\n", json!({"id": id, "place": place, "args": []}));
    let lines = line(HARM, "depot-1") + &line("failing", "depot-0");
    cluster.run(&["launch", "job.py", &format!("--batch={HARM}")], &lines).succeeds();
    look_until(&cluster, &["batches"], |all| all["batches"][0]["failed"] == 1);
    assert_eq!(look(&cluster, &["batches"])["batches"][0]["name"], HARM);
    let failures = format!("--failures={HARM}");
    for arguments in [
        STUCK,
        &["batches"],
        &["batches", "--json"],
        &["batches", &failures],
        &["inspect", "--", HARM, HARM],
        &["inspect", "--", HARM, "failing"],
        &["results", "--", HARM],
        &["forget", "--", HARM],
        &["run", "job.py"],
    ] {
        let run = cluster.run(arguments, "");
        let shown = run.stdout + &run.stderr;
        assert!(!shown.contains(['\u{1b}', '\u{9b}', '\u{202e}']), "{arguments:?}: {shown:?}");
        assert!(arguments[0] == "forget" || !shown.contains("\nFORGED"), "{arguments:?}: {shown}");
    }
    says(&cluster, STUCK, &[r"waypoint inspect -- $'-x\x0aFORGED\x1b\x5b2J"]);
}
