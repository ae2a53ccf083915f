//! The outcomes of one batch at one home, in the order in which the launches ended.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::agent::report::{Outcome, Report, outcome_bytes};
use waypoint_primitives::ids::{Name, Timestamp};

/// A block is full once it reaches this size. Larger blocks compress hardly any better.
const BLOCK_BYTES_MIN: usize = 64 << 10;
/// A larger block is not compressed, because decompressing it would hold up the place.
const COMPRESSED_BLOCK_BYTES_MAX: usize = 1 << 20;
const COMPRESSION_LEVEL: i32 = 1;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Outcomes {
    /// Each with the position of its first outcome.
    full_blocks: Vec<(u64, Arc<Block>)>,
    open: Vec<Arc<Outcome>>,
    open_bytes: u64,
    /// Each with the time of day at which its launch ended.
    #[serde(deserialize_with = "waypoint_primitives::encoding::read_map")]
    positions: imbl::OrdMap<Name, (u64, Timestamp)>,
    /// For each position, the checksum of the outcomes up to and including it.
    #[serde(deserialize_with = "waypoint_primitives::encoding::read_list")]
    checksums: imbl::Vector<u32>,
    bytes: u64,
}

/// The lock is held only to copy or replace what is in it.
#[derive(Debug)]
struct Block(Mutex<Contents>);

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Contents {
    Plain(Vec<Arc<Outcome>>),
    Compressed(Bytes),
}

impl Outcomes {
    pub fn len(&self) -> u64 {
        self.positions.len() as u64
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

    pub fn ended_at(&self, id: &str) -> Option<Timestamp> {
        Some(self.positions.get(id)?.1)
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
    pub fn push(&mut self, outcome: Outcome, time_of_day: Timestamp) -> bool {
        let bytes = outcome.stored_bytes() as u64;
        self.bytes += outcome.id.len() as u64 + bytes;
        self.open_bytes += bytes;
        let mut hasher = crc32fast::Hasher::new_with_initial(self.checksum(u64::MAX));
        hasher.update(outcome.id.as_bytes());
        hasher.update(b"\n");
        self.checksums.push_back(hasher.finalize());
        self.positions.insert(outcome.id.clone(), (self.len(), time_of_day));
        self.open.push(Arc::new(outcome));
        let is_full = self.open_bytes >= BLOCK_BYTES_MIN as u64;
        if is_full {
            let start = self.len().saturating_sub(self.open.len() as u64);
            let contents = Contents::Plain(std::mem::take(&mut self.open));
            self.full_blocks.push((start, Arc::new(Block(Mutex::new(contents)))));
            self.open_bytes = 0;
        }
        is_full
    }

    /// Puts an outcome where its launch's earlier one was, so that readers' positions stay valid. Returns
    /// the earlier one.
    pub fn replace(&mut self, outcome: Arc<Outcome>) -> Option<Arc<Outcome>> {
        let (position, _) = *self.positions.get(&outcome.id)?;
        let (bytes, open_start) =
            (outcome.stored_bytes() as u64, self.len().saturating_sub(self.open.len() as u64));
        let swap = |all: &mut [Arc<Outcome>], start: u64| {
            Some(std::mem::replace(all.get_mut((position - start) as usize)?, outcome))
        };
        let earlier = if position >= open_start {
            let earlier = swap(&mut self.open, open_start)?;
            self.open_bytes =
                (self.open_bytes + bytes).saturating_sub(earlier.stored_bytes() as u64);
            earlier
        } else {
            let (start, block) = self.full_blocks.iter_mut().rfind(|it| it.0 <= position)?;
            let mut outcomes = block.outcomes();
            let earlier = swap(&mut outcomes, *start)?;
            *block = Arc::new(Block(Mutex::new(Contents::Plain(outcomes))));
            earlier
        };
        self.bytes = (self.bytes + bytes).saturating_sub(earlier.stored_bytes() as u64);
        Some(earlier)
    }
}

impl Outcome {
    pub fn saved_bytes(&self) -> usize {
        let leftovers = self.leftovers.as_ref().map_or(0, |it| it.size_bytes());
        self.reports().map(Report::saved_bytes).sum::<usize>() + leftovers
    }

    pub fn stored_bytes(&self) -> usize {
        outcome_bytes(self) + self.saved_bytes()
    }
}

impl Block {
    fn contents(&self) -> Contents {
        self.0.lock().clone()
    }

    /// Decompression cannot fail here, because a block is checked when it is deserialised.
    fn outcomes(&self) -> Vec<Arc<Outcome>> {
        match self.contents() {
            Contents::Plain(outcomes) => outcomes,
            Contents::Compressed(bytes) => decompress(&bytes).unwrap_or_default(),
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

impl PartialEq for Block {
    fn eq(&self, other: &Block) -> bool {
        self.outcomes() == other.outcomes()
    }
}

impl Serialize for Block {
    fn serialize<S: Serializer>(&self, bytes: S) -> Result<S::Ok, S::Error> {
        if let Contents::Plain(outcomes) = self.contents()
            && let Some(compressed) = compress(&outcomes)
        {
            *self.0.lock() = Contents::Compressed(compressed);
        }
        self.contents().serialize(bytes)
    }
}

impl<'de> Deserialize<'de> for Block {
    fn deserialize<D: Deserializer<'de>>(bytes: D) -> Result<Block, D::Error> {
        match Contents::deserialize(bytes)? {
            Contents::Compressed(bytes) if decompress(&bytes).is_none() => {
                Err(serde::de::Error::custom("a block of outcomes is garbled"))
            }
            contents => Ok(Block(Mutex::new(contents))),
        }
    }
}
