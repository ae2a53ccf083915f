//! The write-ahead log, which all of a node's replicas share.
//!
//! A sync costs about the same however much it covers, so the log uses group commit. A single
//! thread takes the batches of writes that arrived during the previous sync, writes them as one
//! *frame*, and syncs once. The busier the node is, the more each sync carries. The node reads the
//! log only when it starts, and afterwards keeps what it needs in memory.
//!
//! Frames are stored in files called *segments*, which are reused. Overwriting a file does not
//! change its size or its allocated blocks, so a sync need not wait for the file system's journal,
//! which other processes share.
//!
//! | module | |
//! |---|---|
//! | `item` | the node's writes as changes to an ordered map |
//! | `batch` | the work that other threads can do before a write |
//! | `frame`, `segment` | the bytes, the names and the checksums |
//! | `store`, `index` | adding a frame, and knowing where each item lies |
//! | `ring` | the newest frames in memory, from where they are written |
//! | `deduplicate` | referring to earlier frames instead of repeating their bytes |
//! | `reclaim` | freeing segments, and watching the free space on the disk |
//! | `overtake` | letting checkpoints pass the writes that wait for space |
//! | `recover` | reading it all back, and telling a torn tail from damage |
//! | `scrub` | finding damage while the node runs |
//! | `writer` | the thread, and what it does about a disk that is full or fails |
//! | `files` | the file system, behind a trait so that tests can inject faults |

mod batch;
mod deduplicate;
mod files;
mod frame;
mod index;
mod item;
mod overtake;
mod reclaim;
mod recover;
mod ring;
mod scrub;
mod segment;
mod store;
#[cfg(test)]
mod tests;
mod writer;

pub use files::Directory;
pub use reclaim::Space;
pub use store::{Log, LogError};
pub use writer::LogWriter;
