//! What a place answers about a batch's leases, and about whether the batch exists.

use super::State;
use crate::command::{Lease, LeaseState};
use crate::ids::Name;

impl State {
    /// A cancelled batch needs no more launches, so its cancellation overtakes every launcher.
    pub(crate) fn leases_of(&self, batch: &Name) -> Vec<Lease> {
        let mut leases: Vec<Lease> = self.leases.of(batch).cloned().collect();
        if self.cancellations.cancelled_batches.contains(batch) {
            leases.iter_mut().for_each(Lease::overtake);
        }
        leases
    }

    /// Whether anything here shows that the batch exists, or did until it was forgotten.
    pub(crate) fn knows_batch(&self, batch: &Name) -> bool {
        self.forgotten.contains(batch)
            || self.cancellations.cancelled_batches.contains(batch)
            || self.leases.of(batch).any(|lease| lease.state != LeaseState::Abandoned)
            || self.loss_recovery.batches().contains(batch)
            || self.homes.values().any(|home| {
                home.batch_names().any(|name| name == *batch) || home.may_lack_launches_of(batch)
            })
    }
}
