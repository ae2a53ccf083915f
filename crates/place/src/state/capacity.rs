//! Whether a place's capacity lets an agent arrive.
//!
//! Full places may each hold agents that wait to enter another, and none would ever have room. But an agent in a
//! `travel` with no timeout is *patient*: none of its program runs until it has left. So a full place takes a patient
//! agent from a place that is at least as far over its own capacity, as long as it then runs no more than it may.
//!
//! In any ring of such places, the one that is furthest over can therefore send an agent on. And no place is taken
//! more than one further over its capacity than another already is.

use super::{Item, State};
use crate::agent::resident::{Resident, ResidentOption};
use crate::ids::{PlaceId, Sequence};

impl Resident {
    pub(super) fn is_patient(&self) -> bool {
        self.refusals.as_ref().is_some_and(|it| it.is_patient)
            && self.boundaries.last().is_some_and(|it| !it.is_server)
            && (self.boundaries.len() == 1 || self.options.contains(&ResidentOption::PatientInside))
    }
}

impl State {
    /// How far the place is over its capacity, if it is full and this item of its outbox is a patient agent's hop.
    pub(crate) fn excess_behind(&self, to: PlaceId, sequence: Sequence) -> Option<u32> {
        let excess = self.residents.agents().checked_sub(self.capacity)?;
        let Item::Hop(id) = self.outbox.get(to, sequence)? else { return None };
        self.residents.get(*id)?.is_patient().then(|| u32::try_from(excess).unwrap_or(u32::MAX))
    }

    /// `source_excess` is what [`State::excess_behind`] gave at the agent's source.
    pub(crate) fn has_capacity(&self, source_excess: Option<u32>) -> bool {
        let agents = self.residents.agents();
        agents.checked_sub(self.capacity) <= source_excess.map(u64::from)
            && agents.saturating_sub(self.residents.totals.patient) < self.capacity
    }
}
