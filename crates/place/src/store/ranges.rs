//! Numbered ranges of names, by their stem and their first number.

use serde::{Deserialize, Serialize};

use crate::ids::Name;
use crate::store::key::Key;
use crate::store::shelf::{Shelf, ShelfKey};

/// A number that sorts greatest first. The store reads only forwards, and the usual question is for the range before a number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Falling(u64);

impl Ord for Falling {
    fn cmp(&self, other: &Falling) -> std::cmp::Ordering {
        other.0.cmp(&self.0)
    }
}

impl PartialOrd for Falling {
    fn partial_cmp(&self, other: &Falling) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

impl Key for Falling {
    fn write(&self, bytes: &mut Vec<u8>) {
        (!self.0).write(bytes);
    }

    fn read(bytes: &mut &[u8]) -> Option<Self> {
        u64::read(bytes).map(|number| Falling(!number))
    }
}

impl ShelfKey for (Name, Falling) {
    fn name(&self) -> &Name {
        &self.0
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Ranges {
    pub(crate) all: Shelf<(Name, Falling), u64>,
}

impl Ranges {
    pub fn insert(&mut self, stem: &Name, first: u64, value: u64) {
        self.all.insert((stem.clone(), Falling(first)), value);
    }

    pub fn remove(&mut self, stem: &Name, first: u64) -> Option<u64> {
        self.all.remove(&(stem.clone(), Falling(first)))
    }

    /// Each as its stem, its first number and its value.
    pub fn iter(&self) -> impl Iterator<Item = (Name, u64, u64)> {
        self.all.iter().map(|((stem, first), value)| (stem, first.0, *value))
    }

    /// Those of the stem that begin at this number or before it, latest first.
    pub fn down_from(&self, stem: &Name, number: u64) -> impl Iterator<Item = (u64, u64)> {
        let all = self.all.starting_at(Some((stem.clone(), Falling(number))));
        all.map_while(move |((own, first), value)| (own == *stem).then_some((first.0, *value)))
    }

    /// The earliest of the stem that begins within these numbers.
    pub fn first_within(&self, stem: &Name, least: u64, most: u64) -> Option<(u64, u64)> {
        let within = |most| self.down_from(stem, most).take_while(|(first, _)| *first >= least);
        within(most).next()?;
        let ends = (0..u64::BITS).map(|power| most.min(least.saturating_add(1 << power)));
        ends.chain([most]).find_map(|end| within(end).last())
    }
}
