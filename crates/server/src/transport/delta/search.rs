//! Finds the parts of a frame that are in originals.

use std::ops::Range;
use std::sync::Arc;

use memchr::memmem;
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
        let key = frame.get(done + gap..)?.get(..KEY_BYTES)?;
        let near = &original[from..original.len().min(from + 2 * (gap + KEY_BYTES))];
        extend(original, from + memmem::find(near, key)?, frame, done..done + gap)
    })
}
