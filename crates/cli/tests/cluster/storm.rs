//! Kills nodes, one after another, for as long as a batch runs.

use std::thread::sleep;
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::harness::{Cluster, Running, wait_until};

/// Only turns a hang into a failure. The full-size runs take minutes on a busy machine.
const TIMEOUT: Duration = Duration::from_secs(900);
const GLANCE: Duration = Duration::from_millis(50);

/// Input for `launch`: so many agents, all with the same arguments, from the first place.
pub fn launches_of(count: usize, arguments: &Value) -> String {
    let line = |n| json!({"id": format!("a{n}"), "place": "depot-0", "args": arguments});
    (0..count).map(|n| format!("{}\n", line(n))).collect()
}

pub struct Storm {
    /// How long a node stays dead, and how long all are then left in peace.
    spell: Duration,
    pub kills: usize,
}

impl Storm {
    pub fn new(spell_ms: u64) -> Storm {
        Storm { spell: Duration::from_millis(spell_ms), kills: 0 }
    }

    /// Returns the batch's outcomes, once every node is back.
    pub fn rage(&mut self, cluster: &mut Cluster, batch: &str) -> Vec<Value> {
        let mut results = Running::start(&mut cluster.command(&["results", batch, "--wait"]));
        let start = Instant::now();
        loop {
            let node = self.kills % cluster.nodes.node_count();
            self.kills += 1;
            cluster.kill_nodes([node]);
            self.ends_within_a_spell(&mut results);
            cluster.start_nodes([node]);
            cluster.wait_until_recovered();
            if self.ends_within_a_spell(&mut results) {
                return results.finish().succeeds().lines();
            }
            assert!(start.elapsed() < TIMEOUT, "`{batch}` hangs: {}", cluster.status());
        }
    }

    fn ends_within_a_spell(&self, command: &mut Running) -> bool {
        let start = Instant::now();
        while command.child.try_wait().unwrap().is_none() {
            if start.elapsed() > self.spell {
                return false;
            }
            sleep(GLANCE);
        }
        true
    }
}

pub fn wait_until_nothing_is_left(cluster: &Cluster) {
    wait_until("no agent, server or mailbox is left", || {
        let status = cluster.status();
        let is_empty =
            |place: &Value| ["agents", "servers", "mailboxes"].iter().all(|each| place[each] == 0);
        status["places"].as_array().unwrap().iter().all(is_empty)
    });
}
