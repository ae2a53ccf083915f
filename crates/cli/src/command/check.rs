//! `waypoint check`: compiles a program and the files in its directory that it imports, and runs nothing.

use std::path::PathBuf;

use crate::error::Error;
use crate::program::ImportPaths;

#[derive(clap::Args)]
pub struct Check {
    /// The program's main file
    file: PathBuf,
    #[command(flatten)]
    imports: ImportPaths,
}

impl Check {
    pub fn run(self) -> Result<(), Error> {
        for warnings in waypoint_compiler::check(&self.imports.sources(&self.file)?)? {
            warnings.to_string().lines().for_each(crate::output::note);
        }
        Ok(())
    }
}
