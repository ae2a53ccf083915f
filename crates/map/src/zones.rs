//! Zones: groups of nodes that may fail together, such as a rack.
//!
//! A group's replicas avoid sharing a zone, so that with three zones any one may be lost. Unlike a region, a zone binds
//! nothing: a slot goes to a shared zone rather than stay empty, and moves on once it can. A node without a zone shares
//! none, so a cluster can gain zones one node at a time. Each region has zones of its own.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use waypoint_place::{PlaceId, VERSION_15};

use crate::{ClusterMap, EditError, NodeEntry, NodeId};

impl NodeEntry {
    pub(crate) fn shares_zone_with(&self, other: &NodeEntry) -> bool {
        self.zone.is_some() && self.zone == other.zone && self.region == other.region
    }
}

/// The nodes' positions, in an order in which the zones take turns. Otherwise the first node of a zone would have the
/// replicas of every place that is led in the zone before it.
pub(crate) fn interleaved(nodes: &[&NodeEntry]) -> Vec<usize> {
    let mut order = Vec::from_iter(0..nodes.len());
    if nodes.iter().any(|node| node.zone.is_some()) {
        let mut sizes = BTreeMap::<_, usize>::new();
        let rank = |node| *sizes.entry(node).and_modify(|size| *size += 1).or_insert(1);
        let ranks = Vec::from_iter(nodes.iter().map(|node| &node.zone).map(rank));
        // Each zone's nodes are spaced evenly around the ring.
        order.sort_by_cached_key(|it| (2 * ranks[*it] - 1) * nodes.len() / sizes[&nodes[*it].zone]);
    }
    order
}

/// A node as JSON has it. In an encoded map the zones follow the rest, which keeps the form that earlier releases read.
#[derive(Serialize, Deserialize)]
struct WithZone {
    #[serde(flatten, with = "NodeEntry")]
    entry: NodeEntry,
    #[serde(default)]
    zone: Option<String>,
}

impl Serialize for NodeEntry {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match to.is_human_readable() && self.zone.is_some() {
            true => WithZone { entry: self.clone(), zone: self.zone.clone() }.serialize(to),
            false => NodeEntry::serialize(self, to),
        }
    }
}

impl<'de> Deserialize<'de> for NodeEntry {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<NodeEntry, D::Error> {
        match from.is_human_readable() {
            true => WithZone::deserialize(from).map(|it| NodeEntry { zone: it.zone, ..it.entry }),
            false => NodeEntry::deserialize(from),
        }
    }
}

impl ClusterMap {
    pub(crate) fn has_zones(&self) -> bool {
        self.nodes.iter().any(|node| node.zone.is_some())
    }

    pub(crate) fn sharers_of_zone(&self, node: NodeId, others: &[NodeId]) -> usize {
        let entry = |node: NodeId| &self.nodes[node.0 as usize];
        others.iter().filter(|other| entry(node).shares_zone_with(entry(**other))).count()
    }

    /// The last slot that shares a zone with an earlier one. It is never the preferred leader's.
    fn slot_in_a_shared_zone(&self, group: PlaceId) -> Option<usize> {
        let replicas = self.replicas(group);
        (1..replicas.len()).rfind(|it| self.sharers_of_zone(replicas[*it], &replicas[..*it]) > 0)
    }

    /// The groups that the loss of one zone would stop.
    pub fn groups_that_share_a_zone(&self) -> impl Iterator<Item = PlaceId> {
        self.groups().filter(|group| self.slot_in_a_shared_zone(*group).is_some())
    }

    /// A node of an earlier release would drop the zones from the map.
    pub(crate) fn check_zones_are_known(&self) -> Result<(), EditError> {
        match self.has_zones() && self.cluster_version < VERSION_15 {
            true => Err(EditError::ZonesTooNew),
            false => Ok(()),
        }
    }

