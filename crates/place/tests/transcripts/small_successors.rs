//! A place retires or is lost, and its successor has little room for its results.

use std::sync::Arc;

use waypoint_place::{
    Command, FreeDisk, Occupancy, Outcome, Phase, PlaceId, Rejection, Reply, Room, Standing, State,
};

use crate::launches::{launch, lose_with, salvage};
use crate::world::{A, B, World};

fn free_disk<const MIB: u64>(_: PlaceId, _: u64) -> Room {
    let free_disk = Some(FreeDisk { majority_bytes: MIB << 20, least_bytes: MIB << 20 });
    Room { free_disk, ..Room::default() }
}

/// The launches at `A` have ended with results of these sizes. Their witness is not `B`, the successor.
fn with_results(sizes: &[usize]) -> World {
    let mut world = World::new();
    world.set_standing(B, Standing::Retiring);
    for (id, size) in sizes.iter().enumerate() {
        launch(&mut world, A, &id.to_string(), &format!("def main(_): return 'x' * {size}"));
        world.pass(1.0);
    }
    world.set_standing(B, Standing::Open);
    world
}

/// Those of `A`, by id. One reply does not hold them all.
fn outcomes(world: &mut World) -> Vec<Arc<Outcome>> {
    world.pass(30.0);
    let mut all = Vec::new();
    loop {
        let ask = Command::Results { batch: "batch".into(), from: all.len() as u64, wait: false };
        let Reply::Results(results) = world.ask(A, ask) else { panic!() };
        all.extend(results.outcomes);
        if all.len() as u64 == results.ended {
            all.sort_by_key(|it| it.id.clone());
            return all;
        }
    }
}

fn occupancy(world: &mut World, place: PlaceId, command: Command) -> Occupancy {
    let Reply::Occupancy(occupancy) = world.ask(place, command) else { panic!() };
    occupancy
}

/// Declares `A` lost. The replica's commands are repeated for as long as they get `Busy`, as a node does.
fn lose_beside(world: &mut World, replica: &State) {
    lose_with(world, &[A], |world, phase| {
        if phase != Phase::List {
            return;
        }
        for (to, command) in world.salvage_from(replica, 1) {
            let is_answered = (0..10).any(|_| {
                world.pass(1.0);
                world.ask(to, command.clone()) != Reply::Rejected(Rejection::Busy)
            });
            assert!(is_answered, "loss recovery waits for room");
        }
    });
}

#[test]
fn results_that_compress_well_are_measured_as_they_would_be_stored() {
    let mut world = with_results(&[500_000; 8]);
    world.room = free_disk::<4>;
    let room_bytes = occupancy(&mut world, B, Command::GetOccupancy).room_bytes;
    assert!(occupancy(&mut world, A, Command::Close).stored_bytes() > room_bytes);
    let thaw = Command::Thaw { attempt: 0, successor_room_bytes: Some(room_bytes) };
    assert!(occupancy(&mut world, A, thaw).stored_bytes() < room_bytes);
}

#[test]
fn a_disk_that_another_program_has_filled_still_takes_a_few_small_results() {
    let mut world = with_results(&[10_000; 3]);
    let (before, replica) = (outcomes(&mut world), world.state(A).clone());
    world.room = free_disk::<0>;
    let room_bytes = occupancy(&mut world, B, Command::GetOccupancy).room_bytes;
    assert!(occupancy(&mut world, A, Command::GetOccupancy).stored_bytes() < room_bytes);
    lose_beside(&mut world, &replica);
    assert_eq!(outcomes(&mut world), before);
}

#[test]
fn a_stand_in_takes_the_outcomes_that_fit_and_the_rest_once_it_has_room() {
    let mut world = with_results(&[6_000_000, 2_000_000]);
    let (before, replica) = (outcomes(&mut world), world.state(A).clone());
    world.room = free_disk::<20>;
    lose_beside(&mut world, &replica);
    assert!(world.state(B).size_bytes() < 3_000_000, "it has taken what does not fit");
    assert!(outcomes(&mut world) == before[1..]);
    world.room = free_disk::<100>;
    salvage(&mut world, &replica, 1);
    assert!(outcomes(&mut world) == before);
}

