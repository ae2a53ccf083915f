//! Works out the most memory that this host can give a node, and one agent.
//!
//! An allocation that fails aborts the process. If the kernel grants an allocation and later cannot
//! back it, the kernel kills the process. So an agent must be stopped before it outgrows the host,
//! even if its budget is larger.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use waypoint_machine::Budget;
use waypoint_node::Settings;

use crate::host_memory::{HostMemory, Sharers};

/// Counting garbage and unused capacity, a runaway agent takes about three times its budget.
const HOST_BYTES_PER_BUDGET_BYTE: u64 = 3;
const SPARE_STEPS_MAX: u64 = 2;
/// So many nodes on a host never count on more than it has, because they may well fill up together.
const UNCROWDED_NODES_MAX: u64 = 16;
/// More nodes seldom do, and would fail agents of a few megabytes. So each counts on as much as one of those, up to this.
const CROWDED_NODE_BYTES_MAX: u64 = 1 << 30;

/// A node's cache is this part of its memory, once the host has set aside what one step may take.
const CACHE_FRACTION: u64 = 8;
const CACHE_BYTES_MIN: u64 = 16 << 20;
/// Beyond this, the page cache does nearly as well, and gives way to other programs.
const CACHE_BYTES_MAX: u64 = 512 << 20;
/// A node flushes once its changes take this part of its memory. It may hold a few times as much meanwhile.
const FLUSH_FRACTION: u64 = 24;
/// The parts that it may use for entries that followers lack, and for writes that wait for a sync. Paused steps
/// get as much as those.
const RETAINED_FRACTION: u64 = 6;
const UNSYNCED_FRACTION: u64 = 16;
const PART_BYTES_MIN: usize = 16 << 20;
const MEASURE_INTERVAL: Duration = Duration::from_secs(5);

/// Returns the most memory that one agent may use on this host. The result is never less than the
/// default budget, so a program that stays within that budget behaves the same on every host.
pub fn agent_bytes_max() -> u64 {
    (host_bytes() / HOST_BYTES_PER_BUDGET_BYTE).max(Budget::default().memory_bytes)
}

/// The most memory that building or linking one program may take.
pub fn build_bytes_max() -> u64 {
    (host_bytes() / 3).max(HOST_BYTES_PER_BUDGET_BYTE * Budget::default().memory_bytes)
}

/// The most memory that turning one failed agent's state into text may take. The answer takes about twice
/// as much again.
pub fn text_bytes_max() -> u64 {
    host_bytes() / 6
}

/// The most memory in which the log keeps what it has lately written.
pub fn log_bytes_max(settings: &Settings) -> usize {
    (settings.cache_bytes / 4) as usize
}

/// The most memory in which a node that is starting keeps its log's files. It holds little else yet.
pub fn replay_bytes_max(settings: &Settings) -> usize {
    (settings.memory_bytes.unwrap_or(0) / 8) as usize
}

/// The most memory in which the transport keeps agents' images, so that it need not be sent them again.
pub fn original_bytes_max(settings: &Settings) -> usize {
    (settings.cache_bytes.min(CACHE_BYTES_MAX) / 4) as usize
}

/// How many long steps a node with this much memory can run at once, if each uses its default budget. The second
/// number is how many more there may be, of tenants that have no other running.
pub fn steps_max(node_bytes: u64) -> (usize, usize) {
    let step_bytes = HOST_BYTES_PER_BUDGET_BYTE * Budget::default().memory_bytes;
    let all = node_bytes / 6 * 5 / step_bytes;
    if all < 2 {
        return (1, 0);
    }
    let usual = (node_bytes / 2 / step_bytes).max(2).min(all - 1);
    (usual as usize, (all - usual).min(SPARE_STEPS_MAX) as usize)
}

/// How many threads may run short steps. Such a step holds little, but may take its whole budget for a moment before it is
/// stopped. That is too brief to set memory aside for, so nodes do not divide this. A thread that waits may have a substitute.
pub fn short_steps_max() -> usize {
    (host_bytes() / 4 * 3 / Budget::default().memory_bytes / 2).max(1) as usize
}

/// The memory of one of several nodes on a host.
#[derive(Clone, Copy)]
pub struct MemoryShare {
    cache_bytes: Option<u64>,
    memory: HostMemory,
    /// How many nodes the host had then.
    nodes: usize,
    measured_at: Instant,
}

impl MemoryShare {
    pub fn measure(nodes: usize, cache_bytes: Option<u64>) -> MemoryShare {
        let memory = HostMemory::measure(nodes, Sharers::AnyCommand);
        MemoryShare { cache_bytes, memory, nodes, measured_at: Instant::now() }
    }

    /// Fills in the settings that depend on memory.
    pub fn divide(&self, settings: Settings) -> Settings {
        divide_memory(self.memory, settings, self.cache_bytes)
    }

