//! Which map a node starts from.
//!
//! The host gives the node the map in `cluster.json`. For a new cluster that is the first map, which the
//! node stores. Any later map in that file is only a *hint*: it lacks the tokens, and people edit it. So
//! every later map comes from the metadata group, directly or through a peer, or from the node's own disk.
//!
//! A node that has no usable map runs on a *placeholder*, which is the hint with the version 0. That tells
//! it whom to ask, and is older than every real map, so no other node ever takes it. The node opens no
//! replica until a real map has come.
//!
//! The first map's addresses may have been edited on one machine, or damaged. So before a node builds on its
//! copy of that map, it compares it with two others, and takes each address from the majority.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use waypoint_map::{ClusterMap, NodeId};
use waypoint_place::{Moment, PlaceId};

use super::Node;
use super::losses::has_forked;
use crate::disk::{BlobKey, GroupId, StoredGroup, Write};
use crate::interface::{Output, StartError};
use crate::packet::Item;

pub(super) const FIRST_VERSION: u64 = 1;

/// What a node keeps while it runs on a placeholder.
pub struct AwaitedMap {
    hint: Arc<ClusterMap>,
    /// The map that the stored replicas match.
    stored_map: Option<Arc<ClusterMap>>,
    stored_groups: BTreeMap<GroupId, StoredGroup>,
    stored_removals: BTreeSet<NodeId>,
}

/// The other nodes' copies of the first map, which this node has asked for.
pub struct FirstMaps {
    copies: BTreeMap<NodeId, Option<ClusterMap>>,
    ask_at: Moment,
    patient_until: Moment,
}

/// The groups in which no peer would correct a node that took the older map for the current one, because
/// the node is their only replica there, or its only peer has since been replaced.
pub(super) fn outgrown_groups<'a>(
    older: &'a ClusterMap,
    newer: &'a ClusterMap,
    me: NodeId,
) -> impl Iterator<Item = PlaceId> + 'a {
    older.groups().filter(move |&place| {
        let pair = older.replicas(place);
        let is_gone = |node: &NodeId| *node != me && !newer.replicas(place).contains(node);
        let has_gained_a_peer = older.is_alone_in(place, me) && !newer.is_alone_in(place, me);
        let has_lost_its_peer = pair.len() == 2 && pair.contains(&me) && pair.iter().any(is_gone);
        older.version < newer.version && (has_gained_a_peer || has_lost_its_peer)
    })
}

/// Whether a node may run on the map, given what the hint says of later ones.
fn is_usable(map: &ClusterMap, hint: &ClusterMap, me: NodeId) -> bool {
    let others = || map.node_ids().filter(|node| *node != me);
    let removed = hint.removed();
    let knows_nobody = hint.nodes.len() > map.nodes.len()
        && others().next().is_some()
        && others().all(|node| removed.contains(&node));
    map.node(me).is_some() && !knows_nobody && outgrown_groups(map, hint, me).next().is_none()
}

/// The map on which a node starts, which may be a placeholder.
pub(super) fn choose(
    stored: Option<&Arc<ClusterMap>>,
    hint: &Arc<ClusterMap>,
    me: NodeId,
) -> Arc<ClusterMap> {
    let real =
        stored.or(Some(hint).filter(|hint| hint.version == FIRST_VERSION || hint.is_loading()));
    real.filter(|map| is_usable(map, hint, me)).cloned().unwrap_or_else(|| {
        Arc::new(ClusterMap { version: 0, directory_version: 0, ..ClusterMap::clone(hint) })
    })
}

impl Node {
    /// Opens the stored replicas, or keeps them for later if the node runs on a placeholder.
    pub(super) fn open_replicas(
        &mut self,
        hint: Arc<ClusterMap>,
        stored_map: Option<Arc<ClusterMap>>,
        stored_groups: BTreeMap<GroupId, StoredGroup>,
        stored_removals: BTreeSet<NodeId>,
    ) -> Result<(), StartError> {
        let map = self.topology.map.clone();
        if map.is_placeholder() {
            self.awaited_map =
                Some(AwaitedMap { hint, stored_map, stored_groups, stored_removals });
            return Ok(());
        }
        if stored_map.is_none() {
            self.writer.write(Write::PutBlob { key: BlobKey::Map, data: map.encode() });
        }
        // The node may have stopped after it had stored the map, and before its host had.
        let is_small = |place| hint.replicas(place).len() == 1 || map.replicas(place).len() < 3;
        if outgrown_groups(&hint, &map, self.me).any(is_small) {
            self.outputs.push(Output::StartFrom(map));
        }
        for (group, stored) in stored_groups {
            self.recover_group(group, stored)?;
        }
        self.regroup();
        Ok(())
    }

