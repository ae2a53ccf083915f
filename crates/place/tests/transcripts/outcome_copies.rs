//! An outcome is shown only once a second place has it, and never changes afterwards. The registrar is `HOME`, the
//! launches start at `A`, and its first choice of witness is `B`.

use std::sync::Arc;

use waypoint_place::{
    Cause, Command, Era, FreeDisk, Headroom, InspectQuery, LaunchKey, Limits, LossRecoveryOrder,
    NewLaunch, Phase, PlaceId, Reply, Resource, Results, Room, Shortfall, Standing, Terms, View,
};

use crate::launches::{launch, lose, lose_with, outcomes, salvage, saved_text};
use crate::room::little_memory;
use crate::world::{A, B, HOME, World, failures, the_launch};

const QUICK: &str = "def main(_):\n    sleep(1)\n    print('hi')\n    return 17\n";
const LARGE: &str = "def main(_):\n    sleep(1)\n    return 'x' * 2_000_000\n";

fn results(world: &mut World) -> Results {
    match world.ask(A, Command::Results { batch: "batch".into(), from: 0, wait: false }) {
        Reply::Results(results) => results,
        other => panic!("{other:?}"),
    }
}

fn copies_at(world: &World, place: PlaceId) -> usize {
    world.state(place).witnessed_outcomes().count()
}

/// The causes of a place's waits, and why it refuses launches.
pub fn stuck(world: &mut World, place: PlaceId) -> (Vec<Cause>, Option<Shortfall>) {
    let (prefix, older_than, from) = Default::default();
    let query = Box::new(InspectQuery::Waits { prefix, older_than, from });
    let Reply::View(view) = world.ask(place, Command::Inspect(query)) else { panic!() };
    let View::Waits { groups, refuses_launches, .. } = *view else { panic!() };
    (groups.iter().map(|it| it.longest[0].wait.cause).collect(), refuses_launches)
}

/// A second loss, which only `survivor` outlives.
pub fn lose_next(world: &mut World, lost: &[PlaceId], survivor: PlaceId) {
    use Phase::{Fence, Judge, List, Part, Report, Watch};
    let era = Era(2);
    lost.iter().for_each(|it| world.set_standing(*it, Standing::Lost { successor: survivor, era }));
    for phase in [Fence, Watch, List, Part, Report, Judge] {
        let lost = lost.iter().map(|place| (*place, survivor)).collect();
        let order = LossRecoveryOrder { era, phase, lost, registrars: 0..1, batches: None };
        world.work(survivor);
        world.ask(survivor, Command::LossRecovery(order));
        world.pass(3.0);
    }
}

pub fn no_room(_: PlaceId, _: u64) -> Room {
    let free_disk = Some(FreeDisk { majority_bytes: 0, least_bytes: 0 });
    Room { disk: Some(Headroom::new(16 << 20, 32 << 20)), free_disk, ..Room::default() }
}

#[test]
fn an_outcome_is_shown_in_no_way_until_a_witness_has_it() {
    let mut world = World::new();
    launch(&mut world, A, "a", QUICK);
    world.mute = Some(A);
    assert_eq!(outcomes(&mut world, A), []);
    let Results { ended, running, unshown, .. } = results(&mut world);
    assert_eq!([ended, running, unshown], [0, 1, 1]);
    let launch = LaunchKey { id: "a".into(), ..the_launch() };
    let follow = Command::Follow { launch: launch.clone(), from: 0, notes_from: 0 };
    assert!(matches!(world.ask(A, follow), Reply::Progress { outcome: None, .. }));
    let query = Box::new(InspectQuery::Launch { launch, agents: Vec::new() });
    assert_eq!(world.ask(A, Command::Inspect(query)), Reply::View(View::Unshown.into()));
    assert_eq!(stuck(&mut world, A).0, [Cause::Copying]);

    world.fail_over(A);
    world.mute = None;
    assert_eq!(outcomes(&mut world, A).len(), 1);
    assert_eq!(stuck(&mut world, A).0, []);
}

#[test]
fn any_open_place_will_do_if_the_witness_is_silent_or_has_little_room() {
    for is_silent in [false, true] {
        let mut world = World::new();
        launch(&mut world, A, "a", LARGE);
        match is_silent {
            true => world.unreachable = Some(B),
            false => world.room = |at, _| little_memory(at, if at == B { 9 << 20 } else { 0 }),
        }
        assert_eq!(outcomes(&mut world, A).len(), 1);
        assert_eq!([HOME, B].map(|at| copies_at(&world, at)), [1, 0]);
    }
}

#[test]
fn outcomes_that_end_together_share_a_letter() {
    let mut world = World::new();
    (0..50).for_each(|id| _ = launch(&mut world, A, &id.to_string(), QUICK));
    let letter = world.intercept(A, B);
    world.severed = Some((A, B));
    world.deliver(&letter);
    world.pass(0.1);
    assert!(results(&mut world).ended >= 25);
}

