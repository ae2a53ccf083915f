//! How keys and values lie in the files.
//!
//! ```text
//! group | generation | key                                   → value
//! group | generation | a long key's head | hash of its tail  → length of the tail | tail | value
//! ```
//!
//! A file copies keys into its indexes. So a long key is cut
//! into a *head* and a *tail*. Keys with one head lie together, but in the order of their hashes.

use crate::Error;

pub const SPACE_BYTES: usize = 8;
pub const HEAD_BYTES: usize = 4096;

/// The keys of one replica. A replica that starts afresh, as from a snapshot, takes a new generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Space {
    pub group: u32,
    pub generation: u32,
}

impl Space {
    pub(crate) fn of(stored_key: &[u8]) -> Space {
        let both = u64::from_be_bytes(*stored_key.first_chunk().expect("every key has a space"));
        Space { group: (both >> 32) as u32, generation: both as u32 }
    }

    /// The least stored key beyond all of its own, if there is any.
    pub(crate) fn end(self) -> Option<Vec<u8>> {
        end_of_prefix(self.head(&[]))
    }

    /// The least stored key among those with this key's head.
    pub(crate) fn head(self, key: &[u8]) -> Vec<u8> {
        let head = &key[..key.len().min(HEAD_BYTES)];
        [&self.group.to_be_bytes(), &self.generation.to_be_bytes(), head].concat()
    }

    pub(crate) fn stored_key(self, key: &[u8]) -> Vec<u8> {
        let mut stored = Vec::with_capacity(SPACE_BYTES + key.len().min(HEAD_BYTES));
        self.push_stored_key(key, &mut stored);
        stored
    }

    pub(crate) fn push_stored_key(self, key: &[u8], stored: &mut Vec<u8>) {
        stored.extend(self.group.to_be_bytes());
        stored.extend(self.generation.to_be_bytes());
        stored.extend(&key[..key.len().min(HEAD_BYTES)]);
        if let Some(tail) = tail_of(key) {
            stored.extend(blake3::hash(tail).as_bytes());
        }
    }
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
