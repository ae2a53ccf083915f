//! When a schedule's ticks are due, and what becomes of each.
//!
//! This crate has no IO and no clock. `server/src/http/schedules/` reads a [`Schedule`] from its place, changes it
//! through the methods here, and writes it back unless somebody else has written meanwhile.
//!
//! - `cron.rs`: the local times that an expression matches.
//! - `timetable.rs`: the instants at which those fall in a zone.
//! - `schedule.rs`: a schedule's state, and the owner's changes to it.
//! - `ticks.rs`: which ticks start, wait or are skipped.
//! - `run.rs`: a tick from its start to its end.
//! - `errand.rs`: what the driver does next for a tick's plan.
//! - `expiry.rs`: when a batch is forgotten.
//!
//! Times are whole seconds since 1970, and so are durations.

mod cron;
mod errand;
mod expiry;
mod run;
mod schedule;
#[cfg(test)]
mod tests;
mod ticks;
mod timetable;

pub use errand::{Batch, Errand};
pub use expiry::{Expiry, Reading};
pub use run::{Counts, Order, Run, Stage};
pub use schedule::{Schedule, Settings};
pub use ticks::{Grant, World};
pub use timetable::{Timetable, format_time, parse_time};
