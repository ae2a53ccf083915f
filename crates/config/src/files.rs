//! Where each file lies in a cluster directory, and how it is written.

use std::fs::{self, File, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use waypoint_map::NodeId;

use crate::Error;

pub(crate) const SECRET: u32 = 0o600;
pub(crate) const PUBLIC: u32 = 0o644;
pub(crate) const SECRET_DIRECTORY: u32 = 0o700;

#[derive(Clone, Debug)]
pub(crate) struct Layout {
    pub(crate) root: PathBuf,
}

impl Layout {
    pub(crate) fn description(&self) -> PathBuf {
        self.root.join("cluster.json")
    }

    pub(crate) fn credentials(&self) -> PathBuf {
        self.root.join("credentials")
    }

    pub(crate) fn authority_certificate(&self) -> PathBuf {
        self.credentials().join("ca.pem")
    }

    pub(crate) fn authority_key(&self) -> PathBuf {
        self.credentials().join("ca.key")
    }

    pub(crate) fn next_authority_key(&self) -> PathBuf {
        self.credentials().join("next-ca.key")
    }

    pub(crate) fn identity(&self, node: NodeId) -> PathBuf {
        self.credentials().join(format!("{node}.pem"))
    }

    pub(crate) fn restore(&self) -> PathBuf {
        self.root.join("restore")
    }

    pub(crate) fn ticket(&self) -> PathBuf {
        self.credentials().join("founding.ticket")
    }

    pub(crate) fn token(&self) -> PathBuf {
        self.credentials().join("operator.token")
    }
}

pub(crate) fn read(path: &Path) -> Result<Vec<u8>, Error> {
    fs::read(path).map_err(|cause| Error::io("read", path, cause))
}

/// Creates a file and syncs it, because a node's log is of no use after a power cut if its key is
/// gone.
pub(crate) fn create(path: &Path, mode: u32, text: &str) -> Result<(), Error> {
    let write = || {
        let mut file = OpenOptions::new().write(true).create_new(true).mode(mode).open(path)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()
    };
    write().map_err(|cause| Error::io("write", path, cause))
}

/// Replaces a file atomically and durably. The caller holds a lock, so any draft was left by a writer that died.
pub(crate) fn replace(path: &Path, mode: u32, text: &str) -> Result<(), Error> {
    let draft = path.with_added_extension("new");
    let _ = fs::remove_file(&draft);
    create(&draft, mode, text)?;
    fs::rename(&draft, path).map_err(|cause| Error::io("replace", path, cause))?;
    sync_directory(&path.with_file_name("."))
}

/// Makes the directory if there is none. The root of a fresh file system counts as empty.
pub(crate) fn is_new_or_empty(dir: &Path) -> Result<bool, Error> {
    fs::create_dir_all(dir).map_err(|cause| Error::io("create", dir, cause))?;
    let entries = fs::read_dir(dir).map_err(|cause| Error::io("list", dir, cause))?;
    Ok(entries.flatten().all(|entry| entry.file_name() == "lost+found"))
}

/// Takes an exclusive lock, waiting for any other holder. The lock lasts until the file is dropped.
pub(crate) fn lock(path: &Path) -> Result<File, Error> {
    let locked = File::open(path).and_then(|file| file.lock().map(|()| file));
    locked.map_err(|cause| Error::io("lock", path, cause))
}

pub(crate) fn sync_directory(path: &Path) -> Result<(), Error> {
    let synced = File::open(path).and_then(|file| file.sync_all());
    synced.map_err(|cause| Error::io("sync", path, cause))
}
