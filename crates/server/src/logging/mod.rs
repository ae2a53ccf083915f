//! What a node says on standard error, as text or as a JSON object on each line.
//!
//! The node itself has no IO, and logs nothing. `diary.rs` looks at it, and tells what has changed.

mod diary;
mod news;

use std::io;

use tracing::Level;
use tracing_subscriber::EnvFilter;

pub use self::diary::Diary;

/// It takes a level, or one for each module, as in `WAYPOINT_LOG=info,waypoint_server::transport=debug`.
const FILTER_VARIABLE: &str = "WAYPOINT_LOG";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogFormat {
    Text,
    Json,
}

/// Does nothing if the embedding program already takes `tracing` events. A level that is given
/// overrides the environment's.
pub fn start_logging(format: LogFormat, level: Option<Level>) {
    let filter = match (level, EnvFilter::try_from_env(FILTER_VARIABLE)) {
        (None, Ok(filter)) => filter,
        (level, _) => EnvFilter::new(level.unwrap_or(Level::INFO).as_str()),
    };
    let builder = tracing_subscriber::fmt().with_env_filter(filter).with_writer(io::stderr);
    // It would report a failed write on standard error too, and panic when that failed as well.
    let builder = builder.log_internal_errors(false);
    match format {
        LogFormat::Text => drop(builder.with_target(false).try_init()),
        LogFormat::Json => {
            drop(builder.json().flatten_event(true).try_init());
            std::panic::set_hook(Box::new(|panic| tracing::error!(event = "panic", "{panic}")));
        }
    }
}
