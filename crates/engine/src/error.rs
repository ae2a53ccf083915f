//! How the engine fails, by what its host must do about it.

use std::io::{self, ErrorKind};

use crate::disk::Trouble;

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

impl Error {
    pub(crate) fn of_reading(error: io::Error) -> Error {
        match Trouble::of(&error) {
            Trouble::Damage => Error::Damaged(error.to_string()),
            Trouble::NoRoom | Trouble::OutOfFiles | Trouble::Other => error.into(),
        }
    }
}

/// A write that the disk fails says nothing against what is stored already.
impl From<io::Error> for Error {
    fn from(error: io::Error) -> Error {
        match error.kind() {
            _ if Trouble::of(&error) == Trouble::NoRoom => Error::DiskFull,
            // A wrong offset makes a seek's input invalid.
            ErrorKind::NotFound | ErrorKind::InvalidData | ErrorKind::InvalidInput => {
                Error::Damaged(error.to_string())
            }
            _ => Error::Io(error),
        }
    }
}
