//! What a night consists of, as a pure function of its seed.
//!
//! Nothing is stored: the launcher and the checker each draw an agent's [`Plan`] from the seed and
//! the agent's number, so two million agents cost no more memory than ten.

mod cargo;
mod regions;
mod size;
pub mod stock;
mod zipf;

use std::ops::RangeInclusive;
use std::sync::Arc;

use fastrand::Rng;
use serde::Serialize;
use twox_hash::XxHash3_64;

pub use cargo::Shape;
pub use size::{BANDS, StateSize, band_of};
use stock::Stock;
pub use stock::Visit;
use zipf::Zipf;

pub const SKUS_PER_DEPOT: u32 = 1000;
pub const MEAN_STOPS: u64 = 35;
pub const FIRST_VERSION: u64 = 1;
const STOPS: RangeInclusive<usize> = 20..=50;
const CORRECTIONS: RangeInclusive<i64> = -50..=50;
const OPENING_QUANTITIES: RangeInclusive<i64> = 0..=9999;
pub const DEPOT_SKEW: f64 = 0.8;
/// How many depots have [`Variant::rows`]. Hundreds of such tables would not fit on one machine.
pub const LARGE_DEPOTS: usize = 4;
const SKU_SKEW: f64 = 1.0;
/// Sets the night's rows apart from any others in the table.
const SKU_PREFIX: &str = "night-";

pub struct Workload {
    pub seed: u64,
    pub agents: u64,
    pub state: StateSize,
    pub shape: Shape,
    variant: Variant,
    /// The names of the places, busiest first.
    depots: Vec<String>,
    /// By depot. Empty if the cluster has none.
    regions: Vec<Option<String>>,
    depot_odds: Zipf,
    sku_odds: Zipf,
    /// With this, the depots have no inventory of SKUs.
    stock: Option<Arc<Stock>>,
}

/// How a night departs from the usual one, in search of a cliff.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Variant {
    /// The exponent of Zipf's distribution over the depots. At 0 all are equally busy.
    pub skew: f64,
    /// The share of all hops that go to the first depot: half at most, as none goes there twice running.
    pub hub: Option<f64>,
    /// The SKUs at each of the [`LARGE_DEPOTS`] busiest depots, where visits then spread evenly.
    pub rows: Option<u32>,
    /// Whether each agent exchanges a message with a partner on every visit.
    pub talk: bool,
    /// How many agents, in the middle of the night, are launched with a new version.
    pub release: Option<u64>,
    pub visit: Visit,
    /// Whether one working visit in ten also computes.
    pub computes: bool,
    /// The rows of all depots together, of which the busiest has a fifth.
    pub total_rows: Option<u64>,
    /// Clerks' requests a second.
    pub clerks: Option<u32>,
    /// A second owner's small agents a second.
    pub errands: Option<u32>,
    /// Other agents, which wait throughout.
    pub sleepers: Option<u64>,
    /// Whether four hops in five stay in their region.
    pub wide_area: bool,
}

impl Default for Variant {
    fn default() -> Variant {
        Variant {
            skew: DEPOT_SKEW,
            hub: None,
            rows: None,
            talk: false,
            release: None,
            visit: Visit::Plain,
            computes: true,
            total_rows: None,
            clerks: None,
            errands: None,
            sleepers: None,
            wide_area: false,
        }
    }
}

/// All that one agent will do.
pub struct Plan {
    /// Never its first stop, so that every stop is a hop.
    pub start: usize,
    pub route: Vec<Stop>,
    pub cargo_bytes: u64,
    pub cargo_seed: String,
}

#[derive(Clone, Copy)]
pub struct Stop {
    pub depot: usize,
    /// Or the aisle, if the depots have [`Stock`].
    pub sku: u32,
    pub correction: i64,
    /// Within the aisle.
    pub row: u32,
    /// Of the arithmetic that the visit does.
    pub turns: u32,
}

/// Keeps the draws for one purpose independent of those for another.
#[derive(Clone, Copy)]
pub enum Purpose {
    Agent,
    Inventory,
    Crash,
    Aisle,
    Item,
    Clerk,
    Sleeper,
}

impl Workload {
    /// `None` with fewer than two depots, since an agent then has nowhere to go.
    pub fn new(
        seed: u64,
        agents: u64,
        depots: Vec<String>,
        state: StateSize,
        shape: Shape,
    ) -> Option<Workload> {
        let depot_odds = Zipf::new(depots.len(), DEPOT_SKEW);
        let sku_odds = Zipf::new(SKUS_PER_DEPOT as usize, SKU_SKEW);
        let variant = Variant::default();
        let workload = Workload {
            seed,
            agents,
            state,
            shape,
            variant,
            depots,
            regions: Vec::new(),
            depot_odds,
            sku_odds,
            stock: None,
        };
        (workload.depots.len() >= 2).then_some(workload)
    }

