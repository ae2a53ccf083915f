//! Tests that the log reads back the state that [`Stored::apply`] builds from the same writes,
//! whatever crashes happened in between. If its files were altered, the log must report the damage.

mod deduplicated;
mod disk;
mod failed_sync;
mod model;
mod out_of_files;
mod pinned;
mod small_disk;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use waypoint_node::{Room, Stored, Write, WriteNumber};

use self::disk::Disk;
use self::model::Model;
use super::batch::Batch;
use super::files::{BLOCK_BYTES, Files};
use super::frame::{self, Draft, Header, Sequence};
use super::ring::SLAB_BYTES;
use super::{Directory, Log, LogError, Space, item};

const BUDGET_BYTES: usize = 1 << 20;

fn open<F: Files>(files: F, model: &mut Model) -> Result<(Log<F>, Stored), LogError> {
    Log::open(files, Space::with_budget(BUDGET_BYTES), model.random.u64(..))
}

fn batch(writes: Vec<Write>) -> Arc<Batch> {
    Arc::new(Batch::new(WriteNumber(1), writes))
}

impl<F: Files> Log<F> {
    pub fn write_and_sync(&mut self, writes: &[Write]) -> Result<(), LogError> {
        self.commit(&[batch(writes.to_vec())])
    }
}

/// What the writing thread may do between two batches.
fn upkeep(log: &mut Log<impl Files>, model: &mut Model) -> Result<(), LogError> {
    match model.random.u8(..100) {
        0 => log.shrink(|| model.random.u8(..8) > 0)?,
        1 => log.add_end_marker()?,
        2..10 => _ = log.measure_room()?,
        _ => _ = log.ask_for_checkpoints(),
    }
    while log.reclaim()? && model.random.u8(..4) > 0 {}
    Ok(())
}

fn write_batches(log: &mut Log<impl Files>, model: &mut Model, batches: usize) {
    for _ in 0..batches {
        upkeep(log, model).unwrap();
        log.write_and_sync(&model.next_batch()).unwrap();
    }
}

/// Writes until the disk stops answering. Gives every state that may then be found on it.
fn write_until_the_crash(log: &mut Log<Disk>, disk: &Disk, model: &mut Model) -> Vec<Stored> {
    let (mut possible, mut waiting) = (vec![model.stored.clone()], Vec::new());
    let mut queued = VecDeque::new();
    loop {
        if model.random.u8(..if waiting.is_empty() { 40 } else { 4 }) == 0 {
            let capacity_bytes = disk.contents().used_bytes() + model.random.usize(..300_000);
            disk.contents().capacity_bytes = model.random.bool().then_some(capacity_bytes);
        }
        // Other threads may prepare a batch some frames before it is written.
        while queued.len() < model.random.usize(1..6) {
            let batch = batch(model.next_batch());
            if model.random.bool() {
                batch.prepare(&log.deduplicator);
            }
            queued.push_back((batch, model.stored.clone()));
        }
        let taken = model.random.usize(1..=queued.len().min(2));
        let (batches, mut states): (Vec<_>, Vec<_>) = queued.drain(..taken).unzip();
        waiting.extend(batches);
        possible.extend(states.pop());
        let outcome = match log.commit(&waiting) {
            Ok(()) => {
                (possible, waiting) = (possible.split_off(possible.len() - 1), Vec::new());
                upkeep(log, model)
            }
            Err(LogError::Full) => log.make_room(),
            Err(error) => Err(error),
        };
        match outcome {
            Ok(()) | Err(LogError::Full) => {}
            Err(LogError::Sync(_) | LogError::Io(_)) => return possible,
            Err(error) => panic!("{error}"),
        }
    }
}

fn survive_crashes(seeds: Range<u64>) {
    for seed in seeds {
        let (disk, mut model) = (Disk::default(), Model::new(seed));
        let mut possible = vec![Stored::default()];
        for life in 0..12 {
            disk.contents().changes_left = None;
            let (mut log, stored) = open(disk.clone(), &mut model)
                .unwrap_or_else(|error| panic!("seed {seed}, life {life}: {error}"));
            assert!(possible.contains(&stored), "seed {seed}, life {life}");
            model.stored = stored;
            let changes_max = [4, 40, 400][model.random.usize(..3)];
            disk.contents().changes_left = Some(model.random.usize(..changes_max));
            possible = write_until_the_crash(&mut log, &disk, &mut model);
            // Otherwise only the process died, and what it left may yet be lost.
            if model.random.u8(..3) > 0 {
                disk.contents().lose_power(&mut model.random);
            }
        }
    }
}

