//! Transactions in an outside database. The test plays the host and the database.

use serde_json::json;
use waypoint_machine::Answer;
use waypoint_place::outside::{AttemptResult, Binding, Kind, Receipt, Slot, SlotRow};
use waypoint_place::{Cancellation, Command, Cue, Exchange, Limits, Rejection, Reply, Task};

use crate::world::{A, HOME, World, failures, result, the_launch};

pub const BLOCK: &str = "
from waypoint import now, random
def main():
    with rebind('r').transaction() as db:
        print('once')
        return db.execute('a', now(), random()), db.execute('b')
";

pub fn transacting(source: &str) -> World {
    let mut world = World::new();
    world.bind(Some(Binding::new(Kind::Postgres, String::new())));
    world.launch(Limits::default(), source);
    world.answer_fence(&[]);
    world
}

impl World {
    /// The slots that are not among `used` are empty.
    #[track_caller]
    pub fn answer_fence(&mut self, used: &[&SlotRow]) {
        let exchange = self.next_exchange();
        let Task::Fence { slots, .. } = &exchange.task else { panic!("{exchange:?}") };
        let row = |slot: &Slot| {
            let used = used.iter().find(|it| it.slot.number == slot.number);
            let row = used.map_or_else(SlotRow::default, |it| SlotRow::clone(it));
            SlotRow { slot: Slot { count: row.slot.count, ..*slot }, ..row }
        };
        self.report(&exchange, AttemptResult::Fenced(slots.iter().map(row).collect()));
    }

    #[track_caller]
    pub fn fail_fence(&mut self) {
        let exchange = self.next_exchange();
        assert!(matches!(exchange.task, Task::Fence { .. }), "{exchange:?}");
        self.report(&exchange, AttemptResult::Unreachable("refused".into()));
    }

    /// Runs the next transaction, each of whose statements gets `answer`, and reports nothing.
    #[track_caller]
    pub fn transact(&mut self, answer: u32) -> (Box<Exchange>, Receipt, SlotRow) {
        let exchange = self.next_exchange();
        let Task::Transact { slot, script, .. } = &exchange.task else { panic!("{exchange:?}") };
        let mut rehearsal = script.rehearse(false);
        let receipt = loop {
            match rehearsal.advance() {
                Cue::Statement(_) => rehearsal.answer(Answer::Json(answer.to_string())),
                Cue::Commit => break rehearsal.receipt_of_commit(),
                Cue::RollBack | Cue::TooLong => break rehearsal.into_receipt(None),
            }
        };
        let row = SlotRow {
            slot: Slot { count: slot.count + 1, ..*slot },
            receipt: receipt.encode().into(),
        };
        (exchange, receipt, row)
    }
}

#[test]
fn a_new_leader_replays_a_block_that_has_committed() {
    let mut world = transacting(BLOCK);
    let (.., row) = world.transact(1);
    world.pass(5.0);
    world.fail_over(A);
    world.answer_fence(&[&row]);
    let outcome = world.finish();
    assert_eq!((result(&outcome), &*outcome.output), (json!([1, 1]), "once\n"));
    assert!(world.exchanges.is_empty());
}

#[test]
fn a_block_without_an_answer_runs_again_only_after_a_fence() {
    let mut world = transacting(BLOCK);
    let (exchange, _, first) = world.transact(1);
    world.report(&exchange, AttemptResult::Unanswered("reset".into()));
    world.answer_fence(&[]);
    let (exchange, receipt, second) = world.transact(2);
    assert!(second.slot.epoch > first.slot.epoch);
    world.report(&exchange, AttemptResult::Ended(receipt.into()));
    let outcome = world.finish();
    assert_eq!((result(&outcome), &*outcome.output), (json!([2, 2]), "once\n"));
}

#[test]
fn cancelling_waits_until_it_is_known_whether_a_block_has_committed() {
    for has_committed in [false, true] {
        let mut world = transacting(BLOCK);
        let (.., row) = world.transact(1);
        world.fail_over(A);
        world.ask(HOME, Command::Cancel(the_launch()));
        world.pass(10.0);
        world.answer_fence(has_committed.then_some(&row).as_slice());
        assert_eq!(&*world.finish().output, if has_committed { "once\n" } else { "" });
    }
}

#[test]
fn the_commit_of_a_killed_agent_does_not_pass_for_a_restore() {
    let mut world = transacting(BLOCK);
    let (.., row) = world.transact(1);
    world.ask(HOME, Command::cancelling(the_launch(), Cancellation::Killed));
    assert_eq!(failures(&world.finish()), ["Cancelled"]);
    world.fail_over(A);
    world.answer_fence(&[&row]);
    world.pass(30.0);
    assert!(world.exchanges.is_empty());
}

#[test]
fn unbinding_a_database_leaves_a_transaction_in_doubt() {
    let mut world = transacting(BLOCK);
    world.transact(1);
    world.fail_over(A);
    assert_eq!(world.try_to_bind(None), Reply::Rejected(Rejection::Busy));
    world.fail_fence();
    world.bind(None);
    assert_eq!(failures(&world.finish()), ["InDoubt"]);
}

#[test]
fn a_program_of_release_0_3_sends_no_bare_value_as_json_wherever_it_is() {
    let calls = [
        "rebind('r').execute('a', 1.5)",
        "from waypoint import resource; r = resource('r'); travel('b'); r.execute('a', 1.5)",
        "with rebind('r').transaction() as r: r.execute('a', 1.5)",
    ];
    for (call, is_old) in calls.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut world = World::new();
        world.builds_with_moving_time = is_old;
        world.bind(Some(Binding::new(Kind::Postgres, String::new())));
        world.launch(Limits::default(), &format!("def main():\n    {call}"));
        world.answer_fence(&[]);
        let exchange = world.next_exchange();
        let Task::Transact { script, .. } = &exchange.task else { panic!("{exchange:?}") };
        assert_eq!(script.takes_bare_json, !is_old, "{call}");
        assert!(matches!(script.rehearse(false).advance(), Cue::Statement(it) if it.sql == "a"));
    }
}
