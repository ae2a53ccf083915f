//! A *block*: a few dozen neighbouring entries, which are read, checked and cached together.
//!
//! ```text
//! stored    values | for each key: bytes shared with the last, the rest | each value's length | footer
//! decoded   where each entry begins, and where the last one ends | whole keys | values
//! ```
//!
//! Like is stored with like, because that compresses better. A block of data is read as it is stored (`walk.rs`). An index
//! is searched again and again, so it is decoded. A reader's time goes on misses of the processor's cache, so that makes
//! one allocation.

use std::ops::ControlFlow::Continue;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Error;
use crate::walk::{Walk, garbled};

/// Each is stored in four bytes.
pub struct Footer {
    pub keys_at: usize,
    pub lengths_at: usize,
    pub count: usize,
    /// Of the whole keys.
    pub key_bytes: usize,
}

impl Footer {
    pub fn of(stored: &[u8]) -> Option<Footer> {
        let numbers: [[u8; 4]; 4] = stored.last_chunk::<16>()?.as_chunks().0.try_into().ok()?;
        let [keys_at, lengths_at, count, key_bytes] = numbers.map(number);
        Some(Footer { keys_at, lengths_at, count, key_bytes })
    }
}

/// Where an entry's key begins, and where its value does.
type Start = [[u8; 4]; 2];
const CACHE_LINE_BYTES: usize = 64;

/// A root or an index block, decoded. A copy is cheap.
#[derive(Clone, Default)]
pub struct Index {
    bytes: Arc<[u8]>,
    count: u32,
    values_at: u32,
}

impl Index {
    pub fn decode(stored: &[u8]) -> Result<Index, Error> {
        let Footer { keys_at, count, key_bytes, .. } = Footer::of(stored).ok_or_else(garbled)?;
        let values = stored.get(..keys_at).ok_or_else(garbled)?;
        let starts_bytes = (count + 1) * size_of::<Start>();
        let values_at = starts_bytes + key_bytes;
        let (mut decoded, mut walk) = (Vec::with_capacity(values_at + keys_at), Walk::default());
        decoded.resize(starts_bytes, 0);
        let (mut at, mut value_at) = (0, values_at);
        walk.begin(stored)?;
        let _ = walk.visit_before(stored, None, |key, value| {
            set_start(&mut decoded, at, value_at);
            decoded.extend_from_slice(key);
            (at, value_at) = (at + 1, value_at + value.map_or(0, <[u8]>::len));
            Ok(Continue(()))
        })?;
        set_start(&mut decoded, count, value_at);
        if [decoded.len(), value_at] != [values_at, values_at + keys_at] {
            return Err(garbled());
        }
        decoded.extend_from_slice(values);
        Ok(Index { bytes: decoded.into(), count: count as u32, values_at: values_at as u32 })
    }

    pub fn len(&self) -> usize {
        self.count as usize
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Index>() + self.bytes.len()
    }

    /// Has the processor fetch all the keys at once. A search would wait for one after another.
    pub fn prefetch_keys(&self) {
        let lines = self.bytes[..self.values_at as usize].iter().step_by(CACHE_LINE_BYTES);
        std::hint::black_box(lines.fold(0, |all, byte| all | byte));
    }

    /// Of this entry and the next.
    #[inline]
    fn starts(&self, at: usize) -> [usize; 4] {
        let both = &self.bytes.as_chunks().0[2 * at..2 * at + 4];
        [number(both[0]), number(both[1]), number(both[2]), number(both[3])]
    }

    #[inline]
    pub fn key(&self, at: usize) -> &[u8] {
        let [start, _, end, _] = self.starts(at);
        &self.bytes[start..end]
    }

    #[inline]
    pub fn value(&self, at: usize) -> &[u8] {
        let [_, start, _, end] = self.starts(at);
        &self.bytes[start..end]
    }

