//! Regions: groups of nodes that are near each other, and that may be cut off together.
//!
//! A place belongs to one region permanently, and all its replicas are there, each on a different host.
//! Its commits therefore never cross the wide-area network, and it keeps serving if other regions fail.
//! To make that possible, a region must have three hosts for as long as it has a place. The metadata
//! group is the opposite case: nothing urgent waits for it, so its replicas are spread over the
//! regions.
//!
//! Either every node has a region or none has. Without regions, replicas share hosts if there are too
//! few.

use std::collections::BTreeSet;

use waypoint_place::PlaceId;

use super::{ClusterMap, EditError, NodeEntry, NodeId, REPLICAS_MAX};

impl ClusterMap {
    pub fn region_of_node(&self, node: NodeId) -> Option<&str> {
        self.node(node)?.region.as_deref()
    }

    /// The metadata group has none.
    pub fn region_of_place(&self, place: PlaceId) -> Option<&str> {
        self.places.get(place.0 as usize)?.region.as_deref()
    }

    /// Checks that a newly created map follows the rules for regions.
    pub fn check_regions(&self) -> Result<(), EditError> {
        self.nodes.iter().try_for_each(|node| self.check_region_of(node))?;
        let regions: BTreeSet<&str> =
            self.place_ids().filter_map(|place| self.region_of_place(place)).collect();
        regions.iter().try_for_each(|region| self.check_hosts(region, |_| true, REPLICAS_MAX))
    }

    /// Whether the node could take over the slot that `from` has.
    pub fn may_succeed(&self, place: PlaceId, from: NodeId, node: NodeId) -> bool {
        let mut others = self.replicas(place).to_vec();
        others.retain(|other| *other != from);
        node != from && self.may_hold_replica(self.region_of_place(place), node, &others)
    }

    /// Whether the node may share a group of this region with the others.
    pub(super) fn may_hold_replica(
        &self,
        region: Option<&str>,
        node: NodeId,
        others: &[NodeId],
    ) -> bool {
        let suits_region =
            || self.region_of_node(node) == region && self.sharers_of_host(node, others) == 0;
        !others.contains(&node) && (region.is_none() || suits_region())
    }

    pub(super) fn sharers_of_host(&self, node: NodeId, others: &[NodeId]) -> usize {
        let host = |node: NodeId| &self.nodes[node.0 as usize].host;
        others.iter().filter(|other| host(**other) == host(node)).count()
    }

    pub(super) fn sharers_of_region(&self, node: NodeId, others: &[NodeId]) -> usize {
        let region = self.region_of_node(node);
        others.iter().filter(|other| self.region_of_node(**other) == region).count()
    }

    pub(super) fn check_region_of(&self, node: &NodeEntry) -> Result<(), EditError> {
        self.check_region_is_due(node.region.as_deref())?;
        let is_at_odds = |other: &NodeEntry| {
            other.membership.stays() && other.host == node.host && other.region != node.region
        };
        match self.nodes.iter().any(is_at_odds) {
            true => Err(EditError::HostInTwoRegions { host: node.host.clone() }),
            false => Ok(()),
        }
    }

    pub(super) fn check_region_for_place(&self, region: Option<&str>) -> Result<(), EditError> {
        self.check_region_is_due(region)?;
        let stays = |node| self.membership(node).stays();
        region.map_or(Ok(()), |region| self.check_hosts(region, stays, REPLICAS_MAX))
    }

    /// Checks that the node's region has enough hosts if only the nodes for which `remain` is true are
    /// left.
    pub(super) fn check_region_without(
        &self,
        node: NodeId,
        remain: impl Fn(NodeId) -> bool,
        needed: usize,
    ) -> Result<(), EditError> {
        let has_places = |it: &&str| self.groups().any(|p| self.region_of_place(p) == Some(*it));
        let region = self.region_of_node(node).filter(has_places);
        region.map_or(Ok(()), |region| self.check_hosts(region, remain, needed))
    }

    fn check_region_is_due(&self, region: Option<&str>) -> Result<(), EditError> {
        match (self.region_of_node(NodeId(0)), region) {
            (Some(_), None) => Err(EditError::RegionMissing),
            (None, Some(_)) => Err(EditError::NoRegions),
            _ => Ok(()),
        }
    }

    fn check_hosts(
        &self,
        region: &str,
        counts: impl Fn(NodeId) -> bool,
        needed: usize,
    ) -> Result<(), EditError> {
        let nodes = self.node_ids().filter(|it| self.region_of_node(*it) == Some(region));
        let hosts = nodes.filter(|it| counts(*it)).map(|it| &self.nodes[it.0 as usize].host);
        match hosts.collect::<BTreeSet<_>>().len() {
            hosts if hosts < needed => {
                Err(EditError::TooFewHosts { region: region.to_owned(), hosts, needed })
            }
            _ => Ok(()),
        }
    }
}
