//! Merges of runs that have many blocks, of which they copy those that nothing else reaches into.

use std::collections::BTreeMap;
use std::ops::ControlFlow::Continue;
use std::path::Path;

use fastrand::Rng;
use waypoint_engine::{Batch, Engine, Options, Thrift};

use crate::ledger::{self, SMALL, space};

type Model = BTreeMap<(u32, Vec<u8>), Vec<u8>>;

const OPTIONS: Options = Options { file_bytes: 512 << 10, ..SMALL };

fn key(number: u16) -> Vec<u8> {
    [&[1], &number.to_be_bytes()[..]].concat()
}

/// Group 1's compress, group 2's do so only with zstd, and group 3's do not.
fn value(group: u32, random: &mut Rng) -> Vec<u8> {
    let bytes = if random.u16(..2000) == 0 { 70_000 } else { random.usize(..200) };
    let byte = |random: &mut Rng| [0, random.u8(..16), random.u8(..)][group as usize - 1];
    Vec::from_iter((0..bytes).map(|_| byte(random)))
}

fn assert_has(engine: &Engine, model: &Model, groups: &[u32]) {
    let snapshot = engine.snapshot();
    for &group in groups {
        let mut expected = model.iter().filter(|((it, _), _)| *it == group);
        let mut visit = |key: &[u8], value: &[u8]| {
            assert!(expected.next().is_some_and(|((_, it), its)| it == key && its == value));
            Continue(())
        };
        snapshot.scan(space(group), &[], &[], &mut visit).unwrap();
        assert!(expected.next().is_none());
        for key in (0..8000).step_by(97).map(key) {
            assert!(snapshot.get(space(group), &key).unwrap().as_ref() == model.get(&(group, key)));
        }
    }
}

#[test]
fn few_changes_among_many_keys_last_through_merges_with_any_codec() {
    let (folder, mut random) = (tempfile::tempdir().unwrap(), Rng::with_seed(1));
    let (mut engine, mut model) = (Engine::open(folder.path(), OPTIONS).unwrap(), Model::new());
    let mut groups = vec![1, 2, 3];
    for round in 0..40 {
        let mut batch = Batch::default();
        for &group in &groups {
            if random.u8(..8) == 0 {
                let prefix = [1, random.u8(..32)];
                batch.clear(space(group), &prefix);
                model.retain(|(it, key), _| *it != group || !key.starts_with(&prefix));
            }
            for _ in 0..random.usize(1..4) {
                let count =
                    if round % 10 == 0 { 2500 } else { random.choice([1, 1, 9, 200]).unwrap() };
                let (first, deletes) = (random.u16(..8000 - count), random.u8(..4) == 0);
                for key in (first..first + count).map(key) {
                    let value = (!deletes).then(|| value(group, &mut random));
                    batch.set(space(group), &key, value.as_deref());
                    model.remove(&(group, key.clone()));
                    model.extend(value.map(|value| ((group, key), value)));
                }
            }
        }
        engine.flush(&mut batch).unwrap();
        if round == 35 {
            engine.forget(space(groups.remove(1)));
        }
        engine.set_thrift([Thrift::None, Thrift::Some, Thrift::Much][round % 20 / 7]);
        ledger::compact(&engine).unwrap();
        while round % 3 == 2 && engine.purge().unwrap() {}
        assert_has(&engine, &model, &groups);
    }
    while engine.purge().unwrap() {}
    drop(engine);
    engine = Engine::open(folder.path(), OPTIONS).unwrap();
    engine.snapshot().scrub().unwrap();
    assert_eq!(engine.snapshot().spaces().unwrap(), [space(1), space(3)]);
    assert_has(&engine, &model, &groups);
}

/// A store of rows that zstd makes much smaller than LZ4 does, with a few changes above them.
fn rewritten(path: &Path, thrift: Thrift, read: impl Fn(&Engine)) -> Engine {
    let (engine, mut random) = (Engine::open(path, OPTIONS).unwrap(), Rng::with_seed(1));
    engine.set_thrift(thrift);
    for step in [1, 1000, 1000] {
        let mut batch = Batch::default();
        for number in (0..20_000).step_by(step) {
            let row = format!(r#"{{"quantity": 0, "description": "{:x}"}}"#, random.u128(..));
            batch.set(space(1), &key(number), Some(row.as_bytes()));
        }
        engine.flush(&mut batch).unwrap();
        read(&engine);
        while engine.purge().unwrap() {}
    }
    engine
}

fn trimmed_bytes(engine: &Engine, thrift: Thrift) -> u64 {
    engine.set_thrift(thrift);
    while engine.trim().unwrap() {}
    engine.snapshot().disk_bytes()
}

#[test]
fn a_hot_base_stays_quick_to_read_until_there_is_much_thrift() {
    let [hot, cold] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let hot = rewritten(hot.path(), Thrift::Some, |engine| {
        (0..20_000)
            .step_by(50)
            .for_each(|it| _ = engine.snapshot().get(space(1), &key(it)).unwrap());
    });
    let tight = trimmed_bytes(&rewritten(cold.path(), Thrift::Some, |_| ()), Thrift::Some);
    assert!(trimmed_bytes(&hot, Thrift::Some) > tight + tight / 4);
    assert!(trimmed_bytes(&hot, Thrift::Much) < tight + tight / 50);
}

#[test]
fn trimming_leaves_a_store_as_small_as_if_room_had_always_been_short() {
    let [loose, tight] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let loose = rewritten(loose.path(), Thrift::None, |_| ());
    let tight = rewritten(tight.path(), Thrift::Much, |_| ()).snapshot().disk_bytes();
    assert!(trimmed_bytes(&loose, Thrift::None) > tight + tight / 4);
    assert!(trimmed_bytes(&loose, Thrift::Much) < tight + tight / 50);
}

#[test]
fn the_utmost_thrift_trims_garbage_that_less_leaves() {
    let folder = tempfile::tempdir().unwrap();
    let (engine, mut batch) = (rewritten(folder.path(), Thrift::Much, |_| ()), Batch::default());
    let snapshot = engine.snapshot();
    for key in (0..20_000).step_by(12).map(key) {
        batch.set(space(1), &key, snapshot.get(space(1), &key).unwrap().as_deref());
    }
    engine.flush(&mut batch).unwrap();
    assert!(!engine.trim().unwrap());
    engine.set_thrift(Thrift::Utmost);
    assert!(engine.trim().unwrap());
}

#[test]
fn bases_that_a_reader_holds_are_not_rewritten_to_save_room() {
    let folder = tempfile::tempdir().unwrap();
    let (engine, mut batch) = (rewritten(folder.path(), Thrift::None, |_| ()), Batch::default());
    engine.set_held(Some(&engine.snapshot()));
    (0..20_000).step_by(5).for_each(|it| batch.set(space(1), &key(it), None));
    engine.flush(&mut batch).unwrap();
    engine.set_thrift(Thrift::Utmost);
    assert!(!engine.trim().unwrap() && !engine.purge().unwrap());
    engine.set_held(None);
    assert!(engine.trim().unwrap());
}
