//! Measures how much CPU the node uses and how much it has to spare, for balancing leadership, and decides which cores
//! its workers are bound to (`seats.rs`).

use std::time::{Duration, Instant};

use waypoint_node::CpuUse;

use crate::process::allowed_cores;
use crate::seats::Core;
use crate::usage::process_cpu_time;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// Other programs would give way, so the node could have at least this share of its cores.
const AVAILABLE_SHARE_MIN: f64 = 0.25;
/// A node that uses fewer cores does not look at the rest of the machine. Hundreds may idle on one host.
const QUIET_CORES: f64 = 0.1;
/// The unit of `/proc/stat`.
const TICK: Duration = Duration::from_millis(10);

/// With fewer, the node's other threads need all the cores that one or two workers leave.
const SEATED_CORES_MIN: usize = 4;
/// Workers are bound while the node uses more than this share of the machine, and all else uses less.
const SEATING_SHARE: f64 = 0.3;
/// A core is no seat if programs of the usual priority have run there for this share of the time.
const TAKEN_SHARE_MIN: f64 = 0.6;

pub struct CpuMeter {
    cores: f64,
    /// Whether those are all that the process may run on. Otherwise idle ones may be another node's.
    has_machine: bool,
    sampled_at: Instant,
    used: Duration,
    times: Option<Vec<CoreTimes>>,
    seats: Vec<Core>,
    have_seats_changed: bool,
}

/// In seconds.
#[derive(Clone, Copy)]
struct CoreTimes {
    core: Core,
    /// Outside the kernel, and without threads that yield, such as workers.
    user: f64,
    idle: f64,
    /// By the host of a virtual machine.
    withheld: f64,
}

/// Whether a node that is sized for so many cores is meant to have them all. A quota of time on a larger machine is not that.
pub fn fills_machine(cores: usize) -> bool {
    cores >= SEATED_CORES_MIN && cores == allowed_cores().len()
}

impl CpuMeter {
    pub fn new(cores: usize, machine_cores: usize) -> CpuMeter {
        CpuMeter {
            cores: cores.min(machine_cores) as f64,
            has_machine: cores >= machine_cores,
            sampled_at: Instant::now(),
            used: process_cpu_time(),
            times: None,
            seats: Vec::new(),
            have_seats_changed: false,
        }
    }

    pub fn poll(&mut self) -> Option<CpuUse> {
        let length = Some(self.sampled_at.elapsed()).filter(|it| *it >= SAMPLE_INTERVAL)?;
        let used = process_cpu_time();
        let used_cores = used.saturating_sub(self.used).div_duration_f64(length);
        let times = (self.has_machine && used_cores > QUIET_CORES).then(core_times).flatten();
        let shares =
            self.times.as_ref().zip(times.as_ref()).and_then(|(a, b)| shares(a, b, length));
        let spare_cores =
            shares.as_ref().map_or(self.cores, |it| it.iter().map(|it| it.idle).sum());
        (self.sampled_at, self.used, self.times) = (self.sampled_at + length, used, times);

        let shares = shares.filter(|_| fills_machine(self.cores as usize));
        let seats = shares.map_or_else(Vec::new, |shares| choose_seats(used_cores, &shares));
        self.have_seats_changed |= seats != self.seats;
        self.seats = seats;
        let available_cores =
            (used_cores + spare_cores).clamp(AVAILABLE_SHARE_MIN * self.cores, self.cores);
        Some(CpuUse { length, used_cores, available_cores })
    }

    /// The cores to bind workers to, if those have changed.
    pub fn poll_seats(&mut self) -> Option<Vec<Core>> {
        std::mem::take(&mut self.have_seats_changed).then(|| self.seats.clone())
    }
}

/// A worker that is bound cannot get out of another program's way, and in a quiet machine Linux places it well enough.
fn choose_seats(used_cores: f64, shares: &[CoreTimes]) -> Vec<Core> {
    let busy_cores: f64 = shares.iter().map(|it| 1.0 - it.idle - it.withheld).sum();
    let line = SEATING_SHARE * shares.len() as f64;
    if used_cores < line || busy_cores - used_cores > line {
        return Vec::new();
    }
    shares.iter().filter(|it| it.user < TAKEN_SHARE_MIN).map(|it| it.core).collect()
}

/// The times for each second between two samples, unless the cores have changed.
fn shares(before: &[CoreTimes], after: &[CoreTimes], length: Duration) -> Option<Vec<CoreTimes>> {
    let share = |before: f64, after: f64| (after - before).max(0.0) / length.as_secs_f64();
    let between = |(before, after): (&CoreTimes, &CoreTimes)| CoreTimes {
        core: after.core,
        user: share(before.user, after.user),
        idle: share(before.idle, after.idle),
        withheld: share(before.withheld, after.withheld),
    };
    let are_same = before.iter().map(|it| it.core).eq(after.iter().map(|it| it.core));
    are_same.then(|| before.iter().zip(after).map(between).collect())
}

/// Of the cores that this process may run on. Only Linux has the file.
fn core_times() -> Option<Vec<CoreTimes>> {
    let (text, allowed) = (std::fs::read_to_string("/proc/stat").ok()?, allowed_cores());
    Some(text.lines().filter_map(parse_line).filter(|it| allowed.contains(&it.core)).collect())
}

fn parse_line(line: &str) -> Option<CoreTimes> {
    let mut words = line.split_whitespace();
    let core = words.next()?.strip_prefix("cpu")?.parse().ok()?;
    let seconds =
        Vec::from_iter(words.flat_map(str::parse).map(|ticks: f64| ticks * TICK.as_secs_f64()));
    let &[user, _nice, _system, idle, waiting, _irq, _soft_irq, withheld] =
        seconds.first_chunk()?;
    Some(CoreTimes { core, user, idle: idle + waiting, withheld })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn workers_are_bound_only_while_their_node_is_busy_and_has_its_machine_to_itself() {
        let seats = |used_cores, lines: [&str; 4]| {
            let line = |(core, ticks)| parse_line(&format!("cpu{core} {ticks} 0 0")).unwrap();
            choose_seats(used_cores, &Vec::from_iter(lines.into_iter().enumerate().map(line)))
        };
        let (working, idle, other) =
            ("15 50 10 20 0 0 0 5", "0 0 0 90 10 0 0 0", "95 5 0 0 0 0 0 0");
        assert_eq!(seats(2.8, [working; 4]), [0, 1, 2, 3]);
        assert_eq!(seats(2.2, [working, other, working, working]), [0, 2, 3]);
        assert!(seats(1.5, [working, other, other, working]).is_empty());
        assert!(seats(1.5, [working; 4]).is_empty());
        assert!(seats(0.7, [working, idle, idle, idle]).is_empty());
        assert!(parse_line("cpu  1 2 3 4 5 6 7 8 9 10").is_none());
    }
}
