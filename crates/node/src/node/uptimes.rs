//! Neighbours tell each other their hosts' uptimes. See [`Uptimes`].

use std::sync::Arc;
use std::time::Duration;

use waypoint_map::NodeId;
use waypoint_place::{Moment, Uptime, Uptimes};

use crate::net::Peers;
use crate::packet::Item;

/// This only corrects drift, and makes up for a greeting that was lost or held up.
const TELL_INTERVAL: Duration = Duration::from_secs(10);

pub struct UptimeExchange {
    pub known: Option<Arc<Uptimes>>,
    tell_at: Moment,
}

impl UptimeExchange {
    pub fn new(known: Option<Uptimes>) -> UptimeExchange {
        UptimeExchange { known: known.map(Arc::new), tell_at: Moment(0) }
    }

    /// A neighbour that is back may have been off, so it hears of every boot.
    pub fn greet(&self, now: Moment, peers: &mut Peers, neighbour: NodeId) {
        if let Some(known) = &self.known {
            peers.send(neighbour, Item::Uptimes(known.readings(now).collect()));
        }
    }

    /// Call this before a replica sends, so that no reading of a place's clock is much newer than that of its host's uptime.
    /// An idle node sends nothing.
    pub fn remind(&mut self, now: Moment, peers: &mut Peers) {
        let Some(known) = self.known.as_ref().filter(|_| self.tell_at <= now) else { return };
        self.tell_at = now + TELL_INTERVAL;
        for neighbour in Vec::from_iter(peers.neighbours().filter(|it| peers.is_alive(*it))) {
            peers.send(neighbour, Item::Uptimes(known.readings(now).take(1).collect()));
        }
    }

    pub fn hear(&mut self, now: Moment, readings: &[Uptime]) {
        if let Some(known) = &mut self.known {
            Arc::make_mut(known).hear(readings, now);
        }
    }
}
