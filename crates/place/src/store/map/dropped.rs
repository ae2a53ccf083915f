//! The groups that a map has dropped, and that the base still has.
//!
//! A base cannot delete a range, and a flush of millions of deletions would take too much memory. So each flush deletes
//! a part of every such group, and stores how far it has come.

use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};

use super::beneath::{read, successor};
use crate::store::base::{Base, Setter};
use crate::store::collection::encode_value;
use crate::store::keys::Prefix;

/// A group is deleted over this many flushes, within the two bounds that follow.
const FLUSHES: u64 = 16;
const KEYS_PER_FLUSH_MIN: u64 = if cfg!(test) { 2 } else { 256 };
const KEYS_PER_FLUSH_MAX: u64 = 65_536;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Dropped {
    /// What the group's keys have after the map's prefix.
    pub head: Vec<u8>,
    /// The last stored key that has been deleted.
    deleted: Vec<u8>,
    keys_per_flush: u64,
}

impl Dropped {
    pub fn new(head: Vec<u8>, count: u64) -> Dropped {
        let keys_per_flush = (count / FLUSHES).clamp(KEYS_PER_FLUSH_MIN, KEYS_PER_FLUSH_MAX);
        Dropped { head, deleted: Vec::new(), keys_per_flush }
    }

    pub fn contains(&self, stored_key: &[u8]) -> bool {
        stored_key[size_of::<Prefix>()..].starts_with(&self.head)
    }

    /// Deletes the next part of the group, and returns the rest, if there may be any.
    fn delete_part(
        &self,
        prefix: Prefix,
        base: &dyn Base,
        set: &mut Setter<'_>,
    ) -> Option<Dropped> {
        let (mut count, mut rest) = (0, None);
        let from = successor(self.deleted.as_slice().max(&prefix));
        base.scan(&[&prefix, &self.head[..]].concat(), &from, &mut |key, _| {
            set(key, None);
            count += 1;
            if count < self.keys_per_flush {
                return ControlFlow::Continue(());
            }
            rest = Some(Dropped { deleted: key.to_vec(), ..self.clone() });
            ControlFlow::Break(())
        });
        rest
    }
}

pub fn flush(groups: &[Dropped], prefix: Prefix, base: &dyn Base, set: &mut Setter<'_>) {
    if !groups.is_empty() {
        let rest = Vec::from_iter(groups.iter().filter_map(|it| it.delete_part(prefix, base, set)));
        set(&prefix, (!rest.is_empty()).then(|| encode_value(&rest, 0)).as_deref());
    }
}

pub fn open(prefix: Prefix, base: &dyn Base) -> Vec<Dropped> {
    base.get(&prefix).map(|stored| read(&stored)).unwrap_or_default()
}
