//! Many places whose agents fill the same small disks.

use serde_json::json;
use waypoint_place::{Headroom, Limits, PlaceId, Reply, Room};

use crate::credits::results_at_a;
use crate::room::{launch_as, little_disk};
use crate::world::{A, B, World, result};

const CARRIER: &str = "
def main():
    cargo = bytes(1_000_000)
    sleep(5)
    travel('b')
    return len(cargo)
";

/// The carrier sets out once other places have taken `OTHERS_MB` of the 16.
fn carry_beside<const OTHERS_MB: u64>(shares_nodes: bool) -> World {
    let mut world = World::new();
    (world.room, world.shares_nodes) = (little_disk, shares_nodes);
    world.launch(Limits::default(), CARRIER);
    world.pass(2.0);
    world.room = |at, bytes| little_disk(at, bytes + (OTHERS_MB << 20));
    world.pass(20.0);
    world
}

#[test]
fn an_agent_moves_between_places_of_the_same_disks_however_overdrawn_they_are() {
    assert_eq!(result(&carry_beside::<24>(true).finish()), json!(1_000_000));
}

#[test]
fn a_place_without_agents_takes_one_although_those_of_other_places_fill_its_disks() {
    assert_eq!(result(&carry_beside::<16>(false).finish()), json!(1_000_000));
}

#[test]
fn disks_that_are_far_overdrawn_take_no_agent_from_other_nodes() {
    let mut world = carry_beside::<24>(false);
    assert_eq!([A, B].map(|at| world.summary(at).agents), [1, 0]);
    world.room = little_disk;
    assert_eq!(result(&world.finish()), json!(1_000_000));
}

/// One of 100 places, on a node that never hears of what the others take.
fn one_of_many<const HOLDS_GROWTH: bool>(at: PlaceId, bytes: u64) -> Room {
    Room { places: 100, holds_growth: HOLDS_GROWTH, ..little_disk(at, bytes) }
}

fn start_carriers(room: fn(PlaceId, u64) -> Room) -> World {
    let mut world = World::new();
    world.room = room;
    (0..8).for_each(|id| assert_eq!(launch_as(&mut world, "batch", id, CARRIER), Reply::Done));
    world.pass(1.0);
    world
}

#[test]
fn a_place_takes_more_than_its_part_of_a_small_disk_only_with_leave_and_by_degrees() {
    let mut world = start_carriers(one_of_many::<true>);
    assert!(world.state(A).size_bytes() < 1_000_000);
    world.room = one_of_many::<false>;
    world.think(A);
    world.room = one_of_many::<true>;
    world.pass(1.0);
    assert_eq!(world.state(A).size_bytes() / 1_000_000, 2);
    world.room = one_of_many::<false>;
    world.pass(30.0);
    assert_eq!(results_at_a(&mut world, "batch"), vec![json!(1_000_000); 8]);
}

#[test]
fn an_ample_disk_needs_no_leave() {
    let world = start_carriers(|at, bytes| Room {
        disk: Some(Headroom::new(10 << 30, bytes)),
        ..one_of_many::<true>(at, bytes)
    });
    assert_eq!(world.state(A).size_bytes() / 1_000_000, 8);
}
