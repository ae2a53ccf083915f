//! How the normal and the bulk lane cross a wide area, where a byte costs far more than the CPU that saves it.
//!
//! Each packet travels as a compressed *parcel*. A large frame is left out of its parcel. It is cut into *chunks*,
//! at points that its contents decide, and the parcel only lists their hashes. The receiver fetches those that it
//! lacks, on connections of its own, and then sends a receipt:
//!
//! ```text
//! sender ── parcel, with a list ──▶ receiver      the lane's connection
//! sender ◀─ hashes ──────────────── receiver      one or more connections for chunks
//! sender ── chunks ───────────────▶ receiver
//! sender ◀─ receipt ─────────────── receiver      the lane's connection
//! ```
//!
//! A node keeps the chunks that it has lately fetched. So an agent that comes back costs only what has changed in it,
//! and a transfer that was interrupted resumes when the node sends it again. A lane still delivers in order, and the
//! failure of any of its connections is a failure of the lane.
//!
//! A host that may not use BBR fills only a small part of a lossy link with one connection, so its chunks are fetched on many.

mod cache;
mod fetch;
mod parcel;
mod receive;
mod send;
mod window;

pub(super) use cache::Cache;
pub(super) use receive::{STRIPES, receive_all};
pub(super) use send::{Shelf, send_until_idle, serve_chunks};
pub(super) use window::Window;
