//! Schedules. Ticks come by the clock, so these tests count on none but those that they wait for.

mod keeping;
mod plans;

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tempfile::TempDir;
use waypoint_local::{Host, Throwaway};

use crate::harness::{BINARY, Cluster, Run, Running, launches, text, wait_until};
use crate::storm::Storm;
use crate::tokens::Owner;
use crate::watching::metric;

/// No test sees this fire.
const NEVER: &str = "--cron=0 0 29 2 *";
const EVERY_SECOND: &str = "--cron=* * * * * *";
const COUNTER: &str = "
from waypoint import rebind, travel
def plan(due):
    for number in range(3):
        travel('depot-2')
        rebind('inventory').add(f'planned {due}', 1)
        yield {'id': number, 'place': 'depot-2', 'args': [due]}
def main(due):
    rebind('inventory').add(f'ran {due}', 1)
";

impl Cluster {
    #[track_caller]
    fn set_schedule(&self, name: &str, source: &str, flags: &[&str]) {
        self.write("job.py", source);
        self.run(&[&["schedule", "set", name, "job.py"], flags].concat(), "").succeeds();
    }

    #[track_caller]
    fn schedule(&self, name: &str) -> Value {
        self.run(&["schedule", "show", name, "--json"], "").succeeds().lines().remove(0)
    }

    fn runs(&self, name: &str, status: &str) -> Vec<Value> {
        let runs = self.schedule(name)["runs"].as_array().unwrap().clone();
        runs.into_iter().filter(|run| run["status"] == status).collect()
    }

    /// Makes the tick for so many seconds after 1970.
    fn tick(&self, name: &str, second: u32) -> Run {
        self.run(&["schedule", "run", name, &format!("--at=1970-01-01T00:00:{second:02}Z")], "")
    }

    #[track_caller]
    fn batch_of_tick(&self, name: &str, second: u32) -> String {
        self.tick(name, second).succeeds().stdout.trim().to_owned()
    }

    fn batch_names(&self) -> BTreeSet<String> {
        let all = self.run(&["batches", "--json"], "").lines().remove(0);
        all["batches"]
            .as_array()
            .unwrap()
            .iter()
            .map(|it| it["name"].as_str().unwrap().into())
            .collect()
    }

    /// The ticks of [`COUNTER`] that have run, each of which must have done all its work once.
    fn ticks_counted(&self) -> BTreeSet<u64> {
        let rows =
            self.run(&["table", "dump", "inventory", "--place=depot-2"], "").succeeds().lines();
        rows.iter().for_each(|row| assert_eq!(row["value"], 3, "{row}"));
        let of = |kind| {
            rows.iter().filter_map(move |row| row["key"].as_str()?.strip_prefix(kind)?.parse().ok())
        };
        assert!(of("planned ").eq(of("ran ")), "{rows:?}");
        of("ran ").collect()
    }

    fn wait_for_a_new_tick(&self, name: &str) {
        let last = || self.runs(name, "done").last().map(|run| run["due"].as_u64());
        let before = last();
        wait_until("another tick is done", || last() > before);
    }

    fn pause_and_drain(&self, name: &str) {
        self.run(&["schedule", "pause", name], "").succeeds();
        wait_until("no tick runs", || self.runs(name, "running").is_empty());
    }
}

