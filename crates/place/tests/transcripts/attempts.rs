//! Nothing has its effect outside the cluster after a kill, a loss or an unbinding has ended it. The test plays the host.

use std::collections::BTreeMap;

use waypoint_place::outside::{AttemptResult, Binding, Kind};
use waypoint_place::{Body, Cancellation, Command, Limits, Rejection, Reply};

use crate::databases::{BLOCK, transacting};
use crate::services::{POSTER, calling, created};
use crate::world::{A, B, HOME, World, failures, result, the_launch};

const BUSY: Reply = Reply::Rejected(Rejection::Busy);

const REMOTE_POSTER: &str = "
from waypoint import resource
def main():
    service = resource('r')
    travel('b')
    return service.post('/a').status
";

impl World {
    fn kill(&mut self) {
        self.ask(HOME, Command::cancelling(the_launch(), Cancellation::Killed));
    }

    #[track_caller]
    fn assert_agent_stays(&mut self, seconds: f64) {
        self.pass(seconds);
        assert_eq!(self.state(A).agents(), 1);
    }
}

#[test]
fn an_attempt_that_has_sent_nothing_is_withdrawn_by_whatever_ends_it() {
    let endings: [fn(&mut World, Kind); 4] = [
        |world, _| world.kill(),
        |world, _| world.bind(None),
        |world, kind| world.bind(Some(Binding::new(kind, "elsewhere".into()))),
        |world, _| world.fail_over(A),
    ];
    for (number, end) in endings.into_iter().enumerate() {
        for mut world in [transacting(BLOCK), calling(false, POSTER)] {
            let exchange = world.next_exchange();
            end(&mut world, exchange.binding.kind);
            world.pass(2.0);
            assert!(!exchange.consent.claim(), "{number}: {exchange:?}");
        }
    }
}

#[test]
fn a_cancellation_that_does_not_kill_lets_an_attempt_finish() {
    for mut world in [transacting(BLOCK), calling(false, POSTER)] {
        let exchange = world.next_exchange();
        world.ask(HOME, Command::Cancel(the_launch()));
        world.assert_agent_stays(2.0);
        assert!(exchange.consent.claim());
    }
}

#[test]
fn a_kill_waits_for_a_commit_that_was_sent_until_a_fence_has_stopped_it() {
    for fails_over in [false, true] {
        let mut world = transacting(BLOCK);
        let (exchange, ..) = world.transact(1);
        assert!(exchange.consent.claim());
        world.kill();
        world.assert_agent_stays(20.0);
        match fails_over {
            true => world.fail_over(A),
            false => world.report(&exchange, AttemptResult::Unanswered("reset".into())),
        }
        world.fail_fence();
        world.assert_agent_stays(20.0);
        world.answer_fence(&[]);
        assert_eq!(failures(&world.finish()), ["Cancelled"]);
    }
}

#[test]
fn a_new_leader_knows_that_no_commit_was_sent_during_an_outage() {
    for has_ended in [false, true] {
        let mut world = transacting(BLOCK);
        let exchange = world.next_exchange();
        world.report(&exchange, AttemptResult::Unreachable("refused".into()));
        world.fail_fence();
        if has_ended {
            world.answer_fence(&[]);
        }
        world.fail_over(A);
        world.kill();
        world.pass(5.0);
        assert_eq!(world.state(A).agents(), u64::from(has_ended));
    }
}

#[test]
fn a_killed_transaction_that_meets_a_conflict_at_its_commit_cannot_run_again() {
    let mut world = transacting(BLOCK);
    let exchange = world.next_exchange();
    assert!(exchange.consent.claim());
    world.kill();
    world.assert_agent_stays(2.0);
    exchange.consent.give_back();
    assert!(!exchange.consent.claim());
    assert_eq!(failures(&world.finish()), ["Cancelled"]);
}

#[test]
fn a_kill_waits_until_an_earlier_leader_has_withdrawn_its_request() {
    let mut world = calling(false, POSTER);
    let exchange = world.next_exchange();
    world.fail_over(A);
    world.kill();
    world.assert_agent_stays(1.0);
    world.report(&exchange, AttemptResult::UnderWay);
    world.pass(1.0);
    assert_eq!(world.state(A).agents(), 0);
}

#[test]
fn an_unbinding_waits_for_a_commit_that_was_sent() {
    for fails_over in [false, true] {
        let mut world = transacting(BLOCK);
        let (exchange, receipt, row) = world.transact(1);
        assert!(exchange.consent.claim());
        assert_eq!(world.try_to_bind(None), BUSY);
        if fails_over {
            world.fail_over(A);
            assert_eq!(world.try_to_bind(None), BUSY);
            world.answer_fence(&[&row]);
        } else {
            world.report(&exchange, AttemptResult::Ended(receipt.into()));
        }
        world.bind(None);
        assert_eq!(result(&world.finish()), serde_json::json!([1, 1]));
    }
}

#[test]
fn an_unbinding_that_is_given_up_leaves_the_database_in_use() {
    let mut world = transacting(BLOCK);
    world.next_exchange();
    world.fail_over(A);
    assert_eq!(world.try_to_bind(None), BUSY);
    world.answer_fence(&[]);
    assert!(world.next_exchange().consent.claim());
}

#[test]
fn the_next_binding_does_not_carry_a_call_from_before_an_unbinding() {
    for fails_over in [false, true] {
        let mut world = calling(false, POSTER);
        let exchange = world.next_exchange();
        world.bind(None);
        world.bind(Some(Binding::clone(&exchange.binding)));
        if fails_over {
            world.fail_over(A);
        }
        world.report(&exchange, AttemptResult::withdrawn());
        assert_eq!(failures(&world.finish()), ["NoSuchResource"]);
    }
}

