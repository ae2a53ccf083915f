//! `waypoint-harness run` records a history and checks it; `check` checks one again.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::{Args, Parser, ValueEnum};
use waypoint_harness::check::check;
use waypoint_harness::faults::Kind;
use waypoint_harness::history::{self, Entry, Event};
use waypoint_harness::{Options, Target, run};

/// Checks what clients see of a cluster under faults. Exits 1 if a promise is broken.
#[derive(Parser)]
enum Command {
    /// Load a cluster, record a history, and check it
    Run(Run),
    /// Check a history that was recorded earlier
    Check {
        history: PathBuf,
        // This checks how soon doubt ends after faults that the harness did not cause. No reason
        // for its being off is recorded, but only the caller knows those times. Give it for a
        // history from `run --cluster`. No journal entry covers it, and its gain was not measured.
        /// When faults from outside were healed, in seconds since 1970, to time the hops in doubt
        #[arg(long, value_delimiter = ',')]
        healed_at: Vec<f64>,
    },
}

#[derive(Args)]
struct Run {
    /// The file to write. The nodes' logs go beside it, with the extension `log`
    history: PathBuf,
    /// Use this cluster, which must have no other users, and leave the faults to someone else
    #[arg(long, value_name = "DIR", conflicts_with_all = ["nodes", "places", "faults", "except", "binary"])]
    cluster: Option<PathBuf>,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How long to keep up the load
    #[arg(long, default_value_t = 60)]
    seconds: u32,
    /// How many launches are under way at once
    #[arg(long, default_value_t = 20)]
    owners: usize,
    /// How many clients use the tables from outside
    #[arg(long, default_value_t = 24)]
    table_clients: usize,
    // This adds launches with many agents and large states. Use it after a change to children or to
    // limits on load, as one run of `.ci/run` does. No journal entry covers it, so its gain was not
    // measured, and no reason for its being off is recorded.
    /// How many launches of 100 agents each, some of them large, are under way besides
    #[arg(long, default_value_t = 0)]
    fanouts: usize,
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u8).range(3..))]
    nodes: u8,
    #[arg(long, default_value_t = 10)]
    places: usize,
    /// The faults to draw from [default: all]
    #[arg(long, value_delimiter = ',')]
    faults: Option<Vec<Kind>>,
    // This, like `--faults`, narrows a run to the faults of interest. No reason for its being off
    // is recorded, but it loses coverage. Use it to find which fault causes a violation. No journal
    // entry covers it, and its gain was not measured.
    /// Faults to leave out
    #[arg(long, value_delimiter = ',')]
    except: Vec<Kind>,
    /// The `waypoint` to test [default: the one beside this program]
    #[arg(long)]
    binary: Option<PathBuf>,
}

#[tokio::main(worker_threads = 2)]
async fn main() -> ExitCode {
    match execute(Command::parse()).await {
        Ok(is_right) => ExitCode::from(u8::from(!is_right)),
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}

async fn execute(command: Command) -> Result<bool> {
    let (path, healings) = match command {
        Command::Check { history, healed_at } => (history, healed_at),
        Command::Run(flags) => {
            let path = flags.history.clone();
            run(&flags.into_options()?, &path).await?;
            (path, Vec::new())
        }
    };
    let mut entries = history::read(&path)?;
    let healed = |seconds: &f64| Entry { at_us: (seconds * 1e6) as u64, event: Event::Healed };
    entries.extend(healings.iter().map(healed));
    let report = check(&entries)?;
    println!("{report}");
    Ok(report.violations.is_empty())
}

impl Run {
    fn into_options(self) -> Result<Options> {
        let mut faults = self.faults.unwrap_or_else(|| Kind::value_variants().to_vec());
        faults.retain(|kind| !self.except.contains(kind));
        let target = match self.cluster {
            Some(directory) => Target::Named(directory),
            None => Target::Own {
                binary: self.binary.unwrap_or(std::env::current_exe()?.with_file_name("waypoint")),
                nodes: self.nodes.into(),
                places: self.places,
                faults,
            },
        };
        let duration = Duration::from_secs(self.seconds.into());
        let Run { seed, owners, table_clients, fanouts, .. } = self;
        Ok(Options { target, seed, duration, owners, table_clients, fanouts })
    }
}
