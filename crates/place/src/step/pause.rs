//! Pausing a step that has outgrown its tier, so that it can go on in the next.
//!
//! The machine gets its budget a stride at a time, and pauses after each. Where it pauses, and how often, changes
//! nothing that the agent sees.

use waypoint_machine::{Machine, Request, Stop, TableOperation};

use super::run::{Meters, Run};
use super::{AgentStep, Dropped, Effects, Tier};
use crate::ids::Timestamp;
use crate::store::footprint::Footprint;
use crate::store::tables::Buffer;

const STRIDE_FUEL: u64 = 250_000;
/// A step that holds more is not kept while it waits for a worker. It has spent little fuel, and begins again.
const PAUSED_BYTES_MAX: usize = 16 << 20;

/// A step between two tiers.
pub struct Paused {
    pub(super) machine: Box<Machine>,
    pub(super) effects: Effects,
    pub(super) buffer: Buffer,
    pub(super) meters: Meters,
    pub(super) pending: Pending,
    pub(super) bytes: usize,
}

/// What must be done before the machine runs again.
pub(super) enum Pending {
    Nothing,
    Stop(Stop),
    Scan(String, TableOperation),
}

impl AgentStep {
    pub(crate) fn is_paused(&self) -> bool {
        self.paused.is_some()
    }

    /// Call this with a new ticket.
    pub(crate) fn happen_at(&mut self, clock: Timestamp) {
        self.clock = clock;
        self.paused.iter_mut().for_each(|paused| paused.effects.clock = clock);
    }

    pub(crate) fn paused_bytes(&self) -> usize {
        self.paused.as_ref().map_or(0, |paused| paused.bytes)
    }

    /// The rows that the step has read, and those that it is known to read next.
    pub(crate) fn wanted_rows(&self) -> Footprint {
        let mut rows = self.reads.rows.clone();
        if let Some(Paused { pending: Pending::Scan(table, scan), .. }) = self.paused.as_deref() {
            rows.add_coming_read(table, scan);
        }
        rows
    }
}

impl Run<'_> {
    pub(super) fn fuel_spent(&self) -> u64 {
        self.meters.fuel_given.saturating_sub(self.machine.fuel_left())
    }

    /// Gives the machine its next stride, or in the last tier all that is left of its budget.
    pub(super) fn give_fuel(&mut self) {
        let (stride, overdraft) = match self.tier.allowance() {
            Some(allowance) => (allowance.fuel.min(STRIDE_FUEL), allowance.overdraft_fuel),
            None => (u64::MAX, 0),
        };
        let (Meters { fuel_given, fuel_withheld, .. }, left) =
            (&mut self.meters, self.machine.fuel_left());
        let more = (stride + overdraft).saturating_sub(left).min(*fuel_withheld);
        (*fuel_given, *fuel_withheld) = (fuel_given.saturating_add(more), *fuel_withheld - more);
        self.machine.set_fuel(left + more, (left + more).saturating_sub(stride));
        self.step.stop.iter().for_each(|stop| self.machine.stop_when(stop.clone()));
    }

    fn held_bytes(&self) -> usize {
        self.machine.heap_bytes() + self.meters.posted_bytes + self.transaction.written_bytes()
    }

    /// The step had spent `spent_before` when it came to this tier.
    pub(super) fn has_outgrown_tier(&self, stop: &Stop, spent_before: u64) -> bool {
        self.tier.allowance().is_some_and(|allowance| {
            // A step that asks to hop or to end has nearly finished, whatever it has spent.
            let goes_on = matches!(stop, Stop::Paused | Stop::Request(Request::Join { .. }));
            self.held_bytes() > allowance.held_bytes
                || (goes_on && self.fuel_spent() >= spent_before + allowance.fuel)
        })
    }

    pub(super) fn pause(self, pending: Pending) -> Dropped {
        let bytes = self.held_bytes();
        // A machine with no fuel left may owe more than it had, or have failed for lack of what was withheld.
        if self.tier != Tier::Long && (bytes > PAUSED_BYTES_MAX || self.machine.fuel_left() == 0) {
            return Dropped::Unfinished;
        }
        let bytes = bytes + self.step.program.uncounted_bytes();
        let Run { mut machine, effects, transaction, meters, .. } = self;
        machine.leave_thread();
        let buffer = transaction.suspend();
        Dropped::Paused(Box::new(Paused { machine, effects, buffer, meters, pending, bytes }))
    }
}
