//! Clusters of real processes on this machine, a process for each node.
//!
//! A [`Throwaway`] cluster belongs to the process that made it, and goes when that does. A
//! [`Detached`] one outlives the command that started it. Both know a cluster only through the
//! `waypoint` binary, so they run exactly what an operator would. Neither knows whether the places
//! serve yet: a client can ask.

mod command_line;
mod detached;
mod error;
mod ports;
mod serve;
mod sweeper;
mod throwaway;

pub use detached::Detached;
pub use error::Error;
pub use ports::Ports;
pub use throwaway::{Shape, Throwaway};
