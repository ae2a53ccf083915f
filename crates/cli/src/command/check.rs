//! `waypoint check`: builds a program as `launch` does, and warns of what its functions cannot do.

use std::path::PathBuf;

use crate::budget::BudgetOptions;
use crate::error::Error;
use crate::program::{ImportPaths, build_to_launch};

#[derive(clap::Args)]
pub struct Check {
    /// The program's main file
    file: PathBuf,
    #[command(flatten)]
    imports: ImportPaths,
    #[command(flatten)]
    budget: BudgetOptions,
}

impl Check {
    pub fn run(self) -> Result<(), Error> {
        let note = |text: String| text.lines().for_each(crate::output::note);
        let checked = waypoint_compiler::check(&self.imports.sources(&self.file)?);
        checked.iter().flatten().for_each(|warnings| note(warnings.to_string()));
        build_to_launch(&self.file, &self.imports, &self.budget)?;
        // The build did not meet this mistake, so it is in a function, and `launch` would go on.
        if let Err(mistake) = checked {
            note(mistake.to_string());
        }
        Ok(())
    }
}
