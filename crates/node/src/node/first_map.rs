//! Which map a node starts from.
//!
//! The host gives the node the map in `cluster.json`. That is only a *hint*: it lacks the tokens and the founders, and
//! people edit it. The first real map comes from the operator (`founding.rs`). Every later one comes from the
//! metadata group, directly or through a peer, or from the node's own disk.
//!
//! A node that has no usable map runs on a *placeholder*, which is the hint with the version 0. That tells
//! it whom to ask, and is older than every real map, so no other node ever takes it. The node opens no
//! replica until a real map has come.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use waypoint_map::{ClusterMap, NodeId};
use waypoint_place::PlaceId;

use super::Node;
use super::losses::has_forked;
use crate::disk::{GroupId, StoredGroup};
use crate::interface::{Output, StartError};

/// What a node keeps while it runs on a placeholder.
pub struct AwaitedMap {
    hint: Arc<ClusterMap>,
    /// The map that the stored replicas match.
    stored_map: Option<Arc<ClusterMap>>,
    stored_groups: BTreeMap<GroupId, StoredGroup>,
    stored_removals: BTreeSet<NodeId>,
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
    stored.filter(|map| is_usable(map, hint, me)).cloned().unwrap_or_else(|| {
        Arc::new(ClusterMap { version: 0, directory_version: 0, ..ClusterMap::clone(hint) })
    })
}

impl Node {
    /// Opens the stored replicas, or keeps them for later if the node runs on a placeholder.
    pub(super) fn open_replicas(
        &mut self,
        hint: Arc<ClusterMap>,
        stored_map: Option<Arc<ClusterMap>>,
        mut stored_groups: BTreeMap<GroupId, StoredGroup>,
        stored_removals: BTreeSet<NodeId>,
        intact: &BTreeSet<GroupId>,
    ) -> Result<(), StartError> {
        let map = self.topology.map.clone();
        if map.is_placeholder() {
            self.awaited_map =
                Some(AwaitedMap { hint, stored_map, stored_groups, stored_removals });
            return Ok(());
        }
        // The node may have stopped after it had stored the map, and before its host had.
        let is_small = |place| hint.replicas(place).len() == 1 || map.replicas(place).len() < 3;
        if outgrown_groups(&hint, &map, self.me).any(is_small) {
            self.outputs.push(Output::StartFrom(map));
        }
        // A replica that has just been founded may have stored nothing yet.
        intact.iter().for_each(|group| _ = stored_groups.entry(*group).or_default());
        for (group, stored) in stored_groups {
            self.recover_group(group, stored, intact.contains(&group))?;
        }
        self.regroup();
        Ok(())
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
            if self.recover_group(group, stored, false).is_err() {
                self.delete_group(group);
            }
        }
        true
    }
}
