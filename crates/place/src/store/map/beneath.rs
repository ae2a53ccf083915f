//! The part of a map that is in the base, and what the map remembers to avoid reading it.

use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use elsa::sync::FrozenMap;
use imbl::{OrdMap, OrdSet};

use super::{Dropped, ENTRY_BYTES, TOUCH_BYTES_MAX, Value, weigh};
use crate::store::base::Base;
use crate::store::collection::{Weight, decode_value};
use crate::store::key::{Key, decode_key, encode_key};
use crate::store::keys::Prefix;

/// A scan first reads one entry, since that is often all that is wanted, and then ever more, up to these.
const READ_AHEAD_MAX: usize = 256;
const READ_AHEAD_BYTES_MAX: usize = 256 << 10;
const FRONT_KEYS_MAX: usize = 21;

#[derive(Clone)]
pub struct Beneath<K: Key, V> {
    pub base: Arc<dyn Base>,
    pub prefix: Prefix,
    /// The keys of the base that the map no longer has.
    pub removed: OrdSet<K>,
    /// The sizes of the busy values. See [`TOUCH_BYTES_MAX`].
    busy: OrdMap<K, usize>,
    /// No key of the base is greater. `None` if that is not known.
    pub greatest: Option<K>,
    pub front: Front<K>,
    cache: Cache<K, V>,
}

/// The least keys of the base that have not been removed.
#[derive(Clone)]
pub struct Front<K> {
    pub keys: VecDeque<K>,
    pub rest: Rest<K>,
}

/// Where to look for more of them, least first.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rest<K> {
    From(Option<K>),
    None,
}

/// The values that have been lent out. A copy of it is empty.
struct Cache<K, V> {
    values: FrozenMap<K, Box<V>>,
    memory_bytes: AtomicU64,
    unflushed_bytes: AtomicU64,
}

impl<K, V> Default for Cache<K, V> {
    fn default() -> Self {
        Cache { values: FrozenMap::default(), memory_bytes: 0.into(), unflushed_bytes: 0.into() }
    }
}

impl<K, V> Clone for Cache<K, V> {
    fn clone(&self) -> Self {
        Cache::default()
    }
}

/// The dropped group of a key, which is given without the map's prefix.
pub fn dropped_head<'a>(dropped: &'a Dropped, key: &[u8]) -> Option<&'a Vec<u8>> {
    dropped.get_prev(key).filter(|head| key.starts_with(head))
}

impl<K: Key, V: Value> Beneath<K, V> {
    pub fn new(prefix: Prefix, base: &Arc<dyn Base>) -> Box<Self> {
        Box::new(Beneath {
            base: base.clone(),
            prefix,
            removed: OrdSet::new(),
            busy: OrdMap::new(),
            greatest: None,
            front: Front { keys: VecDeque::new(), rest: Rest::From(None) },
            cache: Cache::default(),
        })
    }

    pub fn weight(&self) -> Weight {
        let removed_bytes = (self.removed.len() * ENTRY_BYTES) as u64;
        Weight {
            memory_bytes: removed_bytes + self.cache.memory_bytes.load(Relaxed),
            unflushed_bytes: removed_bytes + self.cache.unflushed_bytes.load(Relaxed),
        }
    }

    fn ends_before(&self, key: &K) -> bool {
        self.greatest.as_ref().is_some_and(|greatest| greatest < key)
    }

    pub fn may_have(&self, key: &K) -> bool {
        !self.ends_before(key) && !self.removed.contains(key)
    }

    pub fn fetch(&self, key: &K) -> Option<V> {
        self.base.get(&encode_key(&self.prefix, key)).map(|stored| self.decode(&stored))
    }

    pub fn decode(&self, stored: &[u8]) -> V {
        decode_value(stored).unwrap_or_else(|error| self.base.damaged(&error.to_string()))
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        let Cache { values, memory_bytes, unflushed_bytes } = &self.cache;
        self.may_have(key).then(|| values.get(key))?.or_else(|| {
            let value = self.fetch(key)?;
            let weight = weigh(value.memory_bytes(), self.excused_bytes(key));
            memory_bytes.fetch_add(weight.memory_bytes, Relaxed);
            unflushed_bytes.fetch_add(weight.unflushed_bytes, Relaxed);
            Some(values.insert(key.clone(), Box::new(value)))
        })
    }

