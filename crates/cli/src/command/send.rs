//! `waypoint send`: a message from outside, for a launch's `main`.

use waypoint_client::api::{Code, Json};

use crate::connection::ClusterOption;
use crate::decoding::decoded;
use crate::error::Error;

#[derive(clap::Args)]
pub struct Send {
    /// The batch's name
    batch: String,
    /// The launch's id
    id: String,
    /// The value that `receive()` returns, or `-` to read it from standard input
    #[arg(value_name = "JSON", allow_negative_numbers = true)]
    value: String,
}

impl Send {
    pub fn run(self, named: &ClusterOption) -> Result<(), Error> {
        let not_json = |reason: String| {
            Error::Input(format!(
                "the message is not JSON, such as '\"yes\"' or '{{\"n\": 1}}': {reason}"
            ))
        };
        let text = match self.value.as_str() {
            "-" => std::io::read_to_string(decoded(std::io::stdin()))
                .map_err(|it| not_json(it.to_string()))?,
            _ => self.value,
        };
        let value = Json::parse(&text).map_err(|problem| not_json(problem.message))?;
        named.with_client(async |client| {
            client.send(&self.batch, &self.id, value).await.map_err(|error| match error.code() {
                Some(
                    Code::LaunchEnded | Code::OutcomeUnknown | Code::NoSuchLaunch | Code::Forgotten,
                ) => Error::Work(error.to_string()),
                _ => error.into(),
            })
        })
    }
}
