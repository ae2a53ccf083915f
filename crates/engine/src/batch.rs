//! The changes of one flush, which may be those of many replicas.

use std::collections::BTreeMap;

use crate::keys::{HEAD_BYTES, Space, join_tail, kind_of, tail_of};

/// A smaller value is packed beside its key, which saves an allocation. A larger one is not copied twice.
const PACKED_BYTES_MAX: usize = 1024;
const CHUNK_BYTES: usize = 256 << 10;
/// Any stored key fits in this, with a packed value.
const ROOM_BYTES: usize = 2 * HEAD_BYTES;

#[derive(Default)]
pub struct Batch {
    /// Keys and values, as they are stored. No chunk outgrows its capacity, so nothing is copied again.
    chunks: Vec<Vec<u8>>,
    large: Vec<Box<[u8]>>,
    /// By kind and space.
    sections: BTreeMap<(u8, Space), Changes>,
    pub(crate) cleared: Vec<(Space, Vec<u8>)>,
}

#[derive(Default)]
struct Changes {
    changes: Vec<Change>,
    /// They count as made before `changes`.
    earlier: Vec<Change>,
}

struct Change {
    chunk: u32,
    at: u32,
    key_bytes: u16,
    value: Value,
}

enum Value {
    Deleted,
    /// So many bytes follow the key.
    Packed(u16),
    Large(u32),
}

impl Batch {
    /// Deletes all the keys with this prefix that earlier batches have set, at a cost that does not depend on their
    /// number. The prefix may have 4 KiB at most.
    pub fn clear(&mut self, space: Space, prefix: &[u8]) {
        assert!(prefix.len() <= HEAD_BYTES, "the keys with so long a prefix are not one range");
        self.cleared.push((space, prefix.to_vec()));
    }

    /// Deletes a stored key, unless the batch sets it.
    pub(crate) fn delete_first(&mut self, key: &[u8]) {
        let (chunk, packed) = with_room(&mut self.chunks);
        let (at, key_bytes) = (packed.len() as u32, key.len() as u16);
        packed.extend_from_slice(key);
        let section = self.sections.entry((kind_of(key), Space::of(key))).or_default();
        section.earlier.push(Change { chunk, at, key_bytes, value: Value::Deleted });
    }

    /// With `None` it deletes the key. Of two changes to one key, the later counts.
    pub fn set(&mut self, space: Space, key: &[u8], value: Option<&[u8]>) {
        let joined = tail_of(key).zip(value).map(|(tail, value)| join_tail(tail, value));
        let ((chunk, packed), large) = (with_room(&mut self.chunks), &mut self.large);
        let at = packed.len();
        space.push_stored_key(key, packed);
        let key_bytes = (packed.len() - at) as u16;
        let value = match joined.as_deref().or(value) {
            None => Value::Deleted,
            Some(value) if value.len() <= PACKED_BYTES_MAX => {
                packed.extend_from_slice(value);
                Value::Packed(value.len() as u16)
            }
            Some(value) => {
                large.push(value.into());
                Value::Large(large.len() as u32 - 1)
            }
        };
        let section = self.sections.entry((kind_of(key), space)).or_default();
        section.changes.push(Change { chunk, at: at as u32, key_bytes, value });
    }

    /// Some come several times.
    pub(crate) fn spaces(&self) -> impl Iterator<Item = Space> {
        self.sections.keys().map(|(_, space)| *space)
    }

    pub(crate) fn sorted(&mut self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        let (chunks, large) = (&self.chunks, &self.large);
        let packed = move |change: &Change| &chunks[change.chunk as usize][change.at as usize..];
        let key = move |change: &Change| &packed(change)[..change.key_bytes.into()];
        self.sections.values_mut().flat_map(move |Changes { changes, earlier }| {
            changes.splice(..0, earlier.drain(..));
            // The sort is stable, and quick on the sorted runs that replicas add.
            changes.sort_by(|a, b| key(a).cmp(key(b)));
            let latest = changes.chunk_by(move |a, b| key(a) == key(b)).filter_map(<[_]>::last);
            latest.map(move |change| {
                let rest = &packed(change)[change.key_bytes.into()..];
                let value = match change.value {
                    Value::Deleted => None,
                    Value::Packed(bytes) => Some(&rest[..bytes.into()]),
                    Value::Large(position) => Some(&large[position as usize][..]),
                };
                (key(change), value)
            })
        })
    }
}

/// The last chunk, and its position.
fn with_room(chunks: &mut Vec<Vec<u8>>) -> (u32, &mut Vec<u8>) {
    if chunks.last().is_none_or(|last| last.len() + ROOM_BYTES > CHUNK_BYTES) {
        chunks.push(Vec::with_capacity(CHUNK_BYTES));
    }
    let last = chunks.len() - 1;
    (last as u32, &mut chunks[last])
}
