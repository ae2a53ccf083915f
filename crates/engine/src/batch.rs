//! The changes of one flush, which may be those of many replicas.

use std::collections::BTreeMap;

use crate::keys::{HEAD_BYTES, Space, join_tail, kind_of, tail_of};

/// A smaller value is packed beside its key, which saves an allocation. A larger one is not copied twice.
const PACKED_BYTES_MAX: usize = 1024;

#[derive(Default)]
pub struct Batch {
    /// By kind and space.
    sections: BTreeMap<(u8, Space), Changes>,
    pub(crate) cleared: Vec<(Space, Vec<u8>)>,
}

#[derive(Default)]
struct Changes {
    /// Keys and values, as they are stored.
    packed: Vec<u8>,
    large: Vec<Box<[u8]>>,
    changes: Vec<Change>,
    /// They count as made before `changes`.
    earlier: Vec<Change>,
}

struct Change {
    at: usize,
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
        let Changes { packed, earlier, .. } =
            self.sections.entry((kind_of(key), Space::of(key))).or_default();
        earlier.push(Change {
            at: packed.len(),
            key_bytes: key.len() as u16,
            value: Value::Deleted,
        });
        packed.extend_from_slice(key);
    }

    /// With `None` it deletes the key. Of two changes to one key, the later counts.
    pub fn set(&mut self, space: Space, key: &[u8], value: Option<&[u8]>) {
        let joined = tail_of(key).zip(value).map(|(tail, value)| join_tail(tail, value));
        let Changes { packed, large, changes, .. } =
            self.sections.entry((kind_of(key), space)).or_default();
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
        changes.push(Change { at, key_bytes, value });
    }

    /// Some come several times.
    pub(crate) fn spaces(&self) -> impl Iterator<Item = Space> {
        self.sections.keys().map(|(_, space)| *space)
    }

    pub(crate) fn sorted(&mut self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        self.sections.values_mut().flat_map(|Changes { packed, large, changes, earlier }| {
            changes.splice(..0, earlier.drain(..));
            let (packed, large) = (&*packed, &*large);
            let key = move |change: &Change| &packed[change.at..][..change.key_bytes.into()];
            // The sort is stable, and quick on the sorted runs that replicas add.
            changes.sort_by(|a, b| key(a).cmp(key(b)));
            let latest = changes.chunk_by(move |a, b| key(a) == key(b)).filter_map(<[_]>::last);
            latest.map(move |change| {
                let rest = &packed[change.at + usize::from(change.key_bytes)..];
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
