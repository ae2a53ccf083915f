//! What the engine does for its readers: it caches their ranges, and merges the runs that they read.

use std::collections::BTreeMap;
use std::ops::ControlFlow::{Break, Continue};

use fastrand::Rng;
use waypoint_engine::{Batch, Engine, Options, Snapshot};

use crate::ledger::{self, SMALL, space};

type Model = BTreeMap<Vec<u8>, Vec<u8>>;

const RANGES: u8 = 12;
/// Not the engine's own constant, so that raising that fails a test.
const RUNS_MAX: usize = 24;

fn assert_scan_agrees(snapshot: &Snapshot, model: &Model, prefix: &[u8], limit: usize) {
    let mut found = Vec::new();
    // Most scans of a prefix leave out as much as the one before, and so can use what that has cached.
    let omitted = usize::from(!limit.is_multiple_of(16));
    let mut visit = |key: &[u8], value: &[u8]| {
        found.push(([&prefix[..omitted], key].concat(), value.to_vec()));
        if found.len() < limit { Continue(()) } else { Break(()) }
    };
    match omitted {
        0 => snapshot.scan(space(1), prefix, &[], &mut visit).unwrap(),
        _ => snapshot
            .scan_stretches(space(1), prefix, &[], omitted, &mut |it| it.try_for_each(&mut visit))
            .unwrap(),
    }
    let expected = model.range(prefix.to_vec()..).take_while(|(key, _)| key.starts_with(prefix));
    assert!(expected.take(limit).eq(found.iter().map(|(key, value)| (key, value))));
}

#[test]
fn a_cached_range_follows_every_change_and_old_snapshots_see_none() {
    let (folder, mut random) = (tempfile::tempdir().unwrap(), Rng::with_seed(1));
    let options = Options { cache_bytes: 8 << 20, file_bytes: 2 << 10, ..SMALL };
    let engine = Engine::open(folder.path(), options).unwrap();
    let (mut model, mut copies) = (Model::new(), Vec::new());
    for round in 0..=u8::MAX {
        let (mut batch, first) = (Batch::default(), random.u8(..RANGES));
        match random.u8(..10) {
            0 => {
                let prefix = &[1, first][..random.usize(1..=2)];
                batch.clear(space(1), prefix);
                model.retain(|key, _| !key.starts_with(prefix));
            }
            // This empties whole shards.
            1 => {
                model.split_off(&[1, first][..]).keys().for_each(|it| batch.set(space(1), it, None))
            }
            _ => {}
        }
        for _ in 0..random.choice([0, 2, 2, 2, 10, 10, 200]).unwrap() {
            let key = vec![1, random.u8(..RANGES), random.u8(..3), random.u8(..6)];
            let value = (random.u8(..4) > 0).then(|| vec![round; random.usize(..60)]);
            batch.set(space(1), &key, value.as_deref());
            model.remove(&key);
            model.extend(value.map(|value| (key, value)));
        }
        engine.flush(&mut batch).unwrap();
        match random.u8(..5) {
            0 => while engine.purge().unwrap() {},
            _ => ledger::compact(&engine).unwrap(),
        }
        copies.push((engine.snapshot(), model.clone()));
        for _ in 0..random.choice([0, 0, 5, 60]).unwrap() {
            let age = if random.u8(..5) == 0 { random.usize(..copies.len().min(8)) } else { 0 };
            let (snapshot, model) = &copies[copies.len() - 1 - age];
            let prefix = &[1, random.u8(..RANGES), random.u8(..3)][..random.usize(2..=3)];
            assert_scan_agrees(snapshot, model, prefix, random.usize(1..60));
            let key = [1, random.u8(..RANGES), random.u8(..3), random.u8(..6)];
            assert_eq!(snapshot.get(space(1), &key).unwrap().as_ref(), model.get(&key[..]));
        }
    }
}

