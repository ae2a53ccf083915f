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
