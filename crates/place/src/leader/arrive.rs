//! The destination's end of a handoff: deciding one verdict for each offer, and committing the verdict
//! before sending it.

use std::time::Duration;

use waypoint_machine::RefusalReason;

use super::admission_control::trickle_gap;
use super::draft::Held;
use super::{Input, Leader};
use crate::ids::{Era, LaunchKey, Moment, PlaceId, Sequence};
use crate::message::{Advice, Body, Cargo, CargoKind, Message, Verdict};
use crate::place::{Context, Output};
use crate::record::Change;
use crate::state::{Inbound, Known, Lifecycle, State};

/// Launches may fill the upper half of a place no faster than this.
const UPPER_HALF_FILL_TIME: Duration = Duration::from_secs(2);
/// How long a refusal is remembered. This is longer than the longest backoff of `travel`.
const REFUSAL_MEMORY: Duration = Duration::from_secs(3);
const CROWDING_MEMORY: Duration = Duration::from_millis(200);

/// Decides whether this place has room to start a launch. Two full places can refuse each other's
/// agents for ever, so launches are delayed long before the place is full enough to refuse hops.
#[derive(Clone, Default)]
pub struct Admission {
    /// Until then, some agent here is taken to be waiting for room elsewhere.
    blocked_until: Moment,
    /// Until then, some place that agents go to from here is taken to be over half full.
    crowded_until: Moment,
    next_paced_launch: Moment,
    /// A congested node still starts a launch now and then. Otherwise a few large agents that never end
    /// would keep all others out for ever.
    next_trickle: Moment,
}

impl Admission {
    pub fn hear_of_neighbour(&mut self, now: Moment, was_full: bool, is_crowded: bool) {
        if was_full {
            self.blocked_until = now + REFUSAL_MEMORY;
        }
        if is_crowded {
            self.crowded_until = now + CROWDING_MEMORY;
        }
    }

    pub fn admits_launch(&self, state: &State, context: Context<'_>) -> bool {
        let half = state.capacity.div_ceil(2);
        let is_jammed = is_crowded(state) && context.now < self.blocked_until;
        let is_paced = is_crowded(state) || context.now < self.crowded_until;
        let is_too_soon = is_paced && context.now < self.next_paced_launch;
        let is_shut =
            context.is_short_of_room || (context.is_congested && context.now < self.next_trickle);
        let is_full = state.residents.agents() >= state.capacity;
        !(is_full || is_shut || is_jammed || is_too_soon || state.residents.in_doubt() >= half)
    }

    /// Notes that a launch has started. A little unused allowance carries over, because launches come
    /// in bursts.
    pub fn count_launch(&mut self, state: &State, context: Context<'_>) {
        let now = context.now;
        self.next_trickle = now + trickle_gap(context);
        let gap = UPPER_HALF_FILL_TIME.div_f64(state.capacity.div_ceil(2).max(1) as f64);
        let earliest = Moment(now.0.saturating_sub(CROWDING_MEMORY.as_micros() as u64));
        self.next_paced_launch = self.next_paced_launch.clamp(earliest, now) + gap;
    }
}

fn is_crowded(state: &State) -> bool {
    state.residents.agents() >= state.capacity.div_ceil(2)
}

fn known(state: &State, message: &Message) -> Option<Known> {
    Some(inbound(state, message)?.known(message.from, message.sequence))
}

/// `None` unless this place answers for the offer's destination, in the offer's era.
pub(super) fn inbound<'a>(state: &'a State, offer: &Message) -> Option<&'a Inbound> {
    let home = state.homes.get(&offer.to).filter(|home| home.era == Era::of(offer.sequence));
    home.map(|home| &home.inbound)
}

fn answer(to: &Message, body: Body) -> Message {
    Message { from: to.to, to: to.from, sequence: to.sequence, body }
}

