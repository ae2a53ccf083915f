//! Translates the node's writes into changes to an ordered map, and that map back into stored
//! state.
//!
//! Each Raft entry, checkpoint, hard state and blob is an *item* with its own key. Every write
//! becomes a series of puts of items and removals of key ranges. Putting an item again changes
//! nothing, so any item can be copied to the end of the log independently of the others. That is
//! how old segments are freed.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use waypoint_node::exclusion::{Promises, StoredWarrants};
use waypoint_node::{BlobKey, Checkpoint, Entry, GroupId, Stored, Write};

use super::frame::{Draft, encode_onto};

/// Most of a larger write is shared or deduplicated.
const USUALLY_COPIED_BYTES_MAX: usize = 6 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Key {
    Group(GroupId, Part),
    Blob(BlobKey),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Part {
    HardState,
    Exclusion,
    Provenance,
    Checkpoint,
    Entry(u64),
}

impl Key {
    pub fn entry(group: GroupId, index: u64) -> Key {
        Key::Group(group, Part::Entry(index))
    }

    pub fn group_of_entry(self) -> Option<GroupId> {
        match self {
            Key::Group(group, Part::Entry(_)) => Some(group),
            _ => None,
        }
    }
}

/// `put_entry` is [`Draft::put`], or something that takes less space.
pub fn draft_of(
    writes: &[Write],
    mut put_entry: impl FnMut(&mut Draft, Key, &[u8], &Bytes),
) -> Draft {
    let copied_bytes = writes.iter().map(|it| it.size_bytes().min(USUALLY_COPIED_BYTES_MAX)).sum();
    let (mut draft, mut buffer) = (Draft::with_capacity(writes.len(), copied_bytes), Vec::new());
    writes.iter().for_each(|write| add(&mut draft, write, &mut buffer, &mut put_entry));
    draft
}

fn encode<'a>(buffer: &'a mut Vec<u8>, fields: &impl Serialize) -> &'a [u8] {
    buffer.clear();
    encode_onto(buffer, fields);
    buffer
}

fn add(
    draft: &mut Draft,
    write: &Write,
    buffer: &mut Vec<u8>,
    put_entry: &mut impl FnMut(&mut Draft, Key, &[u8], &Bytes),
) {
    match *write {
        Write::Entries { group, ref entries } => {
            let Some(first) = entries.first() else { return };
            draft.remove(Key::entry(group, first.index), Key::entry(group, u64::MAX));
            for Entry { index, term, data, programs } in entries {
                put_entry(
                    draft,
                    Key::entry(group, *index),
                    encode(buffer, &(term, programs)),
                    data,
                );
            }
        }
        Write::HardState { group, term, vote, commit, led_term } => {
            let hard_state = encode(buffer, &(term, vote, commit, led_term));
            draft.put(Key::Group(group, Part::HardState), hard_state, &Bytes::new());
        }
        Write::Checkpoint { group, index, term, ref data, discards_log } => {
            let last = if discards_log { u64::MAX } else { index };
            draft.remove(Key::entry(group, 0), Key::entry(group, last));
            draft.put(Key::Group(group, Part::Checkpoint), encode(buffer, &(index, term)), data);
        }
        Write::Exclusion { group, ref promises } => {
            let value = match promises.warrants == StoredWarrants::default() {
                true => encode(buffer, promises),
                false => encode(buffer, &(promises, &promises.warrants)),
            };
            draft.put(Key::Group(group, Part::Exclusion), value, &Bytes::new());
        }
        Write::Provenance { group, provenance } => {
            draft.put(
                Key::Group(group, Part::Provenance),
                encode(buffer, &provenance),
                &Bytes::new(),
            );
        }
        Write::DropGroup { group } => {
            draft.remove(Key::Group(group, Part::HardState), Key::entry(group, u64::MAX));
        }
        Write::PutBlob { key, ref data } => draft.put(Key::Blob(key), &[], data),
        Write::DropBlob { key } => draft.remove(Key::Blob(key), Key::Blob(key)),
    }
}

/// A group's entries must come in order. Returns `None` if the value is not one that [`draft_of`] makes.
pub fn add_item(stored: &mut Stored, key: Key, value: Bytes) -> Option<()> {
    let (group, part) = match key {
        Key::Group(group, part) => (stored.groups.entry(group).or_default(), part),
        Key::Blob(key) => {
            stored.blobs.insert(key, value);
            return Some(());
        }
    };
    match part {
        Part::HardState => {
            (group.term, group.vote, group.commit, group.led_term) = split(&value)?.0
        }
        Part::Exclusion => {
            let (promises, rest) = split(&value)?;
            let warrants =
                if rest.is_empty() { StoredWarrants::default() } else { split(&rest)?.0 };
            group.exclusion = Promises { warrants, ..promises };
        }
        Part::Provenance => group.provenance = split(&value)?.0,
        Part::Checkpoint => {
            let ((index, term), data) = split(&value)?;
            group.checkpoint = Some(Checkpoint { index, term, data });
        }
        Part::Entry(index) => {
            let ((term, programs), data) = split(&value)?;
            group.entries.push(Entry { index, term, data, programs });
        }
    }
    Some(())
}

fn split<Fields: DeserializeOwned>(value: &Bytes) -> Option<(Fields, Bytes)> {
    let (fields, data) = postcard::take_from_bytes(value).ok()?;
    Some((fields, value.slice_ref(data)))
}
