//! Decides whether a night was right, from the seed and from what a client can see.
//!
//! It uses nothing of the runtime's: its inputs are plain text and numbers. Results are checked as
//! they arrive, on any number of threads, and then dropped. What remains is a bit for each agent
//! and a [`Chain`] for each SKU. Afterwards each depot's table is held against its chains.

mod chain;
mod stock;
#[cfg(test)]
mod tests;
mod variants;
mod violation;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use serde::Deserialize;

use crate::workload::{self, Plan, Stop, Workload};
use chain::Chain;
pub use chain::Row;
pub use violation::Violation;

/// One fault can break thousands of chains. All are counted, but only so many are described.
const EXAMPLES_KEPT: usize = 20;
const AGENTS_PER_WORD: u64 = u64::BITS as u64;

pub struct Checker {
    workload: Arc<Workload>,
    /// A bit for each agent that has had an outcome.
    ended: Vec<AtomicU64>,
    /// By depot, then by SKU.
    chains: Vec<Mutex<Vec<Chain>>>,
    /// By depot. These take the chains' place if the depots have stock.
    books: Vec<Mutex<stock::Books>>,
    verdict: Mutex<Verdict>,
    allows_salted_ids: bool,
}

#[derive(Default)]
pub struct Verdict {
    pub violations: Tally<Violation>,
    /// The reports of agents that failed.
    pub failures: Tally<String>,
}

pub struct Tally<T> {
    pub count: u64,
    pub examples: Vec<T>,
}

/// How long a finished agent's hops took, by the clocks of the places.
pub struct Journey {
    pub cargo_bytes: u64,
    /// In seconds since 1970.
    pub started: f64,
    pub hop_times_us: Vec<i64>,
    /// After each hop, the exchange with its partner. Empty if it has none.
    pub talk_times_us: Vec<i64>,
    /// After each hop, its transaction in PostgreSQL. Empty if it made none.
    pub transaction_times_us: Vec<i64>,
    /// For each hop, whether it left its region. Empty if there are no regions.
    pub crossings: Vec<bool>,
}

/// What the agent's `main` returns.
#[derive(Deserialize)]
struct AgentResult<'a> {
    #[serde(borrow)]
    findings: Vec<Finding<'a>>,
    version: u64,
    digest: &'a str,
    started: f64,
    hop_times_us: Vec<i64>,
    /// The partner's answers: each is the sum of the quantities found so far.
    #[serde(default)]
    totals: Vec<i64>,
    #[serde(default)]
    talk_times_us: Vec<i64>,
    #[serde(default)]
    transaction_times_us: Vec<i64>,
    #[serde(default)]
    old_lots: u32,
    #[serde(default)]
    audit: u64,
}

#[derive(Deserialize)]
struct Finding<'a> {
    depot: &'a str,
    key: &'a str,
    qty: i64,
    rev: u32,
}

impl Checker {
    pub fn new(workload: Arc<Workload>) -> Checker {
        let open_depot = |depot| {
            let open_chain = |sku| Chain::new(workload.opening_quantity(depot, sku));
            let skus = if workload.stock().is_some() { 0 } else { workload.skus_at(depot) };
            Mutex::new((0..skus).map(open_chain).collect())
        };
        Checker {
            ended: (0..workload.agents.div_ceil(AGENTS_PER_WORD))
                .map(|_| AtomicU64::new(0))
                .collect(),
            chains: (0..workload.depots().len()).map(open_depot).collect(),
            books: workload.depots().iter().map(|_| Mutex::default()).collect(),
            verdict: Mutex::default(),
            allows_salted_ids: false,
            workload,
        }
    }

    /// Only a night that chooses its registrars launches under such ids.
    pub fn allowing_salted_ids(self, allows_salted_ids: bool) -> Checker {
        Checker { allows_salted_ids, ..self }
    }

    /// Checks the JSON that a launch returned. Only one that followed its route has a journey.
    pub fn check_result(&self, id: &str, json: &str) -> Option<Journey> {
        self.journey(id, json).map_err(|violation| self.note(violation)).ok()
    }

    /// For a launch that ended with a report and no result.
    pub fn check_failure(&self, id: &str, report: &str) {
        if let Err(violation) = self.mark_ended(id) {
            self.note(violation);
        }
        self.verdict.lock().failures.add(format!("launch {id}: {report}"));
    }

    /// For when every launch has been acknowledged, and the cluster has no more outcomes to give.
    /// A night that ran out of time has launched only the first of its agents.
    pub fn check_all_ended(&self, launched: u64) {
        for agent in 0..self.workload.agents {
            let (word, bit) = self.ended_bit(agent);
            let id = || workload::launch_id(agent);
            match (agent < launched, word.load(Ordering::Relaxed) & bit != 0) {
                (true, false) => self.note(Violation::NoResult { id: id() }),
                (false, true) => self.note(Violation::NeverLaunched { id: id() }),
                _ => {}
            }
        }
    }