#[test]
fn a_cached_range_needs_no_file_whatever_has_been_flushed_and_merged_since() {
    let folder = tempfile::tempdir().unwrap();
    let options = Options { cache_bytes: 8 << 20, file_bytes: 2 << 10, ..SMALL };
    let (engine, mut model) = (Engine::open(folder.path(), options).unwrap(), Model::new());
    for round in 0..5 {
        let mut batch = Batch::default();
        for key in (round..200).step_by(1 + 7 * usize::from(round)).map(|it| vec![1, 1, it]) {
            batch.set(space(1), &key, Some(&[round; 50]));
            model.insert(key, vec![round; 50]);
        }
        engine.flush(&mut batch).unwrap();
        while engine.purge().unwrap() {}
        if round == 0 {
            assert!(engine.snapshot().shard_count() > 3);
            assert_scan_agrees(&engine.snapshot(), &model, &[1, 1], 999);
        }
    }
    for file in folder.path().join("tables").read_dir().unwrap() {
        std::fs::write(file.unwrap().path(), b"").unwrap();
    }
    assert_scan_agrees(&engine.snapshot(), &model, &[1, 1], 999);
    assert_eq!(engine.snapshot().get(space(1), &[1, 1, 4]).unwrap().unwrap(), [4; 50]);
}

/// Every flush sets the first key, and one of every range, to its number.
#[test]
fn readers_that_race_with_flushes_in_a_small_cache_see_exactly_their_snapshots() {
    const ROWS: u8 = 20;
    let folder = tempfile::tempdir().unwrap();
    let engine = Engine::open(folder.path(), Options { cache_bytes: 48 << 10, ..SMALL }).unwrap();
    let entries = |number: u8| {
        let of = move |range| (vec![1, range, number % ROWS], vec![number; 200]);
        (0..RANGES).map(of).chain([(vec![0], vec![number])])
    };
    let flush = |number| {
        let mut batch = Batch::default();
        entries(number).for_each(|(key, value)| batch.set(space(1), &key, Some(&value)));
        engine.flush(&mut batch).unwrap();
        ledger::compact(&engine).unwrap();
    };
    flush(0);
    std::thread::scope(|scope| {
        let flusher = std::sync::Arc::new(scope.spawn(|| (1..=150).for_each(flush)));
        for (mut random, flusher) in (0..3).map(|seed| (Rng::with_seed(seed), flusher.clone())) {
            let engine = &engine;
            scope.spawn(move || {
                while !flusher.is_finished() {
                    let snapshot = engine.snapshot();
                    let last = snapshot.get(space(1), &[0]).unwrap().unwrap()[0];
                    let model =
                        Model::from_iter((last.saturating_sub(ROWS)..=last).flat_map(entries));
                    for _ in 0..random.usize(..40) {
                        assert_scan_agrees(&snapshot, &model, &[1, random.u8(..RANGES)], 999);
                    }
                }
            });
        }
    });
}

#[test]
fn a_range_is_whole_as_it_outgrows_the_cache_and_as_long_keys_come_and_go() {
    let (folder, mut random) = (tempfile::tempdir().unwrap(), Rng::with_seed(1));
    let engine = Engine::open(folder.path(), Options::default()).unwrap();
    let mut model = Model::new();
    for round in 0..120 {
        let (mut batch, range) = (Batch::default(), round / 20);
        for _ in 0..random.usize(..30) {
            let tail_bytes = if random.u8(..60) == 0 { random.usize(4091..4097) } else { 0 };
            let key = [vec![1, range, random.u8(..)], vec![7; tail_bytes]].concat();
            let value = vec![round; random.usize(..1 + 400 * usize::from(range))];
            batch.set(space(1), &key, Some(&value));
            model.insert(key, value);
        }
        let long = model.keys().find(|key| key.len() > 3).cloned().filter(|_| random.bool());
        if let Some(key) = long {
            batch.set(space(1), &key, None);
            model.remove(&key);
        }
        engine.flush(&mut batch).unwrap();
        ledger::compact(&engine).unwrap();
        for limit in [random.usize(1..400), 999, 999] {
            assert_scan_agrees(&engine.snapshot(), &model, &[1, range], limit);
        }
    }
}

