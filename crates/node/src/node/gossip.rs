//! Gossip: how a new cluster map reaches every node without all of them fetching it from the same one.
//!
//! A map's size grows with the cluster, so a node that sent it to all the others would do quadratic
//! work. Instead, the map spreads down a tree. The metadata group's leader notifies the first few
//! nodes. Each node that adopts the map notifies its children in the tree, and also its neighbours,
//! which makes up for dead branches. A notification is just a packet that carries the new version
//! number. The receiver then asks for the map.
//!
//! A node that has just changed the map often sends packets to every other node, and they must not all
//! ask it for the map. So a node asks a sender other than its parent or a neighbour only after the tree
//! has had time to deliver the map.
//!
//! A notification may be lost, and a set of nodes may share groups only with each other, as a region does.
//! So in each set of living nodes that hear from each other, at least one polls the metadata group's
//! replicas: any node that has neither such a replica nor a lower number among its living neighbours.

use std::ops::Range;
use std::time::Duration;

use waypoint_map::{METADATA_GROUP, NodeId};
use waypoint_place::Moment;

use super::Node;
use crate::packet::Item;

/// How many children each node has. In a cluster up to this size, the metadata group's leader notifies
/// every node itself.
const BRANCHES: u32 = 16;
const ROOTS: Range<u32> = 0..BRANCHES;
const POLL_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Gossip {
    /// When this node first heard of a map newer than its own.
    heard_at: Option<Moment>,
    next_ask_at: Moment,
    next_poll_at: Moment,
    polls: usize,
    polled: Option<NodeId>,
}

impl Gossip {
    pub fn has_heard_of_a_newer_map(&self) -> bool {
        self.heard_at.is_some()
    }
}

fn children_of(node: NodeId) -> Range<u32> {
    let first = node.0.saturating_add(1).saturating_mul(BRANCHES);
    first..first.saturating_add(BRANCHES)
}

impl Node {
    /// Notifies other nodes of the map that this node has just adopted. A lost notification does no
    /// harm, because every later packet carries the version too.
    pub(super) fn spread_map(&mut self) {
        self.gossip.heard_at = None;
        let roots = ROOTS.filter(|_| self.scheduler.led().contains(&METADATA_GROUP.into()));
        for node in roots.chain(children_of(self.me)).map(NodeId) {
            if self.topology.map.node(node).is_some() {
                self.peers.greet(node);
            }
        }
    }

    /// Polls the next replica of the metadata group, which answers only if its map is newer. This needs no
    /// timer, because the node wakes regularly to ping.
    pub(super) fn poll_metadata_group(&mut self) {
        if self.now.moment < self.gossip.next_poll_at {
            return;
        }
        self.gossip.next_poll_at = self.now.moment + POLL_INTERVAL;
        let (map, peers) = (&self.topology.map, &self.peers);
        let is_replica = |node| map.metadata_replicas.contains(&node);
        let relies_on = |node| is_replica(node) || (node < self.me && !is_replica(self.me));
        if peers.neighbours().any(|node| peers.is_alive(node) && relies_on(node)) {
            return;
        }
        // The replicas may all have moved since this node's map, so each round ends with another node.
        self.gossip.polls += 1;
        let (turn, turns) =
            (self.me.0 as usize + self.gossip.polls, map.metadata_replicas.len() + 1);
        let another = NodeId((turn / turns % map.nodes.len()) as u32);
        let polled = map.metadata_replicas.get(turn % turns).copied().unwrap_or(another);
        self.gossip.polled = Some(polled);
        self.peers.greet(polled);
    }

    /// Handles the map version in a packet: asks for the map if it is newer, and notifies the sender if
    /// older.
    pub(super) fn compare_maps(&mut self, from: NodeId, version: u64) {
        self.freshness.note_version(version);
        self.foreign_maps.note_version(from, version <= self.topology.map.version);
        if version > self.topology.map.version {
            self.ask_for_map(from);
        } else if version < self.topology.map.version {
            // The sender may be our neighbour only in its old map, and then we would never send it
            // anything.
            self.peers.greet(from);
        }
    }

    fn ask_for_map(&mut self, from: NodeId) {
        let (now, interval) = (self.now.moment, self.settings.search_interval);
        let is_overdue = now.since(*self.gossip.heard_at.get_or_insert(now)) >= interval;
        let is_usual_source = ROOTS.contains(&self.me.0)
            || self.gossip.polled == Some(from)
            || children_of(from).contains(&self.me.0)
            || self.peers.neighbours().any(|neighbour| neighbour == from);
        if (is_usual_source || is_overdue) && self.gossip.next_ask_at <= now {
            self.gossip.next_ask_at = now + interval;
            self.peers.send(from, Item::WantMap);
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
