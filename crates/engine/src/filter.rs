//! The Bloom filter of one block: `depth | words`. All the bits of a hash are in one word, so it is quick to build.
//!
//! It has the block's keys, and their prefixes of up to `depth` bytes, so that a scan can pass over a run too.
//! Neighbouring keys share most prefixes, and those that all of them share are left out. The depth is the greatest at
//! which there are no more prefixes than keys.

use std::ops::{Range, RangeInclusive};

/// About one absent key in fifty then passes.
const HASHES_PER_WORD: usize = 6;
const BITS_PER_HASH: u32 = 5;
const DEPTH_MAX: usize = u8::MAX as usize;

#[derive(Default)]
pub struct FilterBuilder {
    has_prefixes: bool,
    hashes: Vec<u64>,
    /// How many bytes all the keys share, once there are two.
    pub common_bytes: Option<usize>,
    /// For each key that brought new prefixes: where it begins in `text`, and their lengths.
    branches: Vec<(usize, Range<usize>)>,
    text: Vec<u8>,
}

impl FilterBuilder {
    pub fn new(has_prefixes: bool) -> FilterBuilder {
        FilterBuilder { has_prefixes, ..FilterBuilder::default() }
    }

    /// It shares so many bytes with the block's previous key.
    pub fn add(&mut self, key: &[u8], shared: usize) {
        if !self.hashes.is_empty() {
            self.common_bytes = Some(self.common_bytes.map_or(shared, |it| it.min(shared)));
        }
        self.hashes.push(hash(key));
        let lengths = shared + 1..key.len().min(DEPTH_MAX + 1);
        if self.has_prefixes && !lengths.is_empty() {
            self.branches.push((self.text.len(), lengths.clone()));
            self.text.extend_from_slice(&key[..lengths.end]);
        }
    }

    /// Gives the filter, and begins a new one.
    pub fn finish(&mut self) -> Vec<u8> {
        let depth = if self.has_prefixes { self.hash_prefixes() } else { 0 };
        let mut filter =
            vec![0; 1 + size_of::<u64>() * self.hashes.len().div_ceil(HASHES_PER_WORD)];
        filter[0] = depth as u8;
        let (words, _) = filter[1..].as_chunks_mut();
        for hash in self.hashes.drain(..) {
            let (word, bits) = place(hash, words.len());
            words[word] = (u64::from_le_bytes(words[word]) | bits).to_le_bytes();
        }
        self.common_bytes = None;
        self.branches.clear();
        self.text.clear();
        filter
    }

    /// Gives the depth.
    fn hash_prefixes(&mut self) -> usize {
        let FilterBuilder { hashes, branches, text, .. } = self;
        let (most, end) = (2 * hashes.len(), branches.iter().map(|it| it.1.end).max().unwrap_or(0));
        for length in self.common_bytes.map_or(end, |it| it + 1)..end {
            let reaching = branches.iter().filter(|(_, lengths)| lengths.contains(&length));
            if hashes.len() + reaching.clone().count() > most {
                return length - 1;
            }
            hashes.extend(reaching.map(|(start, _)| hash(&text[*start..][..length])));
        }
        DEPTH_MAX
    }
}

/// How many keys the block may have. A lone one has no filter.
pub fn key_count(filter: &[u8]) -> RangeInclusive<u64> {
    let hashes = (filter.len() / size_of::<u64>() * HASHES_PER_WORD) as u64;
    hashes.saturating_sub(HASHES_PER_WORD as u64) / 2 + 1..=hashes.max(1)
}

pub fn may_have(filter: &[u8], key: &[u8]) -> bool {
    let (words, _) = filter.get(1..).unwrap_or_default().as_chunks();
    let (word, bits) = place(hash(key), words.len());
    words.get(word).is_none_or(|word| u64::from_le_bytes(*word) & bits == bits)
}

pub fn may_have_prefix(filter: &[u8], last_key: &[u8], prefix: &[u8]) -> bool {
    let depth = filter.first().map_or(0, |depth| usize::from(*depth));
    let prefix = &prefix[..prefix.len().min(depth)];
    last_key.starts_with(prefix) || may_have(filter, prefix)
}

fn hash(key: &[u8]) -> u64 {
    twox_hash::XxHash3_64::oneshot(key)
}

/// The upper half of the hash chooses the word, and the lower half the bits.
fn place(hash: u64, words: usize) -> (usize, u64) {
    let bits = (0..BITS_PER_HASH).fold(0, |bits, nth| bits | 1 << (hash >> (6 * nth) & 63));
    ((((hash >> 32) * words as u64) >> 32) as usize, bits)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::block::BlockBuilder;

    fn filter_of(keys: &BTreeSet<Vec<u8>>, builder: &mut FilterBuilder) -> Vec<u8> {
        let mut block = BlockBuilder::default();
        keys.iter().for_each(|key| builder.add(key, block.add(key, None)));
        builder.finish()
    }

    #[test]
    fn every_key_and_every_prefix_of_one_passes() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut builders = [true, true, false].map(FilterBuilder::new);
        for round in 0..3000 {
            let (common, letters) = (random.choice([0, 3, 250, 300]).unwrap(), random.u8(1..9));
            let keys = BTreeSet::from_iter((0..random.usize(1..40)).map(|_| {
                let rest = Vec::from_iter((0..random.usize(..9)).map(|_| random.u8(..letters)));
                [vec![7; common], rest].concat()
            }));
            let (filter, last) = (filter_of(&keys, &mut builders[round % 3]), keys.last().unwrap());
            for key in &keys {
                assert!(may_have(&filter, key));
                assert!((0..=key.len()).all(|length| may_have_prefix(
                    &filter,
                    last,
                    &key[..length]
                )));
            }
        }
    }

    #[test]
    fn few_prefixes_pass_that_lie_between_clusters_of_keys() {
        let key =
            |number: u32| format!("order-{:04}/{}", number / 10 * 333, number % 10).into_bytes();
        let keys = BTreeSet::from_iter((0..40).map(key));
        let (filter, last) =
            (filter_of(&keys, &mut FilterBuilder::new(true)), keys.last().unwrap());
        let passes =
            |it: &u32| may_have_prefix(&filter, last, format!("order-{it:04}/").as_bytes());
        assert!((4..50).contains(&(0..1000).filter(passes).count()));
    }
}
