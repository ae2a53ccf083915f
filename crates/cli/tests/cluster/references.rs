//! Messages, calls and the ends of launches, while nodes are killed.
//!
//! The full sizes print their figures: `cargo test --test cluster full_size -- --ignored --nocapture`.

use std::path::Path;
use std::time::Instant;

use serde_json::{Value, json};
use sysinfo::{Pid, ProcessesToUpdate, System};

use crate::harness::{Cluster, wait_until};
use crate::storm::{Storm, launches_of, wait_until_nothing_is_left};

const PAIRS: &str = include_str!("programs/pairs.py");
const TALKERS: &str = include_str!("programs/talkers.py");
const TANGLE: &str = include_str!("programs/tangle.py");
const RUNAWAYS: &str = include_str!("programs/runaways.py");

fn check_streams(outcomes: &[Value], launches: usize, pairs: usize, hops: u64) {
    let heard = json!({"sender": Vec::from_iter(1..=hops), "third": [1, 2, 3, 4, 5]});
    let expected = json!(vec![json!({"messages": heard, "calls": heard}); pairs]);
    assert_eq!(outcomes.len(), launches);
    for outcome in outcomes {
        assert!(outcome["result"] == expected, "{outcome}");
        assert_eq!((&outcome["failures"], &outcome["dead_letters"]), (&json!([]), &json!(0)));
    }
}

fn streams_keep_their_order(batches: usize, launches: usize, pairs: usize, mut storm: Storm) {
    let mut cluster = Cluster::start(3, 4);
    let start = Instant::now();
    for batch in (0..batches).map(|number| format!("pairs-{number}")) {
        cluster.launch(PAIRS, &batch, &launches_of(launches, &json!([pairs, 50])));
        check_streams(&storm.rage(&mut cluster, &batch), launches, pairs, 50);
    }
    println!("{launches} x {pairs} pairs: {:?}, {} kills", start.elapsed(), storm.kills);
    wait_until_nothing_is_left(&cluster);
}

#[test]
fn streams_arrive_in_order_while_both_ends_move() {
    streams_keep_their_order(3, 4, 4, Storm::new(700));
}

#[test]
fn agents_that_mostly_talk_take_each_step_once() {
    let mut cluster = Cluster::start(3, 4);
    cluster.launch(TALKERS, "talk", &launches_of(8, &json!([100])));
    let outcomes = Storm::new(300).rage(&mut cluster, "talk");
    assert_eq!(outcomes.len(), 8);
    let lines = json!(Vec::from_iter((0..300).map(|number| number.to_string())));
    for outcome in &outcomes {
        assert_eq!(outcome["result"][0], 299 * 300 / 2, "{outcome}");
        assert_eq!((&outcome["output"], &outcome["dead_letters"]), (&lines, &json!(0)));
    }
    assert_eq!(cluster.stock("depot-1", "fifties"), 8 * 6);
    // Eight standard deviations either way.
    let heads: u64 = outcomes.iter().map(|outcome| outcome["result"][1].as_u64().unwrap()).sum();
    assert!((460..740).contains(&heads), "{heads} heads in 1200");
    wait_until_nothing_is_left(&cluster);
}

#[test]
#[ignore = "it is large: run `.ci/run full-size`"]
fn full_size_streams_in_many_launches() {
    streams_keep_their_order(1, 2000, 1, Storm::new(1500));
}

#[test]
#[ignore = "it is large: run `.ci/run full-size`"]
fn full_size_streams_in_one_launch() {
    streams_keep_their_order(1, 1, 2000, Storm::new(1500));
}

/// So many launches of each kind: orderly, tangled, failed and cancelled.
fn wave(cluster: &mut Cluster, number: usize, count: usize, storm: Option<&mut Storm>) {
    let batch = |kind: &str| format!("{kind}-{number}");
    cluster.launch(TANGLE, &batch("cancelled"), &launches_of(count, &json!(["cancelled"])));
    cluster.wait_for_agents_at("depot-0", "the end", number * count);
    cluster.launch(PAIRS, &batch("pairs"), &launches_of(count, &json!([1, 6])));
    for ending in ["done", "failed"] {
        cluster.launch(TANGLE, &batch(ending), &launches_of(count, &json!([ending])));
    }
    cluster.run(&["cancel", &batch("cancelled")], "").succeeds();
    if let Some(storm) = storm {
        storm.rage(cluster, &batch("pairs"));
    }
    check_streams(&cluster.outcomes(&batch("pairs")), count, 1, 6);
    for (kind, error, dead_letters) in
        [("done", None, 1), ("failed", Some("ValueError"), 2), ("cancelled", Some("Cancelled"), 2)]
    {
        let outcomes = cluster.outcomes(&batch(kind));
        assert_eq!(outcomes.len(), count);
        for outcome in outcomes {
            assert_eq!(outcome["error"]["type"].as_str(), error, "{outcome}");
            assert_eq!(outcome["dead_letters"], dead_letters, "{outcome}");
        }
    }
    wait_until_nothing_is_left(cluster);
    for kind in ["pairs", "done", "failed", "cancelled"] {
        cluster.run(&["forget", &batch(kind)], "").succeeds();
    }
}

