//! A launch that holds its failed agents drops their steps, and carries on from their last waits when it is retried.

use std::sync::Arc;

use serde_json::json;
use waypoint_machine::TableOperation;
use waypoint_place::outside::{AttemptResult, Binding, Kind};
use waypoint_place::{
    Command, Detail, HeldLaunch, HoldCommand, HoldReply, Kill, Limits, OnFailure, Once, PlaceId,
    Rejection, Reply, Retries, Selection,
};

use crate::world::{A, B, HOME, World, failures, result, the_launch};

const PREAMBLE: &str = "from waypoint import Cancelled, resource
def stumble(key='mended'):
    stock.add('tries', 1)
    print('try')
    if not stock.get(key): raise KeyError(key)
";

pub fn holding(source: &str) -> World {
    let mut world = World::new();
    let limits = Limits { fuel: 1_000_000, ..Limits::default() };
    let mut launch = world.new_launch(limits, &format!("{PREAMBLE}{source}"), "[]");
    Arc::make_mut(&mut launch.terms).on_failure = OnFailure::Hold;
    assert_eq!(world.submit(launch), Reply::Done);
    world
}

pub fn held(source: &str) -> World {
    let mut world = holding(source);
    world.pass(10.0);
    assert!(listed(&mut world, None).is_some(), "{source}");
    world
}

fn selection(request: Option<u64>) -> Selection {
    Selection { batch: "batch".into(), request, ..Selection::default() }
}

fn ask(world: &mut World, command: HoldCommand) -> HoldReply {
    let Reply::Hold(reply) = world.ask(HOME, command.into()) else { panic!() };
    *reply
}

pub fn listed(world: &mut World, request: Option<u64>) -> Option<HeldLaunch> {
    let (selection, from) = (selection(request), Default::default());
    let HoldReply::Page(mut page) =
        ask(world, HoldCommand::List { selection, from, detail: Detail::Reports })
    else {
        panic!()
    };
    assert!(page.launches.len() <= 1);
    page.launches.pop()
}

fn retry_command(world: &mut World, request: u64) -> HoldCommand {
    let launches = vec![listed(world, Some(request)).unwrap().retry(Limits::default())];
    HoldCommand::Retry(Retries { selection: selection(Some(request)), launches })
}

pub fn retry(world: &mut World, request: u64) {
    let command = retry_command(world, request);
    assert_eq!(ask(world, command), HoldReply::Retried(1));
    world.pass(10.0);
}

pub fn mend(world: &mut World, place: PlaceId, key: &str) {
    let Reply::Session(session) = world.ask(place, Command::OpenSession) else { panic!() };
    let operations = vec![TableOperation::Put { key: key.to_owned(), value: "1".to_owned() }];
    let once = Some(Once { session, number: 1 });
    world.ask(place, Command::Table { name: "stock".into(), operations, once });
}

/// Each ends with a wait at `b`, whose value is `got`.
const WAITS: [(&str, &str); 7] = [
    ("got = go('b')", "True"),
    ("travel('b'); got = sleep(1)", "None"),
    ("travel('b'); send(me(), 1); send(me(), 2); got = receive()", "1"),
    ("travel('b'); got = spawn(lambda: [7]).join()", "[7]"),
    ("far = resource('stock'); travel('b'); got = far.add('far', 5)", "5"),
    ("travel('b'); got = bool(agent(go, 'a'))", "True"),
    ("travel('b'); got = bool(agent(sleep, 1))", "True"),
];

#[test]
fn a_retry_goes_on_from_each_kind_of_wait_with_its_answer_and_repeats_nothing() {
    for (wait, answer) in WAITS {
        let mut world = held(&format!(
            "def main():\n    stock.add('before', 1)\n    {wait}\n    stumble()\n    return repr(got)"
        ));
        assert_eq!(world.row(B, "tries"), None);
        retry(&mut world, 1);
        [HOME, A, B].into_iter().for_each(|place| world.fail_over(place));
        mend(&mut world, B, "mended");
        retry(&mut world, 2);
        let outcome = world.finish();
        assert_eq!((result(&outcome), &*outcome.output), (json!(answer), "try\n"), "{wait}");
        assert_eq!(
            [world.row(HOME, "before"), world.row(B, "tries")],
            [1, 1].map(|it| Some(json!(it)))
        );
        assert!(outcome.dead_letters <= 1);
    }
}

#[test]
fn cancelling_raises_at_the_last_wait_and_the_failed_step_stays_dropped() {
    for (wait, _) in WAITS {
        let mut world = held(&format!(
            "def main():\n    try:\n        {wait}\n        stumble()\n    except Cancelled:\n        \
             travel('a'); stock.add('undone', 1); raise"
        ));
        world.ask(HOME, Command::Cancel(the_launch()));
        assert!(world.finish().result.as_ref().is_err_and(|it| it.is_cancellation()), "{wait}");
        assert_eq!(
            [world.row(A, "undone"), world.row(B, "tries")],
            [Some(json!(1)), None],
            "{wait}"
        );
    }
}

#[test]
fn a_failure_after_a_cancellation_is_final_and_a_kill_runs_nothing() {
    let source = "def main():\n    try: travel('b'); stumble()\n    except Cancelled: travel('a'); stumble()";
    for (command, tries) in [
        (Command::Cancel(the_launch()), Some(json!(1))),
        (Command::Kill(Kill::Launch(the_launch())), None),
    ] {
        let mut world = held(source);
        world.ask(HOME, command);
        assert_eq!(world.finish().result.as_ref().unwrap_err().failure.kind, "Cancelled");
        assert_eq!(world.row(A, "tries"), tries);
    }
}

