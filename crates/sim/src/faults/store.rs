//! Faults that strike a node's store and not its log, or the other way round.

use waypoint_node::Stored;

use super::Strike;
use super::disk::replace_disk;
use crate::check::Checked;

/// Flushes find no room, although the log's smaller writes do.
pub async fn fill_store(strike: Strike<'_>) -> Checked {
    strike.sim.world().host(strike.victim).disk.store_fillers += 1;
    strike.sim.world().want_checkpoints(strike.victim);
    strike.last().await;
    strike.sim.world().host(strike.victim).disk.store_fillers -= 1;
    Ok(())
}

/// Only the log, or only the store, is emptied or restored from a backup.
pub async fn roll_back_one_half(mut strike: Strike<'_>) -> Checked {
    let (sim, victim) = (strike.sim, strike.victim);
    let contents = || sim.world().host(victim).disk.durable.clone();
    let old = if strike.random.percent(80) { contents() } else { Stored::default() };
    sim.world().want_checkpoints(victim);
    sim.sleep(strike.random.millis(5..=5000) / sim.scenario.haste).await;
    let mixed = match strike.random.percent(50) {
        true => Stored { store: old.store, ..contents() },
        false => Stored { store: contents().store, ..old },
    };
    replace_disk(strike, mixed).await
}
