//! How cancellations reach the agents at this place, and are announced to other places.

use super::{Item, State};
use crate::agent::cancellation::{Cancellation, Target};
use crate::agent::resident::{Resident, Wait};
use crate::letter::Letter;
use waypoint_primitives::ids::PlaceId;

impl State {
    /// Why this machine's innermost agent must stop, if it must.
    pub fn cancellation_of(&self, resident: &Resident) -> Option<Cancellation> {
        let launch = &resident.terms.launch;
        if self.cancellations.cancelled_batches.contains(&launch.batch) {
            return Some(Cancellation::Requested);
        }
        // After a place is lost, an agent can outlive its launch record. If the owner has forgotten the
        // batch, the agent must stop.
        if self.loss_recovery.has_losses() && self.forgotten.contains(&launch.batch) {
            return Some(Cancellation::Requested);
        }
        let heard = Target::find(&self.cancellations.heard, launch, resident.innermost());
        heard.map(|(cancellation, _)| *cancellation)
    }

    /// Wakes the sleeping agents that are cancelled. Every other kind of wait ends by itself, and the
    /// agent's next step then sees the cancellation.
    pub(super) fn wake_cancelled(&mut self) {
        let sleepers = self
            .residents
            .iter()
            .filter(|(_, resident)| matches!(resident.wait, Wait::Sleep { .. }));
        let cancelled = sleepers.filter(|(_, resident)| self.cancellation_of(resident).is_some());
        for id in cancelled.map(|(id, _)| id).collect::<Vec<_>>() {
            self.end_sleep(id);
        }
    }

    pub(super) fn announce(&mut self, places: &[PlaceId]) {
        let version = self.cancellations.version();
        let cancellations: Vec<_> = self
            .cancellations
            .issued
            .iter()
            .map(|(target, cancellation)| (target.clone(), *cancellation))
            .collect();
        let predecessors: Vec<PlaceId> =
            self.homes.keys().copied().filter(|home| *home != self.id).collect();
        for place in places {
            match cancellations.is_empty() {
                true => self.cancellations.announced.remove(place),
                false => self.cancellations.announced.insert(*place, version),
            };
            self.outbox.push(
                *place,
                Item::letter(Letter::Cancellations {
                    version,
                    predecessors: predecessors.clone(),
                    cancellations: cancellations.clone(),
                }),
            );
        }
    }
}
