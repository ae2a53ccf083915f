//! A place's tables, and how their rows are stored.

pub mod footprint;
pub mod rows;
pub mod tables;
