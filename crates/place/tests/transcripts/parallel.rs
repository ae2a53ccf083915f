//! Steps that run side by side at one place.

use serde_json::json;
use waypoint_place::Limits;

use crate::sharing::{add_one, finish_oldest_step, launch_for_ann};
use crate::world::{A, World, failures, result};

/// Starts a visit to each of these aisles, and leaves them on their workers. Those after a `None` come a second later.
fn visits(aisles: &str) -> World {
    let source = format!(
        "
def visit(aisle):
    seen = len(stock.scan(aisle))
    for _ in range(60_000): pass
    stock.put(f'{{aisle}}{{seen}}', 0)
    return seen
def main():
    children = []
    for aisle in {aisles}:
        children.append(spawn(visit, aisle)) if aisle else sleep(1)
    return [it.join() for it in children]
"
    );
    let mut world = World::new();
    world.parks_steps = true;
    world.launch(Limits::default(), &source);
    world.pass(0.5);
    world
}

#[test]
fn steps_that_want_different_rows_run_at_once_and_only_once() {
    let mut world = visits("'abcdefghij'");
    assert_eq!(world.parked.len(), 10);
    add_one(&mut world, "z");
    world.parked.reverse();
    world.unpark_and_keep_parking(A);
    assert_eq!(result(&world.finish()), json!(vec![0; 10]));
}

/// The second visit is running again, and six later ones wait behind it.
fn lane_of_six() -> World {
    let mut world = visits("['a', 'a', None, *'aaaaaa', 'b']");
    world.unpark_and_keep_parking(A);
    world.pass(1.0);
    assert_eq!(world.parked.len(), 2, "the other aisle has no lane");
    world.unpark_and_keep_parking(A);
    assert_eq!(world.parked.len(), 1, "the six leave together");
    world
}

#[test]
fn after_one_conflict_the_steps_for_those_rows_follow_each_other_on_one_worker() {
    let mut world = lane_of_six();
    finish_oldest_step(&mut world);
    assert_eq!(result(&world.finish()), json!([0, 1, 2, 3, 4, 5, 6, 7, 0]));
}

#[test]
fn steps_that_are_known_to_rewrite_what_they_scan_queue_without_a_conflict() {
    let mut world = visits("['a', None, *'bbbcc']");
    world.unpark_and_keep_parking(A);
    world.pass(1.0);
    for _ in 0..2 {
        assert!(world.parked.len() <= 2, "two steps have one aisle at once");
        world.unpark_and_keep_parking(A);
    }
    assert_eq!(result(&world.finish()), json!([0, 0, 1, 2, 0, 1]));
}

#[test]
fn steps_in_lanes_do_not_pass_an_older_one_that_waits_for_a_worker() {
    let source = "
def visit(aisle):
    stock.scan(f'{aisle}/')
    for _ in range(200_000): pass
    stock.put(f'{aisle}/', 0)
def plain():
    for _ in range(200_000): pass
    stock.put('plain', 0)
def main():
    visit('first')
    for aisle in range(800):
        spawn(plain) if aisle == 280 else spawn(visit, aisle)
";
    let mut world = World::new();
    world.parks_steps = true;
    world.launch(Limits::default(), source);
    world.pass(0.5);
    (0..3).for_each(|_| world.unpark_and_keep_parking(A));
    assert!(world.row(A, "plain").is_some() && world.row(A, "799/").is_none());
}

#[test]
fn a_series_gives_way_to_a_client_and_to_another_owner_after_its_first_step() {
    let mut world = lane_of_six();
    let write = add_one(&mut world, "a client's");
    launch_for_ann(&mut world, "stock.put('ann', 1)");
    assert!(world.reply(write).is_none() && world.row(A, "ann").is_none());
    finish_oldest_step(&mut world);
    assert!(world.reply(write).is_some() && world.row(A, "ann").is_some());
    finish_oldest_step(&mut world);
    assert_eq!(result(&world.finish()), json!([0, 1, 2, 5, 6, 7, 8, 9, 0]));
}

#[test]
fn a_client_goes_before_the_steps_of_a_lane_until_that_has_had_a_conflict() {
    let mut world = visits("['a', None, *'bbb']");
    world.unpark_and_keep_parking(A);
    world.pass(1.0);
    let write = add_one(&mut world, "b client's first");
    assert!(world.reply(write).is_some());
    finish_oldest_step(&mut world);
    let write = add_one(&mut world, "b client's second");
    assert!(world.reply(write).is_none());
    finish_oldest_step(&mut world);
    assert!(world.reply(write).is_some());
    world.unpark(A);
    let mut counts: Vec<u64> = serde_json::from_value(result(&world.finish())).unwrap();
    counts.sort_unstable();
    assert_eq!(counts, [0, 1, 3, 4]);
}

#[test]
fn a_write_conflicts_with_a_scan_only_as_far_as_that_has_read() {
    for (key, conflicts) in [("a1", false), ("a2", true), ("a3", true), ("a4", false)] {
        let mut world = World::new();
        ["a1", "a3", "a5"].into_iter().for_each(|key| _ = add_one(&mut world, key));
        world.parks_steps = true;
        let source = "
def main():
    rows = stock.scan('a', after='a1', limit=1)
    for _ in range(60_000): pass
    stock.put('copy', rows)
";
        world.launch(Limits::default(), source);
        world.pass(1.0);
        add_one(&mut world, key);
        finish_oldest_step(&mut world);
        assert_eq!(!world.parked.is_empty(), conflicts, "{key}");
    }
}

#[test]
fn a_step_goes_on_where_it_was_paused_with_its_writes_and_its_copy() {
    let mut world = World::new();
    world.parks_steps = true;
    let source = "
def main():
    began = now()
    stock.put('own', 1)
    for _ in range(40_000): bytes(8000)
    return [began < 0.5, stock.scan('own')]
";
    world.launch(Limits::default(), source);
    for is_short in [true, false] {
        world.pass(1.0);
        add_one(&mut world, "another");
        assert_eq!(world.parked[0].is_short(), is_short);
        finish_oldest_step(&mut world);
    }
    assert_eq!(result(&world.finish()), json!([true, [["own", 1]]]));
}

#[test]
fn pauses_give_a_step_neither_more_fuel_nor_less() {
    let fits = |fuel: u64, rounds: u64| {
        let source = format!("def main():\n    for _ in range({rounds}): bytes(32_000)\n");
        failures(&World::run(Limits { fuel, ..Limits::default() }, &source)).is_empty()
    };
    for rounds in [140, 9000] {
        assert!(!fits(1000 * rounds, rounds) && fits(1060 * rounds, rounds), "{rounds}");
    }
}
