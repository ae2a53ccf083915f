//! Checks that a place with a region has its replicas on three different hosts of that region.

use std::collections::BTreeSet;

use waypoint_node::ClusterMap;

use super::{Checked, require};

/// This must hold for every map, even in the middle of a change.
pub fn check_slots(map: &ClusterMap) -> Checked {
    for place in map.groups() {
        let Some(region) = map.region_of_place(place) else { continue };
        let replicas = map.replicas(place);
        let is_at_home = replicas.iter().all(|node| map.region_of_node(*node) == Some(region));
        require!(is_at_home, "place {} of {region} has its replicas at {replicas:?}", place.0);
        let hosts: BTreeSet<_> = replicas.iter().map(|it| &map.nodes[it.0 as usize].host).collect();
        require!(hosts.len() == 3, "place {} has replicas only on {hosts:?}", place.0);
    }
    Ok(())
}
