//! `deadline=`, and `resource(at=)`. The test plays the host.

use serde_json::{Value, json};
use waypoint_place::outside::{AttemptResult, Binding, Kind};
use waypoint_place::{Limits, Task, VERSION_14, VERSION_15, VERSION_16};

use crate::databases::transacting;
use crate::services::{calling, created};
use crate::world::{A, World, failures, result};

/// Its result is the call's value, or the name of its exception, and how many whole seconds it took.
pub fn timed(call: &str) -> String {
    format!(
        "from waypoint import resource
r = rebind('r')
def block(deadline):
    with r.transaction(deadline=deadline) as db:
        return db.execute('a')
def main():
    began = now()
    try:
        value = {call}
    except Exception as error:
        value = type(error).__name__
    return value, int(now() - began)
"
    )
}

const POST: &str = "r.post('/a', deadline=10).status";

fn ending(mut world: World) -> Value {
    result(&world.finish())
}

#[test]
fn a_call_that_never_left_times_out_on_time_through_failovers() {
    let mut world = calling(false, &timed(POST));
    let first = world.next_exchange();
    world.report(&first, AttemptResult::Unreachable("refused".into()));
    for _ in 0..3 {
        world.pass(3.0);
        world.restart(A);
    }
    world.pass(2.0);
    while let Some(probe) = world.exchanges.pop_front() {
        assert!(matches!(probe.task, Task::Probe));
        world.report(&probe, AttemptResult::Reachable);
    }
    assert_eq!(result(&world.finish()), json!(["TimeoutError", 10]));
    assert!(world.exchanges.is_empty());
}

#[test]
fn a_request_times_out_only_if_it_can_no_longer_be_sent() {
    for (is_sent, error) in [(false, "TimeoutError"), (true, "InDoubt")] {
        for is_idempotent in [false, true] {
            let mut world = calling(is_idempotent, &timed(POST));
            let exchange = world.next_exchange();
            assert!(!is_sent || exchange.consent.claim());
            assert_eq!(result(&world.finish()), json!([error, 10]));
            assert_eq!(exchange.consent.claim(), is_sent);
            world.report(&exchange, created());
        }
    }
}

#[test]
fn an_earlier_attempt_that_may_have_left_puts_the_call_in_doubt() {
    let mut world = calling(true, &timed(POST));
    let first = world.next_exchange();
    world.report(&first, AttemptResult::Unanswered("reset".into()));
    assert_eq!(ending(world), json!(["InDoubt", 10]));

    let mut world = calling(true, &timed(POST));
    world.next_exchange();
    world.pass(9.0);
    world.fail_over(A);
    assert_eq!(ending(world), json!(["InDoubt", 10]));
}

#[test]
fn a_get_that_was_sent_times_out_and_frees_its_connection() {
    let mut world = calling(false, &timed("r.get('/a', deadline=10)"));
    let exchange = world.next_exchange();
    assert!(exchange.consent.claim());
    assert_eq!(result(&world.finish()), json!(["TimeoutError", 10]));
    assert!(exchange.consent.is_withdrawn());
}

#[test]
fn every_method_takes_a_deadline_and_zero_sends_nothing() {
    for handle in ["r", "rebind('r', True)", "resource('r')", "resource('r', at='a')"] {
        for method in ["get", "put", "post", "patch", "delete"] {
            let mut world = calling(false, &timed(&format!("{handle}.{method}('/', deadline=0)")));
            assert_eq!(result(&world.finish()), json!(["TimeoutError", 0]), "{handle}.{method}");
            assert!(world.exchanges.is_empty());
        }
    }
}

#[test]
fn a_deadline_is_a_number_that_is_not_negative() {
    for (call, error) in [
        ("r.get('/', deadline=-1)", "ValueError"),
        ("r.post('/', deadline=float('nan'))", "ValueError"),
        ("r.query('a', deadline=-0.5)", "ValueError"),
        ("r.transaction(deadline=-1)", "ValueError"),
        ("r.get('/', deadline='1')", "TypeError"),
        ("stock.get('a', deadline=1)", "TypeError"),
    ] {
        assert_eq!(ending(calling(false, &timed(call))), json!([error, 0]), "{call}");
    }
    let mut world = calling(false, &timed("r.post('/', deadline=float('inf')).status"));
    let exchange = world.next_exchange();
    world.report(&exchange, created());
    assert_eq!(ending(world)[0], 201);
}

#[test]
fn a_transaction_that_has_not_sent_its_commit_is_withdrawn() {
    for call in ["block(10)", "r.execute('a', deadline=10)", "r.query('a', deadline=10)"] {
        let mut world = transacting(&timed(call));
        let exchange = world.next_exchange();
        world.pass(10.2);
        assert!(!exchange.consent.claim());
        world.report(&exchange, AttemptResult::withdrawn());
        assert_eq!(ending(world), json!(["TimeoutError", 10]));
    }
}

#[test]
fn a_commit_that_may_have_been_sent_is_settled_first() {
    for has_committed in [false, true] {
        for fails_over in [false, true] {
            let mut world = transacting(&timed("block(10)"));
            let (exchange, _, row) = world.transact(7);
            assert!(exchange.consent.claim());
            match fails_over {
                true => world.fail_over(A),
                false => world.report(&exchange, AttemptResult::Unanswered("reset".into())),
            }
            world.fail_fence();
            world.pass(20.0);
            world.answer_fence(has_committed.then_some(&row).as_slice());
            let value = if has_committed { json!(7) } else { json!("TimeoutError") };
            assert_eq!(result(&world.finish()), json!([value, 20]));
            assert!(world.exchanges.is_empty());
        }
    }
}

