//! Relays: how a node in a large cluster reaches the nodes that are not its neighbours.
//!
//! Any place may send to any other, but most pairs seldom do. If each pair of nodes had its own
//! connection, most connections would be cold when they were needed, and each packet would carry one
//! item. So small items go through one *relay*, another node that forwards them (`grid.rs` chooses it).
//! A node then talks to about 2√n of the n nodes, over links that stay warm and whose packets fill up.
//! Large items go directly, and so does the traffic between a busy pair. A verdict that is not urgent
//! waits briefly so that it can share a packet.
//!
//! Relays do not guarantee delivery: any item may be lost, repeated or reordered, and its sender
//! retries. This module only makes the next attempt come sooner and have a better chance (`ways.rs`):
//!
//! - Relays in use are timed by *checks*. One that is clearly slower than others in its region is
//!   avoided.
//! - If a relay goes silent, the offers that it was given are sent again through the other relay
//!   (`hedged_requests.rs`).
//! - A node that does not answer is tried through the other relay, and then directly.
//! - A relay that cannot reach a node tells the senders that have recently used it to reach that node.
//! - An answer returns by the route that its question took, because that route is known to work.
//!
//! If none of these routes works, or large items do not get through, `detour` takes over.

mod grid;
mod hedged_requests;
#[cfg(test)]
mod tests;
mod ways;

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use waypoint_place::{Body, Cargo, Command, Message, Moment, Verdict};

pub use self::grid::Grid;
use self::hedged_requests::{HedgedRequest, HedgedRequests};
use self::ways::{Correspondent, Link, Way, is_second_better};
use crate::map::{METADATA_GROUP, NodeId};
use crate::packet::Item;
use crate::settings::Settings;

/// A sender is told of a broken link if it has sent that way within this time.
const SENDERS_REMEMBERED_FOR: Duration = Duration::from_secs(3);

/// An item with its original sender and final receiver, which may differ from those of the packet.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Relayed {
    pub from: NodeId,
    pub to: NodeId,
    pub may_wait: bool,
    pub item: Item,
}

/// The items for the next packet to one node, each with its size.
pub type Load = Vec<(Relayed, usize)>;

struct Waiting {
    relayed: Relayed,
    bytes: usize,
    since: Moment,
}

pub struct Mesh {
    me: NodeId,
    settings: Settings,
    grid: Grid,
    links: BTreeMap<NodeId, Link>,
    /// For each region, the median round trip to its relays.
    usual_round_trips: BTreeMap<Option<usize>, Duration>,
    hedged_requests: HedgedRequests,
    correspondents: BTreeMap<NodeId, Correspondent>,
    /// When this node last forwarded an item, for each receiver and sender.
    passed_on: BTreeMap<(NodeId, NodeId), Moment>,
    /// This node's own items, which are routed at the end of the round.
    unrouted: Vec<(NodeId, Item, usize)>,
    /// The waiting items, by the next node on their route, with the time by which they must be sent.
    loads: BTreeMap<NodeId, (Moment, Vec<Waiting>)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    /// An item that should be answered soon, so that silence suggests a broken route.
    Question,
    /// An item whose answer may legitimately take a long time.
    Request,
    Answer,
}

/// The item's role, or `None` if it cannot be relayed because it depends on its packet's envelope or
/// map version.
pub fn role(item: &Item) -> Option<Role> {
    match item {
        Item::Place { message, .. } => Some(match message.body {
            Body::Offer { .. } | Body::Probe { .. } => Role::Question,
            Body::Want { .. } | Body::Verdict { .. } => Role::Answer,
        }),
        // A ping changes nothing, so the metadata group need not check its sender's map version.
        Item::Command { at, command, .. } => {
            (*at != METADATA_GROUP || *command == Command::Ping).then_some(Role::Request)
        }
        Item::WhoLeads(_) | Item::WantStatus(_) | Item::WantReport => Some(Role::Question),
        Item::WantManifest(_) | Item::WantModules(_) => Some(Role::Question),
        Item::PathPing { .. } => Some(Role::Question),
        Item::PathPong { .. } => Some(Role::Answer),
        Item::Reply { .. } | Item::Leader { .. } | Item::Status(..) => Some(Role::Answer),
        Item::WantMetrics { .. } => Some(Role::Question),
        Item::Metrics(..) => Some(Role::Answer),
        // A hint counts as an answer, because no reply to it is expected.
        Item::Hint(_) => Some(Role::Answer),
        Item::Report(_) | Item::Manifest(_) | Item::Module(_) => Some(Role::Answer),
        _ => None,
    }
}

