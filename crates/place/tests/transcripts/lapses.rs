//! A place that has gone back to an earlier state cannot prove that a call has had no effect.

use serde_json::Value;
use waypoint_place::outside::{AttemptResult, Binding, Kind, Slot, SlotRow};
use waypoint_place::{Limits, Reply};

use crate::deadlines::timed;
use crate::rates::response;
use crate::services::{POSTER, created};
use crate::world::{A, World, result};

const DAY: f64 = 86_400.0;

fn go_back(world: &mut World) {
    world.reconcile_a_with(Vec::new());
    world.fail_over(A);
    world.exchanges.clear();
    world.work(A);
}

/// The agent makes its call so many seconds after its place has gone back.
fn calling_later(binding: Binding, seconds: f64, source: &str) -> World {
    let mut world = World::new();
    world.bind(Some(binding));
    go_back(&mut world);
    world.restart(A);
    world.pass(seconds);
    world.launch(Limits::default(), source);
    world
}

fn service(is_idempotent: bool) -> Binding {
    Binding { is_idempotent, ..Binding::new(Kind::Http, String::new()) }
}

fn ending(mut world: World) -> Value {
    result(&world.finish())[0].clone()
}

#[test]
fn only_a_get_times_out_until_a_day_has_passed() {
    for (method, seconds, error) in [
        ("get", 0.0, "TimeoutError"),
        ("post", 0.0, "InDoubt"),
        ("post", DAY - 60.0, "InDoubt"),
        ("post", DAY + 60.0, "TimeoutError"),
    ] {
        let source = timed(&format!("r.{method}('/', deadline=10)"));
        assert_eq!(ending(calling_later(service(true), seconds, &source)), error, "{seconds}");
    }
}

#[test]
fn a_refusal_of_what_may_be_a_repeat_is_withheld() {
    for (is_idempotent, seconds, status) in
        [(true, 0.0, 201), (true, 2.0 * DAY, 429), (false, 0.0, 429)]
    {
        let mut world = calling_later(service(is_idempotent), seconds, POSTER);
        let first = world.next_exchange();
        world.report(&first, response(429, 0));
        world.pass(1.0);
        if let Some(repeat) = world.exchanges.pop_front() {
            world.report(&repeat, created());
        }
        assert_eq!(result(&world.finish()), status);
    }
}

#[test]
fn the_doubt_outlasts_the_lost_history_by_a_day() {
    for (days, error) in [(3.5, "InDoubt"), (4.5, "TimeoutError")] {
        let mut world = World::new();
        world.bind(Some(service(true)));
        let source = timed("r.post('/', deadline=10)");
        let source = format!(
            "{}\ndef main():\n    sleep({})\n    return call()",
            source.replace("def main(", "def call("),
            (3.0 + days) * DAY
        );
        world.pass(1.0);
        world.launch(Limits::default(), &source);
        world.pass(3.0 * DAY);
        go_back(&mut world);
        world.restart(A);
        world.pass(days * DAY);
        assert_eq!(ending(world), error, "{days}");
    }
}

/// This is expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "it is taken for a new one")]
fn a_call_of_the_lost_history_is_in_doubt_however_late_it_is_made_again() {
    let world = calling_later(service(true), 7.0 * DAY, &timed("r.post('/', deadline=10)"));
    assert_eq!(ending(world), "InDoubt", "it is taken for a new one");
}

#[test]
fn a_transaction_that_was_waiting_out_an_outage_is_settled_by_its_database() {
    let mut world = World::new();
    world.bind(Some(Binding::new(Kind::Postgres, String::new())));
    world.launch(Limits::default(), &timed("block(10)"));
    world.fail_fence();
    world.pass(1.0);
    go_back(&mut world);
    world.pass(20.0);
    world.answer_fence(&[]);
    let outcome = result(&world.finish());
    assert!(outcome[0] == "TimeoutError" && outcome[1].as_u64() >= Some(20), "{outcome}");
}

#[test]
fn a_transaction_times_out_only_if_its_database_has_had_nothing_meanwhile() {
    let database = || Binding::new(Kind::Postgres, String::new());
    assert_eq!(ending(calling_later(database(), 0.0, &timed("block(10)"))), "InDoubt");
    for (count, error) in [(0, "TimeoutError"), (3, "InDoubt")] {
        let mut world = calling_later(database(), 0.0, &timed("block(10)"));
        let used = SlotRow { slot: Slot { number: 0, epoch: 1, count }, ..SlotRow::default() };
        if count > 0 {
            world.answer_fence(&[&used]);
            let resume = world.begin_resume();
            world.answer_fence(&[&used]);
            assert!(matches!(world.ask(A, resume), Reply::Outside(_)));
        } else {
            world.answer_fence(&[]);
        }
        let exchange = world.next_exchange();
        world.pass(11.0);
        world.report(&exchange, AttemptResult::withdrawn());
        assert_eq!(ending(world), error);
    }
}

#[test]
fn going_back_again_does_not_forget_a_databases_repeats() {
    let mut world = World::new();
    world.bind(Some(Binding::new(Kind::Postgres, String::new())));
    go_back(&mut world);
    world.restart(A);
    world.launch(Limits::default(), &timed("block(10)"));
    let used = SlotRow { slot: Slot { number: 0, epoch: 1, count: 3 }, ..SlotRow::default() };
    world.answer_fence(&[&used]);
    let resume = world.begin_resume();
    world.answer_fence(&[&used]);
    assert!(matches!(world.ask(A, resume), Reply::Outside(_)));
    go_back(&mut world);
    world.answer_fence(&[&used]);
    let exchange = world.next_exchange();
    world.pass(11.0);
    world.report(&exchange, AttemptResult::withdrawn());
    assert_eq!(ending(world), "InDoubt");
}
