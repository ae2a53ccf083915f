//! Small parts that every layer of a place uses, and that use none of them.

pub mod backstop;
pub mod directory;
pub mod fields;
pub mod ledger;
pub mod prefetch;
pub mod programs;
pub mod sizes;
pub mod tenant;
pub mod tick_names;
pub mod version;

pub use waypoint_primitives::{by_place, delta, encoding};
