//! Scanning a whole prefix through the cache of merged ranges.
//!
//! A busy range has entries in every run. To cache their blocks would keep each key several times, and each scan
//! would merge them again. So the result of the scan is cached instead, and flushes keep it current (`watch.rs`).

use std::cell::Cell;
use std::ops::ControlFlow::{Break, Continue};

use waypoint_place::{Found, Stretch};

use crate::cursor::Flow;
use crate::merged_range::{Lookup, may_cache};
use crate::reading::Purpose;
use crate::snapshot::Snapshot;

/// A scan gives so many entries as it finds them. From then on it gives them each time that it has twice as many.
const SINGLE_ENTRIES: usize = 16;

thread_local! {
    /// It is taken while in use, since a visitor may scan too.
    static FOUND: Cell<Stretch> = Cell::default();
}

impl Snapshot {
    /// The outer `None` is for a key of which the cache knows nothing.
    pub(crate) fn get_from_range(&self, stored_key: &[u8]) -> Option<Option<Vec<u8>>> {
        let range = self.cache.range_around(stored_key)?;
        match with_buffer(|buffer| range.look_up(&self.cache, self.shards.version, buffer)) {
            Lookup::Entries(it) => Some(it.get(&stored_key[range.omitted..]).map(<[u8]>::to_vec)),
            Lookup::Unfit | Lookup::Unknown => None,
        }
    }

    /// As [`Snapshot::entries`], for a prefix that ends at `to`.
    /// Keys that come singly are whole. Those in stretches lack their first `omitted` bytes, and none of them is long.
    pub(crate) fn scan_prefix(
        &self,
        (prefix, to): (&[u8], &[u8]),
        omitted: usize,
        mut visit: impl FnMut(Found<'_>) -> Flow,
    ) -> Flow {
        let mut t = crate::x::timer("scan", prefix[0]); // X
        let (cache, version) = (&*self.cache, self.shards.version);
        let cached = cache.range(prefix).filter(|it| it.omitted == omitted);
        with_buffer(|found| {
            let lookup = cached.as_ref().map(|range| range.look_up(cache, version, found));
            if let Some(Lookup::Entries(entries)) = &lookup {
                return visit(Found::Many(entries, 0..entries.len()));
            }
            found.clear();
            t.2 = 1 + lookup.as_ref().map_or(0, |it| 1 + matches!(it, Lookup::Unfit) as u8); // X
            let was_unfit = matches!(lookup, Some(Lookup::Unfit));
            let purpose = if was_unfit { Purpose::Blocks } else { Purpose::Range };
            let (mut fits, mut given) = (true, 0);
            let mut flow = self.entries(prefix, Some(to), purpose, |key, value| {
                fits = fits && may_cache(found.size_bytes(), key, value);
                if fits {
                    found.push(&key[omitted..], value);
                    // The reader stopped early last time, so nothing is read ahead of it.
                    if !was_unfit && (SINGLE_ENTRIES..2 * given).contains(&found.len()) {
                        return Ok(Continue(()));
                    }
                }
                let waiting = std::mem::replace(&mut given, found.len())..found.len();
                if !waiting.is_empty() && visit(Found::Many(found, waiting))?.is_break() {
                    return Ok(Break(()));
                }
                if fits { Ok(Continue(())) } else { visit(Found::One(key, value)) }
            })?;
            let is_whole = fits && flow.is_continue();
            if flow.is_continue() && given < found.len() {
                flow = visit(Found::Many(found, given..found.len()))?;
            }
            let is_news = if is_whole { !found.is_empty() || cached.is_some() } else { !was_unfit };
            if is_news {
                cache.add_range(prefix, omitted, version, is_whole.then_some(found));
            }
            Ok(flow)
        })
    }
}

fn with_buffer<T>(work: impl FnOnce(&mut Stretch) -> T) -> T {
    let mut buffer = FOUND.take();
    let result = work(&mut buffer);
    FOUND.set(buffer);
    result
}
