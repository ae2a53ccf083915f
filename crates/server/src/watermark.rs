//! Keeps a node's watermark (see [`Watermark`]) in the file `NODE.started` of the cluster's directory. If the
//! node cannot write there, it keeps it beside its data directory instead.
//!
//! The log's thread writes the file when the log falls quiet, and marks it as inexact before it reports the
//! next sync. The file is synced only when it is lowered, so an ordinary commit never waits for a second disk.
//! After a reboot it may therefore be behind or torn, but never ahead. It then counts as inexact, and still shows
//! that the node has run.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use twox_hash::XxHash3_64;
use waypoint_config::Cluster;
use waypoint_node::{Watermark, Write};

/// A log that is never quiet updates the file this often.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);

pub struct WatermarkFile {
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
            usual_path: cluster.dir().join(format!("{node}.started")),
            spare_path: data.with_file_name(format!("{node}.{}.started", cluster.id())),
            cluster: cluster.id().to_string(),
            boot: fs::read_to_string("/proc/sys/kernel/random/boot_id").ok(),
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
        let bytes = match fs::read(self.path()) {
            Err(error) if error.kind() == ErrorKind::NotFound => return None,
            read => read.unwrap_or_default(),
        };
        let Some((cluster, boot, mut watermark)) = decode(&bytes) else {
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
        let has_changed = writes.filter(|write| self.watermark.note(write)).count() > 0;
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
        let Err(error) = self.try_write(must_sync) else { return };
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

    fn try_write(&mut self, must_sync: bool) -> io::Result<()> {
        let contents = (&self.cluster, &self.boot, &self.watermark);
        let mut bytes = postcard::to_stdvec(&contents).expect("writing to a vector cannot fail");
        bytes.extend(XxHash3_64::oneshot(&bytes).to_le_bytes());
        let Some(file) = &self.file else { return self.open_with(&bytes) };
        file.write_all_at(&bytes, 0)?;
        if must_sync { file.sync_data() } else { Ok(()) }
    }

    fn open_with(&mut self, bytes: &[u8]) -> io::Result<()> {
        match write_durably(&self.usual_path, bytes) {
            Ok(file) => {
                self.file = Some(file);
                fs::remove_file(&self.spare_path).map_or(Ok(()), |()| sync_parent(&self.spare_path))
            }
            Err(error) => {
                self.warn(&error);
                write_durably(&self.spare_path, bytes).map(|file| self.file = Some(file))
            }
        }
    }
}

fn write_durably(path: &Path, bytes: &[u8]) -> io::Result<File> {
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all_at(bytes, 0)?;
    file.sync_all()?;
    sync_parent(path).map(|()| file)
}

fn sync_parent(path: &Path) -> io::Result<()> {
    std::path::absolute(path)?.parent().map_or(Ok(()), |parent| File::open(parent)?.sync_all())
}

/// The file is overwritten in place, so the end of a longer watermark may follow the checksum.
fn decode(bytes: &[u8]) -> Option<(String, Option<String>, Watermark)> {
    let (contents, rest) = postcard::take_from_bytes(bytes).ok()?;
    let checksum = XxHash3_64::oneshot(&bytes[..bytes.len() - rest.len()]);
    rest.starts_with(&checksum.to_le_bytes()).then_some(contents)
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
    fn the_only_node_notices_the_loss_of_its_very_last_write() {
        let mut machine = Machine::new();
        let mut file = machine.start();
        machine.stored.apply(entry_of(1));
        [1, 2].into_iter().for_each(|term| file.note([&entry_of(term)].into_iter()));
        assert!(machine.finds_a_loss());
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
