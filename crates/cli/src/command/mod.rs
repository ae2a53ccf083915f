//! One file for each command.

mod check;
mod run;

use crate::error::Error;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Compile a program, and show each error in its source line
    Check(check::Check),
    /// Run a program's top level and then its `main`, printing its output and its result
    Run(run::Run),
}

impl Command {
    pub fn run(self) -> Result<(), Error> {
        match self {
            Command::Check(check) => check.run(),
            Command::Run(run) => run.run(),
        }
    }
}
