//! Reading the tree as it was at one moment.
//!
//! A snapshot holds the tree's files themselves. Reads through `lsm-tree`'s own snapshots wait for a lock
//! that every flush holds while it syncs, and one old reader keeps every later file from being deleted.

use std::sync::Arc;

use lsm_tree::merge::Merger;
use lsm_tree::mvcc_stream::MvccStream;
use lsm_tree::table::filter::standard_bloom::Builder as Filter;
use lsm_tree::{InternalValue, SeqNo, Slice, Table};
use waypoint_place::{Base, Visitor};

use crate::keys::{HEAD_BYTES, SPACE_BYTES, Space, split_tail, tail_of};
use crate::{Error, files};

/// Files in the order of their keys, which do not overlap.
pub type Run = Vec<Table>;

#[derive(Clone, Default)]
pub struct Snapshot {
    /// Newest first.
    pub(crate) runs: Arc<[Run]>,
}

impl Snapshot {
    pub fn get(&self, space: Space, key: &[u8]) -> Result<Option<Vec<u8>>, Error> {
        let stored_key = space.stored_key(key);
        let hash = Filter::get_hash(&stored_key);
        let tables = self.runs.iter().filter_map(|run| tables_from(run, &stored_key).first());
        for table in tables.filter(|it| it.metadata.key_range.contains_key(&stored_key)) {
            return match table.get(&stored_key, SeqNo::MAX, hash)? {
                None => continue,
                Some(entry) if entry.is_tombstone() => Ok(None),
                Some(entry) if tail_of(key).is_some() => {
                    Ok(Some(split_tail(&entry.value)?.1.to_vec()))
                }
                Some(entry) => Ok(Some(entry.value.to_vec())),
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
        let from = from.max(prefix);
        let (stored_prefix, stored_from) = (space.head(prefix), space.head(from));
        let mut entries = self.entries(&stored_prefix, &stored_from).peekable();
        while let Some(entry) = entries.next().transpose()? {
            let key = &entry.key.user_key[SPACE_BYTES..];
            if key.len() <= HEAD_BYTES {
                // The head of a long `from` may be a key too.
                if (key.len() < HEAD_BYTES || key >= from) && visit(key, &entry.value).is_break() {
                    return Ok(());
                }
                continue;
            }
            let (head, stored_head) = (&key[..HEAD_BYTES], space.head(key));
            let mut tails = vec![split_tail(&entry.value)?.0.to_vec()];
            let is_sibling = |it: &InternalValue| it.key.user_key.starts_with(&stored_head);
            while let Some(sibling) = entries.next_if(|it| it.as_ref().map_or(true, is_sibling)) {
                tails.push(split_tail(&sibling?.value)?.0.to_vec());
            }
            tails.sort_unstable();
            let keys = tails.iter().map(|tail| [head, tail].concat());
            for key in keys.filter(|key| &key[..] >= from && key.starts_with(prefix)) {
                let vanished = || Error::Damaged("a long key has the wrong hash".to_owned());
                if visit(&key, &self.get(space, &key)?.ok_or_else(vanished)?).is_break() {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    /// One space, as a place reads it. A place cannot go on without its data, so `stop` must end the process.
    pub fn base(&self, space: Space, stop: fn(Error) -> !) -> Arc<dyn Base> {
        Arc::new(SpaceBase { snapshot: self.clone(), space, stop })
    }

    /// Reads every file from the disk, and checks it.
    pub fn scrub(&self) -> Result<(), Error> {
        self.runs.iter().flatten().try_for_each(files::check_table)
    }

    pub fn disk_bytes(&self) -> u64 {
        self.runs.iter().flatten().map(|table| table.metadata.file_size).sum()
    }

    /// The newest entry of each stored key that has not been deleted.
    fn entries(
        &self,
        prefix: &[u8],
        from: &[u8],
    ) -> impl Iterator<Item = lsm_tree::Result<InternalValue>> {
        let runs = self.runs.iter().filter_map(|run| {
            let tables = tables_from(run, from);
            let begins_in_time = |least: &[u8]| least < prefix || least.starts_with(prefix);
            let count = tables.partition_point(|it| begins_in_time(it.metadata.key_range.min()));
            let entries = tables[..count].iter().flat_map(move |it| it.range(Slice::from(from)..));
            (count > 0).then_some(entries)
        });
        MvccStream::new(Merger::new(runs.collect()))
            .take_while(move |it| {
                it.as_ref().map_or(true, |it| it.key.user_key.starts_with(prefix))
            })
            .filter(|it| !it.as_ref().is_ok_and(InternalValue::is_tombstone))
    }
}

/// Leaves out the files that end before this key.
fn tables_from<'a>(run: &'a Run, key: &[u8]) -> &'a [Table] {
    &run[run.partition_point(|table| &table.metadata.key_range.max()[..] < key)..]
}

struct SpaceBase {
    snapshot: Snapshot,
    space: Space,
    stop: fn(Error) -> !,
}

impl Base for SpaceBase {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.snapshot.get(self.space, key).unwrap_or_else(|error| (self.stop)(error))
    }

    fn scan(&self, prefix: &[u8], from: &[u8], visit: &mut Visitor<'_>) {
        self.snapshot
            .scan(self.space, prefix, from, visit)
            .unwrap_or_else(|error| (self.stop)(error));
    }
}
