//! Latency measurements, mostly over a wide-area network. Each depot is led by a different node.
//! Test agents called *couriers* hop between the depots, and are launched at a steady rate whether
//! or not the earlier ones have finished.
//!
//! Seeded runs check correctness, and these runs measure time. So the clocks are exact, distances
//! are fixed, and there is at most one fault. Computation takes no time here, so the results show
//! only the waiting that the protocols themselves cause.

use std::cell::RefCell;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{Either, select, try_join, try_join_all};
use serde_json::json;
use waypoint_node::{ClusterMap, Lane, NodeId, Request, Response, Settings};
use waypoint_place::{Command, LaunchKey, Limits, NewLaunch, PlaceId, Reply, Terms};

use crate::Detail;
use crate::check::Checked;
use crate::programs::{self, Release, source};
use crate::random::Random;
use crate::scenario::{Pace, ROOMY, Scenario, node_entry, regional_entry};
use crate::sim::Sim;
use crate::world::Stop;

pub const NEAR_ROUND_TRIP: Duration = Duration::from_millis(20);
pub const FAR_ROUND_TRIP: Duration = Duration::from_millis(70);
/// The mean time of a sync. Each takes between an eighth of [`PACE`]'s time and all of it.
pub const SYNC: Duration = Duration::from_micros(1125);
const PACE: Pace = Pace { packet_us: 200, sync_us: 2000, job_us: 1000, turn_us: 100 };
/// The depot that is slow, or one of the region that is cut off.
const VICTIM: NodeId = NodeId(1);
/// The time allowed for leaders to be elected, and for the last couriers to finish.
const MARGIN: Duration = Duration::from_secs(4);
/// The exponent of the Zipf distribution of the depots' popularity.
const SKEW: f64 = 0.8;

#[derive(Clone, Copy, Debug)]
pub struct Layout {
    pub nodes: u32,
    /// Whether the nodes are in three regions. Otherwise they are in one room, with no delay for
    /// distance.
    pub is_wide: bool,
    /// Whether the first depots are far busier than the last.
    pub is_skewed: bool,
}

impl Layout {
    /// A cluster that is too small to use relays.
    pub const DOZEN: Layout = Layout { nodes: 12, is_wide: true, is_skewed: false };

    fn map(self) -> ClusterMap {
        let entry = |number| match self.is_wide {
            true => regional_entry(number, number, number % 3),
            false => node_entry(number),
        };
        ClusterMap::new((0..self.nodes).map(entry).collect(), self.nodes, ROOMY).with_registries()
    }

