//! `waypoint upgrade`: ends a rolling upgrade.

use crate::connection::ClusterOption;
use crate::error::Error;
use crate::output;

#[derive(clap::Subcommand)]
pub enum Upgrade {
    /// Switch the cluster to the format of the release that every node now runs. It cannot be undone
    Finalize,
}

impl Upgrade {
    pub fn run(self, named: &ClusterOption) -> Result<(), Error> {
        named.with_client(async |client| {
            output::note(&format!("the cluster uses format {}", client.finalize_upgrade().await?));
            Ok(())
        })
    }
}
