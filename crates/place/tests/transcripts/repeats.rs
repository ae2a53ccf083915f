//! Responses to a request that is repeated because an earlier attempt had no answer.

use serde_json::Value;
use waypoint_machine::Answer;
use waypoint_place::outside::AttemptResult;

use crate::services::{POSTER, calling, key};
use crate::world::{A, World, result};

fn response(status: u16) -> AttemptResult {
    AttemptResult::Answered(Answer::Bytes(format!("[{status},[]]\n").into()))
}

fn after_an_unanswered_attempt(source: &str) -> World {
    let mut world = calling(true, source);
    let first = world.next_exchange();
    world.report(&first, AttemptResult::Unanswered("reset".into()));
    world
}

/// Answers each attempt after so many seconds, and returns the program's result.
fn answer_with(mut world: World, seconds: f64, statuses: &[u16]) -> Value {
    for status in statuses {
        let exchange = world.next_exchange();
        world.pass(seconds);
        world.report(&exchange, response(*status));
    }
    result(&world.finish())
}

#[test]
fn a_refusal_answers_only_a_first_attempt_or_a_get() {
    for status in [401, 408, 409, 429, 500, 503] {
        assert_eq!(answer_with(calling(true, POSTER), 0.0, &[status]), status);
        assert_eq!(answer_with(after_an_unanswered_attempt(POSTER), 0.0, &[status, 201]), 201);
        let getting = after_an_unanswered_attempt(&POSTER.replace("post", "get"));
        assert_eq!(answer_with(getting, 0.0, &[status]), status);
    }
    assert_eq!(answer_with(after_an_unanswered_attempt(POSTER), 0.0, &[429, 422]), 422);
}

#[test]
fn a_refusal_says_nothing_about_a_former_leaders_attempt_whichever_host_reports_it() {
    let mut world = calling(true, POSTER);
    let first = world.next_exchange();
    world.fail_over(A);
    let second = world.next_exchange();
    world.fail_over(A);
    world.report(&second, response(429));
    let third = world.next_exchange();
    world.report(&third, response(502));
    let fourth = world.next_exchange();
    assert_eq!([&second, &third, &fourth].map(|it| key(it)), [key(&first); 3]);
    world.report(&fourth, response(201));
    assert_eq!(result(&world.finish()), 201);
}

#[test]
fn refusals_that_last_raise_in_doubt_and_only_conflicts_become_the_answer() {
    let lasting = |statuses| answer_with(after_an_unanswered_attempt(POSTER), 110.0, statuses);
    assert_eq!(lasting(&[503, 429, 401, 503]), "in doubt");
    assert_eq!(lasting(&[409, 409, 409, 409]), 409);
    assert_eq!(lasting(&[429, 429, 429, 409]), "in doubt");
}

#[test]
fn an_outage_does_not_count_as_refusals() {
    let mut world = after_an_unanswered_attempt(POSTER);
    let refused = world.next_exchange();
    world.report(&refused, response(503));
    let lost = world.next_exchange();
    world.pass(400.0);
    world.report(&lost, AttemptResult::Unanswered("timed out".into()));
    assert_eq!(answer_with(world, 0.0, &[503, 201]), 201);
}

#[test]
fn a_repeat_waits_as_long_as_the_service_asks() {
    let mut world = after_an_unanswered_attempt(POSTER);
    let refused = world.next_exchange();
    let head = "[429,[[\"retry-after\",\"20\"]]]\n";
    world.report(&refused, AttemptResult::Answered(Answer::Bytes(head.into())));
    world.pass(19.0);
    assert!(world.exchanges.is_empty());
    assert_eq!(answer_with(world, 0.0, &[201]), 201);
}

#[test]
fn a_refused_repeat_is_in_doubt_once_its_service_is_unbound() {
    let mut world = after_an_unanswered_attempt(POSTER);
    let repeat = world.next_exchange();
    assert!(repeat.consent.claim());
    world.bind(None);
    world.report(&repeat, response(429));
    assert_eq!(result(&world.finish()), "in doubt");
}

#[test]
fn a_repeat_waits_for_its_retry_after_through_a_failover() {
    let mut world = after_an_unanswered_attempt(POSTER);
    let repeat = world.next_exchange();
    world.report(&repeat, crate::rates::response(429, 20));
    world.pass(2.0);
    world.restart(A);
    world.pass(17.0);
    assert!(world.exchanges.is_empty());
    assert_eq!(answer_with(world, 0.0, &[201]), 201);
}