#[test]
fn each_tick_runs_once_through_kills_a_retirement_and_a_restore() {
    let mut cluster = Cluster::start(3, 3);
    cluster.set_schedule(
        "uk",
        COUNTER,
        &[EVERY_SECOND, "--place=depot-1", "--overlap=allow", "--keep=1s"],
    );
    for node in 0..3 {
        cluster.wait_for_a_new_tick("uk");
        cluster.kill_nodes([node]);
        cluster.wait_for_a_new_tick("uk");
        cluster.start_nodes([node]);
        cluster.wait_until_serving();
    }
    cluster.cut_power();
    cluster.wait_until_serving();
    // This place keeps the schedule.
    cluster.run(&["place", "retire", "depot-0"], "").succeeds();
    cluster.wait_for_a_new_tick("uk");
    let backup = TempDir::new().unwrap();
    cluster.run(&["backup", text(backup.path())], "").succeeds();
    drop(cluster);

    let mut cluster = Cluster::restored(1, backup.path());
    cluster.start_nodes([0]);
    cluster.wait_until_serving();
    wait_until("ticks wait", || cluster.runs("uk", "waiting").len() > 1);
    cluster.tick("uk", 0).fails(2, "cluster resume");
    let missed = cluster.runs("uk", "waiting").pop().unwrap()["due"].as_u64().unwrap();
    cluster.run(&["cluster", "resume"], "").succeeds();
    wait_until("the missed tick has run", || {
        cluster.stock("depot-2", &format!("ran {missed}")) == 3
    });
    cluster.pause_and_drain("uk");
    let ticks = cluster.ticks_counted();
    assert!(
        ticks.iter().copied().eq(*ticks.first().unwrap()..=*ticks.last().unwrap()),
        "{ticks:?}"
    );
    wait_until("all are forgotten", || cluster.batch_names().is_empty());
    assert_eq!(cluster.runs("uk", "failed"), [] as [Value; 0]);
}

#[test]
fn a_schedule_outlives_the_place_that_keeps_it() {
    let mut cluster = Cluster::start(3, 3);
    cluster.set_schedule("uk", COUNTER, &[NEVER]);
    cluster.outcomes(&cluster.batch_of_tick("uk", 1));
    cluster.run(&["place", "declare-lost", "depot-0", "--force"], "").succeeds();
    cluster.cut_power();
    cluster.wait_until_serving();
    cluster.batch_of_tick("uk", 1);
    assert_eq!(cluster.results(&cluster.batch_of_tick("uk", 2)).len(), 3);
    assert_eq!(cluster.ticks_counted(), [1, 2].into());
}

#[test]
fn a_long_plan_launches_every_line_once_while_nodes_are_killed() {
    let mut cluster = Cluster::start(3, 3);
    // Long lines make it pause for its launches several times.
    let source = "
from waypoint import rebind
def plan(due):
    for number in range(3000):
        print('planning', end='')
        yield {'id': number, 'place': f'depot-{number % 3}', 'args': [number, 'x' * 5000]}
def main(number, _):
    return rebind('inventory').add(str(number), 1)
";
    cluster.set_schedule("big", source, &[NEVER]);
    let batch = cluster.batch_of_tick("big", 0);
    let outcomes = Storm::new(1000).rage(&mut cluster, &batch);
    assert_eq!(outcomes.len(), 3000);
    assert!(outcomes.iter().all(|outcome| outcome["result"] == 1));
    assert_eq!(cluster.batch_names(), [batch].into());
}

/// `depot-K` and node K are in region K mod 3.
#[test]
fn a_region_that_is_down_holds_up_only_its_own_lines_of_a_plan() {
    let nodes = Throwaway::start_on(Path::new(BINARY), Host::on_loopback(9, 3), 3);
    let mut cluster = Cluster::of(nodes.unwrap());
    cluster.run(&["status", "--wait-healthy"], "").succeeds();
    let source = "
from gates import wait_at
def plan(due):
    yield {'id': 'down', 'place': 'depot-0'}
    wait_at('gate')
    yield {'id': 'up', 'place': 'depot-2'}
def main():
    pass
";
    cluster.set_schedule("uk", source, &[NEVER, "--place=depot-1"]);
    cluster.kill_nodes([0, 3, 6]);
    let batch = cluster.batch_of_tick("uk", 0);
    let reader = Running::start(&mut cluster.command(&["results", &batch, "--wait"]));
    cluster.wait_for_agents_at("depot-1", "gate", 1);
    cluster.open_gate("depot-1", "gate");
    wait_until("the later line has run", || reader.stdout().contains("\"up\""));
    cluster.start_nodes([0, 3, 6]);
    assert_eq!(reader.finish().succeeds().lines().len(), 2);
}

