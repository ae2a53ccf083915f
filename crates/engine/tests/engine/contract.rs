//! The engine and the base in memory give the answers of a plain map.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use fastrand::Rng;
use waypoint_engine::{Batch, Engine, Options, Space, Thrift};
use waypoint_place::{Base, MemoryBase};

use crate::ledger::{self, SMALL, space};

type Model = BTreeMap<Vec<u8>, Vec<u8>>;

/// Many are prefixes of each other, and many are about as long as a key that is stored whole.
fn key(random: &mut Rng) -> Vec<u8> {
    let mut key = vec![1; random.choice([0, 0, 0, 0, 0, 0, 4094, 4096, 70_000]).unwrap()];
    key.extend((0..random.usize(..5)).map(|_| random.choice([0, 1, 255]).unwrap()));
    key
}

fn assert_agrees(base: &dyn Base, model: &Model, random: &mut Rng) {
    for _ in 0..20 {
        let (from, limit) = (key(random), random.usize(1..60));
        assert!(base.get(&from).as_ref() == model.get(&from));
        let prefix = if random.bool() { key(random) } else { Vec::new() };
        let mut found = Vec::new();
        base.scan(&prefix, &from, &mut |key, value| {
            found.push((key.to_vec(), value.to_vec()));
            if found.len() < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        let expected = model.range(from..).filter(|(key, _)| key.starts_with(&prefix));
        assert!(expected.take(limit).eq(found.iter().map(|(key, value)| (key, value))));
    }
}

#[test]
fn both_bases_agree_with_a_map_and_old_copies_stay_as_they_were() {
    let (folder, mut random) = (tempfile::tempdir().unwrap(), Rng::with_seed(1));
    let (mut memory, mut model) = (MemoryBase::default(), Model::new());
    for _ in 0..4 {
        let engine = Engine::open(folder.path(), SMALL).unwrap();
        let mut copies: Vec<(Arc<dyn Base>, Model)> = Vec::new();
        for _ in 0..10 {
            let mut batch = Batch::default();
            let prefix = key(&mut random);
            let prefix = &prefix[..prefix.len().min(random.usize(1..4))];
            batch.clear(space(1), prefix);
            memory.clear(prefix);
            model.retain(|key, _| !key.starts_with(prefix));
            for _ in 0..random.usize(..150) {
                let (key, value) = (key(&mut random), vec![random.u8(..); random.usize(..40)]);
                let value = (random.u8(..4) > 0).then_some(value);
                batch.set(space(1), &key, value.as_deref());
                for neighbour in [space(0), Space { generation: 2, ..space(1) }] {
                    batch.set(neighbour, &key, Some(b"another's"));
                }
                memory.set(&key, value.as_deref());
                match value {
                    Some(value) => model.insert(key, value),
                    None => model.remove(&key),
                };
            }
            engine.flush(&mut batch).unwrap();
            engine.set_thrift(if random.bool() { Thrift::Much } else { Thrift::None });
            ledger::compact(&engine).unwrap();
            let on_disk = engine.snapshot().base(space(1), |error| panic!("{error}"));
            copies.extend([(on_disk, model.clone()), (Arc::new(memory.clone()), model.clone())]);
        }
        copies.iter().for_each(|(base, model)| assert_agrees(&**base, model, &mut random));
    }
}

#[test]
fn a_snapshot_keeps_only_its_own_files_and_only_while_it_lasts() {
    let folder = tempfile::tempdir().unwrap();
    let file_bytes = || -> u64 {
        let files = folder.path().join("tables").read_dir().unwrap();
        files.map(|file| file.unwrap().metadata().unwrap().len()).sum()
    };
    let (engine, mut old) = (Engine::open(folder.path(), SMALL).unwrap(), None);
    for number in 1..=100 {
        ledger::flush(&engine, number).unwrap();
        ledger::compact(&engine).unwrap();
        old = old.or_else(|| (number == 30).then(|| (engine.snapshot(), file_bytes())));
    }
    let ((old, old_bytes), both_bytes) = (old.unwrap(), file_bytes());
    assert_eq!(ledger::check(&old).unwrap(), 30);
    drop(old);
    assert!(file_bytes() < both_bytes && both_bytes <= file_bytes() + old_bytes);
    assert!(file_bytes() < 2 * old_bytes, "overwritten rows pile up");
}

#[test]
fn purging_gives_back_the_room_of_deleted_and_forgotten_keys() {
    let (folder, mut random) = (tempfile::tempdir().unwrap(), Rng::with_seed(1));
    let engine = Engine::open(folder.path(), SMALL).unwrap();
    let set = |space, key: &[u8], value: Option<&[u8]>| {
        let mut batch = Batch::default();
        batch.set(space, key, value);
        engine.flush(&mut batch).unwrap();
        ledger::compact(&engine).unwrap();
    };
    let (last, large) = (Space { group: u32::MAX, generation: u32::MAX }, &mut [0; 100_000]);
    for number in 0..30 {
        random.fill(large);
        set(last, &[number], Some(large));
        set(space(1), &[number], Some(large));
        set(space(1), &[number, 0], Some(b""));
        set(space(2), &[number], Some(&large[..900]));
    }
    let old = engine.snapshot();
    (0..30).for_each(|number| set(space(1), &[number], None));
    [space(2), last].into_iter().for_each(|space| engine.forget(space));
    while engine.purge().unwrap() {}
    assert_eq!(old.spaces().unwrap(), [space(1), space(2), last]);
    assert_eq!(old.get(last, &[29]).unwrap().as_deref(), Some(&large[..]));
    drop(old);
    let (snapshot, mut count) = (engine.snapshot(), 0);
    assert_eq!(snapshot.spaces().unwrap(), [space(1)]);
    let mut visit = |_: &[u8], value: &[u8]| {
        count += 1 + value.len();
        ControlFlow::Continue(())
    };
    snapshot.scan(space(1), b"", b"", &mut visit).unwrap();
    let files = folder.path().join("tables").read_dir().unwrap();
    assert_eq!(count, 30);
    assert!(files.map(|file| file.unwrap().metadata().unwrap().len()).sum::<u64>() < 100_000);
}

#[test]
fn flushes_stay_whole_while_several_threads_split_their_shards() {
    let folder = tempfile::tempdir().unwrap();
    let engine = Engine::open(folder.path(), SMALL).unwrap();
    std::thread::scope(|scope| {
        let flusher = Arc::new(scope.spawn(|| {
            for number in 1..=60 {
                ledger::flush(&engine, number).unwrap();
                assert!(number % 6 > 0 || ledger::check(&engine.snapshot()).unwrap() == number);
            }
        }));
        for work in [Engine::compact, Engine::compact, Engine::purge] {
            let (engine, flusher) = (&engine, flusher.clone());
            scope.spawn(move || {
                while !flusher.is_finished() {
                    work(engine).unwrap();
                    std::thread::sleep(std::time::Duration::from_micros(100));
                }
            });
        }
    });
    ledger::compact(&engine).unwrap();
    assert!(engine.snapshot().depth() <= 5);
    assert_eq!(ledger::check(&engine.snapshot()).unwrap(), 60);
}

#[test]
fn cleared_ranges_stay_empty_through_the_compactions_that_overlap_them() {
    let (folder, mut random) = (tempfile::tempdir().unwrap(), Rng::with_seed(1));
    let engine = Engine::open(folder.path(), Options { file_bytes: 1 << 20, ..SMALL }).unwrap();
    let mut flush = |model: &mut Model, round: u8| {
        let (mut batch, prefix) = (Batch::default(), [random.u8(..6)]);
        batch.clear(space(1), &prefix);
        model.retain(|key, _| !key.starts_with(&prefix));
        for _ in 0..1000 {
            let bytes = if random.u16(..300) == 0 { random.usize(..100_000) } else { 300 };
            let key = vec![random.u8(..6), random.u8(..8), random.u8(..)];
            batch.set(space(1), &key, Some(&vec![round; bytes]));
            model.insert(key, vec![round; bytes]);
        }
        engine.flush(&mut batch).unwrap();
        let (base, mut expected) =
            (engine.snapshot().base(space(1), |it| panic!("{it}")), model.iter());
        base.scan(&[], &[], &mut |key, value| {
            assert!(expected.next().is_some_and(|it| it.0 == key && it.1 == value));
            ControlFlow::Continue(())
        });
        assert!(expected.next().is_none());
        for key in (0..=255).map(|last| vec![prefix[0], 0, last]) {
            assert!(base.get(&key).as_ref() == model.get(&key));
        }
    };
    std::thread::scope(|scope| {
        let mut model = Model::new();
        let flusher = scope.spawn(move || (0..60).for_each(|round| flush(&mut model, round)));
        while !flusher.is_finished() {
            if !engine.compact().unwrap() && !engine.purge().unwrap() {
                std::thread::sleep(std::time::Duration::from_millis(3));
            }
        }
    });
    let mut batch = Batch::default();
    batch.clear(space(1), &[]);
    let written_bytes = engine.written_bytes();
    engine.flush(&mut batch).unwrap();
    ledger::compact(&engine).unwrap();
    assert_eq!((engine.snapshot().disk_bytes(), engine.written_bytes()), (0, written_bytes));
}

#[test]
fn files_that_have_partly_left_the_page_cache_read_the_same() {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let engine = Engine::open(folder.path(), Options { cache_bytes: 0, ..SMALL }).unwrap();
    for number in 1..=12 {
        ledger::flush(&engine, number).unwrap();
        for file in folder.path().join("tables").read_dir().unwrap() {
            let file = std::fs::File::open(file.unwrap().path()).unwrap();
            let kept_bytes = [0, 4 << 10, 8 << 10][number as usize % 3];
            rustix::fs::fadvise(file, kept_bytes, None, rustix::fs::Advice::DontNeed).unwrap();
        }
        assert_eq!(ledger::check(&engine.snapshot()).unwrap(), number);
    }
}

#[test]
fn trimming_bounds_the_garbage_and_leaves_a_cleaner_store_alone() {
    const ROWS: u16 = 2000;
    let (folder, mut random) = (tempfile::tempdir().unwrap(), Rng::with_seed(1));
    let engine = Engine::open(folder.path(), SMALL).unwrap();
    let mut overwrite_every = |step| {
        let (mut batch, mut value) = (Batch::default(), [0; 200]);
        for row in (0..ROWS).step_by(step) {
            random.fill(&mut value);
            batch.set(space(1), &row.to_be_bytes(), Some(&value));
        }
        engine.flush(&mut batch).unwrap();
    };
    overwrite_every(1);
    while engine.purge().unwrap() {}
    let clean_bytes = engine.snapshot().disk_bytes();
    overwrite_every(10);
    assert!(!engine.trim().unwrap());
    for _ in 0..10 {
        overwrite_every(10);
        let written_bytes = engine.written_bytes();
        while engine.trim().unwrap() {}
        assert!(engine.written_bytes() - written_bytes < clean_bytes / 2);
        ledger::compact(&engine).unwrap();
        // An eighth, and as much again in files that shards share, which stay until half is unused.
        assert!(engine.snapshot().disk_bytes() < clean_bytes + clean_bytes / 4);
    }
}
