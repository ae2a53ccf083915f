//! The changes of one flush, which may be those of many replicas.

use lsm_tree::Slice;

use crate::keys::{Space, join_tail, tail_of};

#[derive(Default)]
pub struct Batch {
    /// As they are stored. `None` deletes the key.
    changes: Vec<(Slice, Option<Slice>)>,
}

impl Batch {
    /// With `None` it deletes the key. Of two changes to one key, the later counts.
    pub fn set(&mut self, space: Space, key: &[u8], value: Option<&[u8]>) {
        let value = value.map(|value| match tail_of(key) {
            Some(tail) => join_tail(tail, value).into(),
            None => value.into(),
        });
        self.changes.push((space.stored_key(key).into(), value));
    }

    pub(crate) fn sorted(&mut self) -> impl Iterator<Item = &(Slice, Option<Slice>)> {
        // The sort is stable, and quick on the sorted runs that replicas add.
        self.changes.sort_by(|a, b| a.0.cmp(&b.0));
        self.changes.chunk_by(|a, b| a.0 == b.0).filter_map(<[_]>::last)
    }
}