#[test]
fn a_plan_that_goes_wrong_launches_its_good_lines_and_fails_its_readers() {
    let cluster = Cluster::start(1, 2);
    let source = "
def plan(due):
    try:
        for number in range(100):
            yield {'id': number, 'place': 'depot-0'}
        yield {'id': 7, 'place': 'depot-0'}
        yield [
            lambda: 1 / 0,
            lambda: {'id': 7, 'place': 'depot-1'},
            lambda: {'id': 'x', 'place': 'nowhere'},
            lambda: {'id': 'x', 'place': 'depot-0', 'argz': []},
            lambda: {'id': 'x', 'place': 'depot-0', 'args': [{1}]},
        ][due]()
        for _ in range(40_000):
            yield {'id': 'later', 'place': 'depot-0'}
    finally:
        pass
def main():
    pass
";
    cluster.set_schedule("bad", source, &[NEVER, "--on-failure=hold"]);
    let errors =
        ["(job.py, line 8)", "line 102: the id `7`", "no place `nowhere`", "argz", "TypeError"];
    for (error, due) in errors.into_iter().zip(0..) {
        let results = cluster.run(&["results", &cluster.batch_of_tick("bad", due), "--wait"], "");
        // An error that is raised in the plan ends it.
        let later = usize::from((1..=3).contains(&due));
        assert_eq!(results.fails(1, error).lines().len(), 100 + later);
        let run = cluster.runs("bad", "failed").pop().unwrap();
        assert!(run["due"] == due && run["error"].as_str().unwrap().contains(error), "{run}");
    }
    let gauge = r#"waypoint_schedule_failed{owner="",schedule="bad"}"#;
    wait_until("the gauge says so", || metric(&cluster, gauge) == 1.0);
    crate::storm::wait_until_nothing_is_left(&cluster);
}

