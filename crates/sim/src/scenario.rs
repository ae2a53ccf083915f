//! The parameters of a run, which are drawn from its seed before it begins.
//!
//! Each seed leaves out about half of the faults and of the workloads (swarm testing). A run that
//! included everything would spend its time on the commonest situations, and never explore one in
//! depth.

use std::sync::Arc;
use std::time::Duration;

use waypoint_node::{ClusterMap, Membership, NodeEntry, NodeId, Settings};
use waypoint_place::PlaceId;

use crate::faults::{self, Fault};
use crate::random::Random;
use crate::workloads::{self, Workload};

/// A capacity that no run fills.
pub const ROOMY: u64 = 10_000;
const MANY_PLACES: u32 = 200;

/// How many times faster things happen in a *frenzy*. See `whip_into_frenzy`.
const FRENZY_HASTE: u32 = 10;

pub struct Scenario {
    pub map: Arc<ClusterMap>,
    pub place_names: Vec<String>,
    /// A place whose capacity is set to 0 permanently, before anything is launched. It is always
    /// the last.
    pub closed: Option<PlaceId>,
    /// The places that retire or are lost during the run. They are the last in the map.
    pub retiring: Vec<PlaceId>,
    /// How many times a node is added or removed, or a place added.
    pub member_changes: u64,
    /// How many concurrent operators each make that many changes. With 0, a single operator makes
    /// them, and waits for some to finish.
    pub overlapping_operators: u64,
    /// Whether most places in `retiring` are declared lost rather than retired.
    pub has_losses: bool,
    pub settings: Settings,
    pub pace: Pace,
    pub storm: Duration,
    pub faults: Vec<Fault>,
    /// The seed of a separate random stream for planned stops, if the run has them.
    pub planned_stops_seed: Option<u64>,
    /// The seed of a separate random stream for permanent link failures, if the run has them.
    pub lasting_cuts_seed: Option<u64>,
    /// Whether operators inspect the places throughout the run, and some launches are traced.
    pub is_watched: bool,
    pub takes_a_backup: bool,
    pub sends_approvals: bool,
    pub uses_outside: bool,
    pub kills_callers: bool,
    pub has_deadlines: bool,
    /// Whether the hosts' clocks run at one rate, and never jump.
    pub has_close_clocks: bool,
    /// Whether hosts hold back packets and commands during a backlog, as the server does.
    pub holds_work: bool,
    pub allows_known_issues: bool,
    /// How many faults may be under way at once.
    pub saboteurs: u64,
    pub fault_gap_max_ms: u64,
    pub workloads: Vec<Workload>,
    pub launches: u64,
    pub table_clients: u64,
    /// Faults and clients divide their times by this.
    pub haste: u32,
}

/// The longest that things take when nothing is wrong.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    pub packet_us: u64,
    pub sync_us: u64,
    pub job_us: u64,
    /// From an input to the node's next turn. The longer it is, the more inputs share a turn. A batch of
    /// replicas takes as long on another thread, and now and then far longer.
    pub turn_us: u64,
}

impl Scenario {
    pub fn draw(random: &mut Random) -> Scenario {
        let map = draw_map(random);
        let closed = map.place_ids().skip(2).last().filter(|_| random.percent(30));
        Scenario {
            closed,
            retiring: Vec::new(),
            member_changes: 0,
            overlapping_operators: 0,
            has_losses: false,
            planned_stops_seed: None,
            is_watched: false,
            takes_a_backup: false,
            sends_approvals: false,
            uses_outside: false,
            kills_callers: false,
            has_deadlines: false,
            has_close_clocks: false,
            holds_work: false,
            allows_known_issues: false,
            lasting_cuts_seed: None,
            place_names: place_names(&map),
            map: Arc::new(map),
            settings: draw_settings(random),
            pace: Pace {
                packet_us: random.scale(200..=30_000),
                sync_us: random.scale(200..=40_000),
                job_us: random.scale(1000..=100_000),
                turn_us: random.scale(2..=2000),
            },
            storm: random.millis(2000..=30_000),
            faults: some_of(random, faults::ALL),
            saboteurs: random.pick(&[0, 1, 1, 1, 2, 2, 2, 2, 3, 3, 3, 4]),
            fault_gap_max_ms: random.scale(50..=3000),
            workloads: some_of(random, workloads::ALL),
            launches: random.number(4..=40),
            table_clients: random.number(0..=3),
            haste: 1,
        }
    }

