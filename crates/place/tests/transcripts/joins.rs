//! A parent that joins many children takes few steps, and cannot tell.

use serde_json::json;
use waypoint_place::Limits;

use crate::leftovers::leftovers_of;
use crate::world::{A, HOME, World, failures, result};

fn parent(count: usize, body: &str) -> String {
    format!(
        "def main():\n    children = [spawn(abs, it) for it in range({count})]\n    sleep(5)\n    {body}\n"
    )
}

#[test]
fn thousands_of_joins_take_a_few_records_in_any_order() {
    let shuffled = "[children[it * 1193 % 3000] for it in range(3000)]";
    for order in ["children", "reversed(children)", shuffled] {
        let mut world = World::new();
        let body = format!("return sum(it.join() for it in {order})");
        world.launch(Limits::default(), &parent(3000, &body));
        world.pass(4.0);
        let records = world.elided(A).len();
        assert_eq!(result(&world.finish()), json!(2999 * 1500));
        assert!(world.elided(A).len() - records < 40, "{order}");
    }
}

#[test]
fn joins_with_a_timeout_take_as_few_records_and_still_time_out() {
    let body = "total = sum(it.join(timeout=600) for it in children)
    try: spawn(sleep, 20).join(timeout=1)
    except TimeoutError: return total";
    let mut world = World::new();
    world.launch(Limits::default(), &parent(1000, body));
    world.pass(4.0);
    let records = world.elided(A).len();
    assert_eq!(result(&world.finish()), json!(999 * 500));
    assert!(world.elided(A).len() - records < 40);
}

#[test]
fn each_join_renews_the_fuel() {
    let body = "for it in children:\n        it.join()\n        for _ in range(150): bytes(32_000)";
    let outcome = World::run(Limits { fuel: 200_000, ..Limits::default() }, &parent(12, body));
    assert_eq!(result(&outcome), json!(null));
}

#[test]
fn a_step_that_is_dropped_takes_nothing_with_it_from_before_its_last_join() {
    let body = "for it in children:
        stock.put('last', number := it.join())
        while number == 9: pass";
    let mut world = World::new();
    world.launch(Limits { fuel: 200_000, ..Limits::default() }, &parent(12, body));
    assert_eq!(failures(&world.finish()), ["BudgetExceeded"]);
    assert_eq!(world.row(A, "last"), Some(json!(8)));
    assert_eq!(leftovers_of(&mut world, HOME, "launch").len(), 3, "values that no step took");
}

#[test]
fn a_parent_that_polls_by_joining_lets_others_run() {
    let body = "children[0].join(); children[1].join()
    spawn(stock.put, 'flag', 1)
    while not stock.get('flag'): children[2].join()";
    assert_eq!(result(&World::run(Limits::default(), &parent(12, body))), json!(null));
}

#[test]
fn a_draw_that_leads_to_a_failure_is_not_made_again() {
    let source = "
from waypoint import random
def toss():
    children = [spawn(abs, it) for it in range(20)]
    sleep(5)
    for it in children: it.join()
    assert random() < 0.5
def main():
    tosses = [spawn(toss) for _ in range(400)]";
    let mut world = World::new();
    world.launch(Limits::default(), source);
    let failed = failures(&world.finish()).len();
    assert!((150..250).contains(&failed), "{failed}");
}
