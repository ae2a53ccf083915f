//! *Founding*: deciding on which disks a group may begin from nothing.
//!
//! An empty disk looks the same whether its group is new or its data is gone. So each disk has a random id, and the
//! map names a group's *founders* by those. An empty replica on any other disk counts as having lost its data,
//! unless a move has brought it there.
//!
//! The operator's first command names the founders in the first map, once. A place that is added later, or whose
//! nodes were not up then, is *unborn*: it has no replicas yet, so its nodes' disks may come and go. The coordinator
//! names its founders as soon as enough of those nodes report. `crates/model` checks this.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use waypoint_place::PlaceId;

use crate::{ClusterMap, METADATA_GROUP, NodeId, Survey};

/// A node draws a new one whenever its disk is empty, or is found to have lost data.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DiskId(pub u64);

impl DiskId {
    /// The bits that tell apart the runs of a disk that has had no map yet.
    const RUN_MASK: u64 = (1 << 24) - 1;

    /// The same disk in another run.
    pub fn with_run_of(self, other: DiskId) -> DiskId {
        DiskId(self.0 & !DiskId::RUN_MASK | other.0 & DiskId::RUN_MASK)
    }

    /// It has only as many bits as survive in a JSON reader that takes every number for a float.
    pub fn from_random(bytes: [u8; 8]) -> DiskId {
        DiskId(u64::from_le_bytes(bytes) >> (u64::BITS - f64::MANTISSA_DIGITS))
    }

    /// The inverse of [`DiskId::from_random`].
    pub fn to_bytes(self) -> [u8; 8] {
        (self.0 << (u64::BITS - f64::MANTISSA_DIGITS)).to_le_bytes()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Founding {
    pub(super) unborn: BTreeSet<PlaceId>,
    founders: BTreeMap<NodeId, Founder>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Founder {
    disk: DiskId,
    groups: BTreeSet<PlaceId>,
}

impl Founding {
    pub fn is_born(&self, group: PlaceId) -> bool {
        !self.unborn.contains(&group)
    }

    pub fn is_founder(&self, group: PlaceId, node: NodeId, disk: DiskId) -> bool {
        self.founders.get(&node).is_some_and(|it| it.disk == disk && it.groups.contains(&group))
    }

    pub fn disk_of(&self, node: NodeId) -> Option<DiskId> {
        self.founders.get(&node).map(|founder| founder.disk)
    }

    pub(super) fn name(&mut self, group: PlaceId, node: NodeId, disk: DiskId) {
        let founder = self.founders.entry(node).or_default();
        if founder.disk != disk {
            *founder = Founder { disk, groups: BTreeSet::new() };
        }
        founder.groups.insert(group);
    }
}

impl ClusterMap {
    /// A new cluster's first map, in which these disks found every group of which they are a quorum. It is `None`
    /// if the metadata group is not among those.
    pub fn founded_on(&self, disks: &BTreeMap<NodeId, DiskId>) -> Option<ClusterMap> {
        let mut map = self.clone();
        let founder = |(&node, &disk)| (node, Founder { disk, groups: BTreeSet::new() });
        map.founding = Founding {
            unborn: self.groups().collect(),
            founders: disks.iter().map(founder).collect(),
        };
        for group in self.groups() {
            map.found(group, |node| disks.get(&node).copied());
        }
        map.founding.is_born(METADATA_GROUP).then_some(map)
    }

    /// Founds each unborn place whose nodes have all reported, or have had the time to.
    pub(super) fn found_places(&mut self, survey: &Survey) {
        let removed = self.removed();
        // A report from before the place was added may name a disk that was already lost by then.
        let listed_by = self.directory_version;
        let report = |node: NodeId| {
            let report = survey.reports.get(&node).filter(|it| it.map_version >= listed_by);
            report.filter(|_| !removed.contains(&node))
        };
        let is_awaited = |node: &NodeId| {
            report(*node).is_none() && !survey.silent.contains(node) && !removed.contains(node)
        };
        for place in self.founding.unborn.clone() {
            let replicas = self.replicas(place).to_vec();
            if replicas.iter().any(is_awaited) || !self.found(place, |it| Some(report(it)?.disk)) {
                continue;
            }
            // The reports so far say nothing of the place's replicas, which a new epoch shows.
            let epoch = self.next_epoch();
            let assignment = self.slot_assignments.entry(place.0).or_default();
            assignment.epoch = epoch;
            // An added place may be needed during an outage. The first places wait for all their nodes.
            if place.0 >= self.first_places {
                assignment.first_runs =
                    std::array::from_fn(|slot| Some(report(*replicas.get(slot)?)?.incarnation));
            }
        }
    }

    /// Returns whether the disks are a quorum. A node without one then joins the group as a newcomer does.
    fn found(&mut self, group: PlaceId, disk_of: impl Fn(NodeId) -> Option<DiskId>) -> bool {
        let configuration = self.configuration(group);
        if !configuration.is_quorum(|node| disk_of(node).is_some()) {
            return false;
        }
        for node in configuration.replicas {
            match disk_of(node) {
                Some(disk) => self.founding.name(group, node, disk),
                None => self.slot_assignments.entry(group.0).or_default().unfilled = Some(node),
            }
        }
        self.founding.unborn.remove(&group)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Edit, NodeEntry, Report};

    #[test]
    fn a_report_that_is_older_than_a_place_founds_nothing() {
        let entry = |number| {
            let name = format!("n{number}");
            NodeEntry { host: name.clone(), name, ..NodeEntry::default() }
        };
        let first = ClusterMap::new((0..3).map(entry).collect(), 1, 1);
        let add =
            Edit::AddPlace { name: "annex".into(), region: None, up: first.node_ids().collect() };
        let map = first.edited(&add).unwrap().unwrap();
        let is_founded_by = |map_version| {
            let report = |node| (node, Report { map_version, ..Report::default() });
            let mut next = map.clone();
            next.found_places(&Survey {
                reports: map.node_ids().map(report).collect(),
                ..Survey::default()
            });
            next.founding.is_born(PlaceId(1))
        };
        assert_eq!([first.version, map.version].map(is_founded_by), [false, true]);
    }
}