    /// A place for each node, on a good network, with no faults and no workloads.
    pub fn calm(nodes: u32) -> Scenario {
        let map = ClusterMap::new((0..nodes).map(node_entry).collect(), nodes, ROOMY);
        Scenario {
            place_names: place_names(&map),
            map: Arc::new(map),
            closed: None,
            settings: Settings::default(),
            pace: Pace { packet_us: 500, sync_us: 1000, job_us: 1000, turn_us: 100 },
            storm: Duration::ZERO,
            faults: Vec::new(),
            workloads: Vec::new(),
            ..Scenario::draw(&mut Random::new(0))
        }
    }

    /// Adds hung disks. Failover has a time limit only with the default settings and no other
    /// faults.
    pub fn add_hung_disks(&mut self, random: &mut Random) {
        let is_steady = !self.moves_replicas()
            && self.retiring.is_empty()
            && self.planned_stops_seed.is_none()
            && self.lasting_cuts_seed.is_none();
        if is_steady && random.percent(30) {
            (self.settings, self.haste) = (Settings::default(), 1);
            (self.faults, self.saboteurs) = (faults::TIMED_HUNG_DISKS.to_vec(), 1);
        } else {
            self.faults.extend(faults::HUNG_DISKS.repeat(self.faults.len().div_ceil(2)));
            self.saboteurs = self.saboteurs.max(1);
        }
    }

    pub fn moves_replicas(&self) -> bool {
        self.member_changes > 0
            || self.has_replacements()
            || self.settings.strained_after < Settings::default().strained_after
    }

    /// Makes any work at all a reason to move replicas.
    pub fn add_spreading(&mut self, random: &mut Random) {
        self.add_spare_nodes(random);
        (self.settings.busy_agents, self.settings.busy_load) = (0, 1);
        self.settings.strained_after = random.millis(500..=3000) / self.haste;
    }

    pub fn has_replacements(&self) -> bool {
        self.settings.replace_after < Settings::default().replace_after
    }

    /// Replaces nodes so soon that many of the ordinary faults cause a replacement too.
    pub fn add_replacements(&mut self, random: &mut Random) {
        self.add_spare_nodes(random);
        self.settings.replace_after = random.millis(100..=3000) / self.haste;
        self.faults.extend(faults::LONG_OUTAGES.repeat(self.faults.len().div_ceil(3)));
        self.saboteurs = self.saboteurs.max(1);
    }

    fn add_spare_nodes(&mut self, random: &mut Random) {
        if self.map.region_of_node(NodeId(0)).is_none() {
            let nodes = (0..random.number(4..=7) as u32).map(node_entry).collect();
            let places = self.map.places.len() as u32;
            self.replace_map(ClusterMap::new(nodes, places, self.map.initial_capacity));
        }
    }

    /// Adds concurrent operators, and enough nodes that several can leave.
    pub fn add_overlapping_commands(&mut self, random: &mut Random) {
        self.overlapping_operators = random.number(2..=4);
        self.member_changes = random.number(1..=3);
        self.add_spare_nodes(random);
        match random.below(3) {
            0 if self.retiring.is_empty() => self.add_retirements(random),
            1 if self.retiring.is_empty() => self.add_losses(random),
            _ => {}
        }
    }

    /// Varies the settings that were added after some seeds had found bugs. They are drawn from a
    /// separate stream, so that everything else that those seeds draw stays the same.
    pub fn vary_later_settings(&mut self, random: &mut Random) {
        let settings = &mut self.settings;
        let times = [
            (&mut settings.lazy_follower_tick, 2..=1000),
            (&mut settings.partner_timeout_min, 1..=500),
            (&mut settings.checkpoint_delay, 1..=3000),
        ];
        for (time, range) in times {
            if random.percent(50) {
                *time = random.millis(range);
            }
        }
        if random.percent(25) {
            settings.busy_agents = random.number(0..=4) as usize;
            settings.busy_load = random.scale(1..=1000);
        }
        settings.batch_fuel_max = random.pick(&[0, settings.batch_fuel_max]);
        if random.percent(30) {
            settings.paused_bytes_max = random.pick(&[0, 1 << 14]);
        }
        settings.convoy_backlog_min = random.pick(&[0, usize::MAX]);
    }

