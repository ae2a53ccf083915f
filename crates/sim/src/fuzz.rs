//! A seed's own run, with garbled copies of its packets delivered among the real ones.
//!
//! The protocol does not outlast peers that lie, so a broken promise only ends the run. What is
//! checked is that no node panics, except to stop at a record in its log that is readable and false.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::select;

use crate::sim::Sim;
use crate::world::Forger;
use crate::{Detail, Features, Run, describe_panic, story};

/// The checks that a replica makes of a committed record against its state. Only then can they be
/// made, and a replica that skipped the record would differ from the others for ever, so it stops.
const FALSE_RECORDS: [&str; 6] = [
    "an offer is decided twice",
    "only a resident is revised",
    "a delta copies only what the earlier image has",
    "an agent in doubt has taken a step",
    "a verdict is for an agent in doubt",
    "a launch is made twice",
];

pub fn is_stop_at_a_false_record(panic: &str) -> bool {
    FALSE_RECORDS.iter().any(|check| panic.contains(check))
}

/// Gives some of the forgeries too, readable or not.
pub fn run_with_forgeries(seed: u64, detail: Detail) -> (Run, Vec<Bytes>) {
    let sim = Sim::new(Features::default(), seed, detail);
    sim.world().forger = Some(Forger::new(seed));
    let script = async {
        // A simulated client panics at a reply of the wrong kind, which is no fault of a node's.
        let story = AssertUnwindSafe(story::tell(&sim)).catch_unwind();
        // After lies the work may never end, so the run stops with the storm.
        select(pin!(story), pin!(sim.sleep(sim.scenario.storm))).await;
        Ok(())
    };
    let told = catch_unwind(AssertUnwindSafe(|| sim.drive(script)));
    let samples = sim.world().forger.take().map(|forger| forger.samples).unwrap_or_default();
    (sim.into_world().conclude(told.map(drop).map_err(describe_panic)), samples)
}
