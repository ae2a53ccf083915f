//! The ordered store on a node's disk: one LSM tree, which all the node's replicas share.
//!
//! The Raft log is the only write-ahead log. So the engine has no log and no memtable: a [`Batch`]
//! becomes sorted files in one atomic *flush*. It has no threads either, and its host calls
//! [`Engine::compact`]. Readers use a [`Snapshot`], which takes no lock, and holds back only the
//! deletion of the files that it reads.
//!
//! Invariants:
//!
//! - **After any crash, the engine has whole flushes,** and at least those that were confirmed.
//! - **Every byte that it reads is under a checksum.** Damage is an error, never an older or other value.
//! - **A flush or a compaction that meets a full disk changes nothing,** and gives its space back.
//! - **It never deletes or overwrites the files of a tree that it cannot open.**
//!
//! It cannot tell that its whole directory is an old copy. The host must compare that with its log.

mod batch;
mod engine;
mod error;
mod files;
mod keys;
mod snapshot;

pub use batch::Batch;
pub use engine::{Engine, Options};
pub use error::Error;
pub use keys::Space;
pub use snapshot::Snapshot;
