//! What must hold among a place's replicas after every turn. A breach of these may take a rare
//! second fault to reach a client, so they are checked where they begin.

use std::collections::{BTreeMap, BTreeSet};

use waypoint_node::{ClusterMap, KEEPER, NodeId};
use waypoint_place::{PlaceId, Standing, State};

use super::{Checked, require};
use crate::world::Host;

#[derive(Default)]
pub struct Replicas {
    /// The state that the first replica to stop at each index had there.
    states: BTreeMap<(PlaceId, u64), (NodeId, State)>,
    /// The life of each replica's node, and its index, when it was last checked.
    checked: BTreeMap<(PlaceId, NodeId), (u64, u64)>,
    /// By the map of some node, and so by a committed one.
    retired: BTreeSet<PlaceId>,
    has_seen_moves: bool,
}

impl Replicas {
    pub fn check(&mut self, map: &ClusterMap, hosts: &[Host], id: NodeId) -> Checked {
        let host = &hosts[id.0 as usize];
        let (Some(node), Some(life)) = (host.node(), host.life()) else { return Ok(()) };
        self.has_seen_moves |= !node.map().seatings.is_empty();
        // A keeper that is founded again counts its entries from the start.
        let keeper = (node.map().seating(KEEPER).founded == 0).then_some(KEEPER);
        for place in node.map().place_ids().chain(keeper) {
            if matches!(
                node.map().standing(place),
                Some(Standing::Retired { .. } | Standing::Lost { .. })
            ) {
                self.retired.insert(place);
            }
            let Some((index, state)) = node.replica(place) else {
                self.checked.remove(&(place, id));
                continue;
            };
            let before = self.checked.insert((place, id), (life, index));
            if before == Some((life, index)) {
                continue;
            }
            require!(before < Some((life, index)), "{id} went back to {index} of {place:?}");
            if let Some((other, theirs)) = self.states.get(&(place, index)) {
                require!(state == theirs, "{id} and {other} differ at {index} of {place:?}");
                continue;
            }
            if self.states.range((place, index)..=(place, u64::MAX)).next().is_none() {
                match self.has_seen_moves {
                    true => check_was_durable(map, hosts, place, index)?,
                    false => {
                        check_is_durable(map, hosts, place, index, self.retired.contains(&place))?
                    }
                }
            }
            self.states.insert((place, index), (id, state.clone()));
        }
        Ok(())
    }
}

/// What has been applied is on a majority of disks, or was before one of them went bad, or
/// dropped the place because it had retired or been declared lost.
fn check_is_durable(
    map: &ClusterMap,
    hosts: &[Host],
    place: PlaceId,
    index: u64,
    has_retired: bool,
) -> Checked {
    let disks = map.replicas(place).iter().map(|node| &hosts[node.0 as usize].disk);
    let holders = disks
        .filter(|disk| {
            let was_dropped = has_retired && disk.last_index_kept(place.into()) >= index;
            disk.is_bad || disk.last_index(place.into()) >= index || was_dropped
        })
        .count();
    let is_majority = 2 * holders > map.replicas(place).len();
    require!(is_majority, "entry {index} of {place:?} was applied while on {holders} disks");
    Ok(())
}

/// Once seats change hands, the majority may be of the disks that held them then.
fn check_was_durable(first: &ClusterMap, hosts: &[Host], place: PlaceId, index: u64) -> Checked {
    let has_held = |it: &&Host| it.disk.is_bad || it.disk.last_index_kept(place.into()) >= index;
    let holders = hosts.iter().filter(has_held).count();
    let is_majority = 2 * holders > first.keepers.len();
    require!(is_majority, "entry {index} of {place:?} was applied while on {holders} disks");
    Ok(())
}
