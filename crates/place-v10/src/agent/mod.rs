//! Agents and launches as data: what is asked for, stored, posted home and reported.

pub mod cancellation;
pub mod launch;
pub mod leftovers;
pub mod post;
pub mod report;
pub mod resident;
pub mod trace;
