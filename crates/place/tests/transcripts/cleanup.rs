//! Cleanup that has begun runs to its end, whenever a cancellation or a failure comes.

use std::sync::Arc;

use serde_json::json;
use waypoint_machine::Answer;
use waypoint_place::outside::{AttemptResult, Binding, Kind};
use waypoint_place::{Command, Kill, Limits, OnFailure, Reply, Task};

use crate::holds::holding;
use crate::world::{A, B, HOME, World, failures, the_launch};

/// Each defines `guarded`, which calls `work` and then `undo`.
pub const FORMS: [&str; 8] = [
    "def guarded():\n    try: work()\n    finally: undo()",
    "def guarded():\n    try: return work()\n    finally: undo()",
    "def guarded():\n    for _ in 'a':\n        try: work(); break\n        finally: undo()",
    "def guarded():\n    with Undo(): work()",
    "def guarded():\n    with Undo(): return work()",
    "def guarded():\n    with undoing(): work()",
    "def guarded():\n    with ExitStack() as stack: stack.callback(undo); work()",
    "def guarded():\n    with suppress(OSError):\n        try: work(); raise OSError\n        except BaseException: undo(); raise",
];

pub const MANAGERS: &str = "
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

/// Cancels `rounds()` after each event of its first two rounds. `check` is told how many effects outside it has had by then.
fn at_each_event(rounds: &str, resource: Option<Kind>, check: impl Fn(&mut World, u32, &str)) {
    for form in FORMS {
        for start in ["rounds()", "spawn(rounds).join()"] {
            let source = format!("{MANAGERS}{rounds}{form}\ndef main(): {start}");
            let mut builder = World::new();
            let launch = builder.new_launch(Limits::default(), &source, "[]");
            for number in 0.. {
                let (mut world, mut launch) = (builder.with_same_programs(), launch.clone());
                Arc::make_mut(&mut launch.terms).on_failure =
                    [OnFailure::Fail, OnFailure::Hold][number % 2];
                if let Some(kind) = resource {
                    world.bind(Some(Binding::new(kind, String::new())));
                }
                assert_eq!(world.submit(launch), Reply::Done);
                world.pass(0.5);
                let mut effects = 0;
                for _ in 0..number / 2 {
                    effects += u32::from(serve(&mut world));
                    world.pass_events(1);
                }
                world.loses_hints = number % 3 == 0;
                if number % 3 == 2 {
                    for place in [HOME, A, B] {
                        world.tell(place, Command::CancelBatch("batch".into()));
                    }
                } else {
                    world.tell(HOME, Command::Cancel(the_launch()));
                }
                check(&mut world, effects, &format!("{form}, {start}, event {number}"));
                if world.row(A, "reserved") == Some(json!(3)) {
                    break;
                }
            }
        }
    }
}

#[test]
fn the_undo_runs_once_at_whichever_wait_the_cancellation_comes() {
    at_each_event(ROUNDS, None, |world, _, case| assert_undone(world, case));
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

/// Answers the attempt that is waiting, if there is one, and returns whether it has had an effect.
fn serve(world: &mut World) -> bool {
    let Some(waiting) = world.exchanges.front() else { return false };
    let (exchange, result) = match waiting.task {
        Task::Fence { .. } => {
            world.answer_fence(&[]);
            return false;
        }
        Task::Http { .. } => {
            (world.next_exchange(), AttemptResult::Answered(Answer::Bytes("[201,[]]\n".into())))
        }
        _ => {
            let (exchange, receipt, _) = world.transact(1);
            (exchange, AttemptResult::Ended(receipt.into()))
        }
    };
    world.report(&exchange, result);
    true
}

#[test]
fn an_undo_outside_runs_once_at_whichever_wait_the_cancellation_comes() {
    let rounds = "
def rounds():
    travel('a')
    while True:
        stock.add('reserved', 1)
        guarded()";
    for (kind, call) in [
        (Kind::Http, "rebind('r').post('/free')"),
        (Kind::Postgres, "with rebind('r').transaction() as db: db.execute('free')"),
    ] {
        let check = |world: &mut World, mut effects: u32, case: &str| {
            for _ in 0..30 {
                effects += u32::from(serve(world));
                world.pass(0.1);
            }
            assert!(world.finish().result.is_err() && world.exchanges.is_empty(), "{case}");
            let counts = ["reserved", "freed"].map(|key| world.row(A, key).unwrap());
            assert_eq!(counts, [effects; 2], "{case}");
        };
        for (work, way_back) in [("travel('b'); sleep(1)", "travel('a')"), ("sleep(0)", "sleep(1)")]
        {
            let undo =
                format!("def undo():\n    {way_back}\n    {call}\n    stock.add('freed', 1)");
            at_each_event(&format!("{rounds}\ndef work(): {work}\n{undo}\n"), Some(kind), check);
        }
    }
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
