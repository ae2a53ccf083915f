//! What can be wrong with a cluster directory, or with the request to make one.

use std::io;
use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The options of `init` make no cluster, or the variables name no bucket.
    #[error("{0}")]
    BadOptions(String),
    /// `init` would replace the credentials of a cluster that may hold data.
    #[error("{0} already holds a cluster; use it as it is, or name a new directory")]
    AlreadyInitialised(PathBuf),
    /// `init` would mix its files with someone else's.
    #[error("{0} is not empty, and is not a cluster directory; name a new or empty directory")]
    NotEmpty(PathBuf),
    /// There is no `cluster.json`.
    #[error(
        "{0} is not a cluster directory (it has no cluster.json); \
         make one with `waypoint cluster init`"
    )]
    NotACluster(PathBuf),
    /// A file was read, but makes no sense.
    #[error("{path} is damaged: {reason}; copy it again from where the cluster was made")]
    Damaged { path: PathBuf, reason: String },
    /// Another release wrote `cluster.json`.
    #[error(
        "{path} has format {found}, and this release reads only {wanted}; use the release that made \
         the cluster, or move its tables to a new cluster"
    )]
    OtherFormat { path: PathBuf, found: u32, wanted: u32 },
    /// The map has no node of this name.
    #[error("this cluster has no node named {name:?}; its nodes are n0 to n{last}")]
    UnknownNode { name: String, last: usize },
    #[error("{0} is not empty; name a new or empty folder for the backup")]
    BackupExists(PathBuf),
    #[error("{0} is missing, so this is no backup, or one that was never finished; use another")]
    NoBackup(PathBuf),
    #[error("the backup's file {path} is damaged: {reason}; use another copy, or another backup")]
    DamagedBackup { path: PathBuf, reason: String },
    #[error(
        "the backup {path} has format {format}, and this binary only knows those up to {}; use the later release",
        waypoint_place::VERSION
    )]
    LaterBackup { path: PathBuf, format: u8 },
    /// An object store does not answer, or refuses. That says nothing about the backup in it.
    #[error("{0}")]
    Store(String),
    /// The operating system refused.
    #[error("cannot {action} {path}: {cause}")]
    Io { action: &'static str, path: PathBuf, cause: io::Error },
    /// No key or certificate could be made.
    #[error("cannot make the cluster's credentials: {0}")]
    Credentials(String),
}

impl Error {
    pub(crate) fn io(action: &'static str, path: &Path, cause: io::Error) -> Error {
        Error::Io { action, path: path.to_owned(), cause }
    }

    pub(crate) fn damaged(path: &Path, reason: impl ToString) -> Error {
        Error::Damaged { path: path.to_owned(), reason: reason.to_string() }
    }
}

impl From<rcgen::Error> for Error {
    fn from(error: rcgen::Error) -> Error {
        Error::Credentials(error.to_string())
    }
}
