use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use super::*;
use crate::ids::Name;
use crate::store::base::{Base, MemoryBase, Visitor};
use crate::store::collection::Collection;
use crate::store::keys::Prefix;

const PREFIX: Prefix = [40, 0, 0, 0, 1];

type Texts = Map<(u64, Name), String>;

impl Value for String {
    fn memory_bytes(&self) -> usize {
        self.len()
    }
}

#[derive(Clone, Default)]
struct Store {
    keys: MemoryBase,
    reads: Arc<AtomicUsize>,
}

impl Base for Store {
    fn damaged(&self, _: &str) -> ! {
        panic!("the host is told")
    }

    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.reads.fetch_add(1, Relaxed);
        self.keys.get(key)
    }

    fn scan(&self, prefix: &[u8], from: &[u8], visit: &mut Visitor<'_>) {
        self.keys.scan(prefix, from, &mut |key, value| {
            self.reads.fetch_add(1, Relaxed);
            visit(key, value)
        })
    }
}

impl Store {
    fn flush(&mut self, copy: &Texts) -> Arc<dyn Base> {
        copy.cleared_prefixes(PREFIX).iter().for_each(|prefix| self.keys.clear(prefix));
        copy.flush(PREFIX, &mut |key, value| self.keys.set(key, value));
        Arc::new(self.clone())
    }

    fn flush_and_rebase(&mut self, map: &mut Texts) {
        let base = self.flush(map);
        map.rebase(PREFIX, &map.clone(), &base);
    }

    fn len(&self) -> usize {
        let mut count = 0;
        self.keys.scan(&[], &[], &mut |_, _| {
            count += 1;
            ControlFlow::Continue(())
        });
        count
    }
}

fn key(number: u64) -> (u64, Name) {
    (0, format!("{number:05}").into())
}

fn flushed(count: u64) -> (Texts, Store) {
    let (mut map, mut store) = (Texts::default(), Store::default());
    (0..count).for_each(|number| map.insert_new(key(number), "value".into()));
    store.flush_and_rebase(&mut map);
    (map, store)
}

#[test]
fn it_agrees_with_a_tree_through_flushes_that_overlap_changes_or_fail_and_through_restarts() {
    for seed in 0..20 {
        let mut random = fastrand::Rng::with_seed(seed);
        let (mut map, mut tree, mut store) = (Texts::default(), BTreeMap::new(), Store::default());
        let mut first_group = 0;
        for _ in 0..60 {
            let (copy, copied_tree, first_group_of_copy) = (map.clone(), tree.clone(), first_group);
            for _ in 0..random.usize(..40) {
                let group = first_group + random.u64(..2);
                let key = (group, "a\0é".chars().cycle().take(random.usize(..25)).collect());
                let value = "7".repeat(random.usize(..3));
                match random.u8(..100) {
                    0 => {
                        let count =
                            tree.extract_if(..(first_group + 1, Name::default()), |_, _| true);
                        map.drop_group(first_group, count.count() as u64);
                        first_group += 1;
                        continue;
                    }
                    1..8 => {
                        let first = map.first_key().inspect(|key| _ = map.remove(key));
                        assert_eq!(first, tree.pop_first().map(|(key, _)| key));
                    }
                    8..25 => assert_eq!(map.remove(&key), tree.remove(&key)),
                    25..40 => assert_eq!(map.get(&key), tree.get(&key)),
                    _ => {
                        let old = map.update(&key, |it| std::mem::replace(it, value.clone()));
                        assert_eq!(old, tree.insert(key.clone(), value.clone()));
                        if old.is_none() {
                            map.insert_new(key.clone(), value);
                        }
                    }
                }
                let later = tree.range(key.clone()..(group + 1, Name::default()));
                let later = later.map(|(key, value)| (key.1.clone(), Cow::Borrowed(value)));
                assert!(map.group(group, key.1).eq(later));
            }
            match random.u8(..6) {
                0 => {}
                1 => {
                    (tree, first_group) = (copied_tree, first_group_of_copy);
                    map.detach();
                    map.open(PREFIX, &store.flush(&copy)).unwrap();
                }
                _ => map.rebase(PREFIX, &copy, &store.flush(&copy)),
            }
            assert_eq!(postcard::to_stdvec(&map), postcard::to_stdvec(&tree));
        }
        while map.weight() != Weight::default() {
            store.flush_and_rebase(&mut map);
        }
        assert_eq!(store.len(), tree.len());
    }
}

