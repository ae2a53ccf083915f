//! The overlay: reaching a node by way of other nodes.
//!
//! An item that does not go directly carries its whole [`Path`], so the nodes on the way decide
//! nothing, and never send anything again. Items may be lost, repeated or reordered, and their senders
//! retry. The overlay only chooses paths, and says when a retry is worth making at once. There are two
//! reasons not to go directly:
//!
//! - **To save connections.** In a large cluster any node may send to any other, but most pairs seldom
//!   do. A connection for each pair would usually be cold, and each packet would carry one item. So
//!   the *usual path* of a small item leads through one *relay* (`relays.rs`), and a node talks to
//!   about 2√n of the n nodes. Large items go directly, and so does the traffic of a busy pair.
//! - **To avoid a broken link.** When an answer is late, a *search* (`search.rs`) pings the usual path
//!   and then others. If only another path answers, it becomes a *detour*, and carries items of any
//!   size until the usual path works again.
//!
//! An answer returns along the path that its question took, because that path is known to work. The
//! traffic between a group's replicas never uses the overlay, except that the messages of recovery and
//! exclusion go through the group's other members if the two ends do not hear each other. Those of recovery,
//! and the refusal that ends an exclusion, then take any relay or detour as well.

mod grid;
mod relays;
mod search;
#[cfg(test)]
mod tests;
mod thrift;

use std::collections::BTreeSet;
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use waypoint_map::{ClusterMap, NodeId};
use waypoint_place::{Body, Moment};

use self::grid::Grid;
use self::relays::{Relays, Volume};
use self::search::{Searches, Watch};
use self::thrift::Ration;
use super::outbox::Outbox;
use super::table::NodeTable;
use crate::disk::GroupId;
use crate::packet::{Item, Lane, Path, Routed};
use crate::settings::Settings;

/// For how long answers return along a question's path. This is longer than the pause between the
/// retries of a command, whose reply may legitimately take a long time.
const RETURN_PATH_LASTS: Duration = Duration::from_secs(3);

pub struct Overlay {
    me: NodeId,
    settings: Settings,
    /// The factor for all timeouts. See `health/cpu.rs`.
    pub slowdown: u32,
    map: Arc<ClusterMap>,
    /// By [`NodeId`]: whether small items for the node use a relay, if the grid has one for it.
    is_relayed: Vec<bool>,
    pub relays: Relays,
    destinations: NodeTable<Destination>,
    searches: Searches,
    ration: Ration,
    /// This node's own items, each with its lane and size. Their paths are chosen when the round ends.
    unrouted: Vec<(NodeId, Lane, Item, usize)>,
    /// The nodes for which a path has failed and another is ready, so that senders should retry now.
    pub rerouted: Vec<NodeId>,
}

/// What this node remembers about the paths to another.
#[derive(Default)]
struct Destination {
    detour: Option<Path>,
    /// The reverse of the path by which its last question came, and when that expires.
    return_path: Option<(Path, Moment)>,
    /// A path through the relay that answered when the usual path did not, and when that expires.
    preferred: Option<(Path, Moment)>,
    bulk_sent_at: Option<Moment>,
    volume: Volume,
    watch: Watch,
    /// A search that succeeded is not repeated before this time, unless an answer is late.
    next_search_at: Moment,
    /// When a search last began because something was being sent again.
    suspected_at: Option<Moment>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    /// An item that should be answered soon, so that silence suggests a broken path.
    Question,
    /// An item whose answer may legitimately take a long time.
    Request,
    Answer,
    /// An answer that must itself be answered.
    Counterquestion,
}

/// The item's role, or `None` if it never uses the overlay.
fn role(item: &Item) -> Option<Role> {
    Some(match item {
        Item::Place { message, .. } => match message.body {
            Body::Offer { .. } | Body::Probe { .. } => Role::Question,
            Body::WantClocks { .. } => Role::Counterquestion,
            Body::Want { .. } | Body::Clocks { .. } | Body::Verdict { .. } => Role::Answer,
        },
        Item::Command { .. } | Item::CommandProbe { .. } => Role::Request,
        _ if item.asks_to_take_part() => Role::Request,
        Item::WantCommand { .. } | Item::Answer { .. } | Item::Superseded { .. } => Role::Answer,
        Item::Ruling { .. } | Item::Warranted { .. } | Item::Revocations(_) => Role::Answer,
        Item::WhoLeads(_) | Item::WantStatus(_) | Item::WantMetrics { .. } => Role::Question,
        Item::WantReport | Item::WantManifest(_) | Item::WantModules(_) => Role::Question,
        Item::Reply { .. } | Item::Leader { .. } | Item::Status(..) => Role::Answer,
        Item::Metrics(..) | Item::Report(_) | Item::Manifest(_) | Item::Module(_) => Role::Answer,
        // A hint counts as an answer, because no reply to it is expected.
        Item::Hint(_) => Role::Answer,
        _ if item.is_refusal() => Role::Answer,
        _ => return None,
    })
}

