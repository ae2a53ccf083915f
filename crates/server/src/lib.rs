//! Runs one node on real sockets, a real disk and a real clock. This crate only performs IO. The
//! protocol's decisions are all made in `waypoint_node`, so the simulator can test them without it.
//!
//! ```text
//!   peers ── transport ──┐                      ┌── transport ── peers
//! clients ── http ───────┼─► inbox ─► driver ───┼── http ─────── clients
//!                        │          (the node)  ├── log ───┐
//!                        │                      └── pools ─┤
//!                        └─────────────────────────────────┘
//! ```
//!
//! The node has one thread to itself, and the log has another. The transport and the HTTP API are
//! tasks on a small `tokio` runtime. Thread pools run the replicas of a busy node, long steps
//! and checkpoints, and prepare the log's frames.
//!
//! A clean stop transfers the node's leaderships, but saves no extra state. A node must survive
//! being killed at any moment, so every start takes the same path as a start after a crash.

mod backstop;
mod clock;
mod configuration;
mod data_directory;
mod driver;
mod error;
mod handle;
mod http;
mod inbox;
mod keepalive;
mod log;
mod logging;
mod memory_limit;
mod pace;
mod pings;
mod pool;
mod process;
mod recovery;
mod serve;
mod set_aside;
pub mod transport;
mod uptimes;
mod usage;
mod watermark;

pub use error::ServeError;
pub use http::budgets::top_level_budget;
pub use http::openapi_document;
pub use log::LogError;
pub use logging::{LogFormat, Logging, start_logging};
pub use process::{keep_files_private, raise_open_file_limit};
pub use serve::{compatibility, serve};
pub use set_aside::file_name;
