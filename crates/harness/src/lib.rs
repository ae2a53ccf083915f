//! The fault harness: does a cluster of real processes keep its promises to its clients?
//!
//! A [`run`] has two halves that know nothing of each other. Clients (`owner`, `clerk`) launch agents
//! and use tables through the public API, and write all that they send and get back to a
//! [`history`]. Meanwhile [`faults`] kills, pauses and cuts off nodes, and spoils their disks. On a
//! cluster that the harness did not start, that half is left to someone else.
//!
//! Afterwards [`check`] reads the history, and nothing else. It never looks inside a node.
//!
//! Left out: a kill does not drop unsynced writes, and the clock is never wrong. The simulator does both.

pub mod check;
mod clerk;
pub mod faults;
pub mod history;
mod owner;
pub mod plan;
mod run;

pub use run::{Options, Target, run};
