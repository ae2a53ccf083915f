//! Detours: how a node reaches a healthy node when the usual route to it is broken.
//!
//! Networks can fail partially. A node may still reach the other replicas of its place but few other
//! peers. It then remains the leader, and no failover helps the nodes that cannot reach it. However, a
//! leader with a quorum can always talk to at least one neighbour. A *detour* is therefore a route
//! through a neighbour of either end, or through one of each. It carries items of any size, except for
//! the traffic between a group's replicas. `inquiry.rs` decides when a detour is used.
//!
//! Each item carries its whole path, so the nodes on the path decide and remember nothing. Detours use
//! only the normal lane, whose connections between neighbours are the most likely to exist already. An
//! answer returns along the detour that its question took. As on any route, items may be lost.

mod inquiry;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use waypoint_place::Moment;

use self::inquiry::{Inquiry, Troubles};
use crate::map::{METADATA_GROUP, NodeId};
use crate::mesh::{Role, role};
use crate::packet::{Item, Lane};
use crate::schedule::Timers;

/// Both ends, and a neighbour of each.
const PATH_NODES_MAX: usize = 4;
/// For how long answers return along a question's detour. This is longer than the pause between the
/// retries of a command, whose reply may legitimately take a long time.
const WAY_BACK_LASTS: Duration = Duration::from_secs(3);

/// From the sender to the receiver.
type Path = Vec<NodeId>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Detoured {
    pub path: Path,
    /// The original sender's map version, which shows whether it knows the current metadata group.
    pub map_version: u64,
    pub item: Item,
}

#[derive(Default)]
pub struct Detours {
    /// The detours to the nodes that did not answer by the usual route.
    paths: BTreeMap<NodeId, Path>,
    /// The return paths to the nodes whose questions have recently come by a detour.
    ways_back: BTreeMap<NodeId, Path>,
    way_back_ends: Timers<NodeId>,
    /// When a large item was last sent to each node, accurate to within a round.
    bulk_sent_at: BTreeMap<NodeId, Moment>,
    last_round_at: Moment,
    /// The nodes about which an inquiry is to begin.
    suspects: BTreeSet<NodeId>,
    inquiries: BTreeMap<NodeId, Inquiry>,
    inquiry_timers: Timers<NodeId>,
    troubles: Troubles,
    /// The items to send, each with its size, by the next node on their path.
    loads: BTreeMap<NodeId, Vec<(Detoured, usize)>>,
}

fn may_take_detour(item: &Item) -> bool {
    role(item).is_some() || matches!(item, Item::Command { .. })
}

impl Detours {
    /// Asks for an inquiry about the node, because something that it has not answered is being sent
    /// again.
    pub fn suspect(&mut self, node: NodeId) {
        if !self.inquiries.contains_key(&node) {
            self.suspects.insert(node);
        }
    }

    /// Queues the item on a detour if one applies. Otherwise returns the item, to be sent by the usual
    /// route.
    pub fn divert(&mut self, to: NodeId, lane: Lane, map_version: u64, item: Item) -> Option<Item> {
        if lane == Lane::Bulk && may_take_detour(&item) {
            self.bulk_sent_at.insert(to, self.last_round_at);
        }
        let way_back = self.ways_back.get(&to).filter(|_| role(&item) == Some(Role::Answer));
        let path = way_back.or(self.paths.get(&to)).filter(|_| may_take_detour(&item));
        let Some(path) = path.cloned() else { return Some(item) };
        // Keep running inquiries while a detour is in use, or the usual route would never be tried
        // again.
        if self.paths.contains_key(&to) {
            self.suspect(to);
        }
        self.load(path[1], Detoured { path, map_version, item });
        None
    }

    /// Notes an item that came by the usual route. If it is a question, its sender no longer uses a
    /// detour.
    pub fn hear_the_usual_way(&mut self, from: NodeId, item: &Item) {
        if self.ways_back.contains_key(&from)
            && matches!(role(item), Some(Role::Question | Role::Request))
            && !matches!(item, Item::PathPing { .. })
        {
            self.ways_back.remove(&from);
        }
    }

