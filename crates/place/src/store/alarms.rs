//! Things that fall due, in the order of their times. Only the earliest need be in memory.

use serde::{Deserialize, Serialize};

use super::key::Key;
use super::map::Map;
use crate::ids::Timestamp;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Alarms<K: Key> {
    pub(crate) all: Map<(Timestamp, K), ()>,
    earliest: Option<(Timestamp, K)>,
}

impl<K: Key> Default for Alarms<K> {
    fn default() -> Self {
        Alarms { all: Map::default(), earliest: None }
    }
}

impl<K: Key> Alarms<K> {
    pub fn next_due(&self) -> Option<Timestamp> {
        self.earliest.as_ref().map(|(due, _)| *due)
    }

    pub fn peek(&self) -> Option<&K> {
        self.earliest.as_ref().map(|(_, key)| key)
    }

    /// It must not be set already.
    pub fn set(&mut self, alarm: (Timestamp, K)) {
        if self.earliest.as_ref().is_none_or(|earliest| alarm < *earliest) {
            self.earliest = Some(alarm.clone());
        }
        self.all.insert_new(alarm, ());
    }

    pub fn clear(&mut self, alarm: &(Timestamp, K)) {
        self.all.remove(alarm);
        if self.earliest.as_ref() == Some(alarm) {
            self.earliest = self.all.first_key();
        }
    }

    pub fn pop(&mut self) -> Option<K> {
        self.earliest.clone().inspect(|alarm| self.clear(alarm)).map(|(_, key)| key)
    }
}
