//! What is due to come from the store waits there for room in memory, and loses nothing by that.

use serde_json::json;
use waypoint_place::{Command, Headroom, Limits, PlaceId, Reply, Room};

use crate::world::{A, B, HOME, World, failures, result, the_launch};

/// Twenty children of 1 MB are each sent a number at 100 s.
const RECEIVERS: &str = "
def child():
    cargo = bytes(1_000_000)
    number = receive()
    return number + len(cargo)
def main():
    children = [spawn(child) for _ in range(20)]
    sleep(100)
    for number, each in enumerate(children):
        send(each, number)
    return sum(each.join() for each in children)
";

fn with_free_mib<const FREE: i32>(_: PlaceId, size_bytes: u64) -> Room {
    Room {
        memory: Some(Headroom { free_mib: FREE, whole_mib: 320 }),
        share_bytes: 256 << 10,
        counted_bytes: size_bytes,
        stored_bytes: size_bytes,
        ..Room::default()
    }
}

fn after_100_seconds(source: &str, room: fn(PlaceId, u64) -> Room) -> World {
    let mut world = World::new();
    world.launch(Limits::default(), source);
    world.pass(90.0);
    [HOME, A].into_iter().for_each(|at| world.flush(at));
    world.room = room;
    world.pass(11.0);
    world
}

#[test]
fn woken_agents_stay_in_the_store_through_restarts_and_keep_their_messages() {
    let mut world = after_100_seconds(RECEIVERS, with_free_mib::<-160>);
    assert!(world.state(A).memory_bytes() < 1_000_000);
    for fault in [World::fail_over, World::flush, World::restart] {
        fault(&mut world, A);
        world.pass(20.0);
        assert_eq!(world.summary(A).agents, 21);
    }
    world.room = with_free_mib::<320>;
    assert_eq!(result(&world.finish()), json!(20_000_190));
}

#[test]
fn a_node_that_stays_full_loads_its_agents_one_by_one() {
    let mut world = after_100_seconds(RECEIVERS, with_free_mib::<0>);
    world.pass(30.0);
    // Each waits two seconds, for its megabyte.
    assert!((5..8).contains(&world.summary(A).agents), "{:?}", world.summary(A));
    world.pass(60.0);
    assert_eq!(result(&world.finish()), json!(20_000_190));
}

#[test]
fn a_cancel_reaches_agents_that_wait_to_be_loaded_and_loads_none_early() {
    let mut world = after_100_seconds(RECEIVERS, with_free_mib::<-160>);
    world.tell(HOME, Command::Cancel(the_launch()));
    world.pass(20.0);
    assert_eq!(world.summary(A).agents, 20);
    world.room = with_free_mib::<320>;
    assert_eq!(failures(&world.finish()), ["Cancelled"]);
}

#[test]
fn a_launch_that_has_ended_keeps_its_output_in_the_store_until_there_is_room() {
    let source = "def main():\n    print('x' * 5_000_000)\n    sleep(100)\n    return 7";
    let mut world = after_100_seconds(source, with_free_mib::<0>);
    for fault in [World::fail_over, World::flush, World::restart] {
        let summary = world.summary(HOME);
        assert_eq!((summary.agents, summary.launches_running), (0, 1));
        fault(&mut world, HOME);
        world.tell(HOME, Command::Cancel(the_launch()));
        world.pass(2.0);
    }
    assert!(world.state(HOME).memory_bytes() < 1_000_000);
    world.room = with_free_mib::<320>;
    let outcome = world.finish();
    assert_eq!((result(&outcome), outcome.output.len()), (json!(7), 5_000_001));
}

#[test]
fn an_outcome_that_takes_long_to_send_is_insisted_on() {
    let mut world = World::new();
    world.room = with_free_mib::<190>;
    world.launch(Limits::default(), "def main():\n    return 'x' * 40_000_000");
    world.pass(8.0);
    let copies = [A, B].map(|at| world.state(at).witnessed_outcomes().count());
    assert_eq!(copies.iter().sum::<usize>(), 1);
}

#[test]
fn answers_that_wait_for_a_silent_home_hold_up_no_launch_of_another_home() {
    let forwarder = "
from waypoint import resource
def reader(parent, table):
    sleep(20)
    for _ in range(4):
        send(parent, table.get('manifest'))
def main():
    travel('b')
    table = resource('stock')
    table.put('manifest', 'x' * 200_000)
    travel('a')
    for _ in range(150):
        spawn(reader, me(), table)
    return sum(len(receive()) for _ in range(600))
";
    let mut world = World::new();
    world.room = with_free_mib::<100>;
    world.launch(Limits::default(), forwarder);
    world.pass(10.0);
    let joiner = "def main():\n    sleep(30)\n    return len(spawn(lambda: 'x' * 2000).join())";
    assert_eq!(crate::room::launch_as(&mut world, "other", 0, joiner), Reply::Done);
    world.unreachable = Some(HOME);
    world.pass(35.0);
    assert_eq!(world.summary(A).launches_running, 0);
    let (causes, _) = crate::outcome_copies::stuck(&mut world, A);
    assert!(!causes.contains(&waypoint_place::Cause::Running), "{causes:?}");
    world.unreachable = None;
    assert_eq!(result(&world.finish()), json!(120_000_000));
}

