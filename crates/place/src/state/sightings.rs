//! The agents that a place has seen alive during a loss recovery, from format 16 on.
//!
//! There is an entry for each machine, and there may be millions. So the header has only those of the
//! current change, and the rest are in the store, under the recovery's era.

use std::collections::BTreeMap;

use super::State;
use super::loss_walk::Position;
use crate::agent::post::LiveAgent;
use crate::command::Phase;
use crate::common::sizes;
use crate::common::version::VERSION_16;
use crate::store::map::{Map, Value};

/// By era, home, launch and machine.
pub type Sightings = Map<(u64, Position), LiveAgent>;

impl Value for LiveAgent {
    fn memory_bytes(&self) -> usize {
        // The first node of a tree has room for eleven.
        size_of::<LiveAgent>() + (12 + self.agents.len()) * sizes::AGENT_ID
    }
}

impl State {
    fn group_of_sightings(&self) -> u64 {
        self.loss_recovery.reached.0.0.into()
    }

    /// Call this after each change.
    #[inline]
    pub(super) fn store_sightings(&mut self) {
        if self.loss_recovery.seen.as_ref().is_some_and(|it| !it.is_empty())
            && self.version >= VERSION_16
        {
            self.store_new_sightings();
        }
    }

    #[cold]
    fn store_new_sightings(&mut self) {
        let group = self.group_of_sightings();
        let recovery = &mut self.loss_recovery;
        // What an earlier format has left of an earlier recovery means nothing.
        let is_watching = recovery.reached.0 == recovery.era && recovery.reached.1 >= Phase::Watch;
        let seen = recovery.seen.replace(BTreeMap::new()).filter(|_| is_watching);
        for ((launch, home), machines) in seen.into_iter().flatten() {
            for (machine, new) in machines {
                let key = (group, Position { home, launch: launch.clone(), number: machine.0 });
                if recovery.sightings.update(&key, |known| merge(known, &new)).is_none() {
                    recovery.sightings.insert_new(key, new);
                }
            }
        }
    }

    pub(super) fn sightings_from(
        &self,
        first: Position,
    ) -> impl Iterator<Item = (Position, LiveAgent)> {
        let all = self.loss_recovery.sightings.group(self.group_of_sightings(), first);
        all.map(|(key, it)| (key, it.into_owned()))
    }

    /// Nothing more may be seen in this recovery.
    pub(super) fn drop_sightings(&mut self) {
        if self.version >= VERSION_16 {
            let group = self.group_of_sightings();
            self.loss_recovery.seen = None;
            self.loss_recovery.sightings.drop_group(group, 1);
        }
    }
}

fn merge(known: &mut LiveAgent, new: &LiveAgent) {
    known.agents.extend(&new.agents);
    known.letters_sent = new.letters_sent.or(known.letters_sent);
    known.limits = new.limits.or(known.limits);
}
