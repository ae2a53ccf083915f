//! Reading a range of one run, with no allocation for each entry.

use std::ops::Range;

use lsm_tree::Slice;
use lsm_tree::table::{BlockHandle, DataBlock};

use crate::Error;
use crate::file::{File, Located};
use crate::writer::BLOCK_BYTES;

/// No block of several entries is so large.
const LONE_BLOCK_BYTES: u32 = 8 * BLOCK_BYTES;

pub struct Cursor<'a> {
    file: &'a File,
    /// Excluded.
    to: &'a [u8],
    caches: bool,
    /// The least key that the next block may have.
    next_key: Vec<u8>,
    /// A block of one large entry is read only when its value is asked for.
    unread: Option<BlockHandle>,
    data: Slice,
    keys: Vec<u8>,
    entries: Vec<Entry>,
    position: usize,
}

struct Entry {
    /// In `keys`.
    key: Range<usize>,
    /// In `data`.
    value: Option<Range<usize>>,
}

impl<'a> Cursor<'a> {
    /// `None` if the range has no entry.
    pub fn open(
        file: &'a File,
        from: &[u8],
        to: &'a [u8],
        caches: bool,
    ) -> Result<Option<Box<Cursor<'a>>>, Error> {
        let (next_key, data, keys, entries) = (from.to_vec(), Slice::empty(), vec![], vec![]);
        let mut cursor =
            Cursor { file, to, caches, next_key, unread: None, data, keys, entries, position: 0 };
        Ok(cursor.next_block()?.then(|| Box::new(cursor)))
    }

    pub fn key(&self) -> &[u8] {
        &self.keys[self.entries[self.position].key.clone()]
    }

    /// `None` if the entry deletes its key.
    pub fn value(&mut self) -> Result<(&[u8], Option<&[u8]>), Error> {
        if let Some(handle) = self.unread.take() {
            self.read(handle, &[])?;
        }
        Ok((self.key(), self.entries[self.position].value.clone().map(|range| &self.data[range])))
    }

    /// Returns whether there is another entry.
    pub fn advance(&mut self) -> Result<bool, Error> {
        self.position += 1;
        if self.position < self.entries.len() { Ok(true) } else { self.next_block() }
    }

    fn next_block(&mut self) -> Result<bool, Error> {
        if &self.next_key[..] >= self.to {
            return Ok(false);
        }
        let Some(Located { handle, last_key }) = self.file.locate(&self.next_key)? else {
            return Ok(false);
        };
        let from = std::mem::replace(&mut self.next_key, last_key);
        self.unread = (handle.size() >= LONE_BLOCK_BYTES).then_some(handle);
        if self.unread.is_some() {
            self.keys.clone_from(&self.next_key);
            (self.entries, self.position) =
                (vec![Entry { key: 0..self.keys.len(), value: None }], 0);
        } else {
            self.read(handle, &from)?;
        }
        if &self.next_key[..] >= self.to {
            let is_within = |entry: &Entry| &self.keys[entry.key.clone()] < self.to;
            self.entries.truncate(self.entries.partition_point(is_within));
        }
        self.next_key.push(0);
        Ok(!self.entries.is_empty())
    }

    fn read(&mut self, handle: BlockHandle, from: &[u8]) -> Result<(), Error> {
        let caches = self.caches && handle.size() < LONE_BLOCK_BYTES;
        let block = DataBlock::new(self.file.read_data(handle, caches)?);
        let (data, mut items) = (&block.as_slice()[..], block.iter());
        self.keys.clear();
        self.keys.reserve(block.len() * self.next_key.len().min(64));
        self.entries.clear();
        self.entries.reserve(block.len());
        items.seek(from);
        for item in items {
            let start = self.keys.len();
            if let Some(shared) = item.prefix {
                self.keys.extend_from_slice(&data[shared.0..shared.1]);
            }
            self.keys.extend_from_slice(&data[item.key.0..item.key.1]);
            let value = item.value.map(|it| it.0..it.1).filter(|_| !item.value_type.is_tombstone());
            self.entries.push(Entry { key: start..self.keys.len(), value });
        }
        (self.data, self.position) = (block.inner.data, 0);
        Ok(())
    }
}