fn body(item: &Item) -> Option<&Body> {
    let Item::Place { message: Message { body, .. }, .. } = item else { return None };
    Some(body)
}

fn is_verdict_awaited(item: &Item) -> bool {
    match body(item) {
        Some(Body::Offer { cargo: Cargo::Agent(traveller), .. }) => traveller.may_be_awaited(),
        Some(Body::Offer { cargo: Cargo::Launch(_), .. }) => true,
        _ => false,
    }
}

impl Waiting {
    /// Releases the item. A verdict records how long it was held, so that this does not count as hop
    /// time.
    fn leave(mut self, now: Moment) -> (Relayed, usize) {
        if let Item::Place { message, .. } = &mut self.relayed.item
            && let Body::Verdict { advice, .. } = &mut message.body
        {
            let held_micros = u32::try_from(now.since(self.since).as_micros()).unwrap_or(u32::MAX);
            advice.held_micros = advice.held_micros.saturating_add(held_micros);
        }
        (self.relayed, self.bytes)
    }
}

impl Mesh {
    pub fn new(me: NodeId, settings: Settings) -> Mesh {
        let (grid, links, correspondents, passed_on, unrouted, loads) = Default::default();
        Mesh {
            me,
            hedged_requests: HedgedRequests::new(settings.verdict_wait),
            settings,
            grid,
            links,
            usual_round_trips: BTreeMap::new(),
            correspondents,
            passed_on,
            unrouted,
            loads,
        }
    }

    pub fn adopt(&mut self, grid: Grid) {
        self.grid = grid;
    }

    pub fn reaches(&self, to: NodeId) -> bool {
        let size = self.grid.region_size(self.me).max(self.grid.region_size(to));
        size > self.settings.unrelayed_nodes_max
    }

    pub fn send(&mut self, to: NodeId, item: Item, bytes: usize) {
        self.unrouted.push((to, item, bytes));
    }

    /// Handles an item that arrived in a packet from `by`. Returns the item and its original sender,
    /// unless the item was forwarded, dropped or meant only for the mesh.
    pub fn receive(&mut self, now: Moment, by: NodeId, relayed: Relayed) -> Option<(NodeId, Item)> {
        let Relayed { from, to, .. } = relayed;
        if from == self.me || !self.grid.has(from) || !self.grid.has(to) {
            return None;
        }
        if to != self.me {
            // An item is relayed only once, so that it cannot loop.
            if from == by {
                self.passed_on.insert((to, from), now);
                let bytes = relayed.item.size_bytes();
                self.load(now, to, relayed, bytes);
            }
            return None;
        }
        self.hear(now, by, from, &relayed.item).then_some((from, relayed.item))
    }

    /// Updates the routes from an item for this node, and returns whether the rest of the node should
    /// handle it.
    fn hear(&mut self, now: Moment, by: NodeId, from: NodeId, item: &Item) -> bool {
        match (item, role(item)) {
            (Item::Check(sent_at), _) => self.tell(now, from, Item::Checked(*sent_at)),
            (Item::Checked(sent_at), _) => self.handle_checked(now, from, *sent_at),
            (Item::CannotReach(node), _) if self.grid.has(*node) => {
                // Connect directly: that fails at once if the node is dead, and reaches it otherwise.
                self.correspondent(*node).fall_back(now, Way::Direct);
                return true;
            }
            (_, Some(Role::Answer)) => {
                self.hedged_requests.hear_answer(item);
                self.correspondent(from).hear_answer();
            }
            (_, Some(_)) => {
                self.correspondent(from).hear_question(now, by, is_verdict_awaited(item))
            }
            (_, None) => {}
        }
        role(item).is_some()
    }

