//! Works out the most memory that this host can give a node, and one agent.
//!
//! An allocation that fails aborts the process. If the kernel grants an allocation and later cannot
//! back it, the kernel kills the process. So an agent must be stopped before it outgrows the host,
//! even if its budget is larger.

use std::fs;
use std::path::Path;

use rustix::process::{Resource, getrlimit};
use waypoint_machine::Budget;
use waypoint_node::Settings;

/// Counting garbage and unused capacity, a runaway agent takes about three times its budget.
const HOST_BYTES_PER_BUDGET_BYTE: u64 = 3;
const SPARE_STEPS_MAX: u64 = 2;
/// For a system that does not say how much it has.
const ASSUMED_HOST_BYTES: u64 = 8 << 30;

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

/// Fills in the settings that depend on memory, for one of this many nodes on the host.
pub fn divide(settings: Settings, nodes: usize, cache_bytes: Option<u64>) -> Settings {
    divide_bytes(host_bytes(), settings, nodes.max(1) as u64, cache_bytes)
}

fn divide_bytes(host_bytes: u64, settings: Settings, nodes: u64, cache: Option<u64>) -> Settings {
    let step_bytes = HOST_BYTES_PER_BUDGET_BYTE * Budget::default().memory_bytes;
    let usual_cache_bytes = (host_bytes.saturating_sub(step_bytes) / nodes / CACHE_FRACTION)
        .clamp(CACHE_BYTES_MIN, CACHE_BYTES_MAX);
    let cache_bytes = cache.unwrap_or(usual_cache_bytes);
    // Apart from their caches, nodes that share a host seldom fill up together. So each may count on a few
    // gibibytes however many there are.
    let node_bytes = (host_bytes / nodes).max(host_bytes.min(ASSUMED_HOST_BYTES));
    let extra_cache_bytes = cache_bytes.saturating_sub(usual_cache_bytes).min(node_bytes / 2);
    let part =
        |fraction, most| ((host_bytes / nodes / fraction) as usize).clamp(PART_BYTES_MIN, most);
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

fn host_bytes() -> u64 {
    let of_process = [Resource::As, Resource::Data].map(|resource| getrlimit(resource).current);
    let limits = of_process.into_iter().chain([control_group_bytes()]).flatten();
    limits.fold(physical_bytes().unwrap_or(ASSUMED_HOST_BYTES), u64::min)
}

fn physical_bytes() -> Option<u64> {
    let text = fs::read_to_string("/proc/meminfo").ok()?;
    let line = text.lines().find_map(|line| line.strip_prefix("MemTotal:"))?;
    Some(line.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}

/// The lowest limit of this process's control group and those above it, in version 1 or 2.
fn control_group_bytes() -> Option<u64> {
    let groups = fs::read_to_string("/proc/self/cgroup").ok()?;
    let limits = groups.lines().filter_map(|line| {
        let (controllers, group) = line.split_once(':')?.1.split_once(':')?;
        let (root, files): (_, &[_]) = match controllers {
            "" => ("/sys/fs/cgroup", &["memory.max", "memory.high"]),
            "memory" => ("/sys/fs/cgroup/memory", &["memory.limit_in_bytes"]),
            _ => return None,
        };
        let groups = Path::new(group).ancestors().map(Path::display);
        let paths =
            groups.flat_map(|group| files.iter().map(move |it| format!("{root}{group}/{it}")));
        paths.filter_map(|path| fs::read_to_string(path).ok()?.trim().parse().ok()).min()
    });
    limits.min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_steps_of_all_tenants_together_fit_their_host() {
        let steps = [2, 3, 4, 16].map(|gigabytes| steps_max(gigabytes * 1_000_000_000));
        assert_eq!(steps, [(1, 1), (2, 1), (2, 2), (9, 2)]);
    }

    #[test]
    fn the_cache_follows_the_memory_unless_the_operator_sets_it() {
        let cache_mib = |gibibytes: u64, nodes, cache| {
            divide_bytes(gibibytes << 30, Settings::default(), nodes, cache).cache_bytes >> 20
        };
        assert_eq!([cache_mib(1, 1, None), cache_mib(16, 16, None)], [32, 122]);
        assert_eq!([cache_mib(16, 600, None), cache_mib(16, 1, Some(1 << 20))], [16, 1]);
    }

    #[test]
    fn a_host_that_has_no_room_for_two_steps_runs_one() {
        let steps = [500, 1000, 1900].map(|megabytes| steps_max(megabytes * 1_000_000));
        assert_eq!(steps, [(1, 0); 3]);
    }
}