#[test]
fn a_stand_in_that_is_the_witness_needs_no_more_room() {
    let mut world = World::new();
    launch(&mut world, A, "a", "def main(_): return 'x' * 6_000_000");
    let (before, replica) = (outcomes(&mut world), world.state(A).clone());
    world.room = free_disk::<0>;
    lose_beside(&mut world, &replica);
    assert!(outcomes(&mut world) == before);
    assert!(world.elided(B).concat().len() < 6_010_000, "it has written the outcome twice");
}

#[test]
fn offers_of_outcomes_that_do_not_fit_take_no_room_themselves() {
    let mut world = with_results(&[6_000_000]);
    let replica = world.state(A).clone();
    world.room = free_disk::<20>;
    lose_beside(&mut world, &replica);
    world.pass(30.0);
    let stored_bytes = world.stored_bytes();
    for (to, command) in world.salvage_from(&replica, 1) {
        assert_eq!(world.ask(to, command), Reply::DoneInPart);
    }
    assert_eq!(world.stored_bytes(), stored_bytes);
}

#[test]
fn a_report_is_taken_although_its_whole_state_does_not_fit() {
    let mut world = World::new();
    launch(&mut world, A, "a", "def main(cargo):\n    cargo = 'x' * 6_000_000\n    1 / 0\n");
    let (before, replica) = (outcomes(&mut world), world.state(A).clone());
    world.room = free_disk::<20>;
    lose_beside(&mut world, &replica);
    assert_eq!(outcomes(&mut world), before);
    assert!(world.state(B).size_bytes() < 1_000_000, "it has taken what does not fit");
    world.room = free_disk::<100>;
    salvage(&mut world, &replica, 1);
    assert!(world.state(B).size_bytes() > 6_000_000);
}

#[test]
fn a_replica_is_released_from_outcomes_that_do_not_fit_once_their_batch_is_forgotten() {
    let mut world = with_results(&[6_000_000]);
    let replica = world.state(A).clone();
    world.room = free_disk::<20>;
    lose_beside(&mut world, &replica);
    assert_eq!(world.ask(B, Command::Forget("batch".into())), Reply::Done);
    salvage(&mut world, &replica, 1);
}

#[test]
fn an_outcome_for_which_the_stand_in_has_no_room_is_not_reported_as_lost() {
    let mut world = with_results(&[6_000_000]);
    let replica = world.state(A).clone();
    world.room = free_disk::<20>;
    lose_beside(&mut world, &replica);
    let is_lost = outcomes(&mut world).iter().any(|it| it.result.is_err());
    assert!(!is_lost, "a launch that ended is reported as lost");
}

#[test]
fn a_handover_goes_in_small_parts_and_outlasts_the_leaders_at_both_ends() {
    let mut world = with_results(&[1_100_000; 12]);
    let before = outcomes(&mut world);
    world.peak_uncommitted_bytes = 0;
    let freeze = Command::Freeze { attempt: 1, successor: B, drops_tables: true };
    for _ in 0..3 {
        assert_eq!(world.ask(A, freeze.clone()), Reply::Rejected(Rejection::Busy));
        for (from, to) in [(A, B), (B, A), (A, B)] {
            let message = world.intercept(from, to);
            world.deliver(&message);
        }
        [A, B].into_iter().for_each(|place| world.fail_over(place));
    }
    world.retire(A, B);
    assert!(world.peak_uncommitted_bytes < 4 << 20);
    assert!(outcomes(&mut world) == before);
}

#[test]
fn a_handover_that_is_given_up_halfway_is_replaced_by_the_next() {
    let mut world = with_results(&[20_000; 12]);
    let before = outcomes(&mut world);
    let freeze = |attempt| Command::Freeze { attempt, successor: B, drops_tables: true };
    world.ask(A, freeze(1));
    for _ in 0..2 {
        let message = world.intercept(A, B);
        world.deliver(&message);
    }
    let late_part = world.intercept(A, B);
    world.ask(A, Command::Thaw { attempt: 1, successor_room_bytes: None });
    world.ask(A, freeze(2));
    world.deliver(&late_part);
    world.pass(5.0);
    assert_eq!(world.ask(A, freeze(2)), Reply::Done);
    world.set_standing(A, Standing::Retired { successor: B });
    assert!(outcomes(&mut world) == before);
}