/// Flips a bit, garbles or moves a block, or cuts a file short or removes it. Says whether that could
/// have taken away the log's whole end, which no reader can notice.
fn damage(disk: &Disk, model: &mut Model) -> bool {
    let (disk, random) = (&mut *disk.contents(), &mut model.random);
    let names = disk.names.iter().filter(|(_, file)| disk.files[**file].len() >= BLOCK_BYTES);
    let (name, file) = random.choice(names.collect::<Vec<_>>()).unwrap();
    let (name, bytes) = (name.clone(), &mut disk.files[*file]);
    let blocks = bytes.len() / BLOCK_BYTES;
    let blocks = blocks.min(random.usize(1..=2 * blocks));
    let [block, other] = [(); 2].map(|()| random.usize(..blocks) * BLOCK_BYTES);
    let kind = random.u8(..6);
    match kind {
        0 => bytes[block + random.usize(..64)] ^= 1 << random.u8(..8),
        1 => bytes[block + random.usize(..BLOCK_BYTES)] ^= 1 << random.u8(..8),
        2 => random.fill(&mut bytes[block..][..BLOCK_BYTES]),
        3 => bytes.copy_within(other..other + BLOCK_BYTES, block),
        4 => bytes.truncate(block + random.usize(..BLOCK_BYTES)),
        _ => _ = disk.names.remove(&name),
    }
    kind >= 4
}

/// Gives how many times the damage was reported.
fn notice_damage(seeds: Range<u64>) -> usize {
    let is_noticed = |seed: &u64| {
        let (disk, mut model) = (Disk::default(), Model::new(*seed));
        let (mut log, _) = open(disk.clone(), &mut model).unwrap();
        let mut history = vec![Stored::default()];
        for _ in 0..model.random.usize(1..150) {
            write_batches(&mut log, &mut model, 1);
            history.push(model.stored.clone());
        }
        log.add_end_marker().unwrap();
        let may_roll_back = damage(&disk, &mut model);
        // Freeing a segment must not give what is damaged in it a new checksum.
        if !may_roll_back && model.random.bool() && log.shrink(|| true).is_ok() {
            history.clear();
        }
        match open(disk, &mut model) {
            Err(LogError::Damaged(_)) => return true,
            Err(error) => panic!("seed {seed}: {error}"),
            Ok((_, stored)) if may_roll_back => assert!(history.contains(&stored), "seed {seed}"),
            Ok((_, stored)) => assert!(stored == model.stored, "seed {seed}"),
        }
        false
    };
    seeds.filter(is_noticed).count()
}

#[test]
fn nothing_synced_is_lost_to_crashes_torn_writes_or_a_full_disk() {
    survive_crashes(0..100);
}

#[test]
fn a_torn_frame_in_a_later_segment_does_not_keep_a_start_from_syncing_the_last_whole_one() {
    let (disk, model) = (Disk::default(), &mut Model::new(0));
    let blob =
        |bytes| [Write::PutBlob { key: waypoint_node::BlobKey::Map, data: vec![1; bytes].into() }];
    let (mut log, _) = open(disk.clone(), model).unwrap();
    log.write_and_sync(&blob(1)).unwrap();
    let used_bytes = disk.contents().used_bytes();
    disk.contents().capacity_bytes = Some(used_bytes + BLOCK_BYTES);
    log.write_and_sync(&blob(BUDGET_BYTES)).unwrap_err();

    let (mut log, _) = open(disk.clone(), model).unwrap();
    // It syncs the names and writes, but dies before its sync.
    disk.contents().changes_left = Some(2);
    assert!(matches!(log.write_and_sync(&blob(2)), Err(LogError::Sync(_))));
    disk.contents().changes_left = None;
    let (_, trusted) = open(disk.clone(), model).unwrap();
    disk.contents().lose_power_keeping(0, &mut model.random);
    assert!(open(disk, model).unwrap().1 == trusted);
}

#[test]
fn damage_is_reported_or_harmless() {
    assert!(notice_damage(0..300) > 30);
}

#[test]
#[ignore = "it takes minutes: run `.ci/run long-tests`"]
fn many_more_seeds() {
    std::thread::scope(|scope| {
        scope.spawn(|| survive_crashes(100..5_000));
        scope.spawn(|| survive_crashes(5_000..10_000));
        println!("{} reported as damaged", notice_damage(300..20_000));
    });
}

