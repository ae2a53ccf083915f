//! `waypoint retry`: resumes held agents from their last waits.

use std::collections::BTreeMap;
use std::path::PathBuf;

use waypoint_client::api::{self, Retried};

use crate::budget::BudgetOptions;
use crate::connection::ClusterOption;
use crate::error::Error;
use crate::{output, program};

#[derive(clap::Args)]
#[command(after_help = "A part of the budget that is not given stays as each launch has it.")]
pub struct Retry {
    /// The batch's name
    batch: String,
    /// The one launch to retry [default: all that are held]
    id: Option<String>,
    /// Retry only the agents that are held for this type of error, such as ValueError
    #[arg(long, value_name = "TYPE")]
    error: Option<String>,
    /// Go on with this corrected program
    #[arg(long, value_name = "FILE.py")]
    code: Option<PathBuf>,
    /// Take the corrected program however it edits code that has run. The agents' values are not computed again
    #[arg(long, requires = "code")]
    keep_values: bool,
    /// Make each agent's last wait again, if that was a GET, a call that raised TimeoutError or whose status is now in retry_on, or a refused hop
    #[arg(long)]
    ask_again: bool,
    /// Change nothing, and say how many launches could go on, and why the others could not
    #[arg(long)]
    dry_run: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    imports: program::ImportPaths,
    #[command(flatten)]
    budget: BudgetOptions,
}

impl Retry {
    pub fn run(self, named: &ClusterOption) -> Result<(), Error> {
        let request = api::Retry {
            id: self.id,
            error: self.error,
            limits: self.budget.limits(),
            keep_values: self.keep_values,
            ask_again: self.ask_again,
            dry_run: self.dry_run,
            ..api::Retry::default()
        };
        named.with_client(async |client| {
            let code = match &self.code {
                Some(file) => {
                    Some(program::upload(&client, file, &self.imports, &self.budget).await?)
                }
                None => None,
            };
            let answer = client.retry(&self.batch, request, code.as_ref()).await?;
            let verb = if self.dry_run { "can be retried" } else { "retried" };
            output::write(&match self.json {
                true => output::json_line(&answer)?,
                false => format!("{} {verb}\n", output::launches(answer.retried)),
            })?;
            if answer.refused == 0 { Ok(()) } else { Err(Error::Work(describe_refusals(&answer))) }
        })
    }
}

fn describe_refusals(Retried { refused, refusals, .. }: &Retried) -> String {
    let mut by_reason: BTreeMap<&str, Vec<&str>> = BTreeMap::new();
    refusals.iter().for_each(|it| by_reason.entry(&it.reason).or_default().push(&it.id));
    let mut text = format!("{} cannot be retried, and will stay held", output::launches(*refused));
    for (reason, ids) in by_reason {
        text += &format!("\n  {}", output::one_line(&format!("{}: {reason}", ids.join(", "))));
    }
    match refused.saturating_sub(refusals.len() as u64) {
        0 => text,
        unlisted => format!("{text}\n  and {unlisted} more"),
    }
}
