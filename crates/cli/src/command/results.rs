//! `waypoint results`: a line for each launch that has ended, whether it failed or not.

use crate::connection::ClusterOption;
use crate::error::Error;
use crate::output;

#[derive(clap::Args)]
pub struct Results {
    /// The batch's name
    batch: String,
    /// Keep printing until every acknowledged launch has ended
    #[arg(long)]
    wait: bool,
}

impl Results {
    pub fn run(self, named: &ClusterOption) -> Result<(), Error> {
        named.with_client(async |client| {
            output::json_lines(client.results(&self.batch, self.wait)).await
        })
    }
}
