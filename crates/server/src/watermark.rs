//! Keeps a node's watermark (see [`Watermark`]) in the file `NODE.started` of the cluster's directory. If the
//! node cannot write there, or that file system hangs, it keeps it in a *spare* file beside its data directory meanwhile.
//!
//! The log's thread writes the file when the log falls quiet, and marks it as inexact before it reports the
//! next sync. The file is synced only when it is lowered or notes a new map, so an ordinary commit never waits for a second disk.
//! After a reboot it may therefore be behind or torn, but never ahead. It then counts as inexact, and still shows
//! that the node has run. The exception is a node with a place's only copy, which has nothing else that could show
//! it a loss. If the file is on another disk, it syncs that for every commit.
//!
//! A watermark says nothing if it was restored together with the data. Such a disk counts as one that has lost
//! data, so a group halts if most of its disks are copies. The file system gives such a restore away, because no program can set the time at
//! which a file was made or last changed. So the watermark holds the times of its own making and writing, and the file
//! `origin` in the data directory holds the time of its own making. It also holds its path, because a restore puts
//! files back where they were. Files that are somewhere else have been moved, which loses nothing.
//!
//! `origin` is made anew as the log moves on, so an earlier one does not fit even if it is written over the original. A clean stop
//! *seals* it. A copy of sealed files is all that the node had, unless the node has run again, and only its bookmark or its
//! peers can show that (`node/src/halt.rs`).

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
use waypoint_node::{MapMark, Watermark, Write};

use crate::damage::CurrentCopies;
use crate::data_directory::Copies;
use crate::side_thread::SideThread;

/// Unlike `/run`, every user may write here. Its files last until a reboot.
pub const SHARED_MEMORY: &str = "/dev/shm";
/// How long a commit waits for the cluster's directory, if that is on another file system than the data.
const PATIENCE: Duration = Duration::from_millis(500);
/// The usual file is tried again this long after a failure.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// A log that is never quiet updates the file this often.
const REFRESH_INTERVAL: Duration = Duration::from_millis(10);
/// How far the file's time of change may be from the one in it, when the node itself wrote it.
const WRITING_MILLIS_MAX: u64 = 250;
/// A log that is never quiet renews the file `origin` this often.
const ORIGIN_INTERVAL: Duration = Duration::from_secs(1);
const NEVER_RETRACTED: u64 = 0;

/// The cluster, the boot, when the file was made, the time of writing in milliseconds, and the watermark.
type Contents = (String, Option<String>, Option<SystemTime>, i64, Watermark);
/// When the file `origin` was made, and its path. The run that has sealed it follows, if any.
type Origin = (SystemTime, Vec<u8>);

/// Names one process of a node. It follows the watermark's checksum, for `bookmark.rs`.
#[derive(Clone, Copy)]
pub struct RunId(pub u64);

impl RunId {
    /// While this file exists, no watermark of the run is exact. A hung file cannot be marked itself, and the
    /// spare one may be lost together with the data.
    fn retraction(self) -> PathBuf {
        Path::new(SHARED_MEMORY).join(format!("waypoint-{:016x}.inexact", self.0))
    }
}

/// Tells this mount of the shared memory from that of an earlier container, which took its retractions with it.
fn shared_memory_id() -> u64 {
    let mount = fs::metadata(SHARED_MEMORY).ok().map(|it| (it.dev(), it.created().ok()));
    XxHash3_64::oneshot(&postcard::to_stdvec(&mount).unwrap_or_default())
}

pub struct WatermarkFile {
    pub run: RunId,
    /// Until the host sets this, the node counts as having the only copy.
    pub copies: CurrentCopies,
    origin_path: PathBuf,
    origin_renewed_at: Instant,
    usual_path: PathBuf,
    usual: Arc<Mutex<Sink>>,
    /// Writes the usual file, unless the log would hang together with that anyway.
    side_thread: Option<SideThread<(Watermark, Need)>>,
    spare: Sink,
    may_have_spare: bool,
    watermark: Watermark,
    /// The watermark of the log as it was opened, until the first sync makes it the current one.
    opened: Option<Watermark>,
    written_at: Instant,
    /// When the usual file was last tried, if that failed.
    failed_at: Option<Instant>,
}

