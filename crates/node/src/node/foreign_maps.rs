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
//!   not, the edit is a milestone, from which every node can tell for good that the two have parted. Without that,
//!   it is believed only if no witness is left to wait for. The node waits for each that the offered map has in service, even
//!   one that is down, until that shows a map which is no newer than its own.
//! - **Such witnesses are a quorum of the metadata group.** A true map has then got past one of them, whose disk has gone back.
//!   So the others wait for that one. And it waits too, unless it cannot recover for lack of a peer.
//!
//! No silence of the group, however long, makes a map true.
//!
//! A node that leaves an abandoned history first sets aside its replicas of the places that only that history has.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use waypoint_map::{ClusterMap, Edit, METADATA_GROUP, NodeId};
use waypoint_place::{Moment, PlaceId, Reply};

use super::Node;
use crate::interface::Output;
use crate::packet::Item;

/// So many witnesses are asked for their maps at each offer.
const WITNESSES_ASKED_MAX: usize = 32;

#[derive(Default)]
pub struct ForeignMaps {
    /// The version that each node offered when it was last refused.
    refused: BTreeMap<NodeId, u64>,
    doubt: Option<Doubt>,
    inquiry: Option<Inquiry>,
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

    pub fn note_version(&mut self, from: NodeId, is_no_newer: bool) {
        if let Some(Inquiry { as_old, .. }) = &mut self.inquiry {
            let _ = if is_no_newer { as_old.insert(from) } else { as_old.remove(&from) };
        }
    }

    pub fn handle_new_map(&mut self) {
        (self.doubt, self.inquiry) = (None, None);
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

/// What the witnesses have shown since a node that is none first offered a map.
struct Inquiry {
    since: Moment,
    /// Those whose maps are no newer than this node's.
    as_old: BTreeSet<NodeId>,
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
            None => !has_no_group && !self.awaits_a_witness(from, &offered),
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

    /// For a map that has not parted from this node's own. It asks the witnesses that it waits for.
    fn awaits_a_witness(&mut self, from: NodeId, offered: &ClusterMap) -> bool {
        let own = Arc::clone(&self.topology.map);
        let mut witnesses = match offered.reaches_back_to(&own) {
            true => Vec::from_iter(own.node_ids()),
            false => own.metadata_replicas.to_vec(),
        };
        if witnesses.contains(&from) || offered.has_refounded(&own) {
            return false;
        }
        witnesses.retain(|node| {
            *node != self.me && offered.membership(*node).stays() && !offered.down.contains(node)
        });
        let now = self.now.moment;
        let begin = || Inquiry { since: now, as_old: BTreeSet::from([self.me]) };
        let Inquiry { since, as_old } = self.foreign_maps.inquiry.get_or_insert_with(begin);
        for replica in own.members(METADATA_GROUP).filter(|it| !as_old.contains(it)) {
            self.peers.send(replica, Item::WantMap);
        }
        // Usually a witness or the group has settled it by then. Machines that start together have met, too.
        if now.since(*since) < self.settings.introduction_interval / 2 {
            return !witnesses.is_empty();
        }
        let is_quorum = own.configuration(METADATA_GROUP).is_quorum(|it| as_old.contains(&it));
        let is_stranded = self.scheduler.recovering().any(|it| it == METADATA_GROUP.into())
            && own.members(METADATA_GROUP).any(|it| !self.peers.is_alive(it));
        let unheard = Vec::from_iter(witnesses.iter().filter(|it| !as_old.contains(it)));
        for witness in unheard.iter().take(WITNESSES_ASKED_MAX) {
            self.peers.send(**witness, Item::WantMap);
        }
        !unheard.is_empty() || (is_quorum && !is_stranded && !witnesses.is_empty())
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

    /// Call this whenever the metadata group refuses an edit of the node's own.
    pub(super) fn forget_doubt(&mut self) {
        self.foreign_maps.doubt = None;
    }

    /// Whether the sender still has the map that was refused. Its logs are then of that history too.
    pub(super) fn has_foreign_map(&self, from: NodeId, version: u64) -> bool {
        version > self.topology.map.version
            && self.foreign_maps.refused.get(&from) == Some(&version)
    }
}
