//! Backups of running clusters, and the clusters that are restored from them.

use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{scope, sleep};
use std::time::Duration;

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::{Cluster, Run, Running, launches, run, text, wait_until, waypoint};

const COURIERS: &str = include_str!("programs/couriers.py");
const PLACES: usize = 6;
const STOPS: usize = 5 * PLACES;
const WAITER: &str = "
from gates import wait_at
def main(number):
    wait_at('the gate')
    return number
";

/// Rows of a few pieces at each place, so that a backup lasts for a while.
fn load_bulk(cluster: &Cluster) -> String {
    let row = |n: usize| {
        let value = String::from_iter((0..100_000).map(|_| fastrand::alphanumeric()));
        let place = format!("depot-{}", n % PLACES);
        format!("{}\n", json!({"place": place, "key": n.to_string(), "value": value}))
    };
    cluster.run(&["table", "load", "inventory"], &String::from_iter((0..300).map(row))).succeeds();
    dump(cluster, "inventory")
}

pub fn dump(cluster: &Cluster, table: &str) -> String {
    let rows = cluster.run(&["table", "dump", table], "").succeeds().stdout;
    String::from_iter(BTreeSet::from_iter(rows.lines()))
}

fn back_up(cluster: &Cluster) -> TempDir {
    let backup = TempDir::new().unwrap();
    cluster.run(&["backup", text(backup.path())], "").succeeds();
    backup
}

fn verify(backup: &Path) -> Run {
    run(&mut waypoint(&["backup", "--verify", text(backup)]), "")
}

fn files_in(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder).into_iter().flatten().map(|entry| entry.unwrap().path()).collect()
}

fn ids(lines: &str) -> BTreeSet<String> {
    let whole = lines.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    whole.map(|line| line["id"].as_str().unwrap().to_owned()).collect()
}

struct SetOnDrop<'a>(&'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

#[test]
fn a_backup_taken_under_load_and_kills_ends_every_launch_once_on_other_nodes() {
    let (mut old, backup) = (Cluster::start(5, PLACES), TempDir::new().unwrap());
    let bulk = load_bulk(&old);
    old.write("job.py", COURIERS);
    let mut launch = old.command(&["launch", "job.py", "--batch", "night"]);
    let mut launcher = Running::start(launch.stdin(Stdio::piped()));
    let (mut input, is_over) = (launcher.child.stdin.take().unwrap(), &AtomicBool::new(false));
    let line = |n: usize| {
        let place = format!("depot-{}", n % PLACES);
        format!("{}\n", json!({"id": n.to_string(), "place": place, "args": [n, STOPS]}))
    };
    let acknowledged = scope(|scope| {
        let _stop = SetOnDrop(is_over);
        scope.spawn(move || {
            for n in (0..).take_while(|_| !is_over.load(Relaxed)) {
                input.write_all(line(n).as_bytes()).unwrap();
                sleep(Duration::from_millis(20));
            }
        });
        wait_until("many are under way", || ids(&launcher.stdout()).len() >= 50);
        old.nodes.restart(3).unwrap();
        let acknowledged = ids(&launcher.stdout());
        let command = Running::start(&mut old.command(&["backup", text(backup.path())]));
        wait_until("it is being read", || !files_in(&backup.path().join("places")).is_empty());
        old.kill_nodes([0]);
        sleep(Duration::from_millis(300));
        old.start_nodes([0]);
        old.nodes.restart(1).unwrap();
        command.finish().succeeds();
        acknowledged
    });
    let all = ids(&launcher.finish().succeeds().stdout);
    let check = |cluster: &Cluster| {
        let visits = Vec::from_iter((0..STOPS).map(|stop| [stop, stop / PLACES + 1]));
        assert_eq!(cluster.results("night"), vec![json!([visits, visits]); all.len()]);
        let book = cluster.run(&["table", "dump", "manifests"], "").succeeds().lines();
        assert_eq!(book.len(), all.len() * 2 * PLACES);
        book.iter().for_each(|row| assert_eq!(row["value"], STOPS / PLACES, "{row}"));
    };
    check(&old);
    drop(old);

    verify(backup.path()).succeeds();
    let mut new = Cluster::restored(3, backup.path());
    drop(backup);
    new.start_nodes(0..3);
    let interrupted = Running::start(&mut new.command(&["status", "--wait"]));
    sleep(Duration::from_millis(700));
    new.cut_power();
    drop(interrupted);
    new.wait_until_serving();
    let (status, book) = (new.status(), dump(&new, "manifests"));
    let places = status["places"].as_array().unwrap().iter();
    assert!(places.filter_map(|it| it["agents"].as_u64()).sum::<u64>() > 0, "{status}");
    assert!(dump(&new, "inventory") == bulk);
    new.cut_power();
    new.wait_until_serving();
    let status = new.status();
    assert_eq!((&status["paused"], &status["totals"]["steps"]), (&json!(true), &json!(0)));
    assert!(dump(&new, "manifests") == book);

    new.run(&["cluster", "resume"], "").succeeds();
    wait_until("what was acknowledged has ended", || {
        ids(&new.run(&["results", "night"], "").stdout).is_superset(&acknowledged)
    });
    // The same launch adds those that came after the backup, and runs none twice.
    new.launch(COURIERS, "night", &String::from_iter((0..all.len()).map(line)));
    check(&new);
}

