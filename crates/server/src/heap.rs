//! Decides when the allocator may spend memory to save CPU, by using huge pages and keeping free pages for longer.
//!
//! That takes about a tenth more memory (journal/decisions/941-huge-pages-while-busy.md). So only a node that has
//! plenty does it, and only while it has work. An idle node must stop, or the kernel would slowly fill the gaps in its
//! heap again to make whole huge pages.

use std::time::Duration;

use waypoint_node::CpuUse;

/// A node with less memory is always frugal.
const NODE_BYTES_MIN: u64 = 3 << 30;
const BUSY_CORES_MIN: f64 = 0.5;
/// A node becomes frugal once it has not been busy for this long.
const QUIET_TIME: Duration = Duration::from_secs(5);

/// What the allocator should save.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HeapMode {
    /// Memory. A process begins in this mode.
    Frugal,
    /// CPU.
    Fast,
}

pub struct HeapGovernor {
    set_mode: fn(HeapMode),
    mode: HeapMode,
    quiet_for: Duration,
}

impl HeapGovernor {
    /// A node that starts counts as busy, because it may have much to catch up on.
    pub fn start(set_mode: fn(HeapMode), node_bytes: u64) -> HeapGovernor {
        let mut governor =
            HeapGovernor { set_mode, mode: HeapMode::Frugal, quiet_for: Duration::ZERO };
        governor.choose(node_bytes, || 0);
        governor
    }

    pub fn review(&mut self, cpu: &CpuUse, node_bytes: u64, resident_bytes: impl FnOnce() -> u64) {
        let is_busy = cpu.used_cores >= BUSY_CORES_MIN;
        self.quiet_for = if is_busy { Duration::ZERO } else { self.quiet_for + cpu.length };
        self.choose(node_bytes, resident_bytes);
    }

    fn choose(&mut self, node_bytes: u64, resident_bytes: impl FnOnce() -> u64) {
        // The gap keeps the memory that a change frees from undoing the change.
        let resident_bytes_max = match self.mode {
            HeapMode::Fast => node_bytes / 2,
            HeapMode::Frugal => node_bytes / 3,
        };
        let is_fast = node_bytes >= NODE_BYTES_MIN
            && self.quiet_for < QUIET_TIME
            && resident_bytes() <= resident_bytes_max;
        let mode = if is_fast { HeapMode::Fast } else { HeapMode::Frugal };
        if std::mem::replace(&mut self.mode, mode) != mode {
            (self.set_mode)(mode);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::HeapMode::{Fast, Frugal};
    use super::*;

    const GIB: u64 = 1 << 30;

    /// The mode after each second, of so many cores and resident gibibytes.
    fn modes<const COUNT: usize>(node_gib: u64, seconds: [(f64, u64); COUNT]) -> [HeapMode; COUNT] {
        let mut governor = HeapGovernor::start(|_| {}, node_gib * GIB);
        seconds.map(|(used_cores, resident_gib)| {
            let cpu = CpuUse { length: Duration::from_secs(1), used_cores, available_cores: 8.0 };
            governor.review(&cpu, node_gib * GIB, || resident_gib * GIB);
            governor.mode
        })
    }

    #[test]
    fn a_small_node_never_asks_for_huge_pages() {
        HeapGovernor::start(|mode| panic!("it asked for {mode:?}"), 2 * GIB);
        assert_eq!(modes(2, [(8.0, 0)]), [Frugal]);
    }

    #[test]
    fn a_large_node_is_frugal_after_a_quiet_while_until_it_is_busy_again() {
        let seconds = [4.0, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1, 4.0].map(|cores| (cores, 1));
        assert_eq!(modes(12, seconds), [Fast, Fast, Fast, Fast, Fast, Frugal, Frugal, Fast]);
    }

    #[test]
    fn a_node_that_fills_half_of_its_memory_is_frugal_until_it_has_freed_much() {
        let seconds = [6, 7, 6, 5, 4].map(|resident_gib| (4.0, resident_gib));
        assert_eq!(modes(12, seconds), [Fast, Frugal, Frugal, Frugal, Fast]);
    }
}
