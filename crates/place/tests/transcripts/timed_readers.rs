//! A step that has read the time sees all that earlier steps saw, and what it does at its own place happens at once.

use std::time::Duration;

use serde_json::json;
use waypoint_place::{Cause, Limits};

use crate::inspection::stuck;
use crate::sharing::{add_one, launch_for_ann};
use crate::world::{A, B, HOME, World, result};

const WORK: &str = "def work():\n    for _ in range(60_000): pass\n";

#[test]
fn a_later_reader_sees_the_untimed_write_that_an_earlier_one_saw_in_a_convoy() {
    let mut world = World::new();
    let later = "sleep(2.02); seen = now(), stock.get('k', 0)
    for _ in range(60_000): pass
    sleep(0); stock.put('seen', seen[1])";
    launch_for_ann(&mut world, later);
    let source = "
def visit(act): travel('b'); sleep(1); travel('a'); return act()
def main():
    spawn(visit, lambda: stock.put('k', 1))
    return spawn(visit, lambda: now() and stock.get('k', 0)).join()
";
    world.launch(Limits::default(), source);
    world.pass(0.95);
    world.parks_steps = true;
    world.form_convoys_at(A);
    world.pass(0.08);
    world.unpark(A);
    assert_eq!((result(&world.finish()), world.row(A, "seen")), (json!(1), Some(json!(1))));
}

#[test]
fn a_visitor_from_a_host_that_is_ahead_sees_the_writes_from_before_its_time() {
    let source = "
def main():
    travel('b'); now(); travel('a')
    seen = now(), stock.get('k', 0)
    work()
    return seen[1]
";
    let mut world = World::new();
    world.set_skew(B, Duration::from_millis(400));
    world.launch(Limits::default(), &format!("{WORK}{source}"));
    world.parks_steps = true;
    world.pass(0.05);
    add_one(&mut world, "k");
    world.pass(0.5);
    world.unpark(A);
    assert_eq!(result(&world.finish()), json!(1));
}

#[test]
fn a_bid_at_the_home_waits_for_its_senders_earlier_letters_and_is_not_late() {
    let source = "
def bid(to):
    travel('a'); sleep(1); print('report'); travel('b'); travel('home')
    send(to, now())
def main():
    travel('home')
    spawn(bid, me())
    deadline = now() + 3
    try: return receive(timeout=3) < deadline
    except TimeoutError: return receive() >= deadline
";
    let mut world = World::new();
    world.launch(Limits::default(), source);
    world.pass(0.5);
    world.severed = Some((A, HOME));
    world.pass(10.0);
    let waits = stuck(&mut world, "");
    let for_home = waits.iter().filter(|(_, wait)| wait.cause == Cause::Home);
    assert_eq!(
        for_home.map(|(count, _)| count).sum::<u64>(),
        2,
        "its letter and its step: {waits:?}"
    );
    world.severed = None;
    assert_eq!(result(&world.finish()), json!(true));
}

#[test]
fn a_write_through_resource_at_its_own_place_is_seen_by_the_next_step() {
    let source = "
from waypoint import resource
def note(table): sleep(1); return now(), table.add('count', 1)
def main():
    children = [spawn(note, table) for table in [resource('stock'), stock] * 3]
    return [count for _, count in sorted(child.join() for child in children)]
";
    assert_eq!(result(&World::run(Limits::default(), source)), json!([1, 2, 3, 4, 5, 6]));
}

#[test]
fn perf_counter_counts_a_sleep_after_a_hop_to_a_host_that_is_behind() {
    let source = "
import time
def main():
    time.perf_counter()
    travel('b')
    start = time.perf_counter()
    sleep(0.5)
    return round(time.perf_counter() - start, 2)
";
    let mut world = World::new();
    world.set_skew(A, Duration::from_millis(800));
    world.launch(Limits::default(), source);
    assert_eq!(result(&world.finish()), json!(0.5));
}

#[test]
fn round_trips_between_hosts_whose_clocks_differ_gain_no_time() {
    let source = "
import time
def main():
    began = time.monotonic(), time.perf_counter()
    for _ in range(20): travel('b'); sleep(0.25); travel('a'); sleep(0.25)
    return round(time.monotonic() - began[0]), round(time.perf_counter() - began[1])
";
    for (version, ahead) in [(15, A), (15, B), (16, A), (16, B)] {
        let mut world = World::new();
        world.edit_directory(|it| it.cluster_version = version);
        world.set_skew(ahead, Duration::from_secs(1));
        world.launch(Limits::default(), source);
        let seen: [u64; 2] = serde_json::from_value(result(&world.finish())).unwrap();
        assert!(seen.iter().all(|it| (10..=11).contains(it)), "{version}, {ahead:?}: {seen:?}");
    }
}

#[test]
fn a_jump_of_the_clock_takes_only_itself_from_the_monotonic_clock() {
    let source = "
import time
def main():
    time.monotonic()
    sleep(1)
    start = time.monotonic()
    sleep(8)
    return round(time.monotonic() - start, 2)
";
    let mut world = World::new();
    world.launch(Limits::default(), source);
    world.pass(0.5);
    world.set_skew(A, Duration::from_millis(700));
    world.pass(2.0);
    world.set_clock_ahead(A, 60);
    assert_eq!(result(&world.finish()), json!(8.0));
}
