//! The simulated network. Without faults, each lane delivers its packets in order and loses none.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use waypoint_node::{Lane, NodeId, Packet};
use waypoint_place::{Body, Cargo, Era, Message, PlaceId};

use crate::random::Random;

const BYTES_PER_SECOND: u64 = 100_000_000;
const SMALL_BYTES_MAX: usize = 1400;

pub struct Network {
    /// Each is a direction in which nothing passes. Faults overlap, so one may be listed twice.
    pub cuts: Vec<(NodeId, NodeId)>,
    /// The same for single lanes, which the end of the storm does not mend.
    pub lasting_cuts: BTreeSet<(NodeId, NodeId, Lane)>,
    /// Directions in which only small packets pass, as with a wrong MTU.
    pub narrow: Vec<(NodeId, NodeId)>,
    /// For how long a packet that is lost there holds up its lane, as it does until TCP gives up.
    pub narrow_hold_up: Duration,
    /// Places whose replicas' messages reach no other node.
    pub cut_off_places: Vec<PlaceId>,
    /// Places whose letters are dropped, although agents can still leave them.
    pub gagged_places: Vec<PlaceId>,
    /// Whether their verdicts are dropped instead, so that an agent in doubt has really been
    /// accepted.
    pub gags_verdicts: bool,
    pub weather: Vec<Weather>,
    /// An extra delay for everything that one node sends to another.
    pub distances: BTreeMap<(NodeId, NodeId), Duration>,
    /// How fast each lane carries packets.
    pub bytes_per_second: u64,
    latency_max_us: u64,
    random: Random,
    /// When the last packet in each lane arrives.
    lanes: BTreeMap<(NodeId, NodeId, Lane), Duration>,
}

/// A fault that affects some of the packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weather {
    Loss {
        percent: u64,
    },
    /// Some packets arrive a second time, up to `delay_max_ms` later.
    Repeats {
        percent: u64,
        delay_max_ms: u64,
    },
    /// Every packet arrives a second time, exactly this much later.
    #[cfg(test)]
    LateCopies {
        delay: Duration,
    },
    /// Some packets are delayed, so that later ones overtake them.
    Delays {
        percent: u64,
        delay_max_ms: u64,
    },
    /// One lane falls behind the others, and keeps its order.
    SlowLane {
        lane: Lane,
        delay_max_ms: u64,
    },
}

impl Network {
    pub fn new(latency_max_us: u64, random: Random) -> Network {
        let (cuts, cut_off_places, gagged_places, weather, lanes) = Default::default();
        Network {
            gags_verdicts: false,
            distances: BTreeMap::new(),
            bytes_per_second: BYTES_PER_SECOND,
            cuts,
            narrow: Vec::new(),
            narrow_hold_up: Duration::ZERO,
            lasting_cuts: BTreeSet::new(),
            cut_off_places,
            gagged_places,
            weather,
            latency_max_us,
            random,
            lanes,
        }
    }

    pub(super) fn censor(&self, packet: &mut Packet) {
        let is_heard = |message: &Message| {
            let is_gagged = match message.body {
                Body::Offer { cargo: Cargo::Letter(_), .. } => !self.gags_verdicts,
                Body::Verdict { .. } => self.gags_verdicts,
                _ => false,
            };
            let is_silenced = self.cut_off_places.contains(&message.from)
                || (is_gagged && self.gagged_places.contains(&message.from));
            // A message of a later era comes from the lost place's stand-in, so it is not dropped.
            !is_silenced || Era::of(message.sequence) > Era(0)
        };
        packet.retain(|place| !self.cut_off_places.contains(&place), is_heard);
    }

    pub(super) fn time_to_send(&self, size_bytes: usize) -> Duration {
        Duration::from_micros(size_bytes as u64 * 1_000_000 / self.bytes_per_second)
    }

    /// How long each copy of a packet takes to arrive. There are none if it is lost.
    pub(super) fn carry(
        &mut self,
        now: Duration,
        (from, to, lane): (NodeId, NodeId, Lane),
        size_bytes: usize,
    ) -> Vec<Duration> {
        if self.cuts.contains(&(from, to)) || self.lasting_cuts.contains(&(from, to, lane)) {
            return Vec::new();
        }
        if size_bytes > SMALL_BYTES_MAX && self.narrow.contains(&(from, to)) {
            let last = self.lanes.entry((from, to, lane)).or_default();
            *last = (*last).max(now + self.narrow_hold_up);
            return Vec::new();
        }
        let (sending, random) = (self.time_to_send(size_bytes), &mut self.random);
        let last = self.lanes.entry((from, to, lane)).or_default();
        let latency = random.micros(self.latency_max_us / 8..=self.latency_max_us);
        let latency = latency + self.distances.get(&(from, to)).copied().unwrap_or_default();
        *last = (*last).max(now + latency) + sending;
        let mut copies = vec![*last - now];
        for weather in &self.weather {
            match *weather {
                Weather::Loss { percent } if random.percent(percent) => return Vec::new(),
                Weather::Repeats { percent, delay_max_ms } if random.percent(percent) => {
                    copies.push(copies[0] + random.millis(1..=delay_max_ms));
                }
                #[cfg(test)]
                Weather::LateCopies { delay } => copies.push(copies[0] + delay),
                Weather::Delays { percent, delay_max_ms } if random.percent(percent) => {
                    copies[0] += random.millis(1..=delay_max_ms);
                }
                Weather::SlowLane { lane: slow, delay_max_ms } if slow == lane => {
                    *last = (*last).max(now + random.millis(1..=delay_max_ms));
                    copies[0] = copies[0].max(*last - now);
                }
                _ => {}
            }
        }
        copies
    }
}
