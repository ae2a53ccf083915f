//! Tracks which node leads each place, as far as this node knows.
//!
//! The router's answer is only a guess. A message that goes to the wrong node is dropped there, and its
//! sender, which is a place or a client's request, eventually retries. The router's job is to make that
//! retry come sooner. It runs a *search*, in which it asks the place's replicas who leads. As soon as
//! it has a better guess, it reports the place as *rerouted*, and the senders retry at once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use waypoint_map::{ClusterMap, METADATA_GROUP, NodeId};
use waypoint_place::{Moment, PlaceId};

use super::Peers;
use crate::packet::Item;
use crate::timers::{Timers, backoff};

/// A place to which nothing has been sent for this long is not searched for. It is longer than the
/// pause between a place's retries, and is stretched by the same slowdown (`health/cpu.rs`).
const DEMAND_LASTS: Duration = Duration::from_secs(3);

/// From this slowdown on, a sender's next retry may be too far off to wait for. So a leader that is slow to
/// answer a search is taken to have missed what it was sent.
const RETRIES_RARE_FROM: u32 = 4;

/// Searches through relays are this many times less frequent, because asking three replicas takes
/// twelve packets. In an overloaded cluster every retry starts a search, and they would become most of
/// its work.
const RELAYED_SEARCH_FACTOR: u32 = 4;

/// After this many unanswered attempts in a search, the network route to the replicas is tested too.
const SEARCHES_BEFORE_SUSPICION: u32 = 3;

pub struct Router {
    search_interval: Duration,
    slowdown: u32,
    /// By [`slot`].
    routes: Vec<Route>,
    searches: Timers<PlaceId>,
    rerouted: BTreeSet<PlaceId>,
    /// When a place that each node leads has last sent anything here.
    heard_at: BTreeMap<NodeId, Moment>,
}

#[derive(Default)]
struct Route {
    leader: NodeId,
    /// Zero while the leader is merely the place's first replica.
    term: u64,
    /// `None` if nothing was ever sent.
    demand_ends_at: Option<Moment>,
    /// Whether something that was sent to this leader has probably not arrived.
    has_lost: bool,
    /// How often the replicas have been asked in this search, if there is one.
    search: Option<u32>,
    next_search_at: Moment,
}

impl Route {
    fn is_in_demand(&self, now: Moment) -> bool {
        self.demand_ends_at.is_some_and(|end| now < end)
    }
}

/// The metadata group comes first, so that places can be added at the end.
fn slot(place: PlaceId) -> usize {
    place.0.wrapping_add(1) as usize
}

impl Router {
    pub fn new(search_interval: Duration) -> Router {
        let (routes, searches, rerouted, heard_at) = Default::default();
        Router { search_interval, slowdown: 1, routes, searches, rerouted, heard_at }
    }

    /// Adopts a new map. A known leader is kept if it is still one of its place's replicas.
    pub fn adopt(&mut self, map: &ClusterMap) {
        self.routes.resize_with(self.routes.len().max(map.places.len() + 1), Route::default);
        for place in map.place_ids().chain([METADATA_GROUP]) {
            let (route, replicas) = (&mut self.routes[slot(place)], map.replicas(place));
            if route.term == 0 || !replicas.contains(&route.leader) {
                (route.leader, route.term) = (replicas.first().copied().unwrap_or_default(), 0);
            }
        }
    }

    pub fn reroute(&mut self, place: PlaceId) {
        self.rerouted.insert(place);
    }

    /// Where to send something for a place that has replicas.
    pub fn route(&mut self, now: Moment, place: PlaceId, is_retry: bool) -> Option<NodeId> {
        let route = self.routes.get_mut(slot(place))?;
        route.demand_ends_at = Some(now + DEMAND_LASTS * self.slowdown);
        let leader = route.leader;
        if is_retry || route.has_lost {
            self.search(now, place);
        }
        Some(leader)
    }

    fn search(&mut self, now: Moment, place: PlaceId) {
        let route = &mut self.routes[slot(place)];
        if route.search.is_none() {
            route.search = Some(0);
            self.searches.set(place, now.max(route.next_search_at));
        }
    }

