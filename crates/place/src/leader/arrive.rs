//! The destination's end of a handoff: deciding one verdict for each offer, and committing the verdict
//! before sending it.

use waypoint_machine::RefusalReason;

use super::admission::{is_crowded, weight};
use super::draft::Held;
use super::{Input, Leader};
use crate::common::version::Options;
use crate::handoff::letter::Letter;
use crate::handoff::message::{Advice, Body, Cargo, CargoKind, Message};
use crate::home::{Inbound, Known, Verdict};
use crate::host::{Context, Output};
use crate::ids::{Era, Sequence};
use crate::record::{Change, Lifecycle};
use crate::state::State;

/// The source of a larger cargo should free its memory at once.
const UNAWAITED_BYTES_MAX: usize = 32 << 10;

/// What this place remembers about the offer with the message's sequence number.
pub(super) fn known(state: &State, message: &Message) -> Option<Known> {
    Some(inbound(state, message)?.known(message.from, message.sequence))
}

/// `None` unless this place answers for the offer's destination, in the offer's era.
pub(super) fn inbound<'a>(state: &'a State, offer: &Message) -> Option<&'a Inbound> {
    let home = state.homes.get(&offer.to).filter(|home| home.era == Era::of(offer.sequence));
    home.map(|home| &home.inbound)
}

pub(super) fn answer(to: &Message, body: Body) -> Message {
    Message { from: to.to, to: to.from, sequence: to.sequence, body, options: Options }
}

/// See [`Advice::unawaited_weight`].
fn unawaited_weight(offer: &Message) -> Option<u8> {
    let Body::Offer { cargo, .. } = &offer.body else { return None };
    let size_bytes = Some(cargo.size_bytes()).filter(|it| *it <= UNAWAITED_BYTES_MAX)?;
    match cargo {
        Cargo::Agent(it) if !it.may_be_awaited() => weight(size_bytes).try_into().ok(),
        Cargo::Letter(it)
            if matches!(
                **it,
                Letter::Posts(_) | Letter::Wakeup { .. } | Letter::Delivery { .. }
            ) =>
        {
            Some(0)
        }
        _ => None,
    }
}

impl Leader {
    /// Handles an offer or a probe.
    pub(super) fn handle_offer(
        &mut self,
        committed: &State,
        context: Context<'_>,
        message: Message,
    ) {
        if matches!(message.body, Body::Offer { .. }) {
            self.invitations.note_arrival(message.from, message.sequence);
        }
        if let Some(Known::Decided(verdict)) = known(committed, &message) {
            let advice = Advice { is_impaired: context.is_impaired, ..Advice::default() };
            let message = answer(&message, Body::Verdict { verdict, advice });
            return self.outputs.push_back(Output::Send { message, is_retry: false });
        }
        // If the verdict is decided but not committed yet, do nothing. It is sent when it commits.
        let key = (message.to, message.from, message.sequence);
        let is_scanned = message.to == committed.id
            && self.scanned_offers.contains(&(message.from, message.sequence));
        let is_queued = self.queued_offers.contains(&key) || self.put_off.contains(&message);
        if !self.is_undecided(&message) || is_queued || is_scanned {
            return;
        }
        let Some(message) = self.set_clock_or_ask(context, message) else { return };
        match message.body {
            Body::Probe { floor, kind, attempt, .. } => match self.judge(context, &message, kind) {
                Verdict::Accepted => {
                    let want = answer(&message, Body::Want { attempt });
                    let time = (context.now, context.slowdown);
                    self.invitations.invite(time, want, message.cargo_bytes(), &mut self.outputs);
                }
                refusal => self.record_verdict(&message, floor, kind, refusal),
            },
            Body::Offer { ref cargo, .. } => {
                let is_launch = cargo.kind() == CargoKind::Launch;
                if self.enqueue(Input::Offer(message)) {
                    self.queued_offers.insert(key);
                    self.queued_launches += usize::from(is_launch);
                }
            }
            _ => {}
        }
    }

    /// Whether this place should decide the offer, and has not done so yet.
    pub(super) fn is_undecided(&self, offer: &Message) -> bool {
        let state = self.draft.state();
        state.listens_to(offer.from) && known(state, offer) == Some(Known::New)
    }

