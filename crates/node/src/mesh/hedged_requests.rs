//! Copies of the offers that relays have been given, in case a relay has stopped without a word.
//!
//! A place would ask again by itself, but only after half a second. So when a verdict is later than
//! nearly all are, the relay is checked. Its lane is ordered, so an answer shows that it has passed the
//! offer on, and that the delay is the destination's: a second copy would only add to that one's queue.
//! If the check goes unanswered too, the copy goes by the other relay, once.
//!
//! A copy shares its image with the place's outbox, so it costs little.

use std::collections::BTreeMap;
use std::time::Duration;

use waypoint_place::{Body, Message, Moment, PlaceId, Sequence};

use crate::map::NodeId;
use crate::packet::Item;
use crate::schedule::Timers;

/// Further offers rely on their places alone.
const HEDGED_REQUESTS_MAX: usize = 1024;
/// Beyond the time that a verdict may wait for company.
const TIMEOUT_SLACK: Duration = Duration::from_millis(15);
/// Any later, and the place's own retry is as quick.
const TIMEOUT_MAX: Duration = Duration::from_millis(400);
/// The timeout grows by one part in so many with each late verdict, and shrinks by one in so many with
/// each other. It settles where one in 33 is late, so an overloaded cluster does not fill with checks.
const GROWTH_PARTS: u32 = 16;
const SHRINKAGE_PARTS: u32 = 512;

/// An offer's source, its destination, and its number.
type Key = (PlaceId, PlaceId, Sequence);

pub struct HedgedRequest {
    pub to: NodeId,
    pub relay: NodeId,
    pub sent_at: Moment,
    pub item: Item,
    pub bytes: usize,
    /// Whether it is now the relay that is waited for, and no longer just the verdict.
    pub is_late: bool,
}

pub struct HedgedRequests {
    hedged_requests: BTreeMap<Key, HedgedRequest>,
    timers: Timers<Key>,
    timeout: Duration,
    timeout_min: Duration,
}

fn offer_key(item: &Item) -> Option<Key> {
    let Item::Place { message: Message { from, to, sequence, body }, .. } = item else {
        return None;
    };
    matches!(body, Body::Offer { .. } | Body::Probe { .. }).then_some((*from, *to, *sequence))
}

impl HedgedRequests {
    pub fn new(verdict_wait: Duration) -> HedgedRequests {
        let (hedged_requests, timers) = Default::default();
        let timeout = (2 * verdict_wait + TIMEOUT_SLACK).min(TIMEOUT_MAX);
        HedgedRequests { hedged_requests, timers, timeout, timeout_min: timeout }
    }

    /// Only if it is an offer or a probe.
    pub fn keep(&mut self, now: Moment, to: NodeId, relay: NodeId, item: &Item, bytes: usize) {
        if offer_key(item).is_some() && self.hedged_requests.len() < HEDGED_REQUESTS_MAX {
            let hedged = HedgedRequest {
                to,
                relay,
                sent_at: now,
                item: item.clone(),
                bytes,
                is_late: false,
            };
            self.put(hedged, now + self.timeout);
        }
    }

    pub fn put(&mut self, hedged: HedgedRequest, due: Moment) {
        let Some(key) = offer_key(&hedged.item) else { return };
        self.timers.set(key, due);
        self.hedged_requests.insert(key, hedged);
    }

    pub fn hear_answer(&mut self, item: &Item) {
        let Item::Place { message, .. } = item else { return };
        let key = (message.to, message.from, message.sequence);
        self.timers.cancel(key);
        if self.hedged_requests.remove(&key).is_some_and(|hedged| !hedged.is_late) {
            self.timeout = self.timeout_min.max(self.timeout - self.timeout / SHRINKAGE_PARTS);
        }
    }

    /// There is no need to check this relay: it is gone.
    pub fn hasten(&mut self, now: Moment, relay: NodeId) {
        for (key, hedged) in
            self.hedged_requests.iter_mut().filter(|(_, hedged)| hedged.relay == relay)
        {
            hedged.is_late = true;
            self.timers.set(*key, now);
        }
    }

    pub fn pop_due(&mut self, now: Moment) -> Option<HedgedRequest> {
        let hedged = self.hedged_requests.remove(&self.timers.pop_due(now)?)?;
        if !hedged.is_late {
            self.timeout = TIMEOUT_MAX.min(self.timeout + self.timeout / GROWTH_PARTS);
        }
        Some(hedged)
    }

    pub fn next_deadline(&self) -> Option<Moment> {
        self.timers.next_deadline()
    }
}
