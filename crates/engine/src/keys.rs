//! How keys and values lie in the files.
//!
//! ```text
//! kind | group | generation | key                                   → value
//! kind | group | generation | a long key's head | hash of its tail  → length of the tail | tail | value
//! ```
//!
//! A key's *kind* is its first byte. Values of one kind tend to live about as long, and no shard has two kinds. So
//! those that come and go never cause a rewrite of those that stay. A *section* is the keys of one kind in one space.
//!
//! A file copies keys into its indexes. So a long key is cut
//! into a *head* and a *tail*. Keys with one head lie together, but in the order of their hashes.

use serde::{Deserialize, Serialize};

use crate::Error;

pub const SECTION_BYTES: usize = 9;
pub const HEAD_BYTES: usize = 4096;

/// The keys of one replica. A replica that starts afresh, as from a snapshot, takes a new generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Space {
    pub group: u32,
    pub generation: u32,
}

impl Space {
    pub(crate) fn of(stored_key: &[u8]) -> Space {
        let both =
            u64::from_be_bytes(*stored_key[1..].first_chunk().expect("every key has a space"));
        Space { group: (both >> 32) as u32, generation: both as u32 }
    }

    /// What the stored keys of one of its sections begin with.
    pub(crate) fn section(self, kind: u8) -> [u8; SECTION_BYTES] {
        let ([a, b, c, d], [e, f, g, h]) =
            (self.group.to_be_bytes(), self.generation.to_be_bytes());
        [kind, a, b, c, d, e, f, g, h]
    }

    /// The least stored key among those with this key's head.
    pub(crate) fn head(self, key: &[u8]) -> Vec<u8> {
        self.head_in(kind_of(key), key)
    }

    /// What the stored keys with this prefix's head begin with, in order. Only the empty prefix has several kinds.
    pub(crate) fn heads(self, prefix: &[u8]) -> impl Iterator<Item = Vec<u8>> {
        let kinds = prefix.first().map_or(0..=u8::MAX, |kind| *kind..=*kind);
        kinds.map(move |kind| self.head_in(kind, prefix))
    }

    fn head_in(self, kind: u8, key: &[u8]) -> Vec<u8> {
        [&self.section(kind), &key[..key.len().min(HEAD_BYTES)]].concat()
    }

    pub(crate) fn stored_key(self, key: &[u8]) -> Vec<u8> {
        let mut stored = Vec::with_capacity(SECTION_BYTES + key.len().min(HEAD_BYTES));
        self.push_stored_key(key, &mut stored);
        stored
    }

    pub(crate) fn push_stored_key(self, key: &[u8], stored: &mut Vec<u8>) {
        stored.extend(self.section(kind_of(key)));
        stored.extend(&key[..key.len().min(HEAD_BYTES)]);
        if let Some(tail) = tail_of(key) {
            stored.extend(blake3::hash(tail).as_bytes());
        }
    }
}

/// Of a key, or of a stored one.
pub fn kind_of(key: &[u8]) -> u8 {
    key.first().copied().unwrap_or(0)
}

/// The prefix that ends at `to`, if the whole range has it.
pub fn prefix_of_range<'a>(from: &'a [u8], to: &[u8]) -> Option<&'a [u8]> {
    let (prefix, (end, stem)) = (from.get(..to.len())?, to.split_last()?);
    (prefix.split_last()? == (&end.checked_sub(1)?, stem)).then_some(prefix)
}

pub fn successor(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}

/// The least key beyond all that begin so, if there is any.
pub fn end_of_prefix(mut prefix: Vec<u8>) -> Option<Vec<u8>> {
    let last = prefix.iter().rposition(|byte| *byte < u8::MAX)?;
    prefix.truncate(last + 1);
    prefix[last] += 1;
    Some(prefix)
}

pub fn tail_of(key: &[u8]) -> Option<&[u8]> {
    key.get(HEAD_BYTES..).filter(|tail| !tail.is_empty())
}

pub fn join_tail(tail: &[u8], value: &[u8]) -> Vec<u8> {
    let length = u32::try_from(tail.len()).expect("a key is far shorter than 4 GiB");
    [&length.to_le_bytes(), tail, value].concat()
}

pub fn split_tail(stored: &[u8]) -> Result<(&[u8], &[u8]), Error> {
    stored
        .split_first_chunk()
        .and_then(|(length, rest)| rest.split_at_checked(u32::from_le_bytes(*length) as usize))
        .ok_or_else(|| Error::Damaged("a long key lacks its tail".to_owned()))
}
