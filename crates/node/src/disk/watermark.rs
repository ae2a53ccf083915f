//! A node's *watermark*: a note of how far each of its logs has reached, which its host keeps apart from
//! its data.
//!
//! A disk with nothing on it looks the same whether the cluster is new or the data is gone. The watermark
//! tells the two apart: it exists from the node's first sync onwards. It also exposes most old or shortened
//! logs. Recovery does not depend on it while one disk of a group is bad at a time, so it may be missing or behind.
//!
//! It also notes how much the node has known of the cluster (`node/map_trust.rs`).

use std::collections::BTreeSet;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use waypoint_map::{ClusterMap, NodeId, Position};

use super::{BlobKey, GroupId, Stored, StoredGroup, Write};
use crate::provenance::ANY_POSITION;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watermark {
    logs: HashMap<GroupId, Mark>,
    /// Whether the node has acknowledged nothing since. Otherwise its logs may have gone further.
    pub is_exact: bool,
    /// Whether the cluster has ever had another node.
    pub has_peers: bool,
    /// Whether the host found both this and the data to be copies, as after a restore from a backup. Any log
    /// may then have gone further.
    pub is_copy: bool,
    /// The furthest that the node has got, on any disk. The host stores it apart from the rest, and syncs it before
    /// the node acts on the write that has raised it.
    #[serde(skip)]
    pub furthest_map: MapMark,
    #[serde(skip)]
    stored_map: MapMark,
    /// Whether the host knows that this is the last that the node wrote: nothing has touched it, and the machine has not
    /// rebooted, as it would have to be put back to an image.
    #[serde(skip)]
    pub is_latest: bool,
}

/// How much a node knows of the cluster. On one disk it only grows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapMark {
    /// 0 if it is not known.
    pub version: u64,
    /// A forced removal may come before the map that shows it.
    pub removals: BTreeSet<NodeId>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Mark {
    position: Position,
    /// The replica has yet to recover what it lost, so its log has once been longer.
    is_refilling: bool,
}

impl Watermark {
    /// The exact watermark of a disk, to replace the one that it was found with.
    pub fn of(stored: &Stored) -> Watermark {
        let mark = |group: &StoredGroup| Mark {
            position: group.last_position(),
            is_refilling: group.provenance.lost.is_some(),
        };
        let earlier = stored.watermark.as_ref();
        let mut watermark = Watermark {
            logs: stored.groups.iter().map(|(id, group)| (*id, mark(group))).collect(),
            is_exact: true,
            has_peers: earlier.is_some_and(|it| it.has_peers),
            furthest_map: earlier.map(|it| it.furthest_map.clone()).unwrap_or_default(),
            ..Watermark::default()
        };
        for key in [BlobKey::Map, BlobKey::Removed] {
            stored.blobs.get(&key).into_iter().for_each(|data| watermark.note_blob(key, data));
        }
        watermark
    }

    /// Notes a write that is about to shorten or drop a log, and returns whether it is one. The host must then
    /// sync the watermark before the write, or a crash would leave a sound disk behind its watermark.
    pub fn lower(&mut self, write: &Write) -> bool {
        if let Write::DropGroup { group } = write {
            return self.logs.remove(group).is_some();
        }
        let Some((group, end)) = end_of_log(write) else { return false };
        let mark = self.logs.get_mut(&group).filter(|mark| end < mark.position);
        mark.map(|mark| mark.position = end).is_some()
    }

    /// Whether the node has had a replica, and so its cluster has been founded.
    pub fn has_logs(&self) -> bool {
        !self.logs.is_empty()
    }

    pub fn with_map(self, mark: MapMark) -> Watermark {
        Watermark { furthest_map: mark.clone(), stored_map: mark, ..self }
    }

    pub fn into_copy(self) -> Watermark {
        Watermark { is_copy: true, ..self }
    }

    /// What still holds of a watermark that may not have been kept up: that the node has run.
    pub fn without_logs(self) -> Watermark {
        Watermark { has_peers: self.has_peers, ..Watermark::default() }
    }

    /// Notes a write that has been synced, and returns whether that has changed anything.
    pub fn note(&mut self, write: &Write) -> bool {
        match *write {
            _ if let Some((group, end)) = end_of_log(write) => self.mark(group).position = end,
            Write::Provenance { group, provenance } => {
                self.mark(group).is_refilling = provenance.lost.is_some();
            }
            Write::DropGroup { group } => _ = self.logs.remove(&group),
            Write::PutBlob { key: key @ (BlobKey::Map | BlobKey::Removed), ref data } => {
                self.note_blob(key, data);
            }
            // The map has been confirmed. If it is still behind, the whole cluster has gone back.
            Write::DropBlob { key: BlobKey::Loss } => self.furthest_map = self.stored_map.clone(),
            _ => return false,
        }
        true
    }

    fn note_blob(&mut self, key: BlobKey, data: &[u8]) {
        if key == BlobKey::Removed {
            self.stored_map.removals = postcard::from_bytes(data).unwrap_or_default();
        } else if let Some(map) = ClusterMap::decode(data) {
            self.stored_map.version = map.version;
            self.has_peers |= map.nodes.len() > 1;
        }
        self.furthest_map.version = self.furthest_map.version.max(self.stored_map.version);
        self.furthest_map.removals.extend(&self.stored_map.removals);
    }

    /// The groups whose replicas have heard of no removal that this watermark lacks. One that has yet to recover may
    /// have done so under an earlier watermark, which was lost.
    pub(crate) fn groups_with_all_removals(&self) -> BTreeSet<GroupId> {
        let is_whole = self.is_latest && !self.is_copy && self.furthest_map.version > 0;
        self.logs.iter().filter(|(_, it)| is_whole && !it.is_refilling).map(|(id, _)| *id).collect()
    }

    fn mark(&mut self, group: GroupId) -> &mut Mark {
        self.logs.entry(group).or_default()
    }

    /// Whether the disk lacks something that it had when this watermark was made.
    pub fn is_ahead_of(&self, stored: &Stored) -> bool {
        let reaches =
            |id| stored.groups.get(id).map(StoredGroup::last_position).unwrap_or_default();
        (stored.groups.is_empty() && stored.blobs.is_empty())
            || self.logs.iter().any(|(id, mark)| reaches(id) < mark.position)
    }

    /// How far a log may have reached, if it may have lost entries. The disk must be one that this watermark
    /// is ahead of.
    pub(crate) fn lost_by(&self, id: GroupId, stored: &StoredGroup) -> Option<Position> {
        if self.is_copy {
            return Some(ANY_POSITION);
        }
        match self.logs.get(&id).filter(|mark| self.is_exact && !mark.is_refilling) {
            Some(mark) => (stored.last_position() < mark.position).then_some(mark.position),
            None if *stored == StoredGroup::default() => Some(ANY_POSITION),
            None => (stored.last_position() < self.logs.get(&id)?.position).then_some(ANY_POSITION),
        }
    }
}

/// Where the write leaves the end of a log, if it moves one.
fn end_of_log(write: &Write) -> Option<(GroupId, Position)> {
    match *write {
        Write::Entries { group, ref entries } => {
            entries.last().map(|last| (group, Position { term: last.term, index: last.index }))
        }
        Write::Checkpoint { group, index, term, discards_log: true, .. } => {
            Some((group, Position { term, index }))
        }
        _ => None,
    }
}
