//! Kills, power cuts and full disks. The last two mount file systems, and so need root.

use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use waypoint_engine::{Engine, Error};

use crate::ledger::{self, SMALL};

const PATH_VARIABLE: &str = "WAYPOINT_TEST_ENGINE";
const ROUNDS: usize = 25;

fn run(folder: &Path, line: &str) {
    let words = Vec::from_iter(line.split(' '));
    let status = Command::new(words[0]).args(&words[1..]).current_dir(folder).status().unwrap();
    assert!(status.success(), "{line}");
}

/// Runs the current test again in a namespace whose mounts end with it, and there calls `test`.
fn with_own_mounts(test: impl FnOnce(&Path)) {
    if let Some(folder) = std::env::var_os(PATH_VARIABLE) {
        return test(folder.as_ref());
    }
    let folder = tempfile::tempdir().unwrap();
    if folder.path().metadata().unwrap().uid() != 0 {
        return eprintln!("SKIPPED: this test needs root");
    }
    let mut again = Command::new("unshare");
    again.arg("--mount").arg(std::env::current_exe().unwrap());
    again.args(["--exact", std::thread::current().name().unwrap()]);
    assert!(again.env(PATH_VARIABLE, folder.path()).status().unwrap().success());
}

#[test]
#[ignore = "it is the process that the other tests kill"]
fn writer() {
    let Some(path) = std::env::var_os(PATH_VARIABLE) else { return };
    let engine = std::sync::Arc::new(Engine::open(path.as_ref(), SMALL).unwrap());
    let (compacted, first) = (engine.clone(), ledger::check(&engine.snapshot()).unwrap() + 1);
    std::thread::spawn(move || {
        loop {
            ledger::compact(&compacted).unwrap();
            std::thread::sleep(Duration::from_millis(1));
        }
    });
    for number in first..first + 1000 {
        ledger::flush(&engine, number).unwrap();
        println!("\nflushed {number}");
    }
}

/// Returns the number of the last flush that was confirmed.
fn write_and_die(path: &Path) -> u64 {
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(["--exact", "disks::writer", "--ignored", "--nocapture"]);
    let mut writer = command.env(PATH_VARIABLE, path).stdout(Stdio::piped()).spawn().unwrap();
    let lines = BufReader::new(writer.stdout.take().unwrap()).lines().map(Result::unwrap);
    let mut confirmed = lines.filter_map(|it| it.strip_prefix("flushed ")?.parse().ok());
    let early = confirmed.nth(fastrand::usize(..4)).unwrap();
    std::thread::sleep(Duration::from_micros(fastrand::u64(..10_000)));
    writer.kill().unwrap();
    writer.wait().unwrap();
    confirmed.last().unwrap_or(early)
}

fn assert_has(path: &Path, confirmed: u64) {
    let snapshot = Engine::open(path, SMALL).unwrap().snapshot();
    let found = ledger::check(&snapshot).unwrap();
    assert!(found == confirmed || found == confirmed + 1, "{found}, after {confirmed}");
    snapshot.scrub().unwrap();
}

#[test]
fn a_kill_loses_no_confirmed_flush_and_leaves_none_in_part() {
    let folder = tempfile::tempdir().unwrap();
    for _ in 0..ROUNDS {
        assert_has(folder.path(), write_and_die(folder.path()));
    }
}

#[test]
fn nor_does_a_power_cut() {
    with_own_mounts(|folder| {
        let mount = || run(folder, "mount -o loop,commit=600,noauto_da_alloc image disk");
        let written_at = || folder.join("image").metadata().unwrap().modified().unwrap();
        run(folder, "mkfs.ext4 -q -E lazy_itable_init=0 image 32M");
        run(folder, "mkdir disk");
        mount();
        for _ in 0..ROUNDS {
            let confirmed = write_and_die(&folder.join("disk/store"));
            // The image has only what the kernel has written to the device, and unmounting writes the rest.
            let mut copied = None;
            while copied != Some(written_at()) {
                copied = Some(written_at());
                run(folder, "cp image cut");
            }
            run(folder, "umount disk");
            run(folder, "mv cut image");
            mount();
            assert_has(&folder.join("disk/store"), confirmed);
        }
    });
}

#[test]
fn a_full_disk_changes_nothing_and_work_goes_on_once_there_is_room() {
    with_own_mounts(|folder| {
        run(folder, "mkdir disk");
        run(folder, "mount -t tmpfs -o size=8M tmpfs disk");
        let (path, ballast) = (folder.join("disk/store"), folder.join("disk/ballast"));
        let files = || path.join("tables").read_dir().unwrap().count();
        let engine = Engine::open(&path, SMALL).unwrap();
        let (mut refused_flushes, mut refused_compactions) = (0, 0);
        for number in 1..=120 {
            fs::write(&ballast, vec![0; 8 << 20]).unwrap_err();
            let file = fs::File::options().write(true).open(&ballast).unwrap();
            file.set_len(file.metadata().unwrap().len() - number % 23 * 4096).unwrap();
            let before = files();
            let is_refused = is_disk_full(ledger::flush(&engine, number));
            assert!(!is_refused || files() <= before, "an unfinished file is left");
            refused_flushes += u32::from(is_refused);
            // These reads also make a compaction due.
            assert_eq!(ledger::check(&engine.snapshot()).unwrap(), number - u64::from(is_refused));
            refused_compactions += u32::from(is_disk_full(ledger::compact(&engine)));
            assert_eq!(ledger::check(&engine.snapshot()).unwrap(), number - u64::from(is_refused));
            file.set_len(0).unwrap();
            ledger::compact(&engine).unwrap();
            if is_refused {
                ledger::flush(&engine, number).unwrap();
            }
        }
        assert!(refused_flushes > 10 && refused_compactions > 10);
        drop(engine);
        assert_has(&path, 120);
    });
}

fn is_disk_full(result: Result<(), Error>) -> bool {
    assert!(matches!(result, Ok(()) | Err(Error::DiskFull)), "{result:?}");
    result.is_err()
}
