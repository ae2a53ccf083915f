//! The ordered store on a node's disk: one LSM tree, which all the node's replicas share.
//!
//! The Raft log is the only write-ahead log. So the engine has no log and no memtable: a [`Batch`]
//! becomes sorted files in one atomic *flush*. It has no threads either, and its host calls
//! [`Engine::compact`]. Readers use a [`Snapshot`], which takes no lock, and holds back only the
//! deletion of the files that it reads.
//!
//! - `shards`, `manifest`, `memo`: which files hold which keys, and how that is stored.
//! - `policy`: what to compact. `engine`, `rewrite`: carrying out flushes and compactions.
//! - `file`, `block`, `walk`, `filter`, `codec`, `file_writer`: one sorted file (journal/decisions/280-sorted-files.md).
//! - `writer`, `cursor`, `merge`, `gaps`, `snapshot`: writing and reading. `keys`: kinds, spaces and long keys.
//! - `descriptors`, `cache`, `ranges`, `merged_range`, `watch`: what is kept in memory. `reading`: what reads cost.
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
mod block;
mod cache;
mod codec;
mod cursor;
mod descriptors;
pub mod disk;
mod engine;
mod error;
mod file;
mod file_writer;
mod filter;
mod gaps;
mod keys;
mod manifest;
mod memo;
mod merge;
mod merged_range;
mod policy;
mod ranges;
mod reading;
mod rewrite;
mod shards;
mod snapshot;
mod walk;
mod watch;
mod writer;
pub mod x; // X

pub use batch::Batch;
pub use engine::{Engine, Options};
pub use error::Error;
pub use keys::Space;
pub use policy::RUNS_MAX;
pub use snapshot::Snapshot;
