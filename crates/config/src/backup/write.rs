//! Writing a backup's directory.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::SystemTime;

use super::manifest::{Listed, Manifest};
use super::{FOLDERS, MANIFEST, Part, is_plain};
use crate::Error;
use crate::files::{self, SECRET, SECRET_DIRECTORY};

/// A backup that is being written. It is cheap to clone, and several files may be written at once.
#[derive(Clone)]
pub struct BackupWriter {
    root: PathBuf,
    files: Arc<Mutex<BTreeMap<String, Listed>>>,
}

pub struct FileWriter {
    backup: BackupWriter,
    name: String,
    file: File,
    listed: Listed,
}

impl BackupWriter {
    /// The directory must be new or empty. Of two concurrent calls, only one can make its folders.
    pub fn create(root: &Path) -> Result<BackupWriter, Error> {
        if !files::is_new_or_empty(root)? {
            return Err(Error::BackupExists(root.to_owned()));
        }
        for path in FOLDERS.map(|folder| root.join(folder)) {
            let created = DirBuilder::new().mode(SECRET_DIRECTORY).create(&path);
            created.map_err(|cause| Error::io("create", &path, cause))?;
        }
        Ok(BackupWriter { root: root.to_owned(), files: Arc::default() })
    }

    /// Begins a file, in place of any earlier attempt at it.
    pub fn begin(&self, part: Part<'_>) -> Result<FileWriter, Error> {
        let name = part.name();
        let path = self.root.join(&name);
        if !is_plain(&name) {
            return Err(Error::io("write", &path, std::io::ErrorKind::InvalidFilename.into()));
        }
        // A write of an abandoned attempt may still be under way, so its file is not used again.
        let _ = fs::remove_file(&path);
        let file = File::options().write(true).create_new(true).mode(SECRET).open(&path);
        let file = file.map_err(|cause| Error::io("write", &path, cause))?;
        Ok(FileWriter { backup: self.clone(), name, file, listed: Listed::default() })
    }

    /// Deletes the files so far, so that the backup can begin again.
    pub fn clear(&self) {
        self.files().clear();
        let folders = FOLDERS.iter().filter_map(|it| fs::read_dir(self.root.join(it)).ok());
        let paths = folders.flatten().flatten().map(|entry| entry.path());
        // What cannot be deleted is in no manifest, and so does no harm.
        paths.chain([self.root.join(Part::Map.name())]).for_each(|it| drop(fs::remove_file(it)));
    }

    /// Leaves the directory empty, so that the command can be given again.
    pub fn discard(self) {
        let _ = fs::remove_file(self.root.join(MANIFEST));
        self.clear();
        FOLDERS.iter().for_each(|folder| drop(fs::remove_dir(self.root.join(folder))));
    }

    /// Makes the backup whole and durable, and returns its size. `format` is that of the cluster, not of this binary.
    pub fn finish(&self, cluster: &str, format: u8, began_at: SystemTime) -> Result<u64, Error> {
        let manifest = Manifest {
            format,
            cluster: cluster.to_owned(),
            began_at: humantime::format_rfc3339_seconds(began_at).to_string(),
            files: std::mem::take(&mut self.files()),
        };
        self.seal(&manifest)?;
        Ok(manifest.files.values().map(|file| file.bytes).sum())
    }

    pub(super) fn seal(&self, manifest: &Manifest) -> Result<(), Error> {
        let mut folders = FOLDERS.iter().chain(&[".", ".."]);
        folders.try_for_each(|folder| files::sync_directory(&self.root.join(folder)))?;
        files::create(&self.root.join(MANIFEST), SECRET, &manifest.encode())?;
        files::sync_directory(&self.root)
    }

    fn files(&self) -> MutexGuard<'_, BTreeMap<String, Listed>> {
        self.files.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl FileWriter {
    /// Adds a piece whose checksum the caller has verified. Only the last may be short.
    pub fn append(&mut self, piece: &[u8], checksum: String) -> Result<(), Error> {
        self.listed.bytes += piece.len() as u64;
        self.listed.pieces.push(checksum);
        self.file.write_all(piece).map_err(|cause| self.failure(cause))
    }

    pub fn sync(&self) -> Result<(), Error> {
        self.file.sync_all().map_err(|cause| self.failure(cause))
    }

    /// Lists the file, which must have been synced, with the programs that it needs.
    pub fn finish(self, programs: Vec<String>) {
        self.backup.files().insert(self.name, Listed { programs, ..self.listed });
    }

    fn failure(&self, cause: std::io::Error) -> Error {
        Error::io("write", &self.backup.root.join(&self.name), cause)
    }
}
