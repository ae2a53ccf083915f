//! The schedules that one place has, whether as originals or as copies.

use std::ops::Bound::{Excluded, Unbounded};

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use waypoint_machine::ProgramHash;

use super::StoredSchedule;
use crate::common::ledger::Ledger;
use crate::ids::{Era, Name, owner_of};

/// A reply or a letter has at most so many, and stops once it has this size.
const PAGE_MAX: usize = 256;
const PAGE_BYTES_MAX: usize = 256 << 10;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Schedules {
    /// Each with the number of its latest change here. A deleted one stays, or an older copy would bring it back.
    all: OrdMap<Name, (u64, StoredSchedule)>,
    by_change: OrdMap<u64, Name>,
    /// The latest era in which the place was given every copy.
    pub gathered: Era,
    bytes: Ledger,
}

impl Schedules {
    pub fn bytes(&self) -> &Ledger {
        &self.bytes
    }

    pub fn get(&self, name: &str) -> Option<&StoredSchedule> {
        self.all.get(name).map(|(_, stored)| stored)
    }

    pub fn programs(&self) -> impl Iterator<Item = ProgramHash> {
        self.all.values().flat_map(|(_, stored)| stored.programs.iter().copied())
    }

    pub fn keep(&mut self, stored: StoredSchedule) {
        if self.get(&stored.name).is_some_and(|it| it.revision >= stored.revision) {
            return;
        }
        let (name, number) = (stored.name.clone(), self.by_change.get_max().map_or(0, |it| it.0));
        self.bytes.add(owner_of(&name), stored.size_bytes());
        if let Some((earlier_number, earlier)) = self.all.insert(name.clone(), (number + 1, stored))
        {
            self.bytes.subtract(owner_of(&name), earlier.size_bytes());
            self.by_change.remove(&earlier_number);
        }
        self.by_change.insert(number + 1, name);
    }

    pub fn page(&self, prefix: &Name, after: &Name) -> Vec<StoredSchedule> {
        let from = self.all.range(prefix.max(after).clone()..).map(|(_, (_, stored))| stored);
        page(
            from.skip_while(|it| it.name == *after).take_while(|it| it.name.starts_with(&**prefix)),
        )
    }

    pub fn pages(&self) -> impl Iterator<Item = Vec<StoredSchedule>> {
        let after =
            |name: &Name| Some(self.page(&Name::default(), name)).filter(|it| !it.is_empty());
        std::iter::successors(after(&Name::default()), move |page| after(&page.last()?.name))
    }

    /// The first few changes after this one, and the number of the last.
    pub fn changes(&self, after: u64) -> (Vec<StoredSchedule>, u64) {
        let later = self.by_change.range((Excluded(after), Unbounded));
        let changed = page(later.filter_map(|(_, name)| self.get(name)));
        let last = changed.last().and_then(|it| self.all.get(&it.name)).map_or(after, |it| it.0);
        (changed, last)
    }
}

fn page<'a>(all: impl Iterator<Item = &'a StoredSchedule>) -> Vec<StoredSchedule> {
    let mut bytes = 0;
    let fitting = all.take(PAGE_MAX).take_while(|stored| {
        let fits = bytes < PAGE_BYTES_MAX;
        bytes += stored.size_bytes();
        fits
    });
    fitting.cloned().collect()
}