/// Random damage would fail a checksum before it reached the decoder, so these frames get valid
/// checksums.
#[test]
fn nonsense_with_the_right_checksums_causes_no_panic() {
    for seed in 0..20_000 {
        let mut model = Model { data_bytes_max: 20, ..Model::new(seed) };
        let draft = item::draft_of(&model.next_batch(), Draft::put);
        let (mut bytes, random) = (frame::head(&[&draft]), &mut model.random);
        for _ in 0..random.usize(1..4) {
            let position = random.usize(..bytes.len());
            bytes[position] = [random.u8(..), random.u8(..4), 0xff][random.usize(..3)];
        }
        let [sequence, oldest_needed] =
            [(); 2].map(|()| Sequence([0, 0, 1, u64::MAX][random.usize(..4)]));
        Header { sequence, oldest_needed }.stamp(&mut bytes, 0);
        bytes.extend(draft.parts().concat());
        bytes.resize(bytes.len().next_multiple_of(BLOCK_BYTES), 0);
        assert!(!matches!(frame::find(&bytes, 0), frame::Found::Nothing));

        let (mut disk, name) = (Disk::default(), super::segment::Segment::new(1, 0, 0).name);
        disk.create(&name, 0).unwrap();
        disk.write(&name, 0, &[&bytes]).unwrap();
        let _ = open(disk, &mut model);
    }
}

#[test]
fn a_busy_log_stays_within_bounds_and_an_idle_one_shrinks() {
    let (disk, mut model) = (Disk::default(), Model { data_bytes_max: 2_000, ..Model::new(0) });
    let (mut log, _) = open(disk.clone(), &mut model).unwrap();
    for _ in 0..3_000 {
        log.write_and_sync(&model.next_batch()).unwrap();
        while log.reclaim().unwrap() {}
        assert!(disk.contents().used_bytes() < 3 * BUDGET_BYTES);
    }
    assert!(disk.contents().files.len() < 30, "files are used again");

    let groups = model.stored.groups.keys().map(|&group| Write::DropGroup { group });
    log.write_and_sync(&groups.collect::<Vec<_>>()).unwrap();
    assert!(log.is_mostly_garbage());
    log.shrink(|| true).unwrap();
    assert!(!log.is_mostly_garbage() && disk.contents().used_bytes() < 300_000);
}

#[test]
fn a_log_frees_its_own_garbage_on_a_disk_that_others_have_filled() {
    let (disk, mut model) = (Disk::default(), Model { data_bytes_max: 2_000, ..Model::new(0) });
    let (mut log, _) = open(disk.clone(), &mut model).unwrap();
    assert_eq!(log.measure_room().unwrap(), Room::Plenty);
    (0..500).for_each(|_| log.write_and_sync(&model.next_batch()).unwrap());
    let used_bytes = disk.contents().used_bytes();
    disk.contents().capacity_bytes = Some(used_bytes);
    assert_eq!(log.measure_room().unwrap(), Room::Short);

    let mut batches = std::iter::repeat_with(|| model.next_batch());
    let refused = batches.find(|batch| log.write_and_sync(batch).is_err()).unwrap();
    log.make_room().unwrap();
    log.write_and_sync(&refused).unwrap();
    assert!(open(disk, &mut model).unwrap().1 == model.stored);
}

#[test]
fn real_files_read_back_across_restarts() {
    let directory = tempfile::tempdir().unwrap();
    let mut model = Model::new(0);
    for data_bytes_max in [100, 10_000, 1_000_000, 100, 100] {
        let (mut log, stored) =
            open(Directory::open(directory.path()).unwrap(), &mut model).unwrap();
        assert!(stored == model.stored);
        model.data_bytes_max = data_bytes_max;
        write_batches(&mut log, &mut model, 20);
        assert!(log.files.is_direct, "every write is aligned");
    }
}

#[test]
fn a_long_frame_is_synced_in_pieces_so_that_the_disk_is_seen_to_make_progress() {
    let disk = Disk::default();
    let (mut log, _) = open(disk.clone(), &mut Model::new(0)).unwrap();
    disk.contents().sync_failure = Some(std::io::ErrorKind::StorageFull);
    let (key, data) = (waypoint_node::BlobKey::Map, vec![1; 20 * SLAB_BYTES].into());
    let outcome = log.write_and_sync(&[Write::PutBlob { key, data }]);
    assert!(matches!(outcome, Err(LogError::Sync(_))));
    assert_eq!(disk.contents().used_bytes(), 4 * SLAB_BYTES);
}

#[test]
fn a_write_that_cannot_be_direct_is_done_anyway_and_a_probe_changes_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let mut files = Directory::open(directory.path()).unwrap();
    let bytes: Vec<u8> = (0..20 << 20).map(|index: u32| (index % 251) as u8).collect();
    files.create("file", 0).unwrap();
    files.write("file", 0, &[&bytes[..100], &[], &bytes[100..]]).unwrap();
    files.sync("file").unwrap();
    assert!(files.progress.take());
    files.probe("file").unwrap();
    assert!(std::fs::read(directory.path().join("file")).unwrap() == bytes);
}
