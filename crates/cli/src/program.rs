//! Builds a program, for the commands that start agents.

use std::path::Path;

use waypoint_compiler::{BuildError, Sources};
use waypoint_machine::{Budget, Module, Program};

use crate::error::Error;

pub struct Built {
    pub modules: Vec<Module>,
    pub has_main: bool,
}

/// Gives `print` what the top levels printed, even if one of them failed.
pub fn build(
    file: &Path,
    budget: Budget,
    print: impl FnOnce(&str) -> Result<(), Error>,
) -> Result<Built, Error> {
    let built = waypoint_compiler::build(&Sources::at(file), budget);
    if let Ok(waypoint_compiler::Built { output, .. }) | Err(BuildError::Failed { output, .. }) =
        &built
    {
        print(output)?;
    }
    let modules = built?.modules;
    let has_main = Program::link(&modules).map_err(BuildError::from)?.has_main();
    Ok(Built { modules, has_main })
}

pub fn lacks_main(file: &Path) -> Error {
    Error::Input(format!("{} has no `main` for an agent to start in: define one", file.display()))
}
