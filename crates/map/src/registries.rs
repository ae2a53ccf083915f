//! Registries: groups that keep the claims on launches' ids, and depend on no one region or place.
//!
//! A launch needs its registrar, which a hash chooses. If places were the registrars, a region that is cut off
//! would hold up launches everywhere. So a cluster that begins with three or more regions has *registries*
//! instead. Each has its replicas in three regions, and serves while any one region is away. A large cluster
//! without regions has them too (`panels.rs`).
//!
//! To the nodes a registry is a place, which is replicated, backed up, repaired and declared lost like any
//! other. But it is never open, and no agent or table is found there.

use std::collections::BTreeMap;
use std::ops::Range;

use waypoint_place::panels::UNDIVIDED_MAX;
use waypoint_place::{Listing, PlaceId, Standing};

use crate::{
    ClusterMap, METADATA_GROUP, NodeEntry, NodeId, PlaceEntry, REPLICAS_MAX, deal_replicas,
};

impl ClusterMap {
    /// Completes a new cluster's map, if it has enough regions. There is about one registry for each node.
    pub fn with_registries(self) -> ClusterMap {
        if self.count_regions() < REPLICAS_MAX {
            return self;
        }
        let numbers = 0..self.nodes.len().min(UNDIVIDED_MAX as usize);
        let replicas = numbers.map(|number| deal_across_regions(&self.nodes, number)).collect();
        self.with_registries_at(replicas)
    }

    /// A cluster without regions counts as one.
    pub(crate) fn count_regions(&self) -> usize {
        by_region(&self.nodes).len()
    }

    pub(crate) fn with_registries_at(mut self, replicas: Vec<Vec<NodeId>>) -> ClusterMap {
        let registry = |(number, replicas)| {
            let listing =
                Listing { name: format!("@registry-{number}"), standing: Standing::Registry };
            PlaceEntry::new(listing, replicas, None)
        };
        self.first_registrar = self.places.len() as u32;
        self.places.extend(replicas.into_iter().enumerate().map(registry));
        self.first_places = self.places.len() as u32;
        self
    }

    /// The numbers of the places at which launches' ids are claimed. They never change.
    pub fn registrars(&self) -> Range<u32> {
        self.first_registrar..self.first_places
    }

    /// How many places the operator has made, which leaves out the registries.
    pub fn count_places(&self) -> usize {
        self.places.len() - if self.first_registrar > 0 { self.registrars().len() } else { 0 }
    }

    /// Whether the group belongs to no region, so that its replicas are in different ones if there are several.
    pub fn spans_regions(&self, group: PlaceId) -> bool {
        group == METADATA_GROUP || self.standing(group) == Some(Standing::Registry)
    }
}

fn by_region(nodes: &[NodeEntry]) -> Vec<Vec<NodeId>> {
    let mut regions = BTreeMap::<_, Vec<NodeId>>::new();
    for (node, id) in nodes.iter().zip(0..) {
        regions.entry(&node.region).or_default().push(NodeId(id));
    }
    regions.into_values().collect()
}

/// Chooses a registry's replicas: the nodes of one rank in three regions. A node thus gains few distant
/// neighbours, and few pairs of failures stop a registry.
pub(crate) fn deal_across_regions(nodes: &[NodeEntry], number: usize) -> Vec<NodeId> {
    let regions = by_region(nodes);
    // A backup may be restored on fewer regions than it was taken from.
    if regions.len() < REPLICAS_MAX {
        let chosen = deal_replicas(&Vec::from_iter(nodes), number);
        return chosen.into_iter().map(|node| NodeId(node as u32)).collect();
    }
    let three = regions.iter().cycle().skip(number % regions.len()).take(REPLICAS_MAX);
    three.map(|region| region[number / regions.len() % region.len()]).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use waypoint_place::LaunchKey;

    use super::*;

    /// Each region has three nodes in a row.
    fn nodes(regions: u32) -> Vec<NodeEntry> {
        let entry = |n: u32| NodeEntry {
            host: format!("h{n}"),
            region: Some(format!("r{}", n / 3)),
            ..NodeEntry::default()
        };
        (0..3 * regions).map(entry).collect()
    }

    fn regions_of_registrars(map: &ClusterMap) -> BTreeSet<usize> {
        let count = |id: u32| {
            let key = LaunchKey { batch: "b".into(), id: id.to_string().into() };
            let replicas = map.replicas(map.directory().registrar_of(&key)).iter();
            BTreeSet::from_iter(replicas.map(|node| map.region_of_node(*node))).len()
        };
        (0..200).map(count).collect()
    }

    #[test]
    fn with_three_regions_every_id_is_claimed_in_three_and_a_restore_keeps_that() {
        let new = |regions| ClusterMap::new(nodes(regions), 5, 1).with_registries();
        assert_eq!(regions_of_registrars(&new(2)), [1].into());
        assert_eq!(regions_of_registrars(&new(4)), [3].into());
        let restored = new(3).restored_on(nodes(5)).unwrap();
        assert_eq!(restored.registrars(), new(3).registrars());
        assert_eq!(regions_of_registrars(&restored), [3].into());
        assert_eq!(restored.count_places(), 5);
        assert_eq!(restored.directory().find("@registry-0"), None);
    }

    #[test]
    fn a_retiring_place_hands_over_within_its_region_while_it_can() {
        let mut map = ClusterMap::new(nodes(3), 9, 1).with_registries();
        assert_eq!(map.heir_of(PlaceId(2)), Ok(PlaceId(0)));
        map.places[..3].iter_mut().for_each(|it| it.listing.standing = Standing::Retiring);
        assert_eq!(map.heir_of(PlaceId(2)), Ok(PlaceId(3)));
    }

    #[test]
    fn a_place_whose_witness_is_silent_tries_another_region_next() {
        let map = ClusterMap::new(nodes(3), 9, 1).with_registries();
        assert_eq!(map.directory().witnesses_of(PlaceId(2))[..4], [3, 6, 0, 4].map(PlaceId));
    }
}
