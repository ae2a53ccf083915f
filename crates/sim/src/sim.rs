//! The handle through which client and fault scripts reach the simulated world, and wait for its
//! events.

use std::cell::{OnceCell, RefCell, RefMut};
use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures_util::future::{Either, select};
use waypoint_node::exclusion::Pact;
use waypoint_node::{ClusterMap, Membership, NodeId, Request, Response, Status};
use waypoint_place::PlaceId;

use crate::Detail;
use crate::check::Checked;
use crate::features::Features;
use crate::random::Random;
use crate::scenario::Scenario;
use crate::world::World;

pub struct Sim {
    pub scenario: Scenario,
    /// The cluster's first map, once the operator has named its founders.
    pub used_ticket: OnceCell<Arc<ClusterMap>>,
    world: RefCell<World>,
    random: RefCell<Random>,
}

struct Woken(AtomicBool);

impl Wake for Woken {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl Sim {
    pub fn new(features: Features, seed: u64, detail: Detail) -> Sim {
        let mut random = Random::new(seed);
        let scenario = features.draw_scenario(seed, &mut random);
        let sim = Sim::of(scenario, random, detail);
        sim.world().network.gags_verdicts = features.lost_verdicts;
        sim
    }

    pub fn of(scenario: Scenario, mut random: Random, detail: Detail) -> Sim {
        let world = World::new(&scenario, random.fork(), detail);
        Sim {
            scenario,
            used_ticket: OnceCell::new(),
            world: RefCell::new(world),
            random: RefCell::new(random),
        }
    }

    /// A simulation without the checks after each turn, which are slow because they read every
    /// place.
    pub fn unobserved(scenario: Scenario) -> Sim {
        let mut random = Random::new(0);
        let mut world = World::new(&scenario, random.fork(), Detail::Nothing);
        world.is_observed = false;
        Sim {
            scenario,
            used_ticket: OnceCell::new(),
            world: RefCell::new(world),
            random: RefCell::new(random),
        }
    }

    pub fn into_world(self) -> World {
        self.world.into_inner()
    }

    /// Runs the world until the script ends, or either finds a violation.
    pub fn drive(&self, script: impl Future<Output = Checked>) -> Checked {
        let woken = Arc::new(Woken(AtomicBool::new(true)));
        let waker = Waker::from(woken.clone());
        let mut script = pin!(async {
            match select(pin!(script), pin!(crate::clients::found(self))).await {
                Either::Left((end, _)) => end,
                Either::Right(((), script)) => script.await,
            }
        });
        loop {
            while woken.0.swap(false, Ordering::Relaxed) {
                if let Poll::Ready(end) = script.as_mut().poll(&mut Context::from_waker(&waker)) {
                    return end;
                }
            }
            self.world().take_next_event()?;
        }
    }

    /// Borrows the world. Never hold the borrow across an `await`.
    pub fn world(&self) -> RefMut<'_, World> {
        self.world.borrow_mut()
    }

    /// Each script draws from a stream of its own.
    pub fn random(&self) -> Random {
        self.random.borrow_mut().fork()
    }

    pub fn now(&self) -> Duration {
        self.world().now()
    }

    /// Whether the other replicas of the group vouch for each other, and so must do without the node.
    pub fn is_excluded(&self, group: PlaceId, node: NodeId) -> bool {
        let (map, world) = (self.map(), self.world());
        let vouches = |me: NodeId| {
            let stored = world.hosts[me.0 as usize].disk.durable.groups.get(&group.into());
            let pacts = BTreeSet::from_iter(Pact::of(&map.configuration(group), me, node));
            stored.is_some_and(|it| it.exclusion.pacts == pacts && it.exclusion.vouches)
        };
        map.members(group).filter(|it| *it != node).all(vouches)
    }

    /// The groups that wait for the node, which is dead for good, because of the known issue K2 or K2c. Every
    /// other member is up, but there is no quorum without one that has yet to recover, or has the node as its ally.
    pub fn groups_that_await(&self, dead: NodeId) -> Vec<PlaceId> {
        let map = self.map();
        let is_waiting = |group: &PlaceId| {
            let configuration = map.configuration(*group);
            let others = configuration.members().filter(|node| *node != dead);
            let others = others.filter(|node| map.membership(*node) != Membership::Removed);
            let statuses: Option<Vec<Status>> =
                others.map(|node| self.world().host(node).status()).collect();
            let Some(statuses) = statuses else { return false };
            let is_free =
                |node| statuses.iter().any(|it| it.node == node && !it.unsettled.contains(group));
            statuses.iter().any(|it| it.unsettled.contains(group))
                && !configuration.is_quorum(is_free)
                && !self.is_excluded(*group, dead)
        };
        let is_dead = self.world().host(dead).is_written_off;
        map.groups_at(dead).filter(|group| is_dead && is_waiting(group)).collect()
    }

