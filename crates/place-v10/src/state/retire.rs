//! Retirement: closing a place so that everything that refers to it keeps working. It has three stages:

use super::{Item, State};
use crate::home::Home;
use crate::letter::{HandoverState, Letter};
use crate::record::Lifecycle;
use waypoint_primitives::ids::{Name, PlaceId, Timestamp};

impl State {
    /// Whether the place still decides offers from this source. A frozen place must accept what it sent
    /// to itself, or its outbox would never drain.
    pub fn listens_to(&self, source: PlaceId) -> bool {
        !self.loss_recovery.is_lost(source) && (!self.lifecycle.is_frozen() || source == self.id)
    }

    pub(super) fn hand_over(&mut self) {
        let Lifecycle::Frozen { successor, attempt } = self.lifecycle else { return };
        self.lifecycle = Lifecycle::HandedOver { successor, attempt };
        let handover_state = HandoverState {
            attempt,
            homes: self.homes.clone(),
            closed: self.closed_batches(),
            alarms: self.alarms.iter().cloned().collect(),
            clock: self.clock,
            cancellations: self.cancellations.clone(),
            batches: self.loss_recovery.batches(),
            launch_holds: self.launch_holds.clone(),
            leases: self.leases.clone(),
        };
        self.outbox.push(successor, Item::letter(Letter::HandoverState(Box::new(handover_state))));
    }

    /// Stores what a retiring place has handed over, unless a later attempt has overtaken it.
    pub(super) fn receive_handover(&mut self, from: PlaceId, mut handover_state: HandoverState) {
        if self.handovers.get(&from).is_some_and(|it| it.attempt > handover_state.attempt) {
            return;
        }
        // The two places' clocks may differ by anything, so what carries over is the time left.
        let (now, then) = (self.clock, handover_state.clock);
        let translate =
            |due: Timestamp| Timestamp(now.0.saturating_add(due.0.saturating_sub(then.0)));
        for home in handover_state.homes.values_mut() {
            home.for_each_running(|_, launch| launch.translate_timeouts(translate));
        }
        handover_state.alarms.iter_mut().for_each(|(due, _)| *due = translate(*due));
        let timed_holds = handover_state.launch_holds.values_mut().filter(|it| it.0 < u64::MAX);
        timed_holds.for_each(|until| *until = translate(*until));
        self.handovers.insert(from, handover_state);
        self.witness.owe_copies();
    }

    /// The homes that the place answers for, and those that it is about to take over.
    pub fn homes_held(&self) -> impl Iterator<Item = (&PlaceId, &Home)> {
        self.homes.iter().chain(self.handovers.values().flat_map(|handover| &handover.homes))
    }

    pub(super) fn end_handover(&mut self, from: PlaceId, is_taken_over: bool) {
        let Some(mut handover_state) = self.handovers.remove(&from).filter(|_| is_taken_over)
        else {
            return;
        };
        let is_running_here = |batch: &&Name| self.running_in(batch) > 0;
        for home in handover_state.homes.values_mut() {
            home.forgotten
                .extend(handover_state.closed.forgotten.iter().filter(is_running_here).cloned());
        }
        self.homes.extend(handover_state.homes);
        self.alarms.extend(handover_state.alarms);
        self.cancellations.absorb(handover_state.cancellations);
        handover_state.batches.iter().for_each(|batch| self.loss_recovery.note_batch(batch));
        let is_kept = |batch: &Name| !self.forgotten.contains(batch);
        for (key, until) in handover_state.launch_holds.into_iter().filter(|(it, _)| is_kept(&it.0))
        {
            let own = self.launch_holds.entry(key).or_default();
            *own = until.max(*own);
        }
        self.leases.absorb(handover_state.leases, |batch| !is_kept(batch));
        self.close_batches(handover_state.closed);
    }
}