    pub fn vary(self, variant: Variant) -> Workload {
        let has_stock = variant.visit != Visit::Plain || variant.total_rows.is_some();
        let stock = has_stock.then(|| Arc::new(Stock::new(self.seed, self.depots.len(), variant)));
        Workload { variant, stock, depot_odds: Zipf::new(self.depots.len(), variant.skew), ..self }
    }

    pub fn stock(&self) -> Option<&Arc<Stock>> {
        self.stock.as_ref()
    }

    /// What the visit's finding must name.
    pub fn finding_key(&self, stop: &Stop) -> String {
        if self.stock.is_some() { stock::aisle_prefix(stop.sku) } else { sku_key(stop.sku) }
    }

    /// A row that the visit corrects.
    pub fn row_key(&self, stop: &Stop) -> String {
        if self.stock.is_some() { stock::row_key(stop.sku, stop.row) } else { sku_key(stop.sku) }
    }

    pub fn in_regions(self, regions: Vec<Option<String>>) -> Workload {
        if regions.iter().all(Option::is_none) { self } else { Workload { regions, ..self } }
    }

    /// It follows from the seed, so that no cluster has the code from an earlier night.
    pub fn released_version(&self) -> u64 {
        FIRST_VERSION + 1 + self.seed % u64::from(u32::MAX)
    }

    pub fn version_of(&self, agent: u64) -> u64 {
        let count = self.variant.release.unwrap_or(0);
        let first = self.agents.saturating_sub(count) / 2;
        let is_released = agent >= first && agent - first < count;
        if is_released { self.released_version() } else { FIRST_VERSION }
    }

    /// For each hop, whether it leaves its region. Empty if the cluster has no regions.
    pub fn crossings(&self, plan: &Plan) -> Vec<bool> {
        if self.regions.is_empty() {
            return Vec::new();
        }
        let cross = |at: &mut usize, stop: &Stop| {
            Some(self.regions[std::mem::replace(at, stop.depot)] != self.regions[stop.depot])
        };
        plan.route.iter().scan(plan.start, cross).collect()
    }

    pub fn variant(&self) -> Variant {
        self.variant
    }

    pub fn skus_at(&self, depot: usize) -> u32 {
        self.large_table_at(depot).unwrap_or(SKUS_PER_DEPOT)
    }

    pub fn depots(&self) -> &[String] {
        &self.depots
    }

    pub fn plan(&self, agent: u64) -> Plan {
        let mut random = self.random(Purpose::Agent, agent);
        let start = self.depot_odds.draw(&mut random);
        let (mut route, mut crossings_due): (Vec<Stop>, _) = (Vec::new(), 0);
        for _ in 0..random.usize(STOPS) {
            let previous = route.last().map_or(start, |stop| stop.depot);
            let depot = self.next_depot(previous, &mut crossings_due, &mut random);
            route.push(self.stop_at(depot, &mut random));
        }
        let cargo_bytes = self.state.draw(&mut random);
        Plan { start, route, cargo_bytes, cargo_seed: format!("{}/{agent}", self.seed) }
    }

    /// The arguments of the agent's `main`, as a JSON array.
    pub fn arguments(&self, plan: &Plan) -> String {
        let (shape, size, seed) = (self.shape, plan.cargo_bytes, &plan.cargo_seed);
        let stops = plan.route.iter().map(|it| (&self.depots[it.depot], self.finding_key(it), it));
        let arguments = if self.stock.is_some() {
            let route = stops.map(|(depot, key, it)| (depot, key, it.correction, it.row, it.turns));
            serde_json::to_string(&(Vec::from_iter(route), shape, size, seed, self.variant.visit))
        } else {
            let route = stops.map(|(depot, key, it)| (depot, key, it.correction));
            serde_json::to_string(&(Vec::from_iter(route), shape, size, seed))
        };
        arguments.expect("strings and integers are JSON")
    }

    /// What the agent must report, in hexadecimal.
    pub fn digest(&self, plan: &Plan) -> String {
        cargo::digest(self.shape, plan)
    }

    /// A SKU's `qty` before the night.
    pub fn opening_quantity(&self, depot: usize, sku: u32) -> i64 {
        let row = depot as u64 * u64::from(SKUS_PER_DEPOT) + u64::from(sku);
        self.random(Purpose::Inventory, row).i64(OPENING_QUANTITIES)
    }

    pub fn random(&self, purpose: Purpose, number: u64) -> Rng {
        random(self.seed, purpose, number)
    }

    pub fn stop_at(&self, depot: usize, random: &mut Rng) -> Stop {
        if let Some(stock) = &self.stock {
            return stock.draw(depot, random.i64(CORRECTIONS), random);
        }
        let sku = match self.large_table_at(depot) {
            Some(rows) => random.u32(..rows),
            None => self.sku_odds.draw(random) as u32,
        };
        Stop { depot, sku, correction: random.i64(CORRECTIONS), row: 0, turns: 0 }
    }

