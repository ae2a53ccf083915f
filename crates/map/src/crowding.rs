//! How much a group's replicas depend on each other, and which moves would lessen that.
//!
//! A group's *crowding* counts the pairs of its replicas that share a region, then a zone, then a host. Choosing a node
//! keeps it as low as the nodes that are up allow, and the coordinator lowers it whenever one move can. No move that the
//! coordinator is free to leave out raises it, so the moves come to an end.

use std::collections::BTreeMap;

use waypoint_place::PlaceId;

use crate::{ClusterMap, NodeEntry, NodeId};

/// What one replica adds to its group's crowding. The fields are compared in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Crowding {
    pub region: usize,
    pub zone: usize,
    pub host: usize,
}

impl ClusterMap {
    pub(crate) fn crowding(&self, node: NodeId, others: &[NodeId]) -> Crowding {
        Crowding {
            region: self.sharers_of_region(node, others),
            zone: self.sharers_of_zone(node, others),
            host: self.sharers_of_host(node, others),
        }
    }

    /// The groups that have two replicas in one region, zone or host, although the cluster has a better node for one.
    pub fn crowded_groups(&self) -> impl Iterator<Item = PlaceId> {
        let mut last = None;
        let groups = self.ways_to_spread().map(|(group, ..)| group);
        groups.filter(move |group| last.replace(*group) != Some(*group))
    }