#[test]
fn a_wave_leaves_no_mailbox_and_no_server() {
    let (mut cluster, mut storm) = (Cluster::start(3, 4), Storm::new(700));
    (1..=2).for_each(|number| wave(&mut cluster, number, 10, Some(&mut storm)));
}

#[test]
#[ignore = "it is large: run `.ci/run full-size`"]
fn full_size_waves_in_a_storm() {
    let (mut cluster, mut storm) = (Cluster::start(3, 4), Storm::new(2000));
    (1..=5).for_each(|number| wave(&mut cluster, number, 500, Some(&mut storm)));
    println!("five waves, {} kills", storm.kills);
}

/// No node is killed here, because a new process would hide what the old one had leaked.
#[test]
#[ignore = "it takes minutes: run `.ci/run waves`"]
fn full_size_waves_do_not_grow_memory_or_disk() {
    let mut cluster = Cluster::start(3, 4);
    let footprints = [1, 2, 3, 4, 5].map(|number| {
        wave(&mut cluster, number, 500, None);
        // A node tidies up when it has been idle for a while.
        std::thread::sleep(std::time::Duration::from_secs(15));
        let footprint = (memory_bytes(&cluster), disk_bytes(&cluster.directory()));
        println!("after wave {number}: {footprint:?} bytes of memory and disk");
        footprint
    });
    // A busy machine may tidy up later. That must neither raise the bound, nor pass for a leak.
    let (memory, disk) = (footprints[1].0, footprints[0].1.min(footprints[1].1));
    assert!(footprints[4].0 <= memory + memory / 10, "{footprints:?}");
    wait_until("the disks are as small as before", || {
        disk_bytes(&cluster.directory()) <= disk + disk / 10
    });
}

fn memory_bytes(cluster: &Cluster) -> u64 {
    let pids = (0..cluster.nodes.node_count()).filter_map(|node| cluster.nodes.pid(node));
    let pids: Vec<Pid> = pids.map(Pid::from_u32).collect();
    let mut system = System::new();
    system.refresh_processes(ProcessesToUpdate::Some(&pids), true);
    pids.iter().map(|pid| system.process(*pid).unwrap().memory()).sum()
}

fn disk_bytes(path: &Path) -> u64 {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| disk_bytes(&entry.path())).sum(),
        Err(_) => path.metadata().map_or(0, |file| file.len()),
    }
}

#[test]
fn what_would_never_end_ends_in_its_error() {
    let mut cluster = Cluster::start(3, 3);
    cluster.write("job.py", RUNAWAYS);
    let names = ["deaf_receiver", "call_cycle", "spawn_loop", "slow_spawn_loop"];
    let line = |name| format!("{}\n", json!({"id": name, "place": "depot-0", "args": [name]}));
    let launch = ["launch", "job.py", "--batch=b", "--max-mailbox=100", "--max-children=100"];
    cluster.run(&launch, &names.map(line).concat()).succeeds();
    let outcomes = Storm::new(700).rage(&mut cluster, "b");
    let [deaf, cycle, fast, slow] =
        names.map(|name| outcomes.iter().find(|outcome| outcome["id"] == name).unwrap());

    assert!(deaf["error"]["message"].as_str().unwrap().contains("mailbox is full"), "{deaf}");
    assert_eq!(deaf["failures"][0]["error"]["type"], "BudgetExceeded", "{deaf}");
    assert_eq!(deaf["dead_letters"], 101);
    assert_eq!(cycle["result"], json!(["deadlock", "answered"]));
    // A step is dropped with all the children that it made. Those of earlier steps are cancelled.
    for (outcome, children) in [(fast, 0), (slow, 100)] {
        assert_eq!(outcome["error"]["type"], "BudgetExceeded", "{outcome}");
        assert_eq!(outcome["failures"].as_array().unwrap().len(), children);
    }
    wait_until_nothing_is_left(&cluster);
}
