//! `waypoint close`: gives up a batch's unfinished launchers. What they have launched runs on.

use crate::connection::ClusterOption;
use crate::error::Error;
use crate::output;

#[derive(clap::Args)]
pub struct Close {
    /// The batch's name
    batch: String,
}

impl Close {
    pub fn run(self, named: &ClusterOption) -> Result<(), Error> {
        named.with_client(async |client| {
            for launcher in client.close(&self.batch).await? {
                output::note(&format!("gave up a launcher: {}", launcher.describe()));
            }
            Ok(())
        })
    }
}
