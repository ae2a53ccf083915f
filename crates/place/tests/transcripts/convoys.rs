//! Small steps that run in a line on a worker, ahead of the gate.

use serde_json::{Value, json};
use waypoint_place::{Limits, Stepped};

use crate::sharing::add_one;
use crate::world::{A, World, result};

/// Each child comes to `a` a tenth of a second after the last, and evaluates its expression there. None has come yet.
fn visits(expressions: &[&str]) -> World {
    let lambdas: String = expressions.iter().map(|it| format!("lambda: {it}, ")).collect();
    let source = format!(
        "
def visit(number, work):
    sleep(1 + number / 10)
    return work() if go('a') else 'refused'
def main():
    travel('b')
    return [it.join() for it in [spawn(visit, *it) for it in enumerate([{lambdas}])]]
"
    );
    let mut world = World::new();
    world.launch(Limits::default(), &source);
    world.pass(0.95);
    world.parks_steps = true;
    world.form_convoys_at(A);
    world
}

/// Lets so many more children come, and runs their steps without telling the place.
fn run_ahead(world: &mut World, count: u8) -> Stepped {
    world.pass(0.1 * f64::from(count));
    world.parked.pop().expect("the steps have left their place").run()
}

fn finish(mut world: World, stints: impl IntoIterator<Item = Stepped>) -> Value {
    stints.into_iter().for_each(|it| world.hand_in(A, it));
    world.unpark(A);
    result(&world.finish())
}

const ADD: &str = "stock.add('k', 1)";

#[test]
fn steps_see_writes_that_are_not_recorded_yet_and_are_recorded_in_order() {
    let mut world = visits(&[ADD, ADD]);
    let [first, second] = [1, 1].map(|count| run_ahead(&mut world, count));
    world.hand_in(A, second);
    world.pass(0.001);
    assert_eq!(world.row(A, "k"), None);
    world.hand_in(A, first);
    world.pass(0.001);
    assert_eq!(world.row(A, "k"), Some(json!(2)));
    assert_eq!(finish(world, []), json!([1, 2]));
}

#[test]
fn a_step_that_has_read_the_write_of_a_discarded_one_runs_again() {
    let copy = |from, to| format!("stock.put('{to}', stock.get('{from}') or 0)");
    let mut world = visits(&[&copy("k", "l"), &copy("l", "m"), "stock.scan('m')"]);
    let stint = run_ahead(&mut world, 3);
    add_one(&mut world, "k");
    assert_eq!(finish(world, [stint]), json!([null, null, [["m", 1]]]));
}

#[test]
fn a_step_sees_a_clients_write_that_came_between_it_and_the_step_before() {
    let mut world = visits(&["stock.put('other', 0)", "None", "stock.get('k')"]);
    world.pass(0.1);
    let write = add_one(&mut world, "k");
    assert!(world.reply(write).is_some());
    let stint = run_ahead(&mut world, 1);
    assert_eq!(finish(world, [stint]), json!([null, null, 1]));
}

#[test]
fn nobody_keeps_what_a_refused_agent_has_written() {
    let mut world = visits(&[ADD, ADD]);
    let [first, second] = [1, 1].map(|count| run_ahead(&mut world, count));
    world.set_capacity(A, 0);
    world.hand_in(A, first);
    world.set_capacity(A, 10);
    assert_eq!(finish(world, [second]), json!(["refused", 1]));
}

#[test]
fn a_step_that_proves_long_leaves_the_convoy_without_its_writes() {
    let long = "[stock.add('k', 10), [0 for _ in range(200_000)]][0]";
    let mut world = visits(&[long, ADD]);
    let stint = run_ahead(&mut world, 2);
    assert_eq!(finish(world, [stint]), json!([11, 1]));
}

#[test]
fn a_new_leader_runs_each_step_of_a_convoy_once() {
    let mut world = visits(&[ADD; 4]);
    let stint = run_ahead(&mut world, 4);
    world.fail_over(A);
    let sums = finish(world, [stint]);
    assert!((1..=4).all(|sum| sums.as_array().unwrap().contains(&json!(sum))), "{sums}");
}
