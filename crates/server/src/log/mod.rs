//! The one log that all of a node's replicas share.
//!
//! A sync costs about the same however much it covers, so a single thread takes whatever batches
//! came in during the last sync, writes them as one frame and syncs once. The busier the node, the
//! more each sync carries. The node reads the log only at start: it keeps what it needs in memory.
//!
//! Frames lie in files called segments, which are used over and over. To overwrite a file changes
//! none of its metadata, so a sync is one trip to the disk, and waits for no other process's.
//!
//! | module | |
//! |---|---|
//! | `item` | the node's writes as changes to an ordered map |
//! | `frame`, `segment` | the bytes, the names and the checksums |
//! | `store`, `index` | adding a frame, and knowing where each item lies |
//! | `deduplicate`, `anchors` | quoting earlier frames in place of bytes that they hold already |
//! | `reclaim` | freeing segments, and minding the room on the disk |
//! | `recover` | reading it all back, and telling a torn tail from damage |
//! | `writer` | the thread, and what it does about a disk that is full or fails |
//! | `files` | the file system, behind a trait so that tests can be cruel to the rest |

mod anchors;
mod deduplicate;
mod files;
mod frame;
mod index;
mod item;
mod reclaim;
mod recover;
mod segment;
mod store;
#[cfg(test)]
mod tests;
mod writer;

pub use files::Directory;
pub use reclaim::Space;
pub use store::{Log, LogError};
pub use writer::LogWriter;
