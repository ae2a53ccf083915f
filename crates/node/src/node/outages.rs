//! Noticing that a node has been down for long enough to be replaced, and that it has returned.
//!
//! The coordinator does not watch every node, so each node watches its neighbours. It asks for a survey
//! when one has been down for `Settings::replace_after`, and names that neighbour in its report. The
//! coordinator then decides whether to mark it as down in the map (`arrange.rs` in `waypoint_map`). A node
//! that finds itself marked asks for a survey too, and its report clears the mark.
//!
//! None of this needs a timer, because a node wakes regularly to ping its neighbours and probe its disk.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use waypoint_map::{METADATA_GROUP, NodeId};
use waypoint_place::Moment;

use super::Node;
use crate::packet::Item;

#[derive(Default)]
pub struct Outages {
    /// The neighbours that are down, and for how long this node has seen them down.
    down_for: BTreeMap<NodeId, Duration>,
    checked_at: Moment,
    speak_at: Moment,
    /// The node that was last sent the map because it may know none of the current ones.
    called: NodeId,
}

impl Node {
    pub(super) fn watch_for_long_outages(&mut self) {
        let (now, settings, outages) = (self.now.moment, &self.settings, &mut self.outages);
        let elapsed = now.since(outages.checked_at);
        if elapsed < settings.ask_again_after {
            return;
        }
        outages.checked_at = now;
        // A pause of this node must not count as an outage of its neighbours.
        let elapsed = elapsed.min(settings.ask_again_after + settings.dead_after);
        let down_for =
            |node| outages.down_for.get(&node).map_or(Duration::ZERO, |it| *it + elapsed);
        let down = self.peers.neighbours().filter(|node| !self.peers.is_alive(*node));
        outages.down_for = down.map(|node| (node, down_for(node))).collect();
        if outages.speak_at <= now {
            self.report_outages();
        }
    }

    /// The neighbours that have been down for long enough to be replaced.
    pub(super) fn long_down(&self) -> impl Iterator<Item = NodeId> {
        let long =
            self.outages.down_for.iter().filter(|(_, it)| **it >= self.settings.replace_after);
        long.map(|(node, _)| *node).filter(|node| !self.peers.is_alive(*node))
    }

    /// Every node knows those that were added before it, and polls them for a newer map (`gossip.rs`). A member that is
    /// older than the living replicas of the metadata group may know only nodes that are gone, or as far behind as itself.
    /// So the coordinator sends the map to each of those in turn, and to each node that is marked as down.
    fn next_to_call(&self) -> Option<NodeId> {
        if !self.scheduler.led().contains(&METADATA_GROUP.into()) {
            return None;
        }
        let (map, is_alive) = (&self.topology.map, |node: &NodeId| self.peers.is_alive(*node));
        let oldest = map.members(METADATA_GROUP).filter(is_alive).min()?;
        // `introduce_self` calls the neighbours.
        let is_stranger = |node: &NodeId| self.peers.neighbours().all(|it| it != *node);
        let elders = self.topology.members().take_while(|node| *node < oldest).filter(is_stranger);
        let all = BTreeSet::from_iter(elders.chain(map.down.iter().copied()));
        all.iter().find(|it| **it > self.outages.called).or(all.first()).copied()
    }

    fn report_outages(&mut self) {
        let map = &self.topology.map;
        let has_news =
            map.down.contains(&self.me) || self.long_down().any(|it| !map.down.contains(&it));
        if has_news {
            map.members(METADATA_GROUP).for_each(|node| self.peers.send(node, Item::WantSurvey));
        }
        let next = self.next_to_call();
        if let Some(node) = next {
            self.outages.called = node;
            self.peers.send(node, Item::Map(map.encode()));
        }
        if has_news || next.is_some() {
            self.outages.speak_at = self.now.moment + self.settings.introduction_interval;
        }
    }
}
