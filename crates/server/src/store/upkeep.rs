//! What the store needs apart from flushes and compactions.
//!
//! - Once room is short, the store is *trimmed*: shards that have much garbage, or are loosely compressed, are rewritten.
//! - A *purge* rewrites every file that has garbage. Compactions go by how much has been written, and so would
//!   never give back the space of a large row that a small deletion has freed.
//! - A *reserve* file holds the room for that. Otherwise a disk that others have filled could not be emptied.
//! - A *scrub* reads and checks the files in turn, so that damage is repaired before another replica has some too.

use std::fs::{self, File};
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use rustix::fs::{FallocateFlags, fallocate};

use super::DiskStore;
use super::room::{scarce_below, short_below};
use crate::full_start::RESERVE_FILE;

/// How often to look again whether readers have let go of old files.
const RECHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Half a full file's size is scrubbed in this time. A store that has had no flush for as long is idle.
const SCRUB_INTERVAL: Duration = Duration::from_secs(10);
/// Unless the disk is tight, a purge is followed by a pause of this many times its length.
const PAUSE_PER_PURGE: u32 = 4;
/// A busy store is purged once its states have stayed smaller for this long.
const SHRUNK_FOR: Duration = Duration::from_secs(30);
const RETRY_INTERVAL: Duration = Duration::from_secs(3);
const GARBAGE_BYTES_MIN: u64 = 1 << 20;
/// The last deletions of some work come in the flushes after its purge. If that has left the store smaller than this,
/// each flush is followed by another for this long, which costs next to nothing.
const SMALL_BYTES_MAX: u64 = 2 << 20;
const AFTERMATH: Duration = Duration::from_secs(15);
/// With more free space than this, mere growth is not worth a purge.
const TIGHT_BYTES_MAX: u64 = 1 << 30;

/// The reserve is made only if it leaves this much free, which is more than the log asks for.
const UNRESERVED_BYTES_MIN: u64 = 64 << 20;

/// A flush has ended, or has found no room.
pub struct News {
    /// The size of the node's states.
    pub live_bytes: u64,
    pub has_forgotten: bool,
}

pub struct Upkeep {
    store: DiskStore,
    live_bytes: u64,
    /// The most that was live since the last purge. Of the time before a start, only the store's size tells.
    peak_live_bytes: u64,
    /// The size of the store after the last purge.
    purged_bytes: u64,
    /// Whether something has been freed, which is worth a purge once the store is idle.
    has_garbage: bool,
    shrunk_since: Option<Instant>,
    flushed_at: Instant,
    next_purge: Instant,
    aftermath_until: Instant,
    next_scrub: Instant,
    scrub_round: Range<u64>,
}

impl Upkeep {
    pub fn new(store: DiskStore) -> Upkeep {
        let (now, stored_bytes) = (Instant::now(), store.disk_bytes());
        Upkeep {
            store,
            live_bytes: stored_bytes,
            peak_live_bytes: stored_bytes,
            purged_bytes: 0,
            has_garbage: false,
            shrunk_since: None,
            flushed_at: now,
            next_purge: now,
            aftermath_until: now,
            next_scrub: now + SCRUB_INTERVAL,
            scrub_round: 0..0,
        }
    }

    /// Returns when the channel is closed.
    pub fn run(mut self, news: &Receiver<News>) {
        loop {
            let pause = if self.store.note_change() { RECHECK_INTERVAL } else { SCRUB_INTERVAL };
            match news.recv_timeout(pause) {
                Ok(first) => {
                    [first].into_iter().chain(news.try_iter()).for_each(|it| self.hear(it));
                    if self.needs_purge() {
                        self.purge();
                    }
                    self.trim();
                    self.keep_reserve();
                }
                Err(RecvTimeoutError::Timeout) => {
                    // Reads alone can make a compaction due.
                    while let Ok(true) = self.store.compact() {}
                    let is_idle = self.flushed_at.elapsed() >= SCRUB_INTERVAL;
                    if (is_idle && std::mem::take(&mut self.has_garbage)) || self.needs_room() {
                        self.purge();
                        self.keep_reserve();
                    }
                    self.trim();
                }
                Err(RecvTimeoutError::Disconnected) => return,
            }
            if self.next_scrub <= Instant::now() {
                self.scrub();
            }
        }
    }

