//! `waypoint schedule`: programs that the cluster launches by itself, at set times.

use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use waypoint_client::api::{self, RunStatus, ScheduleRun, describe_seconds};
use waypoint_place::schedules::TickName;

use super::launch::OnFailure;
use crate::budget::BudgetOptions;
use crate::connection::ClusterOption;
use crate::error::Error;
use crate::table::table;
use crate::{output, program};

#[derive(clap::Subcommand)]
pub enum Schedule {
    /// Store a program, to be launched at each tick. Setting a name again changes later ticks only, and keeps the options that are left out
    Set(Box<Set>),
    /// Show every schedule, with its last run and its next
    List {
        /// Print a line of JSON for each
        #[arg(long)]
        json: bool,
    },
    /// Show a schedule's next times and its last runs
    Show {
        /// The schedule's name
        name: String,
        /// Print JSON
        #[arg(long)]
        json: bool,
        /// Show the ticks after this time, such as 2027-03-26T12:00:00Z [default: now]
        #[arg(long, value_name = "TIME")]
        from: Option<String>,
        /// How many ticks to show [default: 5]
        #[arg(long)]
        count: Option<usize>,
    },
    /// Skip the ticks that wait, and all others until `resume`
    Pause(Named),
    /// Let a paused schedule make its later ticks
    Resume(Named),
    /// Delete a schedule, and leave its batches
    Delete(Named),
    /// Make a tick now, even while paused, and print the name of its batch
    Run {
        /// The schedule's name
        name: String,
        /// The time that the tick is for, such as 2027-03-28T01:00:00Z [default: now]
        #[arg(long, value_name = "TIME")]
        at: Option<String>,
    },
}

#[derive(clap::Args)]
pub struct Named {
    /// The schedule's name
    name: String,
}

#[derive(clap::Args)]
#[command(
    after_help = "Each tick makes the batch NAME-YYYYMMDDTHHMMSSZ. If the program has `plan(due)`, each dict that it
