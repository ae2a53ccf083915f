//! Guessing where some bytes have been written before.
//!
//! Each block of data has one anchor: the position whose four bytes hash highest. That depends on
//! the bytes and not on where the block begins, so data that has shifted still has about two in
//! three of its anchors. A table of fixed size remembers where each anchor was last written. It
//! gives only hints, which are checked against the bytes, so it may forget or be wrong.

use twox_hash::XxHash3_64;

/// There is one anchor in so many bytes.
pub const STRIDE_BYTES: usize = 1024;

/// An anchor is known by so many bytes from its position on.
const WINDOW_BYTES: usize = 48;

/// Enough for 256 MiB of data, in 3 MiB.
const SLOTS: usize = 1 << 18;

#[derive(Clone, Copy)]
pub struct Anchor {
    pub offset: usize,
    hash: u64,
}

impl Anchor {
    /// Of the block that begins at `start`, or `None` if too little data is left.
    pub fn of_block(data: &[u8], start: usize) -> Option<Anchor> {
        let block = data.get(start..)?.first_chunk::<{ STRIDE_BYTES + WINDOW_BYTES }>()?;
        let (even, odd) = (scores(block), scores(&block[1..]));
        let highest = |scores: &[i16]| scores.iter().copied().fold(i16::MIN, i16::max);
        let (even_max, odd_max) = (highest(&even), highest(&odd));
        let position = match even_max >= odd_max {
            true => 2 * position_of(&even, even_max)?,
            false => 2 * position_of(&odd, odd_max)? + 1,
        };
        Some(Anchor {
            offset: start + position,
            hash: XxHash3_64::oneshot(&block[position..][..WINDOW_BYTES]),
        })
    }

    pub fn moved_to(self, offset: usize) -> Anchor {
        Anchor { offset, ..self }
    }

    fn slot(self) -> usize {
        self.hash as usize % SLOTS
    }

    fn tag(self) -> u32 {
        (self.hash >> 32) as u32
    }
}

/// For every other position. Sixteen bits, since every processor can multiply many of those at once.
fn scores(block: &[u8]) -> [i16; STRIDE_BYTES / 2] {
    let words = &block.as_chunks::<2>().0[..=STRIDE_BYTES / 2];
    let mut scores = [0; STRIDE_BYTES / 2];
    for ((score, first), second) in scores.iter_mut().zip(words).zip(&words[1..]) {
        let mixed = i16::from_le_bytes(*first).wrapping_mul(0x6f4b) ^ i16::from_le_bytes(*second);
        *score = mixed.wrapping_mul(0x2c95);
    }
    scores
}

fn position_of(scores: &[i16], wanted: i16) -> Option<usize> {
    const RUN: usize = 32;
    let start = RUN * scores.as_chunks::<RUN>().0.iter().position(|run| run.contains(&wanted))?;
    Some(start + scores[start..].iter().position(|score| *score == wanted)?)
}

/// Where an anchor was written, in as many bits as a hint deserves.
#[derive(Clone, Copy, Default)]
pub struct Hint {
    tag: u32,
    pub segment: u32,
    pub offset: u32,
}

/// It takes no memory until something large is written.
#[derive(Default)]
pub struct Anchors(Vec<Hint>);

impl Anchors {
    pub fn find(&self, anchor: Anchor) -> Option<Hint> {
        self.0.get(anchor.slot()).copied().filter(|hint| hint.tag == anchor.tag())
    }

    /// The anchors' offsets count from `start`.
    pub fn note(&mut self, anchors: &[Anchor], segment: u64, start: usize) {
        for anchor in anchors {
            self.0.resize(SLOTS, Hint::default());
            let (segment, offset) = (segment as u32, (start + anchor.offset) as u32);
            self.0[anchor.slot()] = Hint { tag: anchor.tag(), segment, offset };
        }
    }
}
