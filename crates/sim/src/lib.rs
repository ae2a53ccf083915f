//! A deterministic simulator, which runs real nodes on a simulated network, disk and clock. One
//! seed, with any [`Features`], determines a whole run.
//!
//! The seed picks a [`scenario`]: a cluster, its settings, some [`workloads`] and some [`faults`].
//! Every run then follows the same script, in [`story`]:
//!
//! - During the *storm*, faults are injected while [`clients`] launch agents and write to tables.
//! - The faults end, and all the work must finish within a time limit.
//! - An *audit* checks the tables, and that nothing is left behind.
//!
//! Throughout the run, [`check`] compares what the clients see with Waypoint's guarantees.
//!
//! The [`world`] is a queue of events on one thread. Clients and faults are `async` functions that
//! wait for those events, so each is written as a sequential script. Nothing else decides what
//! happens next, which is why a seed replays exactly.
//!
//! The simulator leaves out the server's sockets, TLS, HTTP and log file format.
//!
//! # The files
//!
//! - `scenario.rs`, `features.rs`: What a seed chooses, and the flags that add faults, operators or workloads to any
//!   seed, such as `--losses`.
//! - `story.rs`: The three phases of a run: faults under load, a calm in which all work must finish, and an audit.
//! - `world/`: The queue of events, and each host's network, disk and clock.
//! - `clients/`, `workloads/`, `faults/`: Simulated clients, the agents that they launch, and the faults. Only those in
//!   `faults/lasting.rs` continue into the calm.
//! - `check/`: Checks of the promises. `crates/sim/planted/` holds bugs, as patches, that they must catch.
//! - `regressions/`: Scripts that each set up a situation in which a seed once found a bug. A seed that fails gets such
//!   a test, or a transcript, because any change to the code changes what the seed does.
//! - `survey.rs`: Runs many seeds. `crates/sim/expected-failures` names those that fail through a known issue, and each
//!   must. Every survey writes that list afresh, for review (`docs/internals/ci.md`). To survey other seeds for other
//!   bugs, add `--known-issues`.
//! - `fuzz.rs`: The same runs, with garbled packets among the real ones.
//! - `crowd.rs`, `wide.rs`: Measurements: the traffic of a hop and of an idle node at any cluster size, and hop times
//!   with one fault.

mod check;
mod clients;
#[cfg(test)]
mod clocks;
mod crowd;
#[cfg(test)]
mod detours;
mod expected;
mod faults;
mod features;
mod fuzz;
#[cfg(test)]
mod hung_disks;
#[cfg(test)]
mod idle;
#[cfg(test)]
mod membership;
mod outside;
mod programs;
mod random;
#[cfg(test)]
mod regressions;
#[cfg(test)]
mod replacement;
#[cfg(test)]
mod replication;
mod scenario;
mod sim;
#[cfg(test)]
mod spreading;
#[cfg(test)]
mod stale_maps;
mod story;
mod survey;
pub mod wide;
mod workloads;
mod world;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};

pub use crowd::{Cost, Costs, Crowd};
pub use expected::ExpectedFailures;
pub use features::Features;
pub use fuzz::{is_stop_at_a_false_record, run_with_forgeries};
pub use survey::{Seeds, Survey, survey, survey_all};

/// How often each rare path was reached.
pub type Paths = BTreeMap<&'static str, u64>;

/// How much of a run is printed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Detail {
    Nothing,
    /// Faults, leaders, launches and outcomes.
    Story,
    /// Every request, packet and write as well.
    Everything,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Run {
    /// The first promise that was broken, with the simulated time.
    pub violation: Option<String>,
    /// A hash of every packet and its time, which shows whether two runs were identical.
    pub digest: u64,
    pub paths: Paths,
}

pub fn run(features: Features, seed: u64, detail: Detail) -> Run {
    let sim = sim::Sim::new(features, seed, detail);
    let told = catch_unwind(AssertUnwindSafe(|| sim.drive(story::tell(&sim))));
    let checked = told.unwrap_or_else(|panic| Err(describe_panic(panic)));
    sim.into_world().conclude(checked)
}

fn describe_panic(panic: Box<dyn std::any::Any + Send>) -> String {
    let message = panic.downcast_ref::<String>().map(String::as_str);
    let message = message.or(panic.downcast_ref::<&str>().copied());
    format!("a panic: {}", message.unwrap_or("?"))
}