/// The path, unless it has expired, in which case it is forgotten.
fn unexpired(entry: &mut Option<(Path, Moment)>, now: Moment) -> Option<Path> {
    entry.take_if(|(_, until)| *until <= now);
    entry.map(|(path, _)| path)
}

impl Overlay {
    pub fn new(me: NodeId, settings: Settings, map: Arc<ClusterMap>) -> Overlay {
        let (is_relayed, relays, destinations, searches, unrouted, rerouted) = Default::default();
        Overlay {
            me,
            settings,
            slowdown: 1,
            map,
            is_relayed,
            relays,
            destinations,
            searches,
            ration: Ration::default(),
            unrouted,
            rerouted,
        }
    }

    pub fn adopt(&mut self, map: &Arc<ClusterMap>, removed: &BTreeSet<NodeId>) {
        let (grid, settings) = (Grid::new(map, removed), &self.settings);
        let neighbours = map.neighbours_of(self.me);
        let is_relayed = |node| {
            grid.region_size(self.me).max(grid.region_size(node)) > settings.unrelayed_nodes_max
                && (settings.relays_to_neighbours || !neighbours.contains(&node))
        };
        self.is_relayed = map.node_ids().map(is_relayed).collect();
        self.destinations.grow_to(map.nodes.len());
        // A removed node must be given nothing more, not even to forward.
        let is_broken = |path: &Path| !path.nodes().all(|node| grid.has(node));
        for (_, destination) in self.destinations.iter_mut() {
            destination.detour.take_if(|path| is_broken(path));
            destination.return_path.take_if(|(path, _)| is_broken(path));
            destination.preferred.take_if(|(path, _)| is_broken(path));
        }
        (self.map, self.relays.grid) = (map.clone(), grid);
    }

    pub fn is_relayed(&self, node: NodeId) -> bool {
        self.is_relayed.get(node.0 as usize) == Some(&true)
    }

    /// Queues one of this node's own items. In the common case it goes straight to the outbox.
    pub fn send(&mut self, to: NodeId, lane: Lane, item: Item, bytes: usize, outbox: &mut Outbox) {
        let has_path = |it: &Destination| it.detour.is_some() || it.return_path.is_some();
        let needs_routing = role(&item).is_some()
            && (lane == Lane::Bulk
                || self.is_relayed(to)
                || self.destinations.get(to).is_some_and(has_path));
        match needs_routing {
            true => self.unrouted.push((to, lane, item, bytes)),
            false => outbox.push(to, lane, item, bytes),
        }
    }

    /// Sends a copy of a small item through each living member of the group.
    pub fn send_through_group(
        &self,
        group: GroupId,
        is_alive: impl Fn(NodeId) -> bool,
        to: NodeId,
        item: &Item,
        outbox: &mut Outbox,
    ) {
        for via in self.map.members(group.place()).filter(|node| is_alive(*node)) {
            let path = Path::direct(self.me, to).via([Some(via), None]);
            self.send_along(path, Lane::Control, item.clone(), 0, outbox);
        }
    }

    /// Chooses the paths of this round's items.
    pub fn route(&mut self, now: Moment, outbox: &mut Outbox) {
        let mut unrouted = take(&mut self.unrouted);
        for (to, lane, item, bytes) in unrouted.drain(..) {
            match self.choose_path(now, to, lane, &item, bytes) {
                Some(path) => self.send_along(path, Lane::Normal, item, bytes, outbox),
                None => outbox.push(to, lane, item, bytes),
            }
        }
        self.unrouted = unrouted;
        while let Some(relay) = self.relays.pop_to_ping() {
            self.ping(Path::direct(self.me, relay), now, None, false, outbox);
        }
    }

    /// Returns `None` if the item should go directly, in its own lane. Paths use only the normal lane,
    /// whose connections are the most likely to exist already.
    fn choose_path(
        &mut self,
        now: Moment,
        to: NodeId,
        lane: Lane,
        item: &Item,
        bytes: usize,
    ) -> Option<Path> {
        let (role, is_relayed) = (role(item), self.is_relayed(to) && lane != Lane::Bulk);
        let destination = self.destinations.get_or_default(to)?;
        match lane {
            Lane::Bulk => destination.bulk_sent_at = Some(now),
            _ => destination.volume.add(now, bytes),
        }
        let return_path = unexpired(&mut destination.return_path, now);
        let return_path =
            return_path.filter(|_| matches!(role, Some(Role::Answer | Role::Counterquestion)));
        let detour = destination.detour;
        if detour.is_some() {
            // Only a search can show that the usual path works again.
            self.suspect(to);
        }
        let detour = return_path.filter(|path| path.is_detour).or(detour);
        if detour.is_some() || !is_relayed {
            return detour;
        }
        let path = return_path.unwrap_or_else(|| self.usual_path(now, to));
        if role == Some(Role::Question) && path.relay().is_some() {
            self.await_answer(now, path);
        }
        Some(path)
    }

