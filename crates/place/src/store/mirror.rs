//! An ordered map that is always wholly in memory, and of which a flush writes only what has changed.
//!
//! It is for work that is under way, which is bounded, and which a leader reads all the time.

use std::any::Any;
use std::collections::BTreeMap;
use std::ops::{ControlFlow, Deref, RangeBounds};
use std::sync::Arc;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::base::{Base, Setter};
use super::collection::{Collection, Weight, decode_value, encode_value};
use super::key::{Key, decode_key, encode_key};
use super::keys::Prefix;
use crate::common::encoding::Malformed;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Mirror<K: Ord, V> {
    all: BTreeMap<K, V>,
    /// The keys that the base has. Each is `false` once it has been given another value.
    #[serde(skip, default = "BTreeMap::new")]
    stored: BTreeMap<K, bool>,
}

impl<K: Ord, V> Mirror<K, V> {
    pub fn insert(&mut self, key: K, value: V) {
        if self.stored.last_key_value().is_some_and(|(last, _)| key <= *last)
            && let Some(is_current) = self.stored.get_mut(&key)
        {
            *is_current = false;
        }
        self.all.insert(key, value);
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.stored.get_mut(key).into_iter().for_each(|is_current| *is_current = false);
        self.all.get_mut(key)
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.all.remove(key)
    }

    pub fn remove_if(&mut self, keys: impl RangeBounds<K>, test: impl Fn(&V) -> bool) -> Vec<V> {
        self.all.extract_if(keys, |_, value| test(value)).map(|(_, value)| value).collect()
    }
}

impl<K: Key, V: PartialEq + Serialize + DeserializeOwned + 'static> Collection for Mirror<K, V> {
    fn flush(&self, prefix: Prefix, set: &mut Setter<'_>) {
        for key in self.stored.keys().filter(|key| !self.all.contains_key(key)) {
            set(&encode_key(&prefix, key), None);
        }
        for (key, value) in self.all.iter().filter(|(key, _)| self.stored.get(key) != Some(&true)) {
            set(&encode_key(&prefix, key), Some(&encode_value(value, 0)));
        }
    }

    fn weight(&self) -> Weight {
        Weight::default()
    }

    fn detach(&mut self) {
        *self = Mirror::default();
    }

    fn open(&mut self, prefix: Prefix, base: &Arc<dyn Base>) -> Result<(), Malformed> {
        let mut entries = Vec::new();
        base.scan(&prefix, &prefix, &mut |key, value| {
            entries.push(decode_key::<K>(key).and_then(|key| Ok((key, decode_value(value)?))));
            ControlFlow::Continue(())
        });
        self.all = entries.into_iter().collect::<Result<_, _>>()?;
        self.stored = self.all.keys().map(|key| (key.clone(), true)).collect();
        Ok(())
    }

    fn rebase(&mut self, _: Prefix, copy: &dyn Any, _: &Arc<dyn Base>) {
        let copy: &Self = copy.downcast_ref().expect("a kind of key has one type");
        let entry = |(key, value): (&K, _)| (key.clone(), self.all.get(key) == Some(value));
        self.stored = copy.all.iter().map(entry).collect();
    }
}

impl<K: Ord, V> Deref for Mirror<K, V> {
    type Target = BTreeMap<K, V>;

    fn deref(&self) -> &BTreeMap<K, V> {
        &self.all
    }
}

impl<K: Ord, V> From<BTreeMap<K, V>> for Mirror<K, V> {
    fn from(all: BTreeMap<K, V>) -> Self {
        Mirror { all, stored: BTreeMap::new() }
    }
}

impl<K: Ord, V> Default for Mirror<K, V> {
    fn default() -> Self {
        BTreeMap::new().into()
    }
}

impl<K: Ord, V: PartialEq> PartialEq for Mirror<K, V> {
    fn eq(&self, other: &Self) -> bool {
        self.all == other.all
    }
}
