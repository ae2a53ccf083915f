//! Leadership balancing: deciding which leaderships a node should transfer to others, so that no single
//! node's thread limits the cluster.
//!
//! There is no central decision. Each node measures its own load and reports it to its neighbours in
//! every envelope. A few times a second, in a *balancing round*, it applies two rules to the places
//! that it leads:
//!
//! - If agents are queueing at the node, and its load is clearly above the mean of itself and its
//!   neighbours, it *sheds* places until it is down to that mean. It transfers each to a replica that
//!   would still be clearly less busy than this node.
//! - A place returns to its preferred leader, unless that would bring the preferred leader close to the
//!   load at which it last had to shed. A cluster that keeps up with its work is therefore led as its
//!   map says.
//!
//! The gap between the two rules usually keeps a leadership from moving back and forth, and [`Pauses`]
//! slows down any that still does. Each node sheds only its own excess, so that many nodes together do
//! not overload one that has just come back.
//!
//! Load is estimated by counting work, not by timing it. A thread that works in batches looks busy at
//! any load, and on a crowded machine its times mostly reflect the scheduler. If a node proves to be
//! slow, its count is multiplied by its slow score (see `health`).

mod pause;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use waypoint_map::NodeId;
use waypoint_place::{Counters, Moment};

use self::pause::Pauses;
use crate::disk::GroupId;
use crate::health::{Assessment, EVEN_PERCENT, Evidence, Status};
use crate::packet::LoadReport;
use crate::settings::Settings;

/// A rate of work: roughly the microseconds of a node's thread that are used in each second.
pub type Load = u64;

const ROUND: Duration = Duration::from_millis(250);
/// One load is clearly above another if they differ by this fraction of it.
const MARGIN_DIVISOR: u64 = 16;
/// A reason for a transfer must hold for this many consecutive rounds. Nodes measure at different
/// moments, so a surge or a stall of the whole cluster looks at first like a difference between them.
const ROUNDS_BEFORE_SHEDDING: u32 = 3;
const ROUNDS_BEFORE_RETURNING: u32 = 8;
/// A node takes its places back up to this share of the load at which it shed them.
const WELCOME_PERCENT: u64 = 67;
/// A place with less than this fraction of its node's load is not worth an election.
const NEGLIGIBLE_DIVISOR: u64 = 500;
/// A new leader copies the whole state, and offers everything again. With more agents than this, that costs more
/// than an even load gains, so only a slow node sheds the place.
const SHED_AGENTS_MAX: u64 = 20_000;

/// What things cost, in microseconds. Only their proportions matter, and those only roughly.
const RECORD_COST: u64 = 6;
const LEADING_RECORD_COST: u64 = 12;
const STEP_COST: u64 = 30;
const VERDICT_COST: u64 = 10;
const BYTES_PER_MICROSECOND: u64 = 1024;

/// What a record costs every replica.
pub fn replica_cost(record_bytes: usize) -> u64 {
    RECORD_COST + record_bytes as u64 / BYTES_PER_MICROSECOND
}

/// What a record costs the leader in addition. This is the part that moves with the leadership.
pub fn leader_cost(record_bytes: usize, counters: Counters) -> u64 {
    let verdicts = counters.hops + counters.refusals + counters.letters;
    let bytes_cost = record_bytes as u64 / BYTES_PER_MICROSECOND;
    LEADING_RECORD_COST + counters.steps * STEP_COST + verdicts * VERDICT_COST + bytes_cost
}

/// A rate of work, in which each round counts half as much as the next.
#[derive(Clone, Copy, Default)]
pub struct Meter {
    cost: u64,
    load: Load,
}

impl Meter {
    pub fn add(&mut self, cost: u64) {
        self.cost += cost;
    }

    pub fn end_round(&mut self, length: Duration) -> Load {
        let latest = std::mem::take(&mut self.cost) * 1000 / (length.as_millis() as u64).max(1);
        self.load = (self.load + latest) / 2;
        self.load
    }
}

impl LoadReport {
    /// Scales a load that another node counted by this node's slow score.
    fn weigh(&self, load: Load) -> Load {
        load * EVEN_PERCENT.saturating_add_signed(self.slow_score_percent.into()) / EVEN_PERCENT
    }

