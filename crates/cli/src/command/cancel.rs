//! `waypoint cancel`: returns once the cancellation is durable, and every place where an agent may be
//! has it. The agents may still be unwinding.

use crate::connection::ClusterOption;
use crate::error::Error;

#[derive(clap::Args)]
pub struct Cancel {
    /// The batch's name
    batch: String,
    /// The one launch to cancel [default: all]
    id: Option<String>,
    /// End the agents without running their `finally` blocks, even if they are unwinding already
    #[arg(long)]
    kill: bool,
}

impl Cancel {
    pub fn run(self, named: &ClusterOption) -> Result<(), Error> {
        let (batch, id) = (&self.batch, self.id.as_deref());
        named.with_client(async |client| match self.kill {
            true => Ok(client.kill(batch, id).await?),
            false => Ok(client.cancel(batch, id).await?),
        })
    }
}
