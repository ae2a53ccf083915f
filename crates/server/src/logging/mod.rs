//! What a node says on standard error, as text or as a JSON object on each line.
//!
//! The node itself has no IO, and logs nothing. `event_log.rs` looks at it, and tells what has changed.
//! Every line leaves through `outlet.rs`, so logging never blocks.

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
/// A panic may be an abort's last word, but also one that is caught on the node's thread.
const PANIC_TIMEOUT: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogFormat {
    Text,
    Json,
}

/// Keep it until the process is about to exit, for the last lines are written when it is dropped.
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
        // No node can start without threads either, and it must still be able to say so.
        Err(_) => BoxMakeWriter::new(io::stderr),
    };
    let builder = tracing_subscriber::fmt().with_env_filter(filter).with_writer(writer);
    // It would report a failed write on standard error too, and panic when that failed as well.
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

/// For the process is about to exit.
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
        // Whatever the filter says, as with any program's panic.
        LogFormat::Text => drop(Outlet.write_all((text + "\n").as_bytes())),
        LogFormat::Json => tracing::error!(event = "panic", "{text}"),
    }
    outlet::drain(PANIC_TIMEOUT);
}