/// Flushes so many keys of one kind, with random values.
fn flush(engine: &Engine, group: u32, kind: u8, numbers: impl Iterator<Item = u32>) {
    let (mut batch, mut value) = (Batch::default(), [0; 100]);
    for number in numbers {
        Rng::with_seed(number.into()).fill(&mut value);
        batch.set(space(group), &[&[kind], &number.to_be_bytes()[..]].concat(), Some(&value));
    }
    engine.flush(&mut batch).unwrap();
    ledger::compact(engine).unwrap();
}

#[test]
fn runs_pile_up_within_a_bound_until_somebody_reads_them() {
    let folder = tempfile::tempdir().unwrap();
    let engine = Engine::open(folder.path(), Options::default()).unwrap();
    // Each is so much smaller than the last that no merge grows much.
    for size in (0..RUNS_MAX as i32 + 5).rev() {
        flush(&engine, 1, 1, 0..1.3f64.powi(size) as u32);
        assert!(engine.snapshot().depth() <= RUNS_MAX);
        assert!(size != 5 || engine.snapshot().depth() == RUNS_MAX);
    }
    (0..3).for_each(|_| flush(&engine, 1, 1, 0..10));
    assert!(engine.snapshot().depth() > 3);
    (0..100_000).for_each(|_| _ = engine.snapshot().get(space(1), &[1, 0, 0, 0, 0, 0]).unwrap());
    ledger::compact(&engine).unwrap();
    assert_eq!(engine.snapshot().depth(), 1);
}

#[test]
fn the_first_reads_after_a_load_need_few_files_and_soon_fewer() {
    let folder = tempfile::tempdir().unwrap();
    let engine = Engine::open(folder.path(), Options { file_bytes: 1 << 20, ..SMALL }).unwrap();
    let (flushes, rows) = (100, 100_000u32);
    let mut deepest = 0;
    for first in 0..flushes {
        flush(&engine, 1, 1, (first..rows).step_by(flushes as usize));
        deepest = deepest.max(engine.snapshot().depth());
    }
    let mut random = Rng::with_seed(1);
    for _ in 0..rows {
        let key = [&[1], &random.u32(..rows).to_be_bytes()[..]].concat();
        assert!(engine.snapshot().get(space(1), &key).unwrap().is_some());
    }
    ledger::compact(&engine).unwrap();
    let depth = engine.snapshot().depth();
    assert!(deepest <= 12 && depth <= 5, "the depth was {deepest}, and is {depth}");
}

#[test]
fn busy_keys_cause_no_rewrite_of_another_kind_or_of_a_large_neighbour() {
    let folder = tempfile::tempdir().unwrap();
    let engine = Engine::open(folder.path(), Options { file_bytes: 4 << 20, ..SMALL }).unwrap();
    [(1, 1), (2, 2), (2, 0)].into_iter().for_each(|it| flush(&engine, it.0, it.1, 0..10_000));
    flush(&engine, 2, 1, 0..100);
    while engine.purge().unwrap() {}
    let written_bytes = engine.written_bytes();
    for _ in 0..20 {
        flush(&engine, 2, 1, 0..100);
        while engine.purge().unwrap() {}
    }
    assert!(engine.written_bytes() - written_bytes < 500_000);
}

#[test]
fn a_forgotten_space_that_has_its_own_shard_goes_without_a_purge() {
    let folder = tempfile::tempdir().unwrap();
    let engine = Engine::open(folder.path(), Options { file_bytes: 1 << 20, ..SMALL }).unwrap();
    (1..=3).for_each(|group| flush(&engine, group, 1, 0..2000));
    while engine.purge().unwrap() {}
    engine.forget(space(2));
    ledger::compact(&engine).unwrap();
    assert_eq!(engine.snapshot().spaces().unwrap(), [space(1), space(3)]);
}
