//! Keeps a node's watermark (see [`Watermark`]) in the file `NODE.started` of the cluster's directory. If the
//! node cannot write there, it keeps it beside its data directory instead.
//!
//! The log's thread writes the file when the log falls quiet, and marks it as inexact before it reports the
//! next sync. The file is synced only when it is lowered, so an ordinary commit never waits for a second disk.
//! After a reboot it may therefore be behind or torn, but never ahead. It then counts as inexact, and still shows
//! that the node has run.
//!
//! A watermark says nothing if it was restored together with the data. That matters to a cluster's only node,
//! which has no peer to ask. The file system gives such a restore away, because no program can set the time at
//! which a file was made or last changed. So the watermark holds the times of its own making and writing, and the file
//! `origin` in the data directory holds the time of its own making. It also holds its path, because a restore puts
//! files back where they were. Files that are somewhere else have been moved, which loses nothing.

use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use twox_hash::XxHash3_64;
use waypoint_config::Cluster;
use waypoint_node::{Watermark, Write};

/// A log that is never quiet updates the file this often.
const REFRESH_INTERVAL: Duration = Duration::from_millis(10);
/// How far the file's time of change may be from the one in it, when the node itself wrote it.
const WRITING_MILLIS_MAX: u64 = 250;

/// The cluster, the boot, when the file was made, the time of writing in milliseconds, and the watermark.
type Contents = (String, Option<String>, Option<SystemTime>, i64, Watermark);
/// When the file `origin` was made, and its path.
type Origin = (SystemTime, Vec<u8>);

/// Names one process of a node. It follows the watermark's checksum, for `bookmark.rs`.
#[derive(Clone, Copy)]
pub struct RunId(pub u64);

/// The watermark's path, for as long as it is being written.
pub type Writing = Arc<Mutex<Option<PathBuf>>>;

pub struct WatermarkFile {
    pub writing: Writing,
    pub run: RunId,
    origin_path: PathBuf,
    usual_path: PathBuf,
    spare_path: PathBuf,
    cluster: String,
    boot: Option<String>,
    file: Option<File>,
    watermark: Watermark,
    /// The watermark of the log as it was opened, until the first sync makes it the current one.
    opened: Option<Watermark>,
    written_at: Instant,
    has_failed: bool,
}

impl WatermarkFile {
    pub fn new(cluster: &Cluster, node: &str, data: &Path) -> WatermarkFile {
        let data = std::path::absolute(data).unwrap_or_else(|_| data.to_owned());
        WatermarkFile {
            writing: Writing::default(),
            run: RunId(RandomState::new().hash_one(node)),
            origin_path: data.join("origin"),
            usual_path: cluster.dir().join(format!("{node}.started")),
            spare_path: data.with_file_name(format!("{node}.{}.started", cluster.id())),
            cluster: cluster.id().to_string(),
            boot: crate::clock::boot_id(),
            file: None,
            watermark: Watermark::default(),
            opened: None,
            written_at: Instant::now(),
            has_failed: false,
        }
    }

    /// The spare file exists only while it is the newer of the two.
    pub fn path(&self) -> &Path {
        if self.spare_path.exists() { &self.spare_path } else { &self.usual_path }
    }

    /// Returns `None` if the node has never run with this directory.
    pub fn read(&self) -> Option<Watermark> {
        let watermark = self.read_file();
        let is_alone = watermark.as_ref().is_none_or(|it| !it.has_peers);
        match is_alone && self.is_data_a_copy() && !self.is_as_the_node_left_it() {
            true => Some(watermark.unwrap_or_default().into_copy()),
            false => watermark,
        }
    }

    /// Whether the node has run, and its machine has been started again or its data has been moved since. A
    /// restore of whole disks, or to another directory, leaves no other trace.
    pub fn may_be_restored(&self) -> bool {
        let is_of_this_boot = self.contents().is_some_and(|(_, boot, ..)| boot == self.boot);
        let has_moved = self.origins().is_some_and(|(noted, found)| noted != found);
        self.origin_path.exists() && (!is_of_this_boot || has_moved)
    }

