//! Whether to believe a newer map that another node offers. It may be *foreign*: from a history that the cluster
//! has abandoned, by going on from old disks (see `waypoint_map`'s module `milestones`).
//!
//! - **The maps have parted.** Such a map is adopted only from the metadata group itself. A sender that was added since
//!   is refused. Otherwise this node's own map may be the abandoned one, so it asks the group. If the group's map stands,
//!   and has a slot for every replica of the other history, the group raises its version past the sender's. The sender
//!   then adopts it, and rejoins with its data.
//! - **The map continues this node's own, and comes from a *witness*:** a node that both maps list. It is believed. If it is
//!   too far ahead for its milestones to show a parting, only the metadata group's replicas are witnesses.
//! - **It comes from another node.** This node may have been away while the cluster grew, or the whole cluster may have
//!   just been put back. So it has the metadata group outdate its map. That does nothing if the group has moved on. If it has
//!   not, the edit is a milestone, from which every node can tell for good that the two have parted. Only if the
//!   offered map has no witness left in service is it believed without that.
//!
//! No silence of the group, however long, makes a map true.
//!
//! A node that leaves an abandoned history first sets aside its replicas of the places that only that history has.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use bytes::Bytes;
use waypoint_map::{ClusterMap, Edit, METADATA_GROUP, NodeId};
use waypoint_place::{PlaceId, Reply};

use super::Node;
use crate::interface::Output;
use crate::packet::Item;

#[derive(Default)]
pub struct ForeignMaps {
    /// The version that each node offered when it was last refused.
    refused: BTreeMap<NodeId, u64>,
    doubt: Option<Doubt>,
    /// See [`ClusterMap::lacks_milestone_by`].
    pub owes_milestone: bool,
    /// The highest refused version whose nodes can rejoin once the map has passed it.
    to_overtake: Option<u64>,
    /// The node's places that a newer map lacks, and whether each has been set aside.
    abandoned: BTreeMap<PlaceId, bool>,
}

impl ForeignMaps {
    pub fn note_set_aside(&mut self, place: PlaceId) {
        self.abandoned.entry(place).and_modify(|is_done| *is_done = true);
    }

    /// Whether the item may lead to the metadata group's answer, or be that. It cannot wait for the map that is in doubt.
    pub fn awaits(&self, item: &Item) -> bool {
        use Item::{Leader, Reply as Answer};
        self.doubt.is_some()
            && matches!(
                item,
                Leader { place: METADATA_GROUP, .. } | Answer { reply: Reply::Published(_), .. }
            )
    }
}

/// The metadata group has been asked, because of an offered map.
struct Doubt {
    offered_version: u64,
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
        let is_shared = from.0 < parting.unwrap_or(own.nodes.len() as u32);
        // A lone replica would vouch for whatever its disk holds.
        let has_no_group = own.is_placeholder() || own.metadata_replicas.len() == 1;
        let is_believed = match parting {
            // A group that is founded again may rightly leave some versions behind.
            Some(_) => is_shared && self.topology.is_metadata_group_lost,
            None => !self.awaits_a_witness(from, &offered),
        };
        if has_no_group || is_believed {
            return self.handle_map(bytes);
        }
        let doubt = self.foreign_maps.doubt.as_ref();
        let is_refuted = doubt.is_some_and(|it| it.is_refuted);
        if parting.is_some()
            && (!is_shared
                || (is_refuted && doubt.is_some_and(|it| it.offered_version == offered.version)))
        {
            let is_news = self.foreign_maps.refused.insert(from, offered.version).is_none();
            if is_shared && own.keeps_replicas_of(&offered) {
                self.foreign_maps.to_overtake =
                    self.foreign_maps.to_overtake.max(Some(offered.version));
            } else if is_news {
                self.outputs.push(Output::ForeignMap(from));
            }
            return;
        }
        if doubt.is_none() || is_refuted {
            self.foreign_maps.doubt =
                Some(Doubt { offered_version: offered.version, is_refuted: false });
            // A known node that has a newer map is about to supply it.
            let must_part =
                parting.is_none() && (is_shared || !self.gossip.has_heard_of_a_newer_map());
            self.begin_edit(
                if must_part { Edit::Outdate(own.version) } else { Edit::Nothing },
                None,
            );
        }
    }

    /// For a map that has not parted from this node's own.
    fn awaits_a_witness(&self, from: NodeId, offered: &ClusterMap) -> bool {
        let own = &self.topology.map;
        let witnesses = match offered.reaches_back_to(own) {
            true => Vec::from_iter(own.node_ids()),
            false => own.metadata_replicas.to_vec(),
        };
        let is_in_service = |node: &NodeId| {
            *node != self.me && offered.membership(*node).stays() && !offered.down.contains(node)
        };
        !witnesses.contains(&from)
            && !offered.has_refounded(own)
            && witnesses.iter().any(is_in_service)
    }

    /// Call this when the metadata group has answered an edit of the node's own, and its map has been adopted.
    pub(super) fn settle_doubt(&mut self, edit: &Edit) {
        if let (Edit::Nothing, Some(doubt)) = (edit, &mut self.foreign_maps.doubt) {
            doubt.is_refuted = true;
        }
    }

    /// Deletes the replicas of places that the newer map does not know, once they have been set aside. Returns whether the
    /// node may adopt it. If not, it is offered again. No replica may be running.
    pub(super) fn give_up_places_unknown_to(&mut self, map: &ClusterMap) -> bool {
        let own = Arc::clone(&self.topology.map);
        let unknown = own.place_ids().skip(own.places_shared_with(map));
        let unknown = Vec::from_iter(unknown.filter(|it| self.scheduler.contains((*it).into())));
        for &place in &unknown {
            if let Entry::Vacant(entry) = self.foreign_maps.abandoned.entry(place)
                && let Some(replica) = self.scheduler.lock(place.into())
            {
                let (state, tail) = replica.contents();
                let state = state.with_records(tail.credible.iter().map(|entry| &entry.data));
                self.outputs
                    .push(Output::SetAside { place, state: Box::new(state.into_current()) });
                entry.insert(false);
            }
        }
        if unknown.iter().any(|it| self.foreign_maps.abandoned.get(it) != Some(&true)) {
            return false;
        }
        self.foreign_maps.abandoned.clear();
        unknown.into_iter().for_each(|place| self.close_group(&self.view(), place.into()));
        true
    }

    /// The edit that lets refused nodes rejoin, for as long as it is needed.
    pub(super) fn overtaking_edit(&self) -> Option<Edit> {
        self.foreign_maps
            .to_overtake
            .filter(|it| *it >= self.topology.map.version)
            .map(Edit::Overtake)
    }

    /// The edit by which a new leader of the metadata group parts from any history that has been abandoned.
    pub(super) fn parting_edit(&self) -> Option<Edit> {
        let is_due = self.foreign_maps.owes_milestone
            && self.scheduler.led().contains(&METADATA_GROUP.into());
        is_due.then(|| Edit::Outdate(self.topology.map.version))
    }

    /// Call this whenever the node adopts a map, or the metadata group refuses an edit of the node's own.
    pub(super) fn forget_doubt(&mut self) {
        self.foreign_maps.doubt = None;
    }

    /// Whether the sender still has the map that was refused. Its logs are then of that history too.
    pub(super) fn has_foreign_map(&self, from: NodeId, version: u64) -> bool {
        version > self.topology.map.version
            && self.foreign_maps.refused.get(&from) == Some(&version)
    }
}
