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
//! and flushes, and prepare the log's frames.
//!
//! A clean stop transfers the node's leaderships, but saves no extra state. A node must survive
//! being killed at any moment, so every start takes the same path as a start after a crash.
//!
//! # The files
//!
//! - `serve.rs`, `recovery.rs`, `data_directory.rs`: Starting and stopping, and what to do with a log that cannot be
//!   read. `damaged_data.rs` deletes that log later, if its room is needed. `full_start.rs` waits for room.
//! - `set_aside.rs`: Writes what is left of a lost place to files that the operator can read.
//! - `configuration.rs`: Reads the operator's settings (`docs/configuration.md`), and applies them to the node's
//!   defaults.
//! - `driver.rs`, `inbox.rs`, `handle.rs`, `pool.rs`, `handed_in.rs`: The node's thread, the queue of its inputs, and the pools of
//!   threads for replicas, long steps and other jobs.
//! - `log/`: The write-ahead log that all the node's replicas share. One thread writes and syncs it, while a pool
//!   checksums and deduplicates the next batches (`log/batch.rs`). `log/deduplicate.rs` avoids writing bytes that it
//!   already holds.
//! - `store/`: The ordered store that holds the replicas' states, and its threads.
//! - `transport/`: Packets between nodes, over TCP and mutual TLS.
//! - `http/`: The API, with a file for each group of routes. `guard.rs` checks the token, `caller.rs` keeps *owners*
//!   (users other than the operator) apart, and `gateway.rs` sends commands to places. `allowance.rs` bounds the memory
//!   of bodies and answers, and `listen.rs` and `connection.rs` close the connections that keep others out. The router
//!   and `docs/openapi.json` are both made from the list in `http/mod.rs`.
//! - `logging/`: Log lines on standard error. Like `http/overview/`, `http/metrics.rs` and `http/probes.rs`, it reads
//!   the node's metrics, and adds no work to a hop.
//! - `backstop/`: The last defence against a step that hangs or crashes the process despite its budget. The node
//!   restarts itself, and then tries that owner's steps in a child process first. It fails only an agent whose step
//!   does the same there. After inline attempts that were merely slow, the owner's similar steps run as long ones.
//!   `place/src/common/backstop.rs` is the interface.
//! - `keepalive.rs`: Pings the neighbours from another thread while the node's thread applies a very large record.
//! - `cpu.rs`: Measures the CPU that the node uses and has to spare, for balancing leadership.
//! - `seats.rs`: While a busy node has its machine to itself, each running worker is bound to a core of its own.
//! - `pace.rs`, `pings.rs`: A busy node batches its inputs, to save CPU. An idle one wakes seldom.
//! - `crates/server/console/`: The web console (`docs/console.md`): plain ES modules and CSS, which `http/console.rs`
//!   builds into the binary. `main.js` chooses a page, `feed.js` polls the API, and `dom.js` draws.

mod anchors;
mod backstop;
mod bookmark;
mod clock;
mod configuration;
mod cpu;
mod damage;
mod damaged_data;
mod data_directory;
mod driver;
mod error;
mod full_start;
mod handed_in;
mod handle;
mod host_memory;
mod http;
mod inbox;
mod keepalive;
mod log;
mod logging;
mod memory_limit;
mod otlp;
mod outside;
mod pace;
mod pings;
mod pool;
mod process;
mod recovery;
mod seats;
mod serve;
mod set_aside;
mod side_thread;
mod stopped_upgrade;
mod store;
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
