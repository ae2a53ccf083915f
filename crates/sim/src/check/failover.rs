//! The places of a node whose disk hangs are soon led by other nodes.

use std::collections::BTreeSet;
use std::time::Duration;

use waypoint_node::{Node, NodeId};
use waypoint_place::PlaceId;

use super::{Checked, require};
use crate::sim::Sim;

pub const WITHIN: Duration = Duration::from_secs(5);

/// The groups in which one replica excludes another, with this node as its ally. The excluded one cannot be
/// readmitted while this node's disk hangs, which is the known issue K2c.
pub fn groups_that_need(sim: &Sim, ally: NodeId) -> BTreeSet<PlaceId> {
    let (map, world) = (sim.map(), sim.world());
    let needs_it = |place: &PlaceId| {
        let disks = map.members(*place).map(|node| &world.hosts[node.0 as usize].disk.durable);
        let stored = disks.filter_map(|disk| disk.groups.get(&(*place).into()));
        stored.flat_map(|it| &it.exclusion.pacts).any(|pact| pact.ally == ally)
    };
    map.groups_at(ally).filter(needs_it).collect()
}

/// Each group that the node shares with two others must be led by one of them, and not by the node.
pub fn check_is_replaced(sim: &Sim, victim: NodeId, excused: &BTreeSet<PlaceId>) -> Checked {
    let map = sim.map();
    let is_checked = |place: &PlaceId| map.replicas(*place).len() == 3 && !excused.contains(place);
    for place in map.groups_at(victim).filter(is_checked) {
        let leads = |node: &Node| node.status().led.iter().any(|led| led.place == place);
        let replicas = map.replicas(place).iter().copied();
        let leaders: Vec<NodeId> =
            replicas.filter(|node| sim.world().host(*node).node().is_some_and(leads)).collect();
        require!(
            !leaders.is_empty() && !leaders.contains(&victim),
            "{WITHIN:?} after {victim}'s disk hung, {place:?} is led by {leaders:?}"
        );
    }
    Ok(())
}