#[test]
fn an_agent_that_has_run_out_of_fuel_goes_on_with_more_even_in_its_first_step() {
    let mut world = held(
        "def main():\n    for i in range(10**6): pass\n    travel('a')\n    for i in range(10**6): pass\n    return i",
    );
    let failure = listed(&mut world, None).unwrap().agents[0].hold.report.failure.clone();
    assert_eq!((&*failure.kind, &*failure.site().unwrap().function), ("BudgetExceeded", "main"));
    let refusal = Reply::Rejected(Rejection::StillRunning(1));
    assert_eq!(world.ask(HOME, Command::Forget("batch".into())), refusal);
    retry(&mut world, 1);
    assert_eq!(result(&world.finish()), json!(999_999));
}

#[test]
fn those_who_wait_for_a_held_child_or_boundary_go_on_waiting() {
    for start in ["spawn", "agent"] {
        let mut world = held(&format!(
            "def main():\n    travel('b'); stock.add('own', 1)\n    return {start}(stumble).join()"
        ));
        mend(&mut world, B, "mended");
        retry(&mut world, 1);
        assert!(failures(&world.finish()).is_empty());
        assert_eq!([world.row(B, "own"), world.row(B, "tries")], [1, 1].map(|it| Some(json!(it))));
    }
}

#[test]
fn cancelling_a_held_server_lets_its_caller_unwind() {
    let mut world = held(
        "class Top:\n    def spin(self):\n        while True: pass\ndef main():\n    try: ref(Top()).spin()\n    finally: stock.add('undone', 1)",
    );
    world.ask(HOME, Command::Cancel(the_launch()));
    assert!(world.finish().result.is_err());
    assert_eq!(world.row(HOME, "undone"), Some(json!(1)));
}

#[test]
fn only_an_exception_that_was_raised_before_the_last_wait_is_final() {
    for (body, has_crossed) in [
        ("try: stumble()\n    finally: travel('a')", true),
        ("try: stumble()\n    except KeyError: sleep(1); raise", true),
        ("with Trip(): stumble()", true),
        ("try: stumble()\n    except KeyError: sleep(1); stumble()", false),
        ("error = KeyError(); travel('a'); raise error", false),
    ] {
        let trip =
            "class Trip:\n    def __enter__(self): pass\n    def __exit__(self, *_): travel('a')";
        let mut world = holding(&format!("{trip}\ndef main():\n    {body}"));
        world.pass(10.0);
        assert_eq!(listed(&mut world, None).is_none(), has_crossed, "{body}");
        if has_crossed {
            assert_eq!(failures(&world.finish()), ["KeyError"]);
        }
    }
}

#[test]
fn a_late_copy_of_a_retry_ends_no_later_hold() {
    let mut world = held("def main():\n    travel('a'); stumble()\n    travel('b'); stumble()");
    mend(&mut world, A, "mended");
    let first = retry_command(&mut world, 1);
    retry(&mut world, 1);
    assert_eq!(listed(&mut world, Some(1)), None);
    retry(&mut world, 2);
    mend(&mut world, B, "mended");
    assert_eq!(ask(&mut world, first), HoldReply::Retried(1));
    world.pass(10.0);
    assert_eq!(world.row(B, "tries"), None);
}

#[test]
fn a_request_that_is_repeated_after_others_finds_nothing_to_retry() {
    let mut world = held("def main():\n    travel('a'); stumble()");
    (1..=3).for_each(|request| retry(&mut world, request));
    world.fail_over(HOME);
    let is_listed = [1, 2, 3, 4].map(|request| listed(&mut world, Some(request)).is_some());
    assert_eq!(is_listed, [false, false, false, true]);
}

#[test]
fn a_successor_retries_the_launches_of_a_retired_home() {
    let mut world = held("def main():\n    travel('b'); stumble()\n    return 1");
    world.retire(HOME, A);
    mend(&mut world, B, "mended");
    retry(&mut world, 1);
    assert_eq!(result(&world.finish()), json!(1));
}

#[test]
fn a_retry_runs_a_block_again_only_if_it_was_rolled_back() {
    let mut world = World::new();
    world.bind(Some(Binding::new(Kind::Postgres, String::new())));
    let source = "
def main():
    travel('a')
    with rebind('r').transaction() as db:
        got = 6 // db.execute('a')
    stumble()
    return got
";
    let mut launch = world.new_launch(Limits::default(), &format!("{PREAMBLE}{source}"), "[]");
    Arc::make_mut(&mut launch.terms).on_failure = OnFailure::Hold;
    world.submit(launch);
    world.answer_fence(&[]);
    for (request, answer) in [(1, 0), (2, 3)] {
        let (exchange, receipt, _) = world.transact(answer);
        world.report(&exchange, AttemptResult::Ended(receipt.into()));
        world.pass(10.0);
        retry(&mut world, request);
    }
    mend(&mut world, A, "mended");
    retry(&mut world, 3);
    assert_eq!(result(&world.finish()), 2);
    assert!(world.exchanges.is_empty());
}

#[test]
fn new_code_is_refused_if_a_cancelled_child_has_left_a_parcel_of_the_old() {
    let mut world =
        held("def main(): agent(lambda: travel('b') or sleep(100)).cancel(); sleep(1); stumble()");
    let (selection, from) = (selection(None), Default::default());
    let list = HoldCommand::List { selection, from, detail: Detail::Values };
    let HoldReply::Page(page) = ask(&mut world, list) else { panic!() };
    assert!(page.launches[0].values.is_err());
}
