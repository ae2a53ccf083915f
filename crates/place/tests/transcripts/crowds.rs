//! A place with far more steps than its host has workers runs few of them twice.

use std::sync::atomic::Ordering::Relaxed;

use waypoint_place::{Limits, Step};

use crate::world::{A, World};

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
fn steps_that_read_the_time_thousands_of_times_take_turns_at_it() {
    let mut world = parked(
        "
def stamp(number): stock.put(f'row {number}', [now() for _ in range(3000)][-1])
def main():
    for child in [spawn(stamp, number) for number in range(60)]: child.join()
",
    );
    let count = count_series(&mut world);
    assert!(count <= 3 * 60, "{count}");
    assert!((0..60).all(|number| world.row(A, &format!("row {number}")).is_some()));
}
