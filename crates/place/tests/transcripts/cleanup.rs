//! Cleanup that has begun runs to its end, whenever a cancellation or a failure comes.

use std::sync::Arc;

use serde_json::json;
use waypoint_machine::Answer;
use waypoint_place::outside::{AttemptResult, Binding, Kind};
use waypoint_place::{Command, Kill, Limits, OnFailure, Reply, Task};

use crate::holds::holding;
use crate::world::{A, B, HOME, World, failures, the_launch};

/// Each defines `guarded`, which calls `work` and then `undo`.
const FORMS: [&str; 8] = [
    "def guarded():\n    try: work()\n    finally: undo()",
    "def guarded():\n    try: return work()\n    finally: undo()",
    "def guarded():\n    for _ in 'a':\n        try: work(); break\n        finally: undo()",
    "def guarded():\n    with Undo(): work()",
    "def guarded():\n    with Undo(): return work()",
    "def guarded():\n    with undoing(): work()",
    "def guarded():\n    with ExitStack() as stack: stack.callback(undo); work()",
    "def guarded():\n    with suppress(OSError):\n        try: work(); raise OSError\n        except BaseException: undo(); raise",
];

const MANAGERS: &str = "
from contextlib import ExitStack, contextmanager, suppress
from waypoint import resource
class Undo:
    def __enter__(self): pass
    def __exit__(self, *_): undo()
@contextmanager
def undoing():
    try: yield
    finally: undo()
";

/// A round takes four seconds, of which the undo has three, in waits of every kind.
const ROUNDS: &str = "
def work():
    travel('b')
    sleep(1)
def undo():
    sleep(1)
    with suppress(TimeoutError): receive(1)
    with suppress(AgentFailed): helper.join()
    box.append(far.add('calls', 1))
    travel('a')
    stock.add('freed', 1)
def linger():
    try: pass
    finally: sleep(4)
def rounds():
    global helper, box, far
    travel('a')
    box, far = ref([]), resource('stock')
    while True:
        helper = spawn(linger)
        stock.add('reserved', 1)
        guarded()
";

fn assert_undone(world: &mut World, case: &str) {
    assert!(world.finish().result.is_err(), "{case}");
    let [reserved, calls, freed] = ["reserved", "calls", "freed"].map(|key| world.row(A, key));
    assert!(reserved.is_some(), "{case}");
    assert_eq!((&calls, &freed), (&reserved, &reserved), "{case}");
}

#[test]
fn the_undo_runs_once_at_whichever_wait_the_cancellation_comes() {
    for form in FORMS {
        for start in ["rounds()", "spawn(rounds).join()"] {
            let source = format!("{MANAGERS}{ROUNDS}{form}\ndef main(): {start}");
            let mut builder = World::new();
            let launch = builder.new_launch(Limits::default(), &source, "[]");
            for number in 0.. {
                let (mut world, mut launch) = (builder.with_same_programs(), launch.clone());
                Arc::make_mut(&mut launch.terms).on_failure =
                    [OnFailure::Fail, OnFailure::Hold][number % 2];
                assert_eq!(world.submit(launch), Reply::Done);
                world.pass(0.5);
                world.pass_events(number / 2);
                world.loses_hints = number % 3 == 0;
                if number % 3 == 2 {
                    for place in [HOME, A, B] {
                        world.tell(place, Command::CancelBatch("batch".into()));
                    }
                } else {
                    world.tell(HOME, Command::Cancel(the_launch()));
                }
                assert_undone(&mut world, &format!("{form}, {start}, event {number}"));
                if world.row(A, "reserved") == Some(json!(3)) {
                    break;
                }
            }
        }
    }
}

#[test]
fn a_childs_undo_runs_once_whenever_main_fails() {
    for form in FORMS {
        for seconds in [0.5, 1.5, 2.5, 3.5] {
            let mut world = World::new();
            let main = format!("def main():\n    spawn(rounds); sleep({seconds}); 1 / 0");
            world.launch(Limits::default(), &format!("{MANAGERS}{ROUNDS}{form}\n{main}"));
            assert_undone(&mut world, &format!("{form}, {seconds} s"));
        }
    }
}

#[test]
fn a_hold_drops_no_undo() {
    let undo = "def undo():\n    travel('a'); stock.add('freed', 1)";
    for form in FORMS {
        let start = format!("{MANAGERS}{undo}\n{form}");
        let mut world =
            holding(&format!("{start}\ndef work(): travel('b'); stumble()\ndef main(): guarded()"));
        assert_eq!(failures(&world.finish()), ["KeyError"], "{form}");
        assert_eq!(world.row(A, "freed"), Some(json!(1)), "{form}");

        // The step that fails has the end of the undo, and no more of it than that may commit.
        let mut world = holding(&format!(
            "{start}\ndef work(): travel('b')\ndef main():\n    try: guarded(); stumble()\n    \
             except Cancelled: stock.add('told', 1); raise"
        ));
        world.pass(10.0);
        assert_eq!(world.row(A, "freed"), None, "{form}");
        world.restart(A);
        world.ask(HOME, Command::Cancel(the_launch()));
        assert_eq!(failures(&world.finish()), ["Cancelled"], "{form}");
        let rows = ["freed", "told", "tries"].map(|key| world.row(A, key));
        assert_eq!(rows, [Some(json!(1)), Some(json!(1)), None], "{form}");
    }
}