#[test]
fn readers_wait_for_a_plan_until_it_ends_or_its_batch_is_cancelled() {
    let cluster = Cluster::start(1, 1);
    let source = "
from gates import wait_at
def plan(due):
    yield {'id': 'first', 'place': 'depot-0'}
    wait_at(f'gate {due}')
    yield {'id': 'second', 'place': 'depot-0'}
def main():
    pass
";
    cluster.set_schedule("slow", source, &[NEVER, "--late-after=1s"]);
    let [kept, cancelled] = [1, 2].map(|second| cluster.batch_of_tick("slow", second));
    let reader = Running::start(&mut cluster.command(&["results", &kept, "--wait"]));
    wait_until("the first line has run", || reader.stdout().contains("first"));
    assert!(metric(&cluster, r#"waypoint_schedule_late_seconds{owner="",schedule="slow"}"#) > 1e9);
    cluster.run(&["forget", &kept], "").fails(1, "still");
    cluster.run(&["cancel", &cancelled], "").succeeds();
    cluster.outcomes(&cancelled);
    assert!(cluster.runs("slow", "failed")[0]["error"].as_str().unwrap().contains("cancelled"));
    cluster.run(&["schedule", "delete", "slow"], "").succeeds();
    cluster.open_gate("depot-0", "gate 1");
    assert_eq!(reader.finish().succeeds().lines().len(), 2);
    crate::storm::wait_until_nothing_is_left(&cluster);
}

#[test]
fn a_name_is_used_once_and_a_held_batch_is_kept() {
    let cluster = Cluster::start(1, 1);
    let source = "
from waypoint import rebind
def main(due):
    return rebind('inventory').add('runs', 1) + rebind('inventory').get('price') + due
";
    cluster.launch("def main(n): pass", "uk-19700101T000001Z", &launches(1, "depot-0"));
    cluster.set_schedule("uk", source, &[NEVER, "--on-failure=hold", "--keep=0s"]);
    cluster.tick("uk", 1).fails(1, "used already");
    let batch = cluster.batch_of_tick("uk", 2);
    assert_eq!(cluster.outcomes(&batch)[0]["id"], "main");
    assert_eq!([cluster.runs("uk", "failed").len(), cluster.runs("uk", "held").len()], [1, 1]);
    cluster.open_gate("depot-0", "price");
    cluster.run(&["retry", &batch], "").succeeds();
    wait_until("it is forgotten", || !cluster.batch_names().contains(&batch));
    assert_eq!(cluster.batch_of_tick("uk", 2), batch);

    cluster.set_schedule("uk", source, &[NEVER, "--keep=forever"]);
    let kept = cluster.batch_of_tick("uk", 3);
    assert_eq!(cluster.results(&kept), [2 + 1 + 3]);
    cluster.run(&["schedule", "delete", "uk"], "").succeeds();
    cluster.tick("uk", 3).fails(2, "no schedule");
    cluster.set_schedule("uk", source, &[NEVER]);
    cluster.tick("uk", 2).fails(2, "forgotten");
    assert_eq!(cluster.results(&cluster.batch_of_tick("uk", 3)), [2 + 1 + 3]);
    assert_eq!(cluster.stock("depot-0", "runs"), 2);
    assert_eq!(cluster.batch_names(), ["uk-19700101T000001Z".to_owned(), kept].into());
}

#[test]
fn an_owner_s_ticks_have_its_rights_and_stop_with_its_tokens() {
    let cluster = Cluster::start(1, 1);
    let source = "
from waypoint import rebind
def main(due):
    return rebind('manifests').get('secret')
";
    cluster.set_schedule("theirs", source, &[NEVER]);
    for (flag, complaint) in [("--zone=Mars", "time zone"), ("--place=Mars", "no place")] {
        cluster.run(&["schedule", "set", "x", "job.py", NEVER, flag], "").fails(2, complaint);
    }
    let ann = Owner::admit(&cluster, &["ann", "--tables=inventory"]);
    ann.run(&["schedule", "set", "uk", "job.py", EVERY_SECOND], "").succeeds();
    ann.run(&["schedule", "show", "theirs"], "").fails(2, "no schedule");
    let listed = ann.run(&["schedule", "list", "--json"], "").succeeds().lines();
    assert!(listed.len() == 1 && listed[0]["name"] == "uk", "{listed:?}");
    let batch = ann.run(&["schedule", "run", "uk"], "").succeeds().stdout;
    let outcome = ann.run(&["results", batch.trim(), "--wait"], "").succeeds().lines().remove(0);
    assert_eq!(outcome["error"]["type"], json!("NoSuchResource"));

    cluster.run(&["token", "revoke", "ann"], "").succeeds();
    wait_until("a tick is skipped", || !cluster.runs("@ann/uk", "skipped").is_empty());
    assert_eq!(cluster.runs("@ann/uk", "skipped")[0]["batch"], Value::Null);
    assert_eq!(metric(&cluster, r#"waypoint_schedule_failed{owner="ann",schedule="uk"}"#), 1.0);
}

#[test]
fn a_launch_that_joins_a_tick_s_batch_is_kept_for_as_long() {
    const KEEP: Duration = Duration::from_secs(8);
    let cluster = Cluster::start(1, 2);
    let source = "from waypoint import receive\ndef main(_): receive()";
    cluster.set_schedule("uk", source, &[NEVER, "--place=depot-0", "--keep=8s"]);
    let batch = cluster.batch_of_tick("uk", 1);
    let wake = |id: &str| cluster.run(&["send", &batch, id, "1"], "").status == Some(0);
    cluster.run(&["launch", "job.py", "--batch", &batch], &launches(1, "depot-1")).succeeds();
    wait_until("the tick's own launch is woken", || wake("main"));
    std::thread::sleep(KEEP + Duration::from_secs(2));

    let woken = Instant::now();
    assert!(wake("a0"));
    wait_until("the batch is forgotten", || !cluster.batch_names().contains(&batch));
    assert!(woken.elapsed() >= KEEP, "it was forgotten after {:?}", woken.elapsed());
}
