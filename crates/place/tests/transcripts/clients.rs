//! Outside clients and their sessions.

use std::time::Duration;

use serde_json::json;
use waypoint_machine::{Answer, TableOperation};
use waypoint_place::{Command, Limits, Once, Read, Rejection, Reply, SessionId};

use crate::world::{A, HOME, World, result, the_launch};

fn open_session(world: &mut World) -> SessionId {
    let Reply::Session(session) = world.ask(A, Command::OpenSession) else { panic!() };
    session
}

fn write(session: SessionId, number: u64, operations: Vec<TableOperation>) -> Command {
    Command::Table { name: "stock".into(), operations, once: Some(Once { session, number }) }
}

fn add_one() -> TableOperation {
    TableOperation::Add { key: "count".to_owned(), amount: "1".to_owned() }
}

#[test]
fn a_write_applies_once_across_leaders() {
    let mut world = World::new();
    let session = open_session(&mut world);
    let first = write(session, 1, vec![add_one()]);
    world.tell(A, first.clone());
    for _ in 0..2 {
        world.fail_over(A);
        assert_eq!(world.ask(A, first.clone()), Reply::Answers(vec![Answer::Json("1".into())]));
    }
    world.ask(A, write(session, 2, vec![add_one()]));
    assert_eq!(world.ask(A, first), Reply::Rejected(Rejection::Superseded));
    assert_eq!(world.row(A, "count"), Some(json!(2)));
}

/// Makes a write with a large answer, and then one in each of 40 other sessions. Returns the first
/// session, its write and the reply to that.
fn crowd_out_large_answers(world: &mut World) -> (SessionId, Command, Reply) {
    let (key, value) = ("large".to_owned(), format!("\"{}\"", "x".repeat(900_000)));
    let session = open_session(world);
    world.ask(A, write(session, 1, vec![TableOperation::Put { key: key.clone(), value }]));
    let operations = vec![TableOperation::Get { key }, add_one()];
    let first = write(session, 2, operations.clone());
    let reply = world.ask(A, first.clone());
    for _ in 0..40 {
        let other = open_session(world);
        world.ask(A, write(other, 1, operations.clone()));
    }
    (session, first, reply)
}

#[test]
fn a_session_outlasts_the_large_answers_of_others() {
    let mut world = World::new();
    let (session, first, reply) = crowd_out_large_answers(&mut world);
    let again = world.ask(A, first);
    assert!(again == reply || again == Reply::Rejected(Rejection::AnswersGone));
    let next = world.ask(A, write(session, 3, vec![add_one()]));
    assert_eq!(next, Reply::Answers(vec![Answer::Json("42".into())]));
}

#[test]
fn a_repeated_write_whose_answers_are_gone_is_told_that_it_has_applied() {
    let mut world = World::new();
    let (_, first, _) = crowd_out_large_answers(&mut world);
    world.fail_over(A);
    assert_eq!(world.ask(A, first), Reply::Rejected(Rejection::AnswersGone));
}

#[test]
fn a_stray_copy_of_a_write_whose_condition_failed_does_not_apply_once_that_holds() {
    let mut world = World::new();
    let (session, other) = (open_session(&mut world), open_session(&mut world));
    let clause = Box::new(waypoint_machine::Clause::Equals("1".into()));
    let checked =
        write(session, 1, vec![TableOperation::Clause { key: "count".into(), clause }, add_one()]);
    let reply = world.ask(A, checked.clone());
    assert!(matches!(reply, Reply::Rejected(Rejection::ConditionFailed(_))));
    world.ask(A, write(other, 1, vec![add_one()]));
    world.fail_over(A);
    assert_eq!(world.ask(A, checked), reply);
    assert_eq!(world.row(A, "count"), Some(1.into()));
}