    /// The map that a metadata group without a document starts from. It is `None` while the node waits for
    /// other copies of the first map.
    pub(super) fn map_to_build_on(&mut self) -> Option<Arc<ClusterMap>> {
        let (topology, now, me) = (&self.topology, self.now.moment, self.me);
        let own = &topology.map;
        if own.version != FIRST_VERSION {
            return Some(own.clone());
        }
        let first_maps = self.first_maps.get_or_insert_with(|| {
            let mut others = Vec::from_iter(topology.members().filter(|node| *node != me));
            others.sort_by_key(|node| !own.metadata_replicas.contains(node));
            let copies = others.into_iter().take(2).map(|node| (node, None)).collect();
            FirstMaps { copies, ask_at: now, patient_until: now + self.settings.stall_after }
        });
        let copies = || first_maps.copies.values().flatten();
        let missing = first_maps.copies.iter().filter(|(_, copy)| copy.is_none());
        let is_seconded = copies().any(|copy| copy == &**own);
        if !is_seconded && missing.clone().next().is_some() && now < first_maps.patient_until {
            if first_maps.ask_at <= now {
                missing.for_each(|(node, _)| self.peers.send(*node, Item::WantMap));
                first_maps.ask_at = now + self.settings.ask_again_after;
            }
            return None;
        }
        let mut agreed = ClusterMap::clone(own);
        for (node, entry) in own.node_ids().zip(&mut agreed.nodes) {
            let votes = |it| copies().chain([&**own]).filter(|map| map.node(node) == it).count();
            // Without a majority, a node knows best where it is.
            let its_own = first_maps.copies.get(&node).and_then(|copy| copy.as_ref()?.node(node));
            let majority = copies().map(|copy| copy.node(node)).find(|it| votes(*it) > 1);
            if let Some(chosen) = majority.flatten().or(its_own) {
                *entry = chosen.clone();
            }
        }
        Some(Arc::new(agreed))
    }

    pub(super) fn note_first_map(&mut self, from: NodeId, bytes: &[u8]) {
        if let Some(copy) = self.first_maps.as_mut().and_then(|it| it.copies.get_mut(&from)) {
            *copy = ClusterMap::decode(bytes).filter(|map| map.version == FIRST_VERSION);
        }
    }

    /// See [`has_forked`].
    pub(super) fn is_forked_from(&self, map: &ClusterMap) -> bool {
        let Some(AwaitedMap { stored_map, stored_groups, .. }) = &self.awaited_map else {
            let has_entries = |id| self.scheduler.lock(id).is_some_and(|it| it.has_entries());
            return has_forked((&self.topology.map, map), self.me, has_entries);
        };
        let has_entries =
            |id| stored_groups.get(&id).is_some_and(|it| it.last_position().index > 0);
        let mut older = stored_map.iter().filter(|it| it.version < map.version);
        older.any(|older| has_forked((older, map), self.me, has_entries))
    }

    /// Gets ready to adopt a real map, and returns whether the node may adopt it.
    pub(super) fn leave_placeholder_for(&mut self, map: &ClusterMap) -> bool {
        let is_enough = |awaited: &mut AwaitedMap| {
            awaited.stored_map.as_ref().is_none_or(|stored| stored.version < map.version)
                && is_usable(map, &awaited.hint, self.me)
        };
        let Some(awaited) = self.awaited_map.take_if(is_enough) else {
            return self.awaited_map.is_none();
        };
        // The stored replicas match the stored map. None runs before the newer one has replaced it.
        // Without a stored map, the node takes nothing over from the hint.
        let nothing = || Arc::new(ClusterMap { version: 0, ..map.clone() });
        self.adopt(awaited.stored_map.unwrap_or_else(nothing), awaited.stored_removals);
        for (group, stored) in awaited.stored_groups {
            // It is too late to refuse to start, so a damaged replica is filled again by its peers.
            if self.recover_group(group, stored).is_err() {
                self.writer.write(Write::DropGroup { group });
            }
        }
        true
    }
}
