//! A *block*: a few dozen neighbouring entries, which are read, checked and cached together.
//!
//! ```text
//! stored    values | for each key: bytes shared with the last, the rest | each value's length | footer
//! ```
//!
//! Like is stored with like, because that compresses better. In memory every key is whole, so that a reader
//! decodes nothing.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Where the keys begin, where the lengths do, how many entries there are, and the size of their whole keys.
type Footer = [[u8; 4]; 4];

pub struct Block {
    keys: Vec<u8>,
    values: Vec<u8>,
    /// Where each entry begins, and then where the last one ends.
    starts: Vec<Start>,
}

#[derive(Clone, Copy)]
struct Start {
    key: u32,
    value: u32,
    is_deletion: bool,
}

impl Block {
    pub fn decode(stored: Vec<u8>) -> Option<Block> {
        let (body, footer) = stored.split_last_chunk::<{ size_of::<Footer>() }>()?;
        let footer: Footer = footer.as_chunks().0.try_into().ok()?;
        let [keys_at, lengths_at, count, key_bytes] =
            footer.map(|it| u32::from_le_bytes(it) as usize);
        let (mut tails, mut lengths) = (body.get(keys_at..lengths_at)?, body.get(lengths_at..)?);
        let (mut keys, mut starts) = (Vec::with_capacity(key_bytes), Vec::with_capacity(count + 1));
        let (mut last_key, mut value) = (0, 0);
        for _ in 0..count {
            let (shared, tail): (usize, &[u8]) = take(&mut tails)?;
            let (key, length) = (keys.len(), take::<u32>(&mut lengths)?.checked_sub(1));
            starts.push(Start { key: key as u32, value, is_deletion: length.is_none() });
            keys.extend_from_within(last_key..key.min(last_key + shared));
            keys.extend_from_slice(tail);
            (last_key, value) = (key, value + length.unwrap_or(0));
        }
        starts.push(Start { key: keys.len() as u32, value, is_deletion: false });
        (value as usize == keys_at).then_some(Block { keys, values: stored, starts })
    }

    pub fn len(&self) -> usize {
        self.starts.len() - 1
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Block>() + self.keys.len() + self.values.len() + size_of_val(&self.starts[..])
    }

    #[inline]
    pub fn key(&self, at: usize) -> &[u8] {
        &self.keys[self.starts[at].key as usize..self.starts[at + 1].key as usize]
    }

    /// `None` if the entry deletes its key.
    #[inline]
    pub fn value(&self, at: usize) -> Option<&[u8]> {
        let (start, end) = (self.starts[at], self.starts[at + 1]);
        (!start.is_deletion).then(|| &self.values[start.value as usize..end.value as usize])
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
    pub fn add(&mut self, key: &[u8], value: Option<&[u8]>) {
        let shared = if self.count == 0 { 0 } else { shared_bytes(&self.last_key, key) };
        put(&mut self.tails, (shared, key.len() - shared));
        self.tails.extend_from_slice(&key[shared..]);
        put(&mut self.lengths, value.map_or(0, |it| it.len() + 1));
        self.values.extend_from_slice(value.unwrap_or_default());
        key.clone_into(&mut self.last_key);
        self.count += 1;
        self.key_bytes += key.len();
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

fn shared_bytes(one: &[u8], other: &[u8]) -> usize {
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
