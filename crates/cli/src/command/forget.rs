//! `waypoint forget`: frees a batch's outcomes. Its name is refused from then on.

use crate::connection::ClusterOption;
use crate::error::Error;

#[derive(clap::Args)]
pub struct Forget {
    /// The batch's name
    batch: String,
}

impl Forget {
    pub fn run(self, named: &ClusterOption) -> Result<(), Error> {
        named.with_client(async |client| Ok(client.forget(&self.batch).await?))
    }
}