impl Leader {
    /// Handles an offer or a probe.
    pub(super) fn handle_offer(
        &mut self,
        committed: &State,
        context: Context<'_>,
        message: Message,
    ) {
        if let Some(Known::Decided(verdict)) = known(committed, &message) {
            let advice = Advice { is_impaired: context.is_impaired, ..Advice::default() };
            let message = answer(&message, Body::Verdict { verdict, advice });
            return self.outputs.push_back(Output::Send { message, is_retry: false });
        }
        // If the verdict is decided but not committed yet, do nothing. It is sent when it commits.
        let key = (message.to, message.from, message.sequence);
        let is_scanned = message.to == committed.id
            && self.scanned_offers.contains(&(message.from, message.sequence));
        if !self.is_undecided(&message) || self.queued_offers.contains(&key) || is_scanned {
            return;
        }
        match message.body {
            Body::Probe { floor, kind, attempt, .. } => {
                match self.judge(context, message.to, kind, None) {
                    Verdict::Accepted => {
                        let message = answer(&message, Body::Want { attempt });
                        self.outputs.push_back(Output::Send { message, is_retry: false });
                    }
                    refusal => self.record_verdict(&message, floor, kind, refusal),
                }
            }
            Body::Offer { ref cargo, .. } => {
                let is_launch = cargo.kind() == CargoKind::Launch;
                if self.enqueue(Input::Offer(message)) {
                    self.queued_offers.insert(key);
                    self.queued_launches += usize::from(is_launch);
                }
            }
            Body::Want { .. } | Body::Verdict { .. } => {}
        }
    }

    /// Whether this place should decide the offer, and has not done so yet.
    pub(super) fn is_undecided(&self, offer: &Message) -> bool {
        let state = self.draft.state();
        state.listens_to(offer.from) && known(state, offer) == Some(Known::New)
    }

    fn judge(
        &self,
        context: Context<'_>,
        at: PlaceId,
        kind: CargoKind,
        launch: Option<&LaunchKey>,
    ) -> Verdict {
        let state = self.draft.state();
        if kind == CargoKind::Letter {
            Verdict::Accepted
        } else if kind == CargoKind::Launch {
            self.judge_launch(context, at, launch)
        } else if at != state.id || state.lifecycle != Lifecycle::Open {
            Verdict::Refused(RefusalReason::Retired)
        } else if state.residents.agents() >= state.capacity || context.is_short_of_disk {
            Verdict::Refused(RefusalReason::Full)
        } else {
            Verdict::Accepted
        }
    }

    pub(super) fn record_verdict(
        &mut self,
        offer: &Message,
        floor: Sequence,
        kind: CargoKind,
        verdict: Verdict,
    ) {
        let Message { from, to: at, sequence, .. } = *offer;
        self.draft.change(Change::Decide { at, from, sequence, floor, verdict });
        let advice = Advice { is_crowded: is_crowded(self.draft.state()), ..Advice::default() };
        self.draft.hold(Held::Verdict(answer(offer, Body::Verdict { verdict, advice })));
        let counters = self.draft.counters();
        match (kind, verdict) {
            (CargoKind::Hop, Verdict::Accepted) => counters.hops += 1,
            (CargoKind::Hop, Verdict::Refused(_)) => counters.refusals += 1,
            (CargoKind::Letter, _) => counters.letters += 1,
            (CargoKind::Launch, _) => {}
        }
    }

    /// Decides an offer that has reached the front of the input queue.
    pub(super) fn decide(&mut self, context: Context<'_>, message: Message) {
        self.queued_offers.remove(&(message.to, message.from, message.sequence));
        let Body::Offer { floor, ref cargo } = message.body else { return };
        let kind = cargo.kind();
        self.queued_launches -= usize::from(kind == CargoKind::Launch);
        let has_code = message.programs().all(|program| context.programs.contains_key(&program));
        if !self.is_undecided(&message) || !has_code || self.put_off_long_scan(&message) {
            return;
        }
        let launch = match cargo {
            Cargo::Launch(claimed) => Some(&claimed.launch.terms.launch),
            Cargo::Agent(_) | Cargo::Letter(_) => None,
        };
        let verdict = self.judge(context, message.to, kind, launch);
        self.record_verdict(&message, floor, kind, verdict);
        match message.body {
            _ if verdict != Verdict::Accepted => {}
            Body::Offer { cargo: Cargo::Agent(traveller), .. } => {
                self.receive_agent(context, traveller.arrive(message.from));
            }
            Body::Offer { cargo: Cargo::Launch(claimed), .. } => {
                self.draft.change(Change::Clock(self.clock.now()));
                self.draft.change(Change::Launch(claimed));
            }
            Body::Offer { cargo: Cargo::Letter(letter), .. } => {
                // Update the clock first, so that a timeout in the letter counts from now.
                self.draft.change(Change::Clock(self.clock.now()));
                self.draft.change(Change::Read { at: message.to, from: message.from, letter });
                self.run_woken_loans(context);
            }
            _ => {}
        }
    }
}
