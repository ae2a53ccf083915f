//! The commands that retire a place. `state/retire.rs` explains the stages.

use std::collections::BTreeSet;

use super::Leader;
use super::command::CommandResult;
use crate::command::{Occupancy, Rejection, Reply};
use crate::ids::PlaceId;
use crate::record::{Change, Lifecycle};

const OCCUPANTS_NAMED_MAX: usize = 10;

impl Leader {
    pub(super) fn occupancy(&self) -> Occupancy {
        let state = self.draft.state();
        let named = state.residents.iter().take(OCCUPANTS_NAMED_MAX);
        let launches: BTreeSet<_> =
            named.map(|(_, resident)| resident.terms.launch.clone()).collect();
        Occupancy {
            agents: state.residents.agents(),
            servers: state.residents.servers(),
            rows: self.draft.tables().rows(),
            handover_bytes: state.handover_bytes(),
            launches: launches.into_iter().collect(),
        }
    }

    /// Closes the place, and declines every attempt to freeze it up to this number.
    pub(super) fn close(&mut self, declined: u64) -> Reply {
        match self.draft.state().lifecycle {
            Lifecycle::Closed { declined: earlier } if earlier >= declined => {}
            Lifecycle::Frozen { attempt, .. } | Lifecycle::HandedOver { attempt, .. }
                if attempt > declined => {}
            _ => self.draft.change(Change::Retire(Lifecycle::Closed { declined })),
        }
        Reply::Occupancy(self.occupancy())
    }

    pub(super) fn freeze(
        &mut self,
        at: PlaceId,
        attempt: u64,
        successor: PlaceId,
        drops_tables: bool,
    ) -> CommandResult {
        let state = self.draft.state();
        match state.lifecycle {
            // The command has reached the successor, so the retirement is complete.
            _ if at != state.id => Ok(Reply::Done),
            _ if successor == state.id => {
                Err(Rejection::Invalid("a place cannot succeed itself".to_owned()))
            }
            // The map has given up the earlier attempt, or has forgotten it.
            Lifecycle::Frozen { attempt: earlier, .. }
            | Lifecycle::HandedOver { attempt: earlier, .. }
                if earlier < attempt =>
            {
                self.close(earlier);
                Err(Rejection::Busy)
            }
            Lifecycle::HandedOver { attempt: own, .. }
                if own == attempt && state.outbox.len() == 0 =>
            {
                Ok(Reply::Done)
            }
            Lifecycle::HandedOver { .. } | Lifecycle::Frozen { .. } => Err(Rejection::Busy),
            Lifecycle::Closed { declined } if attempt <= declined => Ok(self.close(attempt)),
            Lifecycle::Open | Lifecycle::Closed { .. } => {
                if !self.occupancy().allows_freezing(drops_tables) {
                    return Ok(self.close(attempt));
                }
                // It would stay frozen for as long as one of those places is down.
                if !state.outbox.has_leases() {
                    self.draft.change(Change::Retire(Lifecycle::Frozen { successor, attempt }));
                }
                Err(Rejection::Busy)
            }
        }
    }
}
