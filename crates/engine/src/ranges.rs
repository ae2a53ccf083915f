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

use crate::Error;
use crate::block::{Block, Decoded};
use crate::cache::MergedRange;
use crate::cursor::Flow;
use crate::merge::merge;
use crate::reading::Purpose;
use crate::shards::{Run, Shard};

const RANGE_BYTES_MAX: usize = 128 << 10;

thread_local! {
    /// It is taken while in use, since a visitor may scan too.
    static FOUND: Cell<Decoded> = Cell::default();
}

impl Shard {
    /// As [`Shard::scan`]. The prefix ends at `to`, within this shard, which is that of the store's `version`.
    pub fn scan_prefix(
        &self,
        prefix: &[u8],
        to: &[u8],
        version: u64,
        mut visit: impl FnMut(&[u8], &[u8]) -> Flow,
    ) -> Flow {
        let Some(cache) = self.runs.first().map(|base| base.file.cache()) else {
            return Ok(Continue(()));
        };
        let keep = |entries| {
            cache.add_range(MergedRange {
                prefix: prefix.into(),
                version: version.into(),
                entries,
            });
        };
        let cached = cache.range(prefix);
        let cached_version = cached.as_ref().map_or(0, |it| it.version.load(Relaxed));
        if let Some(range @ MergedRange { entries: Some(old), .. }) = cached.as_deref()
            && (self.since..=version).contains(&cached_version)
            && let newer =
                &self.runs[self.runs.partition_point(|it| it.version <= cached_version)..]
            && let Some(entries) = lay_over(old, newer, prefix, to)?
        {
            if !entries.is_same(old) {
                keep(Some(entries.clone()));
            } else if !newer.is_empty() {
                range.version.fetch_max(version, Relaxed);
            }
            for at in 0..entries.len() {
                if visit(entries.key(at), entries.value(at).unwrap_or_default())?.is_break() {
                    return Ok(Break(()));
                }
            }
            return Ok(Continue(()));
        }

        let was_unfit = cached.as_ref().is_some_and(|it| it.entries.is_none());
        let purpose = if was_unfit { Purpose::Blocks } else { Purpose::Range };
        with_buffer(|found| {
            let mut fits = true;
            let flow = self.scan(prefix, Some(to), purpose, |key, value| {
                fits = fits && found.bytes() + key.len() + value.len() <= RANGE_BYTES_MAX;
                if fits {
                    found.add(key, value);
                }
                visit(key, value)
            })?;
            let is_whole = fits && flow.is_continue();
            let is_news = if is_whole { found.bytes() > 0 || cached.is_some() } else { !was_unfit };
            if is_news && cached_version <= version {
                keep(is_whole.then(|| found.to_block()));
            }
            Ok(flow)
        })
    }
}

/// `None` if that would be too large, or if the runs have too many deletions to go through.
fn lay_over(old: &Block, runs: &[Run], from: &[u8], to: &[u8]) -> Result<Option<Block>, Error> {
    with_buffer(|new| {
        let (mut next, mut changed_bytes) = (0, 0);
        let flow = merge(runs, from, Some(to), Purpose::Range, |key, value| {
            changed_bytes += key.len() + value.map_or(0, <[u8]>::len);
            if changed_bytes > RANGE_BYTES_MAX {
                return Ok(Break(()));
            }
            let is_at = |at: usize| at < old.len() && old.key(at) == key;
            if is_at(next) {
                next += 1;
            } else {
                let at = old.count_before(key);
                new.add_all(old, next..at);
                next = at + usize::from(is_at(at));
            }
            value.into_iter().for_each(|value| new.add(key, value));
            Ok(Continue(()))
        })?;
        if changed_bytes == 0 {
            return Ok(Some(old.clone()));
        }
        new.add_all(old, next..old.len());
        Ok((flow.is_continue() && new.bytes() <= RANGE_BYTES_MAX).then(|| new.to_block()))
    })
}

fn with_buffer<T>(work: impl FnOnce(&mut Decoded) -> T) -> T {
    let mut buffer = FOUND.take();
    buffer.clear();
    let result = work(&mut buffer);
    FOUND.set(buffer);
    result
}
