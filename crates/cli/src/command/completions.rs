//! `waypoint completions`: prints the script that completes commands and options in a shell.

use clap::CommandFactory;
use clap_complete::Shell;

use crate::error::Error;
use crate::output;

#[derive(clap::Args)]
#[command(after_help = "For example, in ~/.bashrc:  source <(waypoint completions bash)")]
pub struct Completions {
    /// The shell that will read it
    shell: Shell,
}

impl Completions {
    pub fn run(self) -> Result<(), Error> {
        // The generator panics if a write fails, which one to memory cannot.
        let mut script = Vec::new();
        clap_complete::generate(
            self.shell,
            &mut crate::Options::command(),
            "waypoint",
            &mut script,
        );
        output::write(&String::from_utf8_lossy(&script))
    }
}
