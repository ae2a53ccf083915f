//! Invariants among a place's replicas, checked after every turn of a node. A violation may need a
//! rare second fault before a client can see it, so these checks read the replicas directly.

use std::collections::{BTreeMap, BTreeSet};

use waypoint_node::{ClusterMap, METADATA_GROUP, NodeId};
use waypoint_place::{PlaceId, Standing, State};

use super::memory::check_header;
use super::{Checked, require};
use crate::world::Host;

#[derive(Default)]
pub struct Replicas {
    /// The states that replicas have had at each index. They differ only in how they were elided.
    states: BTreeMap<(PlaceId, u64), Vec<(NodeId, State)>>,
    /// For each replica, which run of its node's process was last checked, and at which applied
    /// index.
    checked: BTreeMap<(PlaceId, NodeId), (u64, u64)>,
    /// The places that some node's map, and so a committed map, shows as retired or lost.
    retired: BTreeSet<PlaceId>,
    /// The places at which an operator has accepted a loss.
    pub accepted_losses: BTreeSet<PlaceId>,
}

impl Replicas {
    pub fn check(&mut self, hosts: &[Host], id: NodeId) -> Checked {
        let host = &hosts[id.0 as usize];
        let (Some(node), Some(life)) = (host.node(), host.life()) else { return Ok(()) };
        // A metadata group that is founded again counts its entries from the start.
        let metadata_group =
            (node.map().slot_assignment(METADATA_GROUP).founded == 0).then_some(METADATA_GROUP);
        for place in node.map().place_ids().chain(metadata_group) {
            if matches!(
                node.map().standing(place),
                Some(Standing::Retired { .. } | Standing::Lost { .. })
            ) {
                self.retired.insert(place);
            }
            let Some(index) = node.with_replica(place, |index, _| index) else {
                self.checked.remove(&(place, id));
                continue;
            };
            let before = self.checked.insert((place, id), (life, index));
            if before == Some((life, index)) {
                continue;
            }
            // After an accepted loss, a node deletes its learner and makes an empty one within one turn.
            let is_new = index == 0
                && self.accepted_losses.contains(&place)
                && node.map().configuration(place).learner() == Some(id);
            require!(
                before < Some((life, index)) || is_new,
                "{id} went back to {index} of {place:?}"
            );
            if self.states.range((place, index)..=(place, u64::MAX)).next().is_none() {
                let may_be_dropped =
                    self.retired.contains(&place) || node.map().slot_assignment(place).epoch > 0;
                check_is_durable(node.map(), hosts, place, index, may_be_dropped)?;
                node.with_replica(place, |_, state| check_visits(place, state)).transpose()?;
                node.with_replica(place, |_, state| check_header(place, index, state))
                    .transpose()?;
            }
            node.with_replica(place, |_, state| self.check_state(id, place, index, state))
                .transpose()?;
        }
        Ok(())
    }

    /// Checks that a state equals what every other replica had at this index. It may lack only the
    /// images of agents that some replica has seen leave.
    pub fn check_state(
        &mut self,
        id: NodeId,
        place: PlaceId,
        index: u64,
        state: &State,
    ) -> Checked {
        let newest = self.states.range((place, index)..=(place, u64::MAX)).next_back();
        require!(
            !state.lacks_payload_for(newest.map_or(state, |(_, states)| &states[0].1)),
            "{id} lacks the image of an agent that is still there, at {index} of {place:?}"
        );
        check_agreement(self.states.entry((place, index)).or_default(), id, state)
            .map_err(|other| format!("{id} and {other} differ at {index} of {place:?}"))
    }
}

/// Checks that no hop has brought its agent twice. Copies of agents can multiply so fast that the run
/// never reaches its audit. An agent may well return while its departure is in doubt, but with more hops.
fn check_visits(place: PlaceId, state: &State) -> Checked {
    let mut seen = BTreeSet::new();
    for visit @ (launch, agent, hops) in state.visits() {
        require!(
            seen.insert(visit),
            "{agent:?} of {} is at {place:?} twice, after {hops} hops",
            launch.id
        );
    }
    Ok(())
}

/// The error names a node that had a different state.
fn check_agreement(
    seen: &mut Vec<(NodeId, State)>,
    id: NodeId,
    state: &State,
) -> Result<(), NodeId> {
    if seen.iter().any(|(_, theirs)| state == theirs) {
        return Ok(());
    }
    if let Some((other, _)) = seen.iter().find(|(_, theirs)| !state.agrees_with(theirs)) {
        return Err(*other);
    }
    seen.push((id, state.clone()));
    Ok(())
}

/// Checks that an applied entry is on the disks of a majority of the slots that the applying node knows.
/// A disk also counts if it has gone bad, or if it had the entry before it left the group, or dropped a
/// retired or lost place. So does a newcomer that has yet to recover what a removed node had.
fn check_is_durable(
    map: &ClusterMap,
    hosts: &[Host],
    place: PlaceId,
    index: u64,
    may_be_dropped: bool,
) -> Checked {
    let arrival = map.slot_assignment(place).arrival;
    let holds = |node: &&NodeId| {
        let disk = &hosts[node.0 as usize].disk;
        let from = arrival.filter(|it| it.node == **node).and_then(|arrival| arrival.from);
        disk.is_bad
            || disk.last_index(place.into()) >= index
            || (may_be_dropped && disk.last_index_kept(place.into()) >= index)
            || from.is_some_and(|from| hosts[from.0 as usize].is_written_off)
    };
    let holders = map.replicas(place).iter().filter(holds).count();
    let is_majority = 2 * holders > map.replicas(place).len();
    require!(is_majority, "entry {index} of {place:?} was applied while on {holders} disks");
    Ok(())
}
