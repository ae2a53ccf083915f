//! Noticing that agents keep queueing at this node, and asking the coordinator to spread the replicas
//! (`spread.rs` in `waypoint_map`).
//!
//! A survey interrupts every node, and a cluster that runs flat out is strained however well it is spread. So the
//! coordinator waits longer after each survey that has moved nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use waypoint_map::{METADATA_GROUP, Work};
use waypoint_place::{Moment, PlaceId};

use super::Node;
use crate::balance::{Lead, Load};
use crate::health::Status;
use crate::packet::Item;

const DOUBLINGS_MAX: u32 = 4;

#[derive(Default)]
pub struct Strain {
    /// Averages over about `Settings::strained_after`. One fades here as fast as it grows at the place's next leader.
    led: BTreeMap<PlaceId, Load>,
    /// The time for which agents have queued, less that for which they have not.
    queued_for: Duration,
    ask_at: Moment,
    /// At the coordinator: the map's version at the last survey, and how many before it had seen the same.
    surveyed: (u64, u32),
    survey_at: Moment,
}

impl Node {
    pub(super) fn note_strain(&mut self, leads: &[Lead], round: Duration) {
        let (strain, after) = (&mut self.strain, self.settings.strained_after);
        let weight = round.div_duration_f64(after).min(1.0);
        let part = |load: Load| (load as f64 * weight).ceil() as Load;
        strain.led.values_mut().for_each(|load| *load = load.saturating_sub(part(*load)));
        for lead in leads {
            *strain.led.entry(lead.group.place()).or_default() += part(lead.load);
        }
        strain.led.retain(|_, load| *load > 0);
        let is_busy = self.balancer.health.status == Status::Overloaded
            && leads.iter().map(|it| it.load).sum::<Load>() > self.settings.busy_load / 2;
        strain.queued_for = match is_busy {
            true => (strain.queued_for + round).min(after * 2),
            false => strain.queued_for.saturating_sub(round),
        };
        if strain.queued_for < after || self.now.moment < strain.ask_at {
            return;
        }
        strain.ask_at = self.now.moment + after;
        let map = &self.topology.map;
        if map.nodes.iter().any(|node| node.host != map.nodes[0].host) {
            map.members(METADATA_GROUP).for_each(|node| self.peers.send(node, Item::Strained));
        }
    }

    pub(super) fn handle_strained(&mut self) {
        let (strain, version) = (&mut self.strain, self.topology.map.version);
        if self.now.moment < strain.survey_at {
            return;
        }
        let (surveyed, in_vain) = strain.surveyed;
        let in_vain = if surveyed == version { (in_vain + 1).min(DOUBLINGS_MAX) } else { 0 };
        strain.surveyed = (version, in_vain);
        strain.survey_at = self.now.moment + self.settings.strained_after * (1 << in_vain);
        self.handle_want_survey();
    }

    pub(super) fn work(&self) -> Work {
        Work {
            cores: self.settings.cores,
            is_strained: self.strain.queued_for >= self.settings.strained_after,
            led: self.strain.led.clone(),
        }
    }
}
