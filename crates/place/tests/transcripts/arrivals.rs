//! Arrivals whose step goes to a worker before their offer is decided.

use serde_json::json;
use waypoint_place::{Limits, Message};

use crate::world::{A, B, World, result};

/// The second of two visits to `a` is on its worker. Returns its offer too.
fn second_visit() -> (World, Message) {
    let source = "
def visit():
    for _ in range(60_000): pass
    return stock.add('visits', 1)
def main():
    visit()
    travel('b')
    sleep(1)
    return visit() if go('a') else 'refused'
";
    let mut world = World::new();
    world.launch(Limits::default(), source);
    world.pass(0.5);
    world.parks_steps = true;
    let offer = world.intercept(B, A);
    let stored_bytes = world.stored_bytes();
    world.deliver(&offer);
    assert_eq!((world.parked.len(), world.stored_bytes()), (1, stored_bytes));
    (world, offer)
}

#[test]
fn the_verdict_and_a_workers_step_share_one_record_however_often_the_offer_comes() {
    let (mut world, offer) = second_visit();
    let records = world.elided(A).len();
    world.deliver(&offer);
    world.pass(0.1);
    world.unpark(A);
    assert_eq!(world.elided(A).len(), records + 1);
    assert_eq!(world.row(A, "visits"), Some(json!(2)));
    assert_eq!(result(&world.finish()), json!(2));
}

#[test]
fn a_verdict_does_not_wait_for_a_slow_step() {
    let (mut world, offer) = second_visit();
    world.pass(0.45);
    assert_eq!((world.summary(A).agents, world.summary(B).in_doubt), (1, 0));
    world.deliver(&offer);
    assert_eq!(world.parked.len(), 1, "the step has begun again");
    world.unpark(A);
    assert_eq!(result(&world.finish()), json!(2));
}

#[test]
fn a_step_has_no_effect_if_its_agent_is_refused_after_all() {
    for seconds in [0.1, 1.0] {
        let (mut world, _) = second_visit();
        world.set_capacity(A, 0);
        world.pass(seconds);
        world.unpark(A);
        assert_eq!(result(&world.finish()), json!("refused"));
        assert_eq!(world.row(A, "visits"), Some(json!(1)));
    }
}

#[test]
fn a_new_leader_runs_the_step_once_whether_or_not_the_offer_was_decided() {
    for seconds in [0.1, 1.0] {
        let (mut world, _) = second_visit();
        world.pass(seconds);
        world.fail_over(A);
        world.pass(2.0);
        world.unpark(A);
        assert_eq!(result(&world.finish()), json!(2));
    }
}
