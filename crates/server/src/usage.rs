//! What this process has used since it started.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use waypoint_node::Histogram;

use crate::transport::Traffic;

const STAT_BLOCK_BYTES: u64 = 512;
const RESIDENT_INTERVAL: Duration = Duration::from_millis(500);
const RESIDENT_SAMPLES: usize = 6;

pub struct Usage {
    /// User and system time of all threads.
    pub cpu_micros: u64,
    /// The memory that is resident now. It is 0 on systems other than Linux.
    pub memory_bytes: u64,
    /// The most memory that was ever resident. It is 0 on systems other than Linux.
    pub peak_memory_bytes: u64,
    /// Bytes written to the log and the store, with padding and whatever is copied.
    pub disk_bytes: u64,
    /// Syncs of the log.
    pub syncs: u64,
    /// Bytes sent to peers.
    pub wire_bytes: u64,
    /// Packets sent to peers.
    pub packets: u64,
}

/// What the log and the store have cost so far.
#[derive(Default)]
pub struct Meters {
    disk_bytes: AtomicU64,
    syncs: AtomicU64,
    store_bytes: AtomicU64,
    store_written_bytes: AtomicU64,
    pub sync_times: Mutex<Histogram>,
}

impl Meters {
    pub fn count_sync(&self, written_bytes: usize) {
        self.disk_bytes.fetch_add(written_bytes as u64, Relaxed);
        self.syncs.fetch_add(1, Relaxed);
    }

    pub fn store_bytes(&self) -> u64 {
        self.store_bytes.load(Relaxed)
    }

    pub fn measure_store(&self, bytes: u64, written_bytes: u64) {
        self.store_written_bytes.fetch_max(written_bytes, Relaxed);
        self.store_bytes.store(bytes, Relaxed);
    }

    pub fn usage(&self, traffic: Traffic) -> Usage {
        let cpu = process_cpu_time();
        Usage {
            cpu_micros: cpu.as_micros() as u64,
            memory_bytes: process_status_bytes("VmRSS:").unwrap_or(0),
            peak_memory_bytes: process_status_bytes("VmHWM:").unwrap_or(0),
            disk_bytes: self.disk_bytes.load(Relaxed) + self.store_written_bytes.load(Relaxed),
            syncs: self.syncs.load(Relaxed),
            wire_bytes: traffic.bytes_sent,
            packets: traffic.packets_sent,
        }
    }
}

/// Measures the process's own memory, without the files that it maps.
#[derive(Default)]
pub struct ResidentMeter {
    latest: [u64; RESIDENT_SAMPLES],
    measured_at: Option<Instant>,
}

impl ResidentMeter {
    /// Now and then, gives the least of the last measurements. So one large step, which soon ends, does not count.
    pub fn poll(&mut self) -> Option<u64> {
        if self.measured_at.is_some_and(|it| it.elapsed() < RESIDENT_INTERVAL) {
            return None;
        }
        self.measured_at = Some(Instant::now());
        self.latest.rotate_right(1);
        self.latest[0] = process_status_bytes("RssAnon:").unwrap_or(0);
        self.latest.into_iter().min()
    }
}

/// Returns the disk space that the files under a directory take. A file that is deleted during the
/// scan counts as empty.
pub fn bytes_in_use(directory: &Path) -> u64 {
    let weigh = |entry: fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => bytes_in_use(&entry.path()),
        Ok(metadata) => metadata.blocks() * STAT_BLOCK_BYTES,
        Err(_) => 0,
    };
    fs::read_dir(directory).into_iter().flatten().flatten().map(weigh).sum()
}

fn process_status_bytes(label: &str) -> Option<u64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix(label))?;
    let kibibytes: u64 = line.split_whitespace().next()?.parse().ok()?;
    Some(kibibytes * 1024)
}

pub fn process_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default()
}