#[test]
fn a_copy_that_reaches_its_witness_after_the_fence_does_not_count() {
    let mut world = World::new();
    launch(&mut world, A, "a", QUICK);
    let copy = world.intercept(A, B);
    world.mute = Some(A);
    lose_with(&mut world, &[A], |world, phase| {
        if phase > Phase::Fence {
            world.deliver(&copy);
        }
    });
    assert_eq!(failures(&outcomes(&mut world, A)[0]), ["PlaceLost"]);
}

#[test]
fn an_end_that_is_sent_again_to_the_stand_in_does_not_replace_the_outcome_that_was_shown() {
    let mut world = World::new();
    let first =
        world.new_launch(Limits::default(), "def main():\n    travel('b')\n    sleep(2)\n", "[]");
    let tracing = waypoint_place::Tracing::Path;
    let terms = Arc::new(Terms { home: A, tracing, ..Terms::clone(&first.terms) });
    world.submit(NewLaunch { terms, ..first });
    world.pass(1.0);
    world.severed = Some((A, B));
    let before = outcomes(&mut world, A);
    assert!(before[0].trace.is_some());
    lose(&mut world, &[A]);
    assert_eq!(outcomes(&mut world, A), before);
}

#[test]
fn an_outcome_and_its_whole_state_outlast_any_two_losses_in_turn() {
    for witness in [HOME, B] {
        for (first, second, survivor) in
            [(A, &[A, B][..], HOME), (A, &[HOME], B), (HOME, &[A], B), (HOME, &[HOME, B], A)]
        {
            let mut world = World::new();
            launch(
                &mut world,
                A,
                "a",
                "def main(order):\n    sleep(1)\n    order = 18\n    1 / 0\n",
            );
            world.severed = (witness == HOME).then_some((A, B));
            let before = outcomes(&mut world, A);
            world.severed.take_if(|_| first != A);
            lose(&mut world, &[first]);
            lose_next(&mut world, second, survivor);
            assert_eq!(outcomes(&mut world, A), before, "{witness:?}, {first:?}, {second:?}");
            assert_eq!(saved_text(&mut world, A, "a", None), "18");
        }
    }
}

#[test]
fn an_outcome_has_two_copies_again_before_its_home_and_its_witness_become_one_place() {
    for (retiring, successor) in [(A, B), (B, A)] {
        let mut world = World::new();
        launch(&mut world, A, "a", QUICK);
        let before = outcomes(&mut world, A);
        world.retire(retiring, successor);
        assert_eq!(copies_at(&world, HOME), 1);
        world.work(successor);
        assert_eq!(copies_at(&world, successor), 0, "it keeps the outcome twice");
        lose_next(&mut world, &[A, B], HOME);
        assert_eq!(outcomes(&mut world, A), before);
    }
}

#[test]
fn the_copies_of_a_witness_that_has_retired_are_returned_by_its_successor() {
    let mut world = World::new();
    launch(&mut world, A, "a", QUICK);
    let before = outcomes(&mut world, A);
    world.retire(B, HOME);
    lose_next(&mut world, &[A], HOME);
    assert_eq!(outcomes(&mut world, A), before);
}

#[test]
fn the_only_open_place_shows_its_outcomes_and_copies_them_once_there_is_another() {
    let mut world = World::new();
    [HOME, B].into_iter().for_each(|at| world.set_standing(at, Standing::Retiring));
    launch(&mut world, A, "a", QUICK);
    assert_eq!((outcomes(&mut world, A).len(), copies_at(&world, B)), (1, 0));
    world.set_standing(B, Standing::Open);
    assert_ne!(world.ask(A, Command::DeliverCopies), Reply::Done);
    world.pass(1.0);
    assert_eq!((world.ask(A, Command::DeliverCopies), copies_at(&world, B)), (Reply::Done, 1));
}

#[test]
fn an_outcome_waits_while_every_other_place_is_full_and_its_batch_can_still_be_forgotten() {
    for is_forgotten in [false, true] {
        let mut world = World::new();
        launch(&mut world, A, "a", LARGE);
        world.room = |at, size| if at == A { Room::default() } else { no_room(at, size) };
        assert_eq!(outcomes(&mut world, A), []);
        assert_eq!(stuck(&mut world, A).0, [Cause::Copying]);
        assert_eq!(stuck(&mut world, B).1.map(|it| it.resource), Some(Resource::Disk));
        if is_forgotten {
            for at in [HOME, A, B] {
                assert_eq!(world.ask(at, Command::Forget("batch".into())), Reply::Done);
                world.pass(5.0);
                assert_eq!(
                    (world.state(at).usage().total_bytes, world.summary(at).unsettled),
                    (0, 0)
                );
            }
        } else {
            world.room = |_, _| Room::default();
            assert_eq!(outcomes(&mut world, A).len(), 1);
        }
    }
}

