//! A set of batches' names, in which names that end in consecutive numbers take the room of one.
//!
//! A forgotten name must be refused for ever. `waypoint run` forgets a batch each time, so it asks a
//! node for the next name of a series (`server/src/http/batch_names.rs`).

use std::sync::{Mutex, PoisonError};

use serde::{Deserialize, Serialize};

use super::ranges::Ranges;
use super::tick_runs;
use crate::common::ledger::{Ledger, name_bytes};
use crate::common::tick_names::TickName;
use crate::ids::{Name, owner_of};
use crate::store::shelf::{AnyShelf, Names, as_set};

/// Any number of this many digits has a successor.
const DIGITS_MAX: usize = 18;
const ABSENT_NAMES_MAX: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NameSet {
    #[serde(with = "as_set")]
    pub(crate) unnumbered: Names,
    /// By what comes before the number, and the first number: the last. No two ranges touch. From format 15 on,
    /// it also has the runs of `tick_runs.rs`.
    pub(crate) ranges: Ranges,
    bytes: Ledger,
    #[serde(skip)]
    absent: Absent,
}

/// The names that were last found not to be in the set. Each launch asks for its batch's several times.
#[derive(Debug, Default)]
struct Absent(Mutex<Vec<Name>>);

impl Clone for Absent {
    fn clone(&self) -> Absent {
        Absent::default()
    }
}

impl PartialEq for Absent {
    fn eq(&self, _: &Absent) -> bool {
        true
    }
}

impl NameSet {
    pub(crate) fn bytes(&self) -> &Ledger {
        &self.bytes
    }

    /// A copy that can be sent to another place.
    pub(crate) fn in_memory(&self) -> NameSet {
        let mut copy = self.clone();
        copy.unnumbered.load_all();
        copy.ranges.all.load_all();
        copy
    }

    pub fn contains(&self, name: &str) -> bool {
        if !self.unnumbered.has_shelved() && !self.ranges.all.has_shelved() {
            return self.look_up(name);
        }
        let mut absent = self.absent.0.lock().unwrap_or_else(PoisonError::into_inner);
        if absent.iter().any(|it| it == name) {
            return false;
        }
        let is_present = self.look_up(name);
        if !is_present {
            absent.truncate(ABSENT_NAMES_MAX - 1);
            absent.insert(0, name.into());
        }
        is_present
    }

    fn look_up(&self, name: &str) -> bool {
        match split(name) {
            None => {
                (!self.unnumbered.is_empty() && self.unnumbered.contains(&name.into()))
                    || TickName::parse(name).is_some_and(|it| tick_runs::contains(&self.ranges, it))
            }
            Some((stem, number)) => self.start_of_range(&stem, number).is_some(),
        }
    }

    pub fn insert(&mut self, name: Name) {
        if self.look_up(&name) {
            return;
        }
        self.absent = Absent::default();
        let Some((stem, number)) = split(&name) else {
            self.bytes.add(owner_of(&name), name_bytes(&name));
            self.unnumbered.insert(name, ());
            return;
        };
        let first = number.checked_sub(1).and_then(|before| self.start_of_range(&stem, before));
        let last = self.ranges.remove(&stem, number + 1);
        let joined = [first, last].iter().flatten().count();
        self.bytes.replace(owner_of(&name), joined * name_bytes(&stem), name_bytes(&stem));
        self.ranges.insert(&stem, first.unwrap_or(number), last.unwrap_or(number));
    }

    /// Like `insert`, but evenly spaced ticks take the room of one too. It needs format 15.
    pub fn insert_compactly(&mut self, name: Name) {
        let Some(tick) = TickName::parse(&name).filter(|_| !self.look_up(&name)) else {
            return self.insert(name);
        };
        self.absent = Absent::default();
        let (before, after) = tick_runs::insert(&mut self.ranges, tick);
        let bytes = name_bytes(&tick_runs::stem_of(tick));
        self.bytes.replace(owner_of(&name), before * bytes, after * bytes);
    }

