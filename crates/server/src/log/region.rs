//! How our writes are laid out in `raft-engine`, which knows only numbered logs called regions.
//!
//! The engine also has keys and values, but it keeps every value in memory. So only the small hard
//! state is a value. A checkpoint or a blob is the single entry of a region of its own, and is
//! dropped with that region.

use protobuf::well_known_types::BytesValue;
use raft_engine::MessageExt;
use serde::Serialize;
use serde::de::DeserializeOwned;
use waypoint_node::GroupId;

use super::LogError;

/// The index of the entry in a region that has only one.
pub const ONLY_INDEX: u64 = 1;

pub const HARD_STATE_KEY: &[u8] = b"h";

const KIND_BITS: u32 = 2;
const INDEX_BYTES: usize = size_of::<u64>();

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Region {
    Entries(GroupId),
    HardState(GroupId),
    Checkpoint(GroupId),
    /// The number means nothing: the entry holds the blob's key.
    Blob(u64),
}

impl Region {
    pub fn id(self) -> u64 {
        let (number, kind) = match self {
            Region::Entries(group) => (group.0.into(), 0),
            Region::HardState(group) => (group.0.into(), 1),
            Region::Checkpoint(group) => (group.0.into(), 2),
            Region::Blob(number) => (number, 3),
        };
        number << KIND_BITS | kind
    }

    pub fn group_of_entries(&self) -> Option<GroupId> {
        match self {
            Region::Entries(group) => Some(*group),
            _ => None,
        }
    }

    pub fn from_id(id: u64) -> Region {
        let number = id >> KIND_BITS;
        let group = GroupId(number as u32);
        match id & ((1 << KIND_BITS) - 1) {
            0 => Region::Entries(group),
            1 => Region::HardState(group),
            2 => Region::Checkpoint(group),
            _ => Region::Blob(number),
        }
    }
}

/// The engine takes only protobuf messages as entries. Ours is one string of bytes: the entry's
/// index, and then its contents in `postcard`.
pub struct Envelope;

impl MessageExt for Envelope {
    type Entry = BytesValue;

    fn index(envelope: &BytesValue) -> u64 {
        envelope.value.first_chunk().map_or(0, |index| u64::from_le_bytes(*index))
    }
}

impl Envelope {
    pub fn seal(
        index: u64,
        contents: &impl Serialize,
        size_hint_bytes: usize,
    ) -> Result<BytesValue, LogError> {
        let mut value = Vec::with_capacity(INDEX_BYTES + size_hint_bytes);
        value.extend(index.to_le_bytes());
        postcard::to_io(contents, &mut value)?;
        Ok(BytesValue { value, ..BytesValue::default() })
    }

    pub fn open<T: DeserializeOwned>(envelope: &BytesValue) -> Result<T, LogError> {
        Ok(postcard::from_bytes(envelope.value.get(INDEX_BYTES..).unwrap_or_default())?)
    }
}