    /// The process that last wrote the file, if that was since the machine booted.
    pub fn last_run(&self) -> Option<RunId> {
        let bytes = fs::read(self.path()).ok()?;
        let ((_, boot, ..), rest) = decode(&bytes)?;
        let run = RunId(u64::from_le_bytes(*rest.first_chunk()?));
        (boot.is_some() && boot == self.boot).then_some(run)
    }

    fn contents(&self) -> Option<Contents> {
        Some(decode(&fs::read(self.path()).ok()?)?.0)
    }

    fn is_as_the_node_left_it(&self) -> bool {
        let Some((_, _, made_at, written_at, _)) = self.contents() else { return false };
        fs::metadata(self.path()).is_ok_and(|file| {
            let changed_at = file.ctime() * 1000 + file.ctime_nsec() / 1_000_000;
            file.created().ok() == made_at && changed_at.abs_diff(written_at) <= WRITING_MILLIS_MAX
        })
    }

    fn is_data_a_copy(&self) -> bool {
        self.origins().is_some_and(|(noted, found)| noted.0 != found.0 && noted.1 == found.1)
    }

    /// What the file `origin` holds, and what it would hold if it had been written where it is.
    fn origins(&self) -> Option<(Origin, Origin)> {
        let noted = postcard::from_bytes(&fs::read(&self.origin_path).ok()?).ok()?;
        Some((noted, self.true_origin().ok()?))
    }

    fn true_origin(&self) -> io::Result<Origin> {
        let path = fs::canonicalize(&self.origin_path)?;
        Ok((fs::metadata(&path)?.created()?, path.into_os_string().into_encoded_bytes()))
    }

    /// Makes a new file, so that even a restore which overwrites files in place is noticed. A failure only
    /// leaves the node unable to tell.
    fn renew_origin(&self) -> io::Result<()> {
        let _ = fs::remove_file(&self.origin_path);
        let file = File::create(&self.origin_path)?;
        let origin = postcard::to_stdvec(&self.true_origin()?);
        file.write_all_at(&origin.map_err(io::Error::other)?, 0)
    }

    fn read_file(&self) -> Option<Watermark> {
        let bytes = match fs::read(self.path()) {
            Err(error) if error.kind() == ErrorKind::NotFound => return None,
            read => read.unwrap_or_default(),
        };
        let Some(((cluster, boot, _, _, mut watermark), _)) = decode(&bytes) else {
            return Some(Watermark::default());
        };
        watermark.is_exact &= boot.is_some() && boot == self.boot;
        if File::options().write(true).open(self.path()).is_err() {
            watermark = watermark.without_logs();
        }
        (cluster == self.cluster).then_some(watermark)
    }

    /// Sets the watermark of the log as it was opened. The one that was found may show a loss that the node
    /// has yet to store, so it stays in the file until the first sync.
    pub fn begin(&mut self, found: Option<Watermark>, opened: Watermark) {
        (self.watermark, self.opened) = (found.unwrap_or_default(), Some(opened));
    }

