//! Where a backup's files are kept. A store knows nothing of what they hold.

use std::fmt;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;

use super::bucket::{Bucket, BucketUrl};
use super::folder::Folder;
use super::manifest::Manifest;
use crate::Error;

/// A backup's address, as the user gave it.
#[derive(Clone, Debug)]
pub enum Location {
    Folder(PathBuf),
    Bucket(BucketUrl),
}

/// It is told what a call waits for, while a store fails.
pub type WaitingHook = Arc<dyn Fn(&str) + Send + Sync>;

impl Location {
    pub(super) fn open(&self, on_waiting: WaitingHook) -> Result<Arc<dyn Store>, Error> {
        Ok(match self {
            Location::Folder(root) => Arc::new(Folder { root: root.clone() }),
            Location::Bucket(url) => Arc::new(Bucket::connect(url, on_waiting)?),
        })
    }
}

impl fmt::Display for Location {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Location::Folder(root) => root.display().fmt(formatter),
            Location::Bucket(url) => url.fmt(formatter),
        }
    }
}

pub(super) fn changed(path: &Path) -> Error {
    Error::Store(format!(
        "{} has been changed or deleted since it was written; back up to where nothing else writes",
        path.display()
    ))
}

#[async_trait]
pub(super) trait Store: Send + Sync {
    /// What messages call the file.
    fn path(&self, name: &str) -> PathBuf;

    /// Reserves the store, which must be empty. Of two concurrent calls, at most one succeeds.
    async fn claim(&self) -> Result<(), Error>;

    /// Begins a file, in place of any earlier attempt at it.
    async fn begin(&self, name: &str) -> Result<Box<dyn Upload>, Error>;

    /// Writes the manifest, once all else is durable. It fails if a file is no longer as it was written.
    async fn seal(&self, manifest: &Manifest) -> Result<(), Error>;

    /// Deletes the files so far. What cannot be deleted is in no manifest, and so does no harm.
    async fn clear(&self);

    /// Undoes a `claim` that succeeded or was cut short, and all that followed, as far as it can. Returns whether
    /// that has left nothing.
    async fn discard(&self) -> bool;

    /// `None` if there is no such file.
    async fn size(&self, name: &str) -> Result<Option<u64>, Error>;

    /// The range is not empty, and lies within the file.
    async fn read(&self, name: &str, range: Range<u64>) -> Result<Bytes, Error>;
}

/// A file that is being written. A write may still be under way when `append` returns.
#[async_trait]
pub(super) trait Upload: Send {
    async fn append(&mut self, piece: Bytes) -> Result<(), Error>;

    /// Makes the file whole and durable.
    async fn finish(self: Box<Self>) -> Result<(), Error>;
}
