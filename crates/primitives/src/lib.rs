//! The ids and encodings that every version of a place's state is made of.
//!
//! `waypoint-place` shares them with the frozen `waypoint-place-v10`, so what they store, and what that crate's calls of
//! them do, must not change.

pub mod by_place;
pub mod delta;
pub mod encoding;
pub mod ids;
pub mod panels;
pub mod trail;
pub mod visits;
