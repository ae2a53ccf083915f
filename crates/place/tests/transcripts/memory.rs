//! What stays in a place's memory: nothing for the cancellations of other homes, for reads, or for ended batches.

use waypoint_place::{Command, LaunchKey, Reply};

use crate::launches::{launch, outcomes};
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
