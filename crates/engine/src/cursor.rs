//! Reading a range of one run.

use std::borrow::Cow;
use std::ops::ControlFlow;
use std::ops::Range;

use crate::block::Index;
use crate::file::{Data, Handle, Window};
use crate::keys::prefix_of_range;
use crate::reading::{Purpose, SEARCH_COST};
use crate::shards::Run;
use crate::walk::Walk;
use crate::{Error, filter};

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
    purpose: Purpose,
    window: Window,
    index_number: usize,
    index: Cow<'a, Index>,
    in_index: usize,
    contents: Contents,
    /// Whether the present block ends before the span does.
    is_within: bool,
    walk: Walk,
}

enum Contents {
    Block(Data),
    /// It is read only if it is visited.
    Lone(Handle),
}

/// A block that has no deletion, as its index lists it.
pub struct WholeBlock<'a> {
    pub handle: Handle,
    pub filter: &'a [u8],
    pub last_key: &'a [u8],
    /// Of its keys and values.
    pub bytes: u64,
    /// This is an estimate.
    pub entries: u64,
}

impl<'a> WholeBlock<'a> {
    /// It is not the first in the index.
    fn listed_in(run: &Run, index: &'a Index, at: usize) -> Result<WholeBlock<'a>, Error> {
        let (handle, filter) = Handle::listed_in(index, at)?;
        let bytes = handle.total_bytes - Handle::listed_in(index, at - 1)?.0.total_bytes;
        let entry_bytes = (run.extent.bytes / run.extent.entries).max(1);
        let (least, most) = filter::key_count(filter).into_inner();
        let entries = ((bytes + entry_bytes / 2) / entry_bytes).clamp(least, most);
        Ok(WholeBlock { handle, filter, last_key: index.key(at), bytes, entries })
    }
}

impl<'a> Cursor<'a> {
    /// `None` if the range has no entry. It excludes `to`.
    pub fn open(
        run: &'a Run,
        from: &'a [u8],
        to: &'a [u8],
        purpose: Purpose,
    ) -> Result<Option<Cursor<'a>>, Error> {
        for Range { start, end: span_end } in run.extent.spans(from, to) {
            let Some((index_number, index, in_index)) =
                run.file.locate(start, &run.indexes, purpose.recurs())?
            else {
                break;
            };
            if let Some(prefix) = prefix_of_range(start, to)
                && let (Handle { is_lone: false, .. }, filter) =
                    Handle::listed_in(&index, in_index)?
                && !filter::may_have_prefix(filter, index.key(in_index), prefix)
            {
                run.read_cost.add(if purpose.recurs() { SEARCH_COST } else { 0 });
                break;
            }
            let mut cursor = Cursor {
                run,
                to,
                span_end,
                purpose,
                window: Window::default(),
                index_number,
                index,
                in_index,
                contents: Contents::Lone(Handle::default()),
                is_within: false,
                walk: Walk::default(),
            };
            cursor.enter_block(true)?;
            if let Contents::Block(data) = &cursor.contents {
                cursor.walk.skip_to(cursor.window.bytes_of(data), start)?;
            }
            if cursor.has_entry() {
                return Ok(Some(cursor));
            }
        }
        Ok(None)
    }

    #[inline(always)]
    pub fn key(&self) -> &[u8] {
        self.walk.key()
    }

    /// Visits its entry, which comes before `limit`, and those in the same block that do too. It must then settle.
    /// A value is `None` if the entry deletes its key.
    #[inline]
    pub fn visit_before(
        &mut self,
        limit: Option<&[u8]>,
        visit: &mut impl FnMut(&[u8], Option<&[u8]>) -> Flow,
    ) -> Flow {
        match &self.contents {
            Contents::Block(data) => {
                let bound = match limit {
                    _ if self.is_within => limit,
                    Some(limit) if limit < self.span_end => Some(limit),
                    _ => Some(self.span_end),
                };
                self.walk.visit_before(self.window.bytes_of(data), bound, visit)
            }
            Contents::Lone(handle) => {
                self.walk.stop();
                visit(self.key(), Some(&self.run.file.read_lone(handle)?))
            }
        }
    }

    pub fn has_ended_block(&self) -> bool {
        self.walk.is_done()
    }

