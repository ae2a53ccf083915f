//! The changes of one flush, which may be those of many replicas.

use std::collections::BTreeMap;

use crate::keys::{HEAD_BYTES, SECTION_BYTES, Space, join_tail, kind_of, tail_of};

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

    /// Leaves each section with the last change of each key, in order.
    pub(crate) fn sort(&mut self) {
        let chunks = &self.chunks;
        for Changes { changes, earlier } in self.sections.values_mut() {
            changes.splice(..0, earlier.drain(..));
            if changes.is_sorted_by(|a, b| a.key(chunks) < b.key(chunks)) {
                continue;
            }
            // The sort is stable, and quick on the sorted runs that replicas add.
            changes.sort_by(|a, b| a.key(chunks).cmp(b.key(chunks)));
            changes.dedup_by(|later, kept| {
                let is_same = later.key(chunks) == kept.key(chunks);
                if is_same {
                    std::mem::swap(later, kept);
                }
                is_same
            });
        }
    }

    /// In order. The batch must have been sorted.
    pub(crate) fn sections(&self) -> impl Iterator<Item = Section<'_>> {
        self.sections.iter().map(|((kind, space), Changes { changes, .. })| Section {
            prefix: space.section(*kind),
            batch: self,
            changes,
        })
    }
}

impl Change {
    /// It begins with the key.
    #[inline]
    fn packed<'a>(&self, chunks: &'a [Vec<u8>]) -> &'a [u8] {
        &chunks[self.chunk as usize][self.at as usize..]
    }

    #[inline]
    fn key<'a>(&self, chunks: &'a [Vec<u8>]) -> &'a [u8] {
        &self.packed(chunks)[..self.key_bytes.into()]
    }
}

/// The sorted changes of one kind in one space.
pub(crate) struct Section<'a> {
    pub prefix: [u8; SECTION_BYTES],
    batch: &'a Batch,
    changes: &'a [Change],
}

impl<'a> Section<'a> {
    pub fn len(&self) -> usize {
        self.changes.len()
    }

    #[inline]
    pub fn entry(&self, at: usize) -> (&'a [u8], Option<&'a [u8]>) {
        let change = &self.changes[at];
        let (key, rest) = change.packed(&self.batch.chunks).split_at(change.key_bytes.into());
        let value = match change.value {
            Value::Deleted => None,
            Value::Packed(bytes) => Some(&rest[..bytes.into()]),
            Value::Large(position) => Some(&self.batch.large[position as usize][..]),
        };
        (key, value)
    }

    pub fn entries(self) -> impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)> {
        (0..self.len()).map(move |at| self.entry(at))
    }

    /// The first position from this one on whose key fails the test, which all later ones must too. It is usually near.
    pub fn skip_while(&self, from: usize, test: impl Fn(&[u8]) -> bool) -> usize {
        let passes = |change: &Change| test(change.key(&self.batch.chunks));
        let (rest, mut count) = (&self.changes[from..], 1);
        while rest.get(count - 1).is_some_and(passes) {
            count *= 2;
        }
        from + count / 2 + rest[count / 2..count.min(rest.len())].partition_point(passes)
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
