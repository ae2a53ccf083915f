//! Leadership balancing: deciding which leaderships a node should transfer to others, so that no single node limits the cluster.
//!
//! There is no central decision. Each node counts its *load* (`meter.rs`) and measures its *capacity* (`capacity.rs`),
//! and reports both to its neighbours in every envelope. Their ratio says how *busy* it is. A few times a second, in a
//! *balancing round*, it applies these rules to the places that it leads:
//!
//! - If agents have been queueing at the node, and it is clearly busier than the mean of itself and its neighbours, it
//!   *sheds* places until it is down to that mean. Each goes to a replica that would still be clearly less busy.
//! - A place returns to its preferred leader if that would still be clearly less busy than this node, or far less
//!   busy than when it last had to shed. A cluster that keeps up with its work is therefore led as its map says.
//! - A node keeps its *main* place, and sheds the others around it. That place has the most agents to offer again and the
//!   most rows to cache again, and would strain its next leader just as much. It leaves only for far more CPU, if its
//!   node is very slow with little else to do, or for its preferred leader once agents no longer queue.
//!
//! A node acts only on what has been true for two seconds, and then waits as long to see the effect. [`Pauses`] slows down any
//! leadership that still moves back and forth.

mod capacity;
mod meter;
mod pause;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use waypoint_map::NodeId;
use waypoint_place::Moment;

pub use self::capacity::CpuUse;
use self::capacity::{Capacity, SHARE_MIN};
pub use self::meter::{Load, Meter, leader_cost, replica_cost};
use self::pause::Pauses;
use crate::disk::GroupId;
use crate::health::{Assessment, Evidence, Lag, Status};
use crate::packet::LoadReport;
use crate::settings::Settings;

const ROUND: Duration = Duration::from_millis(250);
/// A busy place is not transferred again for this long. By then its load has been measured, and is included in its node's load.
pub const LED_FOR_MIN: Duration = Duration::from_secs(2);
/// One node is clearly busier than another if it is this many times as busy.
const MARGIN: f64 = 1.07;
/// A reason for a transfer must hold for this many rounds. Nodes measure at different moments, so a surge or a stall of
/// the whole cluster looks at first like a difference between them.
const PATIENCE_ROUNDS: u32 = 8;
/// A node that lags takes itself to be this many times as busy as its neighbours, and more each time that has not helped.
const LAGGING_EXCESSES: [f64; 4] = [1.15, 1.3, 1.5, 2.0];
/// A node takes its places back until it is this many times as busy as when it shed them.
const WELCOME: f64 = 0.67;
/// A place with less than this fraction of its node's load is not worth an election.
const NEGLIGIBLE_DIVISOR: u64 = 1000;
/// A node's busiest place is its main one if it has more than this fraction of its load.
const MAIN_DIVISOR: u64 = 5;
/// A main place goes to a neighbour that has this many times the capacity of the node's cores.
const STRONGER: f64 = 1.6;
/// A main place stays with a new leader for a second for each so much of its load, up to a limit.
const LOAD_PER_SECOND_OF_STAY: Load = 5_000;
const STAY_MAX: Duration = Duration::from_secs(60);
/// A new leader copies the whole state, and offers everything again. With more agents than this, that costs more
/// than an even load gains, so only a slow node sheds the place.
const SHED_AGENTS_MAX: u64 = 20_000;

/// A place that this node leads, and is free to hand over.
pub struct Lead {
    pub group: GroupId,
    pub load: Load,
    /// For how long this node has led it, unless it is the preferred leader.
    pub away_for: Option<Duration>,
    pub agents: u64,
    /// The other replicas that could take over now.
    pub transferees: Vec<NodeId>,
    pub preferred_leader: NodeId,
    /// Whether the place should stay with its preferred leader whatever the load.
    pub is_tied: bool,
}

impl Lead {
    fn has_stayed(&self) -> bool {
        let stay = Duration::from_secs(self.load / LOAD_PER_SECOND_OF_STAY).min(STAY_MAX);
        self.away_for.is_none_or(|it| it >= stay)
    }
}

