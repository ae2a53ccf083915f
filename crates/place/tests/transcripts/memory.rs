//! What stays in a place's memory: nothing for the cancellations of other homes, for reads, or for ended batches.

use std::sync::Arc;

use waypoint_place::schedules::TickName;

use waypoint_place::{Command, LaunchKey, Name, NewLaunch, Rejection, Reply, Room, Terms};

use crate::launches::{launch, outcomes, starting_at};
use crate::world::{A, B, HOME as BYSTANDER, World, result, the_launch};

const CANCELS_ITS_CHILDREN: &str = "def child():
    travel('b')
    try: sleep(1e6)
    finally: sleep(10)
def main(_):
    children = [spawn(child) for _ in range(300)]
    sleep(1)
    for each in children: each.cancel()
    for each in children:
        try: each.join()
        except AgentFailed: pass
    return len(children)";

fn stored_at_bystander(world: &World) -> usize {
    world.elided(BYSTANDER).iter().map(|record| record.len()).sum()
}

#[test]
fn a_programs_cancellations_are_repeated_as_hints_and_stored_at_no_other_place() {
    for version in [15, 16] {
        let mut world = World::at_version(version);
        launch(&mut world, A, "launch", CANCELS_ITS_CHILDREN);
        world.loses_hints = true;
        world.pass(0.5);
        let before = stored_at_bystander(&world);
        world.pass(5.0);
        world.fail_over(A);
        world.pass(1.0);
        world.loses_hints = false;
        world.pass(5.0);
        assert_eq!(stored_at_bystander(&world), before);
        assert_eq!(result(&outcomes(&mut world, A)[0]), 300);
    }
}

#[test]
fn the_letters_for_an_owners_cancel_list_only_that_launch() {
    let mut world = World::new();
    launch(&mut world, A, "other", CANCELS_ITS_CHILDREN);
    let source = "def main(_):\n    travel('b')\n    try: sleep(1e6)\n    finally: sleep(1e6)";
    launch(&mut world, A, "launch", source);
    world.pass(2.0);
    let (before, cancel) = (stored_at_bystander(&world), Command::Cancel(the_launch()));
    assert!(matches!(world.ask(A, cancel.clone()), Reply::Unheard(_)));
    world.pass(2.0);
    assert_eq!(world.ask(A, cancel), Reply::Done);
    assert!((1..300).contains(&(stored_at_bystander(&world) - before)));
}

#[test]
fn an_owners_cancel_from_before_format_16_is_still_in_the_letters_after_it() {
    let mut world = World::at_version(15);
    let source = "def main(_):\n    travel('b')\n    try: sleep(1e6)\n    finally: sleep(1e6)";
    launch(&mut world, A, "launch", source);
    world.pass(1.0);
    let cancel = Command::Cancel(the_launch());
    world.ask(A, cancel.clone());
    world.pass(2.0);
    assert_eq!(world.ask(A, cancel.clone()), Reply::Done);
    world.edit_directory(|it| it.cluster_version = 16);
    [BYSTANDER, A, B].into_iter().for_each(|place| world.work(place));
    world.pass(2.0);
    assert_eq!(world.ask(A, cancel), Reply::Done);
}

#[test]
fn a_read_leaves_nothing_in_memory() {
    let mut world = World::new();
    let ids = || (0..20).map(|number| format!("launch {number}"));
    ids().for_each(|id| _ = launch(&mut world, A, &id, "def main(_): receive()"));
    world.pass(1.0);
    world.flush(A);
    let before = world.state(A).memory_bytes();
    for id in ids() {
        let launch = LaunchKey { id: id.into(), ..the_launch() };
        world.tell(A, Command::Follow { launch, from: 0, notes_from: 0 });
    }
    assert_eq!(world.state(A).memory_bytes(), before);
}

/// Names of every kind that a set of names keeps in its own way, none of which it can join to another.
fn batch_name(number: i64) -> Name {
    match number % 3 {
        0 => format!("order-{}", 7 * number).into(),
        1 => format!("{number}-{}", "x".repeat(100)).into(),
        _ => TickName { schedule: "uk", due: number * number * number }.batch(),
    }
}

