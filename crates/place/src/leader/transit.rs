//! Keeps a traveller's steady clock right if its offer's time of day is far from the destination's.
//!
//! Either the offer was held up, and that time must count, or a clock is wrong, and it must not. The offer
//! cannot show which. So the destination keeps it, and asks the source for its clocks again. The source's
//! steady clock has then counted any delay.

use std::collections::BTreeMap;

use super::Leader;
use super::arrive::answer;
use crate::agent::resident::Clocks;
use crate::handoff::message::{Body, Cargo, Message};
use crate::host::{Context, Output};
use crate::ids::{PlaceId, Sequence, Timestamp};

/// An answer that took longer may have been held up too, so the destination asks again.
const ROUND_TRIP_MAX_MICROS: u64 = 2_000_000;
/// The link may simply be that slow. The traveller's clock then lacks the time that one answer took.
const QUESTIONS_MAX: u32 = 3;

/// By destination, source and sequence number.
pub(super) type DoubtedOffers = BTreeMap<(PlaceId, PlaceId, Sequence), Doubted>;

pub(super) struct Doubted {
    offer: Message,
    /// By the steady clock. An answer to an earlier question is not for this offer.
    since: Timestamp,
    answers: u32,
}

impl Leader {
    /// Returns the offer with its traveller's clock set, unless the source must be asked first.
    pub(super) fn set_clock_or_ask(
        &mut self,
        context: Context<'_>,
        mut offer: Message,
    ) -> Option<Message> {
        let here = self.clock.steady().with_time_of_day(context);
        let key = (offer.to, offer.from, offer.sequence);
        // The source's retries repeat a question that was lost.
        if !self.doubted_offers.contains_key(&key) {
            let Body::Offer { cargo: Cargo::Agent(traveller), .. } = &mut offer.body else {
                return Some(offer);
            };
            if traveller.clocks.is_none_or(|source| source.agrees_with(here)) {
                traveller.set_clock_by(here, context.directory.cluster_version);
                return Some(offer);
            }
        }
        self.ask_for_clocks(&offer, here.steady);
        self.doubted_offers.entry(key).or_insert(Doubted { offer, since: here.steady, answers: 0 });
        None
    }

    fn ask_for_clocks(&mut self, offer: &Message, asked_at: Timestamp) {
        let message = answer(offer, Body::WantClocks { asked_at });
        self.outputs.push_back(Output::Send { message, is_retry: false });
    }

    pub(super) fn tell_clocks(
        &mut self,
        context: Context<'_>,
        question: &Message,
        asked_at: Timestamp,
    ) {
        let clocks = self.clock.steady().with_time_of_day(context);
        let message = answer(question, Body::Clocks { asked_at, clocks });
        self.outputs.push_back(Output::Send { message, is_retry: false });
    }

    /// Returns the offer that waited for this answer, as if its source had only just made it.
    pub(super) fn handle_clocks(
        &mut self,
        context: Context<'_>,
        told: &Message,
        asked_at: Timestamp,
        source: Clocks,
    ) -> Option<Message> {
        let here = self.clock.steady().with_time_of_day(context);
        let key = (told.to, told.from, told.sequence);
        let doubted = self.doubted_offers.get_mut(&key)?;
        (doubted.since..=here.steady).contains(&asked_at).then(|| doubted.answers += 1)?;
        if here.steady.0 - asked_at.0 > ROUND_TRIP_MAX_MICROS && doubted.answers < QUESTIONS_MAX {
            self.ask_for_clocks(told, here.steady);
            return None;
        }
        let mut offer = self.doubted_offers.remove(&key)?.offer;
        if let Body::Offer { cargo: Cargo::Agent(traveller), .. } = &mut offer.body {
            traveller.clocks = Some(Clocks { steady: source.steady, ..here });
        }
        Some(offer)
    }
}
