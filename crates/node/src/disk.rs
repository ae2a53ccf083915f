//! What a node asks its disk to keep, and what it expects to find there when it starts.

pub mod store;
mod watermark;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waypoint_machine::{ModuleHash, ProgramHash};
use waypoint_map::{ClusterMap, NodeId, Position};
use waypoint_place::{Place, PlaceId, VersionedState};

use self::store::{Generation, MemoryStore, Opened, Space};
pub use self::watermark::{MapMark, Watermark};
use crate::exclusion::Promises;
use crate::provenance::Provenance;

/// Begins the data of a checkpoint that is in the store. No state has this version.
const IN_THE_STORE: u8 = 0;

/// Identifies a Raft group. A place's group has the same number as the place.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct GroupId(pub u32);

/// Counts a node's batches of writes, from 1 at each start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WriteNumber(pub u64);

/// How far a disk has got. See `bookmark.rs`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Bookmark {
    /// Two copies of a disk may each go on, so numbers compare only within one run.
    pub(crate) run: waypoint_map::Incarnation,
    pub(crate) batch: u64,
    pub(crate) lineage: waypoint_map::Incarnation,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Write {
    /// Consecutive entries. They replace all the group's entries from the first one's index onwards.
    Entries {
        group: GroupId,
        entries: Vec<Entry>,
    },
    HardState {
        group: GroupId,
        term: u64,
        vote: Option<NodeId>,
        commit: u64,
        led_term: u64,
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
    Exclusion {
        group: GroupId,
        promises: Promises,
    },
    Provenance {
        group: GroupId,
        provenance: Provenance,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub index: u64,
    pub term: u64,
    /// A place's record, or nothing for the entry with which a leader begins its term.
    pub data: Bytes,
    /// The programs that the record brings to the place. A node must have them before it stores the
    /// entry.
    pub programs: Vec<ProgramHash>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum BlobKey {
    Manifest(ProgramHash),
    Module(ModuleHash),
    /// The newest cluster map that the node has seen.
    Map,
    /// The nodes that this node knows to have been removed.
    Removed,
    /// The state of this node's replica of a lost place, until all that it holds has been saved.
    Salvage(PlaceId),
    /// The watermark which showed that this disk has lost data. See `node/losses.rs`.
    Loss,
    /// See `node/founding.rs`.
    #[serde(rename = "DiskIds")]
    DiskId,
    /// This and the next are explained in `bookmark.rs`.
    Bookmark,
    Intact,
    /// See `node/lineage.rs`.
    Lineages,
    /// See `arbiter.rs`. It is stored only in format 16.
    Revocations,
}

/// How much more a node's disk can take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Room {
    #[default]
    Plenty,
    /// Writes succeed, but the remaining space is reserved for refusals and departures. The node
    /// transfers leadership to replicas that have room. Places that it must still lead accept no
    /// launches or arrivals.
    Short,
    /// Writes cannot complete. The node would only delay its places and accumulate data that it cannot
    /// store, so it stops exchanging packets with its peers, which carry on as if it were down.
    Full,
}

/// The contents of a node's disk: the result of applying a series of writes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stored {
    pub groups: BTreeMap<GroupId, StoredGroup>,
    pub blobs: BTreeMap<BlobKey, Bytes>,
    /// The host keeps this elsewhere, and adds it at a start. There is none at a node's first start.
    pub watermark: Option<Watermark>,
    /// The store of a host that has no disk. Others leave it empty.
    pub store: MemoryStore,
    /// The spaces that [`Stored::open_states`] has found.
    pub spaces: BTreeSet<Space>,
    /// The last [`Output::Bookmark`](crate::Output::Bookmark), which the host adds too, if it still has it.
    pub bookmark: Option<Bookmark>,
    /// [`Stored::judge_copy`] sets one of these for a copy from a clean stop, unless it is known to be old.
    pub is_moved: bool,
    pub is_moved_whole: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredGroup {
    pub term: u64,
    pub vote: Option<NodeId>,
    /// The commit index when it was last written. The true one may be higher.
    pub commit: u64,
    /// The last term in which the replica has led, or 0.
    pub led_term: u64,
    pub exclusion: Promises,
    pub provenance: Provenance,
    pub checkpoint: Option<Checkpoint>,
    /// Consecutive entries, starting just after the checkpoint.
    pub entries: Vec<Entry>,
    /// The state that [`Stored::open_states`] has found, if the checkpoint is in the store.
    #[serde(skip)]
    pub opened: Option<Box<Opened>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub index: u64,
    pub term: u64,
    /// The generation of the store that has the state, or else the whole state.
    pub data: Bytes,
}

/// The entries that a replica has not applied, by how likely it is that they were committed.
pub(crate) struct Tail {
    /// The replica may not know that these were committed, but a follower's entries nearly always are.
    pub credible: Vec<Entry>,
    /// The replica proposed these, and showed nobody an outcome from them. A later leader may have committed
    /// them, but may as well have replaced them.
    pub doubtful: Vec<Entry>,
    /// The index up to which the replica knows that entries were committed.
    pub commit: u64,
}

impl Tail {
    pub fn new(mut entries: Vec<Entry>, commit: u64, led_term: u64) -> Tail {
        let is_doubtful = |entry: &&Entry| entry.term == led_term && entry.index > commit;
        let count = entries.iter().rev().take_while(is_doubtful).count();
        Tail { doubtful: entries.split_off(entries.len() - count), credible: entries, commit }
    }
}

impl Stored {
    pub(crate) fn watermark_that_shows_a_loss(&self) -> Option<&Watermark> {
        self.watermark.as_ref().filter(|it| it.is_copy || it.is_ahead_of(self))
    }

    /// Describes the first stored item that this binary cannot decode, if there is one. Call this
    /// before writing anything to a disk that another release wrote.
    ///
    /// A starting node does not check these items itself. With an unreadable map, it would fall back to
    /// an older one and delete the replicas that it has gained since. It decodes a record only when it
    /// applies the record, and by then it is too late to refuse to start.
    pub fn find_unreadable(&self) -> Option<String> {
        let blob = |key| self.blobs.get(&key);
        if blob(BlobKey::Map).is_some_and(|bytes| ClusterMap::decode(bytes).is_none()) {
            return Some("its cluster map cannot be read".to_owned());
        }
        if blob(BlobKey::Removed).is_some_and(|it| postcard::from_bytes::<Vec<NodeId>>(it).is_err())
        {
            return Some("its list of removed nodes cannot be read".to_owned());
        }
        for (key, data) in &self.blobs {
            // The state follows a term.
            let state = data.get(size_of::<u64>()..).unwrap_or_default();
            if let BlobKey::Salvage(place) = key
                && VersionedState::decode(state).is_err()
            {
                return Some(format!("what is left of the lost place {} cannot be read", place.0));
            }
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
            Write::HardState { group, term, vote, commit, led_term } => {
                let stored = self.groups.entry(group).or_default();
                (stored.term, stored.vote, stored.commit) = (term, vote, commit);
                stored.led_term = led_term;
            }
            Write::Checkpoint { group, index, term, data, discards_log } => {
                let stored = self.groups.entry(group).or_default();
                stored.entries.retain(|entry| !discards_log && entry.index > index);
                stored.checkpoint = Some(Checkpoint { index, term, data });
            }
            Write::Exclusion { group, promises } => {
                self.groups.entry(group).or_default().exclusion = promises;
            }
            Write::Provenance { group, provenance } => {
                self.groups.entry(group).or_default().provenance = provenance;
            }
            Write::DropGroup { group } => drop(self.groups.remove(&group)),
            Write::PutBlob { key, data } => drop(self.blobs.insert(key, data)),
            Write::DropBlob { key } => drop(self.blobs.remove(&key)),
        }
    }
}

impl Write {
    /// Records that the space holds the group's state at this position, or a later one.
    pub(crate) fn checkpoint(space: Space, position: Position, discards_log: bool) -> Write {
        let (group, Position { term, index }) = (space.group, position);
        let data = postcard::to_extend(&space.generation, vec![IN_THE_STORE]);
        let data = data.expect("writing to a vector cannot fail").into();
        Write::Checkpoint { group, index, term, data, discards_log }
    }

    /// The approximate size of the write on disk.
    pub fn size_bytes(&self) -> usize {
        let contents = match self {
            Write::Entries { entries, .. } => entries.iter().map(Entry::size_bytes).sum(),
            Write::Checkpoint { data, .. } | Write::PutBlob { data, .. } => data.len(),
            Write::Exclusion { .. }
            | Write::HardState { .. }
            | Write::Provenance { .. }
            | Write::DropGroup { .. }
            | Write::DropBlob { .. } => 0,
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

impl StoredGroup {
    /// The generation of the store that the checkpoint names.
    pub fn generation(&self) -> Option<Generation> {
        postcard::from_bytes(self.checkpoint.as_ref()?.data.strip_prefix(&[IN_THE_STORE])?).ok()
    }

    pub fn last_position(&self) -> Position {
        self.entries.last().map_or(self.base(), |it| Position { term: it.term, index: it.index })
    }

    /// What a salvage has to go by, besides the checkpoint.
    pub(crate) fn tail(&self) -> Tail {
        Tail::new(self.entries.clone(), self.commit, self.led_term)
    }

    /// The position of the checkpoint, after which the entries begin.
    pub fn base(&self) -> Position {
        let checkpoint = self.checkpoint.as_ref();
        checkpoint.map_or(Position::default(), |it| Position { term: it.term, index: it.index })
    }
}

impl GroupId {
    /// The group's index in a table of all groups. The metadata group comes first, so that places can
    /// be added at the end.
    pub(crate) fn slot(self) -> usize {
        self.0.wrapping_add(1) as usize
    }

    pub(crate) fn of_slot(slot: usize) -> GroupId {
        GroupId((slot as u32).wrapping_sub(1))
    }

    pub fn place(self) -> PlaceId {
        PlaceId(self.0)
    }
}