    /// Reads a value that is about to be changed or removed.
    pub(super) fn take(&mut self, key: &K) -> Option<V> {
        self.may_have(key).then(|| self.take_cached(key))?.or_else(|| self.fetch(key))
    }

    pub(super) fn take_cached(&mut self, key: &K) -> Option<V> {
        let cached = self.cache.values.as_mut().remove(key);
        if let Some(value) = &cached {
            let weight = weigh(value.memory_bytes(), self.excused_bytes(key));
            *self.cache.memory_bytes.get_mut() -= weight.memory_bytes;
            *self.cache.unflushed_bytes.get_mut() -= weight.unflushed_bytes;
        }
        cached.map(|value| *value)
    }

    pub fn drop_reads(&mut self) {
        if *self.cache.memory_bytes.get_mut() > 0 {
            self.cache = Cache::default();
        }
    }

    pub fn excused_bytes(&self, key: &K) -> usize {
        self.busy.get(key).map_or(0, |bytes| bytes - TOUCH_BYTES_MAX)
    }

    /// Notes that a value of this size was in use before this base was made.
    pub fn note_use(&mut self, key: &K, bytes: usize) {
        if bytes > TOUCH_BYTES_MAX {
            self.busy.insert(key.clone(), bytes);
        }
    }

    pub fn note_reads_of(&mut self, earlier: &mut Self) {
        for (key, value) in earlier.cache.values.as_mut().iter() {
            self.note_use(key, value.memory_bytes());
        }
    }

    /// The base's entries whose keys begin with `head`, removed ones included, with their values still encoded.
    pub fn scan<'a, H: Key>(
        &'a self,
        head: &H,
        from: Option<&K>,
        dropped: &'a Dropped,
    ) -> impl Iterator<Item = (K, Vec<u8>)> + use<'a, K, V, H> {
        let head = encode_key(&self.prefix, head);
        let mut next = match from {
            Some(from) => (!self.ends_before(from)).then(|| encode_key(&self.prefix, from)),
            None => Some(self.prefix.to_vec()),
        };
        let mut count = 1;
        let pages = std::iter::from_fn(move || {
            let (mut page, mut bytes) = (Vec::new(), 0);
            self.base.scan(&head, &next.take()?, &mut |key, value| {
                if let Some(head) = dropped_head(dropped, &key[self.prefix.len()..]) {
                    let group = u64::read(&mut &head[..]);
                    next = group.map(|group| encode_key(&self.prefix, &(group + 1)));
                    return ControlFlow::Break(());
                }
                let typed = decode_key(key).unwrap_or_else(|it| self.base.damaged(&it.to_string()));
                page.push((typed, value.to_vec()));
                bytes += value.len();
                if page.len() < count && bytes < READ_AHEAD_BYTES_MAX {
                    return ControlFlow::Continue(());
                }
                next = Some(successor(key));
                ControlFlow::Break(())
            });
            count = READ_AHEAD_MAX.min(4 * count);
            Some(page)
        });
        pages.flatten()
    }

    pub fn first_key(&mut self, dropped: &Dropped) -> Option<&K> {
        while self.front.keys.pop_front_if(|key| self.removed.contains(key)).is_some() {}
        if self.front.keys.is_empty()
            && let Rest::From(from) = &self.front.rest
        {
            let keys = self.scan(&(), from.as_ref(), dropped).map(|(key, _)| key);
            let keys = keys.filter(|key| !self.removed.contains(key));
            let mut keys = VecDeque::from_iter(keys.take(FRONT_KEYS_MAX));
            let has_more = keys.len() == FRONT_KEYS_MAX;
            let rest = if has_more { Rest::From(keys.pop_back()) } else { Rest::None };
            self.front = Front { keys, rest };
        }
        self.front.keys.front()
    }
}

impl<K: Clone> Front<K> {
    /// Has the keys read again.
    pub fn rewind(&mut self) {
        *self = Front { keys: VecDeque::new(), rest: self.start() };
    }

    pub fn start(&self) -> Rest<K> {
        self.keys.front().map_or_else(|| self.rest.clone(), |key| Rest::From(Some(key.clone())))
    }
}

/// The least key after this one.
fn successor(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}
