//! Reading a range of one run, with no work for each entry.

use std::ops::ControlFlow::{self, Break, Continue};
use std::ops::Range;

use crate::Error;
use crate::block::Block;
use crate::file::{Handle, Window};
use crate::shards::Run;

/// A scan may stop at any moment, so it begins with a short read, and doubles that each time.
const READ_BYTES: Range<u64> = 16 << 10..512 << 10;
/// A range of this size is read at once. To wait for the disk twice would cost more than to read too much.
const SHORT_RANGE_BYTES_MAX: u64 = 64 << 10;

pub type Flow = Result<ControlFlow<()>, Error>;

pub struct Cursor<'a> {
    run: &'a Run,
    /// Where the range ends, and where its present part does. They differ if a hole comes first.
    to: &'a [u8],
    span_end: &'a [u8],
    caches: bool,
    window: Window,
    index_number: usize,
    index: Block,
    in_index: usize,
    contents: Contents,
    /// The entries of the present block that are left.
    entries: Range<usize>,
}

enum Contents {
    Block(Block),
    /// It is read only if it is visited.
    Lone(Handle),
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
                contents: Contents::Lone(Handle::default()),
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

    #[inline(always)]
    pub fn key(&self) -> &[u8] {
        match &self.contents {
            Contents::Block(block) => block.key(self.entries.start),
            Contents::Lone(_) => self.index.key(self.in_index),
        }
    }

    /// Visits its entry, and those that follow in the same block and come before `limit`. Gives how many that were.
    /// A value is `None` if the entry deletes its key.
    #[inline]
    pub fn visit_before(
        &self,
        limit: Option<&[u8]>,
        visit: &mut impl FnMut(&[u8], Option<&[u8]>) -> Flow,
    ) -> Result<ControlFlow<(), usize>, Error> {
        let block = match &self.contents {
            Contents::Block(block) => block,
            Contents::Lone(handle) => {
                let value = self.run.file.read_lone(handle)?;
                return Ok(visit(self.key(), Some(&value))?.map_continue(|()| 1));
            }
        };
        for (count, at) in self.entries.clone().enumerate() {
            let key = block.key(at);
            if count > 0 && limit.is_some_and(|limit| key >= limit) {
                return Ok(Continue(count));
            }
            if visit(key, block.value(at))?.is_break() {
                return Ok(Break(()));
            }
        }
        Ok(Continue(self.entries.len()))
    }

    /// Returns whether there is another entry.
    #[inline]
    pub fn advance_by(&mut self, count: usize) -> Result<bool, Error> {
        self.entries.start += count;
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
            (self.contents, self.entries) = (Contents::Lone(handle), 0..is_within.into());
            return Ok(());
        }
        let cached = self.caches.then(|| self.run.file.cached(&handle)).flatten();
        let block = cached.map_or_else(|| self.read(&handle), Ok)?;
        self.entries = 0..if is_within { block.len() } else { block.count_before(self.span_end) };
        self.contents = Contents::Block(block);
        Ok(())
    }

    fn read(&mut self, handle: &Handle) -> Result<Block, Error> {
        let ahead = (2 * self.window.len()).clamp(READ_BYTES.start, READ_BYTES.end);
        let needed_end = match self.index.count_before(self.span_end) {
            last if last < self.index.len() => Handle::listed_in(&self.index, last)?.0.end(),
            _ => u64::MAX,
        };
        let is_short = needed_end <= handle.offset + ahead.max(SHORT_RANGE_BYTES_MAX);
        self.window.wanted_end = if is_short { needed_end } else { handle.offset + ahead };
        self.run.file.read(handle, &mut self.window, self.caches)
    }
}
