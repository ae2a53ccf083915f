//! The night: Waypoint's main job, run against a cluster, timed, and checked. See `docs/night.md`.
//!
//! This crate is an outside client like any other, and the runtime knows nothing of it.
//!
//! - [`workload`] turns a seed into routes, cargo and inventories.
//! - `launcher` starts the agents, and `collector` hands their results to the [`checker`].
//!   `batches` runs the two for each batch, and `programs` uploads each version of the agent.
//! - `crashes` kills nodes meanwhile, and `usage` and `timing` keep the figures for the [`Summary`].
//! - `depots` prepares the places beforehand and inspects them afterwards, and `disk` measures
//!   what the disk would allow. `stock` does the same as `depots` for larger tables, and `tables` names them.
//! - `clerks`, `errands` and `sleepers` are the night's `company` on the cluster. The first two keep to a `schedule`.
//!
//! Everything streams, so memory follows the depots and the agents in flight, and not the total.

mod batches;
pub mod checker;
mod clerks;
mod collector;
mod company;
mod crashes;
mod depots;
mod disk;
mod errands;
mod launcher;
mod night;
mod postgres;
mod programs;
mod progress;
mod schedule;
mod sleepers;
mod stock;
mod summary;
mod tables;
mod timing;
mod usage;
pub mod workload;

pub use crashes::{CrashPlan, Nodes};
pub use launcher::Pace;
pub use night::Night;
pub use postgres::Databases;
pub use programs::Code;
pub use progress::Progress;
pub use summary::Summary;
pub use tables::with_own_tables;

pub const AGENT_FILE: &str = "reconcile.py";
pub const AGENT_SOURCE: &str = include_str!("../../../examples/reconcile.py");
/// The agent of [`workload::Variant::talk`]. It imports the other.
pub const TALKER_FILE: &str = "reconcile_with_partner.py";
pub const TALKER_SOURCE: &str = include_str!("../../../examples/reconcile_with_partner.py");
/// The agent of a night that has [`workload::stock`]. It imports the first too.
pub const WORKER_FILE: &str = "revalue.py";
pub const WORKER_SOURCE: &str = include_str!("../../../examples/revalue.py");
/// The agent of a night that has [`Databases`]. It imports the first too.
pub const POSTGRES_FILE: &str = "reconcile_in_postgres.py";
pub const POSTGRES_SOURCE: &str = include_str!("../../../examples/reconcile_in_postgres.py");
pub const ERRAND_SOURCE: &str = include_str!("../agents/errand.py");
pub const SLEEPER_SOURCE: &str = include_str!("../agents/sleeper.py");

/// The agent's source, changed to another version.
pub fn agent_source(version: u64) -> String {
    AGENT_SOURCE.replacen("\nVERSION = 1 ", &format!("\nVERSION = {version} "), 1)
}

/// Why a night could not be run to its end. One that ends wrongly has a [`Summary`] that says so.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Client(#[from] waypoint_client::Error),
    #[error(transparent)]
    Nodes(#[from] waypoint_local::Error),
    #[error("no node of this cluster runs on this machine, so none can be crashed from here")]
    NoLocalNodes,
    #[error(
        "{0} may hold agents of another night, which would write to this one's rows: \
         wait for its batch to end, or cancel it"
    )]
    NotIdle(String),
    #[error("cannot measure the disk: {0}")]
    Disk(std::io::Error),
    #[error("cannot use PostgreSQL: {0}")]
    Database(String),
    #[error("interrupted")]
    Interrupted,
    #[error("a task of the night's own failed: {0}")]
    Task(#[from] tokio::task::JoinError),
}
