//! Noticing that a node has been down for long enough to be replaced, and that it has returned.
//!
//! The coordinator does not watch every node, so each node watches its neighbours. It asks for a survey
//! when one has been down for `Settings::replace_after`, and names that neighbour in its report. The
//! coordinator then decides whether to mark it as down in the map (`arrange.rs` in `waypoint_map`). A node
//! that finds itself marked asks for a survey too, and its report clears the mark.
//!
//! None of this needs a timer, because a node wakes regularly to ping its neighbours and probe its disk.

use std::collections::BTreeMap;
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
    /// The node that was last sent the map because it is marked as down.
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

    fn report_outages(&mut self) {
        let map = &self.topology.map;
        let has_news =
            map.down.contains(&self.me) || self.long_down().any(|it| !map.down.contains(&it));
        if has_news {
            map.members(METADATA_GROUP).for_each(|node| self.peers.send(node, Item::WantSurvey));
        }
        // A node that was replaced is nobody's neighbour. If it comes back without its disk, it may know
        // none of the current nodes, so the coordinator sends the map to each such node in turn.
        let mut in_turn = map.down.iter().filter(|it| **it > self.outages.called).chain(&map.down);
        let next = in_turn.next().filter(|_| self.scheduler.led().contains(&METADATA_GROUP.into()));
        if let Some(&node) = next {
            self.outages.called = node;
            self.peers.send(node, Item::Map(map.encode()));
        }
        if has_news || next.is_some() {
            self.outages.speak_at = self.now.moment + self.settings.introduction_interval;
        }
    }
}
