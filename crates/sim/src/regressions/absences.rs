//! Sound nodes come back to a cluster whose map has moved on, and only nodes that they do not know can tell them so.

use waypoint_node::METADATA_GROUP;

use super::*;
use crate::faults::restart;

const N4: NodeId = NodeId(4);

async fn remove(sim: &Sim, node: NodeId) -> Checked {
    edit(sim, Edit::DrainNode(node)).await?;
    wait_until(sim, "the node has been removed", || sim.map().removed().contains(&node)).await?;
    sim.sleep(SECOND).await;
    sim.world().stop(node, Stop::Killed)
}

#[test]
fn two_nodes_that_know_only_each_other_rejoin_a_cluster_whose_first_nodes_are_gone() {
    run(
        || cluster(5, 1),
        async |sim| {
            isolate(sim, &[N3, N4]);
            for first in [N0, N1, N2] {
                let added = add_node(sim).await?;
                isolate(sim, &[N3, N4]);
                sim.world().start(added)?;
                remove(sim, first).await?;
            }
            heal(sim);
            wait_until_recovered(sim, N3).await?;
            wait_until_recovered(sim, N4).await
        },
    );
}

/// The metadata group has no quorum without them, so it can neither answer them nor mark one of them as down.
#[test]
fn an_old_disk_and_a_node_that_was_cut_off_rejoin_after_their_peer_was_replaced() {
    run(
        || cluster(3, 1),
        async |sim| {
            write(sim, PLACE).await;
            sim.sleep(SECOND).await;
            let old = sim.world().host(N1).disk.durable.clone();
            isolate(sim, &[N2]);
            let added = add_node(sim).await?;
            isolate(sim, &[N2]);
            sim.world().start(added)?;
            remove(sim, N0).await?;
            let before = write(sim, PLACE).await;
            isolate(sim, &[N1, N2]);
            restart_with(sim, N1, old)?;
            heal(sim);
            wait_until_recovered(sim, N1).await?;
            require!(write(sim, PLACE).await > before, "a write was lost");
            Ok(())
        },
    );
}

#[test]
fn a_node_rejoins_after_more_elections_than_the_map_has_room_for_milestones() {
    run_within(
        2000 * SECOND,
        || cluster(5, 5),
        async |sim| {
            sim.world().stop(N4, Stop::PowerLost)?;
            let (first, mut sizes) = (sim.map(), Vec::new());
            while sizes.len() < 300 {
                let map = sim.map();
                let is_leader = |node: &NodeId| leads(sim, *node, METADATA_GROUP);
                if let Some(leader) = map.members(METADATA_GROUP).find(is_leader) {
                    restart(sim, leader, Stop::Killed, Duration::ZERO).await?;
                }
                sim.sleep(2 * SECOND).await;
                sizes.extend((sim.map().version > map.version).then(|| sim.map().encode().len()));
            }
            require!(!sim.map().reaches_back_to(&first), "the map still has every milestone");
            require!(sizes[299] < sizes[269] + 60, "the map keeps growing: {sizes:?}");
            sim.world().start(N4)?;
            wait_until_recovered(sim, N4).await
        },
    );
}
