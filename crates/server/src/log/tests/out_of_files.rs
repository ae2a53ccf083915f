//! The limit on open files is the whole process's, so this test runs again in a process of its own.

use std::fs::File;
use std::process::Command;
use std::time::Duration;
use std::{env, iter, thread};

use rustix::process::{Resource, Rlimit, setrlimit};

use super::model::Model;
use super::{Directory, open};

const IS_CHILD: &str = "WAYPOINT_TEST_OUT_OF_FILES";

#[test]
fn the_log_waits_while_the_process_is_out_of_files() {
    if env::var_os(IS_CHILD).is_none() {
        let mut child = Command::new(env::current_exe().unwrap());
        child.args(["--exact", thread::current().name().unwrap()]);
        let output = child.env(IS_CHILD, "1").output().unwrap();
        return assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
    }
    let (folder, mut model) = (tempfile::tempdir().unwrap(), Model::new(0));
    let (mut log, _) = open(Directory::open(folder.path()).unwrap(), &mut model).unwrap();
    setrlimit(Resource::Nofile, Rlimit { current: Some(64), maximum: Some(64) }).unwrap();
    let others: Vec<File> = iter::from_fn(|| File::open("/dev/null").ok()).collect();
    thread::spawn(move || {
        thread::sleep(Duration::from_millis(300));
        drop(others);
    });
    log.write_and_sync(&model.next_batch()).unwrap();
}