    pub fn iter(&self) -> impl Iterator<Item = Name> {
        let runs = self.ranges.iter().filter(|(stem, first, _)| tick_runs::is_run(stem, *first));
        let ticks = runs.flat_map(|(stem, first, run)| tick_runs::names(stem, first, run));
        let ranges = self.ranges.iter().filter(|(stem, first, _)| !tick_runs::is_run(stem, *first));
        let numbered = ranges.flat_map(|(stem, first, last)| {
            (first..=last).map(move |number| smol_str::format_smolstr!("{stem}{number}"))
        });
        self.unnumbered.keys().chain(numbered).chain(ticks)
    }

    fn start_of_range(&self, stem: &Name, number: u64) -> Option<u64> {
        let (first, last) = self.ranges.down_from(stem, number).next()?;
        (number <= last && !tick_runs::is_run(stem, first)).then_some(first)
    }
}

impl FromIterator<Name> for NameSet {
    fn from_iter<I: IntoIterator<Item = Name>>(names: I) -> NameSet {
        let mut set = NameSet::default();
        names.into_iter().for_each(|name| set.insert(name));
        set
    }
}

/// Leading zeros stay in the stem, so no two names have the same parts.
fn split(name: &str) -> Option<(Name, u64)> {
    let digits = name.bytes().rev().take(DIGITS_MAX).take_while(u8::is_ascii_digit).count();
    let number: u64 = name[name.len() - digits..].parse().ok()?;
    let length = number.checked_ilog10().unwrap_or(0) as usize + 1;
    Some((name[..name.len() - length].into(), number))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn it_holds_exactly_the_names_that_were_inserted() {
        let stems = ["", "0", "é", "a", "a0", "a1", "a+", "@ann/a", "9999999999999999999"];
        let ends = || (0..30).chain([99]).map(|it| it.to_string()).chain([String::new()]);
        let all = Vec::from_iter(
            stems.iter().flat_map(|stem| ends().map(move |end| Name::from(format!("{stem}{end}")))),
        );
        let (mut set, mut plain) = (NameSet::default(), BTreeSet::new());
        for name in (0..all.len()).map(|step| &all[step * 101 % all.len()]) {
            set.insert(name.clone());
            plain.insert(name.clone());
            assert!(all.iter().all(|name| set.contains(name) == plain.contains(name)));
            assert_eq!(BTreeSet::from_iter(set.iter()), plain);
        }
        assert_eq!(set, plain.into_iter().collect());
    }

    #[test]
    fn it_holds_exactly_the_ticks_that_were_inserted_beside_names_that_look_like_their_runs() {
        for seed in 0..50 {
            let tick = |due| TickName { schedule: "uk", due }.batch();
            let others = ["uk1", "uk17", "uk1100000000000000007", "uk1000000000000000007"];
            let mut all = Vec::from_iter((0..60).map(tick).chain(others.map(Name::from)));
            fastrand::Rng::with_seed(seed).shuffle(&mut all);
            let (mut set, mut plain) = (NameSet::default(), BTreeSet::new());
            for name in &all {
                set.insert_compactly(name.clone());
                plain.insert(name.clone());
                assert!(all.iter().all(|name| set.contains(name) == plain.contains(name)));
                assert_eq!(BTreeSet::from_iter(set.iter()), plain);
            }
            assert_eq!(set.ranges.iter().count(), 1 + others.len());
        }
    }

    #[test]
    fn a_year_of_even_ticks_takes_the_room_of_a_week() {
        let after = |days: i64| {
            let mut set = NameSet::default();
            let ticks = (0..24 * days).map(|hour| TickName { schedule: "uk", due: 3600 * hour });
            ticks.for_each(|tick| set.insert_compactly(tick.batch()));
            (set.ranges.iter().count(), set.bytes().total())
        };
        assert_eq!(after(365), after(7));
    }

    #[test]
    fn a_series_takes_the_room_of_one_name_in_whatever_order_it_comes() {
        let set_of = |numbers: &[u32]| {
            NameSet::from_iter(numbers.iter().map(|it| format!("run-7f-{it}").into()))
        };
        let shuffled = Vec::from_iter((0..10_000).map(|step| step * 7 % 10_000));
        assert_eq!(set_of(&shuffled).bytes(), set_of(&[1]).bytes());
        assert_eq!(set_of(&shuffled).ranges.iter().count(), 1);
    }
}
