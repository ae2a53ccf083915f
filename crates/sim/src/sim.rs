//! What a client or a fault holds: the world, and ways to wait for it.

use std::cell::{RefCell, RefMut};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use waypoint_node::{ClusterMap, Membership, NodeId, Request, Response};
use waypoint_place::PlaceId;

use crate::Detail;
use crate::check::Checked;
use crate::random::Random;
use crate::scenario::Scenario;
use crate::world::World;

/// Blocks of this many seeds are by turns ordinary and frenzied.
const SEEDS_PER_MOOD: u64 = 1000;

/// Places retire in the seeds of this block.
const RETIRING_SEEDS: std::ops::Range<u64> = 2_000_000..3_000_000;
/// Nodes come and go in the seeds of this block. In some, places retire or disks fill up as well.
const MEMBER_SEEDS: std::ops::Range<u64> = 5_000_000..6_000_000;
/// In this half of it, the nodes have regions.
const REGIONAL_SEEDS: std::ops::Range<u64> = 5_500_000..6_000_000;
/// From here on, every third seed also has disks that fill up.
const FULL_DISK_SEEDS_FROM: u64 = 9_000_000;
/// Places are lost in the seeds of this block.
const LOSING_SEEDS: std::ops::Range<u64> = 7_000_000..8_000_000;
/// In this half of it, a place that is about to be lost may withhold verdicts rather than letters.
const VERDICTLESS_SEEDS: std::ops::Range<u64> = 7_500_000..8_000_000;

/// The seeds of this block keep the default settings, for which recovery has a time limit.
const TIMED_SEEDS: std::ops::Range<u64> = 19_000_000..20_000_000;
/// These relay, as a large cluster does by default.
const TIMED_RELAYING_SEEDS: std::ops::Range<u64> = 19_700_000..20_000_000;

/// Some links fail for good in the seeds of this block. In the last fifth it is with the default
/// settings and their time limit, and half of those relay.
const LASTING_CUT_SEEDS: std::ops::Range<u64> = 21_000_000..21_050_000;
const TIMED_LASTING_CUT_SEEDS: std::ops::Range<u64> = 21_040_000..21_050_000;

/// Nodes are also stopped on purpose in this part of every hundred thousand seeds, whatever the block.
const STOPPING_SEEDS: std::ops::Range<u64> = 50_000..60_000;
/// Likewise, in this part the places are looked at and launches are traced.
const WATCHED_SEEDS: std::ops::Range<u64> = 80_000..90_000;

pub struct Sim {
    pub scenario: Scenario,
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
    pub fn new(seed: u64, detail: Detail) -> Sim {
        let mut random = Random::new(seed);
        let mut scenario = Scenario::draw(&mut random);
        scenario.vary_later_settings(&mut Random::new(!seed));
        scenario.vary_relaying(&mut Random::new(!seed.rotate_left(32)));
        let later = crate::workloads::LATER.iter().filter(|(seeds, _)| seeds.contains(&seed));
        scenario.workloads.extend(later.map(|(_, workload)| workload));
        if TIMED_SEEDS.contains(&seed) || TIMED_LASTING_CUT_SEEDS.contains(&seed) {
            scenario.keep_default_settings();
            let is_cut_and_relaying = LASTING_CUT_SEEDS.contains(&seed) && seed % 2 == 1;
            if TIMED_RELAYING_SEEDS.contains(&seed) || is_cut_and_relaying {
                scenario.settings = crate::scenario::default_settings_with_relays();
            }
        } else if (seed / SEEDS_PER_MOOD) % 2 == 1 {
            scenario.whip_into_frenzy();
        }
        if RETIRING_SEEDS.contains(&seed) {
            scenario.add_retirements(&mut random);
        }
        if seed >= FULL_DISK_SEEDS_FROM && seed.is_multiple_of(3) {
            scenario.faults.extend(crate::faults::FULL_DISKS.repeat(2));
        }
        if REGIONAL_SEEDS.contains(&seed) {
            scenario.divide_into_regions(&mut Random::new(!seed).fork());
        }
        if MEMBER_SEEDS.contains(&seed) {
            scenario.member_changes = random.number(2..=8);
            match seed % 8 {
                0 => scenario.add_retirements(&mut random),
                1 => scenario.faults.extend(crate::faults::FULL_DISKS),
                _ => {}
            }
        }
        if LOSING_SEEDS.contains(&seed) {
            scenario.add_losses(&mut random);
        }
        if LASTING_CUT_SEEDS.contains(&seed) {
            scenario.add_lasting_cuts(&mut random);
        }
        if STOPPING_SEEDS.contains(&(seed % 100_000)) {
            scenario.planned_stops_seed = Some(!seed.rotate_left(16));
        }
        scenario.is_watched = WATCHED_SEEDS.contains(&(seed % 100_000));
        if scenario.is_watched {
            scenario.workloads.push(crate::workloads::lent(scenario.has_losses));
        }
        let sim = Sim::of(scenario, random, detail);
        sim.world().network.gags_verdicts = VERDICTLESS_SEEDS.contains(&seed);
        sim
    }

    pub fn of(scenario: Scenario, mut random: Random, detail: Detail) -> Sim {
        let world = World::new(&scenario, random.fork(), detail);
        Sim { scenario, world: RefCell::new(world), random: RefCell::new(random) }
    }

    /// Without the checks after each turn, which look at every place.
    pub fn unobserved(scenario: Scenario) -> Sim {
        let mut random = Random::new(0);
        let mut world = World::new(&scenario, random.fork(), Detail::Nothing);
        world.is_observed = false;
        Sim { scenario, world: RefCell::new(world), random: RefCell::new(random) }
    }

    pub fn into_world(self) -> World {
        self.world.into_inner()
    }

    /// Runs the world until the script ends, or either finds a violation.
    pub fn drive(&self, script: impl Future<Output = Checked>) -> Checked {
        let woken = Arc::new(Woken(AtomicBool::new(true)));
        let waker = Waker::from(woken.clone());
        let mut script = pin!(script);
        loop {
            while woken.0.swap(false, Ordering::Relaxed) {
                if let Poll::Ready(end) = script.as_mut().poll(&mut Context::from_waker(&waker)) {
                    return end;
                }
            }
            self.world().take_next_event()?;
        }
    }

    /// Never hold it across an `await`.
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

    pub fn is_stormy(&self) -> bool {
        self.now() < self.scenario.storm
    }

    /// The newest that any node has had.
    pub fn map(&self) -> Arc<ClusterMap> {
        self.world().newest_map.clone()
    }

    /// Those that have been set up, and not removed.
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

    /// While seats move, any two disks may come to share a place, so only one may be bad at a time.
    pub fn may_lose_a_disk(&self) -> bool {
        let map = self.map();
        map.groups().all(|place| map.replicas(place).len() == 3)
            && map.arrivals().all(|(_, arrival)| arrival.from.is_some())
            && self.world().hosts.iter().all(|host| !host.disk.is_bad)
    }

    /// Those that last to the end of the run.
    pub fn places(&self) -> Vec<PlaceId> {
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

    /// `None` if the node is down, or does not respond in time.
    pub async fn ask(
        &self,
        node: NodeId,
        request: Request,
        patience: Duration,
    ) -> Option<Response> {
        let response = self.world().send_request(node, request, patience);
        response.await.ok()
    }

    pub fn reach(&self, path: &'static str) {
        self.world().log.count(path, 1);
    }

    pub fn tell(&self, line: std::fmt::Arguments<'_>) {
        self.world().log.note(Detail::Story, line);
    }
}
