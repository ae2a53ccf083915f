//! `waypoint history`: where one agent of a launch has been, and when.

use waypoint_client::api::{self, describe_seconds, spell};

use super::list::{describe_labels, describe_time};
use crate::connection::ClusterOption;
use crate::error::Error;
use crate::output;
use crate::table::table;

#[derive(clap::Args)]
pub struct History {
    /// The batch's name
    batch: String,
    /// The launch's id
    id: String,
    /// Show this child instead of `main`. It must be running, or have failed
    #[arg(long, value_name = "ID")]
    agent: Option<String>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl History {
    pub fn run(self, named: &ClusterOption) -> Result<(), Error> {
        named.with_reading_client(async |client| {
            let history = client.history(&self.batch, &self.id, self.agent.as_deref()).await?;
            match self.json {
                true => output::write(&output::json_line(&history)?)?,
                false => output::write(&describe(&history))?,
            }
            Error::unless_whole(history.error)
        })
    }
}

fn describe(history: &api::History) -> String {
    let api::History { launch, agent, visits, visits_left_out, unreachable, .. } = history;
    let (id, batch, status) = (&launch.id, &launch.batch, spell(launch.status));
    let status =
        if visits.is_empty() && !unreachable.is_empty() { "unknown".into() } else { status };
    let heading = format!("{id} of {batch}: {status}  {}", describe_labels(launch));
    let mut rows = Vec::from_iter(visits.iter().enumerate().map(|(index, visit)| {
        let next = visits.get(index + 1).filter(|_| index > 0 || *visits_left_out == 0);
        let stay = visit.arrived_at.zip(next.and_then(|it| it.arrived_at));
        let site = visit.file.as_ref().zip(visit.line).map(|(file, line)| format!("{file}:{line}"));
        let stay = stay.map(|(from, to)| describe_seconds(to - from));
        [
            visit.place.clone(),
            describe_time(visit.arrived_at),
            site.unwrap_or_default(),
            stay.unwrap_or_default(),
        ]
    }));
    if *visits_left_out > 0 && !rows.is_empty() {
        rows.insert(
            1,
            [format!("({visits_left_out} more)"), String::new(), String::new(), String::new()],
        );
    }
    let mut text = format!("{}\n\nThe visits of {agent}:\n", output::one_line(heading.trim_end()));
    text += &table(["PLACE", "ARRIVED", "BY", "NEXT AFTER"], 3, rows.into_iter(), usize::MAX);
    if launch.ended_at.is_some() {
        text += &format!("\nThe launch ended at {}.\n", describe_time(launch.ended_at));
    }
    if !history.complete && unreachable.is_empty() {
        text += "\nSome visits may be missing: it began under an earlier release, or was lost with a place.\n";
    }
    text + &output::incomplete(unreachable, "It may have gone further.")
}
