//! What a node asks its disk to keep, and what it expects to find there when it starts.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waypoint_machine::{ModuleHash, ProgramHash};
use waypoint_place::{Place, PlaceId};

use crate::map::{ClusterMap, NodeId};

/// A Raft group. A place's has the number of the place.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct GroupId(pub u32);

/// Counts a node's batches of writes, from 1 at each start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WriteNumber(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Write {
    /// They are consecutive, and replace all of the group's entries from the first one's index on.
    Entries {
        group: GroupId,
        entries: Vec<Entry>,
    },
    HardState {
        group: GroupId,
        term: u64,
        vote: Option<NodeId>,
        commit: u64,
    },
    /// Replaces the group's checkpoint, and drops its entries up to and including `index`; or, with
    /// `discards_log`, all of them.
    Checkpoint {
        group: GroupId,
        index: u64,
        term: u64,
        data: Bytes,
        discards_log: bool,
    },
    DropGroup {
        group: GroupId,
    },
    PutBlob {
        key: BlobKey,
        data: Bytes,
    },
    DropBlob {
        key: BlobKey,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub index: u64,
    pub term: u64,
    /// A place's record, or nothing for the entry with which a leader begins its term.
    pub data: Bytes,
    /// The code that the record brings to the place.
    pub programs: Vec<ProgramHash>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum BlobKey {
    Manifest(ProgramHash),
    Module(ModuleHash),
    /// The newest cluster map that the node has seen.
    Map,
    /// The nodes that it knows to have been removed.
    Removed,
    /// The launches that its replicas of lost places knew of, until their registrars have been told.
    Salvage,
}

/// How much more a node's disk can take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Room {
    #[default]
    Plenty,
    /// Writes succeed, but what is left is kept for refusals and departures. The node hands its places
    /// to replicas that have room, and those that it must lead take no launch and no arrival.
    Short,
    /// Writes wait. The node could only hold up its places and pile up what it cannot store, so it
    /// neither hears nor speaks to its peers, who carry on as if it were down.
    Full,
}

/// What a series of writes amounts to.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stored {
    pub groups: BTreeMap<GroupId, StoredGroup>,
    pub blobs: BTreeMap<BlobKey, Bytes>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredGroup {
    pub term: u64,
    pub vote: Option<NodeId>,
    /// It may be out of date.
    pub commit: u64,
    pub checkpoint: Option<Checkpoint>,
    /// Consecutive, from just after the checkpoint.
    pub entries: Vec<Entry>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub index: u64,
    pub term: u64,
    pub data: Bytes,
}

impl Stored {
    /// For a binary that did not write this, before it writes anything. A node takes these parts on trust:
    /// without its map it would go back to an older one and drop the replicas that it has gained
    /// since, and it reads a record only when it is too late to refuse.
    pub fn find_unreadable(&self) -> Option<String> {
        let blob = |key| self.blobs.get(&key);
        if blob(BlobKey::Map).is_some_and(|bytes| ClusterMap::decode(bytes).is_none()) {
            return Some("its cluster map cannot be read".to_owned());
        }
        if blob(BlobKey::Removed).is_some_and(|it| postcard::from_bytes::<Vec<NodeId>>(it).is_err())
        {
            return Some("its list of removed nodes cannot be read".to_owned());
        }
        let is_unreadable =
            |it: &&Entry| !it.data.is_empty() && !Place::can_read(&it.data, &it.programs);
        self.groups.iter().find_map(|(id, group)| {
            let entry = group.entries.iter().find(is_unreadable)?;
            Some(format!("entry {} of place {} cannot be read", entry.index, id.0))
        })
    }

    pub fn apply(&mut self, write: Write) {
        match write {
            Write::Entries { group, entries } => {
                let Some(first) = entries.first() else { return };
                let log = &mut self.groups.entry(group).or_default().entries;
                log.truncate(log.partition_point(|entry| entry.index < first.index));
                log.extend(entries);
            }
            Write::HardState { group, term, vote, commit } => {
                let stored = self.groups.entry(group).or_default();
                (stored.term, stored.vote, stored.commit) = (term, vote, commit);
            }
            Write::Checkpoint { group, index, term, data, discards_log } => {
                let stored = self.groups.entry(group).or_default();
                stored.entries.retain(|entry| !discards_log && entry.index > index);
                stored.checkpoint = Some(Checkpoint { index, term, data });
            }
            Write::DropGroup { group } => drop(self.groups.remove(&group)),
            Write::PutBlob { key, data } => drop(self.blobs.insert(key, data)),
            Write::DropBlob { key } => drop(self.blobs.remove(&key)),
        }
    }
}

impl Write {
    /// Roughly what it takes on disk.
    pub fn size_bytes(&self) -> usize {
        let contents = match self {
            Write::Entries { entries, .. } => entries.iter().map(Entry::size_bytes).sum(),
            Write::Checkpoint { data, .. } | Write::PutBlob { data, .. } => data.len(),
            Write::HardState { .. } | Write::DropGroup { .. } | Write::DropBlob { .. } => 0,
        };
        size_of::<Write>() + contents
    }
}

impl Entry {
    pub fn size_bytes(&self) -> usize {
        size_of::<Entry>() + self.data.len() + size_of_val(self.programs.as_slice())
    }
}

impl From<PlaceId> for GroupId {
    fn from(place: PlaceId) -> GroupId {
        GroupId(place.0)
    }
}

impl GroupId {
    pub fn place(self) -> PlaceId {
        PlaceId(self.0)
    }
}