/// One of the two files.
struct Sink {
    path: PathBuf,
    file: Option<File>,
    cluster: String,
    boot: Option<String>,
    run: RunId,
    /// The [`shared_memory_id`] of where a retraction would be, or [`NEVER_RETRACTED`]. It follows the run.
    retracted_in: u64,
}

/// What must have become of a write before the log's thread goes on.
#[derive(Clone, Copy, PartialEq)]
enum Need {
    Nothing,
    Written,
    Synced,
}

impl WatermarkFile {
    pub fn new(cluster: &Cluster, node: &str, data: &Path) -> WatermarkFile {
        let data = std::path::absolute(data).unwrap_or_else(|_| data.to_owned());
        let run = RunId(RandomState::new().hash_one(node));
        let sink = |path| {
            let (cluster, boot) = (cluster.id().to_string(), crate::clock::boot_id());
            Sink { path, file: None, cluster, boot, run, retracted_in: NEVER_RETRACTED }
        };
        let usual_path = cluster.dir().join(format!("{node}.started"));
        let mut file = WatermarkFile {
            run,
            copies: Copies::OnlyHere.into(),
            origin_path: data.join("origin"),
            origin_renewed_at: Instant::now(),
            usual: Arc::new(sink(usual_path.clone()).into()),
            usual_path,
            side_thread: None,
            spare: sink(data.with_file_name(format!("{node}.{}.started", cluster.id()))),
            may_have_spare: true,
            watermark: Watermark::default(),
            opened: None,
            written_at: Instant::now(),
            failed_at: None,
        };
        let device = |path: &Path| fs::metadata(path).map(|it| it.dev()).ok();
        if device(&data).is_some_and(|it| Some(it) != device(cluster.dir())) {
            file.start_side_thread();
        }
        file
    }

    /// If there is no thread to be had, the log's thread does the writing.
    fn start_side_thread(&mut self) {
        let usual = self.usual.clone();
        usual.lock().retracted_in = shared_memory_id();
        let write = move |(watermark, need)| usual.lock().write(&watermark, need);
        self.side_thread = SideThread::start("watermark", write).ok();
    }

    /// The spare file exists only while it is the newer of the two.
    pub fn path(&self) -> &Path {
        if self.spare.path.exists() { &self.spare.path } else { &self.usual_path }
    }

    /// Returns `None` if the node has never run with this directory.
    pub fn read(&self) -> Option<Watermark> {
        let watermark = self.read_file();
        match self.is_data_a_copy() && !self.is_as_the_node_left_it() {
            true => Some(watermark.unwrap_or_default().into_copy()),
            false => watermark,
        }
    }

    /// See [`Watermark::is_latest`]. A run that has had to use the spare file may have lost that with its data.
    pub fn is_latest(&self) -> bool {
        self.is_as_the_node_left_it() && self.is_unretracted()
    }

    fn is_unretracted(&self) -> bool {
        let bytes = fs::read(self.path()).unwrap_or_default();
        let rest = decode(&bytes).and_then(|(_, rest)| rest.get(size_of::<RunId>()..));
        let retracted_in = rest.and_then(<[u8]>::first_chunk).map(|it| u64::from_le_bytes(*it));
        self.last_run().is_some_and(|run| !run.retraction().exists())
            && retracted_in.is_some_and(|it| [NEVER_RETRACTED, shared_memory_id()].contains(&it))
    }

    /// Whether the node has run, and its machine has been started again or its data has been moved since. A
    /// restore of whole disks, or to another directory, leaves no other trace.
    pub fn may_be_restored(&self) -> bool {
        let is_of_this_boot = self.contents().is_some_and(|(_, boot, ..)| boot == self.spare.boot);
        let has_moved = self.origins().is_some_and(|(noted, found)| noted != found);
        self.origin_path.exists() && (!is_of_this_boot || has_moved)
    }

    /// The process that last wrote the file, if that was since the machine booted.
    pub fn last_run(&self) -> Option<RunId> {
        let (boot, run) = self.writer()?;
        (boot.is_some() && boot == self.spare.boot).then_some(run)
    }

    fn writer(&self) -> Option<(Option<String>, RunId)> {
        let bytes = fs::read(self.path()).ok()?;
        let ((_, boot, ..), rest) = decode(&bytes)?;
        Some((boot, RunId(u64::from_le_bytes(*rest.first_chunk()?))))
    }

