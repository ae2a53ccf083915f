//! Remembers on which line each key of a file was, in bounded memory.
//!
//! The latest keys are in a hash map. Earlier ones are in sorted *runs* in temporary files, at 16 bytes each. A Bloom
//! filter spares nearly every new key a look at those.

use std::cmp::Reverse;
use std::collections::hash_map::Entry;
use std::collections::{BinaryHeap, HashMap};
use std::fs::File;
use std::hash::{BuildHasher, BuildHasherDefault, Hash, Hasher, RandomState};
use std::io::{self, BufReader, BufWriter, Read, Seek, Write};
use std::os::unix::fs::FileExt;

/// They fill a hash map of 2^20 slots.
const RECENT_MAX: usize = 900_000;
/// 128 MiB. With 100 million keys, about one new key in 70 passes it.
const FILTER_WORDS: usize = 1 << 24;
const FILTER_BITS_PER_KEY: u32 = 5;
/// So many runs of one size become one.
const RUNS_MERGED: usize = 8;
const BLOCK_RECORDS: usize = 256;
const RECORD_BYTES: usize = size_of::<Record>();
const BUFFER_BYTES: usize = 256 << 10;
/// The other 88 bits are a hash. Two of 100 million keys share one in fewer than one of 10^10 files.
const LINE_BITS: u32 = 40;
const LINE_MASK: Record = (1 << LINE_BITS) - 1;

/// A key's hash, above its line.
type Record = u128;

pub struct Seen {
    hashers: [RandomState; 2],
    recent: HashMap<Record, u64, BuildHasherDefault<Prehashed>>,
    recent_max: usize,
    /// It is empty while there is no run.
    filter: Vec<u64>,
    /// The largest first.
    runs: Vec<Run>,
}

struct Run {
    file: File,
    records: usize,
    /// The first record of each block.
    firsts: Vec<Record>,
}

#[derive(Default)]
struct Prehashed(u64);

impl Hasher for Prehashed {
    fn write(&mut self, _: &[u8]) {
        unreachable!("only records are hashed");
    }

    fn write_u128(&mut self, hash: Record) {
        self.0 = (hash >> 64) as u64;
    }

    fn finish(&self) -> u64 {
        self.0
    }
}

impl Default for Seen {
    fn default() -> Seen {
        let (hashers, recent, filter, runs) = Default::default();
        Seen { hashers, recent, recent_max: RECENT_MAX, filter, runs }
    }
}

impl Seen {
    /// Returns the line that had this key, if one did.
    pub fn insert(&mut self, key: impl Hash, line: u64) -> io::Result<Option<u64>> {
        let [high, low] = self.hashers.each_ref().map(|it| Record::from(it.hash_one(&key)));
        let hash = (high << 64 | low) & !LINE_MASK;
        let (word, bits) = filter_bits(hash);
        if self.filter.get(word).is_some_and(|it| it & bits == bits) {
            for run in &self.runs {
                if let Some(line) = run.find(hash)? {
                    return Ok(Some(line));
                }
            }
        }
        match self.recent.entry(hash) {
            Entry::Occupied(earlier) => return Ok(Some(*earlier.get())),
            Entry::Vacant(entry) => entry.insert(line),
        };
        if self.recent.len() >= self.recent_max {
            self.spill()?;
        }
        Ok(None)
    }

    fn spill(&mut self) -> io::Result<()> {
        let record = |(hash, line)| hash | Record::from(line) & LINE_MASK;
        let mut records = Vec::from_iter(self.recent.drain().map(record));
        records.sort_unstable();
        if self.filter.is_empty() {
            self.filter = vec![0; FILTER_WORDS];
        }
        for (word, bits) in records.iter().copied().map(filter_bits) {
            self.filter[word] |= bits;
        }
        self.runs.push(Run::write(records.into_iter().map(Ok))?);
        while let Some(from) = self.runs.len().checked_sub(RUNS_MERGED)
            && self.runs[from..].iter().all(|it| it.records == self.runs[from].records)
        {
            let merged = Run::merge(self.runs.split_off(from))?;
            self.runs.push(merged);
        }
        Ok(())
    }
}

/// The highest bits choose the word, so sorted records go through the filter in order.
fn filter_bits(record: Record) -> (usize, u64) {
    let bit = |at: u32| 1u64 << (record >> (LINE_BITS + 6 * at) & 63);
    let word = record >> (Record::BITS - FILTER_WORDS.ilog2());
    (word as usize, (0..FILTER_BITS_PER_KEY).fold(0, |bits, at| bits | bit(at)))
}

impl Run {
    fn write(sorted: impl Iterator<Item = io::Result<Record>>) -> io::Result<Run> {
        let mut file = BufWriter::with_capacity(BUFFER_BYTES, tempfile::tempfile()?);
        let (mut records, mut firsts) = (0, Vec::new());
        for record in sorted {
            let record = record?;
            firsts.extend((records % BLOCK_RECORDS == 0).then_some(record));
            file.write_all(&record.to_ne_bytes())?;
            records += 1;
        }
        let mut file = file.into_inner()?;
        file.rewind()?;
        Ok(Run { file, records, firsts })
    }

    fn merge(runs: Vec<Run>) -> io::Result<Run> {
        let open = |run: Run| (BufReader::with_capacity(BUFFER_BYTES, run.file), run.records);
        let (mut sources, mut heads) =
            (Vec::from_iter(runs.into_iter().map(open)), BinaryHeap::new());
        let count = sources.len();
        let mut advance = |heads: &mut BinaryHeap<_>, source: usize| {
            let ((file, left), mut bytes) = (&mut sources[source], [0; RECORD_BYTES]);
            if *left > 0 {
                *left -= 1;
                file.read_exact(&mut bytes)?;
                heads.push(Reverse((Record::from_ne_bytes(bytes), source)));
            }
            io::Result::Ok(())
        };
        (0..count).try_for_each(|source| advance(&mut heads, source))?;
        Run::write(std::iter::from_fn(|| {
            let Reverse((record, source)) = heads.pop()?;
            Some(advance(&mut heads, source).map(|()| record))
        }))
    }

    fn find(&self, hash: Record) -> io::Result<Option<u64>> {
        let blocks_up_to = self.firsts.partition_point(|first| first & !LINE_MASK <= hash);
        let Some(start) = blocks_up_to.checked_sub(1).map(|block| block * BLOCK_RECORDS) else {
            return Ok(None);
        };
        let mut block = [[0; RECORD_BYTES]; BLOCK_RECORDS];
        let block = &mut block[..BLOCK_RECORDS.min(self.records - start)];
        self.file.read_exact_at(block.as_flattened_mut(), (start * RECORD_BYTES) as u64)?;
        let found = block.binary_search_by_key(&hash, |it| Record::from_ne_bytes(*it) & !LINE_MASK);
        Ok(found.ok().map(|at| (Record::from_ne_bytes(block[at]) & LINE_MASK) as u64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_is_found_with_its_line_however_long_ago_that_was() {
        let (mut seen, keys) = (Seen { recent_max: 300, ..Seen::default() }, 25_000);
        for key in 0..keys {
            assert_eq!(seen.insert(key, key + 2).unwrap(), None);
        }
        assert_eq!((seen.runs.len(), seen.recent.len()), (6, 100));
        // Every key now passes the filter.
        seen.filter.fill(u64::MAX);
        for key in 0..keys + 1000 {
            assert_eq!(seen.insert(key, 1).unwrap(), (key < keys).then_some(key + 2));
        }
    }
}