    fn handle_checked(&mut self, now: Moment, relay: NodeId, sent_at: Moment) {
        self.link(relay).handle_checked(now, sent_at);
        let region = self.grid.region(relay);
        let alike = self.links.iter().filter(|(node, _)| self.grid.region(**node) == region);
        let mut times: Vec<Duration> = alike.filter_map(|(_, link)| link.round_trip()).collect();
        times.sort_unstable();
        self.usual_round_trips.insert(region, times[(times.len() - 1) / 2]);
    }

    fn usual_round_trip(&self, relay: NodeId) -> Duration {
        self.usual_round_trips.get(&self.grid.region(relay)).copied().unwrap_or_default()
    }

    /// Handles a broken connection, and returns the nodes whose items may have been lost at that relay.
    pub fn handle_unreachable(&mut self, now: Moment, peer: NodeId) -> Vec<NodeId> {
        self.links.entry(peer).and_modify(Link::handle_unreachable);
        self.hedged_requests.hasten(now, peer);
        let senders = (peer, NodeId(0))..=(peer, NodeId(u32::MAX));
        let senders: Vec<_> = self.passed_on.extract_if(senders, |_, _| true).collect();
        for ((_, sender), at) in senders {
            if now.since(at) < SENDERS_REMEMBERED_FOR {
                self.tell(now, sender, Item::CannotReach(peer));
            }
        }
        let others = self.correspondents.iter().filter(|(node, _)| **node != peer);
        others.filter(|(_, it)| it.is_awaited_by(peer)).map(|(node, _)| *node).collect()
    }

    /// Takes the items that are due, and those for nodes to which a packet is being sent anyway.
    pub fn take_loads(
        &mut self,
        now: Moment,
        has_packet: impl Fn(NodeId) -> bool,
    ) -> BTreeMap<NodeId, Load> {
        while let Some(hedged) = self.hedged_requests.pop_due(now) {
            self.follow_up(now, hedged);
        }
        for (to, item, bytes) in std::mem::take(&mut self.unrouted) {
            let next = self.route(now, to, &item, bytes);
            if next != to {
                self.hedged_requests.keep(now, to, next, &item, bytes);
            }
            let is_accepted =
                matches!(body(&item), Some(Body::Verdict { verdict: Verdict::Accepted, .. }));
            let may_wait = is_accepted && !self.correspondent(to).is_eager(now);
            self.load(now, next, Relayed { from: self.me, to, may_wait, item }, bytes);
        }
        let ready = self.loads.extract_if(.., |node, (due, _)| *due <= now || has_packet(*node));
        let leave = |load: Vec<Waiting>| load.into_iter().map(|it| it.leave(now)).collect();
        ready.map(|(node, (_, load))| (node, leave(load))).collect()
    }

    pub fn next_deadline(&self) -> Option<Moment> {
        self.loads.values().map(|(due, _)| *due).chain(self.hedged_requests.next_deadline()).min()
    }

    /// Handles a late verdict: first checks the relay, and uses the other relay if the check is late
    /// too.
    fn follow_up(&mut self, now: Moment, hedged: HedgedRequest) {
        let HedgedRequest { relay, sent_at, .. } = hedged;
        if self.link(relay).has_received(sent_at) {
            return;
        }
        if hedged.is_late {
            return self.send_by_other_relay(now, hedged);
        }
        if self.link(relay).begin_check_behind(now, sent_at) {
            self.tell(now, relay, Item::Check(now));
        }
        let usual = self.usual_round_trip(relay);
        let due = self.link(relay).check_overdue_at(usual);
        self.hedged_requests.put(HedgedRequest { is_late: true, ..hedged }, due);
    }

