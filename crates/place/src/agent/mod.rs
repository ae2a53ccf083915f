//! Agents and launches as data: what is asked for, stored, posted home and reported.

pub mod cancellation;
pub mod credit;
pub mod fingerprint;
pub mod hints;
pub mod hold;
pub mod joins;
pub mod labels;
pub mod launch;
pub mod leftovers;
pub mod output;
pub mod outside;
pub mod particulars;
pub mod post;
pub mod report;
pub mod resident;
pub mod sent;
pub mod trace;

pub use waypoint_primitives::trail;
