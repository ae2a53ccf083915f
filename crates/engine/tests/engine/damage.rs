//! Damage gives an error or the right answer, and never an older or other one.

use std::fs;
use std::path::{Path, PathBuf};

use waypoint_engine::{Engine, Error, Options};

use crate::ledger::{self, SMALL};

const FLUSHES: u64 = 5;

fn filled() -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    let engine = Engine::open(folder.path(), SMALL).unwrap();
    for number in 1..=FLUSHES {
        ledger::flush(&engine, number).unwrap();
        ledger::compact(&engine).unwrap();
    }
    drop(engine);
    folder
}

fn files(folder: &Path) -> Vec<PathBuf> {
    let entries = folder.read_dir().unwrap().chain(folder.join("tables").read_dir().unwrap());
    let mut files = Vec::from_iter(entries.map(|it| it.unwrap().path()).filter(|it| it.is_file()));
    files.sort();
    files
}

fn is_noticed(folder: &Path) -> bool {
    let before = files(folder);
    let read = Engine::open(folder, SMALL).and_then(|engine| {
        assert_eq!(ledger::check(&engine.snapshot())?, FLUSHES);
        engine.snapshot().scrub()
    });
    assert_eq!(files(folder), before, "a file was deleted or added");
    assert!(matches!(read, Ok(()) | Err(Error::Damaged(_))), "{read:?}");
    read.is_err()
}

#[test]
fn every_flipped_bit_is_noticed() {
    let (folder, mut random) = (filled(), fastrand::Rng::with_seed(1));
    for file in files(folder.path()) {
        let sound = fs::read(&file).unwrap();
        // A sorted file ends with what describes it.
        let length = sound.len();
        let anywhere = Vec::from_iter((0..20).map(|_| random.usize(..length)));
        for at in (length.saturating_sub(200)..length).chain(anywhere) {
            let mut damaged = sound.clone();
            damaged[at] ^= 1 << random.u8(..8);
            fs::write(&file, damaged).unwrap();
            assert!(is_noticed(folder.path()), "byte {at} of {}", file.display());
        }
        fs::write(&file, sound).unwrap();
    }
    assert!(!is_noticed(folder.path()));
}

#[test]
fn a_file_that_is_missing_or_cut_short_is_noticed() {
    let folder = filled();
    for file in files(folder.path()) {
        let sound = fs::read(&file).unwrap();
        fs::remove_file(&file).unwrap();
        assert!(is_noticed(folder.path()), "{}", file.display());
        for length in [0, sound.len() / 2, sound.len()] {
            fs::write(&file, &sound[..length]).unwrap();
            assert_eq!(is_noticed(folder.path()), length < sound.len(), "{}", file.display());
        }
    }
}

#[test]
fn a_store_of_another_owner_is_refused_and_left_as_it_was() {
    let folder = filled();
    let opened = Engine::open(folder.path(), Options { owner: SMALL.owner + 1, ..SMALL });
    assert!(matches!(opened, Err(Error::Damaged(reason)) if reason.contains("another node")));
    assert!(!is_noticed(folder.path()));
}

#[test]
fn a_store_of_another_layout_is_refused_but_not_called_damaged() {
    let (folder, body) = (filled(), b"another layout");
    let (before, sum) = (files(folder.path()), twox_hash::XxHash3_128::oneshot(body));
    fs::write(folder.path().join("current"), [&body[..], &sum.to_le_bytes()].concat()).unwrap();
    assert!(matches!(Engine::open(folder.path(), SMALL), Err(Error::Io(_))));
    assert_eq!(files(folder.path()), before);
}

#[test]
fn scrubbing_returns_to_an_old_file_although_new_ones_keep_coming() {
    let (folder, mut round) = (tempfile::tempdir().unwrap(), 0..0);
    let engine = Engine::open(folder.path(), SMALL).unwrap();
    let mut flush_and_scrub = |number| {
        ledger::flush(&engine, number).unwrap();
        engine.snapshot().scrub_next(&mut round).map(drop)
    };
    flush_and_scrub(1).unwrap();
    fs::write(folder.path().join("tables/0"), "").unwrap();
    assert!(matches!((2..20).try_for_each(flush_and_scrub), Err(Error::Damaged(_))));
}
