//! Faults of a node's process and of its clocks.

use futures_util::future::try_join_all;
use waypoint_node::NodeId;

use super::Strike;
use crate::check::Checked;
use crate::sim::Sim;
use crate::world::Stop;

pub async fn crash(mut strike: Strike<'_>) -> Checked {
    let how = strike.random.pick(&[Stop::Killed, Stop::PowerLost]);
    restart(strike.sim, strike.victim, how, strike.duration).await
}

/// Every node loses power at once, and the nodes restart one by one.
pub async fn crash_all(mut strike: Strike<'_>) -> Checked {
    let restarts = strike.sim.nodes().into_iter().map(|node| {
        let down_for = strike.random.micros(1..=strike.duration.as_micros() as u64);
        restart(strike.sim, node, Stop::PowerLost, down_for)
    });
    try_join_all(restarts).await.map(drop)
}

/// A node that is down already is left to the fault that stopped it.
pub async fn restart(sim: &Sim, node: NodeId, how: Stop, down_for: std::time::Duration) -> Checked {
    if sim.world().host(node).life().is_none() {
        return Ok(());
    }
    sim.world().stop(node, how)?;
    sim.tell(format_args!("{node} stops: {how:?}"));
    sim.sleep(down_for).await;
    sim.tell(format_args!("{node} starts"));
    sim.world().start(node)
}

pub async fn pause(strike: Strike<'_>) -> Checked {
    strike.sim.world().pause(strike.victim, strike.duration);
    strike.last().await;
    Ok(())
}

pub async fn slow_jobs(mut strike: Strike<'_>) -> Checked {
    let slowness = strike.random.millis(10..=4000);
    strike.sim.world().host(strike.victim).job_slowness += slowness;
    strike.last().await;
    strike.sim.world().host(strike.victim).job_slowness -= slowness;
    Ok(())
}

/// Makes one of the victim's clocks jump. Unlike other faults, this is never undone.
pub async fn jump_clock(mut strike: Strike<'_>) -> Checked {
    if strike.sim.scenario.has_close_clocks {
        return Ok(());
    }
    let jump = strike.random.millis(10..=600_000);
    let mut world = strike.sim.world();
    let clock = &mut world.host(strike.victim).clock;
    match strike.random.below(3) {
        0 => clock.jump_steady_clock(jump),
        1 => clock.jump_wall_clock(jump.as_micros() as i64),
        _ => clock.jump_wall_clock(-(jump.as_micros() as i64)),
    }
    Ok(())
}
