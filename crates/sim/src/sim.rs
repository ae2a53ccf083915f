//! What a client or a fault holds: the world, and ways to wait for it.

use std::cell::{RefCell, RefMut};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use waypoint_node::{NodeId, Request, Response};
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
/// From here on, every third seed also has disks that fill up.
const FULL_DISK_SEEDS_FROM: u64 = 9_000_000;

/// The seeds of this block keep the default settings, for which recovery has a time limit.
const TIMED_SEEDS: std::ops::Range<u64> = 19_000_000..20_000_000;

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
        let later = crate::workloads::LATER.iter().filter(|(seeds, _)| seeds.contains(&seed));
        scenario.workloads.extend(later.map(|(_, workload)| workload));
        if TIMED_SEEDS.contains(&seed) {
            scenario.keep_default_settings();
        } else if (seed / SEEDS_PER_MOOD) % 2 == 1 {
            scenario.whip_into_frenzy();
        }
        if RETIRING_SEEDS.contains(&seed) {
            scenario.add_retirements(&mut random);
        }
        if seed >= FULL_DISK_SEEDS_FROM && seed.is_multiple_of(3) {
            scenario.faults.extend(crate::faults::FULL_DISKS.repeat(2));
        }
        let world = World::new(&scenario, random.fork(), detail);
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

    pub fn nodes(&self) -> Vec<NodeId> {
        self.scenario.map.node_ids().collect()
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