    /// How many entries have a lesser key.
    pub fn count_before(&self, key: &[u8]) -> usize {
        self.search(key, 0..self.len())
    }

    /// The same, if that is known to be within these bounds. It may equal either.
    pub fn search(&self, key: &[u8], Range { mut start, mut end }: Range<usize>) -> usize {
        while start < end {
            let middle = start.midpoint(end);
            if self.key(middle) < key { start = middle + 1 } else { end = middle }
        }
        start
    }
}

#[derive(Default)]
pub struct BlockBuilder {
    values: Vec<u8>,
    tails: Vec<u8>,
    lengths: Vec<u8>,
    last_key: Vec<u8>,
    count: usize,
    key_bytes: usize,
}

impl BlockBuilder {
    /// Gives how many bytes the key shares with the one before.
    pub fn add(&mut self, key: &[u8], value: Option<&[u8]>) -> usize {
        let shared = if self.count == 0 { 0 } else { shared_bytes(&self.last_key, key) };
        put_length(&mut self.tails, shared);
        put_length(&mut self.tails, key.len() - shared);
        self.tails.extend_from_slice(&key[shared..]);
        put_length(&mut self.lengths, value.map_or(0, |it| it.len() + 1));
        self.values.extend_from_slice(value.unwrap_or_default());
        key.clone_into(&mut self.last_key);
        self.count += 1;
        self.key_bytes += key.len();
        shared
    }

    pub fn len(&self) -> usize {
        self.count
    }

    /// Of whole keys and values.
    pub fn bytes(&self) -> usize {
        self.key_bytes + self.values.len()
    }

    /// It outlasts [`BlockBuilder::finish`].
    pub fn last_key(&self) -> &[u8] {
        &self.last_key
    }

    /// Gives the stored form, and begins a new block.
    pub fn finish(&mut self) -> Vec<u8> {
        let BlockBuilder { values, tails, lengths, count, key_bytes, .. } = self;
        let footer = [values.len(), values.len() + tails.len(), *count, *key_bytes];
        let footer = footer.map(|it| (it as u32).to_le_bytes());
        let stored = [values, tails, lengths, footer.as_flattened()].concat();
        [values, tails, lengths].into_iter().for_each(Vec::clear);
        (*count, *key_bytes) = (0, 0);
        stored
    }
}

#[inline]
fn number(bytes: [u8; 4]) -> usize {
    u32::from_le_bytes(bytes) as usize
}

/// The entry's key is the next to be added.
#[inline]
fn set_start(decoded: &mut [u8], at: usize, value_at: usize) {
    let start: Start = [decoded.len(), value_at].map(|it| (it as u32).to_le_bytes());
    decoded.as_chunks_mut().0[2 * at..2 * at + 2].copy_from_slice(&start);
}

/// So many bytes of a buffer that is used again and again. They are not cleared.
pub fn room_in(buffer: &mut Vec<u8>, bytes: usize) -> &mut [u8] {
    if buffer.len() < bytes {
        *buffer = vec![0; bytes];
    }
    &mut buffer[..bytes]
}

/// As [`put`]. Nearly every length takes one byte, and needs no encoder.
#[inline]
fn put_length(bytes: &mut Vec<u8>, length: usize) {
    if length < 0x80 { bytes.push(length as u8) } else { put(bytes, length) }
}

#[inline]
pub fn shared_bytes(one: &[u8], other: &[u8]) -> usize {
    let words = one.as_chunks::<8>().0.iter().zip(other.as_chunks::<8>().0);
    let whole = 8 * words.take_while(|(a, b)| a == b).count();
    whole + one[whole..].iter().zip(&other[whole..]).take_while(|(a, b)| a == b).count()
}

#[inline]
pub fn put(bytes: &mut Vec<u8>, value: impl Serialize) {
    postcard::to_io(&value, bytes).expect("writing to a vector cannot fail");
}

#[inline]
pub fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    *bytes = rest;
    Some(value)
}