#[test]
fn a_held_cleanup_that_fails_again_when_cancelled_is_reported() {
    for (mistake, kind) in
        [("stumble()", "KeyError"), ("sum(x for x in range(10**9))", "BudgetExceeded")]
    {
        let mut world = holding(&format!(
            "def main():\n    try: sleep(1)\n    finally: travel('a'); {mistake}"
        ));
        world.pass(10.0);
        world.ask(HOME, Command::Cancel(the_launch()));
        assert_eq!(failures(&world.finish()), [kind]);
    }
}

#[test]
fn a_cleanup_goes_on_trying_a_full_place_until_it_is_killed() {
    for is_killed in [false, true] {
        let mut world = World::new();
        world.set_capacity(B, 0);
        let source = "def main():\n    try: sleep(1)\n    finally: travel('b'); stock.add('freed', 1)\n    receive()";
        world.launch(Limits::default(), source);
        world.pass(5.0);
        world.ask(HOME, Command::Cancel(the_launch()));
        if is_killed {
            world.ask(HOME, Command::Kill(Kill::Launch(the_launch())));
        }
        world.pass(5.0);
        world.set_capacity(B, 1);
        assert_eq!(failures(&world.finish()), ["Cancelled"]);
        assert_eq!(world.row(B, "freed"), (!is_killed).then(|| json!(1)));
    }
}

fn cancelled_during(kind: Kind, undo: &str) -> World {
    let mut world = World::new();
    world.bind(Some(Binding::new(kind, String::new())));
    let source =
        format!("def main():\n    try: sleep(1)\n    finally:\n        {undo}\n    receive()");
    world.launch(Limits::default(), &source);
    let exchange = world.next_exchange();
    world.report(&exchange, AttemptResult::Unreachable("no".into()));
    world.ask(HOME, Command::Cancel(the_launch()));
    world.pass(1.0);
    world
}

#[test]
fn an_undo_by_http_outlasts_a_cancellation_while_its_service_is_down() {
    let mut world = cancelled_during(Kind::Http, "rebind('r').post('/free')");
    let probe = world.next_exchange();
    assert!(matches!(probe.task, Task::Probe));
    world.report(&probe, AttemptResult::Reachable);
    let call = world.next_exchange();
    assert!(matches!(call.task, Task::Http { .. }));
    world.report(&call, AttemptResult::Answered(Answer::Bytes("[201,[]]\n".into())));
    assert_eq!(failures(&world.finish()), ["Cancelled"]);
    assert!(world.exchanges.is_empty());
}

#[test]
fn an_undo_by_a_transaction_outlasts_a_cancellation_while_its_database_is_down() {
    let undo = "with rebind('r').transaction() as db: print(db.execute('free'))";
    let mut world = cancelled_during(Kind::Postgres, undo);
    world.answer_fence(&[]);
    let (exchange, receipt, _) = world.transact(1);
    world.report(&exchange, AttemptResult::Ended(receipt.into()));
    let outcome = world.finish();
    assert_eq!((failures(&outcome), &*outcome.output), (vec!["Cancelled"], "1\n"));
    assert!(world.exchanges.is_empty());
}

fn cancel_a_loop_whose_only_wait_is_in_a_cleanup(form: &str) {
    for rounds in ["while True: guarded()", "[guarded() for _ in range(10**6)]"] {
        let parts =
            "def work(): stock.add('reserved', 1)\ndef undo(): sleep(10); stock.add('freed', 1)";
        let mut world = World::new();
        world.launch(
            Limits::default(),
            &format!("{MANAGERS}{parts}\n{form}\ndef main():\n    {rounds}"),
        );
        world.pass(15.0);
        world.ask(HOME, Command::Cancel(the_launch()));
        world.pass(40.0);
        let counts = ["reserved", "freed"].map(|key| world.row(A, key).unwrap());
        assert_eq!(counts, [3, 3], "the third round is not the last: {form}");
        assert_eq!(failures(&world.finish()), ["Cancelled"], "{form}");
    }
}

