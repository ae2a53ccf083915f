//! Nothing that a schedule does for good rests on one clock, one place, or an old look at a batch.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde_json::json;
use tempfile::TempDir;
use waypoint_local::{Host, Throwaway};

use super::{COUNTER, EVERY_SECOND, NEVER};
use crate::harness::{BINARY, Cluster, Running, launches, text, wait_until};

const MAIN: &str = "def main(due): return due";

fn now() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs()
}

/// Starts a node whose clock is 30 days ahead.
fn start_ahead(cluster: &mut Cluster, node: usize) {
    let ahead = cluster.directory().join("ahead");
    let script = format!("#!/bin/sh\nWAYPOINT_SKIPPED_SECONDS=2592000 exec '{BINARY}' \"$@\"\n");
    // Another process writes it, or a child of this one could still have it open when it is run.
    crate::harness::run(std::process::Command::new("tee").arg(&ahead), &script).succeeds();
    std::fs::set_permissions(&ahead, PermissionsExt::from_mode(0o755)).unwrap();
    cluster.nodes.use_binary(&ahead);
    cluster.start_nodes([node]);
}

/// Lets a tick with `--keep=0s` be forgotten, which shows that the driver has been at work on expiries.
fn wait_for_an_expiry(cluster: &Cluster) {
    cluster.set_schedule("brief", MAIN, &[NEVER, "--keep=0s"]);
    let batch = cluster.batch_of_tick("brief", 0);
    wait_until("it is forgotten", || !cluster.batch_names().contains(&batch));
}

#[test]
fn a_keeper_whose_clock_is_ahead_forgets_nothing_and_misses_no_tick() {
    let mut cluster = Cluster::start(3, 3);
    cluster.set_schedule("kept", MAIN, &[NEVER, "--keep=1d"]);
    cluster.set_schedule("uk", MAIN, &[EVERY_SECOND]);
    let batch = cluster.batch_of_tick("kept", 1);
    wait_until("it is done", || cluster.runs("kept", "done").len() == 1);

    cluster.kill_nodes([0]);
    start_ahead(&mut cluster, 0);
    wait_until("it leads the keeper", || cluster.status()["places"][0]["leader"] == "n0");
    cluster.wait_for_a_new_tick("uk");
    wait_for_an_expiry(&cluster);

    assert_eq!(cluster.results(&batch), [1]);
    let shown = cluster.schedule("uk");
    assert_eq!((&shown["skipped"], &shown["failed"]), (&json!(0), &json!(false)));
    assert!(
        shown["runs"].as_array().unwrap().iter().all(|it| it["due"].as_u64().unwrap() < now() + 60)
    );
}

#[test]
fn a_schedule_that_is_deleted_in_a_restored_cluster_forgets_no_batch() {
    let mut cluster = Cluster::start(1, 1);
    cluster.set_schedule("uk", MAIN, &[NEVER, "--keep=1h"]);
    let batch = cluster.batch_of_tick("uk", 1);
    cluster.outcomes(&batch);
    let stored = || cluster.run(&["schedule", "list", "--json"], "").lines().remove(0);
    wait_until("its end is stored", || stored()["runs"][0]["status"] == "done");
    let backup = TempDir::new().unwrap();
    cluster.run(&["backup", text(backup.path())], "").succeeds();

    cluster = Cluster::restored(1, backup.path());
    start_ahead(&mut cluster, 0);
    cluster.wait_until_serving();
    cluster.run(&["schedule", "delete", "uk"], "").succeeds();
    cluster.run(&["cluster", "resume"], "").succeeds();
    wait_for_an_expiry(&cluster);
    assert_eq!(cluster.results(&batch), [1]);
}

#[test]
fn repeating_a_tick_that_the_schedule_has_lost_sight_of_changes_nothing() {
    let cluster = Cluster::start(1, 1);
    cluster.set_schedule("uk", MAIN, &[NEVER]);
    let batch = cluster.batch_of_tick("uk", 1);
    wait_until("it is done", || cluster.runs("uk", "done").len() == 1);
    cluster.outcomes(&batch);
    cluster.run(&["schedule", "delete", "uk"], "").succeeds();
    cluster.set_schedule("uk", MAIN, &[NEVER, "--keep=0s"]);
    assert_eq!(cluster.batch_of_tick("uk", 1), batch);
    wait_for_an_expiry(&cluster);
    assert_eq!(cluster.results(&batch), [1]);
}

#[test]
fn the_next_tick_waits_for_the_repair_of_the_last() {
    let cluster = Cluster::start(1, 2);
    let source = "
from gates import wait_at
def plan(due):
    assert due > 1
    yield from ()
def main(_):
    wait_at('gate')
";
    cluster.set_schedule("uk", source, &[NEVER]);
    let batch = cluster.batch_of_tick("uk", 1);
    let stored = || cluster.run(&["schedule", "list", "--json"], "").lines().remove(0);
    wait_until("its end is stored", || stored()["runs"][0]["status"] == "failed");
    cluster.run(&["launch", "job.py", "--batch", &batch], &launches(1, "depot-1")).succeeds();
    cluster.run(&["close", &batch], "").succeeds();
    cluster.set_schedule("uk", source, &[EVERY_SECOND]);
    wait_until("ticks wait", || cluster.runs("uk", "waiting").len() > 2);
    assert_eq!([cluster.runs("uk", "running").len(), cluster.runs("uk", "done").len()], [1, 0]);
    cluster.open_gate("depot-1", "gate");
    cluster.wait_for_a_new_tick("uk");
    cluster.run(&["results", &batch, "--check", "--expect=1"], "").succeeds();
}

