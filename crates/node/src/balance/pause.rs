//! How long a node must wait before it sheds the same place again.
//!
//! Each node decides from loads that are a round old, and a transfer changes those loads, so two nodes
//! could each find the other less busy for ever. Returns to the preferred leader cannot form a cycle by
//! themselves, so every cycle includes a shedding, and it is enough to slow those down. The pause
//! starts at the last shedding, so a place that has been away for a long time can be shed as soon as it
//! returns.

use std::collections::BTreeMap;

use crate::disk::GroupId;

/// The first pause is two seconds, and the longest is about a minute.
const FIRST_ROUNDS: u32 = 8;
const ROUNDS_MAX: u32 = 256;
/// If a place is shed again within this many times its pause, the pause doubles.
const MEMORY_FACTOR: u32 = 4;

#[derive(Default)]
pub struct Pauses(BTreeMap<GroupId, Pause>);

struct Pause {
    rounds: u32,
    rounds_passed: u32,
}

impl Pauses {
    pub fn end_round(&mut self) {
        self.0.values_mut().for_each(|pause| pause.rounds_passed += 1);
        self.0.retain(|_, pause| pause.rounds_passed < pause.rounds * MEMORY_FACTOR);
    }

    pub fn is_over(&self, group: GroupId) -> bool {
        self.0.get(&group).is_none_or(|pause| pause.rounds_passed >= pause.rounds)
    }

    pub fn begin(&mut self, group: GroupId) {
        let rounds = self.0.get(&group).map_or(FIRST_ROUNDS, |last| last.rounds * 2);
        self.0.insert(group, Pause { rounds: rounds.min(ROUNDS_MAX), rounds_passed: 0 });
    }
}