fn launch_in(world: &mut World, first: &NewLaunch, batch: Name) -> Reply {
    let launch = LaunchKey { batch, ..the_launch() };
    let terms = Arc::new(Terms { launch, ..Terms::clone(&first.terms) });
    world.submit(NewLaunch { terms, ..first.clone() })
}

fn header_bytes(world: &mut World) -> u64 {
    let of = |place| {
        world.flush(place);
        world.state(place).header_bytes()
    };
    [BYSTANDER, A, B].map(of).iter().sum()
}

#[test]
fn kept_and_forgotten_batches_leave_the_header_from_format_16_on() {
    let mut world = World::at_version(15);
    let first = starting_at(&mut world, A, "launch", "def main(_): 1 / 0");
    let is_forgotten = |number: i64| number % 2 == 0;
    let add = |world: &mut World, numbers: std::ops::Range<i64>| {
        for number in numbers.clone() {
            assert_eq!(launch_in(world, &first, batch_name(number)), Reply::Done);
        }
        world.pass(5.0);
        for batch in numbers.clone().filter(|it| it % 4 < 2).map(batch_name) {
            for place in [A, B, BYSTANDER] {
                assert_eq!(world.ask(place, Command::CancelBatch(batch.clone())), Reply::Done);
            }
        }
        for batch in numbers.rev().filter(|it| is_forgotten(*it)).map(batch_name) {
            for place in [A, B, BYSTANDER] {
                assert_eq!(world.ask(place, Command::Forget(batch.clone())), Reply::Done);
            }
        }
        header_bytes(world)
    };
    let bytes_of_60 = add(&mut world, 0..60);
    assert!(bytes_of_60 > 50_000, "an earlier format has them counted");
    world.edit_directory(|it| it.cluster_version = 16);
    for numbers in [60..120, 120..180] {
        assert!(add(&mut world, numbers) < bytes_of_60 / 2);
        [BYSTANDER, A, B].into_iter().for_each(|place| world.fail_over(place));
    }
    assert_eq!(world.place(A).launch_counts().0[""].failed, 90);
    assert!(world.state(A).programs().contains(&first.terms.program));
    for (number, batch) in (0..180).map(|it| (it, batch_name(it))) {
        let forgotten = Reply::Rejected(Rejection::Forgotten(batch.clone()));
        let repeat = launch_in(&mut world, &first, batch.clone());
        match world.ask(A, Command::Results { batch, from: 0, wait: false }) {
            Reply::Results(results) if !is_forgotten(number) => {
                assert_eq!((results.outcomes.len(), repeat), (1, Reply::Done))
            }
            reply => assert_eq!([&reply, &repeat], [&forgotten; 2], "{number}"),
        }
    }
    let Reply::ClosedBatches(closed) = world.ask(A, Command::ListClosedBatches) else { panic!() };
    assert_eq!((closed.cancelled.len(), closed.forgotten.iter().count()), (45, 90));
    world.retire(A, B);
    world.pass(5.0);
    let results = Command::Results { batch: batch_name(1), from: 0, wait: false };
    assert!(matches!(world.ask(A, results), Reply::Results(it) if it.outcomes.len() == 1));
}

#[test]
fn the_header_lists_the_failed_children_of_only_a_few_running_launches() {
    let mut world = World::new();
    let first = starting_at(&mut world, A, "launch", "def main(_): spawn(int, 'x'); receive()");
    let mut header_after = |numbers: std::ops::Range<u32>| {
        for number in numbers {
            let launch = LaunchKey { id: number.to_string().into(), ..the_launch() };
            let terms = Arc::new(Terms { launch, ..Terms::clone(&first.terms) });
            assert_eq!(world.submit(NewLaunch { terms, ..first.clone() }), Reply::Done);
        }
        world.pass(1.0);
        header_bytes(&mut world)
    };
    assert_eq!(header_after(0..40), header_after(40..80));
}

#[test]
fn a_node_with_large_headers_refuses_launches_but_lets_work_end() {
    let mut world = World::new();
    launch(&mut world, A, "launch", "def main(_): sleep(5); travel('b'); return 1");
    world.room = |_, _| Room { refuses_launches: true, ..Room::default() };
    let refusal = launch(&mut world, A, "another", "def main(_): pass");
    assert_eq!(refusal, Reply::Rejected(Rejection::ShortOfMemory));
    assert_eq!(result(&outcomes(&mut world, A)[0]), 1);
}
