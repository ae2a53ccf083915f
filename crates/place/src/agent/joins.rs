//! Joining many children without a step, or a round trip, for each.
//!
//! A parent usually joins its children in about the order of their births. So when it joins one after another, its home
//! also sends the ends of that child's nearest siblings, and the next step takes those without waiting
//! (`step/join.rs`). What that step does not use is dropped, since the home still has it.

use serde::{Deserialize, Serialize};
use waypoint_machine::Answer;

use crate::ids::AgentId;

/// The children around the one that is joined.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Siblings {
    /// Of the child that is joined. The first has 1.
    pub number: u64,
    pub lowest: u64,
    pub highest: u64,
    pub bytes_max: u64,
    /// How many of the parent's steps in a row have passed few joins or none.
    pub misses: u32,
}

/// The answer to a `join` that has asked for siblings.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ends {
    pub number: u64,
    pub misses: u32,
    pub answer: Answer,
    /// Of those that have ended, and are not known to have been joined. Sorted.
    pub of_siblings: Vec<(AgentId, Answer)>,
    /// Of all the answers.
    pub bytes: u64,
}

impl Siblings {
    /// Their numbers, the nearest first.
    pub fn numbers(self) -> impl Iterator<Item = u64> {
        let Siblings { number, lowest, highest, .. } = self;
        let distances = 1..=highest.saturating_sub(number).max(number.saturating_sub(lowest));
        let both_ways = move |by| [number.wrapping_add(by), number.wrapping_sub(by)];
        distances.flat_map(both_ways).filter(move |it| (lowest..=highest).contains(it))
    }
}

impl Ends {
    pub fn of(&self, sibling: AgentId) -> Option<&Answer> {
        let at = self.of_siblings.binary_search_by_key(&sibling, |(id, _)| *id).ok()?;
        Some(&self.of_siblings[at].1)
    }
}