/// The places that this node has led in a round that is over, as far as their replicas have been asked.
pub struct Census {
    pub round: Duration,
    pub leads: Vec<Lead>,
    pub unasked: Vec<GroupId>,
}

impl LoadReport {
    fn busyness_with(&self, more: Load) -> f64 {
        (Load::from(self.load) + more) as f64 / f64::from(self.capacity.max(1))
    }
}

pub struct Balancer {
    pub census: Option<Census>,
    pub meter: Meter,
    /// The node's health in the last round.
    pub health: Assessment,
    capacity: Capacity,
    round_began_at: Moment,
    /// The living ones' latest reports.
    neighbours: BTreeMap<NodeId, LoadReport>,
    /// The load that has been transferred to each neighbour, and that its reports do not show yet.
    handed: BTreeMap<NodeId, Load>,
    /// The rounds in which that was so, less those in which it was not, since the node last tried to shed.
    rounds_overloaded: u32,
    rounds_lagging: u32,
    /// How often its capacity has been cut since it last did not lag.
    cuts: usize,
    /// How busy the node was when it last shed a place, unless it has been idle since.
    shed_at: Option<f64>,
    /// A moving average of the agents under way here.
    queue: usize,
    /// For how many consecutive rounds each place could have returned to its preferred leader.
    rounds_away: BTreeMap<GroupId, u32>,
    pauses: Pauses,
    moves: Vec<(GroupId, NodeId)>,
}

impl Balancer {
    pub fn new(cores: u16) -> Balancer {
        Balancer {
            census: None,
            meter: Meter::default(),
            health: Assessment::default(),
            capacity: Capacity::new(cores),
            round_began_at: Moment::default(),
            neighbours: BTreeMap::new(),
            handed: BTreeMap::new(),
            rounds_overloaded: 0,
            rounds_lagging: 0,
            cuts: 0,
            shed_at: None,
            queue: 0,
            rounds_away: BTreeMap::new(),
            pauses: Pauses::default(),
            moves: Vec::new(),
        }
    }

    pub fn note_cpu_use(&mut self, cpu: CpuUse) {
        self.capacity.note_cpu_use(cpu, self.meter.load);
    }

    /// Ends the round if that is due, and says how long it was. There is no timer for it, since the
    /// node wakes often enough to ping.
    pub fn end_round(&mut self, now: Moment, agents_under_way: usize) -> Option<Duration> {
        let length = now.since(self.round_began_at);
        if length < ROUND {
            return None;
        }
        self.round_began_at = now;
        self.queue = (self.queue + agents_under_way) / 2;
        self.capacity.regain(length);
        if self.meter.end_round(length) == 0 {
            self.shed_at = None;
        }
        Some(length)
    }

    pub fn load_report(&self) -> LoadReport {
        let commit_time_ms = self.health.commit_time.as_micros().div_ceil(1000);
        LoadReport {
            load: self.meter.load.try_into().unwrap_or(u32::MAX),
            capacity: self.capacity.get() as u32,
            welcome: self.shed_at.map(|it| (WELCOME * it * self.capacity.get()) as u32),
            commit_time_ms: commit_time_ms.try_into().unwrap_or(u16::MAX),
            link_kib_per_second: self.health.link_kib_per_second,
            is_too_slow: self.health.is_too_slow,
        }
    }

    /// What the health tracker needs to know of this node's load and of its neighbours.
    pub fn evidence(
        &self,
        load_reports: &BTreeMap<NodeId, LoadReport>,
        settings: &Settings,
    ) -> Evidence {
        let times = load_reports.values().map(|it| Duration::from_millis(it.commit_time_ms.into()));
        let links = load_reports.values().map(|it| it.link_kib_per_second);
        let usual = mean(load_reports.values().map(|it| it.busyness_with(0)));
        let fair_load = (usual * self.capacity.of_cores()) as Load;
        Evidence {
            has_queue: self.queue >= settings.busy_agents,
            is_lightly_loaded: self.meter.load < (settings.busy_load / 4).max(fair_load * 3 / 4),
            neighbours_commit_times: times.collect(),
            fastest_link_kib_per_second: links.max().unwrap_or(0),
            is_transferring: false,
        }
    }