    /// Whether the data is as a clean stop left it, and the watermark knows of no other run.
    pub fn is_sealed(&self) -> bool {
        let bytes = fs::read(&self.origin_path).unwrap_or_default();
        postcard::from_bytes::<(Origin, Option<u64>)>(&bytes).is_ok_and(|(_, seal)| {
            seal.is_some_and(|seal| self.writer().is_none_or(|(_, run)| run.0 == seal))
        })
    }

    fn contents(&self) -> Option<Contents> {
        Some(decode(&fs::read(self.path()).ok()?)?.0)
    }

    fn is_as_the_node_left_it(&self) -> bool {
        let Some((_, _, made_at, written_at, _)) = self.contents() else { return false };
        fs::metadata(self.path()).is_ok_and(|file| {
            let changed_at = file.ctime() * 1000 + file.ctime_nsec() / 1_000_000;
            // A write sets both times alike.
            let is_backdated =
                (file.mtime(), file.mtime_nsec()) != (file.ctime(), file.ctime_nsec());
            !is_backdated
                && file.created().ok() == made_at
                && changed_at.abs_diff(written_at) <= WRITING_MILLIS_MAX
        })
    }

    fn is_data_a_copy(&self) -> bool {
        self.origins().is_some_and(|(noted, found)| noted.0 != found.0 && noted.1 == found.1)
    }

    /// What the file `origin` holds, and what it would hold if it had been written where it is.
    fn origins(&self) -> Option<(Origin, Origin)> {
        let noted = postcard::from_bytes(&fs::read(&self.origin_path).ok()?).ok()?;
        Some((noted, self.true_origin(&self.origin_path).ok()?))
    }

    fn true_origin(&self, file: &Path) -> io::Result<Origin> {
        let path = fs::canonicalize(file)?.with_extension("");
        Ok((fs::metadata(file)?.created()?, path.into_os_string().into_encoded_bytes()))
    }

    /// A failure only leaves the node unable to tell what has become of its files.
    fn renew_origin(&mut self, seal: Option<RunId>) -> io::Result<()> {
        self.origin_renewed_at = Instant::now();
        let draft = self.origin_path.with_extension("new");
        let file = File::create(&draft)?;
        let origin = postcard::to_stdvec(&(self.true_origin(&draft)?, seal.map(|run| run.0)));
        file.write_all_at(&origin.map_err(io::Error::other)?, 0)?;
        fs::rename(draft, &self.origin_path)
    }

    /// Call this when the log takes no more writes. Files that no sync has vouched for stay as they were found.
    pub fn seal(&mut self) {
        if self.opened.is_none() {
            let _ = self.renew_origin(Some(self.run));
        }
    }

    fn read_file(&self) -> Option<Watermark> {
        let bytes = match fs::read(self.path()) {
            Err(error) if error.kind() == ErrorKind::NotFound => return None,
            read => read.unwrap_or_default(),
        };
        let Some(((cluster, .., mut watermark), rest)) = decode(&bytes) else {
            return Some(Watermark::default());
        };
        watermark.is_exact &= self.is_unretracted();
        watermark = watermark.with_map(furthest_map_in(&bytes, rest).unwrap_or_default());
        if File::options().write(true).open(self.path()).is_err() {
            watermark = watermark.without_logs();
        }
        (cluster == self.spare.cluster).then_some(watermark)
    }

    /// Sets the watermark of the log as it was opened. The one that was found may show a loss that the node
    /// has yet to store, so it stays in the file until the first sync.
    pub fn begin(&mut self, found: Option<Watermark>, opened: Watermark) {
        (self.watermark, self.opened) = (found.unwrap_or_default(), Some(opened));
    }