/// A session keeps its last answers, at every replica.
#[test]
fn a_small_request_cannot_ask_for_a_vast_answer() {
    let mut world = World::new();
    let session = open_session(&mut world);
    let (key, value) = ("large".to_owned(), format!("\"{}\"", "x".repeat(1 << 20)));
    world.ask(A, write(session, 1, vec![TableOperation::Put { key: key.clone(), value }]));

    let mut operations = vec![TableOperation::Get { key }; 600];
    let read = Command::Table { name: "stock".into(), operations: operations.clone(), once: None };
    assert!(matches!(world.ask(A, read), Reply::Rejected(Rejection::Invalid(_))));

    operations.truncate(40);
    operations.push(add_one());
    let reply = world.ask(A, write(session, 2, operations));
    assert!(matches!(reply, Reply::Rejected(Rejection::Invalid(_))));
    assert_eq!(world.row(A, "count"), None);
}

#[test]
fn a_scan_sees_its_own_steps_writes_before_and_after_an_earlier_scan() {
    let source = "
def keys():
    return ''.join(key for key, _ in stock.scan())
def main():
    for key in 'bdf':
        stock.put(key, 0)
    sleep(0)
    seen = [keys()]
    stock.put('a', 0)
    stock.delete('d')
    seen.append(keys())
    stock.put('d', 0)
    stock.delete('b')
    return seen + [keys()]
";
    assert_eq!(result(&World::run(Limits::default(), source)), json!(["bdf", "abf", "adf"]));
}

#[test]
fn a_late_change_of_capacity_does_not_undo_a_newer_one() {
    let mut world = World::new();
    let repeated = Command::SetCapacity { capacity: 1, session: open_session(&mut world) };
    let delayed = Command::SetCapacity { capacity: 2, session: open_session(&mut world) };
    world.ask(A, repeated.clone());
    assert_eq!(world.summary(A).capacity, 1);
    world.set_capacity(A, 3);
    world.fail_over(A);
    assert_eq!([world.ask(A, repeated), world.ask(A, delayed)], [Reply::Done, Reply::Done]);

    let unopened = Command::SetCapacity { capacity: 4, session: SessionId(99) };
    assert!(matches!(world.ask(A, unopened), Reply::Rejected(Rejection::Invalid(_))));
    assert_eq!(world.summary(A).capacity, 3);
}

/// No one leader lasts for the whole sleep.
#[test]
fn a_sleeper_at_a_busy_place_wakes_though_the_clock_went_back_and_the_lead_keeps_moving() {
    let mut world = World::new();
    world.set_clock_ahead(A, 5 * 3600);
    world.launch(Limits::default(), "def main():\n    sleep(2)\n");
    world.pass(0.1);
    world.set_clock_ahead(A, 0);
    assert_eq!(world.summary(A).agents, 1);
    for _ in 0..5 {
        world.fail_over(A);
        world.pass(1.0);
        world.row(A, "count");
    }
    assert_eq!(world.summary(A).agents, 0);
}

/// It fell asleep while its host's clock was five hours ahead.
fn world_with_a_sleeper_ahead(seconds: u32) -> World {
    let mut world = World::new();
    world.set_clock_ahead(A, 5 * 3600);
    world.launch(Limits::default(), &format!("def main():\n    sleep({seconds})\n"));
    world.pass(0.1);
    world.set_clock_ahead(A, 0);
    world
}

/// Every tenure counts in full, so it wakes in the first one that ends after its time.
#[test]
fn a_sleeper_at_an_idle_place_wakes_though_the_clock_went_back_and_the_lead_keeps_moving() {
    for tenure_seconds in [0.5, 3.0, 45.0] {
        let mut world = world_with_a_sleeper_ahead(100);
        let mut passed_seconds = 0.0;
        for _ in 0..(100.0 / tenure_seconds) as u32 + 1 {
            world.fail_over(A);
            world.think(A);
            world.pass(tenure_seconds);
            passed_seconds += tenure_seconds;
            assert!(passed_seconds >= 99.9 || world.summary(A).agents == 1, "it woke early");
        }
        assert_eq!(world.summary(A).agents, 0, "with tenures of {tenure_seconds} s");
    }
}

#[test]
fn an_idle_place_does_not_keep_recording_its_clock() {
    let mut on_time = World::new();
    on_time.launch(Limits::default(), "def main():\n    sleep(1000)\n");
    for mut world in [on_time, world_with_a_sleeper_ahead(1)] {
        world.pass(60.0);
        let stored_bytes = world.stored_bytes();
        world.pass(600.0);
        assert_eq!(world.stored_bytes(), stored_bytes);
    }
}

