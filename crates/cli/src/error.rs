//! Why a command did not finish, and the exit status that says so.

use std::io::{self, IsTerminal, Write};
use std::process::ExitCode;

use waypoint_compiler::{BuildError, Diagnostics};
use waypoint_machine::Failure;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Bad usage or input.
    #[error("error: {0}")]
    Input(String),
    /// The source is not a program.
    #[error("{}", .0.render(errors_are_in_colour()))]
    Compile(Diagnostics),
    /// The program ran, and failed.
    #[error("{}", .0.traceback.trim_end())]
    Program(Box<Failure>),
    /// The work failed, through no fault of the program's.
    #[error("error: {0}")]
    Work(String),
    #[error("error: cannot write to standard output: {0}")]
    Output(io::Error),
}

impl Error {
    pub fn report(&self) -> ExitCode {
        // A reader that has seen enough, such as `head`, needs no message.
        let reader_left =
            matches!(self, Error::Output(error) if error.kind() == io::ErrorKind::BrokenPipe);
        if !reader_left {
            // If standard error is closed too, the exit status is all that can be said.
            let _ = writeln!(io::stderr(), "{self}");
        }
        match self {
            Error::Program(_) | Error::Work(_) | Error::Output(_) => ExitCode::from(1),
            Error::Input(_) | Error::Compile(_) => ExitCode::from(2),
        }
    }
}

impl From<BuildError> for Error {
    fn from(error: BuildError) -> Error {
        match error {
            BuildError::Compile(diagnostics) => Error::Compile(diagnostics),
            BuildError::Failed { failure, .. } => Error::Program((*failure).into()),
            BuildError::Read { .. } => Error::Input(error.to_string()),
            _ => Error::Work(error.to_string()),
        }
    }
}

fn errors_are_in_colour() -> bool {
    io::stderr().is_terminal() && std::env::var_os("NO_COLOR").is_none_or(|set| set.is_empty())
}