    /// Measures again now and then, because other nodes may have started since. Returns whether the share has changed.
    /// It grows only once a node is removed, since one that has stopped may be about to start again.
    pub fn has_changed(&mut self, count_nodes: impl FnOnce() -> usize) -> bool {
        if self.measured_at.elapsed() < MEASURE_INTERVAL {
            return false;
        }
        self.measured_at = Instant::now();
        let nodes = count_nodes();
        let may_grow = nodes < std::mem::replace(&mut self.nodes, nodes);
        let memory = (nodes > 1 || may_grow).then(|| HostMemory::measure(nodes, Sharers::Nodes));
        let new = memory.filter(|it| may_grow || it.own_bytes < self.memory.own_bytes);
        new.inspect(|it| self.memory = *it).is_some()
    }
}

fn divide_memory(memory: HostMemory, settings: Settings, cache: Option<u64>) -> Settings {
    let HostMemory { whole_bytes, own_bytes } = memory;
    let sharers = (whole_bytes / own_bytes.max(1)).max(1);
    let step_bytes = HOST_BYTES_PER_BUDGET_BYTE * Budget::default().memory_bytes;
    let usual_cache_bytes = (own_bytes.saturating_sub(step_bytes / sharers) / CACHE_FRACTION)
        .clamp(CACHE_BYTES_MIN, CACHE_BYTES_MAX);
    let cache_bytes = cache.unwrap_or(usual_cache_bytes);
    let node_bytes = own_bytes.max((whole_bytes / UNCROWDED_NODES_MAX).min(CROWDED_NODE_BYTES_MAX));
    let extra_cache_bytes = cache_bytes.saturating_sub(usual_cache_bytes).min(node_bytes / 2);
    let part = |fraction, most| ((own_bytes / fraction) as usize).clamp(PART_BYTES_MIN, most);
    Settings {
        memory_bytes: Some(node_bytes - extra_cache_bytes),
        cache_bytes,
        flush_bytes: part(FLUSH_FRACTION, settings.flush_bytes),
        retained_bytes_max: part(RETAINED_FRACTION, settings.retained_bytes_max),
        unsynced_bytes_max: part(UNSYNCED_FRACTION, settings.unsynced_bytes_max),
        paused_bytes_max: part(UNSYNCED_FRACTION, settings.paused_bytes_max),
        ..settings
    }
}

pub fn host_bytes() -> u64 {
    static BYTES: LazyLock<u64> =
        LazyLock::new(|| HostMemory::measure(1, Sharers::Nodes).whole_bytes);
    *BYTES
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shared(gibibytes: u64, nodes: u64, cache: Option<u64>) -> Settings {
        let whole_bytes = gibibytes << 30;
        let memory = HostMemory { whole_bytes, own_bytes: whole_bytes / nodes };
        divide_memory(memory, Settings::default(), cache)
    }

    #[test]
    fn nodes_together_count_on_no_more_than_they_share_unless_they_are_a_crowd() {
        let mib = |(gibibytes, nodes)| shared(gibibytes, nodes, None).memory_bytes.unwrap() >> 20;
        assert_eq!([(4, 1), (4, 3), (16, 4), (16, 600)].map(mib), [4096, 1365, 4096, 1024]);
        assert_eq!([(1, 2), (2, 3), (4, 16), (4, 100)].map(mib), [512, 682, 256, 256]);
    }

    #[test]
    fn a_share_grows_again_once_a_node_of_the_host_is_removed() {
        let mut share = MemoryShare::measure(1000, None);
        let earlier_bytes = share.memory.own_bytes;
        share.measured_at -= MEASURE_INTERVAL;
        assert!(share.has_changed(|| 500) && share.memory.own_bytes > earlier_bytes);
    }

    #[test]
    fn the_steps_of_all_tenants_together_fit_their_host() {
        let steps = [2, 3, 4, 16].map(|gigabytes| steps_max(gigabytes * 1_000_000_000));
        assert_eq!(steps, [(1, 1), (2, 1), (2, 2), (9, 2)]);
    }

    #[test]
    fn the_cache_follows_the_memory_unless_the_operator_sets_it() {
        let cache_mib = |gibibytes, nodes, cache| shared(gibibytes, nodes, cache).cache_bytes >> 20;
        assert_eq!([cache_mib(1, 1, None), cache_mib(16, 16, None)], [32, 122]);
        assert_eq!([cache_mib(16, 600, None), cache_mib(16, 1, Some(1 << 20))], [16, 1]);
    }

    #[test]
    fn a_host_that_has_no_room_for_two_steps_runs_one() {
        let steps = [500, 1000, 1900].map(|megabytes| steps_max(megabytes * 1_000_000));
        assert_eq!(steps, [(1, 0); 3]);
    }
}
