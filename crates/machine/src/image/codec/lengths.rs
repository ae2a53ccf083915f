//! Where each of an arena's objects lies.
//!
//! An arena stores lengths, not offsets. Nearly all fit a byte, and they stay the same when an
//! earlier object grows, so a save copies them as it does the objects. Opening an arena adds them
//! up a block at a time, and finding an object adds up a part of one block.

use std::cell::Cell;
use std::ops::Range;

use smallvec::SmallVec;

use crate::error::{Result, fault};

const BLOCK_OBJECTS: usize = 32;
/// A length of this much or more has the rest of it in the table of excesses.
const LONG: u8 = u8::MAX;

/// Little-endian.
pub type Excess = [u8; 4];

/// The two tables of an arena that is being written.
#[derive(Default)]
pub struct LengthTables {
    pub lengths: Vec<u8>,
    pub excesses: Vec<Excess>,
}

/// The same, as an arena holds them.
#[derive(Clone, Copy)]
pub struct Lengths<'a> {
    pub lengths: &'a [u8],
    pub excesses: &'a [Excess],
}

/// How much comes before some object.
#[derive(Clone, Copy, Default)]
pub struct Start {
    pub bytes: usize,
    pub excesses: usize,
}

#[derive(Default)]
pub struct Starts {
    /// The start of each block, and the end of the last.
    blocks: SmallVec<[Start; 4]>,
    /// The index and start of the object after the last one found. Many are read in order.
    next: Cell<(usize, Start)>,
}

impl LengthTables {
    /// The length must fit 32 bits.
    #[inline]
    pub fn push(&mut self, length: usize) {
        self.lengths.push(length.min(LONG.into()) as u8);
        if let Some(excess) = length.checked_sub(LONG.into()) {
            self.excesses.push((excess as u32).to_le_bytes());
        }
    }

    pub fn extend(&mut self, more: Lengths) {
        self.lengths.extend_from_slice(more.lengths);
        self.excesses.extend_from_slice(more.excesses);
    }
}

impl Lengths<'_> {
    /// Checks that the tables agree with each other, and come to so many bytes.
    pub fn add_up(self, objects_bytes: usize) -> Result<Starts> {
        let mismatch = || fault("the lengths do not match the objects");
        let mut starts =
            SmallVec::from_elem(Start::default(), self.lengths.len() / BLOCK_OBJECTS + 2);
        let mut start = Start::default();
        let (blocks, last) = self.lengths.as_chunks::<BLOCK_OBJECTS>();
        let mut longs = memchr::memchr_iter(LONG, self.lengths).map(|index| index / BLOCK_OBJECTS);
        let mut long_block = longs.next();
        for (number, (block, end)) in blocks.iter().zip(&mut starts[1..]).enumerate() {
            if long_block == Some(number) {
                start = self.after(start, block).ok_or_else(mismatch)?;
                long_block = longs.find(|later| *later > number);
            } else {
                start.bytes = start.bytes.saturating_add(sum(block));
            }
            *end = start;
        }
        start = self.after(start, last).ok_or_else(mismatch)?;
        starts[blocks.len() + 1] = start;
        if (start.bytes, start.excesses) != (objects_bytes, self.excesses.len()) {
            return Err(mismatch());
        }
        Ok(Starts { blocks: starts, next: Cell::default() })
    }

    #[inline]
    pub fn extent(self, starts: &Starts, index: usize) -> Option<Range<usize>> {
        let length = *self.lengths.get(index)?;
        let start = match starts.next.get() {
            (next, start) if next == index => start,
            _ => self.start(starts, index)?,
        };
        let end = self.after(start, &[length])?;
        starts.next.set((index + 1, end));
        Some(start.bytes..end.bytes)
    }

    /// Where an object begins, or with the count of objects for an index, where the last ends.
    #[inline]
    pub fn start(self, starts: &Starts, index: usize) -> Option<Start> {
        let block = index / BLOCK_OBJECTS;
        let (start, end) = (*starts.blocks.get(block)?, *starts.blocks.get(block + 1)?);
        let before = self.lengths.get(block * BLOCK_OBJECTS..index)?;
        if start.excesses == end.excesses {
            return Some(Start { bytes: start.bytes + sum(before), ..start });
        }
        self.after(start, before)
    }

    /// The start of what follows a few objects, which have these lengths.
    #[inline(always)]
    fn after(self, start: Start, lengths: &[u8]) -> Option<Start> {
        let mut bytes = start.bytes.checked_add(sum(lengths))?;
        let excesses = start.excesses + count_long(lengths);
        for excess in self.excesses.get(start.excesses..excesses)? {
            bytes = bytes.checked_add(u32::from_le_bytes(*excess) as usize)?;
        }
        Some(Start { bytes, excesses })
    }
}

/// Of at most a block's lengths, eight at a time: they are added up in four lanes of 16 bits.
#[inline(always)]
fn sum(lengths: &[u8]) -> usize {
    const EVEN_BYTES: u64 = 0x00ff_00ff_00ff_00ff;
    const EACH_LANE: u64 = 0x0001_0001_0001_0001;
    let (words, rest) = lengths.as_chunks();
    let words = words.iter().map(|word| u64::from_le_bytes(*word));
    let lanes: u64 = words.map(|word| (word & EVEN_BYTES) + (word >> 8 & EVEN_BYTES)).sum();
    let rest: usize = rest.iter().map(|length| usize::from(*length)).sum();
    (lanes.wrapping_mul(EACH_LANE) >> 48) as usize + rest
}

#[inline(always)]
fn count_long(lengths: &[u8]) -> usize {
    if lengths.iter().fold(0, |most, length| *length.max(&most)) < LONG {
        return 0;
    }
    lengths.iter().filter(|length| **length == LONG).count()
}
