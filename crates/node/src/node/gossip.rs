//! How a new map reaches every node without all of them fetching it from one.
//!
//! A map is as large as the cluster, so one node that sent it to all would do work that grows with the
//! square of the size. It goes down a tree instead: the metadata group's leader tells the first few nodes, and
//! each node that gets a map tells a few more, and its neighbours. Those make up for a branch that is
//! dead. Telling is only a packet with the new version on it, and the hearer then asks for the map.
//!
//! A node that has just changed the map often has something to say to everybody. So the word of a
//! stranger is acted on only if the tree has had its chance.
//!
//! Neighbours are of one region, but for the metadata replicas. An idle region that has no metadata group would never
//! hear of a map that the tree failed to bring, so its nodes take turns to call on the metadata replicas.

use std::ops::Range;
use std::time::Duration;

use waypoint_place::Moment;

use super::Node;
use crate::map::{METADATA_GROUP, NodeId};
use crate::packet::Item;

/// How many nodes each tells. In a cluster of no more than this, the metadata group's leader tells them all.
const BRANCHES: u32 = 16;
const ROOTS: Range<u32> = 0..BRANCHES;
/// Between the calls of a whole region.
const CALL_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Gossip {
    /// When this node first heard of a map newer than its own.
    heard_at: Option<Moment>,
    next_ask_at: Moment,
    next_turn_at: Moment,
    turns: usize,
    called: Option<NodeId>,
}

fn children_of(node: NodeId) -> Range<u32> {
    let first = node.0.saturating_add(1).saturating_mul(BRANCHES);
    first..first.saturating_add(BRANCHES)
}

impl Node {
    /// This node has just adopted a map. A packet that is lost is made up for by the next.
    pub(super) fn spread_map(&mut self) {
        self.gossip.heard_at = None;
        let shared = &mut self.shared;
        let roots = ROOTS.filter(|_| shared.led.contains(&METADATA_GROUP.into()));
        for node in roots.chain(children_of(shared.me)).map(NodeId) {
            if shared.map.node(node).is_some() {
                shared.peers.greet(node);
            }
        }
    }

    /// A metadata group answers only if its map is newer. There is no timer, since the node wakes to ping.
    pub(super) fn poll_metadata_group(&mut self) {
        let (shared, gossip) = (&mut self.shared, &mut self.gossip);
        if shared.now.moment < gossip.next_turn_at {
            return;
        }
        gossip.next_turn_at = shared.now.moment + CALL_INTERVAL;
        let map = &shared.map;
        let is_near = |node: &NodeId| map.region_of_node(*node) == map.region_of_node(shared.me);
        if map.metadata_replicas.iter().any(is_near) {
            return;
        }
        let region: Vec<NodeId> =
            map.node_ids().filter(|it| is_near(it) && !shared.removed.contains(it)).collect();
        let Some(position) = region.iter().position(|node| *node == shared.me) else { return };
        gossip.turns += 1;
        if gossip.turns % region.len() == position {
            // Always the same one, so that each metadata group has a third of the connections.
            gossip.called = map.metadata_replicas.iter().copied().cycle().nth(position);
            gossip.called.into_iter().for_each(|metadata_group| shared.peers.greet(metadata_group));
        }
    }

    /// A packet has said which version its sender has.
    pub(super) fn compare_maps(&mut self, from: NodeId, version: u64) {
        if version > self.shared.map.version {
            self.ask_for_map(from);
        } else if version < self.shared.map.version {
            // It may be a neighbour only by its old map, and then nothing else is ever sent to it.
            self.shared.peers.greet(from);
        }
    }

    fn ask_for_map(&mut self, from: NodeId) {
        let shared = &mut self.shared;
        let (now, interval) = (shared.now.moment, shared.settings.search_interval);
        let is_overdue = now.since(*self.gossip.heard_at.get_or_insert(now)) >= interval;
        let is_usual_source = ROOTS.contains(&shared.me.0)
            || self.gossip.called == Some(from)
            || children_of(from).contains(&shared.me.0)
            || shared.peers.neighbours().any(|neighbour| neighbour == from);
        if (is_usual_source || is_overdue) && self.gossip.next_ask_at <= now {
            self.gossip.next_ask_at = now + interval;
            shared.peers.send(from, Item::WantMap);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_node_is_in_the_tree_once() {
        let told = ROOTS.chain((0..100).map(NodeId).flat_map(children_of));
        assert!(told.eq(0..101 * BRANCHES));
    }
}