#[test]
fn a_call_on_a_database_that_is_down_times_out() {
    let mut world = World::new();
    world.bind(Some(Binding::new(Kind::Postgres, String::new())));
    world.launch(Limits::default(), &timed("block(10)"));
    world.fail_fence();
    world.fail_over(A);
    assert_eq!(ending(world), json!(["TimeoutError", 10]));
}

#[test]
fn a_statement_in_a_block_has_no_deadline_of_its_own() {
    let source = timed("block(10)").replace("execute('a')", "execute('a', deadline=1)");
    let mut world = transacting(&source);
    let (exchange, receipt, _) = world.transact(1);
    world.report(&exchange, AttemptResult::Ended(receipt.into()));
    assert_eq!(ending(world)[0], "RuntimeError");
}

#[test]
fn at_reaches_another_places_service_or_table() {
    for call in
        ["get('/a')", "put('/a', b'body')", "put('/a', 'text')", "delete('/a')", "post('/a')"]
    {
        let call = format!("travel('b') or resource('r', at='a').{call}.status");
        let mut world = calling(false, &timed(&call));
        let exchange = world.next_exchange();
        world.report(&exchange, created());
        assert_eq!(ending(world)[0], 201, "{call}");
    }
    let rows = "[(t := resource('stock', True, at='b')).put('k', 1.5), str(t.add('k', 1)), t.get('l', 3), \
        str(t.scan()[0][1]), len(list(t.items())), t.delete('k'), t.get('k'), stock.get('k')]";
    let expected = json!([null, "2.5", 3, "2.5", 1, null, null, null]);
    assert_eq!(ending(calling(false, &timed(rows)))[0], expected);
    for (call, error) in [
        ("resource('r', at='nowhere') and 'lazy'", "lazy"),
        ("resource('r', at='nowhere').get('/a')", "NoSuchResource"),
        ("resource('r', at='nowhere').post('/a')", "NoSuchResource"),
        ("resource('r', at='').scan()", "NoSuchResource"),
        ("resource('r', at='b').get('/a')", "NoSuchResource"),
        ("resource('r', at='b').post('/a')", "NoSuchResource"),
        ("resource('r', at='a').scan()", "TypeError"),
        ("resource('stock', at='b').post('/a')", "TypeError"),
        ("resource('stock', at='b').put('k', b'')", "TypeError"),
        ("resource('r', at=1)", "TypeError"),
    ] {
        assert_eq!(ending(calling(false, &timed(call)))[0], error, "{call}");
    }
}

#[test]
fn a_cluster_that_is_not_finalized_stops_what_it_cannot_store() {
    let calls =
        [POST, "resource('r', at='a').get('/')", "spawn(int).join(1)", "spawn(int).cancel()"];
    for call in calls {
        let mut world = World::new();
        world.edit_directory(|it| it.cluster_version = VERSION_14);
        world.launch(Limits::default(), &timed(call));
        let outcome = world.finish();
        assert_eq!(failures(&outcome), ["Unsupported"]);
        let message = &outcome.result.as_ref().unwrap_err().failure.message;
        assert!(message.contains("upgrade finalize"), "{message}");
    }
}

#[test]
fn a_transaction_that_has_sent_no_commit_times_out_after_a_failover_while_its_database_is_down() {
    for has_had_a_conflict in [false, true] {
        let mut world = transacting(&timed("block(10)"));
        if has_had_a_conflict {
            let first = world.next_exchange();
            world.report(&first, AttemptResult::Aborted("conflict".into()));
        }
        assert!(!world.next_unready_exchange().consent.claim());
        world.fail_over(A);
        world.fail_fence();
        assert_eq!(ending(world), json!(["TimeoutError", 10]));
    }
}

/// A second block begins as the first ends. Returns whether it has to wait for its mark.
fn at_a_busy_database() -> (World, bool) {
    let mut world = transacting(&timed("[block(10), block(10)]"));
    let (first, receipt, _) = world.transact(7);
    world.report(&first, AttemptResult::Ended(receipt.into()));
    let lacks_mark = world.next_unready_exchange().consent.lacks_mark();
    (world, lacks_mark)
}

#[test]
fn a_transaction_at_a_busy_database_does_not_wait_for_its_mark() {
    assert!(!at_a_busy_database().1);
}

#[test]
#[should_panic(expected = "it waits for the database")]
fn known_issue_a_transaction_at_a_busy_database_times_out_after_a_failover() {
    let (mut world, _) = at_a_busy_database();
    world.fail_over(A);
    world.fail_fence();
    world.pass(20.0);
    assert_eq!(world.summary(crate::world::HOME).launches_running, 0, "it waits for the database");
}

#[test]
fn a_commit_is_still_settled_if_its_leader_has_lost_the_answer_or_needed_no_mark() {
    for version in [VERSION_15, VERSION_16] {
        for is_reported in [false, true] {
            let mut world = World::at_version(version);
            world.bind(Some(Binding::new(Kind::Postgres, String::new())));
            world.launch(Limits::default(), &timed("block(10)"));
            world.answer_fence(&[]);
            let (exchange, receipt, row) = world.transact(7);
            assert!(exchange.consent.claim());
            world.edit_directory(|it| it.cluster_version = VERSION_16);
            world.pass(1.0);
            if is_reported {
                world.report(&exchange, AttemptResult::Unanswered("reset".into()));
                world.exchanges.clear();
            }
            world.fail_over(A);
            if !is_reported {
                world.report(&exchange, AttemptResult::Ended(receipt.into()));
            }
            world.fail_fence();
            world.pass(20.0);
            world.answer_fence(&[&row]);
            assert_eq!(ending(world)[0], 7);
        }
    }
}
