//! Tells a transfer that is slow from one that was lost, so that nothing is sent again while it is moving.
//!
//! The host reports when a packet has been arriving for a while and bytes of it still come. The receiver
//! passes that on to the sender, so both know that the link between them is *moving*. That does not prove
//! that a given item is on it. So whoever waits for the item sends a *mark* through each lane for large
//! items, and the peer echoes it in the same lane. Once the marks are back, all that either node had sent
//! before them has arrived or is lost.

use std::time::Duration;

use waypoint_map::NodeId;
use waypoint_place::Moment;

use super::table::NodeTable;
use crate::packet::{Item, Lane};

/// A link counts as moving for this long after the last sign of it.
const MOVING_FOR: Duration = Duration::from_secs(2);
/// A peer is far away if no round trip to it has been shorter than this.
pub const FAR_ROUND_TRIP_MIN: Duration = Duration::from_millis(5);
const MARK_INTERVAL: Duration = Duration::from_millis(300);

#[derive(Default)]
pub struct Flows {
    by_peer: NodeTable<Flow>,
    /// The latest of their `moved_at`.
    moved_at: Option<Moment>,
}

#[derive(Default)]
struct Flow {
    /// When bytes were last known to be moving in either direction, and towards the peer in each lane.
    moved_at: Option<Moment>,
    receiving_at: [Option<Moment>; Lane::ALL.len()],
    mark_at: Moment,
    round_trip: Option<Duration>,
    /// By lane: when the newest mark that has come back was sent.
    flushed: [Moment; Lane::ALL.len()],
}

impl Flows {
    pub fn grow_to(&mut self, nodes: usize) {
        self.by_peer.grow_to(nodes);
    }

    pub fn note_arriving(&mut self, now: Moment, from: NodeId) {
        self.moved_at = Some(now);
        self.by_peer.get_or_default(from).into_iter().for_each(|flow| flow.moved_at = Some(now));
    }

    pub fn note_round_trip(&mut self, peer: NodeId, time: Duration) {
        if let Some(flow) = self.by_peer.get_or_default(peer) {
            flow.round_trip = Some(flow.round_trip.map_or(time, |shortest| shortest.min(time)));
        }
    }

    /// It is zero until the host has reported one.
    pub fn round_trip(&self, peer: NodeId) -> Duration {
        self.by_peer.get(peer).and_then(|flow| flow.round_trip).unwrap_or_default()
    }

    pub fn is_far(&self, peer: NodeId) -> bool {
        self.round_trip(peer) >= FAR_ROUND_TRIP_MIN
    }

    pub fn note_receiving(&mut self, now: Moment, peer: NodeId, lane: Lane) {
        self.moved_at = Some(now);
        if let Some(flow) = self.by_peer.get_or_default(peer) {
            (flow.moved_at, flow.receiving_at[lane as usize]) = (Some(now), Some(now));
        }
    }

    /// By lane: when the peer last said that bytes from this node were still arriving.
    pub fn receiving_at(&self, peer: NodeId) -> [Option<Moment>; Lane::ALL.len()] {
        self.by_peer.get(peer).map(|flow| flow.receiving_at).unwrap_or_default()
    }

    pub fn handle_echo(&mut self, now: Moment, from: NodeId, sent_at: Moment, lane: Lane) {
        if let Some(flow) = self.by_peer.get_mut(from).filter(|_| sent_at <= now) {
            flow.flushed[lane as usize] = flow.flushed[lane as usize].max(sent_at);
        }
    }

    pub fn is_moving(&self, now: Moment, peer: NodeId) -> bool {
        let moved_at = self.by_peer.get(peer).and_then(|flow| flow.moved_at);
        moved_at.is_some_and(|at| now.since(at) < MOVING_FOR)
    }

    pub fn is_any_moving(&self, now: Moment) -> bool {
        self.moved_at.is_some_and(|at| now.since(at) < MOVING_FOR)
    }

    /// `None` unless an item that was sent at that time, or the answer to it, may still be on its way.
    /// Otherwise returns the marks that must now be sent to find out.
    pub fn check(&mut self, now: Moment, peer: NodeId, sent_at: Moment) -> Option<Vec<Item>> {
        let (is_moving, lanes) = (self.is_moving(now, peer), [Lane::Normal, Lane::Bulk]);
        let flow = self.by_peer.get_mut(peer).filter(|_| is_moving)?;
        if lanes.iter().all(|lane| flow.flushed[*lane as usize] > sent_at) {
            return None;
        }
        if now < flow.mark_at {
            return Some(Vec::new());
        }
        flow.mark_at = now + MARK_INTERVAL;
        Some(lanes.map(|lane| Item::Mark { sent_at: now, lane, is_echo: false }).into())
    }
}
