//! A failed sync must end the process, though a second attempt would seem to succeed. So the writer
//! is run in a process of its own: this test again, told by a variable how the sync is to fail.

use std::io::ErrorKind;
use std::process::Command;
use std::sync::{Arc, mpsc};
use std::{env, thread};

use waypoint_node::WriteNumber;

use super::disk::Disk;
use super::model::Model;
use super::open;
use crate::log::batch::Batch;
use crate::log::writer::write_or_halt;

const FAILURE: &str = "WAYPOINT_TEST_SYNC_FAILURE";

#[test]
fn a_failed_sync_stops_the_node_even_if_it_blames_a_full_disk() {
    if let Ok(failure) = env::var(FAILURE) {
        return write_one_batch(match failure.as_str() {
            "full" => Some(ErrorKind::StorageFull),
            "broken" => Some(ErrorKind::Other),
            _ => None,
        });
    }
    for (failure, status) in [("none", 0), ("broken", 1), ("full", 1)] {
        let mut child = Command::new(env::current_exe().unwrap());
        child.args(["--exact", "--nocapture", thread::current().name().unwrap()]);
        let output = child.env(FAILURE, failure).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(status), "{failure}: {said}");
        assert_eq!(said.contains("a sync failed"), status == 1, "{failure}: {said}");
    }
}

#[test]
fn what_is_written_after_a_failed_sync_and_a_restart_survives_a_reboot() {
    for seed in 0..20 {
        let (disk, mut model) = (Disk::default(), Model::new(seed));
        let (mut log, _) = open(disk.clone(), &mut model).unwrap();
        log.write_and_sync(&model.next_batch()).unwrap();
        disk.contents().sync_failure = Some(ErrorKind::Other);
        log.write_and_sync(&model.next_batch()).unwrap_err();

        let (mut log, stored) = open(disk.clone(), &mut model).unwrap();
        model.stored = stored;
        log.write_and_sync(&model.next_batch()).unwrap();
        disk.contents().lose_power(&mut model.random);
        let (_, stored) = open(disk.clone(), &mut model).unwrap();
        assert!(stored == model.stored, "seed {seed}");
    }
}

fn write_one_batch(failure: Option<ErrorKind>) {
    crate::start_logging(crate::LogFormat::Text, None);
    let (disk, mut model) = (Disk::default(), Model::new(0));
    let (mut log, _) = open(disk.clone(), &mut model).unwrap();
    log.write_and_sync(&model.next_batch()).unwrap();
    disk.contents().sync_failure = failure;
    let (batches, queue) = mpsc::channel();
    batches.send(Arc::new(Batch::new(WriteNumber(1), model.next_batch()))).unwrap();
    drop(batches);
    write_or_halt(log, None, None, queue, Arc::default(), Arc::default());
}