yields is a line of `waypoint launch`. If not, the batch has one launch, which calls `main(due)`."
)]
pub struct Set {
    /// The schedule's name, with which those of its batches begin
    name: String,
    /// The program's main file
    file: PathBuf,
    /// When it ticks: minute, hour, day of the month, month and day of the week, perhaps after seconds
    #[arg(long, value_name = "FIELDS", allow_hyphen_values = true)]
    cron: String,
    /// The time zone of those times, such as Europe/London [default: UTC]
    #[arg(long)]
    zone: Option<String>,
    /// Where `plan` runs [default: the first open place]
    #[arg(long)]
    place: Option<String>,
    /// What becomes of a tick while an earlier one runs [default: wait]
    #[arg(long, value_name = "ACTION")]
    overlap: Option<Overlap>,
    /// Skip a tick that has waited, or was missed, for longer than this [default: 24h]
    #[arg(long, value_name = "DURATION", value_parser = seconds)]
    catch_up: Option<u64>,
    /// Report a tick as late if it has not ended so long after its time, such as 4h, or by the `next` tick [default: next]
    #[arg(long, value_name = "DURATION", value_parser = |text: &str| seconds_or("next", text))]
    late_after: Option<Limit>,
    /// Forget a batch so long after its last launch has ended, such as 14d [default: forever]
    #[arg(long, value_name = "DURATION", value_parser = |text: &str| seconds_or("forever", text))]
    keep: Option<Limit>,
    /// What becomes of an agent that fails. The plan is never held [default: fail]
    #[arg(long, value_name = "ACTION")]
    on_failure: Option<OnFailure>,
    #[command(flatten)]
    imports: program::ImportPaths,
    #[command(flatten)]
    budget: BudgetOptions,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Overlap {
    /// It starts once no earlier one has a running plan or launch
    Wait,
    /// It is dropped
    Skip,
    /// It starts at once
    Allow,
}

/// Seconds, or none for the default.
type Limit = Option<u64>;

fn seconds_or(default: &str, text: &str) -> Result<Limit, humantime::DurationError> {
    (text != default).then(|| seconds(text)).transpose()
}

/// Rounds up to whole seconds.
fn seconds(text: &str) -> Result<u64, humantime::DurationError> {
    humantime::parse_duration(text)
        .map(|it| it.as_secs().saturating_add((it.subsec_nanos() > 0).into()))
}

impl Schedule {
    pub fn run(self, named: &ClusterOption) -> Result<(), Error> {
        match self {
            Schedule::Set(set) => set.run(named),
            Schedule::List { json } => named.with_reading_client(async |client| {
                let all = client.schedules().await?;
                match json {
                    true => output::write(
                        &all.iter().map(output::json_line).collect::<Result<String, _>>()?,
                    ),
                    false => output::write_defused(&describe_all(&all)),
                }
            }),
            Schedule::Show { name, json, from, count } => {
                named.with_reading_client(async |client| {
                    let schedule = client.schedule(&name, from.as_deref(), count).await?;
                    match json {
                        true => output::write(&output::json_line(&schedule)?),
                        false => output::write_defused(&describe(&schedule)),
                    }
                })
            }
            Schedule::Pause(it) => {
                named.with_client(async |client| Ok(client.pause_schedule(&it.name).await?))
            }
            Schedule::Resume(it) => {
                named.with_client(async |client| Ok(client.resume_schedule(&it.name).await?))
            }
            Schedule::Delete(it) => {
                named.with_client(async |client| Ok(client.delete_schedule(&it.name).await?))
            }
            Schedule::Run { name, at } => named.with_client(async |client| {
                let batch = client.run_schedule(&name, at.as_deref()).await?;
                if at.is_some() && is_yet_to_come(&batch) {
                    output::note(
                        "that time is yet to come, and its tick will not be made again then",
                    );
                }
                output::write_defused(&(batch + "\n"))
            }),
        }
    }
}

impl Set {
    fn run(self, named: &ClusterOption) -> Result<(), Error> {
        let settings = api::SetSchedule {
            program: String::new(),
            cron: self.cron,
            zone: self.zone,
            place: self.place,
            limits: self.budget.limits(),
            on_failure: self.on_failure.map(Into::into),
            overlap: self.overlap.map(|overlap| match overlap {
                Overlap::Wait => api::Overlap::Wait,
                Overlap::Skip => api::Overlap::Skip,
                Overlap::Allow => api::Overlap::Allow,
            }),
            catch_up_seconds: self.catch_up,
            late_after_seconds: self.late_after,
            keep_seconds: self.keep,
        };
        named.with_client(async |client| {
            let program = program::upload(&client, &self.file, &self.imports, &self.budget).await?;
            client.set_schedule(&self.name, &program, settings).await?;
            // It is set, whether or not it can be shown.
            if let Ok(schedule) = client.schedule(&self.name, None, Some(1)).await {
                describe_settings(&schedule).lines().for_each(output::note);
            }
            Ok(())
        })
    }
}

fn describe_all(all: &[api::Schedule]) -> String {
    if all.is_empty() {
        return "No schedules found.\n".to_owned();
    }
    let row = |it: &api::Schedule| {
        let last = it
            .runs
            .iter()
            .rfind(|run| !matches!(run.status, RunStatus::Waiting | RunStatus::Skipped));
        let [last, status] = last.map(|run| [time_of(run), word(run.status)]).unwrap_or_default();
        let next = it.next.first().cloned().unwrap_or_default();
        [it.name.clone(), state(it), it.cron.clone(), it.zone.clone(), next, last, status]
    };
    table(
        ["SCHEDULE", "STATE", "CRON", "ZONE", "NEXT", "LAST RUN", "STATUS"],
        7,
        all.iter().map(row),
        usize::MAX,
    )
}

fn is_yet_to_come(batch: &str) -> bool {
    let due =
        TickName::parse(batch).map(|it| UNIX_EPOCH + Duration::from_secs(it.due.unsigned_abs()));
    due.is_some_and(|due| due > SystemTime::now())
}

fn describe_settings(it: &api::Schedule) -> String {
    let duration = |seconds: Option<u64>, default: &str| {
        seconds.map_or(default.to_owned(), |it| {
            humantime::format_duration(Duration::from_secs(it)).to_string()
        })
    };
    let api::Limits { fuel, memory_bytes, children, mailbox } = it.limits;
    let limits = [
        ("fuel", fuel),
        ("max-memory", memory_bytes),
        ("max-children", children),
        ("max-mailbox", mailbox),
    ];
    let given = |(option, limit): (_, Option<u64>)| Some(format!(" --{option} {}", limit?));
    format!(
        "{} is {}. It ticks at `{}`.\n\
         Options: --zone {} --place {} --overlap {} --catch-up '{}' --late-after '{}' --keep '{}' --on-failure {}{}\n\
         Next: {}\n",
        output::one_line(&it.name),
        state(it),
        output::one_line(&it.cron),
        it.zone,
        it.place,
        word(it.overlap),
        duration(Some(it.catch_up_seconds), ""),
        duration(it.late_after_seconds, "next"),
        duration(it.keep_seconds, "forever"),
        word(it.on_failure),
        String::from_iter(limits.into_iter().filter_map(given)),
        it.next.join(", "),
    )
}

fn describe(it: &api::Schedule) -> String {
    if it.lost {
        let name = output::one_line(&it.name);
        return format!(
            "{name} was lost with all the places that had it. Set it again, or delete it.\n"
        );
    }
    let mut text = format!("{}Skipped: {}\n", describe_settings(it), it.skipped);
    if !it.runs.is_empty() {
        let row = |run: &ScheduleRun| {
            let [batch, error] = [&run.batch, &run.error].map(|it| it.clone().unwrap_or_default());
            [time_of(run), word(run.status), batch, error]
        };
        text += "\n";
        text += &table(["DUE", "STATUS", "BATCH", "ERROR"], 4, it.runs.iter().map(row), usize::MAX);
    }
    text
}

fn state(schedule: &api::Schedule) -> String {
    if schedule.lost {
        return "lost".to_owned();
    }
    let late = (schedule.late_seconds > 0.0)
        .then(|| format!("late by {}", describe_seconds(schedule.late_seconds)));
    let states =
        [schedule.paused.then(|| "paused".into()), schedule.failed.then(|| "failing".into()), late];
    states
        .into_iter()
        .flatten()
        .reduce(|all, next| format!("{all}, {next}"))
        .unwrap_or("on".to_owned())
}

fn time_of(run: &ScheduleRun) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(run.due.unsigned_abs()))
        .to_string()
}

fn word(value: impl std::fmt::Debug) -> String {
    format!("{value:?}").to_lowercase()
}
