//! A workload whose steps run side by side at one place, and conflict. Its agents check their own isolation.

use serde_json::{Value, json};

use super::{Draw, Ending, LONG_STEP_WORK, Plan};
use crate::programs::source;
use crate::random::Random;

/// Enough iterations of an empty loop that a step outgrows the threads for short steps.
const VERY_LONG_STEP_WORK: u64 = 3_000_000;

pub fn stocktake(draw: &mut Draw<'_>) -> Plan {
    let (places, aisles) = ([draw.place(), draw.place()], draw.random.number(1..=4));
    let random = &mut *draw.random;
    let visit = |random: &mut Random| {
        let aisle = random.number(0..=aisles - 1);
        let other = if random.percent(20) { random.number(0..=aisles - 1) } else { aisle };
        let work = match random.percent(1) {
            true => VERY_LONG_STEP_WORK,
            false => random.pick(&[0, LONG_STEP_WORK]),
        };
        json!([aisle, other, work, random.percent(30)])
    };
    let rounds: Vec<Vec<Value>> = (0..random.number(2..=12))
        .map(|_| (0..random.number(1..=3)).map(|_| visit(random)).collect())
        .collect();
    let deliveries: Vec<u64> =
        (0..random.number(0..=6)).map(|_| random.number(0..=aisles - 1)).collect();
    let ending = Ending::Returns(json!(rounds.iter().map(Vec::len).sum::<usize>()));
    Plan::new(source!("stocktake"), json!([places, aisles, rounds, deliveries]), ending)
}
