//! A follower that applies many records at a time, and checks each without decoding it.

use bytes::Bytes;
use serde_json::json;
use waypoint_place::{Limits, Place, PlaceId, State};

use crate::world::{A, B, CAPACITY, HOME, World, result};

/// Some hops are refused, some leave a caller behind, and some come after a sleep or with output.
const CROWD: &str = "
def wander(number):
    for turn in range(6):
        travel('ab'[(number + turn) % 2])
        stock.add('visits', 1)
        if (number + turn) % 5 == 0:
            sleep(0.01)
        if (number + turn) % 7 == 0:
            print(turn)
    return 1
def main():
    children = [spawn(wander, number) for number in range(12)]
    return agent(wander, 1).join() + sum(child.join() for child in children)
";

fn records_of(world: &World, at: PlaceId) -> Vec<Bytes> {
    world.records.iter().filter(|it| it.0 == at).map(|it| it.1.clone()).collect()
}

#[test]
fn the_state_is_the_same_however_the_records_are_divided() {
    let mut world = World::new();
    world.set_capacity(B, 3);
    world.launch(Limits::default(), CROWD);
    assert_eq!(result(&world.finish()), json!(13));
    for at in [HOME, A, B] {
        let new = || Place::new(State::new(at, CAPACITY, &["stock".into()]).in_cluster_of(3));
        for records in [records_of(&world, at), world.elided(at)] {
            for length in [2, 3, 5, 11, records.len()] {
                let (mut singly, mut in_runs) = (new(), new());
                for run in records.chunks(length) {
                    run.chunks(1).for_each(|record| singly.follow(record).unwrap());
                    in_runs.follow(run).unwrap();
                    assert!(in_runs.state() == singly.state());
                    assert_eq!(in_runs.size_bytes(), in_runs.begin_flush().size_bytes());
                }
                assert!(in_runs.state().current() == Some(world.state(at)));
            }
        }
    }
}

#[test]
fn a_record_that_is_garbled_or_lacks_its_program_cannot_be_read() {
    let mut world = World::new();
    world.launch(Limits::default(), "def main(): travel('b')");
    let programs = Vec::from_iter(world.state(HOME).programs());
    world.finish();
    let record = world.elided(A).into_iter().find(|it| !Place::can_read(it, &[])).unwrap();
    assert!(Place::can_read(&record, &programs));
    for at in 0..record.len() {
        assert!(!Place::can_read(&record[..at], &programs), "cut at {at}");
        for bit in 0..8 {
            let mut garbled = record.to_vec();
            garbled[at] ^= 1 << bit;
            assert!(!Place::can_read(&garbled, &programs), "bit {bit} of byte {at}");
        }
    }
}