    pub fn is_stormy(&self) -> bool {
        self.now() < self.scenario.storm
    }

    /// Whether faults may have destroyed the last copy of something before it could be salvaged.
    /// Whatever was committed is on two disks, so one spoiled disk is no excuse.
    pub fn has_lost_remains(&self) -> bool {
        let hosts = &self.world().hosts;
        hosts.iter().any(|host| host.disk.has_lost_remains)
            && hosts.iter().filter(|host| host.disk.was_spoiled).count() > 1
    }

    /// The newest map that any node has had.
    pub fn map(&self) -> Arc<ClusterMap> {
        self.world().newest_map.clone()
    }

    /// The nodes that have been set up, and not removed.
    pub fn nodes(&self) -> Vec<NodeId> {
        let world = self.world();
        let is_in_use = |node: &NodeId| {
            let host = &world.hosts[node.0 as usize];
            let is_removed = world.newest_map.membership(*node) == Membership::Removed;
            host.first_map.is_some() && !host.is_written_off && !is_removed
        };
        world.newest_map.node_ids().filter(is_in_use).collect()
    }

    pub fn is_added(&self, place: PlaceId) -> bool {
        self.scenario.map.standing(place).is_none()
    }

    /// Whether any nodes' disks may be given up, because no disk is bad and no group is still growing.
    pub fn may_lose_a_disk(&self) -> bool {
        self.has_three_copies() && self.world().hosts.iter().all(|host| !host.disk.is_bad)
    }

    /// Whether this node's disk would be the only bad one of each of its groups. An old disk can bring back
    /// any replica that its node has had, so the groups of earlier maps count too.
    pub fn may_spoil_disk(&self, node: NodeId) -> bool {
        let has_three_copies = self.has_three_copies();
        let world = self.world();
        let is_bad = |it: &NodeId| world.hosts[it.0 as usize].disk.is_bad;
        let maps = world.maps.values().chain([&self.scenario.map]);
        let mut neighbours = maps.flat_map(|map| map.neighbours_of(node));
        // Two nodes are given up together only so that the metadata group is founded again.
        let given_up = world.hosts.iter().filter(|host| host.is_written_off && host.disk.is_bad);
        has_three_copies
            && !is_bad(&node)
            && !neighbours.any(|it| is_bad(&it))
            && given_up.count() < 2
    }

    fn has_three_copies(&self) -> bool {
        let map = self.map();
        map.groups().all(|place| map.replicas(place).len() == 3)
            && map.arrivals().all(|(_, arrival)| arrival.from.is_some())
    }

    /// The initial places that last to the end of the run.
    pub fn places(&self) -> Vec<PlaceId> {
        let mut places = self.places_and_registries();
        places.retain(|place| !self.scenario.map.spans_regions(*place));
        places
    }

    pub fn places_and_registries(&self) -> Vec<PlaceId> {
        self.scenario
            .map
            .place_ids()
            .filter(|place| !self.scenario.retiring.contains(place))
            .collect()
    }

    pub fn open_places(&self) -> Vec<PlaceId> {
        self.places().into_iter().filter(|place| Some(*place) != self.scenario.closed).collect()
    }

    pub async fn sleep(&self, duration: Duration) {
        let alarm = self.world().set_alarm(duration);
        alarm.await.expect("the world outlives its scripts");
    }

    /// Gives up on the script if it takes longer than the limit.
    pub async fn at_most<T>(&self, limit: Duration, script: impl Future<Output = T>) -> Option<T> {
        match select(pin!(script), pin!(self.sleep(limit))).await {
            Either::Left((output, _)) => Some(output),
            Either::Right(_) => None,
        }
    }

    /// `None` if the node is down, or does not respond in time.
    pub async fn ask(&self, node: NodeId, request: Request, timeout: Duration) -> Option<Response> {
        let response = self.world().send_request(node, request, timeout);
        response.await.ok()
    }

    pub fn reach(&self, path: &'static str) {
        self.world().log.count(path, 1);
    }

    pub fn tell(&self, line: std::fmt::Arguments<'_>) {
        self.world().log.note(Detail::Story, line);
    }
}
