//! What references and boundaries cost, read from the counters of a cluster in which nothing fails.

use std::process::Command;
use std::time::Instant;
use std::{env, thread};

use serde_json::{Value, json};
use waypoint_client::Client;

use crate::harness::{Cluster, wait_until};
use crate::storm::{launches_of, wait_until_nothing_is_left};

const COSTS: &str = include_str!("programs/costs.py");
const PLACES: u32 = 4;
const MIB: u64 = 1 << 20;
/// Nodes with so small a cache keep no image for deltas, and so send every copy whole.
const TINY_CACHE: &str = "1KiB";

#[derive(Debug)]
struct Cost {
    letters: u64,
    records: u64,
    wire_bytes: u64,
}

struct Meter {
    cluster: Cluster,
    batches: u64,
}

impl Meter {
    fn start() -> Meter {
        let mut cluster = Cluster::stopped(3, PLACES as usize);
        // On a busy machine, a node that waits for a core or a sync must not count as failed.
        let patient = "failure_timeout = '1m'\ndisk_timeout = '10m'";
        std::fs::write(cluster.directory().join("waypoint.toml"), patient).unwrap();
        cluster.start_nodes(0..3);
        cluster.run(&["status", "--wait-healthy"], "").succeeds();
        Meter { cluster, batches: 0 }
    }

    fn read(&self) -> Cost {
        let totals = &self.cluster.status()["totals"];
        Cost {
            letters: totals["letters"].as_u64().unwrap(),
            records: totals["records"].as_u64().unwrap(),
            wire_bytes: self.read_wire_bytes(),
        }
    }

    fn read_wire_bytes(&self) -> u64 {
        let usage = tokio::runtime::Runtime::new().unwrap().block_on(async {
            Client::connect(&self.cluster.directory()).await.unwrap().usage().await.unwrap()
        });
        usage.iter().map(|node| node.unwrap().wire_bytes).sum()
    }

    fn next_batch(&mut self) -> String {
        self.batches += 1;
        format!("b{}", self.batches)
    }

    fn measure(&mut self, launches: usize, arguments: Value) -> (Cost, Value) {
        let (batch, before) = (self.next_batch(), self.read());
        self.cluster.launch(COSTS, &batch, &launches_of(launches, &arguments));
        let result = self.cluster.results(&batch).remove(0);
        wait_until_nothing_is_left(&self.cluster);
        let after = self.read();
        let cost = Cost {
            letters: after.letters - before.letters,
            records: after.records - before.records,
            wire_bytes: after.wire_bytes - before.wire_bytes,
        };
        println!("{launches} x {arguments}: {cost:?}");
        (cost, result)
    }

    fn cost(&mut self, arguments: Value) -> Cost {
        self.measure(1, arguments).0
    }

    /// The agent waits until two copies of its cargo have been sent, since a node that is short of CPU sends the second late.
    fn wire_bytes(&mut self, arguments: Value) -> u64 {
        let (batch, before) = (self.next_batch(), self.read_wire_bytes());
        let two_copies = 2 * arguments[1].as_u64().unwrap();
        self.cluster.launch(COSTS, &batch, &launches_of(1, &arguments));
        wait_until("it has been copied", || self.read_wire_bytes() - before >= two_copies);
        self.cluster.run(&["send", &batch, "a0", "null"], "").succeeds();
        self.cluster.results(&batch);
        wait_until_nothing_is_left(&self.cluster);
        self.read_wire_bytes() - before
    }
}

/// The sender is at its home, so only the receiver needs letters: one each way.
#[test]
fn a_message_and_its_answer_take_two_letters_however_far_the_receiver_has_come() {
    let mut meter = Meter::start();
    for hops in [1, 50] {
        let silent = meter.cost(json!(["exchange", hops, 0, 1]));
        let talking = meter.cost(json!(["exchange", hops, 20, 1]));
        assert_eq!(talking.letters - silent.letters, 2 * 20, "after {hops} hops");
    }
}

