//! Real balancers and health trackers, on a model of four machines that run a night flat out.
//!
//! The machine that is nearest its limit sets the cluster's rate. Agents queue there, and its commits take much longer
//! than the others'. Each place's work and each machine's CPU vary at random from round to round.

use waypoint_place::PlaceId;

use super::*;
use crate::health::Health;
use crate::random::Random;

const NODES: usize = 4;
const PLACES: usize = 600;
const CORES: u16 = 8;
const HUB_SHARE: f64 = 0.15;
/// The load that fills a usual machine's cores.
const FULL: f64 = 3e6;
const ROUNDS_PER_SECOND: u32 = 4;

struct Machine {
    balancer: Balancer,
    health: Health,
    is_up: bool,
    /// The loads that fill its cores, and its link.
    cpu_limit: f64,
    link_limit: f64,
    sync: Duration,
}

impl Machine {
    fn new() -> Machine {
        Machine {
            balancer: Balancer::new(CORES),
            health: Health::default(),
            is_up: true,
            cpu_limit: FULL,
            link_limit: 2.0 * FULL,
            sync: Duration::from_millis(5),
        }
    }

    fn limit(&self) -> f64 {
        self.cpu_limit.min(self.link_limit)
    }
}

struct Place {
    share: f64,
    leader: usize,
    led_for: Duration,
    meter: Meter,
}

struct Cluster {
    machines: [Machine; NODES],
    places: Vec<Place>,
    random: Random,
    rounds: u32,
}

#[derive(Debug, Default)]
struct Outcome {
    /// The mean rate, as a share of what a perfect division would allow.
    efficiency: f64,
    moves: usize,
    moves_of_hub: usize,
}

fn replicas(place: usize) -> [usize; 3] {
    [0, 1, 2].map(|slot| (place + slot) % NODES)
}

impl Cluster {
    fn new() -> Cluster {
        let zipf = |place: usize| (1.0 + place as f64).powf(-0.8);
        let others = (1..PLACES).map(zipf).sum::<f64>() / (1.0 - HUB_SHARE);
        let places = (0..PLACES).map(|it| Place {
            share: if it == 0 { HUB_SHARE } else { zipf(it) / others },
            leader: replicas(it)[0],
            led_for: STAY_MAX,
            meter: Meter::default(),
        });
        let (machines, random) = (std::array::from_fn(|_| Machine::new()), Random::new([0; 32]));
        Cluster { machines, places: places.collect(), random, rounds: 0 }
    }

    fn share_of(&self, node: usize) -> f64 {
        self.places.iter().filter(|it| it.leader == node).map(|it| it.share).sum()
    }

    /// A factor from 0.75 to 1.25.
    fn noise(&mut self) -> f64 {
        0.75 + f64::from(self.random.bytes::<1>()[0]) / 510.0
    }

    fn hand_over(&mut self, place: usize, leader: usize) {
        let (share, meter) = (self.places[place].share, Meter::default());
        self.places[place] = Place { share, leader, led_for: Duration::ZERO, meter };
    }

    fn kill(&mut self, node: usize) {
        self.machines[node].is_up = false;
        for place in 0..PLACES {
            if self.places[place].leader == node {
                self.hand_over(place, *replicas(place).iter().find(|it| **it != node).unwrap());
            }
        }
    }

    fn run(&mut self, seconds: u32) -> Outcome {
        let (mut outcome, rounds) = (Outcome::default(), seconds * ROUNDS_PER_SECOND);
        let up: Vec<usize> = (0..NODES).filter(|it| self.machines[*it].is_up).collect();
        let best: f64 = up.iter().map(|it| self.machines[*it].limit()).sum();
        for _ in 0..rounds {
            self.rounds += 1;
            let limits = up.iter().map(|it| self.machines[*it].limit() / self.share_of(*it).abs());
            let rate = limits.fold(best, f64::min);
            outcome.efficiency += rate / best / f64::from(rounds);
            let report =
                |it: &usize| (NodeId(*it as u32), self.machines[*it].balancer.load_report());
            let reports: BTreeMap<_, _> = up.iter().map(report).collect();
            let moves: Vec<_> =
                up.iter().flat_map(|it| self.end_round(*it, rate, reports.clone())).collect();
            for (group, node) in moves {
                self.hand_over(group.place().0 as usize, node.0 as usize);
                outcome.moves += 1;
                outcome.moves_of_hub += usize::from(group.place() == PlaceId(0));
            }
        }
        outcome
    }

