//! A disk that is only a few times as large as what the log must keep.

use waypoint_node::{BlobKey, Entry, GroupId};
use waypoint_place::{PlaceId, State, VersionedState};

use super::super::postpone::Postponed;
use super::*;

const MB: usize = 1 << 20;

fn checkpoint(group: u32, index: u64, bytes: usize) -> Write {
    let (group, data) = (GroupId(group), vec![index as u8; bytes].into());
    Write::Checkpoint { group, index, term: 1, data, discards_log: false }
}

fn entry(index: u64, data: Vec<u8>) -> Write {
    let entry = Entry { index, term: 1, data: data.into(), programs: Vec::new() };
    Write::Entries { group: GroupId(0), entries: vec![entry] }
}

fn log_on_a_disk_of(capacity_bytes: usize) -> (Disk, Log<Disk>) {
    let disk = Disk::default();
    disk.contents().capacity_bytes = Some(capacity_bytes);
    let (mut log, _) = open(disk.clone(), &mut Model::new(0)).unwrap();
    log.measure_room().unwrap();
    (disk, log)
}

#[test]
fn the_log_asks_for_a_checkpoint_while_the_disk_still_has_room_for_it() {
    let (_, mut log) = log_on_a_disk_of(56 * MB);
    log.write_and_sync(&[checkpoint(0, 0, 10 * MB)]).unwrap();
    for index in 1..100 {
        let mut data = vec![0; MB];
        fastrand::Rng::with_seed(index).fill(&mut data);
        log.write_and_sync(&[entry(index, data)]).unwrap();
        if !log.ask_for_checkpoints().is_empty() {
            log.write_and_sync(&[checkpoint(0, index, 10 * MB)]).unwrap();
        }
        while log.reclaim().unwrap() {}
    }
}

#[test]
fn a_checkpoint_that_does_not_fit_holds_up_no_other_write_and_keeps_its_code() {
    let (disk, mut log) = log_on_a_disk_of(8 * MB);
    let key = BlobKey::Manifest(Default::default());
    log.write_and_sync(&[Write::PutBlob { key, data: "code".into() }, entry(1, vec![1])]).unwrap();
    let mut postponed = Postponed::default();
    let batches =
        [batch(vec![checkpoint(0, 1, 10 * MB), Write::DropBlob { key }, entry(2, vec![2])])];
    postponed.commit(&mut log, &batches, Log::commit).unwrap();
    postponed.retry(&mut log).unwrap();
    let stored = || open(disk.clone(), &mut Model::new(0)).unwrap().1;
    assert_eq!((stored().groups[&GroupId(0)].entries.len(), stored().blobs.len()), (2, 1));

    disk.contents().capacity_bytes = None;
    while !postponed.is_empty() {
        postponed.retry(&mut log).unwrap();
    }
    assert_eq!((stored().groups[&GroupId(0)].entries.len(), stored().blobs.len()), (1, 0));
}

#[test]
fn a_second_try_after_a_full_disk_still_keeps_the_code_of_a_postponed_checkpoint() {
    let (disk, mut log) = log_on_a_disk_of(8 * MB);
    let key = BlobKey::Manifest(Default::default());
    log.write_and_sync(&[Write::PutBlob { key, data: "code".into() }, entry(1, vec![1])]).unwrap();
    let mut postponed = Postponed::default();
    let batches = [
        batch(vec![checkpoint(0, 1, 1), entry(2, vec![2])]),
        batch(vec![checkpoint(0, 2, 10 * MB), Write::DropBlob { key }]),
    ];
    postponed.commit(&mut log, &batches, |_, _| Err(LogError::Full)).err().unwrap();
    postponed.commit(&mut log, &batches, Log::commit).unwrap();
    postponed.retry(&mut log).unwrap();
    let stored = open(disk, &mut Model::new(0)).unwrap().1;
    assert_eq!((stored.groups[&GroupId(0)].entries.len(), stored.blobs.len()), (1, 1));
}

#[test]
fn a_start_applies_committed_entries_as_it_reads_them() {
    let (group, state) = (GroupId(0), VersionedState::from(State::new(PlaceId(0), 1, &[])));
    let data = state.encode().into();
    let (disk, mut log) = log_on_a_disk_of(1 << 30);
    log.write_and_sync(&[Write::Checkpoint { group, index: 0, term: 0, data, discards_log: true }])
        .unwrap();
    // Each group may keep less if there are many.
    let hard_state = |group| Write::HardState {
        group: GroupId(group),
        term: 1,
        vote: None,
        commit: 90,
        led_term: 0,
    };
    log.write_and_sync(&(0..200).map(hard_state).collect::<Vec<_>>()).unwrap();
    // A record that has no images and no changes, and then padding.
    let record = [&state.encode()[..1], &[0; 100_000]].concat();
    (1..=100).for_each(|index| log.write_and_sync(&[entry(index, record.clone())]).unwrap());

    let stored = open(disk, &mut Model::new(0)).unwrap().1.groups.remove(&group).unwrap();
    assert_eq!((stored.base().index, stored.entries[0].index, stored.entries.len()), (90, 91, 10));
    let condensed = stored.condensed.unwrap();
    assert_eq!((condensed.checkpoint_index, condensed.state), (0, state));
}

#[test]
fn garbage_is_freed_behind_a_checkpoint_that_another_program_has_left_no_room_to_copy() {
    let (disk, mut log) = log_on_a_disk_of(100 * MB);
    for write in [checkpoint(0, 0, 10 * MB), checkpoint(1, 0, 20 * MB), checkpoint(1, 1, 100)] {
        log.write_and_sync(&[write]).unwrap();
    }
    let stored = || open(disk.clone(), &mut Model::new(0)).unwrap().1;
    let (before, used_bytes) = (stored(), disk.contents().used_bytes());
    disk.contents().capacity_bytes = Some(used_bytes + MB);
    for _ in 0..3 {
        log.measure_room().unwrap();
        let _ = log.reclaim();
    }
    assert!(disk.contents().used_bytes() < 12 * MB);
    assert!(stored() == before);
}

#[test]
fn a_log_that_waits_for_a_checkpoint_does_not_keep_the_disk_full_of_old_ones() {
    let (disk, mut log) = log_on_a_disk_of(16 * MB);
    log.write_and_sync(&[entry(1, vec![1])]).unwrap();
    for (group, index) in [(1, 0), (2, 0), (3, 0), (3, 1), (2, 1)] {
        log.write_and_sync(&[checkpoint(group, index, 3 * MB)]).unwrap();
    }
    log.measure_room().unwrap();
    log.relieve().unwrap();
    assert!(disk.contents().used_bytes() < 11 * MB);
}
