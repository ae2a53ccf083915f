//! `waypoint results`: a line for each launch that has ended, whether it failed or not.

use futures_util::StreamExt;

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
            let mut is_empty = true;
            let outcomes = client.results(&self.batch, self.wait);
            output::json_lines(outcomes.inspect(|_| is_empty = false)).await?;
            if is_empty {
                // A mistyped name is a batch like any other, and would pass in silence.
                let (batch, hint) = (&self.batch, "`waypoint batches` shows those that there are");
                output::note(&match self.wait {
                    true => format!("the batch `{batch}` has no launches: {hint}"),
                    false => format!("no launch of `{batch}` has ended: --wait waits for them"),
                });
            }
            Ok(())
        })
    }
}
