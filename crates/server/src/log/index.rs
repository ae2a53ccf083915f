//! The index, which maps each live item to its location in the log. An item is *live* until it is
//! replaced or removed. The index exists only in memory, and is rebuilt from the log at every
//! start.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use foldhash::HashMap;
use waypoint_node::GroupId;

use super::frame::{Change, Digest, Sources};
use super::item::{Key, Part};

/// An upper bound on the space that an item takes in a frame, apart from its value.
const ITEM_OVERHEAD_BYTES: usize = 80;

#[derive(Clone, Copy)]
pub struct Location {
    pub segment: u64,
    pub offset: usize,
    pub value: Digest,
    /// Present only if the item is deduplicated.
    pub sources: Option<Sources>,
}

impl Location {
    /// The oldest segment that is needed to read the item.
    fn oldest_segment(self) -> u64 {
        self.sources.map_or(self.segment, |sources| sources.oldest_segment)
    }

    /// The space that a full copy of the item would take, without deduplication.
    pub fn whole_bytes(self) -> usize {
        self.sources.map_or(self.value.size_bytes, |it| it.whole_bytes) + ITEM_OVERHEAD_BYTES
    }
}

#[derive(Default)]
pub struct Index {
    entries: HashMap<GroupId, Entries>,
    others: BTreeMap<Key, Location>,
    pub tally: Tally,
}

/// A group's entries. Nearly all are appended, and removed by the next checkpoint without ever being looked up.
#[derive(Default)]
struct Entries {
    earlier: BTreeMap<u64, Location>,
    /// In order, and after all of `earlier`.
    appended: Vec<(u64, Location)>,
    last_index: Option<u64>,
    /// No entry needs an older segment than this.
    segment_min: u64,
}

impl Entries {
    fn insert(&mut self, index: u64, location: Location) -> Option<Location> {
        let segment = location.oldest_segment();
        self.segment_min = self.last_index.map_or(segment, |_| segment.min(self.segment_min));
        if Some(index) > self.last_index {
            self.last_index = Some(index);
            self.appended.push((index, location));
            return None;
        }
        self.earlier.extend(self.appended.drain(..));
        self.earlier.insert(index, location)
    }

    fn remove(&mut self, range: RangeInclusive<u64>, mut note: impl FnMut((u64, Location))) {
        if Some(*range.start()) <= self.last_index {
            self.earlier.extract_if(range.clone(), |_, _| true).for_each(&mut note);
            self.appended.extract_if(.., |(index, _)| range.contains(index)).for_each(note);
            self.appended.shrink_to(4 * self.appended.len());
            let last_index = self.iter().next_back().map(|(index, _)| index);
            self.last_index = last_index;
            if self.earlier.is_empty() {
                let segments = self.appended.iter().map(|(_, it)| it.oldest_segment());
                self.segment_min = segments.min().unwrap_or_default();
            }
        }
    }

    fn needs(&self, segment: u64) -> bool {
        self.segment_min <= segment && self.iter().any(|(_, it)| it.oldest_segment() <= segment)
    }

    fn iter(&self) -> impl DoubleEndedIterator<Item = (u64, Location)> {
        let earlier = self.earlier.iter().map(|(index, location)| (*index, *location));
        earlier.chain(self.appended.iter().copied())
    }
}

/// Sums over the live items.
#[derive(Default)]
pub struct Tally {
    pub entry_bytes: usize,
    /// The size of checkpoints, blobs (such as code) and hard states. Checkpointing does not free
    /// these.
    pub settled_bytes: usize,
    /// For each segment, how many entries need it and no older one.
    entries_by_segment: BTreeMap<u64, usize>,
}