    /// The block after the present one, if it is known to lie within the range and before `limit`, and to delete nothing.
    pub fn next_whole_block(&self, limit: Option<&[u8]>) -> Result<Option<WholeBlock<'_>>, Error> {
        let (at, end) =
            (self.in_index + 1, limit.map_or(self.span_end, |it| it.min(self.span_end)));
        let is_whole =
            self.run.extent.deletions == 0 && at < self.index.len() && self.index.key(at) < end;
        is_whole.then(|| WholeBlock::listed_in(self.run, &self.index, at)).transpose()
    }

    /// Gives that block with its stored bytes. The cursor must have ended its own, and will go on after that one.
    pub fn pass_block(&mut self) -> Result<(WholeBlock<'_>, &[u8]), Error> {
        self.in_index += 1;
        self.plan_read(&Handle::listed_in(&self.index, self.in_index)?.0)?;
        let block = WholeBlock::listed_in(self.run, &self.index, self.in_index)?;
        let stored = self.run.file.read_stored(&block.handle, &mut self.window)?;
        Ok((block, stored))
    }

    /// Passes over its entry, and returns whether there is another.
    pub fn skip(&mut self) -> Result<bool, Error> {
        match &self.contents {
            Contents::Block(data) => _ = self.walk.step(self.window.bytes_of(data))?,
            Contents::Lone(_) => self.walk.stop(),
        }
        self.settle()
    }

    /// Goes on to another block if it must, and returns whether there is another entry.
    #[inline]
    pub fn settle(&mut self) -> Result<bool, Error> {
        if self.has_entry() { Ok(true) } else { self.next_block() }
    }

    #[inline]
    fn has_entry(&self) -> bool {
        !self.walk.is_done() && (self.is_within || self.key() < self.span_end)
    }

    fn next_block(&mut self) -> Result<bool, Error> {
        if self.is_within && self.advance_in_index()? {
            self.enter_block(false)?;
        }
        if !self.has_entry()
            && let Some(next) = Cursor::open(self.run, self.span_end, self.to, self.purpose)?
        {
            *self = next;
        }
        Ok(self.has_entry())
    }

    /// Returns whether the file has another block.
    fn advance_in_index(&mut self) -> Result<bool, Error> {
        self.in_index += 1;
        if self.in_index == self.index.len()
            && let Some(index) = self.run.file.index_block(
                self.index_number + 1,
                self.purpose.recurs(),
                &mut self.window,
            )?
        {
            (self.index_number, self.index, self.in_index) = (self.index_number + 1, index, 0);
        }
        Ok(self.in_index < self.index.len())
    }

    fn enter_block(&mut self, is_first: bool) -> Result<(), Error> {
        let (handle, _) = Handle::listed_in(&self.index, self.in_index)?;
        self.is_within = self.index.key(self.in_index) < self.span_end;
        if handle.is_lone {
            self.contents = Contents::Lone(handle);
            self.walk.stand_at(self.index.key(self.in_index));
            return Ok(());
        }
        // Ranges that are smaller than a block share the work of decompressing it.
        let is_shared = is_first && !self.is_within && handle.codec.is_some() && crate::knob!("X_SHARED", 1) == 1;
        let caches = self.purpose == Purpose::Blocks || self.purpose == Purpose::Range && is_shared;
        self.plan_read(&handle)?;
        let data = self.run.file.read(&handle, &mut self.window, caches)?;
        if self.purpose.recurs() {
            let search_cost = if is_first { SEARCH_COST } else { 0 };
            self.run.read_cost.add(search_cost + std::mem::take(&mut self.window.cost));
        }
        self.walk.begin(self.window.bytes_of(&data))?;
        self.contents = Contents::Block(data);
        Ok(())
    }

    fn plan_read(&mut self, handle: &Handle) -> Result<(), Error> {
        if !self.window.has(handle) {
            self.window.wanted_end = self.end_of_read(handle.offset)?;
        }
        Ok(())
    }

    fn end_of_read(&self, start: u64) -> Result<u64, Error> {
        if !self.is_within {
            return Ok(start);
        }
        let is_whole = self.purpose == Purpose::Compaction;
        let ahead = if is_whole { READ_BYTES.end } else { 2 * self.window.len() };
        let ahead = ahead.clamp(READ_BYTES.start, READ_BYTES.end);
        let needed_end = match self.index.count_before(self.span_end) {
            last if last < self.index.len() => Handle::listed_in(&self.index, last)?.0.end(),
            _ if is_whole => match self.run.file.locate(self.span_end, &self.run.indexes, false)? {
                Some((_, index, last)) => Handle::listed_in(&index, last)?.0.end(),
                None => u64::MAX,
            },
            _ => u64::MAX,
        };
        let is_short = needed_end <= start + ahead.max(SHORT_RANGE_BYTES_MAX);
        Ok(if is_short { needed_end } else { start + ahead })
    }
}
