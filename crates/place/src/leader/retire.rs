//! The commands that retire a place. `state/retire.rs` explains the stages.

use std::collections::BTreeSet;
use std::time::Duration;

use super::Leader;
use super::command::CommandResult;
use crate::command::{HandoverFit, Occupancy, Rejection, Reply};
use crate::common::fields::account_for_fields;
use crate::host::Context;
use crate::ids::PlaceId;
use crate::record::{Change, Lifecycle};
use crate::state::State;

const OCCUPANTS_NAMED_MAX: usize = 10;
/// A busy registrar always has letters on their way. Those that are merely slow must not keep it from retiring.
const OVERDUE_AFTER: Duration = Duration::from_secs(3);
/// A frozen place asks the map to give its handover up once a letter is this late. Each later attempt waits twice as long,
/// because the letter may be only large and slow.
const GIVE_UP_AFTER: Duration = Duration::from_secs(10);
/// A handover leaves this much of a disk free, or a quarter of what was free. With less, a node takes no new work.
const DISK_SPARED_BYTES: u64 = 32 << 20;
/// A handover of this size needs no more room than any other record.
const SMALL_HANDOVER_BYTES_MAX: u64 = 1 << 20;

impl Leader {
    pub(super) fn occupancy(&self, context: Context<'_>) -> Occupancy {
        account_for_fields! {
            State: self.draft.state();
            handles: residents outside tables outbox homes lifecycle queue;
            ignores: version id capacity capacity_session clock wall_offset_micros anchor
                tally alarms appointments sweeps handovers partial_handovers last_home_number
                storage witness cancellations loss_recovery is_halted forgotten closed_bytes
                launch_holds is_newcomer places_told sessions launchers document stamp swapped
                backup options
        }
        let state = self.draft.state();
        let active = state.residents.active().map(|(_, it)| it.terms.launch.clone());
        let parked = state.residents.parked.starting_at(None);
        let named = active.chain(parked.map(|(_, it)| it.resident.terms.launch.clone()));
        let launches = BTreeSet::from_iter(named.take(OCCUPANTS_NAMED_MAX));
        let free_bytes = context.room.free_disk.map_or(u64::MAX, |it| it.least_bytes);
        let room_bytes = free_bytes - DISK_SPARED_BYTES.min(free_bytes / 4);
        let handover_bytes = state.handover_bytes();
        // Closing leaves only the first launches of ticks in the queue, and they will start here.
        let starting = if state.lifecycle == Lifecycle::Open { 0 } else { state.queue.len() };
        Occupancy {
            // An agent at another place may be waiting for a call that this one makes.
            agents: state.residents.agents().max(state.outside.calls.len() as u64)
                + starting as u64,
            servers: state.residents.servers(),
            rows: if self.saving.has_saved(self.draft.tables()) { 0 } else { state.tables.rows() },
            has_overdue_letters: self.has_overdue_letters(context),
            handover_bytes,
            room_bytes: room_bytes.max(SMALL_HANDOVER_BYTES_MAX),
            fit: self.fit_of(handover_bytes),
            launches: launches.into_iter().collect(),
        }
    }

    /// A frozen place takes no launch, and hands over only once its outbox is empty.
    fn has_overdue_letters(&self, context: Context<'_>) -> bool {
        self.has_letters_older_than(context, OVERDUE_AFTER)
    }

    fn has_letters_older_than(&self, context: Context<'_>, age: Duration) -> bool {
        let outbox = &self.draft.state().outbox;
        let wait_for = |to| self.transmitter.offered_for(context.now, to, outbox.floor(to));
        outbox.marks().into_keys().any(|to| wait_for(to) >= Some(age * context.slowdown))
    }

    /// What was last measured, unless the homes have changed since.
    fn fit_of(&self, handover_bytes: u64) -> Option<HandoverFit> {
        self.handover_fit.filter(|(at_bytes, _)| *at_bytes == handover_bytes).map(|(_, fit)| fit)
    }

    /// Measures the handover, if the successor may have too little room for it.
    pub(super) fn note_successor_room(&mut self, room_bytes: Option<u64>) {
        let state = self.draft.state();
        self.handover_fit = room_bytes.map(|room_bytes| {
            let handover_bytes = state.handover_bytes();
            let known = self.fit_of(handover_bytes).map(|it| it.stored_bytes);
            let stored_bytes = known.unwrap_or_else(|| state.stored_handover_bytes());
            (handover_bytes, HandoverFit { stored_bytes, room_bytes })
        });
    }

    /// Closes the place, and declines every attempt to freeze it up to this number.
    pub(super) fn close(&mut self, context: Context<'_>, declined: u64) -> Reply {
        match self.draft.state().lifecycle {
            Lifecycle::Closed { declined: earlier } if earlier >= declined => {}
            Lifecycle::Frozen { attempt, .. } | Lifecycle::HandedOver { attempt, .. }
                if attempt > declined => {}
            _ => self.draft.change(Change::Retire(Lifecycle::Closed { declined })),
        }
        Reply::Occupancy(self.occupancy(context))
    }

    pub(super) fn freeze(
        &mut self,
        context: Context<'_>,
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
                self.close(context, earlier);
                Err(Rejection::Busy)
            }
            Lifecycle::HandedOver { attempt: own, .. }
                if own == attempt && state.outbox.len() == 0 =>
            {
                Ok(Reply::Done)
            }
            Lifecycle::HandedOver { .. } | Lifecycle::Frozen { .. } => {
                let earlier = self.handovers_given_up.range(..attempt).count().min(16);
                if !self.has_letters_older_than(context, GIVE_UP_AFTER * (1 << earlier)) {
                    return Err(Rejection::Busy);
                }
                // It stays frozen until the map has decided.
                self.handovers_given_up.insert(attempt);
                Ok(Reply::Occupancy(self.occupancy(context)))
            }
            Lifecycle::Closed { declined } if attempt <= declined => {
                Ok(self.close(context, attempt))
            }
            Lifecycle::Open | Lifecycle::Closed { .. } => {
                if !self.occupancy(context).allows_freezing(drops_tables) {
                    return Ok(self.close(context, attempt));
                }
                // It would stay frozen for as long as one of those places is down.
                if !self.has_overdue_letters(context) {
                    self.draft.change(Change::Retire(Lifecycle::Frozen { successor, attempt }));
                }
                Err(Rejection::Busy)
            }
        }
    }
}
