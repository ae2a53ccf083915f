//! Clusters of real processes on this machine, with one process for each node.
//!
//! A [`Throwaway`] cluster belongs to the process that made it, and is removed when that process
//! ends. A [`Detached`] cluster outlives the command that started it. Both start nodes only through
//! the `waypoint` binary, so they run exactly what an operator would. Neither knows whether the
//! places are serving yet. Use a client to find that out.

mod command_line;
mod detached;
mod error;
mod hosts;
mod ports;
mod postgres;
mod serve;
mod sweeper;
mod throwaway;

pub use detached::Detached;
pub use error::Error;
pub use hosts::Host;
pub use ports::Ports;
pub use postgres::Postgres;
pub use throwaway::{Shape, Throwaway};
