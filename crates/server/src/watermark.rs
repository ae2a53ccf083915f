//! Keeps a node's watermark (see [`Watermark`]) in the file `NODE.started` of the cluster's directory.
//!
//! The log's thread writes the file when the log falls quiet, and marks it as inexact before it reports the
//! next sync. Only the file's creation is synced, so a commit never waits for a second disk. After a reboot
//! the file may therefore be behind or torn. It then counts as inexact, and still shows that the node has run.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use twox_hash::XxHash3_64;
use waypoint_config::Cluster;
use waypoint_node::{Watermark, Write};

/// A log that is never quiet updates the file this often.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);

pub struct WatermarkFile {
    pub path: PathBuf,
    cluster: String,
    boot: Option<String>,
    file: Option<File>,
    watermark: Watermark,
    written_at: Instant,
    has_failed: bool,
}

impl WatermarkFile {
    pub fn new(cluster: &Cluster, node: &str) -> WatermarkFile {
        WatermarkFile {
            path: cluster.dir().join(format!("{node}.started")),
            cluster: cluster.id().to_string(),
            boot: fs::read_to_string("/proc/sys/kernel/random/boot_id").ok(),
            file: None,
            watermark: Watermark::default(),
            written_at: Instant::now(),
            has_failed: false,
        }
    }

    /// Returns `None` if the node has never run with this directory.
    pub fn read(&self) -> Option<Watermark> {
        let bytes = match fs::read(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return None,
            read => read.unwrap_or_default(),
        };
        let Some((cluster, boot, mut watermark)) = decode(&bytes) else {
            return Some(Watermark::default());
        };
        watermark.is_exact &= boot.is_some() && boot == self.boot;
        (cluster == self.cluster).then_some(watermark)
    }

    /// Sets the watermark of the log as it was opened. The file stays as it is until the first sync.
    pub fn begin(&mut self, watermark: Watermark) {
        self.watermark = watermark;
    }

    /// Call this after writes have been synced, and before the node is told so.
    pub fn note<'a>(&mut self, writes: impl Iterator<Item = &'a Write>) {
        let (mut has_changed, mut is_too_high) = (self.file.is_none(), false);
        for write in writes {
            has_changed |= self.watermark.note(write);
            is_too_high |= matches!(write, Write::DropGroup { .. });
        }
        let is_due = is_too_high || self.written_at.elapsed() >= REFRESH_INTERVAL;
        if has_changed && (self.watermark.is_exact || is_due) {
            self.write(false);
        }
    }

    pub fn is_behind(&self) -> bool {
        self.file.is_some() && !self.watermark.is_exact
    }

    /// Call this when the log is quiet, or is being closed.
    pub fn catch_up(&mut self) {
        if self.is_behind() {
            self.write(true);
        }
    }

    fn write(&mut self, is_exact: bool) {
        (self.watermark.is_exact, self.written_at) = (is_exact, Instant::now());
        let Err(error) = self.try_write() else { return };
        // An earlier watermark must not pass for an exact one.
        let _ = self.file.as_ref().map(|file| file.set_len(0));
        if !std::mem::replace(&mut self.has_failed, true) {
            tracing::warn!(
                event = "watermark_unwritten",
                "cannot write {}: {error}. Until it can, this node may take a disk that has been \
                 emptied for a new one. Let it write there",
                self.path.display()
            );
        }
    }

    fn try_write(&mut self) -> io::Result<()> {
        let contents = (&self.cluster, &self.boot, &self.watermark);
        let mut bytes = postcard::to_stdvec(&contents).expect("writing to a vector cannot fail");
        bytes.extend(XxHash3_64::oneshot(&bytes).to_le_bytes());
        let is_new = self.file.is_none() && !self.path.exists();
        let file = match self.file.take() {
            Some(file) => file,
            None => File::options().write(true).create(true).truncate(false).open(&self.path)?,
        };
        let file = self.file.insert(file);
        file.write_all_at(&bytes, 0)?;
        if is_new && let Some(directory) = std::path::absolute(&self.path)?.parent() {
            file.sync_all()?;
            File::open(directory)?.sync_all()?;
        }
        Ok(())
    }
}

/// The file is overwritten in place, so the end of a longer watermark may follow the checksum.
fn decode(bytes: &[u8]) -> Option<(String, Option<String>, Watermark)> {
    let (contents, rest) = postcard::take_from_bytes(bytes).ok()?;
    let checksum = XxHash3_64::oneshot(&bytes[..bytes.len() - rest.len()]);
    rest.starts_with(&checksum.to_le_bytes()).then_some(contents)
}
