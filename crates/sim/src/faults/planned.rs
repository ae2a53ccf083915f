//! Planned stops: a node is asked to stop, transfers its leaderships, and is started again.
//!
//! These stops run alongside the storm, so a transfer can overlap with any other fault or transfer.

use std::time::Duration;

use futures_util::future::try_join_all;
use waypoint_node::{Node, NodeId};

use super::process::restart;
use crate::check::{Checked, require};
use crate::random::Random;
use crate::sim::Sim;
use crate::world::Stop;

/// A node allows itself three seconds, by a clock that may be slow. Time spent paused does not count.
const STOPS_WITHIN: Duration = Duration::from_millis(5100);
const POLL_EVERY: Duration = Duration::from_millis(1);

pub async fn stop_nodes_on_purpose(sim: &Sim) -> Checked {
    let Some(seed) = sim.scenario.planned_stops_seed else { return Ok(()) };
    let mut random = Random::new(seed);
    let gap_max_ms = random.scale(200..=4000);
    loop {
        sim.sleep(random.millis(1..=gap_max_ms) / sim.scenario.haste).await;
        if !sim.is_stormy() {
            return Ok(());
        }
        let nodes = if random.percent(15) { sim.nodes() } else { vec![random.pick(&sim.nodes())] };
        let stops = nodes.into_iter().map(|node| {
            let down_for = random.millis(1..=2000) / sim.scenario.haste;
            stop_and_start(sim, node, down_for)
        });
        try_join_all(stops).await?;
    }
}

async fn stop_and_start(sim: &Sim, node: NodeId, down_for: Duration) -> Checked {
    let life = sim.world().host(node).life();
    let led_before = sim.world().host(node).places_led();
    sim.tell(format_args!("{node} is asked to stop"));
    sim.world().want_stop(node);
    let mut taken = Duration::ZERO;
    while !sim.world().host(node).node().is_some_and(Node::may_stop) {
        sim.sleep(POLL_EVERY).await;
        if life.is_none() || sim.world().host(node).life() != life {
            sim.reach("planned stop: overtaken by a crash");
            return Ok(());
        }
        taken += if sim.world().is_paused(node) { Duration::ZERO } else { POLL_EVERY };
        require!(taken <= STOPS_WITHIN, "{node} was asked to stop {taken:?} ago");
    }
    // `led_before` counts only places, but `led_after` also counts the metadata group, whose
    // leadership should be transferred too.
    let led_after = sim.world().host(node).status().map_or(0, |status| status.led.len());
    sim.reach(match (led_before, led_after) {
        (0, 0) => "planned stop: nothing to hand over",
        (_, 0) => "planned stop: no lead left",
        _ => "planned stop: some lead left",
    });
    restart(sim, node, Stop::Killed, down_for).await
}
