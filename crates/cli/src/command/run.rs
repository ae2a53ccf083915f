//! `waypoint run`: builds a program, and runs one agent in this process.

use std::path::PathBuf;

use waypoint_compiler::{BuildError, Built, Sources};

use crate::budget::BudgetOptions;
use crate::error::Error;
use crate::output;

#[derive(clap::Args)]
pub struct Run {
    /// The program's main file
    file: PathBuf,
    /// The arguments of `main`, each a JSON value
    #[arg(value_name = "JSON_ARG", value_parser = json_argument, allow_negative_numbers = true)]
    arguments: Vec<String>,
    #[command(flatten)]
    budget: BudgetOptions,
}

impl Run {
    pub fn run(self) -> Result<(), Error> {
        self.build()?;
        Ok(())
    }

    /// Prints what the top levels printed, even if one of them failed.
    fn build(&self) -> Result<Built, Error> {
        let built = waypoint_compiler::build(&Sources::at(&self.file), self.budget.budget());
        if let Ok(Built { output, .. }) | Err(BuildError::Failed { output, .. }) = &built {
            output::write(output)?;
        }
        Ok(built?)
    }
}

/// Checks the text but keeps it as it is, so that big integers and the order of keys survive.
fn json_argument(text: &str) -> Result<String, String> {
    match serde_json::from_str::<serde::de::IgnoredAny>(text) {
        Ok(_) => Ok(text.to_owned()),
        Err(error) => Err(format!("it is not JSON: {error}. Write a string as '\"text\"'")),
    }
}
