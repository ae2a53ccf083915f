//! A sound node comes back to a cluster whose map has moved far on.

use waypoint_node::METADATA_GROUP;

use super::*;
use crate::faults::restart;

const N4: NodeId = NodeId(4);

/// N4 may be replaced in the last rounds, which come after ten minutes. What that adds to the map is no milestone.
fn size_without_n4(map: &ClusterMap, first: &ClusterMap) -> usize {
    let mut map = map.clone();
    map.down.remove(&N4);
    for group in first.groups_at(N4) {
        map.slot_assignments.remove(&group.0);
    }
    map.encode().len()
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
                sizes.extend(
                    (sim.map().version > map.version).then(|| size_without_n4(&sim.map(), &first)),
                );
            }
            require!(!sim.map().reaches_back_to(&first), "the map still has every milestone");
            require!(sizes[299] < sizes[269] + 60, "the map keeps growing: {sizes:?}");
            sim.world().start(N4)?;
            wait_until_recovered(sim, N4).await
        },
    );
}

/// Adds a node in place of each of these, while the nodes that are `away` hear nothing.
async fn replace_without(sim: &Sim, old: &[NodeId], away: &[NodeId]) -> Checked {
    for &node in old {
        let added = add_node(sim).await?;
        isolate(sim, away);
        sim.world().start(added)?;
        sim.sleep(5 * SECOND).await;
        edit(sim, Edit::DrainNode(node)).await?;
        wait_until(sim, "the node has been removed", || sim.map().removed().contains(&node))
            .await?;
        sim.sleep(SECOND).await;
        sim.world().stop(node, Stop::Killed)?;
    }
    Ok(())
}

/// Cuts these nodes off, replaces all the others, and waits until these have rejoined.
async fn replace_all_but(sim: &Sim, away: &[NodeId]) -> Checked {
    let others = Vec::from_iter(sim.nodes().into_iter().filter(|it| !away.contains(it)));
    isolate(sim, away);
    replace_without(sim, &others, away).await?;
    require!(status(sim, away[0]).map_version < sim.map().version, "they have heard of that");
    heal(sim);
    for node in away {
        wait_until_recovered(sim, *node).await?;
    }
    Ok(())
}

fn spare_nodes(sim: &Sim) -> Vec<NodeId> {
    sim.nodes().into_iter().filter(|it| sim.map().groups_at(*it).next().is_none()).collect()
}

#[test]
fn spare_nodes_that_were_cut_off_rejoin_although_all_the_others_have_been_replaced() {
    for nodes in [4, 7] {
        run(|| cluster(nodes, 1), async |sim| replace_all_but(sim, &spare_nodes(sim)).await);
    }
}

#[test]
fn a_place_that_was_cut_off_whole_rejoins_although_all_other_nodes_have_been_replaced() {
    run(
        || cluster(9, 1),
        async |sim| {
            let up = spare_nodes(sim).into_iter().collect();
            let map = edit(sim, Edit::AddPlace { name: "north".into(), region: None, up }).await?;
            let (island, before) = (map.replicas(PlaceId(1)), write(sim, PlaceId(1)).await);
            require!(island.iter().all(|it| map.neighbours_of(*it).len() == 2), "it is no island");
            replace_all_but(sim, island).await?;
            require!(write(sim, PlaceId(1)).await > before, "a write was lost");
            Ok(())
        },
    );
}

#[test]
fn an_old_disk_waits_for_a_witness_that_is_down_but_not_for_one_that_is_as_far_behind() {
    run(
        || cluster(4, 1),
        async |sim| {
            write(sim, PLACE).await;
            sim.sleep(SECOND).await;
            let old = sim.world().host(N1).disk.durable.clone();
            sim.world().stop(N3, Stop::Killed)?;
            replace_without(sim, &[N0, N2], &[N3]).await?;
            let before = write(sim, PLACE).await;
            heal(sim);
            restart_with(sim, N1, old)?;
            sim.sleep(20 * SECOND).await;
            require!(status(sim, N1).map_version < sim.map().version, "n1 has not waited for n3");
            sim.world().start(N3)?;
            wait_until_recovered(sim, N1).await?;
            wait_until_recovered(sim, N3).await?;
            require!(write(sim, PLACE).await > before, "a write was lost");
            Ok(())
        },
    );
}

/// The node would then admit a token whose revocation it has confirmed.
#[test]
fn peers_that_were_away_do_not_confirm_a_map_that_an_old_disk_has_brought_back() {
    run(
        || cluster(9, 1),
        async |sim| {
            let up = spare_nodes(sim).into_iter().collect();
            let map = edit(sim, Edit::AddPlace { name: "north".into(), region: None, up }).await?;
            let island = map.replicas(PlaceId(1));
            write(sim, PlaceId(1)).await;
            sim.sleep(5 * SECOND).await;
            let (node, old) = (island[0], sim.world().host(island[0]).disk.durable.clone());
            isolate(sim, &island[1..]);
            let version = sim.map().version;
            sim.ask(N0, Request::EditMap(Edit::Outdate(version)), 5 * SECOND).await;
            wait_until(sim, "it has the edit", || status(sim, node).map_version > version).await?;
            sim.world().stop(node, Stop::PowerLost)?;
            heal(sim);
            isolate(sim, island);
            restart_with(sim, node, old)?;
            sim.sleep(10 * SECOND).await;
            require!(status(sim, node).recovering > 0, "it trusts its old map");
            heal(sim);
            wait_until_recovered(sim, node).await
        },
    );
}
