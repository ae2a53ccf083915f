//! `waypoint results`: a line for each launch that has ended, whether it failed or not.

use futures_util::StreamExt;

use crate::connection::ClusterOption;
use crate::error::Error;
use crate::{child_failures, output};

#[derive(clap::Args)]
pub struct Results {
    /// The batch's name
    batch: String,
    /// Keep printing until no `launch` is sending to the batch, and every launch has ended
    #[arg(long)]
    wait: bool,
}

impl Results {
    pub fn run(self, named: &ClusterOption) -> Result<(), Error> {
        named.with_client(async |client| {
            let mut is_empty = true;
            let outcomes = client.results(&self.batch, self.wait);
            let printing = output::json_lines(outcomes.inspect(|_| is_empty = false));
            child_failures::announce_during(&client, &self.batch, printing).await?;
            if is_empty {
                let batch = &self.batch;
                output::note(&match self.wait {
                    true => format!("the batch `{batch}` has no launches"),
                    false => format!("no launch of `{batch}` has ended: --wait waits for them"),
                });
            }
            Ok(())
        })
    }
}
