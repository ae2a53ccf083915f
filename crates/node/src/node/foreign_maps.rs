//! Whether to believe a newer map that another node offers. It may be *foreign*: from a history that the cluster
//! has abandoned, by going on from old disks (see `waypoint_map`'s module `milestones`).
//!
//! A map that continues this node's own, from a node that it knows, is believed at once. There are two other cases.
//!
//! - **The maps have parted.** A sender that was added since is refused. Otherwise this node's own map may be the
//!   abandoned one, so it asks the metadata group.
//! - **The sender is a stranger.** This node may have been away while the cluster grew, or the whole cluster may have
//!   been put back. So it has the metadata group outdate its map. That does nothing if the group has moved on. If it has
//!   not, the edit is a milestone, from which every node can tell for good that the two have parted.
//!
//! If the group does not answer, it may have moved to nodes that only the offered map lists, so that is believed.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use waypoint_map::{ClusterMap, Edit, METADATA_GROUP, NodeId};
use waypoint_place::{Moment, VERSION_14};

use super::Node;
use crate::interface::Output;

#[derive(Default)]
pub struct ForeignMaps {
    /// The version that each node offered when it was last refused.
    refused: BTreeMap<NodeId, u64>,
    doubt: Option<Doubt>,
}

/// The metadata group has been asked, because of an offered map.
struct Doubt {
    offered_version: u64,
    asked_at: Moment,
    /// Whether the group has answered with an older map. Any true map has been committed, so this one is not.
    is_refuted: bool,
}

impl Node {
    pub(super) fn handle_offered_map(&mut self, from: NodeId, bytes: &Bytes) {
        let own = Arc::clone(&self.topology.map);
        let Some(offered) = ClusterMap::decode(bytes).filter(|it| it.version > own.version) else {
            return;
        };
        let parting = own.nodes_at_parting_from(&offered);
        let shared_nodes = parting.unwrap_or(own.nodes.len() as u32);
        let is_shared = from.0 < shared_nodes;
        if (parting.is_none() && is_shared) || !self.may_doubt(&offered, shared_nodes) {
            return self.handle_map(bytes);
        }
        let doubt = self.foreign_maps.doubt.as_ref();
        let is_refuted = doubt.is_some_and(|it| it.is_refuted);
        if parting.is_some()
            && (!is_shared
                || (is_refuted && doubt.is_some_and(|it| it.offered_version == offered.version)))
        {
            if self.foreign_maps.refused.insert(from, offered.version).is_none() {
                self.outputs.push(Output::ForeignMap(from));
            }
            return;
        }
        let patience = self.settings.introduction_interval;
        match doubt.filter(|_| !is_refuted) {
            Some(it) if self.now.moment.since(it.asked_at) >= patience => self.handle_map(bytes),
            Some(_) => {}
            None => {
                let (offered_version, asked_at) = (offered.version, self.now.moment);
                self.foreign_maps.doubt =
                    Some(Doubt { offered_version, asked_at, is_refuted: false });
                // A known node that has a newer map is about to supply it.
                let must_part = parting.is_none() && !self.gossip.has_heard_of_a_newer_map();
                self.begin_edit(
                    if must_part { Edit::Outdate(own.version) } else { Edit::Nothing },
                    None,
                );
            }
        }
    }

    /// To refuse a true map is worse than to take a foreign one. So a node doubts only where another that both
    /// histories share could put it right.
    fn may_doubt(&self, offered: &ClusterMap, shared_nodes: u32) -> bool {
        let own = &self.topology.map;
        let can_tell = |node: NodeId| {
            node != self.me && offered.membership(node).stays() && !offered.down.contains(&node)
        };
        // A metadata group that is founded again may rightly leave some versions behind.
        let founded = |map: &ClusterMap| map.slot_assignment(METADATA_GROUP).founded;
        !own.is_placeholder()
            // A lone replica would vouch for whatever its disk holds.
            && own.metadata_replicas.len() > 1
            && own.cluster_version >= VERSION_14
            && founded(offered) <= founded(own)
            && (0..shared_nodes).map(NodeId).any(can_tell)
    }

    /// Call this when the metadata group has answered an edit of the node's own, and its map has been adopted.
    pub(super) fn settle_doubt(&mut self, edit: &Edit) {
        if let (Edit::Nothing, Some(doubt)) = (edit, &mut self.foreign_maps.doubt) {
            doubt.is_refuted = true;
        }
    }

    /// Call this whenever the node adopts a map.
    pub(super) fn forget_doubt(&mut self) {
        self.foreign_maps.doubt = None;
    }

    /// Whether the sender still has the map that was refused. Its logs are then of that history too.
    pub(super) fn has_foreign_map(&self, from: NodeId, version: u64) -> bool {
        version > self.topology.map.version
            && self.foreign_maps.refused.get(&from) == Some(&version)
    }
}
