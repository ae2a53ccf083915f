//! What this process has used since it started.

use serde::{Deserialize, Serialize};

/// What this process has used since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// User and system time of all threads.
    pub cpu_micros: u64,
    /// The most memory that was ever resident.
    pub peak_memory_bytes: u64,
    /// Bytes written to the log.
    pub disk_bytes: u64,
    /// Syncs of the log.
    pub syncs: u64,
    /// Bytes sent to peers.
    pub wire_bytes: u64,
    /// Packets sent to peers.
    pub packets: u64,
}
