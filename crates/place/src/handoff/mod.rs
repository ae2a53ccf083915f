//! What one place hands to another, exactly once.

pub mod handover;
pub mod letter;
pub mod message;
pub mod outcome_copies;