impl Index {
    /// Applies the changes of a frame whose values begin at `offset` in `segment`.
    pub fn apply<'a>(
        &mut self,
        changes: impl IntoIterator<Item = &'a Change>,
        segment: u64,
        mut offset: usize,
    ) {
        for change in changes {
            match *change {
                Change::Put { key, value } => {
                    self.put(key, Location { segment, offset, value, sources: None });
                    offset += value.size_bytes;
                }
                Change::PutDeduplicated { key, value, sources } => {
                    self.put(key, Location { segment, offset, value, sources: Some(sources) });
                    offset += value.size_bytes;
                }
                Change::Remove { first, last } => self.remove(first, last),
            }
        }
    }

    fn put(&mut self, key: Key, location: Location) {
        self.tally.add(key, location);
        let old = match key {
            Key::Group(group, Part::Entry(index)) => {
                self.entries.entry(group).or_default().insert(index, location)
            }
            _ => self.others.insert(key, location),
        };
        old.into_iter().for_each(|old| self.tally.subtract(key, old));
    }

    fn remove(&mut self, first: Key, last: Key) {
        let first_index = match first {
            Key::Group(_, Part::Entry(index)) => index,
            _ => {
                let removed = self.others.extract_if(first..=last, |_, _| true);
                removed.for_each(|(key, old)| self.tally.subtract(key, old));
                0
            }
        };
        if let Key::Group(group, Part::Entry(last_index)) = last
            && let Some(entries) = self.entries.get_mut(&group)
        {
            let subtract = |(index, old)| self.tally.subtract(Key::entry(group, index), old);
            entries.remove(first_index..=last_index, subtract);
        }
    }

    /// Each group's items come in the order of their keys.
    pub fn items(&self) -> impl Iterator<Item = (Key, Location)> {
        self.items_with_entries_of(|_| true)
    }

    fn items_with_entries_of(
        &self,
        is_wanted: impl Fn(&GroupId) -> bool,
    ) -> impl Iterator<Item = (Key, Location)> {
        let groups = self.entries.iter().filter(move |(group, _)| is_wanted(group));
        let others = self.others.iter().map(|(key, location)| (*key, *location));
        others.chain(groups.flat_map(|(group, entries)| {
            entries.iter().map(|(index, location)| (Key::entry(*group, index), location))
        }))
    }

    #[cfg(test)]
    pub fn deduplicated(&self) -> impl Iterator<Item = (Key, Location)> {
        self.items().filter(|(_, it)| it.sources.is_some())
    }

    /// Returns the groups that have entries which need this segment or an older one.
    pub fn groups_through(&self, segment: u64) -> BTreeSet<GroupId> {
        self.entries.iter().filter(|(_, it)| it.needs(segment)).map(|(group, _)| *group).collect()
    }

    /// Returns the items that need this segment or an older one, in the order of their positions in
    /// the log.
    pub fn items_through(&self, segment: u64) -> Vec<(Key, Location)> {
        // In most groups no entry is old enough.
        let groups = self.groups_through(segment);
        let items = self.items_with_entries_of(|group| groups.contains(group));
        let mut items: Vec<_> = items.filter(|(_, it)| it.oldest_segment() <= segment).collect();
        items.sort_unstable_by_key(|(_, location)| (location.segment, location.offset));
        items
    }
}

impl Tally {
    pub fn live_bytes(&self) -> usize {
        self.entry_bytes + self.settled_bytes
    }

    pub fn has_entries_in(&self, segment: u64) -> bool {
        self.entries_by_segment.contains_key(&segment)
    }

    fn add(&mut self, key: Key, location: Location) {
        *self.bytes_of(key) += location.whole_bytes();
        if key.group_of_entry().is_some() {
            *self.entries_by_segment.entry(location.oldest_segment()).or_default() += 1;
        }
    }

    fn subtract(&mut self, key: Key, location: Location) {
        *self.bytes_of(key) -= location.whole_bytes();
        if key.group_of_entry().is_some()
            && let Some(count) = self.entries_by_segment.get_mut(&location.oldest_segment())
        {
            *count -= 1;
            if *count == 0 {
                self.entries_by_segment.remove(&location.oldest_segment());
            }
        }
    }

    fn bytes_of(&mut self, key: Key) -> &mut usize {
        match key.group_of_entry() {
            Some(_) => &mut self.entry_bytes,
            None => &mut self.settled_bytes,
        }
    }
}