    pub fn add_many_places(&mut self) {
        let (nodes, capacity) = (self.map.nodes.clone(), self.map.initial_capacity);
        self.replace_map(ClusterMap::new(nodes, MANY_PLACES, capacity));
        // The workloads take the closed place to be the last.
        self.closed = self.closed.and(self.map.place_ids().last());
    }

    /// Two or three regions, of three hosts each. Some hosts have a second node.
    pub fn divide_into_regions(&mut self, random: &mut Random) {
        let regions = random.number(2..=3) as u32;
        let (hosts, places) = (3 * regions, self.map.places.len() as u32);
        let nodes = (0..hosts + random.number(0..=3) as u32)
            .map(|number| regional_entry(number, number % hosts, number % regions));
        let map = ClusterMap::new(nodes.collect(), places, self.map.initial_capacity);
        self.replace_map(map);
    }

    /// Adds permanent link failures, usually with enough nodes that most pairs share no group.
    /// About a third of these seeds have no other fault.
    pub fn add_lasting_cuts(&mut self, random: &mut Random) {
        let nodes = random.pick(&[3, 5, 7, 8, 9, 10, 12]);
        let places = random.number(3..=u64::from(nodes)) as u32;
        let entries = (0..nodes).map(node_entry).collect();
        let map = ClusterMap::new(entries, places, self.map.initial_capacity);
        self.replace_map(map);
        self.closed = None;
        self.lasting_cuts_seed = Some(random.number(0..=u64::from(u32::MAX)));
        if nodes <= 5 || random.percent(15) {
            self.saboteurs = 0;
        }
    }

    /// Turns relays on in half of the seeds. By default only large clusters use them.
    pub fn vary_relaying(&mut self, random: &mut Random) {
        let settings = &mut self.settings;
        if random.percent(50) {
            settings.unrelayed_nodes_max = 0;
            settings.relays_to_neighbours = random.percent(80);
            settings.relayed_bytes_per_second_max = random.scale(4096..=1 << 24) as usize;
        }
    }

    /// Adds places that are homes like any other, and that retire during the storm.
    pub fn add_retirements(&mut self, random: &mut Random) {
        self.add_passing_places(random, workloads::NOMADS);
    }

    pub fn add_losses(&mut self, random: &mut Random) {
        self.add_passing_places(random, workloads::CASTAWAYS);
        self.has_losses = true;
    }

    /// Whether a place may be declared lost, with all that it held.
    pub fn may_lose(&self, place: PlaceId) -> bool {
        self.has_losses && self.retiring.contains(&place)
    }

    fn add_passing_places(&mut self, random: &mut Random, visitors: Workload) {
        let lasting = self.map.places.len().min(3);
        let count = lasting as u32 + random.pick(&[1, 2, 2, 3, 4]);
        let map = ClusterMap::new(self.map.nodes.clone(), count, self.map.initial_capacity);
        (self.closed, self.retiring) = (None, map.place_ids().skip(lasting).collect());
        self.replace_map(map);
        self.workloads.extend(vec![visitors; self.workloads.len()]);
    }

    /// Replaces the map, but keeps the initial tables.
    fn replace_map(&mut self, map: ClusterMap) {
        self.place_names = place_names(&map);
        self.map = Arc::new(ClusterMap { initial_tables: self.map.initial_tables.clone(), ..map });
    }

    /// Uses the default settings, and shortens the storm so that hops are still in doubt when it
    /// ends.
    pub fn keep_default_settings(&mut self) {
        self.settings = Settings::default();
        self.storm /= 2;
        self.saboteurs += 1;
    }

    /// Makes the run a *frenzy*: hundreds of short faults under constant writes, with timeouts that
    /// are barely longer than a round trip. This finds bugs that need several elections in a row.
    pub fn whip_into_frenzy(&mut self) {
        self.haste = FRENZY_HASTE;
        self.storm = self.storm.min(Duration::from_secs(6));
        self.saboteurs += 1;
        self.table_clients += 2;
        self.pace.packet_us /= 4;
        self.pace.sync_us /= 4;
        let settings = &mut self.settings;
        for time in [
            &mut settings.ping_interval,
            &mut settings.dead_after,
            &mut settings.disk_hung_after,
            &mut settings.disk_probe_interval,
            &mut settings.election_stagger,
            &mut settings.election_retry,
            &mut settings.election_retry_max,
            &mut settings.heartbeat_interval,
            &mut settings.stable_after,
            &mut settings.transfer_timeout,
            &mut settings.ask_again_after,
            &mut settings.search_interval,
            &mut settings.request_retry,
            &mut settings.retained_age_max,
            &mut settings.introduction_interval,
            &mut settings.quiet_after,
        ] {
            *time /= FRENZY_HASTE;
        }
        settings.code_kept_for = settings.code_kept_for.min(Duration::from_secs(2));
    }
}