    /// Returns the places to transfer, each with its transferee. Call it once in each round, with the living neighbours' reports.
    pub fn plan(
        &mut self,
        mut leads: Vec<Lead>,
        load_reports: BTreeMap<NodeId, LoadReport>,
        settings: &Settings,
    ) -> Vec<(GroupId, NodeId)> {
        self.neighbours = load_reports;
        self.pauses.end_round();
        // The heaviest first, so that it takes few elections.
        leads.sort_by_key(|lead| Reverse(lead.load));
        let main = leads.first().filter(|it| it.load > self.meter.load / MAIN_DIVISOR);
        let main = main.map(|it| it.group);
        self.return_places(&mut leads, main);

        let (load, busy_load) = (self.meter.load as f64, settings.busy_load as f64);
        let is_lagging = self.health.lag != Lag::None && load > busy_load * SHARE_MIN;
        let is_overloaded = self.health.status != Status::Healthy
            && load > busy_load
            && self.busyness() > MARGIN * self.mean_busyness();
        let count = |rounds: u32, holds| if holds { rounds + 1 } else { rounds.saturating_sub(1) };
        self.rounds_lagging = count(self.rounds_lagging, is_lagging);
        self.rounds_overloaded = count(self.rounds_overloaded, is_overloaded);
        self.cuts = if is_lagging { self.cuts } else { 0 };
        if self.rounds_lagging >= PATIENCE_ROUNDS {
            (self.rounds_lagging, self.rounds_overloaded) = (0, 0);
            self.relieve_lag(&leads, main);
        } else if self.rounds_overloaded >= PATIENCE_ROUNDS {
            self.rounds_overloaded = 0;
            self.shed_excess(&leads, main);
        }

        self.handed.values_mut().for_each(|load| *load = meter::faded(*load));
        self.handed.retain(|_, load| *load > 0);
        std::mem::take(&mut self.moves)
    }

    fn busyness(&self) -> f64 {
        self.meter.load as f64 / self.capacity.get()
    }

    fn handed_to(&self, node: NodeId) -> Load {
        self.handed.get(&node).copied().unwrap_or(0)
    }

    /// How busy a neighbour would be with so much more load.
    fn busyness_of(&self, node: NodeId, more: Load) -> Option<f64> {
        Some(self.neighbours.get(&node)?.busyness_with(self.handed_to(node) + more))
    }

    fn neighbours_busyness(&self) -> impl Iterator<Item = f64> {
        self.neighbours.keys().filter_map(|node| self.busyness_of(*node, 0))
    }

    fn mean_busyness(&self) -> f64 {
        mean(self.neighbours_busyness().chain([self.busyness()]))
    }

    fn return_places(&mut self, leads: &mut Vec<Lead>, main: Option<GroupId>) {
        let earlier = std::mem::take(&mut self.rounds_away);
        leads.retain(|lead| {
            if !self.is_welcome_back(lead, main == Some(lead.group)) {
                return true;
            }
            let rounds = earlier.get(&lead.group).map_or(1, |rounds| rounds + 1);
            self.rounds_away.insert(lead.group, rounds);
            let is_due = lead.is_tied
                || lead.load == 0
                || (rounds >= PATIENCE_ROUNDS && (main != Some(lead.group) || lead.has_stayed()));
            if is_due {
                self.transfer(lead, lead.preferred_leader);
            }
            !is_due
        });
    }

    fn is_welcome_back(&self, lead: &Lead, is_main: bool) -> bool {
        let node = lead.preferred_leader;
        // A node that has restarted has never had to shed, so it would welcome anything.
        let is_trusted = !is_main || self.health.status != Status::Overloaded;
        let has_room = self.neighbours.get(&node).is_none_or(|report| {
            let more = self.handed_to(node) + lead.load;
            (is_trusted
                && report.welcome.is_none_or(|it| Load::from(report.load) + more <= it.into()))
                || MARGIN * report.busyness_with(more) < self.busyness_without(lead.load)
        });
        lead.transferees.contains(&node) && (lead.is_tied || has_room)
    }

    fn busyness_without(&self, load: Load) -> f64 {
        self.busyness() - load as f64 / self.capacity.get()
    }

