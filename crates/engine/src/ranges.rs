//! Scanning a whole prefix through the cache of merged ranges.
//!
//! A busy range has entries in every run. To cache their blocks would keep each key several times, and each scan
//! would merge them again. So the result of the scan is cached instead, with the store's version. The next scan
//! reads only the runs that have come since. Flushes and compactions never touch the cache.
//!
//! Such a run may have been merged with older ones. To lay it over the range again is still right, because it has
//! the newest entry of each of its keys, deletions included. Where that fails, the shard says so (`Shard::since`).

use std::cell::Cell;
use std::ops::ControlFlow::{Break, Continue};
use std::sync::atomic::Ordering::Relaxed;

use waypoint_place::{Found, Stretch};

use crate::Error;
use crate::cache::MergedRange;
use crate::cursor::Flow;
use crate::keys::{HEAD_BYTES, SECTION_BYTES};
use crate::merge::merge;
use crate::reading::Purpose;
use crate::shards::{Run, Shard};

const RANGE_BYTES_MAX: usize = 128 << 10;
/// A scan gives so many entries as it finds them. From then on it gives them each time that it has twice as many.
const SINGLE_ENTRIES: usize = 16;

thread_local! {
    /// It is taken while in use, since a visitor may scan too.
    static FOUND: Cell<Stretch> = Cell::default();
}

impl Shard {
    /// As [`Shard::scan`]. The prefix ends at `to`, within this shard, which is that of the store's `version`.
    /// Keys that come singly are whole. Those in stretches lack their first `omitted` bytes, and none of them is long.
    pub fn scan_prefix(
        &self,
        (prefix, to): (&[u8], &[u8]),
        version: u64,
        omitted: usize,
        mut visit: impl FnMut(Found<'_>) -> Flow,
    ) -> Flow {
        let Some(cache) = self.runs.first().map(|base| base.file.cache()) else {
            return Ok(Continue(()));
        };
        let keep = |entries| {
            let (prefix, version) = (prefix.into(), version.into());
            cache.add_range(MergedRange { prefix, version, omitted, entries });
        };
        let cached = cache.range(prefix).filter(|it| it.omitted == omitted);
        let cached_version = cached.as_ref().map_or(0, |it| it.version.load(Relaxed));
        with_buffer(|found| {
            if let Some(range @ MergedRange { entries: Some(old), .. }) = cached.as_deref()
                && (self.since..=version).contains(&cached_version)
            {
                let newer =
                    &self.runs[self.runs.partition_point(|it| it.version <= cached_version)..];
                match lay_over(old, newer, (prefix, to), omitted, found)? {
                    Laid::Unchanged => {
                        if !newer.is_empty() {
                            range.version.fetch_max(version, Relaxed);
                        }
                        return visit(Found::Many(old, 0..old.len()));
                    }
                    Laid::Changed => {
                        keep(Some(found.clone()));
                        return visit(Found::Many(found, 0..found.len()));
                    }
                    Laid::Unfit => found.clear(),
                }
            }

            let was_unfit = cached.as_ref().is_some_and(|it| it.entries.is_none());
            let purpose = if was_unfit { Purpose::Blocks } else { Purpose::Range };
            let (mut fits, mut given) = (true, 0);
            let mut flow = self.scan(prefix, Some(to), purpose, |key, value| {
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
            if is_news && cached_version <= version {
                keep(is_whole.then(|| found.clone()));
            }
            Ok(flow)
        })
    }
}

/// Whether a range of so many bytes may have this entry too.
#[inline]
fn may_cache(bytes: usize, key: &[u8], value: &[u8]) -> bool {
    bytes + key.len() + value.len() <= RANGE_BYTES_MAX && key.len() < SECTION_BYTES + HEAD_BYTES
}

enum Laid {
    Unchanged,
    Changed,
    /// It would be too large or have a long key, or the runs have too many deletions to go through.
    Unfit,
}

fn lay_over(
    old: &Stretch,
    runs: &[Run],
    (from, to): (&[u8], &[u8]),
    omitted: usize,
    new: &mut Stretch,
) -> Result<Laid, Error> {
    let (mut rest, mut changed_bytes) = (0..old.len(), 0);
    let flow = merge(runs, from, Some(to), Purpose::Range, |key, value| {
        if !may_cache(changed_bytes, key, value.unwrap_or_default()) {
            return Ok(Break(()));
        }
        changed_bytes += key.len() + value.map_or(0, <[u8]>::len);
        new.push_all(old, old.cut_at(&mut rest, &key[omitted..]));
        value.into_iter().for_each(|value| new.push(&key[omitted..], value));
        Ok(Continue(()))
    })?;
    if flow.is_break() {
        return Ok(Laid::Unfit);
    }
    if changed_bytes == 0 {
        return Ok(Laid::Unchanged);
    }
    new.push_all(old, rest);
    Ok(if new.size_bytes() <= RANGE_BYTES_MAX { Laid::Changed } else { Laid::Unfit })
}

fn with_buffer<T>(work: impl FnOnce(&mut Stretch) -> T) -> T {
    let mut buffer = FOUND.take();
    buffer.clear();
    let result = work(&mut buffer);
    FOUND.set(buffer);
    result
}
