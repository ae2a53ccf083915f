//! Keeps a node's [`Uptimes`] in the file `uptimes` of its data directory.
//!
//! A thread of its own writes the file, because the node's must never wait for a disk. If the file is old,
//! damaged or missing, a wait may end late, and nothing worse. So no error stops the node.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use twox_hash::XxHash3_64;
use waypoint_node::NodeId;
use waypoint_place::{Moment, Uptime, Uptimes};

use crate::clock::Clock;

const FILE: &str = "uptimes";
const WRITE_INTERVAL: Duration = Duration::from_secs(2);
/// Only a power cut loses a write that was not synced.
const WRITES_PER_SYNC: u64 = 5;

pub fn read(data: &Path, node: NodeId, clock: &Clock) -> Uptimes {
    let of_kernel = clock.uptime_at_start();
    // Clones of a virtual machine share their boot's id, but not their uptime.
    let own = Uptime { boot: of_kernel.boot.wrapping_add(u64::from(node.0) + 1), ..of_kernel };
    let stored = fs::read(data.join(FILE)).ok().and_then(|bytes| decode(&bytes));
    // Data of format 12 has no such file, and a lone node's places name the kernel's id there.
    Uptimes::new(own, &stored.unwrap_or_else(|| vec![own, of_kernel]), Moment(0))
}

/// The thread ends once this is dropped.
pub struct UptimeWriter {
    latest: Arc<Mutex<Option<Arc<Uptimes>>>>,
}

impl UptimeWriter {
    pub fn start(data: &Path, clock: Clock) -> UptimeWriter {
        let writer = UptimeWriter { latest: Arc::default() };
        let (latest, path) = (Arc::downgrade(&writer.latest), data.join(FILE));
        let run = move || {
            for count in 0u64.. {
                std::thread::sleep(WRITE_INTERVAL);
                let Some(latest) = latest.upgrade() else { return };
                let Some(uptimes) = latest.lock().clone() else { continue };
                let readings = Vec::from_iter(uptimes.readings(clock.now().moment));
                _ = write(&path, &readings, count.is_multiple_of(WRITES_PER_SYNC));
            }
        };
        _ = std::thread::Builder::new().name("uptimes".into()).spawn(run);
        writer
    }

    pub fn update(&self, uptimes: Option<&Arc<Uptimes>>) {
        let mut latest = self.latest.lock();
        if latest.as_ref().map(Arc::as_ptr) != uptimes.map(Arc::as_ptr) {
            *latest = uptimes.cloned();
        }
    }
}

/// It writes in place, which works on a full disk too.
fn write(path: &Path, readings: &[Uptime], syncs: bool) -> io::Result<()> {
    let contents = postcard::to_stdvec(readings).map_err(io::Error::other)?;
    let sealed = postcard::to_stdvec(&(XxHash3_64::oneshot(&contents), &contents));
    let file = File::options().create(true).truncate(false).write(true).open(path)?;
    file.write_all_at(&sealed.map_err(io::Error::other)?, 0)?;
    if syncs { file.sync_data() } else { Ok(()) }
}

fn decode(bytes: &[u8]) -> Option<Vec<Uptime>> {
    let (checksum, contents): (u64, &[u8]) = postcard::from_bytes(bytes).ok()?;
    postcard::from_bytes(contents).ok().filter(|_| XxHash3_64::oneshot(contents) == checksum)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reboot_keeps_the_stored_readings_unless_they_are_damaged() {
        let (data, clock) = (tempfile::tempdir().unwrap(), Clock::start());
        let (path, earlier) = (data.path().join(FILE), Uptime { boot: 7, micros: 1234 });
        let others =
            || Vec::from_iter(read(data.path(), NodeId(0), &clock).readings(Moment(0)).skip(1));
        write(&path, &[earlier; 3], false).unwrap();
        write(&path, &[earlier], true).unwrap();
        assert_eq!(others(), [earlier]);
        File::options().write(true).open(&path).unwrap().write_all_at(&[1; 4], 11).unwrap();
        assert_eq!(others(), [clock.uptime_at_start()]);
    }
}
