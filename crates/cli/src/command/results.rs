//! `waypoint results`: a line for each launch that has ended, whether it failed or not.

use futures_util::StreamExt;
use waypoint_client::api::check_expected;

use crate::connection::ClusterOption;
use crate::error::Error;
use crate::{child_failures, output};

#[derive(clap::Args)]
pub struct Results {
    /// The batch's name
    batch: String,
    /// Keep printing until no `launch` is sending to the batch, and every launch has ended. Fail if a `launch` did not finish
    #[arg(long)]
    wait: bool,
    /// Fail unless exactly this many outcomes were printed
    #[arg(long, value_name = "N")]
    expect: Option<u64>,
}

impl Results {
    pub fn run(self, named: &ClusterOption) -> Result<(), Error> {
        named.with_client(async |client| {
            let (mut count, mut incomplete) = (0, 0);
            let outcomes = client.results(&self.batch, self.wait);
            let printing = output::json_lines(outcomes.inspect(|outcome| {
                count += 1;
                incomplete += usize::from(outcome.as_ref().is_ok_and(|it| it.output_incomplete));
            }));
            child_failures::announce_during(&client, &self.batch, printing).await?;
            if incomplete > 0 {
                let outcomes = output::count(incomplete, "outcome");
                output::note(&format!(
                    "{outcomes} may lack lines of output: see `output_incomplete`"
                ));
            }
            if count == 0 {
                let batch = &self.batch;
                output::note(&match self.wait {
                    true => format!("the batch `{batch}` has no launches"),
                    false => format!("no launch of `{batch}` has ended: --wait waits for them"),
                });
            }
            Error::unless_whole(check_expected(&self.batch, self.expect, count).err())
        })
    }
}