#[test]
fn a_new_key_that_comes_and_goes_is_neither_read_from_the_base_nor_written_to_it() {
    let (mut map, store) = flushed(100);
    assert_eq!(map.get(&key(100)), None);
    map.insert_new(key(100), "brief".into());
    assert!(map.remove(&key(100)).is_some());
    map.flush(PREFIX, &mut |key, _| panic!("{key:?} is written"));
    assert_eq!((store.reads.load(Relaxed), map.weight()), (0, Weight::default()));
}

#[test]
fn as_a_queue_it_reads_each_key_only_a_few_times() {
    let (mut map, store) = flushed(1000);
    for number in 0..1000 {
        map.insert_new(Default::default(), "urgent".into());
        for expected in [Default::default(), key(number)] {
            assert_eq!(map.first_key().inspect(|key| _ = map.remove(key)), Some(expected));
        }
    }
    assert!(store.reads.load(Relaxed) < 3000);
}

#[test]
fn a_group_is_dropped_without_a_read_and_leaves_the_base_in_one_flush() {
    let (mut map, mut store) = flushed(1600);
    map.drop_group(0, 1600);
    assert_eq!(store.reads.load(Relaxed), 0);
    assert_eq!((map.starting_at(None).count(), store.reads.load(Relaxed)), (0, 1));
    store.flush_and_rebase(&mut map);
    assert_eq!((store.len(), map.weight()), (0, Weight::default()));
}

#[test]
fn a_large_value_makes_a_flush_due_unless_it_is_in_constant_use() {
    let (mut map, mut store) = flushed(0);
    map.insert_new(key(0), "7".repeat(8 << 20));
    for (flushes, unflushed_mib) in [(1, 0), (1, 0), (2, 8), (1, 0)] {
        (0..flushes).for_each(|_| store.flush_and_rebase(&mut map));
        map.update(&key(0), |text| text.push('7'));
        let Weight { memory_bytes, unflushed_bytes } = map.weight();
        assert_eq!((memory_bytes >> 20, unflushed_bytes >> 20), (8, unflushed_mib));
    }
}

/// With so few keys and values, the map that is ahead often returns to what an earlier copy had.
#[test]
fn a_map_that_runs_ahead_of_the_one_that_is_flushed_keeps_its_own_values() {
    let mut random = fastrand::Rng::with_seed(1);
    let (mut behind, mut store) = flushed(0);
    let (mut ahead, mut copy, mut never_flushed) = (behind.clone(), behind.clone(), behind.clone());
    let mut uncommitted = Vec::new();
    let apply = |map: &mut Texts, (number, value): (u64, Option<&str>)| {
        map.remove(&key(number));
        value.inspect(|value| map.insert_new(key(number), value.to_string()));
    };
    for _ in 0..2000 {
        for _ in 0..random.usize(..4) {
            let change = (random.u64(..3), random.choice([None, Some("a"), Some("b")]).unwrap());
            [&mut ahead, &mut never_flushed].into_iter().for_each(|map| apply(map, change));
            uncommitted.push(change);
        }
        let count = random.usize(..=uncommitted.len());
        uncommitted.drain(..count).for_each(|change| apply(&mut behind, change));
        let base = store.flush(&copy);
        [&mut ahead, &mut behind].into_iter().for_each(|map| map.rebase(PREFIX, &copy, &base));
        assert_eq!((ahead.first_key(), &ahead), (never_flushed.first_key(), &never_flushed));
        copy = behind.clone();
    }
}

#[test]
#[should_panic = "the host is told"]
fn a_value_that_cannot_be_decoded_is_reported_as_damage() {
    let (mut map, mut store) = flushed(1);
    store.keys.set(&encode_key(&PREFIX, &key(0)), Some(&[0xff]));
    store.flush_and_rebase(&mut map);
    map.get(&key(0));
}