#[test]
fn a_loop_whose_only_wait_is_in_a_cleanup_is_cancelled_in_its_next_round() {
    let [without_exceptions @ .., _] = FORMS;
    let others = [
        "def guarded():\n    work()\n    try: pass\n    finally: undo()",
        "def guarded():\n    try:\n        for _ in (it for it in 'a'): work()\n    finally: undo()",
        "def guarded():\n    try: return work()\n    except OSError: pass\n    finally: undo()",
        "def guarded():\n    try: raise OSError\n    except OSError as it: return work()\n    finally: undo()",
        "def guarded():\n    with Undo(), suppress(OSError): return work()",
    ];
    without_exceptions
        .into_iter()
        .chain(others)
        .for_each(cancel_a_loop_whose_only_wait_is_in_a_cleanup);
}

#[test]
#[should_panic(expected = "the third round is not the last")]
fn known_issue_a_loop_that_waits_only_while_an_exception_passes_is_cancelled() {
    let [.., with_an_exception] = FORMS;
    cancel_a_loop_whose_only_wait_is_in_a_cleanup(with_an_exception);
}

#[test]
fn cancelling_a_hold_lets_an_exception_reach_the_next_undo() {
    let mut world = holding(
        "
def inner():
    try: stumble()
    except KeyError as error:
        travel('a')
        raise ValueError from error
def main():
    try: inner()
    except TimeoutError: pass
    except Exception: stock.add('freed', 1); raise",
    );
    world.pass(10.0);
    world.ask(HOME, Command::Cancel(the_launch()));
    assert_eq!(failures(&world.finish()), ["ValueError"]);
    assert_eq!(world.row(A, "freed"), Some(json!(1)));
}

#[test]
fn an_inner_agent_that_a_cleanup_calls_after_the_cancellation_runs() {
    let source = "
def undo(): sleep(1); travel('b'); sleep(1); stock.add('freed', 1)
def main():
    try: receive()
    finally: agent(undo).join()";
    let mut world = World::new();
    world.launch(Limits::default(), source);
    world.pass(5.0);
    world.ask(HOME, Command::Cancel(the_launch()));
    assert_eq!(failures(&world.finish()), ["Cancelled"]);
    assert_eq!(world.row(B, "freed"), Some(json!(1)));
}

#[test]
fn a_loop_around_a_cleanup_skips_no_undo() {
    let parts = "
from contextlib import ExitStack
from waypoint import Cancelled
def free(): stock.add('freed', 1)
def poll():
    try: return True
    finally: sleep(10)
def main():";
    for body in [
        "done = False\n    while not done: done = poll()\n    try: sleep(99)\n    finally: free()",
        "for _ in 'a': poll()\n    try: pass\n    finally: sleep(1); free()",
        "while True:\n        try: poll()\n        except Cancelled: free(); raise",
        "for it in 0, 1:\n        try:\n            try: 1 / it\n            finally: sleep(10)\n        except ZeroDivisionError: free()",
        "for it in free, int: poll(); it()",
        "stack = ExitStack()\n    for it in free, poll, poll: stack.callback(it)\n    stack.close()",
    ] {
        let mut world = World::new();
        world.launch(Limits::default(), &format!("{parts}\n    {body}\n    receive()"));
        world.pass(5.0);
        world.ask(HOME, Command::Cancel(the_launch()));
        assert_eq!(failures(&world.finish()), ["Cancelled"], "{body}");
        assert_eq!(world.row(A, "freed"), Some(json!(1)), "{body}");
    }
}

#[test]
fn cancelling_a_hold_runs_no_more_of_a_plain_except_clause() {
    for head in ["except KeyError", "except"] {
        let mut world = holding(&format!(
            "
from waypoint import Cancelled
def main():
    try:
        try: raise KeyError
        {head}:
            try: pass
            finally: sleep(1)
            stock.add('billed', 1)
            1 / 0
    except Cancelled: stock.add('freed', 1); raise"
        ));
        world.pass(10.0);
        world.ask(HOME, Command::Cancel(the_launch()));
        world.finish();
        assert_eq!(["billed", "freed"].map(|key| world.row(HOME, key)), [None, Some(json!(1))]);
    }
}

#[test]
#[should_panic(expected = "an effect was not noted")]
fn known_issue_a_cancelled_loop_notes_each_effect_of_an_exit() {
    let source = "
class Order:
    def __enter__(self): pass
    def __exit__(self, *_): sleep(10); stock.add('reserved', 1)
def main():
    while True:
        with Order(): pass
        stock.add('noted', 1)";
    let mut world = World::new();
    world.launch(Limits::default(), source);
    world.pass(15.0);
    world.ask(HOME, Command::Cancel(the_launch()));
    assert_eq!(failures(&world.finish()), ["Cancelled"]);
    assert_eq!(world.row(A, "reserved"), world.row(A, "noted"), "an effect was not noted");
}

#[test]
#[should_panic(expected = "the third round is not the last")]
fn known_issue_a_loop_in_which_one_cleanup_runs_into_the_next_is_cancelled() {
    cancel_a_loop_whose_only_wait_is_in_a_cleanup(
        "def guarded():\n    try:\n        with suppress(ValueError): work(); int('')\n    finally: undo()",
    );
}
