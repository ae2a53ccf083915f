//! A whole map, wherever its entries are: comparing it, encoding it, and sending it to another place in pages.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Dropped, ENTRY_BYTES, Map, Value};
use crate::common::encoding::Malformed;
use crate::store::collection::{Collection, decode_value, encode_value};
use crate::store::key::Key;

/// Some consecutive entries of a map. Every replica cuts them at the same keys.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Page {
    pub entries: Bytes,
    /// What they take once they are decoded.
    pub memory_bytes: u32,
    /// Where the next page begins, if there is one.
    pub next: Option<Bytes>,
}

/// A map of any type.
pub trait Paged: Collection {
    /// Entries up to about this size, and at least one unless there are none.
    fn page(&self, from: Option<&[u8]>, bytes_max: usize) -> Result<Page, Malformed>;

    fn add_page(&mut self, page: &Page) -> Result<(), Malformed>;

    /// Drops all its keys. It must never be used again.
    fn drop_all(&mut self);
}

impl<K: Key, V: Value> Paged for Map<K, V> {
    fn page(&self, from: Option<&[u8]>, bytes_max: usize) -> Result<Page, Malformed> {
        let mut all = self.starting_at(from.map(decode_value).transpose()?);
        let (mut entries, mut bytes) = (Vec::new(), 0);
        while bytes < bytes_max.max(1)
            && let Some((key, value)) = all.next()
        {
            bytes += ENTRY_BYTES + value.memory_bytes();
            entries.push((key, value));
        }
        let next = all.next().map(|(key, _)| encode_value(&key, 0).into());
        Ok(Page {
            entries: encode_value(&entries, bytes).into(),
            memory_bytes: u32::try_from(bytes).unwrap_or(u32::MAX),
            next,
        })
    }

    fn add_page(&mut self, page: &Page) -> Result<(), Malformed> {
        decode_value(&page.entries).map(|entries| self.extend(entries))
    }

    fn drop_all(&mut self) {
        let dropped = Dropped::unit(Vec::new());
        *self = Map { beneath: self.beneath.take(), dropped, ..Map::default() };
    }
}

impl<K: Key, V: Value> Map<K, V> {
    fn extend(&mut self, entries: Vec<(K, V)>) {
        for (key, value) in entries {
            self.remove(&key);
            self.insert_new(key, value);
        }
    }
}

impl<K: Key, V: Value> PartialEq for Map<K, V> {
    fn eq(&self, other: &Self) -> bool {
        self.starting_at(None).eq(other.starting_at(None))
    }
}

impl<K: Key + fmt::Debug, V: Value + fmt::Debug> fmt::Debug for Map<K, V> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_map().entries(self.starting_at(None)).finish()
    }
}

impl<K: Key, V: Value> Serialize for Map<K, V> {
    fn serialize<S: Serializer>(&self, bytes: S) -> Result<S::Ok, S::Error> {
        Vec::from_iter(self.starting_at(None)).serialize(bytes)
    }
}

impl<'de, K: Key, V: Value> Deserialize<'de> for Map<K, V> {
    fn deserialize<D: Deserializer<'de>>(bytes: D) -> Result<Self, D::Error> {
        let mut map = Map::default();
        map.extend(Vec::deserialize(bytes)?);
        Ok(map)
    }
}
