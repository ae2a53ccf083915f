//! The fault harness: does a cluster of real processes keep its promises to its clients?
//!
//! A [`run`] has two halves. Clients launch agents and use tables, and write all that they send and
//! get back to a [`history`]: `owner` and `table_client` use the Rust client, and `script` runs the
//! `waypoint` binary. Meanwhile [`faults`] kills, pauses and cuts off nodes, spoils, fills and hangs
//! their disks, and adds and removes nodes and places. On a cluster that the harness did not start,
//! that half is left to someone else.
//!
//! Afterwards [`check`] reads the history, and nothing else. It never looks inside a node.
//!
//! Left out: a kill does not drop unsynced writes, and the clock is never wrong. The simulator does both.

pub mod check;
pub mod command;
pub mod faults;
pub mod history;
mod overlap;
mod owner;
pub mod plan;
mod run;
mod script;
mod table_client;

pub use run::{Options, Target, run};
