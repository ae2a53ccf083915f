//! A place with far more steps than its host has workers runs few of them twice.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use waypoint_place::{Limits, Step};

use crate::world::{A, B, World};

const WORK: &str = "def work():\n    for _ in range(60_000): pass\n";

fn parked(source: &str) -> World {
    let mut world = World::new();
    world.parks_steps = true;
    world.launch(Limits::default(), &format!("{WORK}{source}"));
    world.pass(0.05);
    world
}

fn four_stamps() -> World {
    parked(
        "
def stamp(number): stock.put(f'row {number}', now()); work()
def main():
    for child in [spawn(stamp, number) for number in range(4)]: child.join()
",
    )
}

/// Runs the parked steps, newest first, until there has been none for a while. Returns how many series that took.
fn count_series(world: &mut World) -> usize {
    let (mut count, mut idle_rounds) = (0, 0);
    while idle_rounds < 50 {
        count += world.parked.len();
        idle_rounds = if world.parked.is_empty() { idle_rounds + 1 } else { 0 };
        world.parked.reverse();
        world.unpark_and_keep_parking(A);
        world.pass(0.001);
    }
    count
}

#[test]
fn the_host_is_told_which_steps_a_finished_one_waits_for() {
    let mut world = four_stamps();
    let third = world.parked.remove(2);
    world.hand_in(A, third.run());
    world.work(A);
    let is_awaited = |step: &Step| step.urgency().is_awaited.is_some_and(|it| it.load(Relaxed));
    assert_eq!(Vec::from_iter(world.parked.iter().map(is_awaited)), [true, true, false]);
}

#[test]
fn hundreds_of_ranges_each_have_their_lane() {
    let mut world = parked(
        "
def visit(aisle):
    seen = len(stock.scan(f'{aisle}/'))
    work()
    stock.put(f'{aisle}/{seen}', 0)
def main():
    visit('first')
    sleep(0.01)
    for aisle in range(700): spawn(visit, aisle), spawn(visit, aisle)
",
    );
    world.unpark_and_keep_parking(A);
    world.pass(0.05);
    assert!(count_series(&mut world) <= 700 + 256);
    assert!((0..700).all(|aisle| world.row(A, &format!("{aisle}/1")).is_some()));
}

#[test]
fn a_visitor_from_a_host_whose_clock_is_a_little_ahead_is_not_overtaken_on_its_worker() {
    let mut world = World::new();
    world.parks_steps = true;
    world.set_skew(B, Duration::from_millis(40));
    let source = "
def visit(): travel('b'); now(); travel('a'); stock.put('visitor', now()); work()
def main():
    work()
    spawn(visit)
    sleep(0.06)
    stock.put('local', now())
";
    world.launch(Limits::default(), &format!("{WORK}{source}"));
    world.pass(0.01);
    world.unpark_and_keep_parking(A);
    world.pass(0.1);
    assert_eq!(world.parked.len(), 1);
    world.unpark_and_keep_parking(A);
    let [visitor, local] = ["visitor", "local"].map(|key| world.row(A, key)?.as_f64());
    assert!(visitor.is_some() && visitor < local, "{visitor:?}, {local:?}");
}
