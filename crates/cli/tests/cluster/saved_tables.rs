//! `place retire --drop-tables` drops no row that is not in its files.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use serde_json::{Value, json};

use crate::harness::{Cluster, Running, launches, text, wait_until};
use crate::released::post;

const RETIRE: [&str; 4] = ["place", "retire", "depot-0", "--drop-tables"];

fn saved(root: &Path, table: &str) -> String {
    std::fs::read_to_string(root.join(format!("retired/depot-0/{table}.jsonl"))).unwrap()
}

#[test]
fn what_the_last_agent_writes_is_saved_and_can_be_loaded_elsewhere() {
    let cluster = Cluster::start(3, 2);
    let source =
        "from gates import stock, wait_at\ndef main(_):\n wait_at('door')\n stock.put('late', 7)";
    let row = r#"{"place":"depot-0","key":"price","value":19.90}"#;
    cluster.run(&["table", "load", "manifests"], row).succeeds();
    cluster.launch(source, "last", &launches(1, "depot-0"));
    cluster.wait_for_agents_at("depot-0", "door", 1);
    // The command must take this back.
    let reply = post(&cluster, "places/depot-0/retire", r#"{"drop_tables": true}"#);
    assert!(reply.contains("occupied"), "{reply}");
    let retiring = Running::start(&mut cluster.command(&RETIRE));
    wait_until("it waits for the agent", || retiring.stderr().contains("last/a0"));
    cluster.open_gate("depot-0", "door");
    retiring.finish().succeeds();

    assert_eq!(saved(&cluster.directory(), "manifests").trim_end(), row);
    let moved = saved(&cluster.directory(), "inventory").replace("depot-0", "depot-1");
    cluster.run(&["table", "load", "inventory"], &moved).succeeds();
    assert_eq!(cluster.stock("depot-1", "late"), 7);
}

#[test]
fn the_nodes_keep_what_is_written_after_a_request_to_drop_the_tables_unsaved() {
    let cluster = Cluster::start(3, 2);
    let source =
        "from gates import stock, wait_at\ndef main(_):\n wait_at('door')\n stock.put('late', 7)";
    cluster.launch(source, "last", &launches(1, "depot-0"));
    cluster.wait_for_agents_at("depot-0", "door", 1);
    let retire = || post(&cluster, "places/depot-0/retire", r#"{"drop_tables": true}"#);
    assert!(retire().contains("occupied"));
    cluster.open_gate("depot-0", "door");
    wait_until("it has retired", || retire().contains(r#""retired""#));
    let file = cluster.directory().join("n0/dropped/depot-0/tables/inventory.jsonl");
    let has_row = |rows: String| rows.contains(r#""key":"late","value":7"#);
    wait_until("the row is set aside", || std::fs::read_to_string(&file).is_ok_and(has_row));
}

#[test]
fn what_another_retirement_has_saved_in_the_same_folder_is_kept() {
    let folder = tempfile::tempdir().unwrap();
    let rows = ["old", "new"]
        .map(|key| format!("{}\n", json!({"place": "depot-0", "key": key, "value": 1})));
    for row in &rows {
        let cluster = Cluster::start(1, 2);
        cluster.run(&["table", "load", "inventory"], row).succeeds();
        cluster.run(&[&RETIRE[..], &["--save", text(folder.path())]].concat(), "").succeeds();
    }
    assert!(saved(folder.path(), "inventory").contains("new"));
    let mut entries = std::fs::read_dir(folder.path().join("retired/depot-0")).unwrap().flatten();
    let read = |folder: &Path| std::fs::read_to_string(folder.join("inventory.jsonl"));
    assert!(entries.any(|it| read(&it.path()).is_ok_and(|rows| rows.contains("old"))));
}

fn suspended_in_its_first_dump(cluster: &Cluster) -> Running {
    let command = Running::start(&mut cluster.command(&RETIRE));
    let folder = cluster.directory().join("retired/depot-0");
    let has_bytes = |it: std::fs::DirEntry| it.metadata().is_ok_and(|it| it.len() > 0);
    while !std::fs::read_dir(&folder).into_iter().flatten().flatten().any(has_bytes) {}
    command.signal("STOP");
    command
}

#[test]
fn a_command_that_was_suspended_does_not_put_its_older_dump_over_the_last() {
    let cluster = Cluster::start(1, 2);
    let row = |key: usize| {
        format!(
            "{}\n",
            json!({"place": "depot-0", "key": key.to_string(), "value": "x".repeat(500)})
        )
    };
    cluster.run(&["table", "load", "inventory"], &String::from_iter((1..5000).map(row))).succeeds();
    let first = suspended_in_its_first_dump(&cluster);
    let is_confirmed = cluster.run(&["table", "load", "inventory"], &row(0)).status == Some(0);
    cluster.run(&RETIRE, "").succeeds();
    first.signal("CONT");
    first.finish();
    let lines = saved(&cluster.directory(), "inventory").lines().count();
    assert_eq!(lines, 4999 + usize::from(is_confirmed));
}

#[test]
fn tables_that_are_dropped_or_created_meanwhile_neither_fail_a_save_nor_repeat_it() {
    let cluster = Cluster::start(1, 2);
    let row = |key: usize| json!({"place": "depot-0", "key": key, "value": "x".repeat(500)});
    let rows = String::from_iter((0..20_000).map(|key| format!("{}\n", row(key))));
    cluster.run(&["table", "load", "inventory"], &rows).succeeds();
    let retiring = suspended_in_its_first_dump(&cluster);
    cluster.run(&["table", "drop", "manifests"], "").succeeds();
    cluster.run(&["table", "create", "orders"], "").succeeds();
    retiring.signal("CONT");
    let done = retiring.finish();
    assert!(done.status == Some(0) && !done.stderr.contains("earlier"), "{}", done.stderr);
    assert_eq!(saved(&cluster.directory(), "inventory").lines().count(), 20_000);
}

#[test]
fn every_confirmed_write_is_saved_though_clerks_and_agents_never_stop_writing() {
    const REMOTE_WRITER: &str = "
from waypoint import resource, travel
def main(_):
    stock, count = resource('inventory'), 0
    travel('depot-1')
    try:
        while True:
            count = stock.add('remote', 1)
    except Exception:
        return count
";
    let cluster = Cluster::start(3, 2);
    cluster.launch(REMOTE_WRITER, "remote", &launches(1, "depot-0"));
    wait_until("the agent writes", || cluster.stock("depot-0", "remote").is_number());
    let next = AtomicUsize::new(0);
    let write = || {
        let key = next.fetch_add(1, Relaxed).to_string();
        let row = json!({"place": "depot-0", "key": key, "value": 1}).to_string();
        (cluster.run(&["table", "load", "inventory"], &row).status == Some(0)).then_some(key)
    };
    let confirmed: BTreeSet<String> = std::thread::scope(|scope| {
        let clerks = [(); 3].map(|()| scope.spawn(|| Vec::from_iter(std::iter::from_fn(write))));
        wait_until("the clerks write", || next.load(Relaxed) > 10);
        cluster.run(&RETIRE, "").succeeds();
        clerks.into_iter().flat_map(|clerk| clerk.join().unwrap()).collect()
    });

    let lines = saved(&cluster.directory(), "inventory");
    let rows = Vec::from_iter(lines.lines().map(|it| serde_json::from_str::<Value>(it).unwrap()));
    let keys = BTreeSet::from_iter(rows.iter().map(|row| row["key"].as_str().unwrap().to_owned()));
    assert!(confirmed.len() > 5 && confirmed.is_subset(&keys));
    assert_eq!(rows.last().unwrap()["value"], cluster.results("remote")[0]);
}

#[test]
fn rows_that_cannot_be_saved_are_not_dropped() {
    let (cluster, elsewhere) = (Cluster::start(1, 2), tempfile::tempdir().unwrap());
    let row = r#"{"place":"depot-0","key":"bolts","value":3}"#;
    cluster.run(&["table", "load", "inventory"], row).succeeds();
    std::fs::write(cluster.directory().join("retired"), "in the way").unwrap();
    cluster.run(&RETIRE, "").fails(1, "--save DIR");
    assert_eq!(cluster.stock("depot-0", "bolts"), 3);
    cluster.run(&[&RETIRE[..], &["--save", text(elsewhere.path())]].concat(), "").succeeds();
    assert_eq!(saved(elsewhere.path(), "inventory").trim_end(), row);
}