#[test]
fn an_outcome_that_the_stand_in_has_no_room_for_is_awaited_from_a_witness_or_a_replica() {
    for lost in [&[A][..], &[A, HOME]] {
        let mut world = World::new();
        launch(&mut world, A, "a", LARGE);
        world.severed = Some((A, B));
        let (before, replica) = (outcomes(&mut world, A), world.state(A).clone());
        let replica = Some(replica).filter(|_| lost.contains(&HOME));
        world.room = no_room;
        lose_with(&mut world, lost, |world, phase| {
            for replica in replica.iter().filter(|_| phase > Phase::Watch) {
                for (to, command) in world.salvage_from(replica, 1) {
                    world.ask(to, command);
                }
            }
        });
        let names = replica.as_ref().map(|it| it.salvage_launches(world.directory(), true));
        names.into_iter().flatten().for_each(|(to, command)| _ = world.ask(to, command));
        assert_eq!((outcomes(&mut world, A), results(&mut world).awaited), (vec![], 1));
        world.room = |_, _| Room::default();
        replica.iter().for_each(|replica| salvage(&mut world, replica, 1));
        assert!(outcomes(&mut world, A) == before);
        assert_eq!(results(&mut world).running, 0);
    }
}

#[test]
fn an_awaited_outcome_is_reported_as_lost_once_its_witness_is_lost_too() {
    let mut world = World::new();
    launch(&mut world, A, "a", LARGE);
    world.severed = Some((A, B));
    outcomes(&mut world, A);
    world.room = no_room;
    lose(&mut world, &[A]);
    lose_next(&mut world, &[HOME], B);
    assert_eq!(failures(&outcomes(&mut world, A)[0]), ["PlaceLost"]);
}

#[test]
fn failed_states_that_fill_the_memory_for_agents_hold_back_only_their_own_batch() {
    let mut world = World::new();
    world.room = |_, _| Room { share_bytes: 64 << 10, ..Room::default() };
    launch(&mut world, A, "a", "def main(cargo):\n    cargo = 'x' * 1_000_000\n    1 / 0\n");
    world.pass(1.0);
    world.set_short_of_room(Some(A));
    assert_ne!(launch(&mut world, A, "b", QUICK), Reply::Done);
    assert_eq!(stuck(&mut world, A).1.map(|it| it.resource), Some(Resource::Memory));
    let first = world.new_launch(Limits::default(), QUICK, "[0]");
    let launch = LaunchKey { batch: "next".into(), ..the_launch() };
    let terms = Arc::new(Terms { launch, home: A, ..Terms::clone(&first.terms) });
    assert_eq!(world.submit(NewLaunch { terms, ..first }), Reply::Done);
}

/// The arguments and the results have the sizes and the redundancy of the night's.
#[test]
fn a_launch_that_has_ended_costs_little_more_than_two_compressed_outcomes() {
    const LAUNCHES: u64 = 3000;
    let source = "def main(route): return [[*stop, n * stop[2] % 9973, 1000 + n] for n, stop in enumerate(route)]";
    let mut world = World::new();
    world.room = |at, size_bytes| little_memory(at, size_bytes + (7 << 20));
    (world.shares_nodes, world.counts_only_work) = (true, true);
    let first = world.new_launch(Limits::default(), source, "[]");
    for id in 0..LAUNCHES {
        let stop = |n: u64| (format!("depot-{}", n % 600), format!("night-{}", n % 997), n % 101);
        let route: Vec<_> = (0..35).map(|n| stop((id * 35 + n).pow(2) % 1_000_003)).collect();
        let arguments = serde_json::to_vec(&[route]).unwrap().into();
        let launch = LaunchKey { id: id.to_string().into(), ..the_launch() };
        let terms = Arc::new(Terms { launch, home: A, ..Terms::clone(&first.terms) });
        assert_eq!(world.submit(NewLaunch::new(terms, arguments)), Reply::Done, "launch {id}");
        world.pass(0.01);
    }
    world.pass(1.0);
    assert_eq!(results(&mut world).ended, LAUNCHES);
    let [registrar, home, witness] = [HOME, A, B].map(|at| {
        world.flush(at);
        let stored_bytes = world.stores[at.0 as usize].size_bytes() as u64;
        assert!(stored_bytes <= world.state(at).size_bytes());
        assert!(world.state(at).memory_bytes() < LAUNCHES);
        stored_bytes / LAUNCHES
    });
    assert!(registrar < 128 && home < 700 && witness < 600, "{registrar}, {home}, {witness}");
}
