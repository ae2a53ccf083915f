//! Reading a range of one run, with no work for each entry.

use std::ops::Range;
use std::sync::Arc;

use crate::Error;
use crate::block::Block;
use crate::file::{Handle, Window};
use crate::shards::Run;

/// A scan may stop at any moment, so it begins with a short read, and doubles that each time.
const READ_BYTES: Range<u64> = 16 << 10..512 << 10;

pub struct Cursor<'a> {
    run: &'a Run,
    /// Where the range ends, and where its present part does. They differ if a hole comes first.
    to: &'a [u8],
    span_end: &'a [u8],
    caches: bool,
    window: Window,
    index_number: usize,
    index: Arc<Block>,
    in_index: usize,
    contents: Contents,
    /// The entries of the present block that are left.
    entries: Range<usize>,
}

enum Contents {
    Block(Arc<Block>),
    Unread(Handle),
    Lone(Vec<u8>),
}

impl<'a> Cursor<'a> {
    /// `None` if the range has no entry. It excludes `to`.
    pub fn open(
        run: &'a Run,
        from: &'a [u8],
        to: &'a [u8],
        caches: bool,
    ) -> Result<Option<Cursor<'a>>, Error> {
        for Range { start, end: span_end } in run.extent.spans(from, to) {
            let Some((index_number, index, in_index)) = run.file.locate(start, caches)? else {
                break;
            };
            let mut cursor = Cursor {
                run,
                to,
                span_end,
                caches,
                window: Window::default(),
                index_number,
                index,
                in_index,
                contents: Contents::Lone(Vec::new()),
                entries: 0..0,
            };
            cursor.enter_block()?;
            if let Contents::Block(block) = &cursor.contents {
                cursor.entries.start = block.count_before(start);
            }
            if !cursor.entries.is_empty() {
                return Ok(Some(cursor));
            }
        }
        Ok(None)
    }

    #[inline]
    pub fn key(&self) -> &[u8] {
        match &self.contents {
            Contents::Block(block) => block.key(self.entries.start),
            Contents::Unread(_) | Contents::Lone(_) => self.index.key(self.in_index),
        }
    }

    /// The value is `None` if the entry deletes its key.
    #[inline]
    pub fn entry(&mut self) -> Result<(&[u8], Option<&[u8]>), Error> {
        if let Contents::Unread(handle) = &self.contents {
            self.contents = Contents::Lone(self.run.file.read_lone(handle)?);
        }
        let value = match &self.contents {
            Contents::Block(block) => block.value(self.entries.start),
            Contents::Lone(value) => Some(&value[..]),
            Contents::Unread(_) => unreachable!("it has just been read"),
        };
        Ok((self.key(), value))
    }

    /// Returns whether there is another entry.
    #[inline]
    pub fn advance(&mut self) -> Result<bool, Error> {
        self.entries.start += 1;
        if self.entries.is_empty() { self.next_block() } else { Ok(true) }
    }

    fn next_block(&mut self) -> Result<bool, Error> {
        if self.index.key(self.in_index) < self.span_end && self.advance_in_index()? {
            self.enter_block()?;
        }
        if self.entries.is_empty()
            && let Some(next) = Cursor::open(self.run, self.span_end, self.to, self.caches)?
        {
            *self = next;
        }
        Ok(!self.entries.is_empty())
    }

    /// Returns whether the file has another block.
    fn advance_in_index(&mut self) -> Result<bool, Error> {
        self.in_index += 1;
        if self.in_index == self.index.len()
            && let Some(index) = self.run.file.index_block(self.index_number + 1, self.caches)?
        {
            (self.index_number, self.index, self.in_index) = (self.index_number + 1, index, 0);
        }
        Ok(self.in_index < self.index.len())
    }

    fn enter_block(&mut self) -> Result<(), Error> {
        let (handle, _) = Handle::listed_in(&self.index, self.in_index)?;
        let is_within = self.index.key(self.in_index) < self.span_end;
        if handle.is_lone {
            (self.contents, self.entries) = (Contents::Unread(handle), 0..is_within.into());
            return Ok(());
        }
        let cached = self.caches.then(|| self.run.file.cached(&handle)).flatten();
        let block = cached.map_or_else(|| self.read(&handle), Ok)?;
        self.entries = 0..if is_within { block.len() } else { block.count_before(self.span_end) };
        self.contents = Contents::Block(block);
        Ok(())
    }

    fn read(&mut self, handle: &Handle) -> Result<Arc<Block>, Error> {
        let ahead = (2 * self.window.len()).clamp(READ_BYTES.start, READ_BYTES.end);
        let needed_end = match self.index.count_before(self.span_end) {
            last if last < self.index.len() => Handle::listed_in(&self.index, last)?.0.end(),
            _ => u64::MAX,
        };
        self.window.wanted_end = needed_end.min(handle.offset + ahead);
        self.run.file.read(handle, &mut self.window, self.caches)
    }
}