    /// A node whose zone was left out may well be in that of another.
    pub(crate) fn check_zone_of(&self, node: &NodeEntry) -> Result<(), EditError> {
        let staying = self.nodes.iter().filter(|it| it.membership.stays());
        let zones: Option<BTreeSet<_>> = staying.map(|it| it.zone.as_deref()).collect();
        match zones.filter(|zones| node.zone.is_none() && !zones.is_empty()) {
            Some(zones) => Err(EditError::ZoneMissing { zones: Vec::from_iter(zones).join(", ") }),
            None => Ok(()),
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use crate::{Barrier, Edit, Membership, Report, Survey};

    /// All on one host, so that only the zones keep replicas apart. `-` is no zone.
    fn node(number: usize, zone: char) -> NodeEntry {
        let (name, zone) = (format!("n{number}"), (zone != '-').then(|| zone.to_string()));
        NodeEntry { peer_address: name.clone(), name, zone, ..NodeEntry::default() }
    }

    fn nodes(zones: &str) -> Vec<NodeEntry> {
        zones.chars().enumerate().map(|(number, zone)| node(number, zone)).collect()
    }

    pub fn edit(map: &mut ClusterMap, edit: Edit) {
        *map = map.edited(&edit).unwrap().unwrap();
    }

    /// Lets every move succeed, while these nodes are silent.
    pub fn settle(map: &mut ClusterMap, silent: &[u32]) {
        let silent = BTreeSet::from_iter(silent.iter().copied().map(NodeId));
        for _ in 0..200 {
            let barriers = map.groups().map(|it| (it, Barrier { is_at_newcomer: true })).collect();
            let report = Report { map_version: map.version, barriers, ..Report::default() };
            let up = map.node_ids().filter(|it| !silent.contains(it));
            let reports = up.map(|it| (it, report.clone())).collect();
            let survey = Survey { reports, silent: silent.clone(), ..Survey::default() };
            match map.edited(&Edit::Arrange(survey)).unwrap() {
                Some(next) => *map = next,
                None => return,
            }
        }
        panic!("the slots keep moving");
    }

    #[track_caller]
    fn assert_spread(map: &ClusterMap) {
        for group in map.groups() {
            let zones = map.replicas(group).iter().map(|it| &map.nodes[it.0 as usize].zone);
            assert_eq!(BTreeSet::from_iter(zones).len(), 3, "{:?}", map.replicas(group));
        }
        assert!(!map.needs_arranging());
    }

    #[test]
    fn a_new_or_restored_cluster_has_every_group_in_three_zones_and_even_loads() {
        for (zones, count) in
            ["abc", "abcd", "abcde"].iter().flat_map(|it| (3..30).map(move |n| (it, n)))
        {
            let nodes = nodes(&String::from_iter(zones.chars().cycle().take(count)));
            let map = ClusterMap::new(nodes.clone(), 4 * count as u32, 1);
            assert_spread(&map);
            assert_spread(&ClusterMap::new(self::nodes("-"), 50, 1).restored_on(nodes).unwrap());
            if count % zones.len() == 0 {
                let slots = |node| map.groups_at(node).count();
                assert!(map.node_ids().all(|it| matches!(slots(it), 12 | 13)), "{zones} {count}");
            }
        }
    }

    #[test]
    fn loads_are_even_when_the_nodes_are_listed_zone_by_zone() {
        let map = ClusterMap::new(nodes("aaaabbbbcccc"), 48, 1);
        assert_spread(&map);
        assert!(map.node_ids().all(|it| matches!(map.groups_at(it).count(), 12 | 13)));
    }

    #[test]
    fn the_registries_of_a_large_cluster_are_in_three_zones_too() {
        for count in 3..30 {
            let zoned = nodes(&String::from_iter("abc".chars().cycle().take(count)));
            let map = ClusterMap::new(zoned.clone(), 100, 1).with_panels();
            assert_spread(&map);
            assert_spread(&map.restored_on(zoned).unwrap());
        }
    }

    #[test]
    fn groups_stay_in_three_zones_through_any_adds_and_removals() {
        for seed in 0..40 {
            let (mut random, mut map) =
                (fastrand::Rng::with_seed(seed), ClusterMap::new(nodes("abc"), 12, 1));
            for step in 0..12 {
                let victim = NodeId(random.u32(..map.nodes.len() as u32));
                let peers = map.node_ids().filter(|it| map.membership(*it).stays());
                if map.membership(victim).stays()
                    && map.sharers_of_zone(victim, &Vec::from_iter(peers)) > 1
                {
                    let is_dead = random.bool();
                    edit(
                        &mut map,
                        if is_dead { Edit::PresumeDead(victim) } else { Edit::DrainNode(victim) },
                    );
                    settle(&mut map, &[victim.0][..usize::from(is_dead)]);
                    assert_eq!(map.membership(victim), Membership::Removed);
                } else {
                    let new = node(map.nodes.len(), random.char('a'..='d'));
                    edit(&mut map, Edit::AddNode(new));
                    settle(&mut map, &[]);
                }
                let up = map.node_ids().collect();
                edit(&mut map, Edit::AddPlace { name: step.to_string(), region: None, up });
                map.founding.unborn.clear();
                assert_spread(&map);
            }
        }
    }

    #[test]
    fn a_slot_that_had_to_share_a_zone_leaves_it_once_it_can() {
        let mut map = ClusterMap::new(nodes("abcabc"), 12, 1);
        edit(&mut map, Edit::DrainNode(NodeId(2)));
        settle(&mut map, &[5]);
        assert!(map.groups_that_share_a_zone().next().is_some() && map.needs_arranging());
        settle(&mut map, &[]);
        assert_spread(&map);

        let mut map = ClusterMap::new(nodes("abab"), 12, 1);
        assert!(map.groups_that_share_a_zone().count() == 13 && !map.needs_arranging());
        edit(&mut map, Edit::AddNode(node(4, 'c')));
        settle(&mut map, &[]);
        assert_spread(&map);
    }

    #[test]
    fn zones_need_format_15_and_change_no_map_that_has_none() {
        let mut map = ClusterMap { cluster_version: 14, ..ClusterMap::new(nodes("---"), 3, 1) };
        let (add, before) = (Edit::AddNode(node(3, 'a')), map.clone());
        assert_eq!(map.edited(&add), Err(EditError::ZonesTooNew));
        assert_eq!(map.restored_on(nodes("abc")), Err(EditError::ZonesTooNew));
        assert_eq!(map.encode(), postcard::to_extend(&before, vec![0, 1]).unwrap());
        edit(&mut map, Edit::RaiseVersion(VERSION_15));
        edit(&mut map, add);
        assert_eq!(ClusterMap::decode(&map.encode()).as_ref(), Some(&map));
        edit(&mut map, Edit::AddNode(node(4, '-')));

        let refusal = ClusterMap::new(nodes("abca"), 3, 1).edited(&Edit::AddNode(node(4, '-')));
        assert_eq!(refusal, Err(EditError::ZoneMissing { zones: "a, b, c".into() }));
    }
}
