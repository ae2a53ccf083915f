//! An index that suggests where some bytes may have been seen before. The log and the transport each have one.
//!
//! Data is divided into blocks of 1 KiB. A block's *anchor* is the position in it whose four bytes
//! have the highest hash. That position depends on the contents and not on where the block begins,
//! so data that has shifted by an insertion keeps about two thirds of its anchors.
//!
//! A hash table of fixed size records where each anchor was last seen. The caller checks every
//! hint against the bytes there, so the table may safely lose entries or be wrong.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use twox_hash::XxHash3_64;

/// The size of a block. Each block has one anchor.
pub const STRIDE_BYTES: usize = 1024;

/// An anchor is identified by the hash of this many bytes, starting at its position.
const WINDOW_BYTES: usize = 48;

/// The table covers 256 MiB of data, and takes 2 MiB of memory.
const SLOTS: usize = 1 << 18;
const POSITION_BITS: u32 = 40;
const READ_TOGETHER: usize = 3;

#[derive(Clone, Copy)]
pub struct Anchor {
    pub offset: usize,
    hash: u64,
}

impl Anchor {
    /// Returns the anchor of the block that begins at `start`, or `None` if too little data is
    /// left.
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

    fn tag(self) -> u64 {
        self.hash >> POSITION_BITS
    }
}

/// Hashes the four bytes at every second position of a block. The hashes have sixteen bits, because
/// every processor can multiply many such numbers in one instruction.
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

/// The table of hints, which several threads read while one writes. A slot holds an anchor's tag, and
/// below that a position, whose meaning is the caller's. The table is not allocated until the first anchor is recorded.
#[derive(Default)]
pub struct Anchors(OnceLock<Vec<AtomicU64>>);

impl Anchors {
    pub fn find(&self, anchor: Anchor) -> Option<usize> {
        let slot = self.0.get()?[anchor.slot()].load(Relaxed);
        (slot >> POSITION_BITS == anchor.tag()).then_some((slot % (1 << POSITION_BITS)) as usize)
    }

    /// The anchors of the blocks from `start` on, each with what [`Anchors::find`] says of it. A slot is seldom in the
    /// processor's cache, so a few are read together.
    pub fn of_blocks(
        &self,
        data: &[u8],
        start: usize,
    ) -> impl Iterator<Item = (Anchor, Option<usize>)> {
        let group = move |start| {
            let blocks: [_; READ_TOGETHER] =
                std::array::from_fn(|block| Anchor::of_block(data, start + block * STRIDE_BYTES));
            blocks.map(|anchor| Some((anchor?, self.find(anchor?))))
        };
        (start..).step_by(READ_TOGETHER * STRIDE_BYTES).flat_map(group).map_while(|found| found)
    }

    /// Records where these anchors are. Their offsets are relative to the position `start`.
    pub fn note(&self, anchors: impl Iterator<Item = Anchor>, start: usize) {
        for anchor in anchors {
            let slots = self.0.get_or_init(|| (0..SLOTS).map(|_| AtomicU64::new(0)).collect());
            let position = (start + anchor.offset) as u64 % (1 << POSITION_BITS);
            slots[anchor.slot()].store(anchor.tag() << POSITION_BITS | position, Relaxed);
        }
    }
}
