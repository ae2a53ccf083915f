//! `waypoint run`: builds a program, and runs its `main` in this process.
//!
//! There are no places here, so of the machine's requests only those for the clock and for
//! randomness can be answered.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use waypoint_compiler::{BuildError, Built, Sources};
use waypoint_machine::{Answer, Ending, Machine, Output, Program, Request, Stop};

use crate::budget::BudgetOptions;
use crate::error::Error;
use crate::output;

const MAIN_HANDLE: &[u8] = b"main";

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
        let program = Program::link(&self.build()?.modules).map_err(BuildError::from)?;
        if program.has_main() {
            return self.run_main(Arc::new(program));
        }
        if self.arguments.is_empty() {
            return Ok(());
        }
        let file = self.file.display();
        Err(Error::Input(format!("{file} has no `main` to take the arguments: define one")))
    }

    /// Prints what the top levels printed, even if one of them failed.
    fn build(&self) -> Result<Built, Error> {
        let built = waypoint_compiler::build(&Sources::at(&self.file), self.budget.budget());
        if let Ok(Built { output, .. }) | Err(BuildError::Failed { output, .. }) = &built {
            output::write(output)?;
        }
        Ok(built?)
    }

    fn run_main(&self, program: Arc<Program>) -> Result<(), Error> {
        let arguments = format!("[{}]", self.arguments.join(","));
        let mut machine = Machine::launch(program, &arguments, MAIN_HANDLE, self.budget.budget())
            .map_err(|failure| Error::Program(failure.into()))?;
        loop {
            let stop = machine.run();
            print_output(&mut machine)?;
            match stop {
                Stop::Request(request) => self.answer(&mut machine, request)?,
                Stop::Ended(Ending::Json(result)) if result == "null" => return Ok(()),
                Stop::Ended(Ending::Json(result)) => return output::write(&(result + "\n")),
                Stop::Failed(failure) => return Err(Error::Program(failure.into())),
                other => return Err(Error::Work(format!("`main` stopped oddly: {other:?}"))),
            }
        }
    }

    fn answer(&self, machine: &mut Machine, request: Request) -> Result<(), Error> {
        let answer = match request {
            Request::Now => Answer::Number(now_seconds()),
            Request::Random { bytes } => Answer::Bytes(random_bytes(bytes)?.into()),
            Request::Sleep { seconds } => {
                let duration = Duration::try_from_secs_f64(seconds.max(0.0));
                std::thread::sleep(duration.unwrap_or(Duration::MAX));
                // A wait ends a step, and fuel is for each step.
                machine.refuel(self.budget.budget().fuel);
                Answer::Done
            }
            _ => {
                let reason = "this call needs a cluster, and this build of Waypoint has none";
                return Err(Error::Program(machine.failure("Unsupported", reason).into()));
            }
        };
        machine.resume(answer);
        Ok(())
    }
}

fn print_output(machine: &mut Machine) -> Result<(), Error> {
    machine.take_output().iter().try_for_each(|piece| match piece {
        Output::Text(text) => output::write(text),
        Output::Import(_) => Ok(()),
    })
}

/// To a microsecond, as the language promises.
fn now_seconds() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as f64 / 1e6
}

fn random_bytes(count: usize) -> Result<Vec<u8>, Error> {
    let mut bytes = vec![0; count];
    getrandom::fill(&mut bytes).map_err(|error| Error::Work(format!("no randomness: {error}")))?;
    Ok(bytes)
}

/// Checks the text but keeps it as it is, so that big integers and the order of keys survive.
fn json_argument(text: &str) -> Result<String, String> {
    match serde_json::from_str::<serde::de::IgnoredAny>(text) {
        Ok(_) => Ok(text.to_owned()),
        Err(error) => Err(format!("it is not JSON: {error}. Write a string as '\"text\"'")),
    }
}
