//! `waypoint list`: a line for each launch that passes a filter.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use clap::builder::{PossibleValuesParser, TypedValueParser};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use waypoint_client::api::{
    Awaited, ListedLaunch, Progression, Search, describe_seconds, spell, word,
};

use crate::connection::ClusterOption;
use crate::error::Error;
use crate::{output, spreadsheet};

const COLUMNS: [&str; 7] = ["batch", "id", "status", "place", "started_at", "ended_at", "labels"];
const HEADINGS: [&str; 7] = ["BATCH", "ID", "STATUS", "PLACE", "STARTED", "TOOK", "LABELS"];
const ROWS_PER_WRITE_MAX: usize = 1024;

#[derive(clap::Args)]
pub struct List {
    /// Only in these batches. `*` stands for any text, and `?` for one character
    #[arg(value_name = "BATCH")]
    batches: Vec<String>,
    /// Only with this id
    #[arg(long)]
    id: Option<String>,
    /// Only with this label. It may be repeated
    #[arg(long, value_name = "KEY=VALUE")]
    label: Vec<String>,
    /// Only with this status, or with any of several
    #[arg(long, value_delimiter = ',', value_parser = one_of::<Progression>(&["running", "held", "done", "failed"]))]
    status: Vec<Progression>,
    /// Only if `main` waits in `receive()`, with an empty mailbox
    #[arg(long, value_name = "FOR", value_parser = one_of::<Awaited>(&["message"]))]
    waiting: Option<Awaited>,
    /// Only if it started within so long, such as 7d, or since a time such as 2027-03-26T12:00:00Z
    #[arg(long, value_name = "TIME", value_parser = seconds_since_1970)]
    since: Option<f64>,
    /// Stop after so many
    #[arg(long, value_name = "N")]
    limit: Option<u64>,
    /// Print a line of JSON for each
    #[arg(long)]
    json: bool,
    /// Print CSV, for a spreadsheet
    #[arg(long, conflicts_with = "json")]
    csv: bool,
}

impl List {
    pub fn run(self, named: &ClusterOption) -> Result<(), Error> {
        let List { batches: batch, id, label, status, waiting, since, limit, json, csv } = self;
        let search = Search { batch, id, label, status, waiting, since, limit };
        search.check().map_err(waypoint_client::Error::from)?;
        named.with_reading_client(async |client| {
            let launches = client.list(search).err_into();
            if json {
                return output::json_lines(launches).await;
            } else if !csv {
                return print_rows(launches).await;
            }
            let header = stream::iter([Ok(COLUMNS.map(str::to_owned))]);
            spreadsheet::print_records(
                header.chain(launches.map_ok(cells)),
                spreadsheet::Guard::Plain,
            )
            .await
        })
    }
}

fn one_of<T>(names: &'static [&'static str]) -> impl TypedValueParser<Value = T>
where
    T: serde::de::DeserializeOwned + Clone + Send + Sync + 'static,
{
    PossibleValuesParser::new(names).try_map(|name| word(&name).ok_or("it is not known"))
}

fn seconds_since_1970(text: &str) -> Result<f64, String> {
    let time = match humantime::parse_rfc3339(text) {
        Ok(time) => Some(time),
        Err(_) => SystemTime::now()
            .checked_sub(humantime::parse_duration(text).map_err(|it| it.to_string())?),
    };
    Ok(time.and_then(|it| it.duration_since(UNIX_EPOCH).ok()).unwrap_or_default().as_secs_f64())
}

/// In UTC, to the millisecond. It is empty if the time is not known.
pub fn describe_time(seconds_since_1970: Option<f64>) -> String {
    /// No later year can be written.
    const MILLIS_MAX: u64 = 253_402_300_799_999;
    let millis = seconds_since_1970.map(|it| MILLIS_MAX.min(((it * 1e6).round() / 1e3) as u64));
    let time =
        millis.map(|it| humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(it)));
    time.map(|it| it.to_string()).unwrap_or_default()
}

pub fn describe_labels(launch: &ListedLaunch) -> String {
    let quoted = |text: &String| match text.contains(|it: char| it.is_whitespace() || it == '"') {
        true => format!("{text:?}"),
        false => text.clone(),
    };
    let pairs =
        launch.labels.iter().map(|(key, value)| format!("{}={}", quoted(key), quoted(value)));
    Vec::from_iter(pairs).join(" ")
}

fn cells(launch: ListedLaunch) -> [String; COLUMNS.len()] {
    let ListedLaunch { batch, id, status, labels, place, started_at, ended_at } = launch;
    let labels = serde_json::to_string(&labels).unwrap_or_default();
    [batch, id, spell(status), place, describe_time(started_at), describe_time(ended_at), labels]
}

fn row(launch: ListedLaunch) -> [String; HEADINGS.len()] {
    let labels = describe_labels(&launch);
    let ListedLaunch { batch, id, status, place, started_at, ended_at, .. } = launch;
    let took = started_at.zip(ended_at).map(|(start, end)| describe_seconds(end - start));
    [batch, id, spell(status), place, describe_time(started_at), took.unwrap_or_default(), labels]
        .map(|cell| output::one_line(&cell))
}

/// Prints the rows as they come, so a column widens when a later row needs that.
async fn print_rows(
    launches: impl Stream<Item = Result<ListedLaunch, Error>>,
) -> Result<(), Error> {
    let mut chunks = std::pin::pin!(launches.map_ok(row).try_ready_chunks(ROWS_PER_WRITE_MAX));
    let (mut headings, mut widths) = (Some(HEADINGS.map(str::to_owned)), [0; HEADINGS.len()]);
    while let Some(chunk) = chunks.next().await {
        let (rows, error) = chunk.map_or_else(|it| (it.0, Some(it.1)), |rows| (rows, None));
        let rows = Vec::from_iter(headings.take_if(|_| !rows.is_empty()).into_iter().chain(rows));
        for (column, width) in widths.iter_mut().enumerate() {
            *width = rows.iter().map(|row| row[column].chars().count()).fold(*width, usize::max);
        }
        let line = |row: &[String; HEADINGS.len()]| {
            let padded = row.iter().zip(widths).map(|(cell, width)| format!("{cell:<width$}  "));
            padded.collect::<String>().trim_end().to_owned() + "\n"
        };
        output::write(&rows.iter().map(line).collect::<String>())?;
        error.map_or(Ok(()), Err)?;
    }
    if headings.is_some() {
        output::note("no launch matches");
    }
    Ok(())
}