    /// Call this before writes go to the log.
    pub fn lower<'a>(&mut self, writes: impl Iterator<Item = &'a Write>) {
        if writes.filter(|write| self.watermark.lower(write)).count() > 0 {
            self.write(false, Need::Synced);
        }
    }

    /// Call this after writes have been synced, and before the node is told so.
    pub fn note<'a>(&mut self, writes: impl Iterator<Item = &'a Write>) {
        let is_first = self.opened.take().map(|opened| self.watermark = opened).is_some();
        let (was_alone, earlier_map) =
            (!self.watermark.has_peers, self.watermark.furthest_map.clone());
        let has_changed = writes.filter(|write| self.watermark.note(write)).count() > 0;
        if self.watermark.is_exact {
            // The first commit after a quiet time does not wait for a new file.
            self.origin_renewed_at = Instant::now();
        }
        let is_due = has_changed && self.origin_renewed_at.elapsed() >= ORIGIN_INTERVAL;
        if is_first || is_due || (was_alone && self.watermark.has_peers) {
            let _ = self.renew_origin(None);
        }
        let is_alone = !self.copies.are_elsewhere();
        let has_new_map = self.watermark.furthest_map != earlier_map;
        if is_first || has_new_map || (has_changed && is_alone && self.side_thread.is_some()) {
            self.write(false, Need::Synced);
        } else if has_changed && (self.watermark.is_exact || is_alone) {
            self.write(false, Need::Written);
        } else if has_changed && self.written_at.elapsed() >= REFRESH_INTERVAL {
            self.write(false, Need::Nothing);
        }
    }

    pub fn is_behind(&self) -> bool {
        self.opened.is_none() && !self.watermark.is_exact
    }

    /// Call this when the log is quiet, or is being closed.
    pub fn catch_up(&mut self) {
        if self.is_behind() {
            self.write(true, Need::Written);
            let _ = self.renew_origin(None);
        }
    }

    fn write(&mut self, is_exact: bool, need: Need) {
        (self.watermark.is_exact, self.written_at) = (is_exact, Instant::now());
        if self.failed_at.is_none_or(|at| at.elapsed() >= RETRY_INTERVAL) {
            let written = self.write_usual(if self.may_have_spare { Need::Synced } else { need });
            let Err(error) = written.and_then(|()| self.drop_spare()) else { return };
            if self.failed_at.replace(Instant::now()).is_none() {
                tracing::warn!(
                    event = "watermark_unwritten",
                    "cannot write {}: {error}. Until it can, this node may take a disk that has \
                     been replaced, or is not mounted, for a new one. Let it write there",
                    self.usual_path.display()
                );
            }
        }
        self.may_have_spare = true;
        let _ = self.spare.write(&self.watermark, need);
    }

    fn write_usual(&mut self, need: Need) -> io::Result<()> {
        let Some(thread) = &mut self.side_thread else {
            return self.usual.lock().write(&self.watermark, need);
        };
        let hung = || Err(io::Error::other("its file system does not respond"));
        match (thread.wait(Duration::ZERO), need) {
            (None, _) if self.failed_at.is_some() => return hung(),
            (None, Need::Nothing) => return Ok(()),
            (earlier, _) => earlier.unwrap_or(Ok(()))?,
        }
        thread.send((self.watermark.clone(), need));
        if need == Need::Nothing {
            return Ok(());
        }
        loop {
            if let Some(written) = thread.wait(PATIENCE) {
                return written;
            }
            let retraction = self.run.retraction();
            if File::create_new(&retraction).is_ok() || retraction.exists() {
                return hung();
            }
        }
    }

    /// Call this when the usual file is current.
    fn drop_spare(&mut self) -> io::Result<()> {
        if !std::mem::take(&mut self.may_have_spare) {
            return Ok(());
        }
        (self.spare.file, self.failed_at) = (None, None);
        let removed = fs::remove_file(&self.spare.path);
        let _ = fs::remove_file(self.run.retraction());
        removed.map_or(Ok(()), |()| sync_parent(&self.spare.path))
    }
}

impl Sink {
    fn write(&mut self, watermark: &Watermark, need: Need) -> io::Result<()> {
        let Some(file) = &self.file else { return self.open(watermark) };
        // An earlier watermark must not pass for a current one.
        let erase = |_: &io::Error| _ = file.set_len(0).and_then(|()| file.sync_data());
        self.overwrite(file, watermark, need).inspect_err(erase)
    }

    fn open(&mut self, watermark: &Watermark) -> io::Result<()> {
        let file = File::options().write(true).create(true).truncate(false).open(&self.path)?;
        file.write_all_at(&self.encode(&file, watermark), 0)?;
        file.sync_all()?;
        sync_parent(&self.path).map(|()| self.file = Some(file))
    }

    fn overwrite(&self, file: &File, watermark: &Watermark, need: Need) -> io::Result<()> {
        let began = Instant::now();
        file.write_all_at(&self.encode(file, watermark), 0)?;
        // A write that was held up would look like somebody else's.
        if began.elapsed() > Duration::from_millis(WRITING_MILLIS_MAX / 2) {
            file.write_all_at(&self.encode(file, watermark), 0)?;
        }
        if need == Need::Synced { file.sync_data() } else { Ok(()) }
    }

