//! The limits on letters and on large answers, where one of them waits for another.

use std::sync::Arc;

use serde_json::{Value, json};
use waypoint_place::{
    Command, Headroom, LaunchKey, Limits, NewLaunch, PlaceId, Reply, Room, Terms,
};

use crate::launches::lose;
use crate::world::{B, HOME, World, result};

const WHOLE_BYTES: u64 = 64 << 20;
const ROOMS: [fn(PlaceId, u64) -> Room; 2] = [
    |_, bytes| Room { memory: Some(Headroom::new(WHOLE_BYTES, bytes)), ..Room::default() },
    |_, bytes| Room { disk: Some(Headroom::new(WHOLE_BYTES, bytes)), ..Room::default() },
];

/// The keys are long, so that sixty calls are as large as 15,000 ordinary ones.
#[track_caller]
fn assert_readers_end(place: &str, read: &str) {
    let source = format!(
        "
from waypoint import resource
KEY = 'k' * 50_000
def work(table):
    sleep(1)
    return len({read})
def main():
    travel('home')
    table = resource('stock')
    table.put(KEY, 'x' * 1_000_000)
    travel('{place}')
    return len([child.join() for child in [spawn(work, table) for _ in range(80)]])
"
    );
    let mut world = World::new();
    world.launch(Limits::default(), &source);
    assert_eq!(result(&world.finish()), json!(80));
    assert!(world.peak_bytes < 30 << 20, "a place reached {}", world.peak_bytes);
}

#[test]
fn many_agents_can_read_a_large_row_at_their_home_and_then_end() {
    assert_readers_end("a", "table.get(KEY)");
    assert_readers_end("a", "table.scan(KEY)");
}

#[test]
fn many_agents_can_read_a_large_row_through_a_handle_without_leaving_their_home() {
    assert_readers_end("home", "table.get(KEY)");
}

/// Agents at `a` read a row at `b`, and the first few return all of it. Their home has been down for ten seconds.
fn readers_without_a_home(mut world: World, readers: usize, row_bytes: usize) -> World {
    let source = format!(
        "
from waypoint import resource
def work(table, is_whole):
    sleep(2)
    row = table.get('k')
    return row if is_whole else row[:1]
def main():
    travel('b')
    table = resource('stock')
    table.put('k', 'x' * {row_bytes})
    travel('a')
    return len([child.join() for child in [spawn(work, table, n < 6) for n in range({readers})]])
"
    );
    world.launch(Limits::default(), &source);
    world.pass(1.0);
    let first = world.new_launch(Limits::default(), BYSTANDER, "[]");
    let launch = LaunchKey { batch: "other".into(), id: "launch".into() };
    let terms = Arc::new(Terms { launch, home: B, ..Terms::clone(&first.terms) });
    assert_eq!(world.submit(NewLaunch { terms, ..first }), Reply::Done);
    world.unreachable = Some(HOME);
    world.pass(10.0);
    world
}

/// Its home is `b`. At `a`, it needs a large answer of each kind, once the readers have piled up there.
const BYSTANDER: &str = "
from waypoint import resource
def main():
    table = resource('stock')
    table.put('small', 'x' * 2000)
    travel('a')
    sleep(15)
    send(me(), 'x' * 2000)
    return len(receive() + table.get('small') + spawn(lambda: 'x' * 2000).join())
";

fn result_of_bystander(world: &mut World) -> Option<Value> {
    world.pass(20.0);
    let results = Command::Results { batch: "other".into(), from: 0, wait: false };
    let Reply::Results(results) = world.ask(B, results) else { panic!() };
    results.outcomes.first().map(|outcome| result(outcome))
}

#[test]
fn answers_that_wait_for_a_home_that_is_down_hold_up_no_other_launch() {
    let mut world = readers_without_a_home(World::new(), 50, 500_000);
    assert_eq!(result_of_bystander(&mut world), Some(json!(6000)), "the other launch waits");
}

#[test]
fn answers_that_wait_for_a_home_that_is_down_leave_room_in_memory_and_on_the_disk() {
    for room in ROOMS {
        let mut world = World::new();
        world.room = room;
        let mut world = readers_without_a_home(world, 150, 500_000);
        world.pass(30.0);
        world.unreachable = None;
        assert_eq!(result(&world.finish()), json!(150));
        assert!(world.peak_bytes < 28 << 20, "a place reached {}", world.peak_bytes);
    }
}

/// Each step doubles what its agent holds. This fails if answers may take half of the memory.
#[test]
fn answers_that_have_waited_for_their_home_leave_room_for_the_steps_that_use_them() {
    let source = "
from waypoint import resource
def work(table):
    sleep(2)
    row = table.get('k')
    print(1)
    table.put('z', row)
def main():
    travel('b')
    table = resource('stock')
    table.put('k', 'x' * 6_000_000)
    travel('a')
    children = [spawn(work, table) for _ in range(12)]
    sleep(1.5)
    send(me(), 'y' * 2_200_000)
    sleep(1)
    receive()
    return len([child.join() for child in children])
";
    let mut world = World::new();
    world.room = ROOMS[0];
    world.launch(Limits::default(), source);
    world.pass(1.0);
    world.unreachable = Some(HOME);
    world.pass(30.0);
    world.unreachable = None;
    assert_eq!(result(&world.finish()), json!(12));
}

#[test]
fn answers_that_wait_for_a_home_do_not_keep_it_from_being_declared_lost() {
    let mut world = World::new();
    world.room = ROOMS[0];
    let mut world = readers_without_a_home(world, 150, 500_000);
    lose(&mut world, &[HOME]);
    assert_eq!(result_of_bystander(&mut world), Some(json!(6000)));
}

#[test]
fn a_consumer_beside_its_producer_can_empty_the_mailbox_that_has_filled_its_home() {
    let source = "
def consume():
    sleep(10)
    for _ in range(8000): receive()
def main():
    consumer = spawn(consume)
    for _ in range(8000):
        send(consumer, bytes(10_000))
        sleep(0)
    consumer.join()
";
    let mut world = World::new();
    world.room = ROOMS[1];
    world.launch(Limits::default(), source);
    world.pass(100.0);
    assert_eq!(world.summary(HOME).launches_running, 0, "the consumer is stuck");
}

/// A pause stands for a home that is slow.
#[test]
fn a_parent_spawns_no_faster_than_its_children_can_read_at_their_home() {
    let source = "
from waypoint import resource
def work(table):
    table.get('k' * 40_000)
    sleep(0.001)
def main():
    travel('home')
    table = resource('stock')
    table.put('k' * 40_000, 'x' * 2000)
    travel('a')
    sleep(2)
    for number in range(1000):
        spawn(work, table)
        sleep(0.001)
";
    let mut world = World::new();
    world.launch(Limits::default(), source);
    world.pass(1.0);
    world.unreachable = Some(HOME);
    world.pass(5.0);
    assert!(world.peak_bytes < 16 << 20, "the children pile up: {} bytes", world.peak_bytes);
}
