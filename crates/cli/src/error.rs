//! Why a command did not finish, and the exit status that says so.

use std::io::{self, IsTerminal, Write};
use std::process::ExitCode;

use waypoint_client::api::Problem;
use waypoint_compiler::{BuildError, Diagnostics};

use crate::{output, report};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Bad usage or input.
    #[error("error: {0}")]
    Input(String),
    /// The source is not a program.
    #[error("{}", .0.render(errors_are_in_colour()))]
    Compile(Diagnostics),
    /// The program ran, and failed with this report.
    #[error("{}", .0.trim_end())]
    Program(String),
    /// The work failed, through no fault of the program's.
    #[error("error: {0}")]
    Work(String),
    #[error("error: cannot write to standard output: {0}")]
    Output(io::Error),
    /// A node has failed, and its log says why.
    #[error("see the log")]
    Logged { is_bad_input: bool },
    /// By the signal with this number.
    #[error("interrupted")]
    Interrupted(u8),
}

impl Error {
    /// Fails with the `error` of an answer that has one.
    pub fn unless_whole(error: Option<Problem>) -> Result<(), Error> {
        error.map_or(Ok(()), |it| Err(Error::Work(format!("{}: {}", it.message, it.remedy))))
    }

    fn judged(is_bad_input: bool, error: impl ToString) -> Error {
        if is_bad_input { Error::Input(error.to_string()) } else { Error::Work(error.to_string()) }
    }

    /// Reports and names may come from anyone's agents. Only the compiler's colours are ours.
    fn for_a_terminal(&self) -> String {
        match self {
            Error::Compile(_) => self.to_string(),
            _ => output::defuse(&self.to_string()),
        }
    }

    pub fn report(&self) -> ExitCode {
        // A reader that has seen enough, such as `head`, needs no message.
        let reader_left =
            matches!(self, Error::Output(error) if error.kind() == io::ErrorKind::BrokenPipe);
        if !reader_left && !matches!(self, Error::Logged { .. }) {
            // If standard error is closed too, the exit status is all that can be said.
            let _ = writeln!(io::stderr(), "{}", self.for_a_terminal());
        }
        match self {
            Error::Program(_) | Error::Work(_) | Error::Output(_) => ExitCode::from(1),
            Error::Input(_) | Error::Compile(_) => ExitCode::from(2),
            Error::Logged { is_bad_input } => ExitCode::from(if *is_bad_input { 2 } else { 1 }),
            // As a shell would report it.
            Error::Interrupted(signal) => ExitCode::from(128 + signal),
        }
    }
}

impl From<BuildError> for Error {
    fn from(error: BuildError) -> Error {
        match error {
            BuildError::Compile(diagnostics) => Error::Compile(diagnostics),
            BuildError::Failed { failure, .. } => {
                Error::Program(report::with_help(&failure.traceback, failure.help.as_deref()))
            }
            BuildError::Read { .. } => Error::Input(error.to_string()),
            _ => Error::Work(error.to_string()),
        }
    }
}

impl From<waypoint_client::Error> for Error {
    fn from(error: waypoint_client::Error) -> Error {
        Error::judged(error.is_bad_input(), error)
    }
}

impl From<waypoint_config::Error> for Error {
    fn from(error: waypoint_config::Error) -> Error {
        use waypoint_config::Error::{Credentials, Store};
        Error::judged(!matches!(error, Credentials(_) | Store(_)), error)
    }
}

impl From<waypoint_server::ServeError> for Error {
    fn from(error: waypoint_server::ServeError) -> Error {
        Error::judged(error.is_bad_input(), error)
    }
}

impl From<waypoint_local::Error> for Error {
    /// A child's exit status has already said whose fault it was.
    fn from(error: waypoint_local::Error) -> Error {
        use waypoint_local::Error::{Died, Init, NoPorts};
        let is_bad_input = match &error {
            Died { status, .. } => status.code() == Some(2),
            other => matches!(other, Init(_) | NoPorts { .. }),
        };
        Error::judged(is_bad_input, error)
    }
}

impl From<waypoint_night::Error> for Error {
    fn from(error: waypoint_night::Error) -> Error {
        use waypoint_night::Error::{Client, NoLocalNodes, Nodes};
        match error {
            Client(error) => error.into(),
            Nodes(error) => error.into(),
            other => Error::judged(matches!(other, NoLocalNodes), other),
        }
    }
}

fn errors_are_in_colour() -> bool {
    io::stderr().is_terminal() && std::env::var_os("NO_COLOR").is_none_or(|set| set.is_empty())
}