    fn send_by_other_relay(&mut self, now: Moment, hedged: HedgedRequest) {
        let HedgedRequest { to, relay, item, bytes, .. } = hedged;
        let mut relays = self.grid.relays(self.me, to).into_iter().flatten();
        if let Some(other) = relays.find(|other| *other != relay && self.is_usable(now, *other)) {
            self.correspondent(to).await_answer(now, other);
            self.load(now, other, Relayed { from: self.me, to, may_wait: false, item }, bytes);
        }
    }

    /// Chooses the next node for an item: a relay, or the receiver itself.
    fn route(&mut self, now: Moment, to: NodeId, item: &Item, bytes: usize) -> NodeId {
        let (role, volume_max) = (role(item), self.settings.relayed_bytes_per_second_max);
        let correspondent = self.correspondent(to);
        let is_hot = correspondent.count_bytes(now, bytes) > volume_max;
        let way_back = correspondent.way_back(now).filter(|_| role == Some(Role::Answer));
        if let Some(next) = way_back.filter(|next| self.is_usable(now, *next)) {
            return next;
        }
        let next = match self.correspondent(to).way(now) {
            Way::BetterRelay if !is_hot => self.relays(now, to)[0],
            Way::RelayOtherThan(tried) if !is_hot => {
                self.relays(now, to).into_iter().flatten().find(|relay| *relay != tried)
            }
            _ => None,
        };
        let next = next.unwrap_or(to);
        if role == Some(Role::Question) {
            self.correspondent(to).await_answer(now, next);
        }
        next
    }

    fn is_usable(&self, now: Moment, node: NodeId) -> bool {
        self.grid.has(node) && self.links.get(&node).is_none_or(|link| link.delay(now).is_some())
    }

    /// The two relays to a node, the better one first. A relay that is unusable is `None`.
    fn relays(&mut self, now: Moment, to: NodeId) -> [Option<NodeId>; 2] {
        let Some(relays) = self.grid.relays(self.me, to) else { return [None; 2] };
        // The first relay is checked even while it is avoided, or its recovery would never be noticed.
        self.check(now, relays[0]);
        let delays = relays.map(|relay| self.excess_delay(now, relay));
        let mut usable = [0, 1].map(|which| delays[which].map(|_| relays[which]));
        if delays[0].is_none() || is_second_better(delays) {
            self.check(now, relays[1]);
            usable.reverse();
        } else if self.grid.region(self.me) != self.grid.region(to)
            && self.link(relays[1]).round_trip().is_none()
        {
            // Otherwise a region with only one timed relay would take that relay as its norm, however
            // slow.
            self.check(now, relays[1]);
        }
        usable
    }

    /// How much slower the relay is than is usual for its region. Raw round trips cannot be compared:
    /// between regions, one relay is near and the other is far, although both routes are equally long.
    fn excess_delay(&mut self, now: Moment, relay: NodeId) -> Option<Duration> {
        Some(self.link(relay).delay(now)?.saturating_sub(self.usual_round_trip(relay)))
    }

    fn check(&mut self, now: Moment, relay: NodeId) {
        if self.link(relay).begin_check(now) {
            self.tell(now, relay, Item::Check(now));
        }
    }

    fn tell(&mut self, now: Moment, to: NodeId, item: Item) {
        let bytes = item.size_bytes();
        self.load(now, to, Relayed { from: self.me, to, may_wait: false, item }, bytes);
    }

    fn load(&mut self, now: Moment, next: NodeId, relayed: Relayed, bytes: usize) {
        let leave_by = if relayed.may_wait { now + self.settings.verdict_wait } else { now };
        let (due, load) = self.loads.entry(next).or_insert((leave_by, Vec::new()));
        *due = leave_by.min(*due);
        load.push(Waiting { relayed, bytes, since: now });
    }

    fn link(&mut self, relay: NodeId) -> &mut Link {
        self.links.entry(relay).or_default()
    }

    fn correspondent(&mut self, node: NodeId) -> &mut Correspondent {
        self.correspondents.entry(node).or_default()
    }
}