    /// Makes it comparable with the load of a node that has so many cores. A smaller neighbour counts as a slower one.
    pub fn scale_to(&mut self, cores: u16) {
        let theirs = std::mem::replace(&mut self.cores, cores);
        let scaled = |it: u64| (it * u64::from(cores)).checked_div(theirs.into()).unwrap_or(it);
        let load = |it: u32| u32::try_from(scaled(it.into())).unwrap_or(u32::MAX);
        (self.load, self.ceiling) = (load(self.load), self.ceiling.map(load));
        let score = i16::try_from(scaled(self.weigh(EVEN_PERCENT))).unwrap_or(i16::MAX);
        self.slow_score_percent = score - EVEN_PERCENT as i16;
    }
}

/// A place that this node leads, and is free to hand over.
pub struct Lead {
    pub group: GroupId,
    pub load: Load,
    pub agents: u64,
    /// The other replicas that could take over now.
    pub transferees: Vec<NodeId>,
    pub preferred_leader: NodeId,
    /// Whether the place should stay with its preferred leader whatever the load.
    pub is_tied: bool,
}

/// The places that this node has led in a round that is over, as far as their replicas have been asked.
pub struct Census {
    pub round: Duration,
    pub leads: Vec<Lead>,
    pub unasked: Vec<GroupId>,
}

#[derive(Default)]
pub struct Balancer {
    pub census: Option<Census>,
    pub meter: Meter,
    /// The node's health in the last round.
    pub health: Assessment,
    round_began_at: Moment,
    /// The load that has been transferred to each neighbour, and that its reports do not show yet.
    handed: BTreeMap<NodeId, Load>,
    rounds_overloaded: u32,
    ceiling: Option<Load>,
    /// The agents under way here, smoothed as a load is.
    queue: usize,
    /// For how many consecutive rounds each place could have returned to its preferred leader.
    rounds_away: BTreeMap<GroupId, u32>,
    pauses: Pauses,
}

impl Balancer {
    /// Ends the round if that is due, and says how long it was. There is no timer for it, since the
    /// node wakes often enough to ping.
    pub fn end_round(&mut self, now: Moment, agents_under_way: usize) -> Option<Duration> {
        let length = now.since(self.round_began_at);
        if length < ROUND {
            return None;
        }
        self.round_began_at = now;
        self.queue = (self.queue + agents_under_way) / 2;
        if self.meter.end_round(length) == 0 {
            self.ceiling = None;
        }
        Some(length)
    }