    fn draw_stop_after(self, stop: u32, random: &mut Random) -> u32 {
        if !self.is_skewed {
            return (stop + 1 + random.below(self.nodes as usize - 1) as u32) % self.nodes;
        }
        // Inverse transform sampling of the Zipf distribution, integrated from half a rank before
        // the first to half a rank after the last.
        let integral = |rank: f64| rank.powf(1.0 - SKEW);
        let (low, high) = (integral(0.5), integral(f64::from(self.nodes) + 0.5));
        let share = random.below(1 << 30) as f64 / f64::from(1 << 30);
        let next = ((low + share * (high - low)).powf(1.0 / (1.0 - SKEW)) - 0.5) as u32;
        if next == stop { self.draw_stop_after(stop, random) } else { next }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trouble {
    None,
    RegionCutOff,
    /// This delay is added to each of one node's syncs.
    SlowDisk(Duration),
    /// This delay is added to everything that one node sends.
    SlowLink(Duration),
    /// One node's process dies, and its peers' connections break.
    Kill,
    /// One node falls silent. To the others, a freeze is the same.
    PowerLoss,
    /// This many nodes, far apart, each lose all their peers except the other replicas of their own
    /// place. A mute node cannot send to those peers, and a deaf one cannot receive from them.
    HalfCutOff {
        nodes: u32,
        is_mute: bool,
        is_deaf: bool,
    },
    /// Nothing passes between the busiest node and one other.
    BrokenPair(NodeId),
}

impl Trouble {
    fn stop(self) -> Option<Stop> {
        match self {
            Trouble::Kill => Some(Stop::Killed),
            Trouble::PowerLoss => Some(Stop::PowerLost),
            _ => None,
        }
    }

    fn is_partial(self) -> bool {
        matches!(self, Trouble::HalfCutOff { .. } | Trouble::BrokenPair(_))
    }

    /// The links that this fault cuts, if it is one that leaves every place reachable.
    fn partial_cuts(self, map: &ClusterMap) -> Vec<(NodeId, NodeId)> {
        let is_parted = |victims: u32, victim: NodeId, peer: NodeId| {
            let step = map.nodes.len() as u32 / victims;
            victim.0 % step == VICTIM.0 && !map.replicas(PlaceId(victim.0)).contains(&peer)
        };
        match self {
            Trouble::HalfCutOff { nodes, is_mute, is_deaf } => pairs(map)
                .filter(|&(from, to)| {
                    (is_mute && is_parted(nodes, from, to))
                        || (is_deaf && is_parted(nodes, to, from))
                })
                .collect(),
            Trouble::BrokenPair(other) => vec![(NodeId(0), other), (other, NodeId(0))],
            _ => Vec::new(),
        }
    }
}

#[derive(Clone, Debug)]
pub struct Trial {
    pub seed: u64,
    pub settings: Settings,
    pub trouble: Trouble,
    pub launches_per_second: u32,
    pub hops: usize,
    pub cargo_bytes: usize,
    /// How long launches continue. The fault begins with the launches, and the first half of them
    /// is not measured. There are two exceptions: a node that stops does so just after the first
    /// half, and a partial cut is measured from the start.
    pub length: Duration,
}

/// The latencies of the couriers whose registrars and stops all avoid the fault. Each list is
/// sorted.
#[derive(Debug, Default)]
pub struct Timings {
    pub near_hops: Vec<Duration>,
    pub far_hops: Vec<Duration>,
    /// From a launch to its first step.
    pub starts: Vec<Duration>,
    /// From a courier's last step until its client has the outcome.
    pub endings: Vec<Duration>,
    /// The longest that any client waited, from its launch to its outcome.
    pub longest_whole: Duration,
    pub unfinished: usize,
    /// If a node stops, couriers that visit its place are measured too. Their hops to and from that
    /// place are listed only here.
    pub victim_hops: Vec<Duration>,
}

struct Courier {
    key: LaunchKey,
    registrar: PlaceId,
    /// The courier's route. It starts at the first of these places.
    stops: Vec<PlaceId>,
    due: Duration,
    is_measured: bool,
    /// Its hops to and from this place are counted apart.
    troubled_stop: Option<PlaceId>,
}

impl Trial {
    pub fn run(&self) -> Result<Timings, String> {
        self.run_on(Layout::DOZEN)
    }

    pub fn run_on(&self, layout: Layout) -> Result<Timings, String> {
        let mut random = Random::new(self.seed);
        let map = Arc::new(layout.map());
        let couriers = self.draw_couriers(layout, &map, &mut random);
        let settings = self.settings.clone();
        let scenario = Scenario { map, settings, pace: PACE, ..Scenario::draw(&mut random) };
        let sim = Sim::of(scenario, random, Detail::Nothing);
        // The checks after each turn read every place, which is too slow for a large cluster.
        sim.world().is_observed = layout.nodes <= Layout::DOZEN.nodes;
        if layout.is_wide {
            set_distances(&sim);
        }
        let unfinished = couriers.iter().filter(|courier| courier.is_measured).count();
        let timings = RefCell::new(Timings { unfinished, ..Timings::default() });
        sim.drive(self.tell(&sim, &couriers, &timings))?;
        let mut timings = timings.into_inner();
        let Timings { near_hops, far_hops, starts, endings, victim_hops, .. } = &mut timings;
        for times in [near_hops, far_hops, starts, endings, victim_hops] {
            times.sort();
        }
        Ok(timings)
    }

    fn draw_couriers(&self, layout: Layout, map: &ClusterMap, random: &mut Random) -> Vec<Courier> {
        let (count, directory) =
            (self.launches_per_second * self.length.as_secs() as u32, map.directory());
        let is_troubled = |place: &PlaceId| match self.trouble {
            Trouble::None | Trouble::HalfCutOff { .. } | Trouble::BrokenPair(_) => false,
            Trouble::RegionCutOff => map.region_of_place(*place) == map.region_of_node(VICTIM),
            _ => map.replicas(*place)[0] == VICTIM,
        };
        let draw = |number: u32| {
            let key = LaunchKey { batch: "couriers".into(), id: number.to_string().into() };
            let mut stop = random.below(layout.nodes as usize) as u32;
            let next = |_| {
                stop = layout.draw_stop_after(stop, random);
                PlaceId(stop)
            };
            let (registrar, stops): (_, Vec<_>) =
                (directory.registrar_of(&key), (0..=self.hops).map(next).collect());
            let is_unaffected = self.trouble.stop().is_some() || !stops.iter().any(is_troubled);
            let is_measured = (number >= count / 2 || self.trouble.is_partial())
                && is_unaffected
                && (self.trouble == Trouble::RegionCutOff || !is_troubled(&registrar));
            let troubled_stop = stops.iter().copied().find(is_troubled);
            let due = MARGIN + self.length * number / count;
            Courier { key, registrar, stops, due, is_measured, troubled_stop }
        };
        (0..count).map(draw).collect()
    }

    async fn tell(&self, sim: &Sim, couriers: &[Courier], timings: &RefCell<Timings>) -> Checked {
        let code = programs::release(source!("courier"), 0);
        sim.world().hosts.iter_mut().for_each(|host| host.clock.make_true());
        sim.nodes().into_iter().try_for_each(|node| sim.world().start(node))?;
        let modules: Vec<_> = code.modules.iter().map(|module| module.bytes().clone()).collect();
        for node in sim.nodes() {
            let (manifest, modules) = (code.manifest.clone(), modules.clone());
            sim.ask(node, Request::PutProgram { manifest, modules }, MARGIN).await;
        }
        sim.sleep(MARGIN.saturating_sub(sim.now())).await;
        self.make_trouble(sim);
        let all = try_join_all(couriers.iter().map(|it| self.send(sim, &code, it, timings)));
        let all = try_join(all, self.stop_victim(sim));
        match select(pin!(all), pin!(sim.sleep(self.length + MARGIN))).await {
            Either::Left((sent, _)) => sent.map(drop),
            Either::Right(_) => Ok(()),
        }
    }

    async fn stop_victim(&self, sim: &Sim) -> Checked {
        let Some(how) = self.trouble.stop() else { return Ok(()) };
        sim.sleep(self.length * 9 / 16).await;
        sim.world().stop(VICTIM, how)
    }

    fn make_trouble(&self, sim: &Sim) {
        let (map, mut world) = (sim.map(), sim.world());
        let is_inside = |node| map.region_of_node(node) == map.region_of_node(VICTIM);
        match self.trouble {
            Trouble::None | Trouble::Kill | Trouble::PowerLoss => {}
            Trouble::RegionCutOff => {
                let across = pairs(&map).filter(|(from, to)| is_inside(*from) != is_inside(*to));
                world.network.cuts.extend(across);
            }
            Trouble::HalfCutOff { .. } | Trouble::BrokenPair(_) => {
                for (from, to) in self.trouble.partial_cuts(&map) {
                    world.network.lasting_cuts.extend(Lane::ALL.map(|lane| (from, to, lane)));
                }
            }
            Trouble::SlowDisk(slowness) => world.host(VICTIM).disk.slowness = slowness,
            Trouble::SlowLink(delay) => {
                let links = world.network.distances.iter_mut();
                links.filter(|((from, _), _)| *from == VICTIM).for_each(|(_, time)| *time += delay);
            }
        }
    }

    /// Launches a courier and measures it. Requests go directly to a replica's node, as a real
    /// client's do.
    async fn send(
        &self,
        sim: &Sim,
        code: &Release,
        courier: &Courier,
        timings: &RefCell<Timings>,
    ) -> Checked {
        sim.sleep(courier.due.saturating_sub(sim.now())).await;
        let (map, launched_at) = (sim.map(), sim.world().wall_clock());
        let ask = async |place, command| {
            let request = Request::Command { place, command };
            let is_stopped = |node: &&NodeId| **node == VICTIM && self.trouble.stop().is_some();
            let is_cut_off = |node| {
                self.trouble == Trouble::RegionCutOff
                    && map.region_of_node(node) == map.region_of_node(VICTIM)
            };
            let node = map
                .replicas(place)
                .iter()
                .filter(|node| !(is_cut_off(**node) && map.spans_regions(place)))
                .find(|node| place == courier.registrar || !is_stopped(node));
            sim.ask(*node.expect("a place has several replicas"), request, self.length + MARGIN)
                .await
        };
        while ask(courier.registrar, self.launch(code, courier)).await
            != Some(Response::Reply(Reply::Done))
        {
            sim.sleep(NEAR_ROUND_TRIP).await;
        }
        if !courier.is_measured {
            return Ok(());
        }
        loop {
            let follow = Command::Follow { launch: courier.key.clone(), from: 0, notes_from: 0 };
            if let Some(Response::Reply(Reply::Progress { outcome: Some(outcome), .. })) =
                ask(courier.stops[0], follow).await
            {
                let result = outcome.result.as_ref().map_err(|report| format!("{report:?}"))?;
                let times: Vec<f64> = serde_json::from_str(result).map_err(|it| it.to_string())?;
                timings.borrow_mut().note(&map, courier, launched_at, &times);
                let last_step = Duration::from_secs_f64(times[times.len() - 1]);
                let ending = sim.world().wall_clock().saturating_sub(last_step);
                let mut timings = timings.borrow_mut();
                timings.endings.push(ending);
                timings.longest_whole = timings.longest_whole.max(sim.now() - courier.due);
                return Ok(());
            }
        }
    }

    fn launch(&self, code: &Release, courier: &Courier) -> Command {
        let (launch, program) = (courier.key.clone(), code.manifest.hash());
        let terms = Arc::new(Terms {
            launch,
            home: courier.stops[0],
            program,
            limits: Limits::default(),
            tables: None,
            tracing: Default::default(),
            on_failure: Default::default(),
            options: Vec::new(),
        });
        let stops: Vec<_> = courier.stops[1..].iter().map(|it| format!("depot-{}", it.0)).collect();
        let arguments = json!([stops, self.cargo_bytes]).to_string().into();
        Command::Launch(NewLaunch::new(terms, arguments))
    }
}

fn pairs(map: &ClusterMap) -> impl Iterator<Item = (NodeId, NodeId)> {
    map.node_ids().flat_map(|from| map.node_ids().map(move |to| (from, to)))
}

fn set_distances(sim: &Sim) {
    let (map, mut world) = (sim.map(), sim.world());
    for (from, to) in pairs(&map) {
        let is_near = map.region_of_node(from) == map.region_of_node(to);
        let round_trip = if is_near { NEAR_ROUND_TRIP } else { FAR_ROUND_TRIP };
        world.network.distances.insert((from, to), round_trip / 2);
    }
}

impl Timings {
    fn note(&mut self, map: &ClusterMap, courier: &Courier, launched_at: Duration, times: &[f64]) {
        let times: Vec<Duration> = times.iter().copied().map(Duration::from_secs_f64).collect();
        self.unfinished -= 1;
        self.starts.push(times[0].saturating_sub(launched_at));
        for (stops, times) in courier.stops.windows(2).zip(times.windows(2)) {
            let is_near = map.region_of_place(stops[0]) == map.region_of_place(stops[1]);
            let hops = match courier.troubled_stop {
                Some(stop) if stops.contains(&stop) => &mut self.victim_hops,
                _ if is_near => &mut self.near_hops,
                _ => &mut self.far_hops,
            };
            hops.push(times[1].saturating_sub(times[0]));
        }
    }
}
