//! The values of joined children stay in the store, however many there are.

use waypoint_place::{AgentId, Command, InspectQuery, LaunchKey, PlaceId, Reply, View};

use crate::launches::{launch, lose_but_for_one_replica, outcomes};
use crate::room::little_memory;
use crate::world::{A, B, World, result, the_launch};

const CHILDREN: usize = 60;

/// The values come to twice the memory.
fn gathering(home: PlaceId, then: &str) -> World {
    let source = format!(
        "def main(_):
    children = []
    for number in range({CHILDREN}):
        children.append(spawn(lambda: str(number % 10) * 500_000))
        children[-1].join()
    {then}
    return sum(len(it.join()) for it in children)"
    );
    let mut world = World::new();
    (world.room, world.counts_only_work) = (little_memory, true);
    launch(&mut world, home, "a", &source);
    world.pass(60.0);
    world
}

fn left_bytes(world: &mut World, at: PlaceId, agent: AgentId) -> usize {
    let launch = LaunchKey { id: "a".into(), ..the_launch() };
    let query = InspectQuery::LeftState { launch, agent, from: 0 };
    let Reply::View(view) = world.ask(at, Command::Inspect(Box::new(query))) else { panic!() };
    let View::SavedState(Some((saved, rest))) = *view else { panic!("{view:?}") };
    saved.bytes.len() + rest as usize
}

#[test]
fn a_launch_joins_more_than_memory_holds_and_can_join_it_all_again() {
    let mut world = gathering(A, "pass");
    assert_eq!(result(&outcomes(&mut world, A)[0]), CHILDREN * 500_000);
}

#[test]
fn if_main_is_lost_each_report_refers_to_its_value() {
    for home in [B, A] {
        let mut world = gathering(home, "travel('a'); sleep(9999)");
        let replica = world.state(A).clone();
        lose_but_for_one_replica(&mut world, A);
        for round in world.rounds_of(&replica, 1) {
            assert!(round.iter().map(|(_, it)| it.size_bytes()).sum::<usize>() < 10 << 20);
        }
        world.pass(60.0);
        let (.., outcome) = world.state(B).outcomes().next().unwrap();
        assert_eq!((outcome.failures.len(), outcomes(&mut world, home).len()), (CHILDREN, 1));
        let (left, whole): (Vec<_>, Vec<_>) =
            outcome.failures.iter().partition(|it| it.is_state_left);
        assert!(whole.len() < 10 && whole.iter().all(|it| it.failure.saved.is_some()));
        assert!(left.iter().all(|it| left_bytes(&mut world, it.place, it.agent) >= 500_000));
    }
}