    /// Notes that the place, led by `from` in this term, has sent a message to a place on this node.
    pub fn hear(&mut self, now: Moment, from: NodeId, place: PlaceId, term: u64) {
        self.learn(from, place, from, term);
        self.heard_at.insert(from, now);
    }

    /// The nodes whose places have lately sent anything here.
    pub fn correspondents(&self, now: Moment) -> BTreeSet<NodeId> {
        let recent = self.heard_at.iter().filter(|(_, at)| now.since(**at) < DEMAND_LASTS);
        recent.map(|(node, _)| *node).collect()
    }

    /// `from` says that `leader` leads the place.
    pub fn learn(&mut self, from: NodeId, place: PlaceId, leader: NodeId, term: u64) {
        let Some(route) = self.routes.get_mut(slot(place)) else { return };
        let is_first_hand = from == leader;
        // A node's own claim to lead, even in an older term, beats a guess that is known not to work.
        if term < route.term && !(is_first_hand && route.has_lost) {
            return;
        }
        let is_new = leader != route.leader || (term != route.term && route.term != 0);
        (route.leader, route.term) = (leader, term);
        if is_new || (is_first_hand && route.has_lost) {
            route.has_lost = false;
            self.rerouted.extend(route.demand_ends_at.map(|_| place));
        }
        if is_first_hand && route.search.take().is_some() {
            self.searches.cancel(place);
        }
    }

    /// `from` has dropped something for the place. Call it before learning what `from` suggests.
    pub fn handle_redirect(&mut self, now: Moment, from: NodeId, place: PlaceId) {
        if let Some(route) = self.routes.get_mut(slot(place))
            && route.leader == from
        {
            route.has_lost = true;
            self.search(now, place);
        }
    }

    pub fn handle_unreachable(&mut self, now: Moment, node: NodeId) {
        for place in (0..self.routes.len() as u32).map(|slot| PlaceId(slot.wrapping_sub(1))) {
            if self.routes[slot(place)].is_in_demand(now) {
                self.handle_redirect(now, node, place);
            }
        }
    }

    /// Reroutes the places that the node leads, because a new path to it has been found.
    fn handle_new_path(&mut self, now: Moment, node: NodeId) {
        for (slot, route) in (0u32..).zip(&self.routes) {
            if route.leader == node && route.is_in_demand(now) {
                self.rerouted.insert(PlaceId(slot.wrapping_sub(1)));
            }
        }
    }

    /// Continues the searches that are due. A replica that knows no leader remembers who asked, and
    /// tells them when there is one. Asking again only makes up for lost messages, so it can back off.
    pub fn advance(&mut self, now: Moment, map: &ClusterMap, peers: &mut Peers) {
        self.slowdown = peers.slowdown().into();
        while let Some(node) = peers.pop_rerouted() {
            self.handle_new_path(now, node);
        }
        while let Some(place) = self.searches.pop_due(now) {
            let route = &mut self.routes[slot(place)];
            let Some(tries) = route.search.take().filter(|_| route.is_in_demand(now)) else {
                continue;
            };
            route.search = Some(tries + 1);
            route.has_lost |= tries > 0 && self.slowdown >= RETRIES_RARE_FROM;
            let factor = if peers.is_relayed(route.leader) { RELAYED_SEARCH_FACTOR } else { 1 };
            let interval = self.search_interval * self.slowdown;
            route.next_search_at = now + interval * factor;
            let pause = backoff(self.search_interval, tries / 4).max(interval * factor);
            self.searches.set(place, now + pause);
            for &node in map.replicas(place) {
                peers.send(node, Item::WhoLeads(place));
                if tries >= SEARCHES_BEFORE_SUSPICION {
                    peers.suspect(node);
                }
            }
        }
    }

    /// Shortens the pauses that were chosen while the node was short of CPU.
    pub fn handle_sped_up(&mut self, now: Moment) {
        self.routes.iter_mut().for_each(|route| route.next_search_at = now);
        self.searches.limit(now + self.search_interval);
    }

    /// They come in ascending order.
    pub fn pop_rerouted(&mut self) -> Option<PlaceId> {
        self.rerouted.pop_first()
    }

    pub fn next_deadline(&self, now: Moment) -> Option<Moment> {
        if self.rerouted.is_empty() { self.searches.next_deadline() } else { Some(now) }
    }
}
