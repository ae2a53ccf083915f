//! `waypoint check`: compiles a program and the siblings that it imports, and runs nothing.

use std::path::PathBuf;

use waypoint_compiler::Sources;

use crate::error::Error;

#[derive(clap::Args)]
pub struct Check {
    /// The program's main file
    file: PathBuf,
}

impl Check {
    pub fn run(self) -> Result<(), Error> {
        Ok(waypoint_compiler::check(&Sources::at(&self.file))?)
    }
}
