//! `retry --ask-again` makes a held agent's last wait again, if that can have had no effect.

use waypoint_place::outside::{AttemptResult, Binding, Kind};
use waypoint_place::{HoldCommand, Limits, Retries, Selection};

use crate::holds::{holding, listed, retry};
use crate::rates::{response, service};
use crate::services::{created, key};
use crate::world::{A, B, HOME, World, result};

fn ask_again(world: &mut World, request: u64) {
    let launches = vec![listed(world, Some(request)).unwrap().retry(Limits::default())];
    let selection =
        Selection { batch: "batch".into(), request: Some(request), ..Selection::default() };
    world.ask(HOME, HoldCommand::AskAgain(Retries { selection, launches }).into());
    world.pass(1.0);
}

/// An agent at `place` that is held unless its call on `r` at `a` gives 201.
fn insisting(binding: Option<Binding>, place: &str, call: &str) -> World {
    let mut world = holding(&format!(
        "def main():
    sleep(1)
    travel('{place}')
    answer = resource('r', at='a').{call}
    assert getattr(answer, 'status', answer) == 201
    return stock.add('done', 1)"
    ));
    world.bind(binding);
    world
}

fn answer(world: &mut World, result: AttemptResult) {
    let exchange = world.next_exchange();
    world.report(&exchange, result);
    world.pass(1.0);
}

#[test]
fn a_get_is_made_again_only_when_that_is_asked_for() {
    let mut world = insisting(service(None, &[]), "b", "get('/')");
    answer(&mut world, response(500, 0));
    retry(&mut world, 1);
    assert!(world.exchanges.is_empty());
    ask_again(&mut world, 2);
    answer(&mut world, response(404, 0));
    world.restart(B);
    ask_again(&mut world, 3);
    answer(&mut world, created());
    assert_eq!(result(&world.finish()), 1);
}

#[test]
fn a_post_is_made_again_only_if_its_status_is_now_in_retry_on() {
    for place in ["a", "b"] {
        let mut world = insisting(service(None, &[]), place, "post('/')");
        answer(&mut world, response(429, 0));
        for (request, binding) in [(1, service(None, &[503])), (2, None)] {
            world.bind(binding);
            ask_again(&mut world, request);
            assert!(world.exchanges.is_empty());
            let held = listed(&mut world, None).unwrap();
            assert_eq!(held.agents[0].hold.report.failure.kind, "AssertionError");
        }
        world.bind(service(None, &[429]));
        ask_again(&mut world, 3);
        answer(&mut world, created());
        assert_eq!(result(&world.finish()), 1);
    }
}

fn keyed(retry_on: &[u16]) -> Option<Binding> {
    service(None, retry_on).map(|it| Binding { is_idempotent: true, ..it })
}

/// The first attempt has no answer, and the agent is held for the 403 to its repeat.
fn held_after_a_lost_answer(place: &str) -> (World, u128) {
    let mut world = insisting(keyed(&[]), place, "post('/', deadline=20)");
    let first = world.next_exchange();
    world.report(&first, AttemptResult::Unanswered("reset".into()));
    answer(&mut world, response(403, 0));
    (world, key(&first))
}

fn held_for(world: &mut World) -> String {
    listed(world, None).unwrap().agents[0].hold.report.failure.kind.to_string()
}

#[test]
fn a_call_that_is_made_again_keeps_its_key_and_its_doubt() {
    for place in ["a", "b"] {
        let (mut world, first_key) = held_after_a_lost_answer(place);
        world.bind(keyed(&[403]));
        ask_again(&mut world, 1);
        for status in [403, 429, 201] {
            let exchange = world.next_exchange();
            assert_eq!(key(&exchange), first_key);
            world.report(&exchange, response(status, 0));
        }
        assert_eq!(result(&world.finish()), 1);
    }
}

#[test]
fn a_call_that_is_made_again_after_a_lost_answer_never_times_out() {
    for (place, binding) in
        [("a", keyed(&[403])), ("b", keyed(&[403])), ("b", service(None, &[403]))]
    {
        let (mut world, _) = held_after_a_lost_answer(place);
        world.bind(binding);
        ask_again(&mut world, 1);
        world.pass(30.0);
        assert_eq!(held_for(&mut world), "InDoubt");
    }
}

#[test]
fn a_call_that_is_made_again_after_a_plain_refusal_can_time_out() {
    for place in ["a", "b"] {
        let mut world = insisting(keyed(&[]), place, "post('/', deadline=20)");
        answer(&mut world, response(429, 0));
        world.bind(keyed(&[429]));
        ask_again(&mut world, 1);
        answer(&mut world, response(429, 60));
        world.pass(30.0);
        assert_eq!(held_for(&mut world), "TimeoutError");
    }
}

#[test]
fn a_post_that_may_have_had_an_effect_is_never_made_again() {
    for ending in [response(200, 0), AttemptResult::Unanswered("reset".into())] {
        let mut world = insisting(service(None, &[429]), "a", "post('/')");
        answer(&mut world, ending);
        ask_again(&mut world, 1);
        world.pass(10.0);
        assert!(world.exchanges.is_empty() && listed(&mut world, None).is_some());
    }
}

#[test]
fn a_call_that_timed_out_is_made_again_with_its_whole_deadline() {
    let mut world = insisting(service(None, &[]), "b", "post('/', deadline=5)");
    world.next_exchange();
    world.pass(10.0);
    ask_again(&mut world, 1);
    world.pass(3.0);
    answer(&mut world, created());
    assert_eq!(result(&world.finish()), 1);

    let database = Some(Binding::new(Kind::Postgres, String::new()));
    let mut world = insisting(database, "b", "execute('a', deadline=5)");
    world.pass(10.0);
    ask_again(&mut world, 1);
    world.answer_fence(&[]);
    let (exchange, receipt, _) = world.transact(201);
    world.report(&exchange, AttemptResult::Ended(receipt.into()));
    assert_eq!(result(&world.finish()), 1);
}

#[test]
fn a_refused_hop_is_made_again() {
    for hop in ["assert go('a')", "travel('a', timeout=0)", "travel('a', timeout=1)"] {
        let mut world =
            holding(&format!("def main():\n    sleep(1)\n    {hop}\n    return here()"));
        world.set_capacity(A, 0);
        world.pass(10.0);
        ask_again(&mut world, 1);
        world.set_capacity(A, 10);
        retry(&mut world, 2);
        ask_again(&mut world, 3);
        assert_eq!(result(&world.finish()), "a", "{hop}");
    }
}
