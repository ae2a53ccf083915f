//! The keys that have been written while steps were at work on copies of the tables.
//!
//! The gate looks up each span that such a step has read. So checking a step reads no row, and costs about as much as
//! the step has spans.

use std::collections::BTreeMap;
use std::ops::Bound::{Included, Unbounded};

use crate::ids::{Name, Timestamp};
use crate::record::Change;
use crate::step::{Effects, Reads, SeriesId};
use crate::store::footprint::{ABSENT_TABLES, Footprint, Span};
use crate::store::tables::Tables;

/// Beyond this all keys are forgotten, and a step conflicts with any write to a table that it has read.
const BYTES_MAX: usize = 32 << 20;
const ENTRY_BYTES: usize = 64;
const TIMED_BYTES: usize = size_of::<(u64, Timestamp)>();
const UNTRIMMED_BYTES_MIN: usize = 32 << 10;

#[derive(Clone, Copy, Default)]
struct Written {
    /// The version that the last write made, and the series that it came from.
    version: u64,
    series: Option<SeriesId>,
    /// The version after the last write that was not by a step which had read the time.
    untimed_version: u64,
}

#[derive(Default)]
pub struct RecentWrites {
    /// Every write after this version of the tables is listed. With `None`, nobody needs to know.
    since: Option<u64>,
    /// By table and key.
    tables: BTreeMap<Name, BTreeMap<Name, Written>>,
    /// The version after the last change that may have made a table.
    last_creation: u64,
    bytes: usize,
    bytes_after_trim: usize,
    /// The series whose step is being recorded.
    pub writer: Option<SeriesId>,
    /// The series that has made the latest changes, and the version before those.
    streak: (Option<SeriesId>, u64),
    /// For each step that has read the time and written: the version that it made, and its first time. Oldest first.
    timed: Vec<(u64, Timestamp)>,
}

impl RecentWrites {
    /// Call this when a copy of the tables is kept beyond the next change.
    pub fn watch(&mut self, tables: &Tables) {
        self.since.get_or_insert(tables.version());
    }

    pub fn is_watching(&self) -> bool {
        self.since.is_some()
    }

    pub fn note_timed_writes(&mut self, version: u64, time: Timestamp) {
        self.timed.push((version, time));
        self.bytes += TIMED_BYTES;
    }

    /// Whether the step's copy may lack the writes of a step that has read an earlier time than its agent knows.
    pub fn has_missed_earlier_writer(&self, reads: &Reads, effects: &Effects) -> bool {
        let missed = &self.timed[self.timed.partition_point(|it| it.0 <= reads.version)..];
        let known = effects.timed.map(|it| it.time).or(reads.first_time);
        (reads.first_time.is_some() && self.has_forgotten(reads))
            || known.is_some_and(|known| missed.iter().any(|it| it.1 <= known))
    }

    fn has_forgotten(&self, reads: &Reads) -> bool {
        self.since.is_none_or(|since| reads.version < since)
    }

    /// Notes that a change has taken the tables from one version to another. Unless it is made of writes, it counts as a
    /// write to every row of the tables that it has touched.
    pub fn note(&mut self, change: &Change, before: u64, after: u64) {
        if self.since.is_none() || after == before {
            return;
        }
        if self.streak.0 != self.writer {
            self.streak = (self.writer, before);
        }
        let Change::Writes(writes) = change else {
            self.last_creation = after;
            return self.trim(after);
        };
        let is_timed = self.timed.last().is_some_and(|(version, _)| *version >= after);
        for (write, version) in writes.iter().zip(before + 1..) {
            let (table, key) = (writes.table.clone(), Name::from(write.key));
            if self.bytes >= BYTES_MAX {
                self.trim(version);
            }
            let keys = self.tables.entry(table).or_default();
            let bytes = ENTRY_BYTES + key.len();
            let written = keys.entry(key).or_default();
            self.bytes += if written.version == 0 { bytes } else { 0 };
            let untimed_version = if is_timed { written.untimed_version } else { version };
            *written = Written { version, series: self.writer, untimed_version };
        }
    }

    /// The version after the last change that was not this series'.
    pub fn last_change_besides(&self, series: SeriesId, tables: &Tables) -> u64 {
        if self.streak.0 == Some(series) { self.streak.1 } else { tables.version() }
    }

    pub fn wants_trim(&self) -> bool {
        self.bytes > UNTRIMMED_BYTES_MIN + 2 * self.bytes_after_trim
    }

    /// Forgets the writes that the oldest copy has.
    pub fn trim(&mut self, oldest: u64) {
        self.since = self.since.max(Some(oldest));
        self.tables.values_mut().for_each(|keys| keys.retain(|_, it| it.version > oldest));
        let keys = self.tables.values().flat_map(BTreeMap::keys);
        self.timed.retain(|(version, _)| *version > oldest);
        self.bytes = keys.map(|key| ENTRY_BYTES + key.len()).sum();
        self.bytes += TIMED_BYTES * self.timed.len();
        self.bytes_after_trim = self.bytes;
    }

    fn writes_in(&self, span: Span<'_>) -> impl Iterator<Item = Written> {
        self.tables.get(span.table).into_iter().flat_map(move |keys| {
            let later = keys.range::<str, _>((Included(span.first), Unbounded));
            later.take_while(move |(key, _)| span.reaches(key)).map(|(_, written)| *written)
        })
    }

    /// Whether anybody but steps that have read the time may have changed these rows since that version.
    pub fn has_untimed_write(&self, rows: &Footprint, version: u64) -> bool {
        self.since.is_none_or(|since| version < since)
            || rows.spans().any(|span| self.writes_in(span).any(|it| it.untimed_version > version))
    }

    /// A span in which the step would now read something else.
    pub fn first_changed<'a>(&self, reads: &'a Reads, tables: &Tables) -> Option<Span<'a>> {
        let is_unseen = |Written { version, series, .. }| {
            version > reads.version && (series.is_none() || series != reads.series)
        };
        let is_forgotten = self.has_forgotten(reads);
        reads.rows.spans().find(|span| {
            (span.table == ABSENT_TABLES && self.last_creation > reads.version)
                || (tables.has_changed_since(span.table, reads.version)
                    && (is_forgotten || self.writes_in(*span).any(is_unseen)))
        })
    }
}