    /// A removed node must be given nothing more, not even to pass on.
    pub fn handle_removal(&mut self, node: NodeId) {
        self.paths.retain(|_, path| !path.contains(&node));
        self.ways_back.retain(|_, path| !path.contains(&node));
    }

    fn load(&mut self, next: NodeId, detoured: Detoured) {
        let bytes = detoured.item.size_bytes();
        self.loads.entry(next).or_default().push((detoured, bytes));
    }

    pub fn take_loads(&mut self) -> BTreeMap<NodeId, Vec<(Detoured, usize)>> {
        std::mem::take(&mut self.loads)
    }

    /// Return paths and reports need no deadline, because they can wait until the node wakes to ping.
    pub fn next_deadline(&self) -> Option<Moment> {
        self.inquiry_timers.next_deadline()
    }
}

/// The parts of a node that detours use.
pub struct Detouring<'a> {
    pub me: NodeId,
    pub now: crate::interface::Now,
    pub settings: &'a crate::settings::Settings,
    pub map: &'a crate::map::ClusterMap,
    pub removed: &'a BTreeSet<NodeId>,
    pub peers: &'a mut crate::peers::Peers,
    pub router: &'a mut crate::router::Router,
    pub random: &'a mut crate::random::Random,
    pub outputs: &'a mut crate::outputs::Outputs,
    pub counters: &'a mut crate::interface::Counters,
}

impl Detouring<'_> {
    /// Handles an item that arrived in a packet from `by`. Returns the item and its original sender if
    /// the rest of this node should handle it.
    pub fn handle_detoured(&mut self, by: NodeId, detoured: Detoured) -> Option<(NodeId, Item)> {
        let position = position_on(&detoured.path, by, self.me, |node| self.is_member(node))?;
        if let Some(&next) = detoured.path.get(position + 1) {
            self.counters.relayed += 1;
            self.peers.detours.load(next, detoured);
            return None;
        }
        let Detoured { mut path, map_version, item } = detoured;
        let from = path[0];
        path.reverse();
        let knows_metadata_group = map_version >= self.map.slot_assignment(METADATA_GROUP).founded;
        match item {
            Item::PathPing { sent_at, lane } => {
                self.send_along(path, Item::PathPong { sent_at, lane })
            }
            Item::PathPong { sent_at, .. } => self.handle_path_pong_by_detour(from, sent_at, path),
            Item::Command { at: METADATA_GROUP, .. } if !knows_metadata_group => {}
            _ if may_take_detour(&item) => {
                if role(&item) != Some(Role::Answer) {
                    self.peers.detours.ways_back.insert(from, path);
                    self.peers.detours.way_back_ends.set(from, self.now.moment + WAY_BACK_LASTS);
                }
                return Some((from, item));
            }
            _ => {}
        }
        None
    }

    fn is_member(&self, node: NodeId) -> bool {
        self.map.node(node).is_some() && !self.removed.contains(&node)
    }

    fn send_along(&mut self, path: Path, item: Item) {
        self.peers.detours.load(path[1], Detoured { path, map_version: self.map.version, item });
    }

    /// Expires return paths and runs inquiries. Call this at the end of each round.
    pub fn tend_detours(&mut self) {
        let (now, detours) = (self.now.moment, &mut self.peers.detours);
        detours.last_round_at = now;
        while let Some(node) = detours.way_back_ends.pop_due(now) {
            detours.ways_back.remove(&node);
        }
        self.tend_inquiries();
    }
}

/// This node's position on the path, or `None` if the path is invalid. A valid path has no node twice,
/// so items cannot loop.
fn position_on(
    path: &[NodeId],
    previous: NodeId,
    me: NodeId,
    is_member: impl Fn(NodeId) -> bool,
) -> Option<usize> {
    let is_sound = (3..=PATH_NODES_MAX).contains(&path.len())
        && !has_repeats(path)
        && path.iter().copied().all(is_member);
    let link = path.windows(2).position(|link| link == [previous, me])?;
    is_sound.then_some(link + 1)
}

fn has_repeats(path: &[NodeId]) -> bool {
    (1..path.len()).any(|index| path[..index].contains(&path[index]))
}
