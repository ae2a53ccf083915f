//! `waypoint serve`: runs one node until SIGTERM or SIGINT.

use std::path::PathBuf;

use crate::error::Error;

#[derive(clap::Args)]
pub struct Serve {
    /// The cluster's directory
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// The node's name, such as n0
    node: String,
    /// Where all of its state is kept [default: DIR/NODE]
    #[arg(long, value_name = "PATH")]
    data: Option<PathBuf>,
}

impl Serve {
    pub fn run(self) -> Result<(), Error> {
        let data = self.data.unwrap_or_else(|| self.directory.join(&self.node));
        Ok(waypoint_server::serve(&self.directory, &self.node, &data, crate::RELEASE)?)
    }
}
