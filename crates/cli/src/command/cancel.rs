//! `waypoint cancel`: returns once the cancellation is durable, and every place where an agent may be
//! has it. The agents end at their next waits.

use crate::connection::ClusterOption;
use crate::error::Error;

#[derive(clap::Args)]
pub struct Cancel {
    /// The batch's name
    batch: String,
    /// The one launch to cancel [default: all]
    id: Option<String>,
}

impl Cancel {
    pub fn run(self, named: &ClusterOption) -> Result<(), Error> {
        named.with_client(async |client| Ok(client.cancel(&self.batch, self.id.as_deref()).await?))
    }
}