    pub fn load_report(&self) -> LoadReport {
        let narrow = |load| u32::try_from(load).unwrap_or(u32::MAX);
        let commit_time_ms = self.health.commit_time.as_micros().div_ceil(1000);
        LoadReport {
            load: narrow(self.load()),
            ceiling: self.ceiling.map(narrow),
            slow_score_percent: (self.health.slow_score_percent - EVEN_PERCENT) as i16,
            cores: 0,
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
        let total: Load = load_reports.values().map(|it| Load::from(it.load)).sum();
        let mean = total / load_reports.len().max(1) as u64;
        Evidence {
            has_queue: self.queue >= settings.busy_agents,
            is_lightly_loaded: self.meter.load < (settings.busy_load / 4).max(mean * 3 / 4),
            neighbours_commit_times: times.collect(),
            fastest_link_kib_per_second: links.max().unwrap_or(0),
            is_transferring: false,
        }
    }

    fn load(&self) -> Load {
        self.weigh(self.meter.load)
    }

    fn weigh(&self, load: Load) -> Load {
        load * self.health.slow_score_percent / EVEN_PERCENT
    }

    /// Returns the places to transfer, each with its transferee. `load_reports` are the living
    /// neighbours'.
    pub fn plan(
        &mut self,
        mut leads: Vec<Lead>,
        load_reports: &BTreeMap<NodeId, LoadReport>,
        settings: &Settings,
    ) -> Vec<(GroupId, NodeId)> {
        let mut loads = self.estimate(load_reports);
        let own = self.load();
        let mean = (own + loads.values().sum::<Load>()) / (loads.len() as u64 + 1);
        let is_overloaded = self.health.status != Status::Healthy
            && own > settings.busy_load.max(mean + mean / MARGIN_DIVISOR);
        self.rounds_overloaded =
            if is_overloaded { self.rounds_overloaded.saturating_add(1) } else { 0 };
        let may_shed = self.rounds_overloaded >= ROUNDS_BEFORE_SHEDDING;
        let earlier_rounds_away = std::mem::take(&mut self.rounds_away);
        self.pauses.end_round();

        // The heaviest first, so that it takes few elections.
        leads.sort_by_key(|lead| Reverse(lead.load));
        let mut moves = Vec::new();
        for lead in leads {
            let returns_to_preferred = preferred_can_lead(&lead, &loads, load_reports) && {
                let rounds = earlier_rounds_away.get(&lead.group).map_or(1, |rounds| rounds + 1);
                self.rounds_away.insert(lead.group, rounds);
                rounds >= ROUNDS_BEFORE_RETURNING || lead.is_tied || lead.load == 0
            };
            let transferee = if returns_to_preferred {
                lead.preferred_leader
            } else if may_shed
                && let Some(transferee) = self.shed_to(&lead, &loads, load_reports, mean)
            {
                self.ceiling = Some(own);
                self.pauses.begin(lead.group);
                transferee
            } else {
                continue;
            };
            self.meter.load = self.meter.load.saturating_sub(lead.load);
            let added = weigh_at(transferee, &lead, load_reports);
            *self.handed.entry(transferee).or_default() += added;
            *loads.entry(transferee).or_default() += added;
            moves.push((lead.group, transferee));
        }
        moves
    }

    /// Estimates the neighbours' loads, including recent transfers to them. Call this once in each
    /// round: it halves those additions, as the neighbours' own reports begin to include them.
    fn estimate(&mut self, load_reports: &BTreeMap<NodeId, LoadReport>) -> BTreeMap<NodeId, Load> {
        let handed = |node| self.handed.get(node).copied().unwrap_or(0);
        let loads =
            load_reports.iter().map(|(node, it)| (*node, Load::from(it.load) + handed(node)));
        let loads = loads.collect();
        self.handed.values_mut().for_each(|load| *load /= 2);
        self.handed.retain(|_, load| *load > 0);
        loads
    }

    fn shed_to(
        &self,
        lead: &Lead,
        loads: &BTreeMap<NodeId, Load>,
        load_reports: &BTreeMap<NodeId, LoadReport>,
        mean: Load,
    ) -> Option<NodeId> {
        let (own, relief) = (self.load(), self.weigh(lead.load));
        // A place that is most of this node's load would make its next leader look just as slow.
        let is_too_large = (lead.agents > SHED_AGENTS_MAX || relief > own / 2)
            && self.health.status != Status::Slow;
        let must_stay = lead.is_tied || is_too_large || !self.pauses.is_over(lead.group);
        if must_stay || relief <= own / NEGLIGIBLE_DIVISOR || own < mean + relief / 2 {
            return None;
        }
        let transferees =
            lead.transferees.iter().filter_map(|node| Some((*loads.get(node)?, *node)));
        let has_room = |(load, node): &(Load, NodeId)| {
            load + weigh_at(*node, lead, load_reports) + own / MARGIN_DIVISOR <= own
        };
        let best = transferees
            .filter(has_room)
            .min_by_key(|(load, node)| (*node != lead.preferred_leader, *load));
        best.map(|(_, node)| node)
    }
}

fn weigh_at(node: NodeId, lead: &Lead, load_reports: &BTreeMap<NodeId, LoadReport>) -> Load {
    load_reports.get(&node).map_or(lead.load, |load_report| load_report.weigh(lead.load))
}

fn preferred_can_lead(
    lead: &Lead,
    loads: &BTreeMap<NodeId, Load>,
    load_reports: &BTreeMap<NodeId, LoadReport>,
) -> bool {
    let ceiling =
        load_reports.get(&lead.preferred_leader).and_then(|load_report| load_report.ceiling);
    let load = loads.get(&lead.preferred_leader).copied().unwrap_or(0)
        + weigh_at(lead.preferred_leader, lead, load_reports);
    let has_room =
        ceiling.is_none_or(|ceiling| load <= Load::from(ceiling) * WELCOME_PERCENT / 100);
    lead.transferees.contains(&lead.preferred_leader) && (lead.is_tied || has_room)
}

#[cfg(test)]
mod tests;
