//! What a node relies on in a store. The simulator's store in memory must keep the same contract.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use waypoint_node::MemoryStore;

use super::*;
use crate::data_directory::Copies;

type Keys = BTreeMap<Vec<u8>, Vec<u8>>;

pub fn space(group: u32, generation: u32) -> Space {
    Space { group: GroupId(group), generation: Generation(generation) }
}

pub fn open(root: &tempfile::TempDir) -> DiskStore {
    DiskStore::open(&root.path().join("store"), 0, &Settings::default(), Copies::OnlyHere.into())
        .unwrap()
}

fn assert_has(base: &dyn Base, expected: &Keys) {
    let mut found = Keys::new();
    base.scan(&[], &[], &mut |key, value| {
        assert_eq!(base.get(key).as_deref(), Some(value));
        found.insert(key.to_vec(), value.to_vec());
        ControlFlow::Continue(())
    });
    assert_eq!(&found, expected);
}

fn keeps_the_contract(store: &mut dyn Store, upkeep: impl Fn()) {
    let (mut random, mut model) = (fastrand::Rng::with_seed(1), BTreeMap::<Space, Keys>::new());
    let mut in_use = [space(0, 1), space(1, 1), space(u32::MAX, 1)];
    let mut bases = Vec::new();
    for round in 0..60u8 {
        let changed = &in_use[random.usize(..3)..];
        let cleared = [(changed[0], vec![random.u8(..30); (round % 7).min(1).into()])];
        model.entry(changed[0]).or_default().retain(|key, _| !key.starts_with(&cleared[0].1));
        let mut give = |set: &mut SpaceSetter<'_>| {
            for _ in 0..20 {
                let (space, key) = (*random.choice(changed).unwrap(), vec![random.u8(..30)]);
                let value = (random.u8(..4) > 0).then(|| vec![round; random.usize(..3)]);
                set(space, &key, value.as_deref());
                let keys = model.entry(space).or_default();
                keys.remove(&key);
                keys.extend(value.map(|value| (key, value)));
            }
        };
        store.write(&cleared, &mut give).unwrap();
        let chosen = &mut in_use[random.usize(..3)];
        bases.push((store.base(*chosen), model.get(chosen).cloned().unwrap_or_default()));
        if round % 10 == 0 {
            store.forget(*chosen);
            model.remove(chosen);
            chosen.generation.0 += 1;
        }
        upkeep();
        bases.iter().for_each(|(base, keys)| assert_has(&**base, keys));
        let spaces = store.spaces();
        assert!(model.iter().all(|(space, keys)| keys.is_empty() || spaces.contains(space)));
    }
}

#[test]
fn the_store_in_memory_keeps_the_contract() {
    keeps_the_contract(&mut MemoryStore::default(), || ());
}

#[test]
fn the_store_on_disk_keeps_the_contract() {
    let root = tempfile::tempdir().unwrap();
    let store = open(&root);
    keeps_the_contract(&mut store.clone(), || while store.compact().unwrap() {});
}

#[test]
fn the_base_of_an_idle_place_holds_no_old_files() {
    let root = tempfile::tempdir().unwrap();
    let (mut store, idle, busy) = (open(&root), space(1, 1), space(2, 1));
    store
        .write(&[], &mut |set| [idle, busy].into_iter().for_each(|it| set(it, b"k", Some(b"0"))))
        .unwrap();
    let (of_idle, of_busy) = (store.base(idle), store.base(busy));
    store.write(&[], &mut |set| set(busy, b"k", None)).unwrap();
    assert!(store.bases.refresh());
    drop(of_busy);
    assert!(!store.bases.refresh());
    assert_eq!(of_idle.get(b"k").unwrap(), b"0");
}
