//! `waypoint batches`: how far each batch has got, or the failures of one.

use waypoint_client::api::{
    self, BatchProgress, FailedChild, FailedLaunch, FailureGroup, Failures, describe_seconds,
};

use crate::connection::ClusterOption;
use crate::error::Error;
use crate::table::table;
use crate::{output, report};

const ROWS_MAX: usize = 20;

#[derive(clap::Args)]
pub struct Batches {
    /// Group this batch's failures by their cause instead
    #[arg(long, value_name = "BATCH")]
    failures: Option<String>,
    /// Print JSON
    #[arg(long)]
    json: bool,
    /// List every row, however many there are
    #[arg(long)]
    all: bool,
}

impl Batches {
    pub fn run(self, named: &ClusterOption) -> Result<(), Error> {
        let rows_max = if self.all { usize::MAX } else { ROWS_MAX };
        named.with_reading_client(async |client| {
            let (json, text, error) = match &self.failures {
                None => {
                    let all = client.batches().await?;
                    (output::json_line(&all)?, describe(all.clone(), rows_max), all.error)
                }
                Some(batch) => {
                    let all = client.failures(batch).await?;
                    (output::json_line(&all)?, describe_failures(&all, rows_max), all.error)
                }
            };
            if self.json { output::write(&json) } else { output::write_defused(&text) }?;
            Error::unless_whole(error)
        })
    }
}

/// Those that run come first, and then the newest.
fn describe(
    api::Batches { mut batches, unreachable, .. }: api::Batches,
    rows_max: usize,
) -> String {
    // A batch without launches has no time of its own, and must not pass for the newest for ever.
    let rank = |it: &api::BatchProgress| {
        (it.running == 0, it.acknowledged + it.launchers_sending + it.launchers_stopped == 0)
    };
    batches.sort_by(|a, b| rank(a).cmp(&rank(b)).then(b.began.total_cmp(&a.began)));
    let rows = batches.iter().map(|batch| row(batch, unreachable.is_empty()));
    let mut text = match batches.is_empty() {
        true => "No batches found.\n".to_owned(),
        false => table(
            ["BATCH", "STATE", "LAUNCHED", "RUNNING", "DONE", "FAILED", "HELD", "TIME"],
            2,
            rows,
            rows_max,
        ),
    };
    for batch in batches.iter().take(rows_max).filter(|it| it.failed_children > 0) {
        let agents = output::count(batch.failed_children as usize, "agent");
        text += &format!(
            "In {}, {agents} other than `main` failed.
",
            batch.name.escape_debug()
        );
    }
    text + &output::incomplete(&unreachable, "The launches recorded there may not be counted.")
}

fn row(batch: &BatchProgress, is_whole: bool) -> [String; 8] {
    let state = match batch.running {
        _ if batch.partly_lost => "partly lost".to_owned(),
        _ if batch.launchers_stopped > 0 && is_whole => "launch unfinished".to_owned(),
        _ if batch.launchers_sending > 0 => "launching".to_owned(),
        1.. if !is_whole => "running".to_owned(),
        0 if is_whole && batch.held > 0 => "held".to_owned(),
        0 if is_whole => "ended".to_owned(),
        0 => "unknown".to_owned(),
        _ => format!("{}% ended", 100 * (batch.done + batch.failed) / batch.acknowledged.max(1)),
    };
    let [launched, running, done, failed] =
        [batch.acknowledged, batch.running, batch.done, batch.failed].map(|it| it.to_string());
    let (held, time) = (unless_zero(batch.held), describe_seconds(batch.seconds));
    [batch.name.clone(), state, launched, running, done, failed, held, time]
}

fn unless_zero(count: u64) -> String {
    if count == 0 { String::new() } else { count.to_string() }
}

fn describe_groups(groups: &[FailureGroup]) -> String {
    let row = |group: &FailureGroup| {
        let line = group.file.as_ref().zip(group.line).map(|(file, line)| format!("{file}:{line}"));
        let FailedLaunch { id, message, place, .. } = &group.example;
        [
            report::summarize(&group.kind, message),
            line.unwrap_or_default(),
            format!("{id} at {place}"),
            unless_zero(group.failed),
            unless_zero(group.held),
            unless_zero(group.failed_children),
        ]
    };
    let headings = ["CAUSE", "LINE", "EXAMPLE", "FAILED", "HELD", "CHILDREN"];
    table(headings, 3, groups.iter().map(row), usize::MAX)
}

fn describe_failures(
    Failures {
        failed,
        failures,
        held,
        groups,
        failed_children,
        children,
        plan_error,
        unreachable,
        error,
    }: &Failures,
    rows_max: usize,
) -> String {
    let row = |FailedLaunch { id, kind, message, place }: &FailedLaunch| {
        [id.clone(), place.clone(), report::summarize(kind, message)]
    };
    let mut text = match failed {
        0 if *held > 0 => String::new(),
        0 if *failed_children > 0 || plan_error.is_some() => "No launch has failed.\n".to_owned(),
        0 => "No failures found.\n".to_owned(),
        _ => {
            let rows = table(["ID", "PLACE", "ERROR"], 3, failures.iter().map(row), rows_max);
            format!(
                "{rows}\n{failed} failed in all. `waypoint inspect BATCH ID` shows one in full.\n"
            )
        }
    };
    if *held > 0 {
        let launches = output::launches(*held);
        text += &format!(
            "{launches} held. `waypoint retry BATCH --error TYPE` resumes those of one type.\n"
        );
    }
    if let Some(error) = plan_error {
        text += &format!("The plan has failed with {}\n", output::one_line(error));
    }
    if !groups.is_empty() {
        text = format!("{}\n{text}", describe_groups(groups));
    }
    if *failed_children > 0 {
        let row = |FailedChild { id, agent, kind, message, place, running, .. }: &FailedChild| {
            let launch = if *running { "running" } else { "ended" }.to_owned();
            [id.clone(), launch, agent.clone(), place.clone(), report::summarize(kind, message)]
        };
        let rows = table(
            ["ID", "LAUNCH", "CHILD", "PLACE", "ERROR"],
            5,
            children.iter().map(row),
            rows_max,
        );
        let agents = output::count(*failed_children as usize, "agent");
        text += &format!("\n{rows}\n{agents} other than `main` failed in all.\n");
    }
    if error.as_ref().is_some_and(|error| error.code == api::Code::PlaceLost) {
        return text + "\nINCOMPLETE: some launches may have been lost without a trace.\n";
    }
    text + &output::incomplete(unreachable, "The launches recorded there may not be counted.")
}