    /// Call this before writes go to the log.
    pub fn lower<'a>(&mut self, writes: impl Iterator<Item = &'a Write>) {
        if writes.filter(|write| self.watermark.lower(write)).count() > 0 {
            self.write(false, true);
        }
    }

    /// Call this after writes have been synced, and before the node is told so.
    pub fn note<'a>(&mut self, writes: impl Iterator<Item = &'a Write>) {
        let is_first = self.opened.take().map(|opened| self.watermark = opened).is_some();
        let was_alone = !self.watermark.has_peers;
        let has_changed = writes.filter(|write| self.watermark.note(write)).count() > 0;
        if is_first || (was_alone && self.watermark.has_peers) {
            let _ = self.renew_origin();
        }
        // A node without peers has nothing else that could show it a loss.
        let is_due = self.watermark.is_exact
            || !self.watermark.has_peers
            || self.written_at.elapsed() >= REFRESH_INTERVAL;
        if is_first || (has_changed && is_due) {
            self.write(false, is_first);
        }
    }

    pub fn is_behind(&self) -> bool {
        self.file.is_some() && self.opened.is_none() && !self.watermark.is_exact
    }

    /// Call this when the log is quiet, or is being closed.
    pub fn catch_up(&mut self) {
        if self.is_behind() {
            self.write(true, false);
        }
    }

    fn write(&mut self, is_exact: bool, must_sync: bool) {
        (self.watermark.is_exact, self.written_at) = (is_exact, Instant::now());
        *self.writing.lock() = (!self.has_failed).then(|| self.usual_path.clone());
        let written = self.try_write(must_sync);
        *self.writing.lock() = None;
        let Err(error) = written else { return };
        // An earlier watermark must not pass for a current one.
        let _ = self.file.as_ref().map(|file| file.set_len(0).and_then(|()| file.sync_data()));
        self.warn(&error);
    }

    fn warn(&mut self, error: &io::Error) {
        if !std::mem::replace(&mut self.has_failed, true) {
            tracing::warn!(
                event = "watermark_unwritten",
                "cannot write {}: {error}. Until it can, this node may take a disk that has been \
                 replaced, or is not mounted, for a new one. Let it write there",
                self.usual_path.display()
            );
        }
    }

    fn encode(&self, file: &File) -> Vec<u8> {
        let made_at = file.metadata().and_then(|file| file.created()).ok();
        let now = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |it| it.as_millis() as i64);
        let contents = (&self.cluster, &self.boot, made_at, now, &self.watermark);
        let mut bytes = postcard::to_stdvec(&contents).expect("writing to a vector cannot fail");
        bytes.extend(XxHash3_64::oneshot(&bytes).to_le_bytes());
        bytes.extend(self.run.0.to_le_bytes());
        bytes
    }

    fn try_write(&mut self, must_sync: bool) -> io::Result<()> {
        let Some(file) = &self.file else { return self.open() };
        file.write_all_at(&self.encode(file), 0)?;
        // A write that was held up would look like somebody else's.
        let is_late = self.written_at.elapsed() > Duration::from_millis(WRITING_MILLIS_MAX / 2);
        if is_late && !self.watermark.has_peers {
            file.write_all_at(&self.encode(file), 0)?;
        }
        if must_sync { file.sync_data() } else { Ok(()) }
    }

    fn open(&mut self) -> io::Result<()> {
        match self.write_durably(&self.usual_path) {
            Ok(file) => {
                self.file = Some(file);
                fs::remove_file(&self.spare_path).map_or(Ok(()), |()| sync_parent(&self.spare_path))
            }
            Err(error) => {
                self.warn(&error);
                self.write_durably(&self.spare_path).map(|file| self.file = Some(file))
            }
        }
    }

    fn write_durably(&self, path: &Path) -> io::Result<File> {
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        file.write_all_at(&self.encode(&file), 0)?;
        file.sync_all()?;
        sync_parent(path).map(|()| file)
    }
}

fn sync_parent(path: &Path) -> io::Result<()> {
    std::path::absolute(path)?.parent().map_or(Ok(()), |parent| File::open(parent)?.sync_all())
}

/// Also returns what follows the checksum. The file is overwritten in place, so that may be of any length.
fn decode(bytes: &[u8]) -> Option<(Contents, &[u8])> {
    let (contents, rest) = postcard::take_from_bytes(bytes).ok()?;
    let checksum = XxHash3_64::oneshot(&bytes[..bytes.len() - rest.len()]);
    Some((contents, rest.strip_prefix(&checksum.to_le_bytes())?))
}

#[cfg(test)]
mod tests {
    use waypoint_config::InitOptions;
    use waypoint_node::{BlobKey, Entry, GroupId, Stored};

    use super::*;

    struct Machine {
        cluster: Cluster,
        stored: Stored,
        root: tempfile::TempDir,
    }

    impl Machine {
        fn new() -> Machine {
            let root = tempfile::tempdir().unwrap();
            let cluster = Cluster::init(&root.path().join("c"), &InitOptions::new(1, 1)).unwrap();
            let mut stored = Stored::default();
            stored.apply(Write::PutBlob { key: BlobKey::Map, data: cluster.map().encode() });
            Machine { cluster, stored, root }
        }

        fn start(&self) -> WatermarkFile {
            let mut file = WatermarkFile::new(&self.cluster, "n0", &self.root.path().join("data"));
            file.begin(file.read(), Watermark::of(&self.stored));
            file
        }

        /// Starts the node and stores the write. It is cut off before or after it has noted the sync.
        fn run(&mut self, write: Write, is_noted: bool) {
            let mut file = self.start();
            file.lower([&write].into_iter());
            self.stored.apply(write.clone());
            if is_noted {
                file.note([&write].into_iter());
            }
        }

