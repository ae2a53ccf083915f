//! Runs of the `waypoint` binary, as the history records them.
//!
//! Each run is a new process with whatever cluster map its directory has, as a user's would be.

use std::path::Path;
use std::process::{Output, Stdio};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;
use tokio::process::Child;

use crate::faults::public_host;
use crate::plan::Trip;

/// The table that scripts load and dump.
pub const ROWS_TABLE: &str = "rows";
/// The table in which each trip counts its runs, under the key `BATCH/ID/VARIANT`.
pub const RUNS_TABLE: &str = "runs";
/// The trips' program, in the cluster's directory.
pub(crate) const TRIP_FILE: &str = "trip.py";
const STDERR_LINES_MAX: usize = 3;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Command {
    AddNode { node: usize, port: u16 },
    RemoveNode { node: usize, force: bool },
    AddPlace { place: String },
    RetirePlace { place: String },
    LosePlace { place: String },
    Launch { batch: String, trips: Vec<Trip> },
    Results { batch: String },
    Cancel { batch: String, id: Option<String> },
    Forget { batch: String },
    Load { place: String, key: String },
    Dump { table: String },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Exit {
    pub code: i32,
    /// A value for each line.
    pub stdout: Vec<Value>,
    /// The last few lines, and any that name a conflict.
    pub stderr: String,
}

impl Exit {
    pub fn has_succeeded(&self) -> bool {
        self.code == 0
    }

    pub(crate) fn of(output: Output) -> Result<Exit> {
        let stdout = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
        let stderr = String::from_utf8_lossy(&output.stderr);
        let lines: Vec<&str> = stderr.lines().collect();
        let (earlier, last) = lines.split_at(lines.len().saturating_sub(STDERR_LINES_MAX));
        let conflicts = earlier.iter().filter(|line| line.contains("conflict:"));
        Ok(Exit {
            code: output.status.code().with_context(|| format!("{}: {stderr}", output.status))?,
            stdout: stdout.collect::<Result<_, _>>().context("its output is not JSON")?,
            stderr: Vec::from_iter(conflicts.chain(last).copied()).join("\n"),
        })
    }
}

impl Command {
    pub fn words(&self) -> Vec<String> {
        let line = match self {
            Command::AddNode { node, port } => {
                format!("node add --no-start --host {} --port {port}", public_host(*node))
            }
            Command::RemoveNode { node, force: false } => format!("node remove n{node}"),
            Command::RemoveNode { node, force: true } => format!("node remove n{node} --force"),
            Command::AddPlace { place } => format!("place add {place}"),
            Command::RetirePlace { place } => format!("place retire {place} --drop-tables"),
            Command::LosePlace { place } => format!("place declare-lost {place} --force"),
            Command::Launch { batch, .. } => format!("launch {TRIP_FILE} --batch {batch}"),
            Command::Results { batch } => format!("results {batch} --wait"),
            Command::Cancel { batch, id: None } => format!("cancel {batch}"),
            Command::Cancel { batch, id: Some(id) } => format!("cancel {batch} {id}"),
            Command::Forget { batch } => format!("forget {batch}"),
            Command::Load { .. } => format!("table load {ROWS_TABLE}"),
            Command::Dump { table } => format!("table dump {table}"),
        };
        line.split(' ').map(str::to_owned).collect()
    }

    /// Dropping the future kills the process.
    pub(crate) async fn run(&self, binary: &Path, cluster: &Path) -> Result<Exit> {
        let mut child = self.start(binary, cluster)?;
        if let Some(mut stdin) = child.stdin.take() {
            // The input fits in the pipe. If the command exits without reading it, its status says why.
            let _ = stdin.write_all(self.input().as_bytes()).await;
        }
        Exit::of(child.wait_with_output().await?)
    }

    pub(crate) fn start(&self, binary: &Path, cluster: &Path) -> Result<Child> {
        let mut process = tokio::process::Command::new(binary);
        process.args(self.words()).current_dir(cluster).env("WAYPOINT_CLUSTER", cluster);
        process.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        Ok(process.kill_on_drop(true).spawn()?)
    }

    pub(crate) fn input(&self) -> String {
        let lines = match self {
            Command::Launch { batch, trips } => {
                let line = |trip: &Trip| {
                    let args = json!([format!("{batch}/{}", trip.id), RUNS_TABLE, trip]);
                    json!({"id": trip.id, "place": trip.start, "args": args})
                };
                trips.iter().map(line).collect()
            }
            Command::Load { place, key } => vec![json!({"place": place, "key": key, "value": 1})],
            _ => Vec::new(),
        };
        lines.iter().map(|line| format!("{line}\n")).collect()
    }
}
