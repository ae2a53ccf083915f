//! The Bloom filter of one block's keys. All of a key's bits are in one word, so it is quick to build.

/// About one absent key in fifty then passes.
const KEYS_PER_WORD: usize = 6;
const BITS_PER_KEY: u32 = 5;

pub fn hash(key: &[u8]) -> u64 {
    twox_hash::XxHash3_64::oneshot(key)
}

pub fn build(hashes: &[u64]) -> Vec<u8> {
    let mut words = vec![0u64; hashes.len().div_ceil(KEYS_PER_WORD)];
    for &hash in hashes {
        let (word, bits) = place(hash, words.len());
        words[word] |= bits;
    }
    Vec::from_iter(words.into_iter().map(u64::to_le_bytes)).into_flattened()
}

pub fn may_have(filter: &[u8], hash: u64) -> bool {
    let (words, _) = filter.as_chunks();
    let (word, bits) = place(hash, words.len());
    words.get(word).is_none_or(|word| u64::from_le_bytes(*word) & bits == bits)
}

/// The upper half of the hash chooses the word, and the lower half the bits.
fn place(hash: u64, words: usize) -> (usize, u64) {
    let bits = (0..BITS_PER_KEY).fold(0, |bits, nth| bits | 1 << (hash >> (6 * nth) & 63));
    ((((hash >> 32) * words as u64) >> 32) as usize, bits)
}