        fn finds_a_loss(&self) -> bool {
            self.start().read().is_some_and(|watermark| watermark.is_ahead_of(&self.stored))
        }
    }

    fn entry_of(term: u64) -> Write {
        let entries = vec![Entry { index: 1, term, ..Entry::default() }];
        Write::Entries { group: GroupId(0), entries }
    }

    #[test]
    fn a_crash_just_after_a_log_is_dropped_or_shortened_looks_like_no_loss() {
        for write in [Write::DropGroup { group: GroupId(0) }, entry_of(2)] {
            let mut machine = Machine::new();
            machine.run(entry_of(3), true);
            machine.run(write, false);
            assert!(!machine.finds_a_loss());
        }
    }

    #[test]
    fn an_emptied_disk_that_gets_no_replica_shows_its_loss_only_once() {
        let mut machine = Machine::new();
        machine.run(entry_of(1), true);
        machine.stored.groups.clear();
        assert!(machine.finds_a_loss());
        machine.run(Write::PutBlob { key: BlobKey::DiskId, data: "new".into() }, true);
        assert!(!machine.finds_a_loss());
    }

    #[test]
    fn the_only_node_notices_the_loss_of_its_very_last_write() {
        let mut machine = Machine::new();
        let mut file = machine.start();
        machine.stored.apply(entry_of(1));
        [1, 2].into_iter().for_each(|term| file.note([&entry_of(term)].into_iter()));
        assert!(machine.finds_a_loss());
    }

    #[test]
    fn only_a_watermark_that_was_put_back_together_with_the_data_counts_as_a_copy() {
        let mut machine = Machine::new();
        let origin = machine.root.path().join("data/origin");
        fs::create_dir(origin.parent().unwrap()).unwrap();
        machine.run(entry_of(1), true);
        let (file, sound) = (machine.start(), fs::read(&origin).unwrap());
        if sound.is_empty() {
            return; // This file system does not say when a file was made.
        }
        std::thread::sleep(Duration::from_millis(2 * WRITING_MILLIS_MAX));
        fs::write(file.path(), fs::read(file.path()).unwrap()).unwrap();
        assert!(!file.read().unwrap().is_copy);
        fs::remove_file(&origin).and_then(|()| fs::write(&origin, sound)).unwrap();
        assert!(file.read().unwrap().is_copy);

        let elsewhere = machine.root.path().join("elsewhere");
        fs::rename(origin.parent().unwrap(), &elsewhere).unwrap();
        let moved = WatermarkFile::new(&machine.cluster, "n0", &elsewhere);
        assert!(!moved.read().unwrap().is_copy && moved.may_be_restored());
    }

    /// The copy's time of change is then as close to the time of writing as the original's.
    #[test]
    fn a_copy_that_was_made_just_after_a_write_counts_as_a_copy() {
        let mut machine = Machine::new();
        let origin = machine.root.path().join("data/origin");
        fs::create_dir(origin.parent().unwrap()).unwrap();
        machine.run(entry_of(1), true);
        if fs::read(&origin).unwrap().is_empty() {
            return; // This file system does not say when a file was made.
        }
        let file = machine.start();
        for path in [&*origin, file.path()] {
            let made_at = || fs::metadata(path).and_then(|file| file.created()).unwrap();
            let (first, bytes) = (made_at(), fs::read(path).unwrap());
            // The file system's clock is coarse.
            while made_at() == first {
                fs::remove_file(path).and_then(|()| fs::write(path, &bytes)).unwrap();
            }
        }
        assert!(file.read().unwrap().is_copy);
    }

    #[test]
    fn a_node_that_cannot_write_the_directory_of_its_cluster_still_notices_an_emptied_disk() {
        let mut machine = Machine::new();
        // Unlike a lack of permission, this stops root too.
        let path = machine.cluster.dir().join("n0.started");
        std::os::unix::fs::symlink("missing/file", &path).unwrap();
        machine.run(entry_of(1), true);
        assert!(!machine.finds_a_loss());
        machine.stored.groups.clear();
        assert!(machine.finds_a_loss());

        fs::remove_file(&path).unwrap();
        machine.run(entry_of(1), true);
        assert_eq!(machine.start().path(), path);
    }
}
