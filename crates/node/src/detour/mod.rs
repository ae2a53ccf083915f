//! How a node reaches one that is well, though the usual way to it is not.
//!
//! Networks fail in part. A node may keep its place's replicas and lose most other peers, and then it
//! still leads, and nothing else here notices. But a leader with a quorum has a neighbour that it can
//! talk to. So a *detour* leads through a neighbour of either end, or one of each, and takes all but
//! what belongs to a group's replicas, however large. `inquiry.rs` says when one is taken and left.
//!
//! A detour is spelled out in each item, so the nodes on it decide and remember nothing. It keeps to
//! the normal lane, whose connections between neighbours are the likeliest to be there. An answer goes
//! back along the detour that its question came by. As ever, nothing promises delivery.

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
use crate::shared::Shared;

/// Both ends, and a neighbour of each.
const PATH_NODES_MAX: usize = 4;
/// Longer than the pause between the repeats of a command, whose reply may rightly take long.
const WAY_BACK_LASTS: Duration = Duration::from_secs(3);

/// From the sender to the receiver.
type Path = Vec<NodeId>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Detoured {
    pub path: Path,
    /// The first sender's, which a command for the metadata group is judged by.
    pub map_version: u64,
    pub item: Item,
}

#[derive(Default)]
pub struct Detours {
    /// To the nodes that did not answer by the usual way.
    paths: BTreeMap<NodeId, Path>,
    /// To those whose questions have lately come by a detour.
    ways_back: BTreeMap<NodeId, Path>,
    way_back_ends: Timers<NodeId>,
    /// When each node last had something large for it, to within a round.
    bulk_sent_at: BTreeMap<NodeId, Moment>,
    last_round_at: Moment,
    /// Those about which an inquiry is to begin.
    suspects: BTreeSet<NodeId>,
    inquiries: BTreeMap<NodeId, Inquiry>,
    inquiry_timers: Timers<NodeId>,
    troubles: Troubles,
    /// By the next node on their way, with the size of each.
    loads: BTreeMap<NodeId, Vec<(Detoured, usize)>>,
}

fn may_take_detour(item: &Item) -> bool {
    role(item).is_some() || matches!(item, Item::Command { .. })
}

impl Detours {
    /// Something for the node is being repeated, for want of an answer.
    pub fn suspect(&mut self, node: NodeId) {
        if !self.inquiries.contains_key(&node) {
            self.suspects.insert(node);
        }
    }

    /// Gives the item back if it is to go the usual way.
    pub fn divert(&mut self, to: NodeId, lane: Lane, map_version: u64, item: Item) -> Option<Item> {
        if lane == Lane::Bulk && may_take_detour(&item) {
            self.bulk_sent_at.insert(to, self.last_round_at);
        }
        let way_back = self.ways_back.get(&to).filter(|_| role(&item) == Some(Role::Answer));
        let path = way_back.or(self.paths.get(&to)).filter(|_| may_take_detour(&item));
        let Some(path) = path.cloned() else { return Some(item) };
        // A detour that is in use is questioned again and again, or it would never be left.
        if self.paths.contains_key(&to) {
            self.suspect(to);
        }
        self.load(path[1], Detoured { path, map_version, item });
        None
    }

    /// The item came by no detour. If it asks anything, its sender has left the one that it took.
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

    /// Ways back and reports need none, since they can wait until the node wakes to ping.
    pub fn next_deadline(&self) -> Option<Moment> {
        self.inquiry_timers.next_deadline()
    }
}

impl Shared {
    /// It came in a packet from `by`. Gives it back, with its sender, if it is for the rest of this node.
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

    /// At the end of each round.
    pub fn tend_detours(&mut self) {
        let (now, detours) = (self.now.moment, &mut self.peers.detours);
        detours.last_round_at = now;
        while let Some(node) = detours.way_back_ends.pop_due(now) {
            detours.ways_back.remove(&node);
        }
        self.tend_inquiries();
    }
}

/// `None` unless the path is sound. No node is on it twice, so nothing can go round in circles.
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