#[test]
fn a_held_batch_takes_no_launch_until_the_hold_ends() {
    let mut world = World::new();
    let hold = |holder, seconds| Command::HoldLaunches {
        batch: the_launch().batch,
        holder,
        time: Duration::from_secs(seconds),
    };
    let launch = world.new_launch(Limits::default(), "def main(): pass", "[]");
    world.ask(HOME, hold(1, 1000));
    world.ask(HOME, hold(2, 10));
    world.ask(HOME, hold(1, 0));
    world.fail_over(HOME);
    assert_eq!(world.submit(launch.clone()), Reply::Rejected(Rejection::HomeBusy(HOME)));
    world.pass(11.0);
    assert_eq!(world.submit(launch), Reply::Done);
}

#[test]
fn a_dump_is_one_snapshot_in_pages_that_fit() {
    let mut world = World::new();
    let session = open_session(&mut world);
    let put = |key: &str, value: &str| TableOperation::Put { key: key.into(), value: value.into() };
    let large = "7".repeat(100);
    world.ask(A, write(session, 1, vec![put("a", "1"), put("b", &large), put("c", "3")]));
    let page = |from, bytes_max| Command::Read {
        read: Box::new(Read::Rows { name: "stock".into(), from }),
        bytes_max,
    };
    let Reply::Rows { json, next } = world.ask(A, page(None, 50)) else { panic!() };
    assert_eq!(json, r#"[["a",1]]"#);
    world.ask(A, write(session, 2, vec![put("c", "4")]));
    assert_eq!(world.ask(A, page(next.clone(), 50)), Reply::Rejected(Rejection::NeedsRoom(108)));
    let json = format!(r#"[["b",{large}],["c",3]]"#);
    assert_eq!(world.ask(A, page(next, 500)), Reply::Rows { json, next: None });

    let Reply::Rows { next, .. } = world.ask(A, page(None, 50)) else { panic!() };
    world.fail_over(A);
    assert_eq!(world.ask(A, page(next, 500)), Reply::Rejected(Rejection::SnapshotGone));
}

#[test]
fn a_batch_that_is_being_forgotten_takes_no_launch_again() {
    let mut world = World::new();
    let batch = the_launch().batch;
    let launch = world.new_launch(Limits::default(), "def main(): pass", "[]");
    world.ask(HOME, Command::HoldLaunches { batch: batch.clone(), holder: 1, time: Duration::MAX });
    world.fail_over(HOME);
    assert_eq!(world.submit(launch), Reply::Rejected(Rejection::Forgotten(batch)));
}

#[test]
fn dumps_keep_only_a_few_old_copies_of_a_large_table() {
    let mut world = World::new();
    let session = open_session(&mut world);
    let put = |key: &str, value: String| TableOperation::Put { key: key.into(), value };
    let rows = vec![put("a", "7".repeat(100)), put("b", format!("\"{}\"", "x".repeat(12 << 20)))];
    world.ask(A, write(session, 1, rows));
    let begin = |bytes_max| Command::Read {
        read: Box::new(Read::Rows { name: "stock".into(), from: None }),
        bytes_max,
    };
    for _ in 0..20 {
        assert_eq!(world.ask(A, begin(50)), Reply::Rejected(Rejection::NeedsRoom(108)));
    }
    let is_begun = |world: &mut World| matches!(world.ask(A, begin(500)), Reply::Rows { .. });
    assert_eq!((0..20).filter(|_| is_begun(&mut world)).count(), 10);
    world.pass(11.0);
    assert!(is_begun(&mut world));
}

#[test]
fn a_change_of_capacity_in_a_session_before_the_first_is_refused() {
    let mut world = World::new();
    world.pass(1.0);
    let first = open_session(&mut world);
    let unopened = Command::SetCapacity { capacity: 4, session: SessionId(first.0 - 1) };
    assert!(matches!(world.ask(A, unopened), Reply::Rejected(Rejection::Invalid(_))));
}
