//! A delta describes an agent's image by its differences from an earlier image.
//!
//! Most steps change little of a large agent, but a change in length shifts all the bytes after it. To
//! find shifted bytes, the search indexes evenly spaced 32-byte *keys* of the old image, looks for them
//! in the new image, and extends each match in both directions. The search runs on the node's own
//! thread, so it is bounded: any bytes that are still unmatched at the bound are stored in full.

use bytes::Bytes;
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

const KEY_BYTES: usize = 32;
const KEYS_MAX: usize = 4096;
const STRIDE_BYTES_MIN: usize = 128;
/// This many lookups take about a millisecond.
const LOOKUPS_MAX: usize = 1 << 17;
/// Equal stretches are compared in long runs, for which the processor fetches many lines at once, and then in short
/// ones, which need no call.
const LONG_RUN_BYTES: usize = 1024;
const SHORT_RUN_BYTES: usize = 16;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Delta(Vec<Piece>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Piece {
    Old { start: usize, length: usize },
    New(Bytes),
}

impl Delta {
    pub fn between(old: &[u8], new: &Bytes) -> Delta {
        let mut search = Search::new(old);
        let (mut pieces, mut done, mut old_done) = (Vec::new(), 0, 0);
        while let Some((found, at)) = search.find(&new[done..], old_done) {
            let before = common_suffix(&old[..found], &new[done..done + at]);
            let length = before + common_prefix(&old[found..], &new[done + at..]);
            let (start, new_start) = (found - before, done + at - before);
            pieces.push(Piece::New(new.slice(done..new_start)));
            pieces.push(Piece::Old { start, length });
            (done, old_done) = (new_start + length, start + length);
        }
        pieces.push(Piece::New(new.slice(done..)));
        Delta(pieces)
    }

    /// Rebuilds the new image. `old` must be the image that the delta was made from.
    pub fn apply(&self, old: &[u8]) -> Bytes {
        self.try_apply(old).expect("a delta copies only what the earlier image has")
    }

    /// The same for a delta that a peer has sent.
    pub fn try_apply(&self, old: &[u8]) -> Option<Bytes> {
        let parts = self.0.iter().map(|piece| match piece {
            Piece::Old { start, length } => old.get(*start..)?.get(..*length),
            Piece::New(bytes) => Some(&bytes[..]),
        });
        Some(parts.collect::<Option<Vec<&[u8]>>>()?.concat().into())
    }

    /// Roughly what it takes to store.
    pub fn size_bytes(&self) -> usize {
        let size = |piece: &Piece| match piece {
            Piece::Old { .. } => 16,
            Piece::New(bytes) => bytes.len(),
        };
        self.0.iter().map(size).sum()
    }
}

struct Search<'a> {
    old: &'a [u8],
    keys: HashMap<&'a [u8], usize>,
    stride: usize,
    lookups_left: usize,
}

impl<'a> Search<'a> {
    fn new(old: &'a [u8]) -> Search<'a> {
        let stride = (old.len() / KEYS_MAX).max(STRIDE_BYTES_MIN);
        let keys = old.windows(KEY_BYTES).enumerate().step_by(stride);
        // Insert in reverse order, so that the first of several equal keys is kept, and a run of equal
        // bytes is matched from its start.
        let keys = keys.rev().map(|(at, key)| (key, at)).collect();
        Search { old, keys, stride, lookups_left: LOOKUPS_MAX }
    }

    /// Finds a key that is in both the old image and `rest`, and returns its position in each. After a
    /// change that shifted nothing, `rest` matches the old image from `aligned` on, so that position is
    /// tried first.
    fn find(&mut self, rest: &[u8], aligned: usize) -> Option<(usize, usize)> {
        let mut start = 0;
        loop {
            // A stride of an unchanged stretch must hold an indexed key.
            for at in start..start + self.stride {
                self.lookups_left = self.lookups_left.checked_sub(1)?;
                let key = rest.get(at..at + KEY_BYTES)?;
                if self.old.get(aligned + at..aligned + at + KEY_BYTES) == Some(key) {
                    return Some((aligned + at, at));
                }
                if let Some(found) = self.keys.get(key) {
                    return Some((*found, at));
                }
            }
            // The longer nothing has matched, the more is skipped. A find extends backwards too.
            start += self.stride + start / 2;
        }
    }
}

/// How many bytes are the same at the start of both.
pub fn common_prefix(left: &[u8], right: &[u8]) -> usize {
    fn whole_runs<const BYTES: usize>(left: &[u8], right: &[u8], from: usize) -> usize {
        let runs = left[from..].as_chunks::<BYTES>().0.iter().zip(right[from..].as_chunks().0);
        from + BYTES * runs.take_while(|(left, right)| left == right).count()
    }
    let same = whole_runs::<LONG_RUN_BYTES>(left, right, 0);
    whole_runs::<1>(left, right, whole_runs::<SHORT_RUN_BYTES>(left, right, same))
}

/// How many are the same at the end.
pub fn common_suffix(left: &[u8], right: &[u8]) -> usize {
    fn whole_runs<const BYTES: usize>(left: &[u8], right: &[u8], from: usize) -> usize {
        let [left, right] = [left, right].map(|it| it[..it.len() - from].as_rchunks::<BYTES>().1);
        let runs = left.iter().rev().zip(right.iter().rev());
        from + BYTES * runs.take_while(|(left, right)| left == right).count()
    }
    let same = whole_runs::<LONG_RUN_BYTES>(left, right, 0);
    whole_runs::<1>(left, right, whole_runs::<SHORT_RUN_BYTES>(left, right, same))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn noise(seed: u8, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        blake3::Hasher::new_keyed(&[seed; 32]).finalize_xof().fill(&mut bytes);
        bytes
    }

    fn stored_bytes(old: &[u8], new: Vec<u8>) -> usize {
        let new = Bytes::from(new);
        let delta = Delta::between(old, &new);
        assert!(delta.apply(old) == new);
        delta.size_bytes()
    }

    #[test]
    fn it_costs_what_has_changed_wherever_the_rest_has_moved() {
        let old = noise(0, 1 << 20);
        let new = [&noise(1, 9), &old[700_000..], &noise(2, 50_000), &old[3..600_000]].concat();
        assert!(stored_bytes(&old, new) < 50_100);
    }

    #[test]
    fn a_common_stretch_ends_at_the_very_byte_that_differs() {
        let old = noise(0, 2 * LONG_RUN_BYTES + 3 * SHORT_RUN_BYTES + 5);
        for at in 0..old.len() {
            let mut new = old.clone();
            new[at] ^= 1;
            assert_eq!(common_prefix(&old, &new), at);
            assert_eq!(common_suffix(&old, &new), old.len() - at - 1);
            assert_eq!(common_prefix(&old, &old[..at]), at);
            assert_eq!(common_suffix(&old[at..], &old), old.len() - at);
        }
    }

    #[test]
    fn any_image_can_follow_any_other() {
        let images = [vec![], vec![7; 31], vec![7; 5000], noise(0, 32), noise(0, 300_000)];
        for old in &images {
            for new in &images {
                assert!(stored_bytes(old, new.clone()) <= new.len());
            }
        }
    }
}
