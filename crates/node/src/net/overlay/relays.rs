//! Choosing between the two relays that the grid offers for a destination.
//!
//! Each packet with routed items carries [`Timestamps`], like those of TCP. An answer returns through
//! its question's relay, so using a relay also measures the round trip to it, at no cost in packets.
//! The first relay is used unless it is unreachable or clearly slower than the second.

use std::collections::BTreeMap;
use std::mem::take;
use std::time::Duration;

use waypoint_map::NodeId;
use waypoint_place::Moment;

use super::grid::Grid;
use crate::packet::Timestamps;

/// The second relay is chosen if the first one's excess delay is more than twice the second's plus
/// this.
const SLOWNESS_SLACK: Duration = Duration::from_millis(10);
/// A relay that is being avoided is pinged this often, so that its recovery is noticed.
const PING_INTERVAL: Duration = Duration::from_secs(1);
/// An older timestamp is not echoed, because the two clocks may run at different rates.
const ECHO_AGE_MAX: Duration = Duration::from_secs(1);
const MEDIANS_LAST: Duration = Duration::from_millis(100);
/// A sender is told of a broken link if it has used the link within this time.
const SENDERS_REMEMBERED_FOR: Duration = Duration::from_secs(3);
const VOLUME_WINDOW: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Relays {
    pub grid: Grid,
    links: BTreeMap<NodeId, Link>,
    /// For each region, the median round trip to its nodes.
    medians: BTreeMap<Option<usize>, Duration>,
    medians_expire_at: Moment,
    to_ping: Vec<NodeId>,
}

#[derive(Default)]
struct Link {
    round_trip: Option<Duration>,
    is_broken: bool,
    next_ping_at: Moment,
    /// The peer's latest timestamp, and when it arrived.
    heard: Option<(Moment, Moment)>,
    /// When this node last forwarded an item over the link, for each sender.
    senders: BTreeMap<NodeId, Moment>,
}

impl Relays {
    pub fn timestamps_for(&self, now: Moment, peer: NodeId) -> Timestamps {
        let heard = self.links.get(&peer).and_then(|link| link.heard);
        let heard = heard.filter(|(_, arrived_at)| now.since(*arrived_at) < ECHO_AGE_MAX);
        let echo = heard.map(|(theirs, arrived_at)| theirs + now.since(arrived_at));
        Timestamps { sent_at: now, echo }
    }

    pub fn handle_timestamps(&mut self, now: Moment, peer: NodeId, timestamps: Timestamps) {
        self.links.entry(peer).or_default().heard = Some((timestamps.sent_at, now));
        if let Some(echo) = timestamps.echo {
            self.note_round_trip(now, peer, now.since(echo));
        }
    }

    pub fn note_round_trip(&mut self, now: Moment, peer: NodeId, round_trip: Duration) {
        let link = self.links.entry(peer).or_default();
        (link.round_trip, link.is_broken) = (Some(round_trip), false);
        link.next_ping_at = now + PING_INTERVAL;
    }

    pub fn note_forwarded(&mut self, now: Moment, sender: NodeId, next: NodeId) {
        self.links.entry(next).or_default().senders.insert(sender, now);
    }

    /// Returns the nodes whose items may have been lost on their way from here to the peer.
    pub fn handle_unreachable(&mut self, now: Moment, peer: NodeId) -> Vec<NodeId> {
        let link = self.links.entry(peer).or_default();
        link.is_broken = true;
        let senders = take(&mut link.senders).into_iter();
        let recent = senders.filter(|(_, at)| now.since(*at) < SENDERS_REMEMBERED_FOR);
        recent.map(|(sender, _)| sender).filter(|sender| self.grid.has(*sender)).collect()
    }

    /// Returns `None` if the grid has no relay for the pair, or both relays are unreachable. Round trips
    /// vary widely on a node that is short of CPU, so only a far greater difference counts there.
    pub fn choose(
        &mut self,
        now: Moment,
        from: NodeId,
        to: NodeId,
        slowdown: u32,
    ) -> Option<NodeId> {
        let relays = self.grid.relays(from, to)?;
        self.update_medians(now);
        let choice = match relays.map(|relay| self.excess_delay(relay)) {
            [Some(first), Some(second)]
                if first > 2 * second + SLOWNESS_SLACK * slowdown.pow(2) =>
            {
                1
            }
            [Some(_), _] => 0,
            [None, Some(_)] => 1,
            [None, None] => 2,
        };
        for &avoided in &relays[..choice] {
            let link = self.links.entry(avoided).or_default();
            if link.next_ping_at <= now {
                link.next_ping_at = now + PING_INTERVAL;
                self.to_ping.push(avoided);
            }
        }
        relays.get(choice).copied()
    }

    pub fn pop_to_ping(&mut self) -> Option<NodeId> {
        self.to_ping.pop()
    }

    /// How much slower the relay is than is usual for its region, or `None` if it is unreachable. Raw
    /// round trips cannot be compared: between regions, one relay is near and the other is far,
    /// although both paths are equally long.
    fn excess_delay(&self, relay: NodeId) -> Option<Duration> {
        let Some(link) = self.links.get(&relay) else { return Some(Duration::ZERO) };
        let median = self.medians.get(&self.grid.region(relay)).unwrap_or(&Duration::MAX);
        (!link.is_broken).then(|| link.round_trip.unwrap_or_default().saturating_sub(*median))
    }

    fn update_medians(&mut self, now: Moment) {
        if now < self.medians_expire_at {
            return;
        }
        self.medians_expire_at = now + MEDIANS_LAST;
        let time =
            |(node, link): (&NodeId, &Link)| Some((self.grid.region(*node), link.round_trip?));
        let mut times: Vec<_> = self.links.iter().filter_map(time).collect();
        times.sort_unstable();
        let regions = times.chunk_by(|a, b| a.0 == b.0);
        self.medians = regions.map(|times| times[(times.len() - 1) / 2]).collect();
    }
}

/// The bytes that have been sent to one node in the current second, and in the one before.
#[derive(Default)]
pub struct Volume {
    window_ends_at: Moment,
    bytes: usize,
    earlier_bytes: usize,
}

impl Volume {
    pub fn add(&mut self, now: Moment, bytes: usize) {
        if self.window_ends_at <= now {
            let is_next = now.since(self.window_ends_at) < VOLUME_WINDOW;
            self.earlier_bytes = if is_next { self.bytes } else { 0 };
            (self.window_ends_at, self.bytes) = (now + VOLUME_WINDOW, 0);
        }
        self.bytes += bytes;
    }

    /// The approximate rate in bytes per second, when something was last sent.
    pub fn rate(&self) -> usize {
        self.bytes.max(self.earlier_bytes)
    }
}
