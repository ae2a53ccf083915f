//! Retirement: closing a place so that everything that refers to it keeps working. It has three stages:
//!
//! - The place *closes*. It refuses arrivals, and waits until its agents and servers have left, and until the
//!   successor's disks have room. It cannot wait for room later, because a frozen place forgets nothing.
//! - The place is *frozen*. It decides no more offers, so its outbox drains and its state stops
//!   changing.
//! - The place *hands over* to a successor a copy of everything that others may still need (`handover.rs`).
//!
//! As in a two-phase commit, the cluster map then decides. The successor only stores the copy, and
//! *takes over* once the map says that the place has retired. Until then the attempt can be given up,
//! as it is when any place is lost: the place *thaws*, and still has all that it had.
//!
//! Senders that got no answer from the frozen place keep retrying. Once the successor has taken over,
//! it answers in the retired place's name, using the same floors and verdicts.

use super::{Event, State};
use crate::common::directory::{Directory, Standing};
use crate::home::Home;
use crate::ids::{Name, PlaceId};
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

    pub(crate) fn is_ready_to_hand_over(&self) -> bool {
        matches!(self.lifecycle, Lifecycle::Frozen { .. })
            && self.outbox.len() == 0
            && self.endings().is_none()
            && !self.witness.is_awaited()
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
        let mut sources = self.handovers.keys().chain(self.partial_handovers.keys());
        let from = *sources.find(|from| directory.resolve(**from) != **from)?;
        let is_taken_over = directory.standing(from) == Standing::Retired { successor: self.id };
        Some(Change::EndHandover { from, is_taken_over })
    }

    pub(super) fn end_handover(
        &mut self,
        from: PlaceId,
        is_taken_over: bool,
        events: &mut Vec<Event>,
    ) {
        let taken = is_taken_over.then(|| self.handovers.remove(&from)).flatten();
        self.drop_handover(from);
        let Some(mut handover_state) = taken else { return };
        let is_running_here = |batch: &Name| self.running_in(batch) > 0;
        for home in handover_state.homes.values_mut() {
            home.forgotten.extend(handover_state.closed.forgotten.iter().filter(is_running_here));
        }
        for (id, home) in handover_state.homes {
            self.homes.insert(id, home).into_iter().for_each(|earlier| self.drop_home(earlier));
        }
        self.drop_own_copies(events);
        events.push(Event::CopiesOwed);
        self.cancellations.absorb(handover_state.cancellations);
        self.relist_what_was_heard();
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