/// `depot-K` and node K are in region K mod 2.
#[test]
fn a_change_is_confirmed_only_once_another_region_has_it() {
    let nodes = Throwaway::start_on(Path::new(BINARY), Host::on_loopback(6, 2), 6);
    let cluster = Cluster::of(nodes.unwrap());
    cluster.run(&["status", "--wait-healthy"], "").succeeds();
    cluster.set_schedule("uk", MAIN, &[NEVER, "--place=depot-1"]);
    cluster.run(&["schedule", "pause", "uk"], "").succeeds();
    let mut cluster = cluster;
    cluster.kill_nodes([0, 2, 4]);
    let remove = |node| Running::start(&mut cluster.command(&["node", "remove", node, "--force"]));
    ["n0", "n2", "n4"].map(remove).into_iter().for_each(|it| _ = it.finish());
    for place in ["depot-0", "depot-2", "depot-4"] {
        cluster.run(&["place", "declare-lost", place, "--force"], "").succeeds();
    }
    assert_eq!(cluster.schedule("uk")["paused"], true);
}

#[test]
fn a_tick_that_comes_while_its_place_is_down_goes_to_the_stand_in() {
    let nodes = Throwaway::start_on(Path::new(BINARY), Host::on_loopback(9, 3), 3);
    let mut cluster = Cluster::of(nodes.unwrap());
    cluster.run(&["status", "--wait-healthy"], "").succeeds();
    cluster.set_schedule("uk", COUNTER, &[NEVER, "--place=depot-0"]);
    cluster.kill_nodes([0, 3, 6]);
    let tick = Running::start(&mut cluster.command(&[
        "schedule",
        "run",
        "uk",
        "--at=1970-01-01T00:00:01Z",
    ]));
    wait_until("the tick waits", || cluster.runs("uk", "waiting").len() == 1);
    cluster.run(&["place", "declare-lost", "depot-0", "--force"], "").succeeds();
    assert_eq!(cluster.results(tick.finish().succeeds().stdout.trim()).len(), 3);
    assert_eq!(cluster.ticks_counted(), [1].into());
}

#[test]
fn set_keeps_what_it_is_not_given_and_prints_it() {
    let cluster = Cluster::start(1, 2);
    let options = "--zone Europe/London --place depot-1 --overlap skip --catch-up 1h --late-after 4h --keep 2h \
                   --on-failure hold --fuel 5000000";
    cluster.set_schedule("uk", MAIN, &[&[NEVER][..], &Vec::from_iter(options.split(' '))].concat());
    let set = |flags: &[&str]| {
        let command = [&["schedule", "set", "uk", "job.py", "--cron=0 1 29 2 *"], flags].concat();
        cluster.run(&command, "").succeeds().stderr.replace('\'', "")
    };
    let said = set(&[]);
    assert!(said.contains(options), "{said}");
    let said = set(&["--keep=forever", "--late-after=next", "--on-failure=fail"]);
    assert!(said.contains("1h --late-after next --keep forever --on-failure fail"), "{said}");

    let next = cluster.schedule("uk")["next"].clone();
    let early = cluster.run(&["schedule", "run", "uk", "--at", next[0].as_str().unwrap()], "");
    assert!(early.succeeds().stderr.contains("will not be made again"));
    assert_eq!(cluster.schedule("uk")["next"][0], next[1]);
}

#[test]
fn a_keeper_that_goes_on_from_an_old_disk_takes_the_newer_copies_first() {
    let mut cluster = Cluster::start(6, 6);
    cluster.run(&["status", "--wait-healthy"], "").succeeds();
    // No tick may come before the deletion, because a copy that has missed a launch rightly halts again.
    let due = now() + 45;
    let cron = format!("--cron={} {} {} * * *", due % 60, due / 60 % 60, due / 3600 % 24);
    cluster.set_schedule("uk", MAIN, &[&cron, "--place=depot-3"]);
    // Even a lazy follower has it by then.
    std::thread::sleep(Duration::from_secs(3));
    cluster.run(&["status", "--wait-healthy"], "").succeeds();
    cluster.kill_nodes([2]);
    cluster.run(&["schedule", "delete", "uk"], "").succeeds();
    cluster.kill_nodes([0, 1]);
    cluster.empty_disks([0, 1]);
    wait_until("the tick is due", || now() > due);
    cluster.start_nodes(0..3);
    cluster.accept_losses_at("depot-0");
    wait_until("all serve", || {
        cluster.run(&["place", "accept-loss", "--force"], "");
        cluster.status()["places"].as_array().unwrap().iter().all(|it| it["leader"].is_string())
    });
    wait_for_an_expiry(&cluster);
    cluster.run(&["schedule", "show", "uk"], "").fails(2, "no schedule");
}