#[test]
fn messages_between_agents_at_their_home_take_no_letters() {
    let mut meter = Meter::start();
    for hops in [1, 50] {
        let silent = meter.cost(json!(["exchange", hops, 0, 0]));
        let talking = meter.cost(json!(["exchange", hops, 20, 0]));
        assert_eq!(talking.letters - silent.letters, 0, "after {hops} hops");
    }
}

#[test]
fn an_agent_without_references_sends_only_its_result() {
    let mut meter = Meter::start();
    for hops in [1, 50] {
        assert_eq!(meter.cost(json!(["tour", hops])).letters, 1);
    }
}

/// The caller must be durable where it stays, so its own place's two followers get one copy each.
#[test]
fn what_a_caller_holds_goes_to_no_other_place() {
    // A delta would hide a stray copy. Nodes inherit the environment, so the test runs again in a process of its own.
    if env::var("WAYPOINT_CACHE").as_deref() != Ok(TINY_CACHE) {
        let mut child = Command::new(env::current_exe().unwrap());
        child.args(["--exact", thread::current().name().unwrap()]);
        let output = child.env("WAYPOINT_CACHE", TINY_CACHE).output().unwrap();
        let said = String::from_utf8_lossy(&output.stdout);
        return assert!(said.contains("ok. 1 passed"), "{said}");
    }
    let mut meter = Meter::start();
    // The first launch also ships the code.
    meter.wire_bytes(json!(["holder", MIB, false]));
    // With less, the caller has dropped its cargo, or a missing copy has left room for a stray one.
    let allowed = 2 * MIB..2 * MIB + MIB / 8;
    let staying = meter.wire_bytes(json!(["keeper", MIB, 0]));
    assert!(allowed.contains(&staying), "with no hop at all, {staying} bytes");
    let calling = meter.wire_bytes(json!(["keeper", MIB, 10]));
    assert!(allowed.contains(&calling), "with ten hops, {calling} bytes");
    let fresh = meter.wire_bytes(json!(["holder", MIB, false]));
    assert!(allowed.contains(&fresh), "with cargo that was not yet durable, {fresh} bytes");
    assert!(meter.wire_bytes(json!(["holder", MIB, true])) > 10 * MIB);
}

/// Deltas may shrink a copy, so only the upper bound holds.
#[test]
fn nodes_that_send_deltas_send_no_more_of_what_a_caller_holds() {
    let mut meter = Meter::start();
    meter.wire_bytes(json!(["holder", MIB, false]));
    for arguments in
        [json!(["keeper", MIB, 0]), json!(["keeper", MIB, 10]), json!(["holder", MIB, false])]
    {
        let bytes = meter.wire_bytes(arguments.clone());
        assert!(bytes < 2 * MIB + MIB / 8, "{arguments} took {bytes} bytes");
    }
}

// This repeats the figures of journal/decisions/23-mailboxes.md, such as about 2 ms for a message. It is off
// because it only prints them. Run it with `--ignored` after a change to messages.
#[test]
#[ignore = "only prints figures"]
fn full_size_latency_and_the_ceiling_of_one_launch() {
    let mut meter = Meter::start();
    let runs =
        [json!(["exchange", 1, 500, 1]), json!(["exchange", 50, 500, 1]), json!(["calls", 500, 1])];
    for arguments in runs {
        let mut seconds: Vec<f64> = serde_json::from_value(meter.measure(1, arguments).1).unwrap();
        seconds.sort_by(f64::total_cmp);
        println!("there and back: median {:.5} s, p99 {:.5} s", seconds[250], seconds[495]);
    }
    meter.cost(json!(["chatter", 500, 1]));
    for (launches, pairs) in [(1, 250), (1, 1000), (1, 4000), (40, 100)] {
        let (start, rounds) = (Instant::now(), 100_000 / (launches * pairs));
        meter.measure(launches, json!(["crowd", pairs, rounds]));
        println!("{:.0} messages a second", 200_000.0 / start.elapsed().as_secs_f64());
    }
}
