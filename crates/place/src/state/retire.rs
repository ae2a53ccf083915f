//! Retirement: closing a place so that everything that refers to it keeps working. It has three stages:
//!
//! - The place *closes*. It refuses arrivals, and waits until its agents and servers have left.
//! - The place is *frozen*. It decides no more offers, so its outbox drains and its state stops
//!   changing.
//! - The place *hands over* to a successor everything that others may still need. The handover is one
//!   ordinary letter, so it arrives exactly once.
//!
//! Senders that got no answer from the frozen place keep retrying. Once the cluster map names the
//! successor, the successor answers in the retired place's name, using the same floors and verdicts.

use super::{Event, Item, State};
use crate::home::Home;
use crate::ids::{Name, PlaceId, Timestamp};
use crate::letter::{HandoverState, Letter};
use crate::record::Lifecycle;

impl State {
    /// Whether the place still decides offers from this source. A frozen place must accept what it sent
    /// to itself, or its outbox would never drain.
    pub(crate) fn listens_to(&self, source: PlaceId) -> bool {
        !self.loss_recovery.is_lost(source) && (!self.lifecycle.is_frozen() || source == self.id)
    }

    /// About what its handover state would come to.
    pub(crate) fn handover_bytes(&self) -> u64 {
        self.homes.values().map(Home::size_bytes).sum()
    }

    pub(crate) fn is_ready_to_hand_over(&self) -> bool {
        matches!(self.lifecycle, Lifecycle::Frozen { .. })
            && self.outbox.len() == 0
            && !self.witness.is_awaited()
    }

    pub(super) fn hand_over(&mut self, events: &mut Vec<Event>) {
        let Lifecycle::Frozen { successor } = self.lifecycle else { return };
        self.lifecycle = Lifecycle::HandedOver { successor };
        let handover_state = HandoverState {
            homes: std::mem::take(&mut self.homes),
            closed: self.closed_batches(),
            alarms: std::mem::take(&mut self.alarms).into_iter().collect(),
            clock: self.clock,
            cancellations: std::mem::take(&mut self.cancellations),
            batches: self.loss_recovery.batches(),
        };
        self.outbox.push(
            successor,
            Item::letter(Letter::HandoverState(Box::new(handover_state))),
            events,
        );
    }

    pub(super) fn take_over(&mut self, mut handover_state: HandoverState, events: &mut Vec<Event>) {
        // The two places' clocks may differ by anything, so what carries over is the time left.
        let now = self.clock;
        let translate = |due: Timestamp| {
            Timestamp(now.0.saturating_add(due.0.saturating_sub(handover_state.clock.0)))
        };
        let is_running_here = |batch: &&Name| self.running_in(batch) > 0;
        for home in handover_state.homes.values_mut() {
            home.for_each_running(|_, launch| launch.translate_timeouts(translate));
            home.forgotten
                .extend(handover_state.closed.forgotten.iter().filter(is_running_here).cloned());
        }
        self.homes.extend(handover_state.homes);
        self.witness.owe_copies();
        self.alarms
            .extend(handover_state.alarms.into_iter().map(|(due, alarm)| (translate(due), alarm)));
        self.cancellations.absorb(handover_state.cancellations);
        handover_state.batches.iter().for_each(|batch| self.loss_recovery.note_batch(batch));
        self.close_batches(handover_state.closed, events);
    }
}
