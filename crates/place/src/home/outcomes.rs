//! A list of outcomes of one batch. It only grows, and no outcome in it ever changes.
//!
//! Millions of outcomes may stay here until the batch is forgotten, and every checkpoint contains them
//! all. So they are grouped into blocks. A block is compressed once it is full, and then counts at that size.
//! Another version of the compressor may give another size, so only a leader's decisions may depend on it.

use std::mem::take;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize};

use crate::agent::report::{Outcome, Report, outcome_bytes};
use crate::common::sizes;
use crate::ids::Name;

/// A block is full once it reaches this size. Larger blocks compress hardly any better.
const BLOCK_BYTES_MIN: usize = 64 << 10;
/// A larger block is not compressed, because that would hold up the place.
const COMPRESSED_BLOCK_BYTES_MAX: usize = 512 << 10;
/// A block counts as if it compressed no better than this, because a loss recovery holds the outcomes uncompressed.
const COUNTED_RATIO_MAX: usize = 4;
const COMPRESSION_LEVEL: i32 = 1;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Outcomes {
    /// Each with the position of its first outcome.
    full_blocks: Vec<(u64, Arc<Block>)>,
    full_bytes: usize,
    open: Vec<Arc<Outcome>>,
    open_bytes: usize,
    /// Each with whether any agent of its launch has failed.
    #[serde(deserialize_with = "crate::common::encoding::read_map")]
    positions: imbl::OrdMap<Name, (u64, bool)>,
    /// For each position, the checksum of the outcomes up to and including it.
    #[serde(deserialize_with = "crate::common::encoding::read_list")]
    checksums: imbl::Vector<u32>,
    plain_bytes: u64,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Block {
    Plain(Vec<Arc<Outcome>>),
    Compressed(#[serde(deserialize_with = "read_compressed")] Bytes),
}

impl Outcomes {
    pub fn len(&self) -> u64 {
        self.positions.len() as u64
    }

    /// About what they would come to if none were compressed.
    pub fn plain_bytes(&self) -> u64 {
        self.plain_bytes
    }

    /// About how much memory they take.
    pub fn stored_bytes(&self) -> usize {
        self.full_bytes + self.open_bytes + self.positions.len() * sizes::OUTCOME_ENTRY
    }

    /// The CRC-32 of the ids of the first `count` outcomes, or of all if there are fewer, each with a newline.
    pub fn checksum(&self, count: u64) -> u32 {
        let last = count.min(self.len()).checked_sub(1);
        last.and_then(|last| self.checksums.get(last as usize)).copied().unwrap_or(0)
    }

    pub fn ids(&self) -> impl Iterator<Item = &Name> {
        self.positions.keys()
    }

    pub fn contains(&self, id: &str) -> bool {
        self.positions.contains_key(id)
    }

    /// The ids of the outcomes from this position on, in no useful order.
    pub fn ids_from(&self, first: u64) -> impl Iterator<Item = Name> {
        self.positions.iter().filter(move |(_, it)| it.0 >= first).map(|(id, _)| id.clone())
    }

    pub fn position(&self, id: &str) -> Option<u64> {
        Some(self.positions.get(id)?.0)
    }

    /// Like `get_with_states`, but only if some agent of the launch has failed. Otherwise nothing is decompressed.
    pub fn get_with_failures(&self, id: &str) -> Option<Arc<Outcome>> {
        self.positions.get(id).filter(|it| it.1).and_then(|_| self.get_with_states(id))
    }

    pub fn get(&self, id: &str) -> Option<Arc<Outcome>> {
        self.starting_at(self.positions.get(id)?.0).next()
    }

    /// Like `get`, but includes the saved states of the launch's failed agents.
    pub fn get_with_states(&self, id: &str) -> Option<Arc<Outcome>> {
        self.with_states_from(self.positions.get(id)?.0).next()
    }

    /// The whole states of failed agents are left out, since they are sent only on request.
    pub fn starting_at(&self, position: u64) -> impl Iterator<Item = Arc<Outcome>> {
        self.with_states_from(position).map(|mut outcome| {
            if outcome.saved_bytes() > 0 {
                Arc::make_mut(&mut outcome).drop_states();
            }
            outcome
        })
    }

    pub fn with_states_from(&self, position: u64) -> impl Iterator<Item = Arc<Outcome>> {
        let open_start = self.len().saturating_sub(self.open.len() as u64);
        let passed = match position < open_start {
            true => {
                self.full_blocks.partition_point(|(start, _)| *start <= position).saturating_sub(1)
            }
            false => self.full_blocks.len(),
        };
        let skipped = move |start| position.saturating_sub(start) as usize;
        let of_block = move |(start, block): &(u64, Arc<Block>)| {
            block.outcomes().into_iter().skip(skipped(*start))
        };
        let open = self.open.iter().skip(skipped(open_start)).cloned();
        self.full_blocks[passed..].iter().flat_map(of_block).chain(open)
    }

    /// Adds an outcome, and returns whether that filled a block.
    pub fn push(&mut self, outcome: Arc<Outcome>) -> bool {
        self.plain_bytes += (outcome.id.len() + outcome.stored_bytes()) as u64;
        self.open_bytes += outcome.stored_bytes();
        let mut hasher = crc32fast::Hasher::new_with_initial(self.checksum(u64::MAX));
        hasher.update(outcome.id.as_bytes());
        hasher.update(b"\n");
        self.checksums.push_back(hasher.finalize());
        self.positions.insert(outcome.id.clone(), (self.len(), outcome.reports().next().is_some()));
        self.open.push(outcome);
        let is_full = self.open_bytes >= BLOCK_BYTES_MIN;
        if is_full {
            let start = self.len().saturating_sub(self.open.len() as u64);
            let (open, open_bytes) = (take(&mut self.open), take(&mut self.open_bytes));
            let (bytes, block) = match compress(&open) {
                Some(compressed) => (
                    compressed.len().max(open_bytes / COUNTED_RATIO_MAX),
                    Block::Compressed(compressed),
                ),
                None => (open_bytes, Block::Plain(open)),
            };
            self.full_blocks.push((start, Arc::new(block)));
            self.full_bytes += bytes;
        }
        is_full
    }

    /// Replaces the newest full blocks with the equal blocks of `earlier`, so that both share the
    /// memory.
    pub fn share_blocks_of(&mut self, earlier: &Outcomes) {
        for (own, other) in self.full_blocks.iter_mut().zip(&earlier.full_blocks).rev() {
            if Arc::ptr_eq(&own.1, &other.1) || own != other {
                return;
            }
            *own = other.clone();
        }
    }
}

impl Outcome {
    pub(crate) fn saved_bytes(&self) -> usize {
        let leftovers = self.leftovers.as_ref().map_or(0, |it| it.size_bytes());
        self.reports().map(Report::saved_bytes).sum::<usize>() + leftovers
    }

    pub(crate) fn stored_bytes(&self) -> usize {
        outcome_bytes(self) + self.saved_bytes()
    }
}

impl Block {
    /// Decompression cannot fail here, because a block is checked when it is deserialised.
    fn outcomes(&self) -> Vec<Arc<Outcome>> {
        match self {
            Block::Plain(outcomes) => outcomes.clone(),
            Block::Compressed(bytes) => decompress(bytes).unwrap_or_default(),
        }
    }
}

fn compress(outcomes: &[Arc<Outcome>]) -> Option<Bytes> {
    let is_small = |bytes: usize| bytes <= COMPRESSED_BLOCK_BYTES_MAX;
    let size_bytes = postcard::experimental::serialized_size(outcomes).ok();
    let room = Vec::with_capacity(size_bytes.filter(|bytes| is_small(*bytes))?);
    let plain = postcard::to_io(outcomes, room).ok()?;
    // Copying frees the capacity that the compressor reserved for the worst case.
    Some(Bytes::copy_from_slice(&zstd::bulk::compress(&plain, COMPRESSION_LEVEL).ok()?))
}

fn decompress(bytes: &[u8]) -> Option<Vec<Arc<Outcome>>> {
    postcard::from_bytes(&zstd::bulk::decompress(bytes, COMPRESSED_BLOCK_BYTES_MAX).ok()?).ok()
}

fn read_compressed<'de, D: Deserializer<'de>>(bytes: D) -> Result<Bytes, D::Error> {
    let bytes = Some(Bytes::deserialize(bytes)?).filter(|it| decompress(it).is_some());
    bytes.ok_or_else(|| serde::de::Error::custom("a block of outcomes is garbled"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn outcome(number: usize) -> Outcome {
        let length = if number == 150 { COMPRESSED_BLOCK_BYTES_MAX } else { number * 17 % 3000 };
        let (id, result) = (number.to_string().into(), Ok("7".repeat(length)));
        Outcome {
            id,
            result,
            output: String::new(),
            failures: Vec::new(),
            dead_letters: 0,
            trace: None,
            after_gap_bytes: 0,
            arrival: Vec::new(),
            has_dropped_output: false,
            leftovers: None,
            options: Default::default(),
        }
    }

    fn filled(count: usize) -> Outcomes {
        let mut outcomes = Outcomes::default();
        (0..count).for_each(|number| _ = outcomes.push(outcome(number).into()));
        outcomes
    }

    #[test]
    fn every_outcome_is_found_before_and_after_a_checkpoint() {
        let (plain, compressed) = (filled(300), filled(300));
        let checkpoint = postcard::to_stdvec(&compressed).unwrap();
        assert!(checkpoint.len() < COMPRESSED_BLOCK_BYTES_MAX + 3 * BLOCK_BYTES_MIN);
        for outcomes in [&plain, &compressed, &postcard::from_bytes(&checkpoint).unwrap()] {
            assert_eq!(outcomes, &plain);
            for number in 0..302 {
                let expected = (number..300).map(outcome).map(Arc::new);
                assert_eq!(outcomes.get(&number.to_string()), expected.clone().next());
                assert!(outcomes.starting_at(number as u64).take(70).eq(expected.take(70)));
            }
        }
    }

    #[test]
    fn outcomes_count_for_less_once_compressed_but_not_for_less_than_their_checkpoint() {
        let outcomes = filled(3000);
        let checkpoint_bytes = postcard::to_stdvec(&outcomes).unwrap().len();
        let plain_bytes = outcomes.plain_bytes() as usize;
        assert!((checkpoint_bytes..plain_bytes / 2).contains(&outcomes.stored_bytes()));
    }

    #[test]
    fn a_state_that_is_ahead_shares_the_blocks_of_the_one_behind() {
        let (behind, mut ahead) = (filled(200), filled(300));
        ahead.share_blocks_of(&behind);
        assert!(behind.full_blocks.iter().all(|(_, block)| Arc::strong_count(block) == 2));
        assert_eq!(ahead, filled(300));
    }
}
