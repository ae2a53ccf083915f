//! The `waypoint` command. Data goes to standard output, and progress and errors to standard error.
//!
//! Each command is a file in `command/`, with its options and a `run` that returns an
//! [`error::Error`], which decides the exit status.

mod budget;
mod command;
mod error;
mod output;

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(version, about)]
struct Options {
    #[command(subcommand)]
    command: command::Command,
}

fn main() -> ExitCode {
    match Options::parse().command.run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => error.report(),
    }
}
