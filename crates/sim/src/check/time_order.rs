//! The steps of a place take effect in the order of their `now()`. This reads that from every record that a leader writes.
//!
//! A record has only each agent's last reading. One that no earlier record has shown was made in that step.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use waypoint_node::{Entry, METADATA_GROUP, Write};
use waypoint_place::{PlaceId, Reading, Timestamp};

use super::{Checked, require};
use crate::world::Log;

/// The order holds while leaders' clocks differ by less than two seconds.
const SKEW_MAX_US: i64 = 1_900_000;

#[derive(Default)]
pub struct TimeOrder {
    seen: BTreeSet<Timestamp>,
    /// By place, index and term.
    histories: BTreeMap<(PlaceId, u64, u64), History>,
}

/// What a log holds, up to some entry.
#[derive(Clone, Copy)]
struct History {
    /// The time of the last step that has read it and acted.
    latest: Option<Timestamp>,
    /// The furthest that its leaders' clocks have been ahead of the simulation's.
    lead_max_us: i64,
}

impl TimeOrder {
    /// For a cluster that is restored from this one's backup, and whose agents bring their readings along.
    pub fn for_restored(&self) -> TimeOrder {
        TimeOrder { seen: self.seen.clone(), ..TimeOrder::default() }
    }

    /// A leader is the first to write each entry, so `wall_clock` is then its own.
    pub fn note_write(
        &mut self,
        write: &Write,
        (now, wall_clock): (Duration, Timestamp),
        log: &mut Log,
    ) -> Checked {
        let Write::Entries { group, entries } = write else { return Ok(()) };
        let (place, lead_of) =
            (group.place(), |time: Timestamp| time.0 as i64 - now.as_micros() as i64);
        for entry in entries.iter().filter(|_| place != METADATA_GROUP) {
            if !self.histories.contains_key(&(place, entry.index, entry.term)) {
                self.check(place, entry, wall_clock, lead_of, log)?;
            }
        }
        Ok(())
    }

    fn check(
        &mut self,
        place: PlaceId,
        entry: &Entry,
        wall_clock: Timestamp,
        lead_of: impl Fn(Timestamp) -> i64,
        log: &mut Log,
    ) -> Checked {
        let fresh = History { latest: None, lead_max_us: lead_of(wall_clock) };
        let unless_skewed = |it: History| match it.lead_max_us - fresh.lead_max_us < SKEW_MAX_US {
            true => History { lead_max_us: it.lead_max_us.max(fresh.lead_max_us), ..it },
            false => fresh,
        };
        let mut history = self.history_before(place, entry).map_or(fresh, unless_skewed);
        // A leader's first entry is empty.
        for reading in Reading::all_in(&entry.data).unwrap_or_default() {
            let (time, latest) = (Some(reading.last), history.latest);
            if self.seen.insert(reading.last) && reading.has_acted {
                require!(
                    latest < time,
                    "entry {} of {place:?} has a step at {time:?}, after one at {latest:?}",
                    entry.index
                );
                log.count("time order: steps compared", u64::from(latest.is_some()));
                // The clock may have been put back between the step and this write.
                let lead_max_us = history.lead_max_us.max(lead_of(reading.last));
                history = unless_skewed(History { latest: time, lead_max_us });
            }
            self.seen.insert(reading.at_alarm);
        }
        self.histories.insert((place, entry.index, entry.term), history);
        Ok(())
    }

    /// A term's first entry may follow that of any earlier term, so it is held only to what is true of them all.
    fn history_before(&self, place: PlaceId, entry: &Entry) -> Option<History> {
        let index = entry.index.checked_sub(1)?;
        self.histories.get(&(place, index, entry.term)).copied().or_else(|| {
            let all = self.histories.range((place, index, 0)..(place, index, entry.term));
            all.map(|(_, history)| *history).reduce(|one, other| History {
                latest: one.latest.min(other.latest),
                lead_max_us: one.lead_max_us.max(other.lead_max_us),
            })
        })
    }
}
