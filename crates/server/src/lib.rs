//! Runs one node on real sockets, a real disk and a real clock. It is thin: every decision is the
//! node's, which the simulator can therefore test without this crate.
//!
//! ```text
//!   peers ── transport ──┐                      ┌── transport ── peers
//! clients ── http ───────┼─► inbox ─► driver ───┼── http ─────── clients
//!                        │          (the node)  ├── log ───┐
//!                        │                      └── pools ─┤
//!                        └─────────────────────────────────┘
//! ```
//!
//! The node has one thread to itself, and the log another. The transport and the HTTP API are tasks
//! on a small `tokio` runtime. Stopping cleanly hands over the node's leads, but saves nothing: a node
//! must survive being killed at any moment, so that is the only way of starting again that there is.

mod backstop;
mod clock;
mod data_directory;
mod driver;
mod error;
mod handle;
mod http;
mod inbox;
mod log;
mod logging;
mod memory;
mod pace;
mod pings;
mod pool;
mod process;
mod recovery;
mod serve;
pub mod transport;
mod usage;

pub use error::ServeError;
pub use http::openapi_document;
pub use log::LogError;
pub use logging::{LogFormat, Logging, start_logging};
pub use memory::{Allocator, agent_bytes_max, allow_huge_pages};
pub use process::raise_open_file_limit;
pub use serve::{compatibility, serve};
