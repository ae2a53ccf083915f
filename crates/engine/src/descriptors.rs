//! The files that are open. There may be more files than the process may open.

use std::fs;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use rustix::fs::{Advice, fadvise};
use rustix::process::{Resource, getrlimit};

use crate::disk::patiently;

/// It keeps this share of the files open that the process may have, within these bounds.
const OPEN_FILES_DIVISOR: u64 = 8;
const OPEN_FILES: Range<u64> = 384..8192;

/// A file's own descriptor, which spares each read a search of the shared ones.
pub type Own = OnceLock<fs::File>;

pub struct Descriptors {
    /// Half of them go to the first files that ask, until those are dropped.
    ownable: AtomicUsize,
    /// By id.
    shared: quick_cache::sync::Cache<u64, Arc<fs::File>>,
}

impl Descriptors {
    pub fn new() -> Descriptors {
        let count = getrlimit(Resource::Nofile).current.unwrap_or(0) / OPEN_FILES_DIVISOR;
        let half = count.clamp(OPEN_FILES.start, OPEN_FILES.end) as usize / 2;
        Descriptors { ownable: half.into(), shared: quick_cache::sync::Cache::new(half) }
    }

    pub fn with<T>(
        &self,
        (id, own): (u64, &Own),
        path: impl Fn() -> PathBuf,
        work: impl FnOnce(&fs::File) -> io::Result<T>,
    ) -> io::Result<T> {
        if let Some(opened) = own.get() {
            return work(opened);
        }
        if let Some(opened) = self.shared.get(&id) {
            return work(&opened);
        }
        let opened = patiently(|| fs::File::open(path()))?;
        // Readers know better than the kernel how far to read ahead.
        let _ = fadvise(&opened, 0, None, Advice::Random);
        let result = work(&opened);
        if self.ownable.fetch_update(Relaxed, Relaxed, |count| count.checked_sub(1)).is_err() {
            self.shared.insert(id, opened.into());
        } else if own.set(opened).is_err() {
            self.ownable.fetch_add(1, Relaxed);
        }
        result
    }

    pub fn close(&self, id: u64, own: &mut Own) {
        self.shared.remove(&id);
        if own.take().is_some() {
            self.ownable.fetch_add(1, Relaxed);
        }
    }
}