fn place_names(map: &ClusterMap) -> Vec<String> {
    map.places.iter().map(|place| place.listing.name.clone()).collect()
}

fn some_of<T: Clone>(random: &mut Random, all: &[T]) -> Vec<T> {
    let mut chosen: Vec<T> = all.iter().filter(|_| random.percent(40)).cloned().collect();
    chosen.push(random.pick(all));
    chosen
}

pub fn node_entry(number: u32) -> NodeEntry {
    NodeEntry {
        name: format!("n{number}"),
        host: format!("host-{number}"),
        peer_address: format!("host-{number}"),
        http_address: String::new(),
        membership: Membership::Member,
        region: None,
        zone: None,
    }
}

pub fn regional_entry(number: u32, host: u32, region: u32) -> NodeEntry {
    let (host, region) = (format!("host-{host}"), Some(format!("region-{region}")));
    NodeEntry { host, region, ..node_entry(number) }
}

fn draw_map(random: &mut Random) -> ClusterMap {
    let nodes =
        (0..random.pick(&[1, 2, 3, 3, 3, 3, 3, 3, 4, 4, 5, 5, 7])).map(node_entry).collect();
    let places = random.pick(&[1, 2, 2, 3, 3, 4, 5, 8]);
    let capacity = random.pick(&[1, 2, 5, ROOMY, ROOMY, ROOMY]);
    let initial_tables = vec!["marks".into(), "counters".into(), "scratch".into()];
    ClusterMap { initial_tables, ..ClusterMap::new(nodes, places, capacity) }
}

pub fn default_settings_with_relays() -> Settings {
    Settings { unrelayed_nodes_max: 0, relays_to_neighbours: true, ..Settings::default() }
}

/// Shrinks each bound in half of the seeds, so that even a small run reaches it.
fn draw_settings(random: &mut Random) -> Settings {
    // The thresholds for being busy shrink below, which must not move replicas unless the run is about that.
    let mut settings =
        Settings { strained_after: Duration::from_secs(3600), ..Settings::default() };
    let sizes = [
        (&mut settings.append_bytes_max, 1..=8192),
        (&mut settings.group_flight_bytes_max, 2048..=65_536),
        (&mut settings.peer_flight_bytes_max, 8192..=262_144),
        (&mut settings.bulk_bytes_min, 256..=8192),
        (&mut settings.retained_bytes_max, 1024..=262_144),
        (&mut settings.snapshots_max, 1..=2),
        (&mut settings.page_bytes, 256..=16_384),
        (&mut settings.checkpoint_log_bytes_min, 256..=65_536),
        (&mut settings.quiet_log_bytes_min, 1..=1024),
        (&mut settings.flush_bytes, 4096..=1 << 20),
        (&mut settings.transfers_max, 1..=2),
        (&mut settings.parked_bytes_max, 4096..=1 << 20),
        (&mut settings.agents_under_way_max, 2..=32),
        (&mut settings.unsynced_bytes_max, 4096..=1 << 20),
        (&mut settings.batch_cost_max, 2..=16),
    ];
    for (size, range) in sizes {
        if random.percent(50) {
            *size = random.scale(range) as usize;
        }
    }
    let times = [
        (&mut settings.election_stagger, 1..=100),
        (&mut settings.stable_after, 100..=3000),
        (&mut settings.retained_age_max, 50..=5000),
        (&mut settings.quiet_after, 50..=2000),
        (&mut settings.request_retry, 100..=1000),
    ];
    for (time, range) in times {
        if random.percent(50) {
            *time = random.millis(range);
        }
    }
    if random.percent(85) {
        settings.code_kept_for = random.millis(1000..=8000);
    }
    // Lower the thresholds for being busy too, so that a run's small load causes leadership
    // transfers.
    if settings.agents_under_way_max < Settings::default().agents_under_way_max {
        settings.busy_agents = settings.agents_under_way_max / 8;
        settings.busy_load = 10 * settings.agents_under_way_max as u64;
    }
    settings
}
