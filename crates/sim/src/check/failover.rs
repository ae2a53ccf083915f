//! The places of a node whose disk hangs are soon led by other nodes.

use std::time::Duration;

use waypoint_node::{Node, NodeId};

use super::{Checked, require};
use crate::sim::Sim;

pub const WITHIN: Duration = Duration::from_secs(5);

/// Each group that the node shares with two others must be led by one of them, and not by the node.
pub fn check_is_replaced(sim: &Sim, victim: NodeId) -> Checked {
    let map = sim.map();
    for place in map.groups_at(victim).filter(|place| map.replicas(*place).len() == 3) {
        let leads = |node: &Node| node.status().led.iter().any(|led| led.place == place);
        let replicas = map.replicas(place).iter().copied();
        let leaders: Vec<NodeId> =
            replicas.filter(|node| sim.world().host(*node).node().is_some_and(leads)).collect();
        let is_its_ally = |node: &NodeId| {
            let mut world = sim.world();
            let stored = world.host(*node).disk.durable.groups.get(&place.into());
            stored.is_some_and(|it| it.exclusion.pacts.iter().any(|pact| pact.ally == victim))
        };
        require!(
            !leaders.is_empty() || !map.replicas(place).iter().any(is_its_ally),
            "K2c: a place did not fail over from a hung disk, because an exclusion could not end"
        );
        require!(
            !leaders.is_empty() && !leaders.contains(&victim),
            "{WITHIN:?} after {victim}'s disk hung, {place:?} is led by {leaders:?}"
        );
    }
    Ok(())
}
