//! *Gaps*: ranges of a shard in which scans have found nothing but many deletions.
//!
//! A table that serves as a queue is scanned again and again where its deletions pile up. Only the first scan after each
//! change of the shard passes over them, and later ones jump.

use std::collections::BTreeMap;
use std::ops::Bound::{Included, Unbounded};
use std::ops::ControlFlow::{Break, Continue};
use std::sync::OnceLock;

use parking_lot::Mutex;

use crate::cursor::Flow;
use crate::merge::merge;
use crate::reading::Purpose;
use crate::shards::{Key, Shard};

/// To pass over so many deletions costs about as much as a jump.
const PASSED_MAX: usize = 32;

/// The end of each, by its start. None overlap.
#[derive(Default)]
pub struct Gaps(OnceLock<Mutex<BTreeMap<Key, Key>>>);

impl Clone for Gaps {
    /// A shard is copied to be changed, so the copy knows none.
    fn clone(&self) -> Gaps {
        Gaps::default()
    }
}

impl Gaps {
    fn end_of(&self, key: &[u8]) -> Option<Key> {
        let gaps = self.0.get()?.lock();
        let (_, end) = gaps.range::<[u8], _>((Unbounded, Included(key))).next_back()?;
        (key < &end[..]).then(|| end.clone())
    }

    fn add(&self, mut start: Key, mut end: Key) {
        let mut gaps = self.0.get_or_init(Mutex::default).lock();
        while let Some((other, other_end)) = gaps.range(..=end.clone()).next_back()
            && *other_end >= start
        {
            let other = other.clone();
            end = end.max(other_end.clone());
            gaps.remove(&other);
            start = start.min(other);
        }
        gaps.insert(start, end);
    }
}

impl Shard {
    /// Visits each key from `from` until before `to` that has not been deleted.
    pub fn scan(
        &self,
        from: &[u8],
        to: Option<&[u8]>,
        purpose: Purpose,
        mut visit: impl FnMut(&[u8], &[u8]) -> Flow,
    ) -> Flow {
        let mut jump = self.gaps.end_of(from);
        loop {
            let landing = jump.take();
            let from = landing.as_deref().unwrap_or(from);
            let (mut is_first, mut passed, mut gap) = (true, 0, None);
            let flow = merge(&self.runs, from, to, purpose, |key, value| {
                if let Some(value) = value {
                    (is_first, passed) = (false, 0);
                    gap.take().into_iter().for_each(|start| self.gaps.add(start, key.into()));
                    return visit(key, value);
                }
                passed += 1;
                if passed % PASSED_MAX == 0 {
                    gap.get_or_insert_with(|| Key::from(if is_first { from } else { key }));
                    jump = self.gaps.end_of(key);
                }
                Ok(if jump.is_some() { Break(()) } else { Continue(()) })
            })?;
            if let Some(start) = gap {
                let end_of_runs = self.runs.iter().map(|run| &run.extent.to[..]).max();
                let end = jump.as_deref().or(to).or(end_of_runs).expect("a deletion is in a run");
                self.gaps.add(start, end.into());
            }
            if jump.is_none() {
                return Ok(flow);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::{Batch, Engine, Options, Space};

    #[test]
    fn scans_learn_where_the_deletions_are_and_never_jump_over_a_key() {
        let (folder, mut random) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(1));
        let engine = Engine::open(folder.path(), Options::default()).unwrap();
        let (space, mut model) = (Space { group: 1, generation: 1 }, BTreeSet::new());
        let key = |number: u16| u32::from(number).to_be_bytes();
        let stored = |number: u16| space.head(&key(number));
        for round in 0..20 {
            let (mut batch, first) = (Batch::default(), random.u16(..3000));
            for number in (first..first + 1000).step_by([1, 1, 90][round % 3]) {
                let is_deleted = round % 3 == 1;
                batch.set(space, &key(number), (!is_deleted).then_some(b""));
                _ = if is_deleted {
                    model.remove(&stored(number))
                } else {
                    model.insert(stored(number))
                };
            }
            engine.flush(&mut batch).unwrap();
            let shard = engine.snapshot().shards.list[1].clone();
            let starts = Vec::from_iter((0..50).map(|_| random.u16(..4000)));
            for (start, length) in starts.into_iter().map(|it| (it, it % 700)).chain([(0, 5000)]) {
                let mut expected = model.range(stored(start)..stored(start + length));
                let to = Some(stored(start + length)).filter(|_| length < 5000);
                let scanned =
                    shard.scan(&stored(start), to.as_deref(), Purpose::Blocks, |key, _| {
                        assert_eq!(key, expected.next().unwrap());
                        Ok(Continue(()))
                    });
                assert_eq!((scanned.unwrap(), expected.next()), (Continue(()), None));
            }
            let end = shard.gaps.end_of(&stored(first + 100));
            assert!(
                round % 3 != 1
                    || end.is_some_and(|end| *end > *stored(first + 1000 - PASSED_MAX as u16))
            );
        }
    }
}
