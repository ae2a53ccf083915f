//! Retirement: closing a place so that everything that refers to it keeps working. It has three stages:
//!
//! - The place *closes*. It refuses arrivals, and waits until its agents and servers have left, and until the
//!   successor's disks have room. It cannot wait for room later, because a frozen place forgets nothing.
//! - The place is *frozen*. It decides no more offers, so its outbox drains and its state stops
//!   changing.
//! - The place *hands over* to a successor a copy of everything that others may still need. The
//!   handover is one ordinary letter, so it arrives exactly once.
//!
//! As in a two-phase commit, the cluster map then decides. The successor only stores the copy, and
//! *takes over* once the map says that the place has retired. Until then the attempt can be given up,
//! as it is when any place is lost: the place *thaws*, and still has all that it had.
//!
//! Senders that got no answer from the frozen place keep retrying. Once the successor has taken over,
//! it answers in the retired place's name, using the same floors and verdicts.

use super::{Event, Item, State};
use crate::common::directory::{Directory, Standing};
use crate::handoff::letter::{HandoverState, Letter};
use crate::home::Home;
use crate::ids::{Name, PlaceId, Timestamp};
use crate::record::{Change, Lifecycle};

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

    /// The same once it is encoded. This compresses any outcomes that no checkpoint has, so it may take long.
    pub(crate) fn stored_handover_bytes(&self) -> u64 {
        postcard::experimental::serialized_size(&self.homes).expect("a home can be encoded") as u64
    }

    pub(crate) fn is_ready_to_hand_over(&self) -> bool {
        matches!(self.lifecycle, Lifecycle::Frozen { .. })
            && self.outbox.len() == 0
            && !self.witness.is_awaited()
    }

    pub(super) fn hand_over(&mut self, events: &mut Vec<Event>) {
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
            launchers: self.launchers.clone(),
        };
        self.outbox.push(
            successor,
            Item::letter(Letter::HandoverState(Box::new(handover_state))),
            events,
        );
    }

    /// Stores what a retiring place has handed over, unless a later attempt has overtaken it.
    pub(super) fn receive_handover(
        &mut self,
        from: PlaceId,
        mut handover_state: HandoverState,
        events: &mut Vec<Event>,
    ) {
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
        self.discount_witnesses(events);
    }

    /// The homes that the place answers for, and those that it is about to take over.
    pub(crate) fn homes_held(&self) -> impl Iterator<Item = (&PlaceId, &Home)> {
        self.homes.iter().chain(self.handovers.values().flat_map(|handover| &handover.homes))
    }

    pub(super) fn homes_held_mut(&mut self) -> impl Iterator<Item = (&PlaceId, &mut Home)> {
        self.homes.iter_mut().chain(self.handovers.values_mut().flat_map(|it| &mut it.homes))
    }

    /// The change that ends a stored handover, if the map has decided any.
    pub(crate) fn decided_handover(&self, directory: &Directory) -> Option<Change> {
        let from = *self.handovers.keys().find(|from| directory.resolve(**from) != **from)?;
        let is_taken_over = directory.standing(from) == Standing::Retired { successor: self.id };
        Some(Change::EndHandover { from, is_taken_over })
    }

    pub(super) fn end_handover(
        &mut self,
        from: PlaceId,
        is_taken_over: bool,
        events: &mut Vec<Event>,
    ) {
        let Some(mut handover_state) = self.handovers.remove(&from).filter(|_| is_taken_over)
        else {
            return;
        };
        let is_running_here = |batch: &Name| self.running_in(batch) > 0;
        for home in handover_state.homes.values_mut() {
            home.forgotten.extend(handover_state.closed.forgotten.iter().filter(is_running_here));
        }
        self.homes.extend(handover_state.homes);
        self.drop_own_copies(events);
        events.push(Event::CopiesOwed);
        self.alarms.extend(handover_state.alarms);
        self.cancellations.absorb(handover_state.cancellations);
        handover_state.batches.iter().for_each(|batch| self.loss_recovery.note_batch(batch));
        let is_kept = |batch: &Name| !self.forgotten.contains(batch);
        for (key, until) in handover_state.launch_holds.into_iter().filter(|(it, _)| is_kept(&it.0))
        {
            let own = self.launch_holds.entry(key).or_default();
            *own = until.max(*own);
        }
        let launchers = handover_state.launchers.iter();
        self.learn_launchers(launchers.map(|(batch, it)| (batch.clone(), it.clone())));
        self.close_batches(handover_state.closed, events);
    }
}
