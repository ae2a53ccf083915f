//! Tests that entries really are deduplicated, which the model cannot see, and which segments they
//! then need.

use bytes::Bytes;
use waypoint_node::{Entry, GroupId, Write};

use super::{BUDGET_BYTES, Disk, Log, LogError, Model, Space, batch, open};

const IMAGE_BYTES: usize = 40_000;

fn random_image(model: &mut Model) -> Vec<u8> {
    let mut image = vec![0; IMAGE_BYTES];
    model.random.fill(&mut image);
    image
}

/// Makes it the group's only entry.
fn entry(model: &mut Model, group: u32, image: &[u8]) -> Write {
    let entry = Entry { index: 1, term: 1, data: Bytes::copy_from_slice(image), programs: vec![] };
    let write = Write::Entries { group: GroupId(group), entries: vec![entry] };
    model.stored.apply(write.clone());
    write
}

/// Writes the group's only entry, and gives the bytes that this took.
fn write(log: &mut Log<Disk>, model: &mut Model, group: u32, image: &[u8]) -> usize {
    log.write_and_sync(&[entry(model, group, image)]).unwrap();
    let mut deduplicated = log.index.deduplicated();
    let written = deduplicated.find(|(key, _)| key.group_of_entry() == Some(GroupId(group)));
    written.map_or(image.len(), |(_, location)| location.value.size_bytes)
}

#[test]
fn an_image_that_has_shifted_and_changed_is_mostly_referenced() {
    let (disk, mut model) = (Disk::default(), Model::new(0));
    let (mut log, _) = open(disk.clone(), &mut model).unwrap();
    let mut image = random_image(&mut model);
    write(&mut log, &mut model, 0, &image);
    image.splice(0..0, [1; 333]);
    image.splice(20_000..20_010, [2; 77]);
    assert!(write(&mut log, &mut model, 1, &image) < IMAGE_BYTES / 8);
    assert!(open(disk, &mut model).unwrap().1 == model.stored);
}

#[test]
fn a_start_reads_each_segment_once_if_they_fit_in_memory_and_finds_the_same_if_not() {
    let (disk, mut model) = (Disk::default(), Model::new(0));
    let (mut log, _) = open(disk.clone(), &mut model).unwrap();
    let images = [(); 5].map(|()| random_image(&mut model));
    for (group, image) in (0..20).zip(images.iter().cycle()) {
        write(&mut log, &mut model, group, image);
    }
    assert!(log.index.deduplicated().count() > 10 && log.segments.len() > 3);
    let [none, some, all] = [0, BUDGET_BYTES / 6, BUDGET_BYTES].map(|memory_bytes| {
        disk.contents().reads = 0;
        let space = Space::with_budget(BUDGET_BYTES).with_memory_for_replay(memory_bytes);
        assert!(Log::open(disk.clone(), space, 0).unwrap().1 == model.stored);
        disk.contents().reads
    });
    assert!(none > some && some > all, "{none}, {some}, {all}");
    assert_eq!(all, log.segments.len());
}

#[test]
fn an_entry_outlives_the_entry_and_the_segment_that_it_quotes() {
    let (disk, mut model) = (Disk::default(), Model::new(0));
    let (mut log, _) = open(disk.clone(), &mut model).unwrap();
    let [image, other] = [(); 2].map(|()| random_image(&mut model));
    write(&mut log, &mut model, 0, &image);
    write(&mut log, &mut model, 0, &other);
    log.begin_segment().unwrap();
    assert!(write(&mut log, &mut model, 1, &image) < IMAGE_BYTES / 8);
    while log.segments[0].number == 1 {
        let other = random_image(&mut model);
        write(&mut log, &mut model, 0, &other);
        log.reclaim().unwrap();
    }
    assert!(open(disk, &mut model).unwrap().1 == model.stored);
}

#[test]
fn referenced_bytes_that_are_altered_are_never_copied_as_sound() {
    let (disk, mut model) = (Disk::default(), Model::new(0));
    let (mut log, _) = open(disk.clone(), &mut model).unwrap();
    let image = random_image(&mut model);
    write(&mut log, &mut model, 0, &image);
    write(&mut log, &mut model, 0, &image);
    disk.contents().files[0][IMAGE_BYTES / 2] ^= 1;
    assert!(matches!(log.shrink(|| true), Err(LogError::Damaged(_))));
}

#[test]
fn every_batch_of_a_frame_can_be_referred_to() {
    let (disk, mut model) = (Disk::default(), Model::new(0));
    let (mut log, _) = open(disk, &mut model).unwrap();
    let images = [(); 2].map(|()| random_image(&mut model));
    log.commit(&[0, 1].map(|at| batch(vec![entry(&mut model, at, &images[at as usize])]))).unwrap();
    assert!(write(&mut log, &mut model, 2, &images[1]) < IMAGE_BYTES / 8);
}

#[test]
fn a_batch_is_written_in_full_if_the_segment_that_it_refers_to_has_been_freed() {
    let (disk, mut model) = (Disk::default(), Model::new(0));
    let (mut log, _) = open(disk.clone(), &mut model).unwrap();
    let image = random_image(&mut model);
    write(&mut log, &mut model, 0, &image);
    let late = batch(vec![entry(&mut model, 1, &image)]);
    assert!(late.prepare(&log.deduplicator).draft.size_bytes() < IMAGE_BYTES / 8);
    log.shrink(|| true).unwrap();
    log.commit(&[late]).unwrap();
    assert!(open(disk, &mut model).unwrap().1 == model.stored);
}
