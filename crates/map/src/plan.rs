//! The first map of a cluster whose places have been listed by name.

use std::collections::BTreeMap;

use waypoint_place::PlaceId;

use crate::{ClusterMap, NodeEntry, NodeId, deal_in_region};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct PlannedPlace {
    pub name: String,
    pub region: Option<String>,
    /// The host on which it prefers to be led.
    pub host: Option<String>,
    pub capacity: Option<u64>,
}

impl ClusterMap {
    /// Each place is led by the node that leads the fewest so far, among those of its host and its region.
    /// Fails with the first place that has no such node.
    pub fn planned(
        nodes: Vec<NodeEntry>,
        places: &[PlannedPlace],
        capacity: u64,
    ) -> Result<ClusterMap, &PlannedPlace> {
        let mut map = ClusterMap::new(nodes, places.len() as u32, capacity);
        let (nodes, mut candidates) = (&map.nodes, BTreeMap::new());
        let mut led = vec![0; nodes.len()];
        for (entry, place) in map.places.iter_mut().zip(places) {
            let suits = |node: &usize| {
                place.host.as_ref().is_none_or(|host| *host == nodes[*node].host)
                    && (place.region.is_none() || place.region == nodes[*node].region)
            };
            let candidates = candidates
                .entry((&place.host, &place.region))
                .or_insert_with(|| Vec::from_iter((0..nodes.len()).filter(suits)));
            let leader = *candidates.iter().min_by_key(|node| led[**node]).ok_or(place)?;
            entry.listing.name = place.name.clone();
            entry.replicas = deal_in_region(nodes, led[leader] * nodes.len() + leader);
            entry.region = nodes[leader].region.clone();
            entry.has_chosen_host = place.host.is_some();
            led[leader] += 1;
        }
        if places.iter().any(|place| place.capacity.is_some()) {
            map.initial_capacities =
                places.iter().map(|it| it.capacity.unwrap_or(capacity)).collect();
        }
        Ok(map)
    }

    /// The host that the slot is to stay on, if it is the first slot of a place for which one was named.
    pub(crate) fn chosen_host(&self, place: PlaceId, slot: usize) -> Option<&str> {
        let entry =
            self.places.get(place.0 as usize).filter(|it| it.has_chosen_host && slot == 0)?;
        Some(&self.node(*entry.replicas.first()?)?.host)
    }

    pub(crate) fn is_on(&self, node: NodeId, host: &str) -> bool {
        self.node(node).is_some_and(|it| it.host == host)
    }

    /// For a restored map. Deals each place again whose chosen host in the `old` map is among the new nodes' too.
    pub(crate) fn return_to_chosen_hosts(&mut self, old: &ClusterMap) {
        let mut led = vec![0; self.nodes.len()];
        for place in old.place_ids() {
            let Some(host) = old.chosen_host(place, 0) else { continue };
            let (nodes, entry) = (&self.nodes, &mut self.places[place.0 as usize]);
            let suits = |it: &usize| nodes[*it].host == host && nodes[*it].region == entry.region;
            let leader = (0..nodes.len()).filter(suits).min_by_key(|node| led[*node]);
            entry.has_chosen_host = leader.is_some();
            if let Some(leader) = leader {
                entry.replicas = deal_in_region(nodes, led[leader] * nodes.len() + leader);
                led[leader] += 1;
            }
        }
    }

    /// The capacity that a replica of the place has before its first entry.
    pub fn first_capacity(&self, place: PlaceId) -> u64 {
        self.initial_capacities.get(place.0 as usize).copied().unwrap_or(self.initial_capacity)
    }
}
