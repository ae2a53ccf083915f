//! A loss recovery brings only a little into memory at a time, however much it has to judge.

use waypoint_place::{
    Command, Era, LossRecoveryOrder, Phase, PlaceId, Rejection, Reply, Results, Room, Standing,
    State,
};

use crate::launches::{launch, lose_with, outcomes, salvage};
use crate::outcome_copies::lose_next;
use crate::room::little_memory;
use crate::world::{A, B, HOME, World, result};

const LAUNCHES: u64 = 24;
const HELD_BYTES_MAX: u64 = 4 << 20;

fn world_with(home: PlaceId, source: &str) -> World {
    let mut world = World::new();
    for number in 0..LAUNCHES {
        launch(&mut world, home, &number.to_string(), source);
        world.pass(1.0);
    }
    world
}

fn results(world: &mut World, home: PlaceId) -> Reply {
    world.ask(home, Command::Results { batch: "batch".into(), from: 0, wait: false })
}

/// The accounts may leave something out, but a flush writes all of the header.
fn held_bytes(world: &World, at: PlaceId) -> u64 {
    let mut written_bytes = 0;
    world.state(at).flush(&mut |_, value| written_bytes += value.map_or(0, <[u8]>::len) as u64);
    written_bytes + world.state(at).memory_bytes()
}

fn order(phase: Phase) -> Command {
    let (lost, batches) = (vec![(A, B)], None);
    Command::LossRecovery(LossRecoveryOrder { era: Era(1), phase, lost, registrars: 0..1, batches })
}

/// Loses `A`, and requires that no flush of `at` leaves much in memory, and that none of its records brings much there.
fn lose_in_little_memory(world: &mut World, at: PlaceId, replica: Option<&State>) {
    (world.room, world.counts_only_work) = (little_memory as fn(_, _) -> Room, true);
    world.flush(at);
    let (mut follower, first) = (world.state(at).clone(), world.records.len());
    lose_with(world, &[A], |world, phase| {
        if let Some(replica) = replica.filter(|_| phase == Phase::List) {
            salvage(world, replica, 1);
        }
        world.flush(at);
        let bytes = held_bytes(world, at);
        assert!(bytes < HELD_BYTES_MAX, "{bytes} bytes stay in memory before {phase:?}");
    });
    for (_, record) in world.records[first..].iter().filter(|(place, _)| *place == at) {
        let before = (follower.size_bytes(), follower.memory_bytes());
        follower.apply_records(std::slice::from_ref(record)).unwrap();
        let after = (follower.size_bytes(), follower.memory_bytes());
        let growth = after.0.saturating_sub(before.0).max(after.1.saturating_sub(before.1));
        assert!(growth < HELD_BYTES_MAX, "a record has loaded {growth} bytes");
        let size = record.len() as u64;
        assert!(growth < 16 * size + (256 << 10), "a record of {size} bytes has loaded {growth}");
    }
    world.pass(30.0);
}

fn assert_all_have_ended(reply: Reply) {
    assert!(matches!(reply, Reply::Results(Results { ended: LAUNCHES, running: 0, .. })));
}

#[test]
fn a_stand_in_takes_and_judges_its_own_copies_in_pages() {
    let mut world = world_with(A, "def main(_): return 'x' * 500_000");
    lose_in_little_memory(&mut world, B, None);
    assert_all_have_ended(results(&mut world, A));
}

#[test]
fn the_states_and_the_output_that_a_replica_sends_wait_in_the_store() {
    let source = "def main(it): print('x' * 200_000); it = 'y' * 300_000; sleep(9999); return it";
    let mut world = world_with(A, source);
    let replica = world.state(A).clone();
    lose_in_little_memory(&mut world, B, Some(&replica));
    assert_all_have_ended(results(&mut world, A));
}

#[test]
fn the_mail_and_the_states_that_no_outcome_shows_stay_in_the_store() {
    let source = "def main(it): it = 'y' * 300_000; send(me(), it); sleep(9999); return it";
    for is_late in [false, true] {
        let mut world = world_with(A, source);
        let replica = world.state(A).clone();
        lose_in_little_memory(&mut world, B, Some(&replica).filter(|_| !is_late));
        world.room = |_, _| Room::default();
        salvage(&mut world, &replica, 1);
        world.flush(B);
        assert!(held_bytes(&world, B) < HELD_BYTES_MAX);
        assert!(world.state(B).size_bytes() > LAUNCHES * 600_000);
    }
}

#[test]
fn a_home_ends_launches_with_much_output_in_pages() {
    let mut world = world_with(B, "def main(_): print('x' * 500_000); travel('a'); sleep(9999)");
    lose_in_little_memory(&mut world, B, None);
    assert_all_have_ended(results(&mut world, B));
}

#[test]
fn the_agents_that_a_place_has_seen_wait_in_the_store_and_are_all_reported() {
    let source = "def main(_):
    children = [spawn(lambda: sleep(100) or 1) for _ in range(3000)]
    return sum(it.join() for it in children)";
    let mut world = World::new();
    world.set_capacity(B, 5000);
    launch(&mut world, B, "a", source);
    world.pass(1.0);
    lose_with(&mut world, &[A], |world, phase| {
        world.flush(B);
        assert!(held_bytes(world, B) < 100_000, "before {phase:?}");
        world.fail_over(B);
    });
    world.pass(100.0);
    assert_eq!(result(&outcomes(&mut world, B)[0]), 3000);
}

/// `A` is lost, and its stand-in has judged only some of its launches.
fn half_judged() -> World {
    let mut world = world_with(A, "def main(_): return 'x' * 500_000");
    world.set_standing(A, Standing::Lost { successor: B, era: Era(1) });
    for phase in [Phase::Fence, Phase::Watch, Phase::List, Phase::Part, Phase::Report] {
        for place in [HOME, B] {
            world.work(place);
            world.ask(place, order(phase));
        }
        world.pass(3.0);
    }
    world.tell(B, order(Phase::Judge));
    while world.state(B).outcomes().count() == 0 {
        world.take_turn(B);
    }
    assert!(world.state(B).outcomes().count() < LAUNCHES as usize);
    world
}

#[test]
fn a_new_leader_goes_on_with_the_judging_and_shows_nothing_until_it_is_over() {
    let mut world = half_judged();
    world.fail_over(B);
    let early = world.tell(A, Command::Results { batch: "batch".into(), from: 0, wait: false });
    world.pass(3.0);
    assert_eq!(world.reply(early), Some(Reply::Rejected(Rejection::Busy)));
    assert!(matches!(world.ask(B, order(Phase::Judge)), Reply::Batches { .. }));
    assert_all_have_ended(results(&mut world, A));
}

#[test]
fn another_loss_during_the_judging_changes_no_outcome() {
    let mut world = half_judged();
    world.fail_over(B);
    lose_next(&mut world, &[HOME], B);
    assert_all_have_ended(results(&mut world, A));
    assert!(world.state(B).outcomes().all(|(.., it)| it.result.is_ok()));
}