#[test]
fn a_kill_needs_no_room_and_waits_behind_no_agent_that_does() {
    let mut world = World::new();
    let sleeper = "def main():\n    cargo = bytes(1_000_000)\n    sleep(95)\n    return len(cargo)";
    assert_eq!(crate::room::launch_as(&mut world, "other", 0, sleeper), Reply::Done);
    world.launch(Limits::default(), RECEIVERS);
    world.pass(90.0);
    world.flush(A);
    world.room =
        |at, bytes| if at == A { with_free_mib::<-160>(at, bytes) } else { Room::default() };
    world.pass(20.0);
    world.tell(HOME, Command::Kill(waypoint_place::Kill::Launch(the_launch())));
    world.pass(5.0);
    assert_eq!((world.summary(HOME).launches_running, world.summary(A).agents), (0, 1));
}

/// Ten launches each leave 3 MB in their records at `A`, which a flush then takes out of memory.
fn with_large_records(source: &str) -> World {
    let mut world = World::new();
    for id in 0..10 {
        assert_eq!(crate::room::launch_as(&mut world, "batch", id, source), Reply::Done);
    }
    world.pass(50.0);
    world.flush(A);
    world.restart(A);
    world
}

#[test]
fn a_place_that_cannot_commit_fetches_few_of_the_results_that_wait_for_a_child() {
    let mut world =
        with_large_records("def main():\n    spawn(sleep, 60)\n    return 'x' * 3_000_000");
    world.hang_disks(A, 20.0);
    // Two results, and the copy of one for a witness.
    assert!(
        (3..=9).contains(&(world.peak_uncommitted_bytes >> 20)),
        "{}",
        world.peak_uncommitted_bytes
    );
    world.restart(A);
    world.pass(70.0);
    assert_eq!(world.summary(A).launches_running, 0);
}

#[test]
fn launches_that_end_together_fetch_their_unreceived_messages_by_turns() {
    let source = "
def clerk(boss):
    for _ in range(3):
        send(boss, bytes(1_000_000))
        sleep(0)
def main():
    spawn(clerk, me())
    sleep(60)
    1 / 0
";
    let mut world = with_large_records(source);
    world.commit_time = std::time::Duration::from_secs(20);
    let mut running = 10;
    for _ in 0..100 {
        world.take_turn(A);
        let earlier = std::mem::replace(&mut running, world.summary(A).launches_running);
        assert!(earlier - running <= 2, "one record has ended {}", earlier - running);
    }
    assert_eq!(running, 0);
}

/// Each agent of 1 MB beyond the fourth doubles the pause for the next one many times.
fn for_four_agents(at: PlaceId, working_bytes: u64) -> Room {
    let memory = (at == A).then(|| Headroom::new(4 << 20, working_bytes));
    Room { memory, share_bytes: 64 << 10, ..Room::default() }
}

/// Ten agents wake at 100 s, and poll a table of another place until all have. An agent of Bob's wakes at 200 s.
fn with_pollers() -> World {
    let source = "
from waypoint import resource
def poll(roll):
    cargo = bytes(1_000_000)
    sleep(100)
    roll.add('awake', 1)
    while roll.get('awake') < 10:
        pass
    return len(cargo)
def main():
    travel('b')
    roll = resource('stock')
    travel('a')
    return sum(each.join() for each in [spawn(poll, roll) for _ in range(10)])
";
    let mut world = World::new();
    let sleeper =
        "def main():\n    cargo = bytes(1_000_000)\n    sleep(200)\n    return len(cargo)";
    assert_eq!(crate::room::launch_as(&mut world, "@bob/b", 0, sleeper), Reply::Done);
    world.launch(Limits::default(), source);
    world.pass(90.0);
    world.flush(A);
    (world.room, world.counts_only_work) = (for_four_agents, true);
    world
}

#[test]
fn agents_that_poll_for_those_on_disk_take_turns_with_them() {
    let mut world = with_pollers();
    for _ in 0..1000 {
        world.commit_time = std::time::Duration::from_millis(100);
        world.take_turn(A);
        std::mem::take(&mut world.wire).iter().for_each(|message| world.deliver(message));
        [HOME, A, B].into_iter().for_each(|at| world.work(at));
    }
    assert_eq!(world.summary(HOME).launches_running, 0);
    assert_eq!(result(&world.finish()), json!(10_000_000));
}

#[test]
fn one_owners_overdraft_keeps_no_agent_of_another_asleep() {
    let mut world = with_pollers();
    world.unreachable = Some(B);
    world.pass(120.0);
    assert_eq!((world.summary(A).agents, world.summary(A).launches_running), (11, 0));
}

#[test]
fn an_overdraft_at_other_places_keeps_agents_asleep_only_if_one_at_each_would_be_too_much() {
    let among_few = |at, bytes| Room { places: 10, ..with_free_mib::<-160>(at, bytes) };
    let among_many = |at, bytes| Room { places: 1000, ..with_free_mib::<-160>(at, bytes) };
    let source = "def main():\n    cargo = bytes(1_000_000)\n    sleep(100)\n    return len(cargo)";
    let agents_left = |room: fn(PlaceId, u64) -> Room| {
        let mut world = after_100_seconds(source, room);
        // The usual pause is two seconds.
        world.pass(5.0);
        world.summary(A).agents
    };
    assert_eq!((agents_left(among_few), agents_left(among_many)), (0, 1));
}