#[test]
fn a_request_that_left_under_a_plain_binding_is_not_repeated_under_an_idempotent_one() {
    for fails_over in [false, true] {
        let mut world = calling(false, POSTER);
        let exchange = world.next_exchange();
        assert!(exchange.consent.claim());
        world.bind(Some(Binding { is_idempotent: true, ..Binding::clone(&exchange.binding) }));
        match fails_over {
            true => world.fail_over(A),
            false => world.report(&exchange, AttemptResult::Unanswered("reset".into())),
        }
        assert_eq!(result(&world.finish()), "in doubt");
    }
}

#[test]
fn the_call_of_an_agent_that_is_lost_is_withdrawn() {
    let mut world = calling(false, REMOTE_POSTER);
    let exchange = world.next_exchange();
    crate::talk::lose(&mut world, B, A);
    assert!(!exchange.consent.claim());
    world.report(&exchange, AttemptResult::withdrawn());
    world.pass(30.0);
    assert!(world.exchanges.is_empty());
}

#[test]
fn an_old_copy_that_has_a_call_in_hand_halts_if_it_has_forgotten_a_letter() {
    let [mut old, mut new] = [(); 2].map(|()| calling(false, REMOTE_POSTER));
    old.next_exchange();
    old.pass(2.0);
    let exchange = new.next_exchange();
    new.report(&exchange, created());
    new.finish();
    old.reconcile_a_with(new.offers_of_a_decided_at_b());
    assert!(old.summary(A).is_halted);
}

#[test]
fn an_old_copy_doubts_a_request_that_it_may_have_sent_without_telling_anybody() {
    let mut world = calling(false, POSTER);
    let exchange = world.next_exchange();
    world.report(&exchange, AttemptResult::Unreachable("refused".into()));
    world.reconcile_a_with(Vec::new());
    world.fail_over(A);
    assert_eq!(result(&world.finish()), "in doubt");
}

#[test]
fn a_call_from_another_place_waits_for_room_and_can_be_killed_meanwhile() {
    let source = REMOTE_POSTER.replace("'/a'", "'/a', data=sleep(5) or bytes(1 << 20)");
    let mut world = calling(false, &source);
    world.pass(2.0);
    world.room = |place, bytes| match place {
        A => crate::outcome_copies::no_room(place, bytes),
        _ => Default::default(),
    };
    world.pass(20.0);
    assert!(world.exchanges.is_empty());
    world.kill();
    assert_eq!(failures(&world.finish()), ["Cancelled"]);
}

#[test]
fn a_block_does_not_commit_if_its_agent_could_not_be_stored_afterwards() {
    let source = "
def main():
    kept = []
    while True:
        with rebind('r').transaction() as db:
            db.execute('a')
            print('paid')
            kept.append([f'line {len(kept)}/{each}' for each in range(5000)])
";
    let mut world = World::new();
    world.bind(Some(Binding::new(Kind::Postgres, String::new())));
    world.launch(Limits { memory_bytes: 4 << 20, ..Limits::default() }, source);
    world.answer_fence(&[]);
    let mut commits = 0;
    while world.state(A).agents() > 0 {
        let (exchange, receipt, _) = world.transact(1);
        commits += usize::from(receipt != receipt.clone().without_writes());
        world.report(&exchange, AttemptResult::Ended(receipt.into()));
        world.pass(1.0);
    }
    let outcome = world.finish();
    assert_eq!(failures(&outcome), ["BudgetExceeded"]);
    assert_eq!(outcome.output.lines().count(), commits);
}

#[test]
fn a_home_that_has_handed_over_leaves_the_joins_that_it_owed_to_its_successor() {
    let source = "
def listen():
    receive()
def plan(listeners):
    sleep(30)
    for each in listeners:
        send(each, 1)
    return 'plan' * 700_000
def join(planner):
    planner.join()
    try:
        return len(receive(timeout=20))
    except TimeoutError:
        return 0
def main():
    planner = spawn(plan, [spawn(listen) for _ in range(5000)])
    joiners = [spawn(join, planner) for _ in range(10)]
    return sum(each.join() for each in joiners)
";
    let mut world = World::new();
    world.set_capacity(A, 10_000);
    world.launch(Limits::default(), source);
    world.pass(20.0);
    let mut has_planned = false;
    while !has_planned {
        let message = world.intercept(A, HOME);
        has_planned = matches!(message.body, Body::Offer { .. }) && message.cargo_bytes() > 2 << 20;
        world.deliver(&message);
    }
    let unsettled = world.summary(HOME).unsettled as usize;
    assert!(unsettled > 5000, "{unsettled}");
    world.ask(HOME, Command::Freeze { attempt: 1, successor: B, drops_tables: true });
    // So many verdicts at once fill the open record, and leave the outbox empty.
    let mut verdicts = BTreeMap::new();
    for _ in 0..10 * unsettled {
        let message = world.intercept(A, HOME);
        if matches!(message.body, Body::Verdict { .. }) {
            verdicts.insert(message.sequence, message);
        } else {
            world.deliver(&message);
        }
        if verdicts.len() == unsettled {
            break;
        }
    }
    assert_eq!(verdicts.len(), unsettled);
    verdicts.into_values().for_each(|it| world.enqueue(it));
    world.retire(HOME, B);
    assert_eq!(result(&world.finish()), 0);
}
