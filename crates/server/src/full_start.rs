//! What a node does if its disk is too full for it to start: it frees the space that it has reserved, and waits for room
//! as a running node does. Each step of a start can be repeated, so it then simply starts again.

use std::path::Path;
use std::time::Duration;
use std::{env, fs, io};

use waypoint_engine::disk::Trouble;

use crate::error::ServeError;
use crate::log::LogError;
use crate::process::{self, StopSignals};

/// The name of the file in which the log, or the store, reserves space.
pub const RESERVE_FILE: &str = "reserve";
/// Enough for a few directories and small files.
const FREE_BYTES_MIN: u64 = 128 << 10;
const MEASURE_INTERVAL: Duration = Duration::from_secs(1);
/// Set in a process that has already waited.
const HAS_WAITED: &str = "WAYPOINT_HAS_WAITED_FOR_ROOM";

pub fn should_wait(data: &Path, error: &ServeError) -> bool {
    match error {
        // If it finds no space again on a disk that has some, freeing more will not help.
        ServeError::DataUnusable { source, .. } if source.kind() == io::ErrorKind::StorageFull => {
            env::var_os(HAS_WAITED).is_none() || !has_room(data)
        }
        ServeError::DataUnusable { source, .. } => Trouble::of(source) == Trouble::NoRoom,
        ServeError::LogUnreadable { source, .. } => matches!(source, LogError::Full),
        ServeError::StoreUnreadable { source, .. } => {
            matches!(source, waypoint_engine::Error::DiskFull)
        }
        _ => false,
    }
}

/// Returns only if the node is told to stop meanwhile.
pub async fn start_again_with_room(data: &Path, error: &ServeError) -> io::Result<()> {
    let stop = StopSignals::catch()?;
    tracing::error!(event = "disk_full", "{error}. This node starts once some space is freed");
    free_reserves(data);
    let waiting = async {
        loop {
            tokio::time::sleep(MEASURE_INTERVAL).await;
            if has_room(data) {
                process::restart([(HAS_WAITED, "1".to_owned())])
            }
        }
    };
    tokio::select! {
        () = stop.wait() => Ok(()),
        never = waiting => never,
    }
}

/// Also those of a log and a store that have been set aside. A failure only leaves less room.
fn free_reserves(data: &Path) {
    let is_ours = |name: &str| ["log", "store"].contains(&name) || name.starts_with("damaged-");
    let entries = fs::read_dir(data).into_iter().flatten().flatten();
    for folder in
        entries.filter(|it| it.file_name().to_str().is_some_and(is_ours)).map(|it| it.path())
    {
        for reserve in [folder.join(RESERVE_FILE), folder.join("store").join(RESERVE_FILE)] {
            let _ = fs::remove_file(reserve);
        }
    }
}

/// The data directory may not exist yet.
fn has_room(data: &Path) -> bool {
    let disk = data.ancestors().find_map(|it| rustix::fs::statvfs(it).ok());
    disk.is_none_or(|it| {
        let has_inodes = it.f_files == 0 || it.f_favail > 0;
        has_inodes && it.f_bavail.saturating_mul(it.f_frsize) >= FREE_BYTES_MIN
    })
}
