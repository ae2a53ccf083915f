//! What a node may conclude from its map and its removals, while those may have come from an old disk.
//!
//! An old map still lists revoked tokens, and still trusts nodes that were removed by force. So the node keeps what it has
//! known outside its data too, in the watermark, and also goes by the removals in `cluster.json`. While it knows less than
//! those, it is *behind*.
//!
//! That evidence only ever makes the node wait. It never takes a removal from it, because a replica that dropped a removed
//! peer from an old configuration would ask too few (the flaw `RemovalAheadOfTheMap` in `crates/model`).

use std::collections::BTreeSet;

use waypoint_map::ClusterMap;

use super::Node;
use crate::disk::{GroupId, MapMark, Stored};
use crate::exclusion::Doubt;
use crate::interface::{MapTrust, Output};

/// What the node has found outside its data, at its start.
pub struct Evidence {
    furthest_map: MapMark,
    /// The groups for which that has every removal.
    remembered: BTreeSet<GroupId>,
    /// Whether the bookmark shows that the disk is as it was when a replica had recovered.
    is_intact: bool,
    trust: MapTrust,
}

impl Evidence {
    pub fn new(stored: &Stored, hint: &ClusterMap, is_intact: bool) -> Evidence {
        let watermark = stored.watermark.clone().unwrap_or_default();
        let remembered = watermark.groups_with_all_removals();
        let mut furthest_map = watermark.furthest_map;
        furthest_map.removals.extend(hint.removed());
        Evidence { furthest_map, remembered, is_intact, trust: MapTrust::None }
    }
}

impl Node {
    pub(super) fn has_had_a_later_map(&self) -> bool {
        self.topology.map.version < self.evidence.furthest_map.version
    }

    fn is_behind(&self) -> bool {
        self.has_had_a_later_map()
            || !self.evidence.furthest_map.removals.is_subset(&self.topology.removed)
    }

    /// Whether a replica's ally may have been removed by force, although the node does not know of that now.
    pub(super) fn doubt_of_ally(&self, group: GroupId) -> Doubt {
        match self.is_behind() {
            false if self.evidence.remembered.contains(&group) => Doubt::Never,
            // A node stays behind a history that the cluster has abandoned.
            true if self.evidence.trust < MapTrust::Confirmed => Doubt::Always,
            _ if self.loss.is_some() => Doubt::Always,
            _ => Doubt::IfDataIsLost,
        }
    }

    /// A revocation that every node has confirmed is on every good disk, so one peer with the same map is enough.
    fn is_map_corroborated(&self) -> bool {
        let (map, heard) = (&self.topology.map, self.freshness.newest_version_heard());
        let may_lack_more = self
            .loss
            .as_ref()
            .is_some_and(|it| it.is_copy || self.evidence.furthest_map.version == 0);
        let needs_no_peer = self.evidence.is_intact || map.nodes.len() == 1;
        !(map.is_placeholder() || may_lack_more || self.is_behind())
            && (heard == map.version || (heard < map.version && needs_no_peer))
    }

    /// See [`Freshness::poll_first_confirmation`](crate::freshness::Freshness::poll_first_confirmation).
    pub(super) fn review_map_after_start(&mut self) {
        let (now, version) = (self.now.moment, self.topology.map.version);
        // They may all have missed a map that this node has forgotten.
        let have_peers_answered = !self.has_had_a_later_map()
            && !self.scheduler.is_empty()
            && self.scheduler.recovering().len() == 0;
        if self.freshness.poll_first_confirmation(now, version, have_peers_answered) {
            self.trust_map(MapTrust::Confirmed);
            self.forget_loss();
        } else if self.evidence.trust == MapTrust::None && self.is_map_corroborated() {
            self.trust_map(MapTrust::Corroborated);
        }
    }

    fn trust_map(&mut self, trust: MapTrust) {
        self.evidence.trust = trust;
        self.outputs.push(Output::MapTrust(trust));
    }
}