    fn end_round(
        &mut self,
        node: usize,
        rate: f64,
        mut reports: BTreeMap<NodeId, LoadReport>,
    ) -> Vec<(GroupId, NodeId)> {
        reports.remove(&NodeId(node as u32));
        let (load, surge, mut leads) = (rate * self.share_of(node), self.noise(), Vec::new());
        for number in 0..PLACES {
            if self.places[number].leader != node {
                continue;
            }
            let (noise, place) = (self.noise(), &mut self.places[number]);
            let cost = (rate * place.share * surge * noise * ROUND.as_secs_f64()) as u64;
            place.meter.add(cost);
            place.led_for += ROUND;
            self.machines[node].balancer.meter.add(cost);
            let replicas = replicas(number).map(|it| NodeId(it as u32));
            leads.push(Lead {
                group: PlaceId(number as u32).into(),
                load: place.meter.end_round(ROUND),
                away_for: (replicas[0].0 as usize != node).then_some(place.led_for),
                agents: 0,
                transferees: replicas.into_iter().filter(|it| reports.contains_key(it)).collect(),
                preferred_leader: replicas[0],
                is_tied: false,
            });
        }
        leads.retain(|it| self.places[it.group.place().0 as usize].led_for >= LED_FOR_MIN);

        let (noise, machine) = (self.noise(), &mut self.machines[node]);
        let available_cores = f64::from(CORES);
        let used_cores = available_cores * 0.8 * noise * load / machine.cpu_limit;
        machine.balancer.note_cpu_use(CpuUse { length: ROUND, used_cores, available_cores });
        let queueing = 1.0 / (1.05 - load / machine.limit());
        for _ in &leads {
            machine.health.note_commit(machine.sync + Duration::from_millis(3).mul_f64(queueing));
        }
        let (now, settings) = (Moment(0) + ROUND * self.rounds, Settings::default());
        let agents = 50.0 * queueing + load * machine.sync.as_secs_f64() / 300.0;
        machine.balancer.end_round(now, agents as usize);
        let evidence = machine.balancer.evidence(&reports, &settings);
        machine.balancer.health = machine.health.end_round(evidence);
        machine.balancer.plan(leads, reports, &settings)
    }
}

#[test]
fn like_machines_even_out_around_the_hub_and_then_move_few_places() {
    let mut cluster = Cluster::new();
    assert_eq!(cluster.run(10).moves_of_hub, 0);
    let outcome = cluster.run(300);
    assert!(outcome.efficiency > 0.9 && outcome.moves < PLACES / 4, "{outcome:?}");
    assert_eq!(outcome.moves_of_hub, 0);
}

#[test]
fn a_machine_with_slow_cores_or_a_slow_link_gets_what_it_can_carry() {
    for (cpu_limit, link_limit) in [(FULL / 3.0, FULL), (FULL, FULL / 3.0)] {
        let mut cluster = Cluster::new();
        cluster.machines[2] = Machine { cpu_limit, link_limit, ..Machine::new() };
        cluster.run(20);
        let outcome = cluster.run(300);
        assert!(outcome.efficiency > 0.9 && outcome.moves < PLACES / 2, "{outcome:?}");
        assert_eq!(outcome.moves_of_hub, 0);
    }
}

#[test]
fn the_hub_leaves_a_machine_with_slow_cores_once() {
    let mut cluster = Cluster::new();
    cluster.machines[0].cpu_limit = FULL / 3.0;
    assert_eq!(cluster.run(15).moves_of_hub, 1);
    let outcome = cluster.run(300);
    assert!(outcome.efficiency > 0.9 && outcome.moves_of_hub == 0, "{outcome:?}");
}

#[test]
fn machines_that_are_all_bound_by_their_links_leave_the_hub_where_it_is() {
    let mut cluster = Cluster::new();
    for (machine, share) in cluster.machines.iter_mut().zip([0.35, 0.5, 0.6, 0.45]) {
        machine.link_limit = share * FULL;
    }
    let outcome = cluster.run(300);
    assert!(outcome.efficiency > 0.85 && outcome.moves_of_hub == 0, "{outcome:?}");
}

#[test]
fn even_the_hub_leaves_a_very_slow_disk_and_places_return_once_that_is_mended() {
    let mut cluster = Cluster::new();
    cluster.run(10);
    cluster.machines[0].sync = Duration::from_millis(400);
    assert_eq!(cluster.run(20).moves_of_hub, 1);
    assert_eq!(cluster.run(120).moves_of_hub, 0);
    assert!(cluster.share_of(0) < 0.03);
    cluster.machines[0].sync = Machine::new().sync;
    cluster.run(240);
    assert!(cluster.run(10).efficiency > 0.9);
}

#[test]
fn the_load_is_even_within_seconds_of_a_killed_nodes_return_and_the_hub_stays() {
    for node in 0..NODES {
        let mut cluster = Cluster::new();
        cluster.run(70);
        cluster.kill(node);
        cluster.run(8);
        cluster.machines[node] = Machine::new();
        assert_eq!(cluster.run(8).moves_of_hub, 0);
        for seconds in [5, 160] {
            let outcome = cluster.run(seconds);
            assert!(outcome.efficiency > 0.9 && outcome.moves_of_hub == 0, "{outcome:?}");
        }
    }
}