    fn hear(&mut self, News { live_bytes, has_forgotten }: News) {
        (self.live_bytes, self.flushed_at) = (live_bytes, Instant::now());
        self.peak_live_bytes = self.peak_live_bytes.max(live_bytes);
        self.has_garbage |= has_forgotten || self.has_shrunk_by(16) || self.is_mostly_garbage();
        self.shrunk_since =
            self.has_shrunk_by(16).then(|| self.shrunk_since.unwrap_or(self.flushed_at));
    }

    fn has_shrunk_by(&self, fraction: u64) -> bool {
        self.peak_live_bytes - self.live_bytes > self.peak_live_bytes / fraction + GARBAGE_BYTES_MIN
    }

    /// The first flush after a start may come before all replicas have been counted, and so show a shrinkage that the next
    /// does not. To purge a large store for that would take a core for minutes.
    fn has_grown_back(&self) -> bool {
        self.has_shrunk_by(16)
            && self.store.live_bytes.load(Relaxed)
                >= self.peak_live_bytes - self.peak_live_bytes / 16
            && self.store.free_bytes() >= TIGHT_BYTES_MAX
    }

    fn is_mostly_garbage(&self) -> bool {
        self.store.disk_bytes() > 3 * self.live_bytes + self.store.compaction_bytes()
    }

    fn needs_purge(&self) -> bool {
        let stays_shrunk = self.shrunk_since.is_some_and(|it| it.elapsed() >= SHRUNK_FOR);
        let is_wasteful = stays_shrunk || self.has_shrunk_by(2) || self.is_mostly_garbage();
        let is_aftermath =
            Instant::now() < self.aftermath_until && self.store.disk_bytes() <= SMALL_BYTES_MAX;
        self.needs_room() || is_aftermath || (is_wasteful && self.next_purge <= Instant::now())
    }

    /// Whether the disk is tight, and a purge may free a good part of what is left.
    fn needs_room(&self) -> bool {
        let (free_bytes, disk_bytes) = (self.store.free_bytes(), self.store.disk_bytes());
        let new_bytes = disk_bytes.saturating_sub(self.purged_bytes + GARBAGE_BYTES_MIN);
        let has_grown = free_bytes < TIGHT_BYTES_MAX && new_bytes > free_bytes / 2;
        let has_shrunk = free_bytes < scarce_below(disk_bytes) && self.has_shrunk_by(16);
        free_bytes < disk_bytes + UNRESERVED_BYTES_MIN && (has_grown || has_shrunk)
    }

    /// The last of the room is left to the log and to purges. Flushes go on making garbage, so it stops in time for a scrub.
    fn trim(&self) {
        let (store, began) = (&self.store, Instant::now());
        let needed_bytes = store.compaction_bytes() + UNRESERVED_BYTES_MIN;
        while (needed_bytes..short_below(store.disk_bytes())).contains(&store.free_bytes())
            && began.elapsed() < SCRUB_INTERVAL
            && let Ok(true) = store.unless_full(store.engine.trim())
        {
            store.note_change();
        }
    }

    fn purge(&mut self) {
        let (store, began) = (&self.store, Instant::now());
        if store.free_bytes() < store.compaction_bytes() {
            let _ = fs::remove_file(store.path.join(RESERVE_FILE));
        }
        // Flushes go on making garbage, so this must end by itself. If one file has no room, the next may free some.
        let (mut had_room, earlier_bytes) = (true, store.disk_bytes());
        let (shards, mut was_held) = (store.engine.snapshot().shard_count(), false);
        for _ in 0..2 * shards {
            if self.has_grown_back() {
                return;
            }
            was_held |= store.engine.has_held_files();
            let purged = store.unless_full(store.engine.purge());
            store.note_change();
            had_room &= purged.is_ok();
            if let Ok(false) = purged {
                break;
            }
        }
        if earlier_bytes > store.disk_bytes() + GARBAGE_BYTES_MIN {
            self.aftermath_until = Instant::now() + AFTERMATH;
        }
        if had_room && was_held {
            // It has left what a reader holds, so it is owed again.
            (self.has_garbage, self.purged_bytes) = (true, store.disk_bytes());
        } else if had_room {
            (self.peak_live_bytes, self.purged_bytes) = (self.live_bytes, store.disk_bytes());
        } else {
            // Each attempt takes the log's last room for a moment.
            std::thread::sleep(RETRY_INTERVAL);
        }
        self.next_purge = Instant::now() + began.elapsed() * PAUSE_PER_PURGE;
    }

