//! Costs that jump when work moves or waits. These are open bugs, which are among the known issues.

use crate::launches::{launch, outcomes};
use crate::world::{A, B, World, result};

#[test]
#[should_panic = "each call takes a round trip"]
fn a_server_away_from_its_home_is_given_many_calls_at_once() {
    let source = "def main(_):
    travel('b')
    calls = ref([])
    travel('a')
    for it in [spawn(lambda: calls.append(1)) for _ in range(100)]: it.join()
    return len(calls.copy())";
    let mut world = World::new();
    world.set_capacity(A, 1000);
    launch(&mut world, A, "a", source);
    assert_eq!(result(&outcomes(&mut world, A)[0]), 100);
    let commits = world.records.iter().filter(|(at, _)| *at == B).count();
    assert!(commits < 50, "each call takes a round trip");
}

#[test]
#[should_panic = "the cargo is stored again"]
fn a_hop_that_waits_does_not_store_cargo_that_its_place_has_stored_before() {
    let source = "def main(_):
    cargo = bytes(1_000_000)
    sleep(10)
    travel('b')
    return len(cargo)";
    let mut world = World::new();
    launch(&mut world, A, "a", source);
    world.pass(1.0);
    world.flush(A);
    world.unreachable = Some(B);
    world.pass(10.0);
    assert_eq!(world.summary(A).in_doubt, 1);
    let mut bytes = 0;
    world.state(A).flush(&mut |_, value| bytes += value.map_or(0, <[u8]>::len));
    assert!(bytes < 100_000, "the cargo is stored again");
}
