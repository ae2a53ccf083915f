//! The whole states and the leftovers that a home keeps for failed agents, in outcomes and beside them.

use std::sync::Arc;

use waypoint_machine::SavedState;

use super::Home;
use crate::agent::leftovers::{Leftovers, Origin};
use crate::agent::report::Report;
use crate::common::sizes;
use crate::ids::{AgentId, LaunchKey};
use crate::store::map::Value;

impl Value for SavedState {
    fn memory_bytes(&self) -> usize {
        sizes::LEFT_STATE + self.bytes.len()
    }
}

impl Home {
    /// The report on a launch's `main`, or on the failed child at this position.
    pub fn report(&self, key: &LaunchKey, child: Option<usize>) -> Option<Report> {
        match self.whole_launch(key) {
            Some(it) => {
                child.map_or_else(|| it.main_failure().cloned(), |at| it.failure(at as u64))
            }
            None => self.outcomes(&key.batch).report(&key.id, child),
        }
    }

    /// Keeps a state that the launch's own home had no room for.
    pub fn keep_left(&mut self, key: &LaunchKey, agent: AgentId, saved: SavedState) {
        if self.left_state(key, agent).is_some() {
            return;
        }
        let batch = self.batch_mut(&key.batch);
        batch.programs_of_failures.extend(saved.needed_program());
        batch.programs.extend(saved.needed_program());
        batch.left += 1;
        let (number, bytes) = (batch.outcomes.number, saved.memory_bytes());
        self.left.insert_new((number, (key.id.clone(), agent)), saved);
        self.recount(&key.batch, 0, bytes, bytes);
    }

    pub fn left_state(&self, key: &LaunchKey, agent: AgentId) -> Option<SavedState> {
        let number = self.batch(&key.batch)?.outcomes.number;
        self.left.get(&(number, (key.id.clone(), agent))).cloned()
    }

    /// From this agent of this launch on.
    pub fn left_states(
        &self,
        (first, agent): (LaunchKey, AgentId),
    ) -> impl Iterator<Item = (LaunchKey, AgentId, SavedState)> {
        let batches = self.batches.starting_at(Some(first.batch.clone()));
        batches.filter(|(_, batch)| batch.left > 0).flat_map(move |(name, batch)| {
            let from =
                if name == first.batch { (first.id.clone(), agent) } else { Default::default() };
            let key = move |id| LaunchKey { batch: name.clone(), id };
            let all = self.left.group(batch.outcomes.number, from);
            all.map(move |((id, agent), saved)| (key(id), agent, saved.into_owned()))
        })
    }

    /// The leftovers of a launch that has ended. If it has suffered no loss, only those of its outcome count.
    /// Those come first, even if there are none, and then what the replicas of lost places had.
    pub fn leftovers(&self, LaunchKey { batch, id }: &LaunchKey) -> Vec<Arc<Leftovers>> {
        let outcomes = self.outcomes(batch);
        let Some((batch, outcome)) = self.batch(batch).zip(outcomes.get(id)) else {
            return Vec::new();
        };
        let counts = |origin| origin == Origin::Outcome || outcome.has_suffered_a_loss();
        let salvaged = self.salvaged_leftovers(batch, id).filter(|it| counts(it.origin));
        let own = outcomes.leftovers(id).unwrap_or_default();
        [own].into_iter().chain(salvaged.map(|it| it.leftovers)).collect()
    }
}
