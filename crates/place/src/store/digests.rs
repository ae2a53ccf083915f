//! *Digests*: hashes of consecutive ranges of keys, which show where two copies of a state differ.
//!
//! The ranges begin after the header. They say nothing of how a copy came to be, so any copy will do as the start
//! of another, however old or incomplete it is.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::base::Base;
use super::keys::AFTER_HEADER;

/// A list ends after so many ranges, or once its keys are this long.
const RANGES_MAX: usize = 256;
const KEY_BYTES_MAX: usize = 16 << 10;
/// The hash is several times quicker on pieces of this size than on single rows.
const HASHED_AT_ONCE_BYTES: usize = 32 << 10;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Digests {
    /// The key before which each range ends, and its hash. The first begins where the previous list has ended.
    ranges: Vec<(Vec<u8>, [u8; 16])>,
    /// The copy has no further key.
    pub is_last: bool,
}

/// Makes the digests of one copy, a list at a time.
pub struct DigestReader {
    copy: Arc<dyn Base>,
    from: Vec<u8>,
}

#[derive(Default)]
struct RangeHasher {
    hasher: blake3::Hasher,
    unhashed: Vec<u8>,
}

impl DigestReader {
    pub fn new(copy: Arc<dyn Base>) -> DigestReader {
        DigestReader { copy, from: AFTER_HEADER.to_vec() }
    }

    /// This may wait for the disk.
    pub fn next_list(&mut self, range_bytes: usize) -> Digests {
        let mut list = Digests { ranges: Vec::new(), is_last: true };
        let (mut hasher, mut end, mut key_bytes) = (RangeHasher::default(), self.from.clone(), 0);
        self.copy.scan_once(&[], &self.from, &mut |key, value| {
            hasher.add(key, value);
            key.clone_into(&mut end);
            end.push(0);
            if hasher.size_bytes() >= range_bytes {
                list.ranges.push((end.clone(), hasher.finish()));
                key_bytes += end.len();
                list.is_last = list.ranges.len() < RANGES_MAX && key_bytes < KEY_BYTES_MAX;
            }
            if list.is_last { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        if hasher.size_bytes() > 0 {
            list.ranges.push((end.clone(), hasher.finish()));
        }
        self.from = end;
        list
    }
}

impl Digests {
    /// The ranges in which `state` differs from the copy. It moves `from` to the end of the list.
    pub(super) fn compare(&self, state: &dyn Base, from: &mut Vec<u8>) -> Vec<Range<Vec<u8>>> {
        let (mut hashes, mut hasher) = (Vec::new(), RangeHasher::default());
        state.scan_once(&[], from, &mut |key, value| {
            while self.ranges.get(hashes.len()).is_some_and(|(end, _)| end[..] <= *key) {
                hashes.push(hasher.finish());
            }
            if hashes.len() == self.ranges.len() {
                return ControlFlow::Break(());
            }
            hasher.add(key, value);
            ControlFlow::Continue(())
        });
        hashes.resize_with(self.ranges.len(), || hasher.finish());
        let mut differing: Vec<Range<Vec<u8>>> = Vec::new();
        for ((end, of_copy), own) in self.ranges.iter().zip(hashes) {
            let start = std::mem::replace(from, end.clone());
            if own != *of_copy {
                let earlier = differing.pop_if(|earlier| earlier.end == start);
                differing.push(earlier.map_or(start, |it| it.start)..end.clone());
            }
        }
        differing
    }
}

impl RangeHasher {
    fn add(&mut self, key: &[u8], value: &[u8]) {
        super::pages::put_pair(&mut self.unhashed, key, value);
        if self.unhashed.len() >= HASHED_AT_ONCE_BYTES {
            self.hasher.update(&self.unhashed);
            self.unhashed.clear();
        }
    }

    fn size_bytes(&self) -> usize {
        self.hasher.count() as usize + self.unhashed.len()
    }

    /// Returns the hash of the range, and begins the next.
    fn finish(&mut self) -> [u8; 16] {
        let mut hash = [0; 16];
        self.hasher.update(&self.unhashed).finalize_xof().fill(&mut hash);
        self.hasher.reset();
        self.unhashed.clear();
        hash
    }
}
