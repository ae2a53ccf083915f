//! Generates random writes like a node's, and tracks the state that they should produce.

use bytes::Bytes;
use fastrand::Rng;
use waypoint_machine::{ModuleHash, ProgramHash};
use waypoint_node::{BlobKey, Entry, GroupId, NodeId, Stored, Write};

const RECENT_MAX: usize = 8;

pub struct Model {
    pub stored: Stored,
    pub random: Rng,
    pub data_bytes_max: usize,
    /// What has been written lately, and may come again with changes, as an agent's image does.
    pub recent: Vec<Bytes>,
}

impl Model {
    pub fn new(seed: u64) -> Model {
        let mut random = Rng::with_seed(seed);
        let data_bytes_max = [20, 2_000, 20_000][random.usize(..3)];
        Model { stored: Stored::default(), random, data_bytes_max, recent: Vec::new() }
    }

    pub fn next_batch(&mut self) -> Vec<Write> {
        (0..self.random.usize(1..8)).map(|_| self.next_write()).collect()
    }

    fn data(&mut self) -> Bytes {
        let mut data = vec![0; self.random.usize(..self.data_bytes_max)];
        self.random.fill(&mut data);
        if self.recent.len() < RECENT_MAX {
            self.recent.push(data.into());
            return self.data();
        }
        let slot = self.random.usize(..RECENT_MAX);
        if self.random.u8(..3) > 0 {
            data = self.edited(self.recent[slot].to_vec());
        }
        self.recent[slot] = data.into();
        self.recent[slot].clone()
    }

    fn edited(&mut self, mut data: Vec<u8>) -> Vec<u8> {
        for _ in 0..self.random.usize(..4) {
            let start = self.random.usize(..=data.len());
            let end = data.len().min(start + self.random.usize(..40));
            data.splice(start..end, vec![self.random.u8(..); self.random.usize(..40)]);
        }
        data.truncate(self.data_bytes_max);
        data
    }

    fn entry(&mut self, index: u64) -> Entry {
        let programs = vec![ProgramHash([7; 32]); self.random.usize(..2)];
        Entry { index, term: self.random.u64(..), data: self.data(), programs }
    }

    fn next_write(&mut self) -> Write {
        // The higher groups are written seldom, so that their entries grow old.
        let bound = self.random.u32(1..=8);
        let group = GroupId(self.random.u32(..bound));
        let key = BlobKey::Module(ModuleHash([self.random.u8(..4); 32]));
        let stored = self.stored.groups.get(&group);
        let base = stored.and_then(|it| it.checkpoint.as_ref()).map_or(0, |it| it.index);
        let length = stored.map_or(0, |stored| stored.entries.len() as u64);
        let term = self.random.u64(..);
        let write = match self.random.u8(..40) {
            0 => Write::DropGroup { group },
            1 | 2 => Write::DropBlob { key },
            3 | 4 => Write::PutBlob { key, data: self.data() },
            5..=8 => {
                let vote = self.random.bool().then_some(NodeId(2));
                Write::HardState { group, term, vote, commit: base, led_term: term / 2 }
            }
            9..=13 => {
                let discards_log = self.random.u8(..3) == 0;
                let index = base + self.random.u64(..length + if discards_log { 9 } else { 1 });
                Write::Checkpoint { group, index, term, data: self.data(), discards_log }
            }
            kind => {
                let kept = if kind < 17 { self.random.u64(..=length) } else { length };
                let indexes = base + kept + 1..base + kept + self.random.u64(2..5);
                Write::Entries { group, entries: indexes.map(|index| self.entry(index)).collect() }
            }
        };
        self.stored.apply(write.clone());
        write
    }
}
