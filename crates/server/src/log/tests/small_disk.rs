//! A disk that is only a few times as large as what the log must keep.

use waypoint_node::{Entry, GroupId};

use super::*;

const MB: usize = 1 << 20;

fn checkpoint(group: u32, index: u64, bytes: usize) -> Write {
    let (group, data) = (GroupId(group), vec![index as u8; bytes].into());
    Write::Checkpoint { group, index, term: 1, data, discards_log: false }
}

fn entry(index: u64) -> Write {
    let mut data = vec![0; MB];
    fastrand::Rng::with_seed(index).fill(&mut data);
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
        log.write_and_sync(&[entry(index)]).unwrap();
        if !log.ask_for_checkpoints().is_empty() {
            log.write_and_sync(&[checkpoint(0, index, 10 * MB)]).unwrap();
        }
        while log.reclaim().unwrap() {}
    }
}

/// The writer gets these all at once, and stops when one has to wait. Returns the disk, and the last entry on it.
fn write_a_burst(writes: impl Iterator<Item = Write>) -> (Disk, u64) {
    let (disk, log) = log_on_a_disk_of(56 * MB);
    let (batches, queue) = std::sync::mpsc::channel();
    writes.for_each(|write| batches.send(batch(vec![write])).unwrap());
    drop(batches);
    crate::log::writer::write_or_halt(log, None, None, queue, Arc::default(), Arc::default());
    let (_, stored) = open(disk.clone(), &mut Model::new(0)).unwrap();
    (disk, stored.groups[&GroupId(0)].entries.last().unwrap().index)
}

#[test]
fn a_burst_of_entries_leaves_the_space_that_their_flush_needs() {
    let (disk, written) = write_a_burst((1..=50).map(entry));
    let free_mb = 56 - disk.contents().used_bytes() / MB;
    assert!(written >= 10 && free_mb as u64 >= written, "{written} MB have left {free_mb}");
}

#[test]
fn a_checkpoint_overtakes_the_entries_that_wait_for_the_space_that_it_frees() {
    let writes = (1..=30).map(entry).chain([checkpoint(0, 16, 100)]);
    assert_eq!(write_a_burst(writes).1, 30);
}
