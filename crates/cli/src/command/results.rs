//! `waypoint results`: a line for each launch that has ended or is held.

use std::future::ready;

use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use waypoint_client::api::{Ending, Outcome, check_expected};

use crate::connection::ClusterOption;
use crate::error::Error;
use crate::{child_failures, output, spreadsheet};

const COLUMNS: [&str; 7] = ["id", "status", "result", "error", "message", "place", "output"];

#[derive(clap::Args)]
pub struct Results {
    /// The batch's name
    batch: String,
    /// Keep printing until no `launch` is sending to the batch, and every launch has ended or is held. Fail if a `launch` did not finish
    #[arg(long)]
    wait: bool,
    /// Fail unless there are exactly this many outcomes, of any status
    #[arg(long, value_name = "N")]
    expect: Option<u64>,
    /// Print only the launches with this status, or with any of several
    #[arg(long, value_delimiter = ',')]
    status: Vec<Status>,
    /// Print CSV, for a spreadsheet
    #[arg(long)]
    csv: bool,
    /// Wait as --wait does, and fail if any agent has failed or is held, even a child of a launch that is done
    #[arg(long)]
    check: bool,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Status {
    Done,
    Failed,
    Held,
}

#[derive(Default)]
struct Counts {
    all: u64,
    failed: u64,
    held: u64,
    /// Those that are done, although an agent other than `main` has failed.
    partly_failed: u64,
    incomplete: usize,
}

impl Results {
    pub fn run(self, named: &ClusterOption) -> Result<(), Error> {
        named.with_reading_client(async |client| {
            let mut counts = Counts::default();
            let outcomes = client
                .results(&self.batch, self.wait || self.check)
                .inspect_ok(|it| counts.add(it));
            let printing = self.print(outcomes.err_into());
            child_failures::announce_during(&client, &self.batch, printing).await?;
            self.conclude(counts)
        })
    }

    async fn print(&self, all: impl Stream<Item = Result<Outcome, Error>>) -> Result<(), Error> {
        let wanted = all.try_filter(|outcome| {
            let status = match outcome.status {
                Ending::Done => Status::Done,
                Ending::Failed => Status::Failed,
                Ending::Held => Status::Held,
            };
            ready(self.status.is_empty() || self.status.contains(&status))
        });
        if !self.csv {
            return output::json_lines(wanted).await;
        }
        let header = stream::iter([Ok(COLUMNS.map(str::to_owned))]);
        spreadsheet::print_records(header.chain(wanted.map_ok(cells)), spreadsheet::Guard::Plain)
            .await
    }

    fn conclude(
        &self,
        Counts { all, failed, held, partly_failed, incomplete }: Counts,
    ) -> Result<(), Error> {
        let batch = &self.batch;
        if incomplete > 0 {
            let outcomes = output::count(incomplete, "outcome");
            output::note(&format!("{outcomes} may lack lines of output: see `output_incomplete`"));
        }
        if all == 0 {
            output::note(&match self.wait || self.check {
                true => format!("the batch `{batch}` has no launches"),
                false => format!("no launch of `{batch}` has ended: --wait waits for them"),
            });
        }
        Error::unless_whole(check_expected(batch, self.expect, all).err())?;
        if self.check && failed + held + partly_failed > 0 {
            let children = match partly_failed {
                0 => String::new(),
                count => format!(", and {count} done although a child failed"),
            };
            return Err(Error::Work(format!(
                "{failed} failed and {held} held, of {}{children}: `waypoint batches --failures` gives the causes",
                output::launches(all)
            )));
        }
        Ok(())
    }
}

impl Counts {
    fn add(&mut self, outcome: &Outcome) {
        self.all += 1;
        self.failed += u64::from(outcome.status == Ending::Failed);
        self.held += u64::from(outcome.status == Ending::Held);
        self.partly_failed +=
            u64::from(outcome.status == Ending::Done && !outcome.failures.is_empty());
        self.incomplete += usize::from(outcome.output_incomplete);
    }
}

fn cells(outcome: Outcome) -> [String; COLUMNS.len()] {
    let status = match outcome.status {
        Ending::Done => "done",
        Ending::Failed => "failed",
        Ending::Held => "held",
    };
    let result = outcome.result.map(|json| json.decode().unwrap_or_else(|_| json.to_string()));
    let (error, place) = match (outcome.error, outcome.failures.into_iter().next()) {
        (None, Some(child)) => (Some(child.error), Some(child.place)),
        (error, _) => (error, outcome.place),
    };
    let (error, message) = error.map(|it| (it.kind, it.message)).unwrap_or_default();
    let output = outcome.output.into_text().trim_end_matches('\n').to_owned();
    let (result, place) = (result.unwrap_or_default(), place.unwrap_or_default());
    [outcome.id, status.to_owned(), result, error, message, place, output]
}
