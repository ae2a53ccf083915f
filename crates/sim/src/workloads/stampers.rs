//! Workloads for the order of times, with steps of all lengths. `check/time_order.rs` sees those that act, and the auditors
//! check themselves.

use serde_json::{Value, json};

use super::{Draw, Ending, LONG_STEP_WORK, Plan};
use crate::programs::source;
use crate::random::Random;

/// Enough iterations of an empty loop that a step outgrows the threads for short steps.
const VERY_LONG_STEP_WORK: u64 = 3_000_000;

pub fn stampers(draw: &mut Draw<'_>) -> Plan {
    let places = [draw.start(), draw.start(), draw.place()];
    let random = &mut *draw.random;
    let visit = |random: &mut Random| {
        let work = match random.percent(4) {
            true => VERY_LONG_STEP_WORK,
            false => random.pick(&[0, LONG_STEP_WORK]),
        };
        let (place, pause) = (random.pick(&places), random.pick(&[0.0, 0.001, 0.02, 0.3]));
        json!([place, pause, work, random.pick(&["send", "count", "stamp"])])
    };
    let rounds: Vec<Vec<Value>> = (0..random.number(2..=10))
        .map(|_| (0..random.number(1..=6)).map(|_| visit(random)).collect())
        .collect();
    let counts = rounds.iter().flatten().filter(|visit| visit[3] == "count").count();
    Plan::new(source!("stampers"), json!([places, rounds]), Ending::Returns(json!(counts)))
}

pub fn auditors(draw: &mut Draw<'_>) -> Plan {
    let (shop, other) = (draw.place(), draw.place());
    let random = &mut *draw.random;
    let visit = |random: &mut Random| {
        let (is_away, pause) = (random.percent(50), random.pick(&[0.0, 0.0, 0.001, 0.02]));
        let (work, readings) = (random.pick(&[0, LONG_STEP_WORK]), random.pick(&[1, 1, 9, 1500]));
        json!([is_away, pause, work, readings, random.pick(&["sell", "stamp", "audit", "audit"])])
    };
    let rounds: Vec<Vec<Value>> = (0..random.number(4..=12))
        .map(|_| (0..random.number(2..=6)).map(|_| visit(random)).collect())
        .collect();
    let sales = rounds.iter().flatten().filter(|visit| visit[4] != "audit").count();
    Plan::new(source!("auditors"), json!([shop, other, rounds]), Ending::Returns(json!(sales)))
}
