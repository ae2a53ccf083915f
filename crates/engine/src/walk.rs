//! Going through a block as it is stored (`block.rs`). Values stay where they are, and only the present key is whole.

use std::ops::ControlFlow::{Break, Continue};
use std::ops::Range;

use crate::Error;
use crate::block::{Footer, shared_bytes, take};
use crate::cursor::Flow;

/// A position in a block. Each call is given the block's bytes.
#[derive(Default)]
pub struct Walk {
    key: Vec<u8>,
    value: Range<usize>,
    is_deletion: bool,
    /// The entries that are left, with the present one.
    left: usize,
    tails_at: usize,
    lengths_at: usize,
}

pub fn garbled() -> Error {
    Error::Damaged("a block is garbled".to_owned())
}

impl Walk {
    /// Goes to the first entry.
    pub fn begin(&mut self, block: &[u8]) -> Result<(), Error> {
        let Footer { keys_at, lengths_at, count, .. } = Footer::of(block).ok_or_else(garbled)?;
        (self.tails_at, self.lengths_at, self.value) = (keys_at, lengths_at, 0..0);
        self.left = count + 1;
        self.step(block).map(drop)
    }

    /// Stands at an entry that is in no block.
    pub fn stand_at(&mut self, key: &[u8]) {
        key.clone_into(&mut self.key);
        self.left = 1;
    }

    pub fn stop(&mut self) {
        self.left = 0;
    }

    pub fn is_done(&self) -> bool {
        self.left == 0
    }

    #[inline]
    pub fn key(&self) -> &[u8] {
        &self.key
    }

    /// `None` if the entry deletes its key.
    #[inline]
    pub fn value<'a>(&self, block: &'a [u8]) -> Option<&'a [u8]> {
        (!self.is_deletion).then(|| &block[self.value.clone()])
    }

    /// Gives how many bytes the next key shares with this one.
    #[inline(always)]
    pub fn step(&mut self, block: &[u8]) -> Result<usize, Error> {
        self.left -= 1;
        if self.left == 0 { Ok(0) } else { self.read_entry(block).ok_or_else(garbled) }
    }

    #[inline(always)]
    fn read_entry(&mut self, block: &[u8]) -> Option<usize> {
        let shared = length_at(block, &mut self.tails_at)?;
        let tail_bytes = length_at(block, &mut self.tails_at)?;
        let tail = block.get(self.tails_at..)?.get(..tail_bytes)?;
        self.tails_at += tail_bytes;
        self.key.truncate(shared);
        match tail {
            [byte] => self.key.push(*byte),
            _ => self.key.extend_from_slice(tail),
        }
        let length = length_at(block, &mut self.lengths_at)?;
        self.is_deletion = length == 0;
        self.value = self.value.end..self.value.end.checked_add(length.saturating_sub(1))?;
        (self.value.end <= block.len()).then_some(shared)
    }

    /// Visits the entries that come before `bound`, from the present one on.
    #[inline]
    pub fn visit_before(
        &mut self,
        block: &[u8],
        bound: Option<&[u8]>,
        mut visit: impl FnMut(&[u8], Option<&[u8]>) -> Flow,
    ) -> Flow {
        // A key is less than the bound if it has the byte that made the last one so.
        let (mut shared, mut deciding) = (0, 0);
        while !self.is_done() {
            if let Some(bound) = bound.filter(|_| shared <= deciding) {
                deciding = shared_bytes(&self.key, bound);
                if self.key.get(deciding) >= bound.get(deciding) {
                    break;
                }
            }
            if visit(&self.key, self.value(block))?.is_break() {
                return Ok(Break(()));
            }
            shared = self.step(block)?;
        }
        Ok(Continue(()))
    }

    pub fn skip_to(&mut self, block: &[u8], key: &[u8]) -> Result<(), Error> {
        self.visit_before(block, Some(key), |_, _| Ok(Continue(()))).map(drop)
    }
}

/// Nearly every length takes one byte, and needs no decoder.
#[inline(always)]
fn length_at(block: &[u8], at: &mut usize) -> Option<usize> {
    let first = *block.get(*at)?;
    if first < 0x80 {
        *at += 1;
        return Some(first.into());
    }
    let mut rest = &block[*at..];
    take(&mut rest).inspect(|_| *at = block.len() - rest.len())
}
