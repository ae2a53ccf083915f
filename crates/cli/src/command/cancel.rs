//! `waypoint cancel`: returns once the cancellation is durable. The agents end at their next waits.

use waypoint_client::Client;

use crate::connection::ClusterOption;
use crate::error::Error;
use crate::output;

#[derive(clap::Args)]
pub struct Cancel {
    /// The batch's name
    batch: String,
    /// The one launch to cancel [default: all]
    id: Option<String>,
}

impl Cancel {
    pub fn run(self, named: &ClusterOption) -> Result<(), Error> {
        named.with_client(async |client| {
            client.cancel(&self.batch, self.id.as_deref()).await?;
            // A mistyped name is a batch like any other, and would pass in silence.
            if self.id.is_none() && is_unknown(&client, &self.batch).await {
                output::note(&format!(
                    "no batch named `{}` is known: `waypoint batches` shows those that there are",
                    self.batch
                ));
            }
            Ok(())
        })
    }
}

/// Only if every home says so.
async fn is_unknown(client: &Client, batch: &str) -> bool {
    let Ok(all) = client.batches().await else { return false };
    all.unreachable.is_empty() && all.batches.iter().all(|each| each.name != batch)
}