    /// If the file system cannot preallocate space, the store does without.
    fn keep_reserve(&self) {
        let (store, path) = (&self.store, self.store.path.join(RESERVE_FILE));
        let wanted_bytes = (store.disk_bytes() / 4).min(store.compaction_bytes()) >> 20 << 20;
        let held_bytes = fs::metadata(&path).map_or(0, |it| it.len());
        let has_room = || store.free_bytes() > wanted_bytes + UNRESERVED_BYTES_MIN;
        let open = || File::options().append(true).create(true).open(&path);
        if wanted_bytes < held_bytes / 2 {
            let _ = open().and_then(|file| file.set_len(wanted_bytes));
        } else if wanted_bytes > held_bytes && has_room() {
            let _ = open().map(|file| fallocate(file, FallocateFlags::empty(), 0, wanted_bytes));
        }
    }

    fn scrub(&mut self) {
        if let Err(error) = self.store.engine.check_manifest() {
            self.store.failure.handle_failed_scrub(error);
        }
        let (snapshot, mut bytes) = (self.store.engine.snapshot(), 0);
        while bytes < self.store.file_bytes.min(snapshot.disk_bytes()).div_ceil(2) {
            match snapshot.scrub_next(&mut self.scrub_round) {
                Ok(file_bytes) => bytes += file_bytes,
                Err(error) => {
                    self.store.failure.handle_failed_scrub(error);
                    break;
                }
            }
        }
        self.next_scrub = Instant::now() + SCRUB_INTERVAL;
    }
}

#[cfg(test)]
mod tests {
    use waypoint_node::Store;

    use super::super::tests::{open, space};
    use super::*;

    #[test]
    fn a_purge_ends_once_a_later_flush_shows_that_nothing_has_shrunk() {
        const BYTES: usize = 4 << 20;
        let root = tempfile::tempdir().unwrap();
        let mut store = open(&root);
        for _ in 0..2 {
            store.write(&[], &mut |set| set(space(1, 1), b"k", Some(&vec![0; BYTES]))).unwrap();
        }
        let (mut upkeep, stored_bytes) = (Upkeep::new(store.clone()), store.disk_bytes());
        upkeep.hear(News { live_bytes: 0, has_forgotten: false });
        assert!(upkeep.needs_purge());
        store.live_bytes.store(stored_bytes, Relaxed);
        upkeep.purge();
        assert!(store.disk_bytes() == stored_bytes || store.free_bytes() < TIGHT_BYTES_MAX);
        store.live_bytes.store(0, Relaxed);
        upkeep.purge();
        assert!(store.disk_bytes() < stored_bytes);
    }

    #[test]
    fn a_busy_store_is_purged_once_it_has_stayed_smaller() {
        let root = tempfile::tempdir().unwrap();
        let mut upkeep = Upkeep::new(open(&root));
        let mut is_due_after = |megabytes: u64, time: Duration| {
            upkeep.hear(News { live_bytes: megabytes << 20, has_forgotten: false });
            upkeep.shrunk_since.iter_mut().for_each(|it| *it -= time);
            upkeep.needs_purge()
        };
        let half = SHRUNK_FOR / 2;
        let flushes = [(100, half), (70, half), (100, half), (70, half), (70, half)];
        let verdicts = flushes.map(|(megabytes, time)| is_due_after(megabytes, time));
        assert_eq!(verdicts, [false, false, false, false, true]);
    }
}