    fn encode(&self, file: &File, watermark: &Watermark) -> Vec<u8> {
        let made_at = file.metadata().and_then(|file| file.created()).ok();
        let now = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |it| it.as_millis() as i64);
        let contents = (&self.cluster, &self.boot, made_at, now, watermark);
        let mut bytes = postcard::to_stdvec(&contents).expect("writing to a vector cannot fail");
        bytes.extend(XxHash3_64::oneshot(&bytes).to_le_bytes());
        bytes.extend(self.run.0.to_le_bytes());
        bytes.extend(self.retracted_in.to_le_bytes());
        bytes = postcard::to_extend(&watermark.furthest_map, bytes).expect("nor can this");
        bytes.extend(XxHash3_64::oneshot(&bytes).to_le_bytes());
        bytes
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

/// It follows the run and the retraction. Its checksum covers the whole file, because release 0.4 writes over only
/// what comes before it.
fn furthest_map_in(bytes: &[u8], rest: &[u8]) -> Option<MapMark> {
    let (mark, rest) = postcard::take_from_bytes(rest.get(2 * size_of::<u64>()..)?).ok()?;
    let checksum = XxHash3_64::oneshot(&bytes[..bytes.len() - rest.len()]);
    rest.starts_with(&checksum.to_le_bytes()).then_some(mark)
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
    fn a_removal_is_remembered_however_often_an_old_disk_starts() {
        let mut machine = Machine::new();
        let old = machine.stored.clone();
        machine.run(Write::PutBlob { key: BlobKey::Removed, data: vec![1, 2].into() }, true);
        for _ in 0..2 {
            machine.stored = Stored { watermark: machine.start().read(), ..old.clone() };
            machine.run(entry_of(1), true);
            let furthest = machine.start().read().unwrap().furthest_map;
            assert_eq!(
                furthest,
                MapMark { version: 1, removals: [waypoint_node::NodeId(2)].into() }
            );
        }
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
    fn files_are_sealed_only_from_a_clean_stop_until_the_next_sync() {
        let mut machine = Machine::new();
        let data = machine.root.path().join("data");
        fs::create_dir(&data).unwrap();
        let mut file = machine.start();
        file.seal();
        assert!(!file.is_sealed());
        file.note([&entry_of(1)].into_iter());
        file.catch_up();
        assert!(!file.is_sealed());
        file.seal();
        assert_eq!(machine.start().is_sealed(), fs::metadata(&data).unwrap().created().is_ok());

        let sealed = fs::read(&file.origin_path).unwrap_or_default();
        machine.run(entry_of(2), true);
        assert!(!machine.start().is_sealed());
        fs::write(&file.origin_path, sealed).unwrap();
        assert!(!machine.start().is_sealed());
    }

    #[test]
    fn a_hung_file_holds_up_no_commit_and_no_longer_counts_as_exact() {
        let machine = Machine::new();
        let mut file = machine.start();
        file.note([&entry_of(1)].into_iter());
        file.catch_up();
        let stale = file.read().unwrap();
        assert!(stale.is_exact);

        file.start_side_thread();
        let usual = file.usual.clone();
        let hang = usual.lock();
        file.note([&entry_of(2)].into_iter());
        assert_eq!(file.read().as_ref(), Some(&file.watermark));
        fs::remove_file(&file.spare.path).unwrap();
        assert!(!file.read().unwrap().is_exact);

        drop(hang);
        file.side_thread.take().unwrap().wait(Duration::MAX).unwrap().unwrap();
        file.failed_at = Some(Instant::now() - RETRY_INTERVAL);
        file.catch_up();
        assert_eq!(file.path(), file.usual_path);
        assert!(file.read().is_some_and(|it| it.is_exact && it != stale));
    }

    #[test]
    fn a_file_whose_retraction_may_have_gone_with_its_container_is_not_exact() {
        let machine = Machine::new();
        for (retracted_in, is_exact) in [(shared_memory_id(), true), (!shared_memory_id(), false)] {
            let mut file = machine.start();
            file.usual.lock().retracted_in = retracted_in;
            file.note([&entry_of(1)].into_iter());
            file.catch_up();
            assert_eq!(machine.start().read().unwrap().is_exact, is_exact);
        }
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