    /// Chooses the verdict, and changes nothing. The place that the offer names is not
    /// this one if it has retired and this is its successor.
    fn judge(&self, context: Context<'_>, offer: &Message, kind: CargoKind) -> Verdict {
        let (state, at) = (self.draft.state(), offer.to);
        let (cargo, source_excess) = match &offer.body {
            Body::Offer { cargo: cargo @ Cargo::Agent(it), .. } => (Some(cargo), it.source_excess),
            Body::Offer { cargo, .. } => (Some(cargo), None),
            Body::Probe { source_excess, .. } => (None, *source_excess),
            _ => (None, None),
        };
        let has_room = || match cargo {
            Some(cargo @ Cargo::Agent(traveller)) => {
                self.has_room_for_arrival(context, offer.from, traveller, cargo.size_bytes())
            }
            _ => true,
        };
        if kind == CargoKind::Letter {
            Verdict::Accepted
        } else if kind == CargoKind::Launch {
            let launch = if let Some(Cargo::Launch(it)) = cargo { Some(&it.launch) } else { None };
            self.judge_launch(context, at, launch)
        } else if at != state.id || state.lifecycle != Lifecycle::Open {
            Verdict::Refused(RefusalReason::Retired)
        } else if !state.has_capacity(source_excess) || context.is_short_of_disk || !has_room() {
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
        let backlog_tenths = self.scheduler.backlog_tenths(offer);
        let Message { from, to: at, sequence, .. } = *offer;
        self.draft.change(Change::Decide { at, from, sequence, floor, verdict });
        let advice = Advice {
            is_crowded: is_crowded(self.draft.state()),
            backlog_tenths,
            free_mib: self.copier.free_mib,
            unawaited_weight: unawaited_weight(offer)
                .filter(|_| verdict == Verdict::Accepted && backlog_tenths.is_none()),
            ..Advice::default()
        };
        self.draft.hold(Held::Verdict(answer(offer, Body::Verdict { verdict, advice })));
        let counters = self.draft.counters();
        match (kind, verdict) {
            (CargoKind::Hop, Verdict::Accepted) => counters.hops += 1,
            (CargoKind::Hop, Verdict::Refused(_)) => counters.refusals += 1,
            (CargoKind::Letter, _) => counters.letters += 1,
            (CargoKind::Launch, _) => {}
        }
    }

    /// Decides a hop whose step has begun (`schedule/arrivals.rs`), and returns whether this has accepted it.
    pub(super) fn decide_after_step(&mut self, context: Context<'_>, offer: &Message) -> bool {
        self.scanned_offers.remove(&(offer.from, offer.sequence));
        let Body::Offer { floor, .. } = offer.body else { return false };
        if self.is_halted() || self.is_audited || !self.is_undecided(offer) {
            return false;
        }
        let verdict = self.judge(context, offer, CargoKind::Hop);
        self.record_verdict(offer, floor, CargoKind::Hop, verdict);
        verdict == Verdict::Accepted
    }

    /// Decides an offer that has reached the front of the input queue.
    pub(super) fn decide(&mut self, context: Context<'_>, mut message: Message) {
        let was_queued = self.queued_offers.remove(&(message.to, message.from, message.sequence));
        let Body::Offer { floor, stamp, ref cargo } = message.body else { return };
        if stamp > self.draft.state().stamp && self.is_undecided(&message) {
            self.draft.change_without_urgency(Change::Stamp(stamp), context);
        }
        let kind = cargo.kind();
        self.queued_launches -= usize::from(was_queued && kind == CargoKind::Launch);
        let has_code = message.programs().all(|program| context.programs.contains_key(&program));
        if !self.is_undecided(&message)
            || !has_code
            || self.saving.pauses(cargo, context.now)
            || self.put_off_large_answer(&message)
            || self.put_off_long_scan(&message)
        {
            return;
        }
        // The launch's home has retired into its registrar, or the registrar is no longer the only open
        // place. The client's next try will go by way of a witness, unless the place is doing without one.
        let lacks_witness = kind == CargoKind::Launch
            && (context.needs_witnesses || self.draft.state().witness.place.is_some())
            && message.from == self.draft.state().id
            && context.directory.open_after(message.from).next().is_some();
        let mut verdict = match lacks_witness {
            true => Verdict::Refused(RefusalReason::Full),
            false => self.judge(context, &message, kind),
        };
        if let Cargo::Agent(traveller) = cargo
            && verdict != Verdict::Accepted
            && !self.has_room_for_arrival(context, message.from, traveller, cargo.size_bytes())
        {
            self.shortage.note_refused_arrival(context.now, traveller.terms.launch.owner());
        }
        // A witness's copies are counted as part of their launches, and not as letters.
        let counted_as = match cargo {
            Cargo::Letter(letter)
                if matches!(**letter, Letter::Copies(_) | Letter::Outcomes(_)) =>
            {
                CargoKind::Launch
            }
            _ => kind,
        };
        if let Body::Offer { cargo: Cargo::Letter(letter), .. } = &mut message.body {
            let admitted = match &mut **letter {
                Letter::Outcomes(copies) => {
                    Some(self.admit_copy_letter(context, message.to, copies))
                }
                letter => self.admit_letter(context, message.to, letter),
            };
            let Some(admitted) = admitted else { return };
            verdict = admitted;
        }
        if let Body::Offer { cargo: Cargo::Agent(traveller), .. } = &message.body
            && verdict == Verdict::Accepted
            && self.expects_worker(context, &traveller.terms.launch)
        {
            let resident =
                traveller.clone().arrive(message.from, message.to, self.clock.time_of_day());
            return self.run_before_verdict(context, message, resident);
        }
        self.record_verdict(&message, floor, counted_as, verdict);
        match message.body {
            // A letter that is refused is read all the same, without its bulk.
            _ if verdict != Verdict::Accepted && kind != CargoKind::Letter => {}
            Body::Offer { cargo: Cargo::Agent(traveller), .. } => self.receive_agent(
                context,
                traveller.arrive(message.from, message.to, self.clock.time_of_day()),
            ),
            Body::Offer { cargo: Cargo::Launch(claimed), .. } => {
                self.draft.change(Change::Clock(self.clock.now()));
                self.draft.change(Change::Launch(claimed));
            }
            Body::Offer { cargo: Cargo::Letter(letter), .. } => {
                // Update the clock first, so that a timeout in the letter counts from now.
                self.draft.change(Change::Clock(self.clock.now()));
                self.read_letter(message.to, message.from, letter);
            }
            _ => {}
        }
    }
}
