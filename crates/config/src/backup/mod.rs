//! A backup, in a directory or in a bucket.
//!
//! ```text
//! DEST/places/0, 1, …      each place's state at its cut, by the place's number
//! DEST/programs/HASH, …    the programs that those need: each module's length, and then its bytes
//! DEST/map                 the cluster map, without its tokens
//! DEST/manifest.json       every other file's size, and the checksum of each of its pieces
//! ```
//!
//! The manifest is written last, so a backup without one is unfinished. No byte is handed to a reader before its
//! piece has been checked.

mod bucket;
mod folder;
mod kept;
mod manifest;
mod read;
mod store;
mod tasks;
mod write;

pub use bucket::BucketUrl;
pub use read::{Backup, BackupFile, SPAN_BYTES};
pub use store::{Location, WaitingHook};
pub use write::{BackupWriter, FileWriter};

const MANIFEST: &str = "manifest.json";
const FOLDERS: [&str; 2] = ["places", "programs"];

/// What a file of a backup holds.
#[derive(Clone, Copy, Debug)]
pub enum Part<'a> {
    Map,
    Place(u32),
    /// By its hash, in hexadecimal.
    Program(&'a str),
}

impl Part<'_> {
    fn name(self) -> String {
        match self {
            Part::Map => "map".to_owned(),
            Part::Place(place) => format!("places/{place}"),
            Part::Program(hash) => format!("programs/{hash}"),
        }
    }
}

/// Whether the name has the form that [`Part::name`] gives, and so leads nowhere outside the backup.
fn is_plain(name: &str) -> bool {
    name.split('/').all(|it| !it.is_empty() && it.bytes().all(|byte| byte.is_ascii_alphanumeric()))
}
