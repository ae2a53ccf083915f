//! `waypoint serve`: runs one node until SIGTERM or SIGINT.

use std::path::PathBuf;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use tracing::Level;
use waypoint_server::LogFormat;

use crate::error::Error;
use crate::local_path::local_path;

#[derive(clap::Args)]
pub struct Serve {
    /// The cluster's directory
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// The node's name, such as n0
    node: String,
    /// Where all of its state is kept [default: DIR/NODE]
    #[arg(long, value_name = "PATH", value_parser = local_path())]
    data: Option<PathBuf>,
    /// How much memory it uses to cache what is on its disk, such as 2GiB [default: about an eighth of its memory, up to 512MiB]
    #[arg(long, value_name = "SIZE", env = "WAYPOINT_CACHE")]
    cache: Option<bytesize::ByteSize>,
    /// How it logs, on standard error
    #[arg(long, value_name = "FORMAT", env = "WAYPOINT_LOG_FORMAT", default_value = "text")]
    log_format: Format,
    // The level `debug`, here or in `WAYPOINT_LOG`, adds lines such as why a connection failed. Use
    // it while tracing such a fault. No journal entry covers it, so neither its gain nor its cost
    // was measured, and no reason for its being off is recorded.
    /// The least severe that it logs [default: what WAYPOINT_LOG says, or info]
    #[arg(long, value_name = "LEVEL", value_parser = level_parser())]
    log_level: Option<Level>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Text,
    Json,
}

fn level_parser() -> impl TypedValueParser<Value = Level> {
    PossibleValuesParser::new(["error", "warn", "info", "debug"]).try_map(|name| name.parse())
}

impl Serve {
    pub fn run(self) -> Result<(), Error> {
        let data = self.data.unwrap_or_else(|| self.directory.join(&self.node));
        let format = match self.log_format {
            Format::Text => LogFormat::Text,
            Format::Json => LogFormat::Json,
        };
        waypoint_server::keep_files_private();
        let _logging = waypoint_server::start_logging(format, self.log_level);
        let cache_bytes = self.cache.map(|size| size.0);
        match waypoint_server::serve(
            &self.directory,
            &self.node,
            &data,
            cache_bytes,
            crate::RELEASE,
        ) {
            // Whatever collects the log expects JSON on every line, and most of all on the last.
            Err(error) if format == LogFormat::Json => {
                tracing::error!(event = "failed", "{error}");
                Err(Error::Logged { is_bad_input: error.is_bad_input() })
            }
            outcome => Ok(outcome?),
        }
    }
}
