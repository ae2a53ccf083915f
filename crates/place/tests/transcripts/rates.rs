//! A binding's `rate` and `retry_on`. The test plays the host.

use std::sync::Arc;

use serde_json::json;
use waypoint_machine::Answer;
use waypoint_place::outside::{AttemptResult, Binding, Kind, Manners};
use waypoint_place::{Command, Limits, Task};

use crate::deadlines::timed;
use crate::services::{POSTER, created};
use crate::world::{A, HOME, World, failures, result, the_launch};

pub fn service(rate: Option<u32>, retry_on: &[u16]) -> Option<Binding> {
    let manners = Manners { rate, retry_on: retry_on.to_vec() };
    Some(Binding { manners, ..Binding::new(Kind::Http, String::new()) })
}

pub fn response(status: u16, retry_after: u64) -> AttemptResult {
    let head = json!([status, [["retry-after", retry_after.to_string()]]]);
    AttemptResult::Answered(Answer::Bytes(format!("{head}\n").into()))
}

fn calling(binding: Option<Binding>, source: &str) -> World {
    let mut world = World::new();
    world.bind(binding);
    world.launch(Limits::default(), source);
    world
}

#[test]
fn no_second_has_more_attempts_than_the_rate_through_failovers_and_outages() {
    const TICKS_A_SECOND: usize = 50;
    let source = "def main(): return len([it.join() for it in [spawn(rebind('r').get, '/') for _ in range(100)]])";
    let (mut world, mut sent, mut stalled) =
        (calling(service(Some(10), &[]), source), vec![], vec![]);
    for tick in 0..20 * TICKS_A_SECOND {
        world.pass(1.0 / TICKS_A_SECOND as f64);
        stalled.extend(world.exchanges.drain(..));
        match tick {
            160 => world.fail_over(A),
            170 => world.restart(A),
            // No connection completes for three seconds, and then all do.
            400..550 => continue,
            _ => {}
        }
        for exchange in stalled.drain(..).filter(|it| it.consent.claim()) {
            sent.push(tick);
            world.report(&exchange, created());
        }
    }
    assert!(sent.windows(11).all(|it| it[10] - it[0] >= TICKS_A_SECOND), "{sent:?}");
    assert_eq!((sent.len(), result(&world.finish())), (100, json!(100)));
}

#[test]
fn a_declined_call_waits_for_its_retry_after_through_a_failover() {
    let mut world = calling(service(None, &[429, 503]), POSTER);
    let first = world.next_exchange();
    world.report(&first, response(429, 100));
    world.pass(50.0);
    world.restart(A);
    world.pass(49.0);
    assert!(world.exchanges.is_empty());
    for status in [503, 500] {
        let exchange = world.next_exchange();
        assert!(matches!(exchange.task, Task::Http { .. }));
        world.report(&exchange, response(status, 0));
    }
    assert_eq!(result(&world.finish()), 500);
}

#[test]
fn a_declined_call_has_had_no_effect_for_a_deadline_a_cancellation_or_an_unbinding() {
    let declined = |source: &str| {
        let mut world = calling(service(None, &[429]), source);
        let first = world.next_exchange();
        assert!(first.consent.claim());
        world.report(&first, response(429, u64::MAX));
        world
    };
    let mut world = declined(&timed("r.post('/', deadline=10)"));
    assert_eq!(result(&world.finish()), json!(["TimeoutError", 10]));
    let mut world = declined(POSTER);
    world.ask(HOME, Command::Cancel(the_launch()));
    assert_eq!(failures(&world.finish()), ["Cancelled"]);
    let mut world = declined(POSTER);
    world.bind(None);
    assert_eq!(failures(&world.finish()), ["NoSuchResource"]);
}

#[test]
fn a_status_is_judged_by_the_binding_under_which_its_request_left() {
    let mut world = calling(service(None, &[]), POSTER);
    let first = world.next_exchange();
    assert!(first.consent.claim());
    world.bind(service(None, &[503]));
    world.report(&first, response(503, 0));
    assert_eq!(result(&world.finish()), 503);
}