    fn depot_after(&self, previous: usize, random: &mut Rng) -> usize {
        // Of two depots, each has half the hops whatever is asked for.
        let hub = self.variant.hub.filter(|_| self.depots.len() > 2);
        // Only the hops that leave the other depots can go to the hub, so their odds are higher.
        if previous != 0 && hub.is_some_and(|share| random.f64() < share / (1.0 - share)) {
            return 0;
        }
        let mut depot = previous;
        while depot == previous || (depot == 0 && hub.is_some()) {
            depot = self.depot_odds.draw(random);
        }
        depot
    }

    fn large_table_at(&self, depot: usize) -> Option<u32> {
        self.variant.rows.filter(|_| depot < LARGE_DEPOTS)
    }
}

fn random(seed: u64, purpose: Purpose, number: u64) -> Rng {
    let name = [(purpose as u64).to_le_bytes(), number.to_le_bytes()];
    Rng::with_seed(XxHash3_64::oneshot_with_seed(seed, name.as_flattened()))
}

pub fn sku_key(sku: u32) -> String {
    format!("{SKU_PREFIX}{sku}")
}

/// The inverse of [`sku_key`]. `None` for a key that is not the night's.
pub fn sku_of_key(key: &str) -> Option<u32> {
    u32::try_from(canonical_number(key.strip_prefix(SKU_PREFIX)?)?).ok()
}

pub fn launch_id(agent: u64) -> String {
    format!("a{agent}")
}

/// Another id for the same agent, and so probably another home.
pub fn salted_launch_id(agent: u64, salt: u32) -> String {
    format!("a{agent}-{salt}")
}

/// The inverse of [`salted_launch_id`].
pub fn agent_of_salted_launch(id: &str) -> Option<u64> {
    let (plain, salt) = id.split_once('-')?;
    canonical_number(salt).and(agent_of_launch(plain))
}

/// The inverse of [`launch_id`].
pub fn agent_of_launch(id: &str) -> Option<u64> {
    canonical_number(id.strip_prefix('a')?)
}

/// Refuses `+7` and `07`, which `parse` alone would take for `7`.
fn canonical_number(digits: &str) -> Option<u64> {
    let is_canonical = digits == "0" || !digits.starts_with(['0', '+']);
    digits.parse().ok().filter(|_| is_canonical)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn workload(seed: u64) -> Workload {
        let depots = (0..600).map(|depot| format!("depot-{depot}")).collect();
        Workload::new(seed, 0, depots, StateSize::Mix, Shape::Blob).unwrap()
    }

    #[test]
    fn a_plan_depends_on_the_seed_and_the_agent_alone() {
        let arguments = |seed, agent| workload(seed).arguments(&workload(seed).plan(agent));
        assert_eq!(arguments(1, 7), arguments(1, 7));
        assert_ne!(arguments(1, 7), arguments(1, 8));
        assert_ne!(arguments(1, 7), arguments(2, 7));
    }

    #[test]
    fn a_hub_gets_its_share_and_visits_range_over_a_large_table() {
        let variant = Variant { hub: Some(0.33), rows: Some(1_000_000), ..Variant::default() };
        let workload = workload(1).vary(variant);
        let stops: Vec<Stop> = (0..5000).flat_map(|agent| workload.plan(agent).route).collect();
        let at_hub: Vec<u32> =
            stops.iter().filter(|stop| stop.depot == 0).map(|stop| stop.sku).collect();
        assert!((0.32..0.34).contains(&(at_hub.len() as f64 / stops.len() as f64)));
        assert!(at_hub.iter().filter(|sku| **sku >= 500_000).count() > at_hub.len() * 4 / 10);
        assert!(stops.iter().all(|stop| stop.sku < workload.skus_at(stop.depot)));
    }

    #[test]
    fn plans_have_the_stated_distributions() {
        let workload = workload(1);
        let plans: Vec<Plan> = (0..50_000).map(|agent| workload.plan(agent)).collect();
        for plan in &plans {
            assert!(STOPS.contains(&plan.route.len()));
            assert_ne!(plan.start, plan.route[0].depot);
            assert!(plan.route.windows(2).all(|pair| pair[0].depot != pair[1].depot));
        }
        let mean = |measure: fn(&Plan) -> f64| plans.iter().map(measure).sum::<f64>() / 50_000.0;
        assert!((34.8..35.2).contains(&mean(|plan| plan.route.len() as f64)));
        assert!((12.5..15.5).contains(&mean(|plan| plan.cargo_bytes as f64 / 1024.0)));
        // The first of 600 by Zipf 0.8 has 7.4%, and the first of 1,000 by Zipf 1.0 has 13.4%.
        assert!((0.068..0.08).contains(&mean(|plan| f64::from(plan.start == 0))));
        assert!((0.127..0.14).contains(&mean(|plan| f64::from(plan.route[0].sku == 0))));
    }
}
