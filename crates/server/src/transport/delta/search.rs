//! Finds the parts of a frame that are in originals.

use std::ops::Range;
use std::sync::Arc;

use waypoint_place::{common_prefix, common_suffix};

use super::originals::{Original, Originals};
use crate::anchors::{Anchor, Anchors, STRIDE_BYTES};

const REPEAT_BYTES_MIN: usize = 32;
/// The lengths of change after which a repeat may go on without another anchor.
const GAPS: [usize; 3] = [8, 64, 512];
const KEY_BYTES: usize = 24;
/// The longer nothing has matched, the more is skipped: one part in this many. A repeat extends backwards too.
const SKIPPED_FRACTION: usize = 8;

/// A part of the frame that is also in an original, from `start` on.
pub struct Repeat {
    pub place: Range<usize>,
    pub start: usize,
}

/// Consecutive repeats from one original.
pub struct Run {
    pub original: Arc<Original>,
    pub repeats: Vec<Repeat>,
}

impl Run {
    pub fn size_bytes(&self) -> usize {
        self.repeats.iter().map(|repeat| repeat.place.len()).sum()
    }
}

/// The repeats are in the order of the frame, and do not overlap there.
pub fn find_runs(originals: &Originals, anchors: &Anchors, frame: &[u8]) -> Vec<Run> {
    let (mut runs, mut block, mut done) = (Vec::<Run>::new(), 0, 0);
    while let Some(anchor) = Anchor::of_block(frame, block) {
        block += STRIDE_BYTES + (block - done) / SKIPPED_FRACTION;
        if let Some((original, at)) = anchors.find(anchor).and_then(|it| originals.at(it))
            && let Some(first) = extend(&original.bytes, at, frame, done..anchor.offset)
        {
            let same = runs.pop_if(|run| run.original.id == original.id);
            let mut repeats = same.map_or_else(Vec::new, |run| run.repeats);
            repeats
                .extend(std::iter::successors(Some(first), |it| after(it, &original.bytes, frame)));
            done = repeats.last().map_or(done, |last| last.place.end);
            block = done;
            runs.push(Run { original, repeats });
        }
    }
    runs
}

/// Compares in both directions, from `at` in the original and from the end of `unmatched` in the frame.
fn extend(original: &[u8], at: usize, frame: &[u8], unmatched: Range<usize>) -> Option<Repeat> {
    let ((before, after), middle) = (original.split_at_checked(at)?, unmatched.end);
    let (back, on) =
        (common_suffix(before, &frame[unmatched]), common_prefix(after, &frame[middle..]));
    (back + on >= REPEAT_BYTES_MIN)
        .then_some(Repeat { place: middle - back..middle + on, start: at - back })
}

/// Looks for the same original just beyond the change that ended a repeat.
fn after(repeat: &Repeat, original: &[u8], frame: &[u8]) -> Option<Repeat> {
    let (done, from) = (repeat.place.end, repeat.start + repeat.place.len());
    GAPS.into_iter().find_map(|gap| {
        let key = frame.get(done + gap..)?.first_chunk()?;
        let near = &original[from..original.len().min(from + 2 * (gap + KEY_BYTES))];
        extend(original, from + position_of(key, near)?, frame, done..done + gap)
    })
}

/// `memmem` would take longer to prepare than this takes to search. It passes over a run of positions at a time, unless
/// one has both the key's first byte and its last.
fn position_of(key: &[u8; KEY_BYTES], near: &[u8]) -> Option<usize> {
    const RUN: usize = 16;
    let may_match = |start: &usize| {
        let Some(run) = near[*start..].first_chunk::<{ RUN + KEY_BYTES - 1 }>() else {
            return true;
        };
        let ends = run.iter().zip(&run[KEY_BYTES - 1..]);
        ends.fold(false, |any, (first, last)| {
            any | (*first == key[0]) & (*last == key[KEY_BYTES - 1])
        })
    };
    let starts = (0..near.len()).step_by(RUN).filter(may_match);
    starts
        .flat_map(|start| start..start + RUN)
        .find(|at| near.get(*at..).and_then(<[u8]>::first_chunk) == Some(key))
}

#[cfg(test)]
#[test]
fn a_key_is_found_where_it_first_is() {
    let mut random = fastrand::Rng::with_seed(1);
    for _ in 0..2000 {
        let near = Vec::from_iter((0..random.usize(..200)).map(|_| u8::from(random.u8(..12) == 0)));
        let key = std::array::from_fn(|_| u8::from(random.u8(..24) == 0));
        assert_eq!(position_of(&key, &near), near.windows(KEY_BYTES).position(|it| it == key));
    }
}
