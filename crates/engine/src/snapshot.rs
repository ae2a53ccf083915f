//! Reading the store as it was at one moment. A snapshot holds its files, and takes no lock.

use std::ops::ControlFlow::{Break, Continue};
use std::ops::Range;
use std::sync::Arc;

use waypoint_place::{Base, Finder, Found, Visitor};

use crate::Error;
use crate::cache::Cache;
use crate::cursor::Flow;
use crate::file::Window;
use crate::keys::{
    HEAD_BYTES, SECTION_BYTES, Space, end_of_prefix, kind_of, split_tail, successor, tail_of,
};
use crate::reading::{Purpose, SEARCH_COST};
use crate::shards::{Run, Shards};

#[derive(Clone)]
pub struct Snapshot {
    pub(crate) shards: Arc<Shards>,
    pub(crate) cache: Arc<Cache>,
    disk_bytes: u64,
}

/// The whole keys that a scan is for, and how many bytes of each it leaves out.
#[derive(Clone, Copy, Default)]
struct Keys<'a> {
    prefix: &'a [u8],
    from: &'a [u8],
    omitted: usize,
}

impl Snapshot {
    pub(crate) fn new(shards: Shards, cache: &Arc<Cache>) -> Snapshot {
        let disk_bytes = shards.files().iter().map(|file| file.disk_bytes()).sum();
        Snapshot { shards: Arc::new(shards), cache: cache.clone(), disk_bytes }
    }

    pub fn get(&self, space: Space, key: &[u8]) -> Result<Option<Vec<u8>>, Error> {
        let mut _t = crate::x::timer("get", kind_of(key)); // X
        let stored = &space.stored_key(key)[..];
        if let Some(value) = self.get_from_range(stored) {
            _t.2 = 1; // X
            return Ok(value);
        }
        let runs = &self.shards.list[self.shards.position_of(stored)].runs;
        Run::prefetch(runs);
        for run in runs.iter().rev().filter(|it| it.extent.has(stored)) {
            let mut window = Window::default();
            let found = run.file.get(stored, &run.indexes, &mut window)?;
            run.read_cost.add(SEARCH_COST + window.cost);
            return match found {
                None => continue,
                Some(Some(joined)) if tail_of(key).is_some() => {
                    Ok(Some(split_tail(&joined)?.1.to_vec()))
                }
                Some(value) => Ok(value),
            };
        }
        Ok(None)
    }

    /// As [`Base::scan`].
    pub fn scan(
        &self,
        space: Space,
        prefix: &[u8],
        from: &[u8],
        visit: &mut Visitor<'_>,
    ) -> Result<(), Error> {
        self.scan_stretches(space, prefix, from, 0, &mut |found| found.try_for_each(&mut *visit))
    }

    /// As [`Base::scan_stretches`].
    pub fn scan_stretches(
        &self,
        space: Space,
        prefix: &[u8],
        from: &[u8],
        omitted: usize,
        visit: &mut Finder<'_>,
    ) -> Result<(), Error> {
        let purpose = if from <= prefix { Purpose::Range } else { Purpose::Blocks };
        self.scan_keys(space, Keys { prefix, from, omitted }, purpose, visit).map(drop)
    }

    /// As [`Base::scan_once`].
    pub fn scan_once(
        &self,
        space: Space,
        prefix: &[u8],
        from: &[u8],
        visit: &mut Visitor<'_>,
    ) -> Result<(), Error> {
        let (keys, purpose) = (Keys { prefix, from, omitted: 0 }, Purpose::Once);
        self.scan_keys(space, keys, purpose, &mut |it| it.try_for_each(&mut *visit)).map(drop)
    }

    fn scan_keys(
        &self,
        space: Space,
        keys: Keys,
        purpose: Purpose,
        visit: &mut Finder<'_>,
    ) -> Flow {
        let keys @ Keys { prefix, from, .. } = Keys { from: keys.from.max(keys.prefix), ..keys };
        for head in space.heads(prefix).filter(|head| kind_of(head) >= kind_of(from)) {
            let (start, end) = (space.head(from).max(head.clone()), end_of_prefix(head));
            if self.scan_section(start, end.as_deref(), keys, purpose, visit)?.is_break() {
                return Ok(Break(()));
            }
        }
        Ok(Continue(()))
    }

