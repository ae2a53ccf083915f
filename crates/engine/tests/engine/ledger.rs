//! A series of numbered flushes, such that the engine's whole contents follow from the last one's number.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use waypoint_engine::{Batch, Engine, Error, Options, Snapshot, Space};

/// Files are small, so that a few flushes fill several levels.
pub const SMALL: Options =
    Options { cache_bytes: 256 << 10, file_bytes: 16 << 10, owner: 1, blocking: |read| read() };
const GROUPS: u32 = 20;
const NUMBER: &[u8] = b"number";

pub fn space(group: u32) -> Space {
    Space { group, generation: 1 }
}

fn changes(number: u64) -> Vec<(u32, Vec<u8>, Option<Vec<u8>>)> {
    let (mut random, mut changes) = (fastrand::Rng::with_seed(number), Vec::new());
    for group in 0..GROUPS {
        changes.push((group, NUMBER.to_vec(), Some(number.to_le_bytes().to_vec())));
        for _ in 0..20 {
            let value = Vec::from_iter((0..100).map(|_| random.u8(..)));
            let key = format!("row-{}", random.u32(..200)).into_bytes();
            changes.push((group, key, (random.u8(..5) > 0).then_some(value)));
        }
    }
    changes
}

pub fn flush(engine: &Engine, number: u64) -> Result<(), Error> {
    let mut batch = Batch::default();
    for (group, key, value) in changes(number) {
        batch.set(space(group), &key, value.as_deref());
    }
    engine.flush(&mut batch)
}

pub fn compact(engine: &Engine) -> Result<(), Error> {
    while engine.compact()? {}
    Ok(())
}

/// Gives the number of the last flush. Panics unless every key is as that flush left it.
pub fn check(snapshot: &Snapshot) -> Result<u64, Error> {
    let number = snapshot.get(space(0), NUMBER)?;
    let number = number.map_or(0, |it| u64::from_le_bytes(it.try_into().unwrap()));
    let all = (1..=number).flat_map(changes).map(|(group, key, value)| ((group, key), value));
    let (mut expected, mut found) = (BTreeMap::new(), Vec::new());
    expected.extend(all);
    for ((group, key), value) in &expected {
        assert!(snapshot.get(space(*group), key)? == *value, "a key is wrong after flush {number}");
    }
    for group in 0..GROUPS {
        snapshot.scan(space(group), b"", b"", &mut |key, value| {
            found.push(((group, key.to_vec()), Some(value.to_vec())));
            ControlFlow::Continue(())
        })?;
    }
    expected.retain(|_, value| value.is_some());
    assert!(expected.into_iter().eq(found), "a scan is wrong after flush {number}");
    Ok(number)
}
