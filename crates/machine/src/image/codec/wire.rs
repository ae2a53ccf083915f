//! Bytes and variable-length integers: seven bits a byte, the lowest first.

use crate::error::{Interrupt, Result, fault};

/// A large slice that outgrows the buffer leaves this much room behind it, so that what follows
/// does not copy it again.
const TAIL_ROOM_BYTES: usize = 4096;

#[derive(Default)]
pub struct Writer {
    pub bytes: Vec<u8>,
}

impl Writer {
    #[inline]
    pub fn byte(&mut self, byte: u8) {
        self.bytes.push(byte);
    }

    #[inline]
    pub fn slice(&mut self, slice: &[u8]) {
        if slice.len() > TAIL_ROOM_BYTES.max(self.bytes.capacity() - self.bytes.len()) {
            self.bytes.reserve(slice.len() + TAIL_ROOM_BYTES);
        }
        self.bytes.extend_from_slice(slice);
    }

    #[inline]
    pub fn unsigned(&mut self, mut number: u64) {
        while number >= 0x80 {
            self.byte(number as u8 | 0x80);
            number >>= 7;
        }
        self.byte(number as u8);
    }

    /// The sign goes in the lowest bit, so that small negative numbers are short too.
    #[inline]
    pub fn signed(&mut self, number: i64) {
        self.unsigned((number << 1 ^ number >> 63) as u64);
    }

    #[inline]
    pub fn count(&mut self, count: usize) {
        self.unsigned(count as u64);
    }
}

pub struct Reader<'a> {
    pub rest: &'a [u8],
}

impl<'a> Reader<'a> {
    #[inline]
    pub fn byte(&mut self) -> Result<u8> {
        self.rest.split_off_first().copied().ok_or_else(cut_short)
    }

    #[inline]
    pub fn slice(&mut self, length: usize) -> Result<&'a [u8]> {
        self.rest.split_off(..length).ok_or_else(cut_short)
    }

    #[inline]
    pub fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let (array, rest) = self.rest.split_first_chunk().ok_or_else(cut_short)?;
        self.rest = rest;
        Ok(*array)
    }

    #[inline(always)]
    pub fn unsigned(&mut self) -> Result<u64> {
        let mut number = 0;
        for shift in (0..u64::BITS).step_by(7) {
            let byte = self.byte()?;
            number |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(number);
            }
        }
        Err(fault("a number is too long"))
    }

    #[inline]
    pub fn signed(&mut self) -> Result<i64> {
        let number = self.unsigned()?;
        Ok((number >> 1) as i64 ^ -((number & 1) as i64))
    }

    #[inline]
    pub fn index(&mut self) -> Result<u32> {
        u32::try_from(self.unsigned()?).map_err(|_| fault("an index is too large"))
    }

    /// A size in bytes.
    pub fn size(&mut self) -> Result<usize> {
        usize::try_from(self.unsigned()?).map_err(|_| fault("a size is too large"))
    }

    /// How many things follow. Each takes a byte at least, so it is safe to make room for them.
    #[inline]
    pub fn count(&mut self) -> Result<usize> {
        let count = self.index()? as usize;
        if count > self.rest.len() { Err(cut_short()) } else { Ok(count) }
    }

    /// One of a few things, by its position among them.
    #[inline]
    pub fn choice<T: Copy>(&mut self, choices: &[T]) -> Result<T> {
        let choice = choices.get(self.index()? as usize);
        choice.copied().ok_or_else(|| fault("a field has an unknown value"))
    }

    pub fn flag(&mut self) -> Result<bool> {
        self.choice(&[false, true])
    }

    #[inline]
    pub fn finish(&self) -> Result<()> {
        if self.rest.is_empty() { Ok(()) } else { Err(fault("there are bytes left over")) }
    }
}

#[cold]
pub fn cut_short() -> Interrupt {
    fault("the bytes end too soon")
}
