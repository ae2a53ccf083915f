//! How the engine fails, by what its host must do about it.

use std::io::{self, ErrorKind};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Nothing has changed. Try again once there is room.
    #[error("the disk is full")]
    DiskFull,
    /// The data must be rebuilt from other replicas.
    #[error("the store is damaged: {0}")]
    Damaged(String),
    /// The data may be sound, but the engine must be opened again.
    #[error("the store cannot be used: {0}")]
    Io(io::Error),
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Error {
        match error.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => Error::DiskFull,
            // A wrong offset makes a seek's input invalid.
            ErrorKind::NotFound
            | ErrorKind::UnexpectedEof
            | ErrorKind::InvalidData
            | ErrorKind::InvalidInput => Error::Damaged(error.to_string()),
            _ => Error::Io(error),
        }
    }
}
