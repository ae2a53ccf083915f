//! Measures how much CPU the node uses and how much it has to spare, for balancing leadership.

use std::time::{Duration, Instant};

use waypoint_node::CpuUse;

use crate::usage::process_cpu_time;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// Other programs would give way, so the node could have at least this share of its cores.
const AVAILABLE_SHARE_MIN: f64 = 0.25;
/// A node that uses fewer cores does not look at the rest of the machine. Hundreds may idle on one host.
const QUIET_CORES: f64 = 0.1;

pub struct CpuMeter {
    cores: f64,
    /// Whether those are all that the process may run on. Otherwise idle ones may be another node's.
    has_machine: bool,
    sampled_at: Instant,
    used: Duration,
    idle: Option<Duration>,
}

impl CpuMeter {
    pub fn new(cores: usize, machine_cores: usize) -> CpuMeter {
        CpuMeter {
            cores: cores.min(machine_cores) as f64,
            has_machine: cores >= machine_cores,
            sampled_at: Instant::now(),
            used: process_cpu_time(),
            idle: None,
        }
    }

    pub fn poll(&mut self) -> Option<CpuUse> {
        let length = Some(self.sampled_at.elapsed()).filter(|it| *it >= SAMPLE_INTERVAL)?;
        let cores = |before, after: Duration| after.saturating_sub(before).div_duration_f64(length);
        let used = process_cpu_time();
        let used_cores = cores(self.used, used);
        let idle = (self.has_machine && used_cores > QUIET_CORES).then(idle_time).flatten();
        let spare_cores = self.idle.zip(idle).map_or(self.cores, |(a, b)| cores(a, b));
        (self.sampled_at, self.used, self.idle) = (self.sampled_at + length, used, idle);
        let available_cores =
            (used_cores + spare_cores).clamp(AVAILABLE_SHARE_MIN * self.cores, self.cores);
        Some(CpuUse { length, used_cores, available_cores })
    }
}

/// How long the cores that this process may run on have had nothing to run.
#[cfg(target_os = "linux")]
fn idle_time() -> Option<Duration> {
    use rustix::thread::{CpuSet, sched_getaffinity};
    /// The unit of `/proc/stat`.
    const TICK_MILLIS: u64 = 10;

    let allowed = sched_getaffinity(None).ok()?;
    let idle_ticks = |line: &str| {
        let mut words = line.split_whitespace();
        let core: usize = words.next()?.strip_prefix("cpu")?.parse().ok()?;
        let idle_and_waiting = words.skip(3).take(2).filter_map(|it| it.parse::<u64>().ok());
        (core < CpuSet::MAX_CPU && allowed.is_set(core)).then(|| idle_and_waiting.sum::<u64>())
    };
    let ticks: u64 =
        std::fs::read_to_string("/proc/stat").ok()?.lines().filter_map(idle_ticks).sum();
    Some(Duration::from_millis(ticks * TICK_MILLIS))
}

#[cfg(not(target_os = "linux"))]
fn idle_time() -> Option<Duration> {
    None
}