    /// Takes each of a depot's keys with its JSON, after the last result.
    pub fn check_table<'a>(&self, depot: usize, rows: impl Iterator<Item = (&'a str, &'a str)>) {
        let mut values = vec![None; self.workload.skus_at(depot) as usize];
        for (key, json) in rows {
            if let Some(value) =
                workload::sku_of_key(key).and_then(|sku| values.get_mut(sku as usize))
            {
                *value = Some(json);
            }
        }
        let chains = self.chains[depot].lock();
        for (sku, (chain, json)) in (0..).zip(chains.iter().zip(values)) {
            if let Err(violation) = self.check_row(depot, sku, chain, json) {
                self.note(violation);
            }
        }
    }

    pub fn check_place_is_empty(&self, place: &str, agents: u64, in_doubt: u64) {
        if agents > 0 || in_doubt > 0 {
            self.note(Violation::LeftBehind { place: place.to_owned(), agents, in_doubt });
        }
    }

    pub fn take_verdict(&self) -> Verdict {
        std::mem::take(&mut self.verdict.lock())
    }

    fn journey(&self, id: &str, json: &str) -> Result<Journey, Violation> {
        let agent = self.mark_ended(id)?;
        let plan = self.workload.plan(agent);
        let result: AgentResult = serde_json::from_str(json).map_err(|error| {
            Violation::Unreadable { id: id.to_owned(), reason: error.to_string() }
        })?;
        if let Some(stop) = self.first_stop_missed(&plan, &result) {
            return Err(Violation::OffRoute { id: id.to_owned(), stop });
        }
        let (launched, ran) = (self.workload.version_of(agent), result.version);
        if ran != launched {
            self.note(Violation::WrongVersion { id: id.to_owned(), launched, ran });
        }
        if result.digest != self.workload.digest(&plan) {
            self.note(Violation::WrongCargo { id: id.to_owned() });
        }
        if self.workload.variant().talk && !result.has_right_totals() {
            self.note(Violation::WrongAnswers { id: id.to_owned() });
        }
        let (mut old_lots, mut turns) = (0, 0);
        for (stop, finding) in plan.route.iter().zip(&result.findings) {
            old_lots += self.add_visit(stop, Row { qty: finding.qty, rev: finding.rev });
            turns += u64::from(stop.turns);
        }
        if (result.old_lots, result.audit) != (old_lots, workload::stock::audit(turns)) {
            self.note(Violation::WrongWork { id: id.to_owned() });
        }
        let AgentResult { started, hop_times_us, talk_times_us, transaction_times_us, .. } = result;
        let crossings = self.workload.crossings(&plan);
        Ok(Journey {
            cargo_bytes: plan.cargo_bytes,
            started,
            hop_times_us,
            talk_times_us,
            transaction_times_us,
            crossings,
        })
    }

    /// Returns the agent's number, if this is its first outcome.
    fn mark_ended(&self, id: &str) -> Result<u64, Violation> {
        let salted = || workload::agent_of_salted_launch(id).filter(|_| self.allows_salted_ids);
        let agent = workload::agent_of_launch(id).or_else(salted);
        let agent = agent.filter(|agent| *agent < self.workload.agents);
        let agent = agent.ok_or_else(|| Violation::NeverLaunched { id: id.to_owned() })?;
        let (word, bit) = self.ended_bit(agent);
        if word.fetch_or(bit, Ordering::Relaxed) & bit != 0 {
            return Err(Violation::TwoResults { id: id.to_owned() });
        }
        Ok(agent)
    }

    fn ended_bit(&self, agent: u64) -> (&AtomicU64, u64) {
        (&self.ended[(agent / AGENTS_PER_WORD) as usize], 1 << (agent % AGENTS_PER_WORD))
    }

    /// Each stop must have one finding and one hop, and nothing may follow the last.
    fn first_stop_missed(&self, plan: &Plan, result: &AgentResult) -> Option<usize> {
        let was_made = |(stop, finding): &(&Stop, &Finding)| {
            finding.depot == self.workload.depots()[stop.depot]
                && finding.key == self.workload.finding_key(stop)
        };
        let made = plan.route.iter().zip(&result.findings).take_while(was_made).count();
        let lengths = [plan.route.len(), result.findings.len(), result.hop_times_us.len()];
        (lengths != [made; 3]).then_some(made)
    }

    /// Returns how many old lots the visit must have counted.
    fn add_visit(&self, stop: &Stop, seen: Row) -> u32 {
        let (old_lots, added) = match self.workload.stock() {
            Some(stock) => self.books[stop.depot].lock().add(stock, stop, seen),
            None => {
                (0, self.chains[stop.depot].lock()[stop.sku as usize].add(seen, stop.correction))
            }
        };
        if let Err(cause) = added {
            let depot = self.workload.depots()[stop.depot].clone();
            self.note(Violation::BrokenChain {
                depot,
                key: self.workload.finding_key(stop),
                cause,
            });
        }
        old_lots
    }

    fn check_row(
        &self,
        depot: usize,
        sku: u32,
        chain: &Chain,
        json: Option<&str>,
    ) -> Result<(), Violation> {
        let row = json.and_then(|json| serde_json::from_str::<Row>(json).ok());
        if chain.end().is_ok_and(|end| row == Some(end)) {
            return Ok(());
        }
        let (depot, key) = self.names(depot, sku);
        let found = json.unwrap_or("missing").to_owned();
        Err(match chain.end() {
            Ok(end) => Violation::WrongRow { depot, key, end, found },
            Err(cause) => Violation::BrokenChain { depot, key, cause },
        })
    }

    fn names(&self, depot: usize, sku: u32) -> (String, String) {
        (self.workload.depots()[depot].clone(), workload::sku_key(sku))
    }

    pub(crate) fn note(&self, violation: Violation) {
        self.verdict.lock().violations.add(violation);
    }
}

impl AgentResult<'_> {
    /// A message that was lost, repeated or overtaken, either way, would change a total.
    fn has_right_totals(&self) -> bool {
        let add = |total: &mut i64, finding: &Finding| {
            *total = total.wrapping_add(finding.qty);
            Some(*total)
        };
        self.findings.iter().scan(0, add).eq(self.totals.iter().copied())
    }
}

impl<T> Tally<T> {
    fn add(&mut self, example: T) {
        self.count += 1;
        if self.examples.len() < EXAMPLES_KEPT {
            self.examples.push(example);
        }
    }
}

impl<T> Default for Tally<T> {
    fn default() -> Tally<T> {
        Tally { count: 0, examples: Vec::new() }
    }
}
