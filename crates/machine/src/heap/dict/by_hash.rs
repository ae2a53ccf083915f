//! A table's built-in keys by Python's `hash`, since a custom key with the same hash may equal one of them.
//!
//! Like the table's own index, this is only a cache. It is filled when a custom key is sought, for only the heap can hash.
//! A dataclass that has changed since it became a key matches no custom key, whether it was indexed before that or not.

use std::collections::BTreeSet;
use std::sync::{Mutex, PoisonError};

use foldhash::HashMap;

use super::Dict;
use crate::error::Result;
use crate::heap::{Demand, Fuel, Heap};

/// A key that is dearer to hash than this, beyond what its own size explains, is not indexed. So each search pays for it.
const KEY_FUEL_MAX: u64 = 256;
/// An object has no hash until it has an id, which its agent must then carry. The keys get theirs only beside so many custom ones.
const CUSTOM_KEYS_FOR_IDS: usize = 64;

/// Agents on several threads share a frozen table.
#[derive(Debug)]
pub(super) struct ByHash(Mutex<Positions>);

#[derive(Clone, Debug, Default)]
struct Positions {
    indexed: BTreeSet<(i64, usize)>,
    hashes: HashMap<usize, i64>,
    /// The other built-in keys.
    waiting: BTreeSet<usize>,
}

impl Clone for ByHash {
    fn clone(&self) -> ByHash {
        ByHash(Mutex::new(self.0.lock().unwrap_or_else(PoisonError::into_inner).clone()))
    }
}

impl ByHash {
    /// For an entry that has changed.
    pub(super) fn relist(&mut self, position: usize, is_built_in: bool) {
        let positions = self.0.get_mut().unwrap_or_else(PoisonError::into_inner);
        if let Some(hash) = positions.hashes.remove(&position) {
            positions.indexed.remove(&(hash, position));
        }
        positions.waiting.remove(&position);
        positions.waiting.extend(is_built_in.then_some(position));
    }
}

impl Heap {
    /// The built-in keys for which `hash` gives this number, in no order.
    pub(super) fn built_in_positions(&self, dict: &Dict, hash: i64) -> Result<Vec<usize>> {
        let cache = dict.extra.get_or_init(Box::default).built_in.get_or_init(|| {
            let waiting =
                dict.positions().filter(|at| dict.custom_hash_at(*at).is_none()).collect();
            ByHash(Mutex::new(Positions { waiting, ..Positions::default() }))
        });
        let Positions { indexed, hashes, waiting } =
            &mut *cache.0.lock().unwrap_or_else(PoisonError::into_inner);
        waiting.retain(|&at| {
            let lasting = self.lasting_hash(dict, at);
            indexed.extend(lasting.map(|it| (it, at)));
            hashes.extend(lasting.map(|it| (at, it)));
            lasting.is_none()
        });
        let mut found =
            Vec::from_iter(indexed.range((hash, 0)..=(hash, usize::MAX)).map(|it| it.1));
        self.charge(found.len() + waiting.len())?;
        let demand =
            if dict.custom_keys() < CUSTOM_KEYS_FOR_IDS { Demand::Existing } else { Demand::Any };
        for &position in &*waiting {
            match self.python_hash(dict.entries[position].0, demand) {
                Ok(own) if own == Some(hash) => found.push(position),
                // A key may have changed into something that cannot be hashed.
                Err(error) if error.is_fatal() => return Err(error),
                _ => {}
            }
        }
        found.retain(|at| self.is_unchanged(dict, *at));
        Ok(found)
    }

    /// The hash of a key that is as it was inserted, if that is known and cheap. It is free of charge.
    fn lasting_hash(&self, dict: &Dict, position: usize) -> Option<i64> {
        let key = dict.entries[position].0;
        let other_fuel =
            Fuel::new(KEY_FUEL_MAX + self.peek(key).map_or(0, |it| it.size_bytes() as u64 / 4));
        self.fuel.swap(&other_fuel);
        let hash = self.python_hash(key, Demand::Existing).ok().flatten();
        let hash = hash.filter(|_| self.is_unchanged(dict, position));
        self.fuel.swap(&other_fuel);
        hash
    }

    fn is_unchanged(&self, dict: &Dict, position: usize) -> bool {
        let now = || self.hash_key(dict.entries[position].0).ok();
        dict.snapshot_at(position).is_none()
            || self.paid_hash_at(dict, position).is_ok_and(|then| now() == Some(then))
    }
}
