//! A database that has gone back is noticed, however it was bound. The test plays the host and the database.

use waypoint_place::outside::{AttemptResult, Binding, Divergence, Kind, SlotRow};
use waypoint_place::{Command, OutsideCommand, OutsideReply, Rejection, Reply, Task};

use crate::databases::transacting;
use crate::world::{A, World};

/// It goes on through unbindings.
const WRITER: &str = "
def main():
    while True:
        try:
            rebind('r').execute('a')
        except Exception:
            sleep(1)
";

/// Returns the slot that has been used.
fn after_a_commit() -> (World, SlotRow) {
    let mut world = transacting(WRITER);
    let row = world.commit_next();
    (world, row)
}

impl World {
    #[track_caller]
    fn commit_next(&mut self) -> SlotRow {
        let (exchange, receipt, row) = self.transact(1);
        assert!(exchange.consent.claim());
        self.report(&exchange, AttemptResult::Ended(receipt.into()));
        row
    }

    fn unbind_and_bind(&mut self, url: &str) {
        let exchange = self.next_exchange();
        self.bind(None);
        self.report(&exchange, AttemptResult::withdrawn());
        self.flush(A);
        self.restart(A);
        self.bind(Some(Binding::new(Kind::Postgres, url.to_owned())));
    }

    fn trouble(&mut self) -> String {
        match self.ask(A, OutsideCommand::List.into()) {
            Reply::Outside(OutsideReply::Resources(all)) => {
                all[0].trouble.clone().unwrap_or_default()
            }
            other => panic!("{other:?}"),
        }
    }

    pub fn begin_resume(&mut self) -> Command {
        let Reply::Session(session) = self.ask(A, Command::OpenSession) else { panic!() };
        let resume = Command::from(OutsideCommand::Resume { name: "r".into(), session });
        assert_eq!(self.ask(A, resume.clone()), Reply::Rejected(Rejection::Busy));
        resume
    }
}

#[test]
fn a_database_that_went_back_while_it_was_unbound_is_noticed_at_any_address() {
    for url in ["", "postgresql://another:login@?sslmode=require", "moved"] {
        let (mut world, saved) = after_a_commit();
        world.commit_next();
        world.unbind_and_bind(url);
        world.answer_fence(&[&saved]);
        assert!(world.trouble().contains("lacks 1 transactions"), "{url}: {}", world.trouble());
    }
}

#[test]
fn a_name_goes_to_another_database_and_back_with_no_alarm() {
    let (mut world, first) = after_a_commit();
    world.unbind_and_bind("second");
    world.answer_fence(&[]);
    world.commit_next();
    let second = world.commit_next();
    for (url, row) in [("", first), ("second, moved", second)] {
        world.unbind_and_bind(url);
        world.answer_fence(&[&row]);
        assert_eq!(world.commit_next().slot.count, row.slot.count + 1);
    }
}

#[test]
fn a_commit_that_an_unbinding_left_in_doubt_does_not_pass_for_a_restore() {
    let mut world = transacting(WRITER);
    let (exchange, _, row) = world.transact(1);
    world.fail_over(A);
    world.try_to_bind(None);
    world.fail_fence();
    world.bind(None);
    world.bind(Some(Binding::clone(&exchange.binding)));
    world.answer_fence(&[&row]);
    let next = world.commit_next().slot;
    assert!(next.count == 2 && next.epoch > row.slot.epoch);
}

#[test]
fn a_void_baseline_stops_all_transactions_until_every_slot_has_been_read() {
    let source = format!(
        "{}def main():\n    spawn(write), spawn(write), write()",
        WRITER.replace("main", "write")
    );
    let mut world = transacting(&source);
    let (sent, receipt, _) = world.transact(1);
    let [noticing, waiting] = [(); 2].map(|()| world.next_exchange());
    assert!(sent.consent.claim());
    let Task::Transact { baseline, .. } = &noticing.task else { panic!() };
    baseline.void();
    world.report(&noticing, AttemptResult::Unreachable("another server".into()));
    assert!(!waiting.consent.claim());
    world.report(&waiting, AttemptResult::withdrawn());
    world.pass(5.0);
    assert!(world.exchanges.is_empty());
    world.report(&sent, AttemptResult::Ended(receipt.into()));
    world.answer_fence(&[]);
    assert!(world.trouble().contains("lacks 1 transactions"));
}

#[test]
fn a_resume_takes_back_the_attempts_that_hold_slots() {
    let (mut world, row) = after_a_commit();
    let exchange = world.next_exchange();
    let resume = world.begin_resume();
    world.pass(0.5);
    assert!(!exchange.consent.claim());
    world.report(&exchange, AttemptResult::withdrawn());
    world.answer_fence(&[&row]);
    assert_eq!(world.ask(A, resume), Reply::Outside(OutsideReply::Resumed(Divergence::default())));
}

#[test]
fn a_resume_that_was_given_up_accepts_nothing() {
    let (mut world, _) = after_a_commit();
    let exchange = world.next_exchange();
    world.begin_resume();
    world.report(&exchange, AttemptResult::withdrawn());
    world.pass(10.0);
    world.answer_fence(&[]);
    assert!(world.trouble().contains("lacks 1 transactions"));
}
