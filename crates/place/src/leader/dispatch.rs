//! What a home sends unasked: waiting launches to their first places, and dooms to every place.

use std::collections::BTreeMap;
use std::ops::RangeBounds;
use std::time::Duration;

use super::draft::Draft;
use super::throttle::Throttle;
use crate::ids::{Moment, PlaceId};
use crate::letter::Letter;
use crate::place::Context;
use crate::record::Change;
use crate::state::{Item, State};

/// How many launches may be on offer to one place at once.
const WINDOW_MAX: usize = 64;
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const PAUSE_MAX: Duration = Duration::from_millis(500);
const ANNOUNCE_EVERY: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct Dispatcher {
    /// Only for places that have launches waiting or on offer.
    gates: BTreeMap<PlaceId, Gate>,
    gates_due: Option<Moment>,
    throttle: Throttle,
    /// The gate that is served first, so that all get their turn when the throttle is tight.
    first_gate: PlaceId,
    /// The version of the dooms that every place has been sent.
    announced_version: u64,
    /// How many places there were then. One that has been added since must be sent them too.
    announced_places: usize,
    next_announcement: Moment,
    is_announcing: bool,
}

/// A refusal closes it for a while and leaves it one launch wide. Acceptances widen it again.
#[derive(Clone)]
struct Gate {
    on_offer: usize,
    window: usize,
    closed_until: Moment,
    pause: Duration,
}

impl Default for Gate {
    fn default() -> Gate {
        Gate { on_offer: 0, window: WINDOW_MAX / 8, closed_until: Moment(0), pause: FIRST_PAUSE }
    }
}

impl Dispatcher {
    pub fn new(committed: &State) -> Dispatcher {
        let mut gates: BTreeMap<PlaceId, Gate> =
            committed.queue.starts().map(|start| (start, Gate::default())).collect();
        for (to, _, _) in
            committed.outbox.iter().filter(|(_, _, item)| matches!(item, Item::Launch(_)))
        {
            gates.entry(to).or_default().on_offer += 1;
        }
        let now = Moment(0);
        Dispatcher {
            gates,
            gates_due: Some(now),
            throttle: Throttle::new(),
            first_gate: PlaceId(0),
            announced_version: 0,
            announced_places: 0,
            next_announcement: now,
            is_announcing: false,
        }
    }

    pub fn notice(&mut self, start: PlaceId) {
        self.gates.entry(start).or_default();
        self.gates_due = Some(Moment(0));
    }

    pub fn look_again(&mut self) {
        self.gates_due = Some(Moment(0));
    }

    pub fn hear_verdict(&mut self, now: Moment, start: PlaceId, was_full: bool) {
        let gate = self.gates.entry(start).or_default();
        gate.on_offer = gate.on_offer.saturating_sub(1);
        if !was_full {
            (gate.window, gate.pause) = ((gate.window + 1).min(WINDOW_MAX), FIRST_PAUSE);
        } else if gate.closed_until <= now {
            (gate.window, gate.closed_until) = (1, now + gate.pause);
            gate.pause = (2 * gate.pause).min(PAUSE_MAX);
        }
        self.gates_due = Some(Moment(0));
    }

    pub fn next_deadline(&self) -> Option<Moment> {
        self.gates_due.into_iter().chain(self.is_announcing.then_some(self.next_announcement)).min()
    }

    pub fn advance(&mut self, draft: &mut Draft, context: Context<'_>) {
        // What a sealed place has not sent, its successor will.
        if draft.state().lifecycle.is_sealed() {
            (self.gates_due, self.is_announcing) = (None, false);
            if draft.state().is_ready_to_bequeath() {
                draft.change(Change::Bequeath);
            }
            return;
        }
        if self.gates_due.is_some_and(|due| due <= context.now) {
            self.dispatch(draft, context);
        }
        if self.announced_places != context.directory.places_ever() {
            (self.announced_places, self.announced_version) = (context.directory.places_ever(), 0);
        }
        if draft.state().dooms.version() != self.announced_version
            && self.next_announcement <= context.now
        {
            self.announce(draft, context);
        }
        self.is_announcing = draft.state().dooms.version() != self.announced_version;
    }

    fn dispatch(&mut self, draft: &mut Draft, context: Context<'_>) {
        let now = context.now;
        // What was on offer to a lost place will never have a verdict.
        self.gates
            .iter_mut()
            .filter(|(to, _)| draft.state().census.is_lost(**to))
            .for_each(|(_, gate)| gate.on_offer = 0);
        self.throttle.renew(context);
        let first = self.first_gate;
        if !(self.open_gates(draft, now, first..) && self.open_gates(draft, now, ..first)) {
            self.gates_due = Some(self.throttle.renewal());
            return;
        }
        self.gates
            .retain(|start, gate| gate.on_offer > 0 || draft.state().queue.has_any_for(*start));
        self.gates_due =
            self.gates.values().map(|gate| gate.closed_until).filter(|until| *until > now).min();
    }

    /// Says whether the throttle let all go that could.
    fn open_gates(
        &mut self,
        draft: &mut Draft,
        now: Moment,
        starts: impl RangeBounds<PlaceId>,
    ) -> bool {
        for (to, gate) in self.gates.range_mut(starts).filter(|(_, gate)| gate.closed_until <= now)
        {
            while gate.on_offer < gate.window && draft.state().queue.has_any_for(*to) {
                if !self.throttle.take() {
                    return false;
                }
                draft.change(Change::Dispatch { to: *to });
                gate.on_offer += usize::from(!draft.state().census.is_lost(*to));
                self.first_gate = PlaceId(to.0 + 1);
            }
        }
        true
    }

    /// A place that has yet to accept one list is sent no other, so a silent place costs one letter.
    fn announce(&mut self, draft: &mut Draft, context: Context<'_>) {
        let state = draft.state();
        let is_dooms = |(_, item): (_, &Item)| match item {
            Item::Letter(letter) => matches!(**letter, Letter::Dooms { .. }),
            Item::Hop(_) | Item::Launch(_) => false,
        };
        let behind = context.directory.living().filter(|place| state.dooms.is_behind(*place));
        let (busy, free): (Vec<_>, Vec<_>) =
            behind.partition(|place| state.outbox.towards(*place).any(is_dooms));
        if busy.is_empty() {
            self.announced_version = state.dooms.version();
        }
        if !free.is_empty() {
            draft.change(Change::Announce(free));
        }
        self.next_announcement = context.now + ANNOUNCE_EVERY;
    }
}
