//! Telling every place which agents are to be stopped, since a home does not know where they are.
//!
//! The home first sends each node a *hint*, which the node keeps in memory for a few seconds. A hint
//! costs no commit and nearly always stops the agents, but it can be lost. If a cancelled launch is
//! still running a second later, the home sends letters, which cost a commit at every place and cannot
//! be lost.

use std::collections::VecDeque;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::Leader;
use super::draft::Draft;
use crate::agent::cancellation::{Cancellation, Target};
use crate::agent::hints::{HINTS_MAX, Hint, Hints};
use crate::agent::resident::Wait;
use crate::command::ClosedBatches;
use crate::handoff::letter::Letter;
use crate::host::{Context, Output};
use crate::ids::Moment;
use crate::ids::PlaceId;
use crate::record::Change;

/// A burst of failures shares one hint to each node.
const HINT_INTERVAL: Duration = Duration::from_millis(100);
/// How long the hints are given to work before letters are sent.
const LETTERS_DELAY: Duration = Duration::from_secs(1);
const TELLERS_MAX: usize = 3;

/// The home's state for announcing cancellations.
#[derive(Clone, Default)]
pub struct Announcer {
    /// Cancellations for which no hint has been sent yet.
    unhinted: Vec<(Target, Cancellation)>,
    next_hint: Moment,
    /// The version of the cancellations that every place has been sent.
    announced_version: u64,
    /// How many of its node's hints the leader has looked at.
    hints_seen: u64,
    /// How many places there were at that announcement. A place that was added since must be sent the
    /// list too.
    announced_places: usize,
    letters_due: Option<Moment>,
}

impl Announcer {
    pub fn hint(&mut self, target: Target, cancellation: Cancellation) {
        if self.unhinted.len() < HINTS_MAX {
            self.unhinted.push((target, cancellation));
        }
    }

    pub fn next_deadline(&self) -> Option<Moment> {
        let hints_due = (!self.unhinted.is_empty()).then_some(self.next_hint);
        hints_due.into_iter().chain(self.letters_due).min()
    }

    pub fn advance(
        &mut self,
        draft: &mut Draft,
        context: Context<'_>,
        outputs: &mut VecDeque<Output>,
    ) {
        if !self.unhinted.is_empty() && self.next_hint <= context.now {
            self.next_hint = context.now + HINT_INTERVAL;
            outputs.push_back(Output::Broadcast(Hint(
                std::mem::take(&mut self.unhinted),
                draft.state().stamp,
            )));
        }
        if self.announced_places != context.directory.places().len() {
            (self.announced_places, self.announced_version) = (context.directory.places().len(), 0);
        }
        tell_added_places(draft, context);
        // What a frozen place has not sent, its successor will.
        let is_frozen = draft.state().lifecycle.is_frozen();
        if self.letters_due.take_if(|due| *due <= context.now).is_some() && !is_frozen {
            self.send_letters(draft, context);
        }
        if draft.state().cancellations.version() != self.announced_version && !is_frozen {
            self.letters_due.get_or_insert(context.now + LETTERS_DELAY);
        }
    }

    /// A place that has not accepted the previous list is not sent another, so an unresponsive place
    /// costs only one letter.
    fn send_letters(&mut self, draft: &mut Draft, context: Context<'_>) {
        let state = draft.state();
        let behind =
            context.directory.living().filter(|place| state.cancellations.is_behind(*place));
        let (busy, free): (Vec<_>, Vec<_>) =
            behind.partition(|place| state.is_announcing_to(*place));
        if busy.is_empty() {
            self.announced_version = state.cancellations.version();
        }
        if !free.is_empty() {
            draft.change(Change::Announce(free));
        }
    }
}

/// `place add` copies the names of closed batches to the new place, but it may be interrupted. So the
/// oldest few places send them too, whenever they first hear of it. Those may have missed a name in an outage, so the
/// registries do the same.
fn tell_added_places(draft: &mut Draft, context: Context<'_>) {
    let (state, directory) = (draft.state(), context.directory);
    if state.is_newcomer {
        // If every older place has been lost, the operator has accepted the loss of the names.
        if directory.living().next() == Some(state.id) && !state.lifecycle.is_frozen() {
            let closed = ClosedBatches { is_complete: true, ..state.closed_batches() };
            let letter = Box::new(Letter::ClosedBatches(closed));
            draft.change(Change::Read { at: state.id, from: state.id, letter });
        }
        return;
    }
    let first = state.places_told.0.max(directory.registrars().end);
    let untold: Vec<_> = (first..directory.places().len() as u32).map(PlaceId).collect();
    let is_among_oldest = || directory.living().take(TELLERS_MAX).any(|place| place == state.id);
    let tells = || is_among_oldest() || directory.is_registry(state.id);
    if !untold.is_empty() && !state.lifecycle.is_frozen() && tells() {
        draft.change(Change::TellAddedPlaces(untold));
    }
}

impl Leader {
    /// What a handler prints must be sorted after the lines that led to its cancellation.
    pub(super) fn adopt_stamp_of(&mut self, hints: &Hints) {
        if hints.stamp > self.draft.state().stamp {
            self.draft.change(Change::Stamp(hints.stamp));
        }
    }

    /// Wakes the sleeping agents that a hint cancels, and returns whether there were any. Every other
    /// kind of wait ends by itself, and the agent's next step then sees the hint.
    pub fn stop_hinted_sleepers(&mut self, hints: &Hints) -> bool {
        let parked = &self.draft.state().residents.parked;
        let launches =
            hints.launches_since(std::mem::replace(&mut self.announcer.hints_seen, hints.count));
        let hinted =
            BTreeSet::from_iter(launches).into_iter().flat_map(|launch| parked.of_launch(launch));
        let cancelled = BTreeMap::from_iter(hinted.filter_map(|(id, outline)| {
            let sleeper =
                Some(&outline.resident).filter(|it| matches!(it.wait, Wait::Sleep { .. }))?;
            Some((id, hints.cancellation_of(sleeper).filter(|it| sleeper.is_interrupted_by(*it))?))
        }));
        if cancelled.is_empty() || self.is_halted() {
            return false;
        }
        self.adopt_stamp_of(hints);
        for (id, cancellation) in cancelled {
            self.draft.change(Change::StopSleeper { id, cancellation });
        }
        self.take_events();
        true
    }
}