    /// The usual path of a small item.
    fn usual_path(&mut self, now: Moment, to: NodeId) -> Path {
        let (direct, is_relayed) = (Path::direct(self.me, to), self.is_relayed(to));
        let Some(destination) = self.destinations.get_or_default(to) else { return direct };
        let is_busy = destination.volume.rate() > self.settings.relayed_bytes_per_second_max;
        match unexpired(&mut destination.preferred, now) {
            _ if !is_relayed => direct,
            Some(preferred) => preferred,
            None if is_busy => direct,
            None => direct.via([self.relays.choose(now, self.me, to, self.slowdown), None]),
        }
    }

    fn send_along(&self, path: Path, lane: Lane, item: Item, bytes: usize, outbox: &mut Outbox) {
        let routed = Routed { path, map_version: self.map.version, item };
        outbox.push_routed(path.relay().unwrap_or(path.to), lane, routed, bytes);
    }

    /// Handles an item that arrived in a packet from `by`. Returns it if the rest of this node should
    /// handle it too.
    pub fn receive(
        &mut self,
        now: Moment,
        by: NodeId,
        routed: Routed,
        outbox: &mut Outbox,
    ) -> Option<Routed> {
        let path = routed.path;
        if !path.has_link(by, self.me) || !path.nodes().all(|node| self.relays.grid.has(node)) {
            return None;
        }
        if let Some(next) = path.after(self.me) {
            if path.from == by && path.to == next {
                self.relays.note_forwarded(now, by, next);
            }
            let bytes = routed.item.estimated_bytes();
            // A detour has been tested in the normal lane only, and a group's members in the control lane.
            let is_through_group = routed.item.recovering_group().is_some() && !path.is_detour;
            let lane = if is_through_group { Lane::Control } else { Lane::Normal };
            outbox.push_routed(next, lane, routed, bytes);
            return None;
        }
        match routed.item {
            Item::PathPing { sent_at, lane, padding } => {
                self.handle_ping(now, path, (sent_at, lane), padding, outbox);
            }
            Item::PathPong { sent_at, lane, ref padding } => {
                self.handle_pong(now, path, (sent_at, lane), !padding.is_empty(), outbox);
                return (!padding.is_empty()).then_some(routed);
            }
            Item::CannotReach(node) if node != self.me && self.relays.grid.has(node) => {
                // Dialling the node fails at once if it is dead, which ends any requests to it.
                outbox.open(node, Lane::Normal);
                return Some(routed);
            }
            Item::Exclusion { .. } => return Some(routed),
            _ => {
                self.hear(now, path.from, role(&routed.item)?, Some(path));
                return Some(routed);
            }
        }
        None
    }

    /// Notes an item that came without a path.
    pub fn hear_directly(&mut self, now: Moment, from: NodeId, item: &Item) {
        if let Some(role) = role(item).filter(|_| self.destinations.get(from).is_some()) {
            self.hear(now, from, role, None);
        }
    }

    fn hear(&mut self, now: Moment, from: NodeId, role: Role, path: Option<Path>) {
        if matches!(role, Role::Answer | Role::Counterquestion) {
            self.hear_answer(now, from);
        }
        if role != Role::Answer
            && let Some(destination) = self.destinations.get_or_default(from)
        {
            destination.return_path =
                path.map(|path| (path.reversed(), now + RETURN_PATH_LASTS * self.slowdown));
        }
    }

    /// Handles a broken connection. If the peer is a relay, what it was given is sent again. If this
    /// node relays to the peer, it tells the recent senders.
    pub fn handle_unreachable(&mut self, now: Moment, peer: NodeId, outbox: &mut Outbox) {
        for sender in self.relays.handle_unreachable(now, peer) {
            let path = Path::direct(self.me, sender);
            self.send_along(path, Lane::Normal, Item::CannotReach(peer), 0, outbox);
        }
        for (node, destination) in self.destinations.iter_mut() {
            destination.preferred.take_if(|(path, _)| path.relay() == Some(peer));
            if destination.watch.stop_awaiting(peer) {
                self.rerouted.push(node);
            }
        }
    }
}
