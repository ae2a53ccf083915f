//! The `waypoint` command. Data goes to standard output, and progress and errors to standard error.
//!
//! Each command is a file in `command/`, with its options and a `run` that returns an
//! [`error::Error`], which decides the exit status.

mod allocator;
mod budget;
mod child_failures;
mod command;
mod connection;
mod decoding;
mod error;
mod input;
mod local_path;
mod narrator;
mod output;
mod places_file;
mod program;
mod progress;
mod report;
mod saved_tables;
mod spreadsheet;
mod table;

use std::process::ExitCode;
use std::sync::LazyLock;

use clap::{CommandFactory, FromArgMatches, Parser};

/// The version and the commit, from `build.rs`.
const RELEASE: &str = env!("WAYPOINT_RELEASE");

static VERSION: LazyLock<String> =
    LazyLock::new(|| format!("{RELEASE} ({})", waypoint_server::compatibility()));

#[derive(Parser)]
#[command(version = VERSION.as_str(), about)]
struct Options {
    #[command(flatten)]
    cluster: connection::ClusterOption,
    #[command(subcommand)]
    command: command::Command,
}

fn main() -> ExitCode {
    let matches = Options::command().get_matches();
    let mut options = Options::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
    options.cluster.note_sources(&matches);
    match options.command.run(&options.cluster) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => error.report(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `cluster up` and `cluster down` rely on this to read a running node's command line.
    #[test]
    fn each_option_of_serve_is_long_and_takes_one_value() {
        let mut command = Options::command();
        command.build();
        let arguments = command.find_subcommand("serve").unwrap().get_arguments();
        for option in arguments.filter(|it| !it.is_positional() && it.get_id() != "help") {
            assert_eq!((option.get_short(), option.get_num_args()), (None, Some(1.into())));
        }
    }
}
