//! `waypoint place`: an operator's changes to one place.

use crate::connection::ClusterOption;
use crate::error::Error;

#[derive(clap::Subcommand)]
pub enum Place {
    /// Change a place's settings, with effect before this returns
    Set {
        /// The place's name
        place: String,
        /// How many agents it holds before it refuses arrivals
        #[arg(long, value_name = "AGENTS")]
        capacity: u64,
    },
}

impl Place {
    pub fn run(self, named: &ClusterOption) -> Result<(), Error> {
        named.with_client(async |client| match self {
            Place::Set { place, capacity } => Ok(client.set_capacity(&place, capacity).await?),
        })
    }
}
