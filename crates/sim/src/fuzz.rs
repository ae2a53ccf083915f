//! Fuzzing: a seed's usual run, with corrupted copies of its packets (*forgeries*) delivered among
//! the real ones.
//!
//! The protocol does not tolerate Byzantine peers, so a broken promise only ends the run. The check
//! is that no node panics, except to stop at a committed record that decodes but contradicts its
//! state.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::select;

use crate::sim::Sim;
use crate::world::Forger;
use crate::{Detail, Features, Run, describe_panic, story};

/// The messages of the checks that a replica makes when it applies a committed record. They cannot
/// be made earlier, and a replica that skipped the record would diverge for ever, so it stops
/// instead.
const FALSE_RECORDS: [&str; 7] = [
    "an offer is decided twice",
    "only a resident is revised",
    "a delta copies only what the earlier image has",
    "an agent in doubt has taken a step",
    "a verdict is for an agent in doubt",
    "a launch is made twice",
    "a write has no table",
];

pub fn is_stop_at_a_false_record(panic: &str) -> bool {
    FALSE_RECORDS.iter().any(|check| panic.contains(check))
}

/// Runs a seed with forgeries. Also returns a sample of them, whether or not they can be decoded.
pub fn run_with_forgeries(features: Features, seed: u64, detail: Detail) -> (Run, Vec<Bytes>) {
    let sim = Sim::new(features, seed, detail);
    sim.world().forger = Some(Forger::new(seed));
    let script = async {
        // A simulated client panics at a reply of the wrong kind, which is no fault of a node's.
        let story = AssertUnwindSafe(story::tell(&sim)).catch_unwind();
        // After forgeries the work may never finish, so the run stops when the storm does.
        select(pin!(story), pin!(sim.sleep(sim.scenario.storm))).await;
        Ok(())
    };
    let told = catch_unwind(AssertUnwindSafe(|| sim.drive(script)));
    let samples = sim.world().forger.take().map(|forger| forger.samples).unwrap_or_default();
    (sim.into_world().conclude(told.map(drop).map_err(describe_panic)), samples)
}
