//! A node's diagnostic output on standard error, as text or as one JSON object on each line.
//!
//! The `Node` itself does no IO and logs nothing. Instead, `event_log.rs` polls its state, and
//! `news.rs` describes what has changed. Every line is written through `outlet.rs`, so logging
//! never blocks.

mod event_log;
mod news;
mod outlet;

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{self, Write};
use std::panic::{self, PanicHookInfo};
use std::time::Duration;

use tracing::Level;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::writer::BoxMakeWriter;

pub use self::event_log::EventLog;
pub use self::news::tell_of_reach;
use self::outlet::Outlet;

/// It takes a level, or one for each module, as in `WAYPOINT_LOG=info,waypoint_server::transport=debug`.
const FILTER_VARIABLE: &str = "WAYPOINT_LOG";
/// How long a process that is about to exit waits for its last lines to be taken.
const EXIT_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a panic waits for its message to be written. The process may be about to abort, but the
/// wait must be short, because the panic may instead be one that the node's thread catches.
const PANIC_TIMEOUT: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogFormat {
    Text,
    Json,
}

/// A guard that flushes the last lines when it is dropped. Keep it until the process is about to
/// exit.
pub struct Logging(());

impl Drop for Logging {
    fn drop(&mut self) {
        write_last_lines();
    }
}

/// Does nothing if the embedding program already takes `tracing` events. A level that is given
/// overrides the environment's.
pub fn start_logging(format: LogFormat, level: Option<Level>) -> Logging {
    let filter = match (level, EnvFilter::try_from_env(FILTER_VARIABLE)) {
        (None, Ok(filter)) => filter,
        (level, _) => EnvFilter::new(level.unwrap_or(Level::INFO).as_str()),
    };
    let writer = match outlet::start() {
        Ok(()) => BoxMakeWriter::new(|| Outlet),
        // A node cannot start without threads either, and it must still be able to report that
        // error.
        Err(_) => BoxMakeWriter::new(io::stderr),
    };
    let builder = tracing_subscriber::fmt().with_env_filter(filter).with_writer(writer);
    // Otherwise the subscriber would report a failed write on standard error, and panic when that
    // failed too.
    let builder = builder.log_internal_errors(false);
    let started = match format {
        LogFormat::Text => builder.with_target(false).try_init(),
        LogFormat::Json => builder.json().flatten_event(true).try_init(),
    };
    if started.is_ok() {
        panic::set_hook(Box::new(move |panic| tell_of_panic(format, panic)));
    }
    Logging(())
}

/// Waits a short time for the queued lines to be written. Call this before the process exits.
pub fn write_last_lines() {
    outlet::drain(EXIT_TIMEOUT);
}

fn tell_of_panic(format: LogFormat, panic: &PanicHookInfo<'_>) {
    let backtrace = Backtrace::capture();
    let text = match backtrace.status() {
        BacktraceStatus::Captured => format!("{panic}\n{backtrace}"),
        _ => panic.to_string(),
    };
    match format {
        // This bypasses the log filter, so that a panic is always printed, as in any other program.
        LogFormat::Text => drop(Outlet.write_all((text + "\n").as_bytes())),
        LogFormat::Json => tracing::error!(event = "panic", "{text}"),
    }
    outlet::drain(PANIC_TIMEOUT);
}