    /// The slots whose move would lower their groups' crowding, each with the nodes that could take it. Of two replicas
    /// that share something, the preferred leader's stays.
    pub(crate) fn ways_to_spread(&self) -> impl Iterator<Item = (PlaceId, usize, Vec<NodeId>)> {
        let mut zones = BTreeMap::<_, Vec<NodeId>>::new();
        for node in self.node_ids().filter(|node| !self.must_give_up_slots(*node)) {
            let NodeEntry { region, zone, .. } = &self.nodes[node.0 as usize];
            zones.entry((region, zone)).or_default().push(node);
        }
        let has_regions = self.count_regions() > 1;
        let slots = |group| (1..self.replicas(group).len()).rev().map(move |slot| (group, slot));
        self.groups().flat_map(slots).filter_map(move |(group, slot)| {
            let (mut others, region) = (self.replicas(group).to_vec(), self.region_of_place(group));
            let from = others.remove(slot);
            let now = self.crowding(from, &others);
            let may_change_region = has_regions && region.is_none();
            if now.zone + now.host == 0 && !(may_change_region && now.region > 0) {
                return None;
            }
            // The nodes of a zone differ only in their hosts, so most zones are ruled out as a whole.
            let promising = zones.values().filter(|nodes| {
                region.is_none_or(|it| self.region_of_node(nodes[0]) == Some(it))
                    && Crowding { host: 0, ..self.crowding(nodes[0], &others) } < now
            });
            let takers = promising.flatten().copied().filter(|node| {
                self.crowding(*node, &others) < now && self.may_hold_replica(region, *node, &others)
            });
            let takers = Vec::from_iter(takers);
            (!takers.is_empty()).then_some((group, slot, takers))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::zones::tests::{edit, settle};
    use crate::{Edit, PlannedPlace};

    fn node(number: usize, region: Option<usize>, host: usize) -> NodeEntry {
        let (name, region) = (format!("n{number}"), region.map(|it| format!("r{it}")));
        let host = format!("h{host}");
        NodeEntry { peer_address: name.clone(), name, host, region, ..NodeEntry::default() }
    }

    fn is_every_group_on_three_hosts(map: &ClusterMap) -> bool {
        let hosts = |it| map.replicas(it).iter().map(|node| &map.nodes[node.0 as usize].host);
        map.groups().all(|group| BTreeSet::from_iter(hosts(group)).len() == 3)
    }

    #[test]
    fn a_slot_that_left_its_region_during_a_partition_goes_back() {
        let nodes = (0..12).map(|it| node(it, Some(it % 3), it)).collect();
        let mut map = ClusterMap::new(nodes, 12, 1).with_registries();
        let is_spread = |map: &ClusterMap| {
            let regions = |it| map.replicas(it).iter().map(|node| map.region_of_node(*node));
            let mut spanning = map.groups().filter(|it| map.spans_regions(*it));
            spanning.all(|group| BTreeSet::from_iter(regions(group)).len() == 3)
        };
        assert!(is_spread(&map) && !map.needs_arranging());
        edit(&mut map, Edit::DrainNode(NodeId(2)));
        settle(&mut map, &[2, 5, 8, 11]);
        assert!(!is_spread(&map) && map.crowded_groups().next().is_some());
        settle(&mut map, &[]);
        assert!(is_spread(&map) && !map.needs_arranging());
    }

    #[test]
    fn a_slot_that_had_to_share_a_host_leaves_it() {
        let mut map = ClusterMap::new((0..6).map(|it| node(it, None, it % 3)).collect(), 12, 1);
        edit(&mut map, Edit::DrainNode(NodeId(2)));
        settle(&mut map, &[5]);
        assert!(!is_every_group_on_three_hosts(&map));
        settle(&mut map, &[]);
        assert!(is_every_group_on_three_hosts(&map) && !map.needs_arranging());
    }

    #[test]
    fn a_new_cluster_has_nothing_to_move() {
        for (count, hosts) in (1..20).flat_map(|count| (1..=count).map(move |it| (count, it))) {
            for zones in 0..5 {
                let zone = |it: usize| (it % hosts).checked_rem(zones).map(|it| it.to_string());
                let entry = |it| NodeEntry { zone: zone(it), ..node(it, None, it % hosts) };
                let map = ClusterMap::new((0..count).map(entry).collect(), 80, 1).with_panels();
                assert_eq!(map.crowded_groups().next(), None, "{count}, {hosts}, {zones}");
            }
        }
    }

    #[test]
    fn the_moves_end_with_no_group_crowded_after_any_removals_during_outages() {
        for seed in 0..40 {
            let mut random = fastrand::Rng::with_seed(seed);
            let (hosts, zones) = (random.usize(2..8), random.usize(0..4));
            let zone = |it: usize| (it % hosts).checked_rem(zones).map(|it| it.to_string());
            let entry = |it| NodeEntry { zone: zone(it), ..node(it, None, it % hosts) };
            let mut map = ClusterMap::new((0..9).map(entry).collect(), 18, 1);
            for victim in random.choose_multiple(0..9, 3) {
                edit(&mut map, Edit::DrainNode(NodeId(victim)));
                settle(&mut map, &random.choose_multiple(0..9, 2));
                settle(&mut map, &[]);
                assert!(!map.needs_arranging(), "{seed}");
            }
        }
    }

    #[test]
    fn a_place_stays_on_its_named_host_when_a_node_is_added_or_the_cluster_is_restored() {
        let nodes = Vec::from_iter((0..5).map(|it| node(it, None, it)));
        let host_of = |place: usize| format!("h{}", place / 4);
        let planned = |it| PlannedPlace {
            name: format!("p{it}"),
            host: Some(host_of(it)),
            ..PlannedPlace::default()
        };
        let places = Vec::from_iter((0..20).map(planned));
        let is_as_named = |map: &ClusterMap| {
            (0..20).all(|it| map.nodes[map.places[it].replicas[0].0 as usize].host == host_of(it))
        };
        let mut map = ClusterMap::planned(nodes.clone(), &places, 1).unwrap();
        assert!(is_as_named(&map.restored_on(nodes.into_iter().rev().collect()).unwrap()));
        edit(&mut map, Edit::AddNode(node(5, None, 5)));
        settle(&mut map, &[]);
        assert!(is_as_named(&map) && map.groups_at(NodeId(5)).count() > 5);

        edit(&mut map, Edit::AddNode(node(6, None, 0)));
        settle(&mut map, &[]);
        edit(&mut map, Edit::DrainNode(NodeId(0)));
        settle(&mut map, &[]);
        assert!(is_as_named(&map));

        edit(&mut map, Edit::DrainNode(NodeId(1)));
        settle(&mut map, &[]);
        assert!((0..20).all(|it| map.places[it].has_chosen_host == (host_of(it) != "h1")));
    }
}
