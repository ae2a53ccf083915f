//! The log must read back as [`Stored::apply`] folds, whatever was purged in between.

use std::fs;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::{Path, PathBuf};
use std::time::Instant;

use bytes::Bytes;
use waypoint_machine::ModuleHash;
use waypoint_node::{BlobKey, Entry, GroupId, Stored, Write};

use super::Log;

/// Makes the writes that a node might, and remembers what they amount to.
#[derive(Default)]
struct Model {
    stored: Stored,
    seed: u64,
    draws: u64,
}

impl Model {
    fn below(&mut self, bound: u64) -> u64 {
        self.draws += 1;
        BuildHasherDefault::<DefaultHasher>::default().hash_one((self.seed, self.draws)) % bound
    }

    fn data(&mut self) -> Bytes {
        vec![self.below(256) as u8; self.below(100_000) as usize].into()
    }

    fn entry(&mut self, index: u64) -> Entry {
        Entry { index, term: self.draws, data: self.data(), ..Entry::default() }
    }

    fn next_write(&mut self) -> Write {
        // The higher groups are written seldom, so that their entries grow old.
        let bound = self.below(8) + 1;
        let group = GroupId(self.below(bound) as u32);
        let key = BlobKey::Module(ModuleHash([self.below(4) as u8; 32]));
        let stored = self.stored.groups.get(&group).cloned().unwrap_or_default();
        let base = stored.checkpoint.map_or(0, |checkpoint| checkpoint.index);
        let length = stored.entries.len() as u64;
        let write = match self.below(40) {
            0 => Write::DropGroup { group },
            1 | 2 => Write::DropBlob { key },
            3 | 4 => Write::PutBlob { key, data: self.data() },
            5..=8 => Write::HardState { group, term: self.draws, vote: None, commit: base },
            9..=12 => {
                let discards_log = self.below(3) == 0;
                let index = base + self.below(length + if discards_log { 9 } else { 1 });
                Write::Checkpoint { group, index, term: 1, data: self.data(), discards_log }
            }
            kind => {
                let kept = if kind < 16 { self.below(length + 1) } else { length };
                let indexes = base + kept + 1..base + kept + 2 + self.below(3);
                Write::Entries { group, entries: indexes.map(|index| self.entry(index)).collect() }
            }
        };
        self.stored.apply(write.clone());
        write
    }

    fn write_to(&mut self, log: &mut Log, batches: u64) {
        for _ in 0..batches {
            let writes: Vec<Write> = (0..=self.below(8)).map(|_| self.next_write()).collect();
            log.write_and_sync(&writes).unwrap();
        }
    }
}

fn files(path: &Path) -> Vec<PathBuf> {
    let mut files: Vec<_> = fs::read_dir(path).unwrap().map(|file| file.unwrap().path()).collect();
    files.sort();
    files
}

#[test]
fn it_reads_back_what_was_written_across_purges_and_restarts() {
    for seed in 0..3 {
        let directory = tempfile::tempdir().unwrap();
        let mut model = Model { seed, ..Model::default() };
        for restart in 0..12 {
            let (mut log, stored) = Log::open(directory.path(), 1).unwrap();
            assert!(stored == model.stored, "seed {seed}, restart {restart}");
            let purger = log.purger();
            model.write_to(&mut log, 25);
            std::thread::scope(|scope| {
                scope.spawn(|| purger.purge().unwrap());
                model.write_to(&mut log, 10);
            });
            if model.below(6) == 0 {
                log.shrink();
            }
        }
    }
}

#[test]
fn a_torn_last_record_is_dropped_whole() {
    let directory = tempfile::tempdir().unwrap();
    let mut model = Model::default();
    let (mut log, _) = Log::open(directory.path(), 100).unwrap();
    model.write_to(&mut log, 3);
    let before = model.stored.clone();
    model.write_to(&mut log, 1);
    drop(log);

    let is_appended = |file: &PathBuf| file.extension().is_some_and(|it| it == "raftlog");
    let last = files(directory.path()).into_iter().rfind(is_appended).unwrap();
    let bytes = fs::read(&last).unwrap();
    fs::write(&last, &bytes[..bytes.len() - 5]).unwrap();
    assert!(Log::open(directory.path(), 100).unwrap().1 == before);
}

#[test]
fn the_files_shrink_to_nothing_when_nothing_is_live() {
    let directory = tempfile::tempdir().unwrap();
    let mut model = Model::default();
    let (mut log, _) = Log::open(directory.path(), 1).unwrap();
    model.write_to(&mut log, 50);
    log.shrink();
    let groups = model.stored.groups.keys().map(|&group| Write::DropGroup { group });
    let blobs = model.stored.blobs.keys().map(|&key| Write::DropBlob { key });
    log.write_and_sync(&groups.chain(blobs).collect::<Vec<_>>()).unwrap();

    assert!(log.is_mostly_garbage());
    log.shrink();
    assert!(!log.is_mostly_garbage());
    drop(log);
    let sizes = files(directory.path()).into_iter().map(|file| file.metadata().unwrap().len());
    assert!(sizes.sum::<u64>() < 4096);
}

/// Repeats a synced write for two seconds, and returns how many it made in a second.
fn syncs_per_second(mut write: impl FnMut(u64)) -> u64 {
    let started = Instant::now();
    let rounds = (0..).take_while(|_| started.elapsed().as_secs() < 2).map(&mut write).count();
    (rounds as f64 / started.elapsed().as_secs_f64()) as u64
}

#[test]
#[ignore = "a measurement: run it with --release and --nocapture"]
fn compare_the_log_with_a_bare_file() {
    const GROUPS: u64 = 600;
    let data = Bytes::from(vec![7; 4096]);
    for entries_per_sync in [1, 16, 256] {
        let directory = tempfile::tempdir().unwrap();
        let (mut log, _) = Log::open(directory.path(), GROUPS as usize).unwrap();
        let write = |number: u64| Write::Entries {
            group: GroupId((number % GROUPS) as u32),
            entries: vec![Entry {
                index: number / GROUPS + 1,
                data: data.clone(),
                ..Entry::default()
            }],
        };
        let log_rate = syncs_per_second(|round| {
            let numbers = round * entries_per_sync..(round + 1) * entries_per_sync;
            log.write_and_sync(&numbers.map(write).collect::<Vec<_>>()).unwrap();
        });

        let mut file = fs::File::create(directory.path().join("bare")).unwrap();
        let bytes = data.repeat(entries_per_sync as usize);
        let file_rate = syncs_per_second(|_| {
            std::io::Write::write_all(&mut file, &bytes).unwrap();
            file.sync_data().unwrap();
        });
        println!("{entries_per_sync} x 4 KiB: log {log_rate} syncs/s, bare file {file_rate}");
    }
}
