//! A place's tables, and how their rows are stored.
//!
//! The host may keep rows in an ordered store, which the place reads as its *base*. Only the changes since
//! the last *flush* are then in memory. Replicas flush at different times, so no behaviour may depend on
//! where a row is.

pub mod base;
mod beneath;
pub mod clauses;
pub mod footprint;
pub mod header;
pub mod keys;
pub mod rows;
pub mod table;
pub mod tables;
