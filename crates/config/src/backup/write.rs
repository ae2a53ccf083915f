//! Writing a backup.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use parking_lot::Mutex;
use waypoint_place::PIECE_BYTES;

use super::manifest::{Listed, Manifest};
use super::store::{Location, Store, Upload, WaitingHook};
use super::{Part, is_plain};
use crate::Error;

/// A backup that is being written. Several files may be written at once.
pub struct BackupWriter {
    store: Arc<dyn Store>,
    files: Mutex<BTreeMap<String, Listed>>,
    /// Each call that waits for the store holds a clone.
    waiting: Arc<()>,
}

pub struct FileWriter<'a> {
    backup: &'a BackupWriter,
    name: String,
    upload: Box<dyn Upload>,
    listed: Listed,
}

impl BackupWriter {
    /// The location must be new or empty. Of two concurrent calls, at most one succeeds. If `give_up` ends first, this
    /// returns its error, and leaves the location as it was.
    pub async fn create<E: From<Error>>(
        at: &Location,
        on_waiting: WaitingHook,
        give_up: impl Future<Output = E>,
    ) -> Result<BackupWriter, E> {
        let store = at.open(on_waiting)?;
        tokio::select! {
            // A folder's claim never waits, and so is never cut short.
            biased;
            claimed = store.claim() => claimed?,
            error = give_up => {
                store.discard().await;
                return Err(error);
            }
        }
        Ok(BackupWriter { store, files: Mutex::default(), waiting: Arc::default() })
    }

    /// Whether any call is waiting for the store.
    pub fn is_waiting(&self) -> bool {
        Arc::strong_count(&self.waiting) > 1
    }

    async fn wait_for<T>(&self, store: impl Future<Output = T>) -> T {
        let _waiting = self.waiting.clone();
        store.await
    }

    /// Begins a file, in place of any earlier attempt at it.
    pub async fn begin(&self, part: Part<'_>) -> Result<FileWriter<'_>, Error> {
        let name = part.name();
        if !is_plain(&name) {
            let cause = std::io::ErrorKind::InvalidFilename.into();
            return Err(Error::io("write", &self.store.path(&name), cause));
        }
        let upload = self.wait_for(self.store.begin(&name)).await?;
        Ok(FileWriter { backup: self, name, upload, listed: Listed::default() })
    }

    /// Writes a whole file that needs no programs.
    pub async fn write(&self, part: Part<'_>, bytes: Bytes) -> Result<(), Error> {
        let mut file = self.begin(part).await?;
        for piece in bytes.chunks(PIECE_BYTES) {
            file.append(bytes.slice_ref(piece), blake3::hash(piece).to_string()).await?;
        }
        file.finish(Vec::new()).await
    }

    /// Deletes the files so far, so that the backup can begin again.
    pub async fn clear(&self) {
        self.files.lock().clear();
        self.store.clear().await;
    }

    /// Empties the location, so that the command can be given again. Returns whether that has succeeded.
    pub async fn discard(self) -> bool {
        self.store.discard().await
    }

    /// Makes the backup whole and durable, and returns its size. `format` is that of the cluster, not of this binary.
    pub async fn finish(
        &self,
        cluster: &str,
        format: u8,
        began_at: SystemTime,
    ) -> Result<u64, Error> {
        let manifest = Manifest {
            format,
            cluster: cluster.to_owned(),
            began_at: humantime::format_rfc3339_seconds(began_at).to_string(),
            files: std::mem::take(&mut self.files.lock()),
        };
        self.wait_for(self.store.seal(&manifest)).await?;
        Ok(manifest.files.values().map(|file| file.bytes).sum())
    }
}

impl FileWriter<'_> {
    /// Adds a piece whose checksum the caller has verified. Only the last may be short.
    pub async fn append(&mut self, piece: Bytes, checksum: String) -> Result<(), Error> {
        self.listed.bytes += piece.len() as u64;
        self.listed.pieces.push(checksum);
        self.backup.wait_for(self.upload.append(piece)).await
    }

    /// Makes the file durable, and lists it with the programs that it needs.
    pub async fn finish(self, programs: Vec<String>) -> Result<(), Error> {
        self.backup.wait_for(self.upload.finish()).await?;
        self.backup.files.lock().insert(self.name, Listed { programs, ..self.listed });
        Ok(())
    }
}
