//! A *block*: a few dozen neighbouring entries, which are read, checked and cached together.
//!
//! ```text
//! stored    values | for each key: bytes shared with the last, the rest | each value's length | footer
//! decoded   where each entry begins, and where the last one ends | whole keys | values
//! ```
//!
//! Like is stored with like, because that compresses better. In memory every key is whole, so that a reader
//! decodes nothing. A reader's time goes on misses of the processor's cache, so a decoded block is one allocation.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// Where the keys begin, where the lengths do, how many entries there are, and the size of their whole keys.
type Footer = [[u8; 4]; 4];

/// Where an entry's key begins, and where its value does. The latter may have [`DELETION`] added.
type Start = [[u8; 4]; 2];
const DELETION: usize = 1 << 31;
const CACHE_LINE_BYTES: usize = 64;

thread_local! {
    static DECODED: RefCell<Vec<u8>> = RefCell::default();
}

/// A copy is cheap.
#[derive(Clone)]
pub struct Block {
    bytes: Arc<[u8]>,
    count: u32,
    values_at: u32,
}

impl Block {
    pub fn decode(stored: &[u8]) -> Option<Block> {
        let (body, footer) = stored.split_last_chunk::<{ size_of::<Footer>() }>()?;
        let footer: Footer = footer.as_chunks().0.try_into().ok()?;
        let [keys_at, lengths_at, count, key_bytes] = footer.map(number);
        let (mut tails, mut lengths) = (body.get(keys_at..lengths_at)?, body.get(lengths_at..)?);
        let starts_bytes = (count + 1) * size_of::<Start>();
        let values_at = starts_bytes + key_bytes;
        DECODED.with_borrow_mut(|buffer| {
            let decoded = room_in(buffer, values_at + keys_at);
            let (mut last_key, mut key, mut value) = (starts_bytes, starts_bytes, values_at);
            for at in 0..count {
                let (shared, tail_bytes) = (take_length(&mut tails)?, take_length(&mut tails)?);
                let (tail, length) = (tails.split_off(..tail_bytes)?, take_length(&mut lengths)?);
                set_start(decoded, at, [key, value + DELETION * usize::from(length == 0)]);
                let (done, rest) = decoded.split_at_mut(key);
                rest.get_mut(..shared)?.copy_from_slice(done[last_key..].get(..shared)?);
                rest[shared..].get_mut(..tail_bytes)?.copy_from_slice(tail);
                (last_key, key) = (key, key + shared + tail_bytes);
                value += length.saturating_sub(1);
            }
            set_start(decoded, count, [key, value]);
            decoded[values_at..].copy_from_slice(&body[..keys_at]);
            ([key, value] == [values_at, decoded.len()]).then(|| Block {
                bytes: Arc::from(&*decoded),
                count: count as u32,
                values_at: values_at as u32,
            })
        })
    }

    pub fn len(&self) -> usize {
        self.count as usize
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Block>() + self.bytes.len()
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

    /// `None` if the entry deletes its key.
    #[inline]
    pub fn value(&self, at: usize) -> Option<&[u8]> {
        let [_, start, _, end] = self.starts(at);
        (start < DELETION).then(|| &self.bytes[start..end % DELETION])
    }

    /// How many entries have a lesser key.
    pub fn count_before(&self, key: &[u8]) -> usize {
        let Range { mut start, mut end } = 0..self.len();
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
        let footer: Footer = footer.map(|it| (it as u32).to_le_bytes());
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

#[inline]
fn set_start(decoded: &mut [u8], at: usize, [key, value]: [usize; 2]) {
    let start: Start = [(key as u32).to_le_bytes(), (value as u32).to_le_bytes()];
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
fn take_length(bytes: &mut &[u8]) -> Option<usize> {
    if *bytes.first()? < 0x80 { Some((*bytes.split_off_first()?).into()) } else { take(bytes) }
}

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