    fn relieve_lag(&mut self, leads: &[Lead], main: Option<GroupId>) {
        let busyness = LAGGING_EXCESSES[self.cuts] * mean(self.neighbours_busyness());
        self.cuts = (self.cuts + 1).min(LAGGING_EXCESSES.len() - 1);
        self.capacity.cut_to(self.meter.load as f64 / busyness);
        if self.shed_excess(leads, main) {
            return;
        }
        // What is left is too large for that rule. Only a trial can tell whether another node would do better.
        let is_very_slow = self.health.lag == Lag::Far && self.health.status == Status::Slow;
        let mut lightest = leads.iter().rev().filter(|it| self.may_shed(it) && it.has_stayed());
        if is_very_slow
            && let Some((lead, node)) =
                lightest.find_map(|it| Some((it, self.transferee(it, f64::MAX)?)))
        {
            self.shed(lead, node, self.busyness());
        }
    }

    /// Returns whether it has shed anything.
    fn shed_excess(&mut self, leads: &[Lead], main: Option<GroupId>) -> bool {
        let (before, mean, count) = (self.busyness(), self.mean_busyness(), self.moves.len());
        let (away, at_home): (Vec<_>, Vec<_>) =
            leads.iter().partition(|it| it.transferees.contains(&it.preferred_leader));
        for lead in away.into_iter().chain(at_home) {
            let transferee = match main == Some(lead.group) {
                true => self.stronger_transferee(lead).filter(|_| lead.has_stayed()),
                false if self.busyness_without(lead.load / 2) < mean => None,
                false => self.transferee(lead, self.busyness() / MARGIN),
            };
            if let Some(node) = transferee.filter(|_| self.may_shed(lead)) {
                self.shed(lead, node, before);
            }
        }
        self.moves.len() > count
    }

    fn may_shed(&self, lead: &Lead) -> bool {
        !lead.is_tied
            && self.pauses.is_over(lead.group)
            && lead.load > self.meter.load / NEGLIGIBLE_DIVISOR
            && (lead.agents <= SHED_AGENTS_MAX || self.health.status == Status::Slow)
    }

    /// Of those that would be at most so busy with the place, its preferred leader, or else the least busy.
    fn transferee(&self, lead: &Lead, busyness_max: f64) -> Option<NodeId> {
        let with_place = |node: &NodeId| Some((*node, self.busyness_of(*node, lead.load)?));
        let fit = lead.transferees.iter().filter_map(with_place).filter(|it| it.1 <= busyness_max);
        let rank = |(node, busyness)| if node == lead.preferred_leader { 0.0 } else { busyness };
        Some(fit.min_by(|a, b| f64::total_cmp(&rank(*a), &rank(*b)))?.0)
    }

    /// It need not have room now, because it will shed its other places.
    fn stronger_transferee(&self, lead: &Lead) -> Option<NodeId> {
        // The capacity of a node that does little is only a guess.
        let is_proven = |it: &&LoadReport| Load::from(it.load) >= self.meter.load;
        let capacity =
            |node: &NodeId| Some((self.neighbours.get(node).filter(is_proven)?.capacity, *node));
        let (capacity, node) = lead.transferees.iter().filter_map(capacity).max()?;
        (f64::from(capacity) > STRONGER * self.capacity.of_cores()).then_some(node)
    }

    fn shed(&mut self, lead: &Lead, node: NodeId, busyness: f64) {
        (self.shed_at, self.rounds_lagging) = (Some(busyness), 0);
        self.pauses.begin(lead.group);
        self.transfer(lead, node);
    }

    fn transfer(&mut self, lead: &Lead, node: NodeId) {
        self.meter.load = self.meter.load.saturating_sub(lead.load);
        *self.handed.entry(node).or_default() += lead.load;
        self.moves.push((lead.group, node));
    }
}

fn mean(values: impl Iterator<Item = f64>) -> f64 {
    let (sum, count) = values.fold((0.0, 0), |(sum, count), it| (sum + it, count + 1));
    sum / f64::from(count.max(1))
}

#[cfg(test)]
mod cluster_tests;
#[cfg(test)]
mod tests;