#[test]
fn a_damaged_or_unfinished_backup_is_refused_and_the_file_is_named() {
    let cluster = Cluster::start(1, 2);
    cluster.launch(WAITER, "b", &launches(1, "depot-0"));
    let (backup, scratch) = (back_up(&cluster), TempDir::new().unwrap());
    let (root, new) = (backup.path(), scratch.path().join("new"));
    cluster.run(&["backup", text(root)], "").fails(2, "is not empty");
    let mut files = vec![root.join("manifest.json"), root.join("map")];
    files.extend(["places", "programs"].iter().flat_map(|it| files_in(&root.join(it))));
    assert_eq!(files.len(), 5);
    for file in files {
        let sound = fs::read(&file).unwrap();
        let (mut flipped, longer) = (sound.clone(), [&sound[..], b"\n"].concat());
        flipped[sound.len() / 2] ^= 1;
        for damaged in [Some(&flipped[..]), Some(&sound[..sound.len() - 1]), Some(&longer), None] {
            damaged.map_or_else(|| fs::remove_file(&file), |it| fs::write(&file, it)).unwrap();
            verify(root).fails(2, text(&file));
            let restore = ["cluster", "restore", text(&new), "--from", text(root)];
            run(&mut waypoint(&restore), "").fails(2, text(&file));
            assert!(!new.exists());
        }
        fs::write(&file, sound).unwrap();
    }
    verify(root).succeeds();
}

#[test]
fn a_restored_cluster_has_the_places_as_they_were_and_none_of_the_credentials() {
    let old = Cluster::start(3, 3);
    old.launch("def main(n): return n", "early", &launches(4, "depot-1"));
    assert_eq!(old.results("early").len(), 4);
    for change in [["place", "retire", "depot-1"], ["place", "add", "annex"]] {
        old.run(&change, "").succeeds();
    }
    let create = |cluster: &Cluster| cluster.run(&["token", "create", "ann"], "").succeeds().stdout;
    let token = create(&old);
    old.write("job.py", WAITER);
    let launch = ["--token", token.trim(), "launch", "job.py", "--batch", "late"];
    old.run(&launch, &launches(2, "annex")).succeeds();
    old.wait_for_agents_at("annex", "the gate", 2);
    // Two commands take turns.
    let [backup, _] =
        scope(|scope| [(); 2].map(|()| scope.spawn(|| back_up(&old))).map(|it| it.join().unwrap()));

    let mut new = Cluster::restored(1, backup.path());
    new.start_nodes([0]);
    assert_eq!(new.results("early"), [0, 1, 2, 3]);
    let operators = fs::read_to_string(old.directory().join("credentials/operator.token")).unwrap();
    for token in [token, operators] {
        new.run(&["--token", token.trim(), "results", "late"], "").fails(2, "token is wrong");
    }
    new.open_gate("annex", "the gate");
    let token = create(&new);
    let late =
        Running::start(&mut new.command(&["--token", token.trim(), "results", "late", "--wait"]));
    wait_until("the owner is told of the pause", || late.stderr().contains("cluster resume"));
    new.run(&["cluster", "resume"], "").succeeds();
    assert_eq!(late.finish().succeeds().lines().len(), 2);
    assert_eq!(new.stock("annex", "at the gate"), 2);
    new.run(&["place", "retire", "depot-2"], "").succeeds();
    assert_eq!(new.results("early"), [0, 1, 2, 3]);
}

#[test]
fn a_backup_founds_no_cluster() {
    let (mut cluster, backup) = (Cluster::stopped(1, 1), TempDir::new().unwrap());
    cluster.start_nodes([0]);
    cluster.run(&["backup", text(backup.path()), "--timeout", "3"], "").fails(1, "has timed out");
    crate::founding::wait_until_none_has_a_map(&cluster);
}

#[test]
fn a_backup_with_a_timeout_names_the_places_that_it_waited_for_and_leaves_nothing() {
    let (mut cluster, backup) = (Cluster::start(5, 5), TempDir::new().unwrap());
    cluster.kill_nodes([0, 1]);
    let attempt = |time| ["backup", text(backup.path()), "--timeout", time];
    // On a starved machine, the status may lack places that are up.
    let said = cluster.run(&attempt("2s"), "").fails(1, "has timed out").stderr;
    let last = said.lines().last().unwrap();
    assert!(last.contains("depot-0") && last.contains("depot-4"), "{said}");
    assert!(files_in(backup.path()).is_empty());
    cluster.run(&attempt("0s"), "").fails(2, "at once");
    cluster.start_nodes([0, 1]);
    cluster.run(&attempt("100000years"), "").succeeds();
    verify(backup.path()).succeeds();
}
