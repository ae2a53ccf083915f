//! Faults that are tolerated, and that once stalled a place or a repair for good.

use waypoint_node::{METADATA_GROUP, Settings};

use super::*;
use crate::world::Stop;

fn with_settings(scenario: Scenario, settings: Settings) -> Scenario {
    Scenario { settings, ..scenario }
}

fn restart(sim: &Sim, nodes: &[NodeId]) -> Checked {
    nodes.iter().try_for_each(|node| sim.world().stop(*node, Stop::PowerLost))?;
    nodes.iter().try_for_each(|node| sim.world().start(*node))
}

fn cut(sim: &Sim, a: NodeId, b: NodeId) {
    sim.world().network.cuts.extend([(a, b), (b, a)]);
}

fn replacing_after(seconds: u32) -> Settings {
    Settings { replace_after: seconds * SECOND, ..Settings::default() }
}

#[test]
fn a_place_serves_after_its_other_replicas_restart_beside_a_dead_node() {
    run(
        || with_settings(cluster(3, 1), Settings::default()),
        async |sim| {
            sim.world().stop(N0, Stop::PowerLost)?;
            let mut before = write(sim, PLACE).await;
            sim.sleep(5 * SECOND).await;
            for nodes in [&[N1][..], &[N2], &[N1, N2]] {
                restart(sim, nodes)?;
                let after = write(sim, PLACE).await;
                require!(after > before, "a write was lost");
                before = after;
            }
            Ok(())
        },
    );
}

/// The restarts go on throughout the moves, so some fall in each of their stages.
#[test]
fn a_dead_node_of_the_metadata_group_is_replaced_while_the_others_keep_restarting() {
    run(
        || with_settings(cluster(5, 5), replacing_after(8)),
        async |sim| {
            let [dead, a, b] = sim.map().replicas(METADATA_GROUP)[..] else { unreachable!() };
            sim.world().stop(dead, Stop::PowerLost)?;
            sim.sleep(5 * SECOND).await;
            restart(sim, &[a, b])?;
            let mut version = sim.map().version;
            while sim.map().groups_at(dead).next().is_some() {
                if std::mem::replace(&mut version, sim.map().version) != version {
                    restart(sim, &[a, b])?;
                }
                sim.sleep(SECOND / 1000).await;
            }
            wait_until_arranged(sim).await
        },
    );
}

#[test]
fn two_replicas_that_cannot_reach_each_other_recover_through_the_third() {
    run(
        || cluster(3, 1),
        async |sim| {
            cut(sim, N1, N2);
            restart(sim, &[N1, N2])?;
            write(sim, PLACE).await;
            Ok(())
        },
    );
}
