//! A disk that is only a few times as large as what the log must keep.

use waypoint_node::{Entry, GroupId};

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