    /// `start` and `end` bound the stored keys. For [`Purpose::Range`], `start` is a prefix that ends at `end`.
    fn scan_section(
        &self,
        start: Vec<u8>,
        end: Option<&[u8]>,
        Keys { prefix, from, omitted }: Keys,
        mut purpose: Purpose,
        visit: &mut Finder<'_>,
    ) -> Flow {
        let (space, mut next, mut flow) = (Space::of(&start), Some(start), Continue(()));
        while let Some(start) = next.take() {
            let mut resumed = None;
            let mut give = |found: Found<'_>| {
                let Found::One(stored, value) = found else { return Ok(visit(found)) };
                let mut visit =
                    |key: &[u8], value: &[u8]| visit(Found::One(&key[omitted..], value));
                let key = &stored[SECTION_BYTES..];
                if key.len() <= HEAD_BYTES {
                    // The head of a long `from` may be a key too.
                    let is_due = key.len() < HEAD_BYTES || key >= from;
                    return Ok(if is_due { visit(key, value) } else { Continue(()) });
                }
                let keys = self.long_keys(space, &key[..HEAD_BYTES])?.into_iter();
                for key in keys.filter(|key| &key[..] >= from && key.starts_with(prefix)) {
                    let vanished = || Error::Damaged("a long key has the wrong hash".to_owned());
                    if visit(&key, &self.get(space, &key)?.ok_or_else(vanished)?).is_break() {
                        return Ok(Break(()));
                    }
                }
                resumed = Some(end_of_prefix(space.head(key)));
                Ok(Break(()))
            };
            let prefix_end = end.filter(|_| purpose == Purpose::Range);
            // What may be left after a long key is no whole prefix.
            purpose = if purpose == Purpose::Range { Purpose::Blocks } else { purpose };
            flow = match prefix_end {
                Some(end) => self.scan_prefix((&start, end), SECTION_BYTES + omitted, give)?,
                None => self.entries(&start, end, purpose, |key, it| give(Found::One(key, it)))?,
            };
            if let Some(rest) = resumed {
                (next, flow) = (rest, Continue(()));
            }
        }
        Ok(flow)
    }

    /// Every space that has a key, in order.
    pub fn spaces(&self) -> Result<Vec<Space>, Error> {
        let mut spaces = Vec::new();
        for &space in &self.shards.spaces {
            let flow = self.scan_keys(space, Keys::default(), Purpose::Once, &mut |_| Break(()))?;
            spaces.extend(flow.is_break().then_some(space));
        }
        Ok(spaces)
    }

    /// One space, as a place reads it. A place cannot go on without its data, so `stop` must end the process.
    pub fn base(&self, space: Space, stop: fn(Error) -> !) -> Arc<dyn Base> {
        Arc::new(SpaceBase { snapshot: self.clone(), space, stop })
    }

    /// Reads every file from the disk, and checks it.
    pub fn scrub(&self) -> Result<(), Error> {
        self.shards.files().iter().try_for_each(|file| file.check())
    }

    /// Checks the next file of a `round`, which is the ids that are left. If none is, it begins another round. That
    /// leaves out the files that come later, or a busy store would never return to its old ones. Gives its size.
    pub fn scrub_next(&self, round: &mut Range<u64>) -> Result<u64, Error> {
        let files = self.shards.files();
        if !files.iter().any(|file| round.contains(&file.id())) {
            *round = 0..files.last().map_or(0, |file| file.id() + 1);
        }
        let Some(file) = files.iter().find(|it| round.contains(&it.id())) else { return Ok(0) };
        round.start = file.id() + 1;
        file.check().map(|()| file.disk_bytes())
    }

    pub fn disk_bytes(&self) -> u64 {
        self.disk_bytes
    }

    pub fn shard_count(&self) -> usize {
        self.shards.list.len()
    }

    /// The most files that a read of one key may need. It is [`crate::RUNS_MAX`] or less while compaction keeps up.
    pub fn depth(&self) -> usize {
        self.shards.list.iter().map(|shard| shard.runs.len()).max().unwrap_or(0)
    }

    /// The whole keys that go on beyond this head, in order.
    fn long_keys(&self, space: Space, head: &[u8]) -> Result<Vec<Vec<u8>>, Error> {
        let (from, to) = (successor(&space.head(head)), end_of_prefix(space.head(head)));
        let mut keys = Vec::new();
        let _ = self.entries(&from, to.as_deref(), Purpose::Blocks, |_, value| {
            keys.push([head, split_tail(value)?.0].concat());
            Ok(Continue(()))
        })?;
        keys.sort_unstable();
        Ok(keys)
    }

    /// Visits each stored key of `from`'s kind that has not been deleted.
    pub(crate) fn entries(
        &self,
        from: &[u8],
        to: Option<&[u8]>,
        purpose: Purpose,
        mut visit: impl FnMut(&[u8], &[u8]) -> Flow,
    ) -> Flow {
        let first = self.shards.position_of(from);
        let shards = self.shards.list[first..].iter();
        let reached = shards.take_while(|shard| to.is_none_or(|to| &shard.from[..] < to));
        for shard in reached.filter(|shard| shard.has_kind_of(from)) {
            if shard.scan(from, to, purpose, &mut visit)?.is_break() {
                return Ok(Break(()));
            }
        }
        Ok(Continue(()))
    }
}

struct SpaceBase {
    snapshot: Snapshot,
    space: Space,
    stop: fn(Error) -> !,
}

impl Base for SpaceBase {
    fn damaged(&self, reason: &str) -> ! {
        (self.stop)(Error::Damaged(reason.to_owned()))
    }

    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.snapshot.get(self.space, key).unwrap_or_else(|error| (self.stop)(error))
    }

    fn scan_stretches(&self, prefix: &[u8], from: &[u8], omitted: usize, visit: &mut Finder<'_>) {
        let scanned = self.snapshot.scan_stretches(self.space, prefix, from, omitted, visit);
        scanned.unwrap_or_else(|error| (self.stop)(error));
    }

    fn scan(&self, prefix: &[u8], from: &[u8], visit: &mut Visitor<'_>) {
        self.snapshot
            .scan(self.space, prefix, from, visit)
            .unwrap_or_else(|error| (self.stop)(error));
    }
}
