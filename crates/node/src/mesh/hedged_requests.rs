//! Hedged requests: copies of the offers that were sent through relays, kept in case a relay fails
//! silently.
//!
//! A place retries an offer by itself, but only after half a second. To react sooner, the node sends
//! the relay a check when a verdict is later than nearly all verdicts are. The lane is ordered, so an
//! answer to the check shows that the relay has forwarded the offer. The delay is then at the
//! destination, and a second copy would only lengthen its queue. If the check goes unanswered too, the
//! copy is sent once through the other relay.
//!
//! A copy shares its image with the place's outbox, so it costs little.

use std::collections::BTreeMap;
use std::time::Duration;

use waypoint_place::{Body, Message, Moment, PlaceId, Sequence};

use crate::map::NodeId;
use crate::packet::Item;
use crate::schedule::Timers;

/// The most copies that are kept. Further offers rely on their places' own retries.
const HEDGED_REQUESTS_MAX: usize = 1024;
/// Added to the time that a verdict may wait to share a packet, to give the shortest timeout.
const TIMEOUT_SLACK: Duration = Duration::from_millis(15);
/// With a longer timeout, the place's own retry would be just as quick.
const TIMEOUT_MAX: Duration = Duration::from_millis(400);
/// The timeout grows by 1/`GROWTH_PARTS` with each late verdict, and shrinks by 1/`SHRINKAGE_PARTS`
/// with each timely one. It settles where one verdict in 33 is late, so checks cannot flood an
/// overloaded cluster.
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
    /// Whether the verdict is already late, so that the timer now waits for the relay's answer to a
    /// check.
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

    /// Keeps a copy of the item, if it is an offer or a probe.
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

    /// Makes the copies of a relay's offers due at once. The relay is unreachable, so it needs no
    /// check.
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