/// 200 agents call again and again. Returns how many calls are answered in the last 10 of 20 seconds.
fn answers_under_overload(call: &str, batches: usize) -> usize {
    const TICKS_A_SECOND: usize = 50;
    let source = format!(
        "def ask():
    while True:
        try: rebind('r').{call}
        except Exception: pass
def main(): travel('a'); [it.join() for it in [spawn(ask) for _ in range({})]]",
        200 / batches
    );
    let mut world = World::new();
    world.bind(service(Some(20), &[]));
    let mut launch = world.new_launch(Limits::default(), &source, "[]");
    for batch in 0..batches {
        Arc::make_mut(&mut launch.terms).launch.batch = batch.to_string().into();
        world.tell(HOME, Command::Launch(launch.clone()));
    }
    let (mut sent, mut answers) = (std::collections::VecDeque::new(), 0);
    for tick in 0..20 * TICKS_A_SECOND {
        world.pass(1.0 / TICKS_A_SECOND as f64);
        for exchange in Vec::from_iter(world.exchanges.drain(..)) {
            world.get_ready(&exchange);
            _ = exchange.consent.claim();
            sent.push_back((tick + TICKS_A_SECOND * 3 / 10, exchange));
        }
        while let Some((_, exchange)) = sent.pop_front_if(|(due, _)| *due <= tick) {
            let is_wanted = !exchange.consent.is_unwanted();
            answers += usize::from(is_wanted && tick >= 10 * TICKS_A_SECOND);
            let is_withdrawn = exchange.consent.is_withdrawn();
            world.report(
                &exchange,
                if is_withdrawn { AttemptResult::withdrawn() } else { created() },
            );
        }
    }
    answers
}

#[test]
fn deadlines_waste_few_turns_under_overload() {
    let without = answers_under_overload("post('/')", 1);
    for call in ["post('/', deadline=2)", "get('/', deadline=2)", "post('/', deadline=0.5)"] {
        for batches in [1, 200] {
            let with = answers_under_overload(call, batches);
            assert!(
                without > 100 && 2 * with >= without,
                "{call}, {batches}: {with} and {without}"
            );
        }
    }
}

/// This is expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "most turns are wasted")]
fn short_deadlines_waste_few_turns_if_each_batch_has_a_few_calls() {
    let [with, without] =
        ["post('/', deadline=0.5)", "post('/')"].map(|it| answers_under_overload(it, 50));
    assert!(2 * with >= without, "most turns are wasted");
}

#[test]
fn quick_calls_with_a_deadline_keep_their_turn_among_their_owners_slow_ones() {
    const TICKS_A_SECOND: usize = 50;
    for slow in ["get('/slow')", "get('/slow', deadline=30)"] {
        // Ten slow calls wait at any time, so each call waits for about a second.
        let source = format!(
            "def export():
    for _ in range(8): rebind('r').{slow}
def quote():
    return len([rebind('r').get('/quick', deadline=3) for _ in range(6)])
def main():
    exports = [spawn(export) for _ in range(30)]
    sleep(5)
    quotes = [spawn(quote) for _ in range(3)]
    return [it.join() for it in exports + quotes][30:]"
        );
        let (mut world, mut sent) = (calling(service(Some(10), &[]), &source), Vec::new());
        for tick in 0..40 * TICKS_A_SECOND {
            world.pass(1.0 / TICKS_A_SECOND as f64);
            for exchange in Vec::from_iter(world.exchanges.drain(..)) {
                _ = exchange.consent.claim();
                let is_slow = matches!(&exchange.task, Task::Http { request, .. } if request.target.contains("slow"));
                sent.push((tick + usize::from(is_slow) * 2 * TICKS_A_SECOND, exchange));
            }
            for (_, exchange) in sent.extract_if(.., |(due, _)| *due <= tick) {
                world.report(&exchange, created());
            }
        }
        assert_eq!(result(&world.finish()), json!([6, 6, 6]), "{slow}");
    }
}

/// This is expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "it may notice them all at once")]
fn a_service_that_is_slow_to_notice_requests_counts_no_more_than_its_rate() {
    let source =
        "def main(): [it.join() for it in [spawn(rebind('r').get, '/') for _ in range(20)]]";
    let (mut world, mut unanswered) = (calling(service(Some(3), &[]), source), 0);
    for _ in 0..50 {
        world.pass(0.1);
        unanswered += world.exchanges.drain(..).filter(|it| it.consent.claim()).count();
    }
    assert!(unanswered <= 3, "it may notice them all at once");
}
