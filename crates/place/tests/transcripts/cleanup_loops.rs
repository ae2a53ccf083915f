//! A cancellation ends a loop that waits only in cleanups, and cuts no round short.

use serde_json::json;
use waypoint_place::{Command, Limits};

use crate::cleanup::{FORMS, MANAGERS};
use crate::world::{A, HOME, World, failures, result, the_launch};

const PARTS: &str = "
from waypoint import Cancelled
STOP = OSError, Cancelled
class Stop: ALIAS = Cancelled
def work(): return stock.add('reserved', 1)
def undo(): sleep(10); stock.add('freed', 1)
def note(): return stock.add('noted', 1)
";

/// Cancels the loop in its second undo, and returns how often it has worked, undone and noted.
#[track_caller]
fn counts_after_cancelling(form: &str, body: &str) -> [u64; 3] {
    let mut world = World::new();
    let body = body.replace('\n', "\n    ");
    world.launch(Limits::default(), &format!("{MANAGERS}{PARTS}{form}\ndef main():\n    {body}"));
    world.pass(15.0);
    world.ask(HOME, Command::Cancel(the_launch()));
    world.fail_over(A);
    world.pass(40.0);
    let counts = ["reserved", "freed", "noted"]
        .map(|key| world.row(A, key).map_or(0, |it| it.as_u64().unwrap()));
    assert!(counts[0] <= 3, "the loop goes on: {form}\n{body}");
    assert_eq!(failures(&world.finish()), ["Cancelled"], "{form}\n{body}");
    counts
}

/// The first is the only one whose cleanup runs while an exception passes.
fn forms() -> impl Iterator<Item = &'static str> {
    let others = [
        "def guarded():\n    try: work()\n    finally:\n        try: undo()\n        except: pass",
        "def guarded():\n    work()\n    try: pass\n    finally: undo()",
        "def guarded():\n    try:\n        for _ in (it for it in 'a'): work()\n    finally: undo()",
        "def guarded():\n    try: return work()\n    except OSError: pass\n    finally: undo()",
        "def guarded():\n    try: raise OSError\n    except OSError as it: return work()\n    finally: undo()",
        "def guarded():\n    with Undo(), suppress(OSError): return work()",
        "def guarded():\n    try:\n        with suppress(ValueError): work(); int('')\n    finally: undo()",
        "def guarded():\n    for _ in 'a':\n        work()\n        try: continue\n        finally: undo()",
        "def guarded():\n    while work():\n        try: break\n        finally: undo()",
        "def guarded():\n    try:\n        for _ in 'a':\n            try: work()\n            finally: continue\n    finally: undo()",
    ];
    FORMS.into_iter().rev().chain(others)
}

#[test]
fn a_loop_is_cancelled_between_two_rounds() {
    for form in forms() {
        let bodies = [
            "while True: guarded(); note()",
            "while note(): guarded()",
            "while True:\n  for _ in 'a': guarded()\n  note()",
            "while True:\n  try: guarded(); note()\n  except Exception: pass",
            "for n in range(99):\n  if n % 2: continue\n  guarded(); note()",
            "for _ in iter(note, 0):\n  guarded()\n  continue",
            "[(guarded(), note()) for _ in range(10**6)]",
            "sum(guarded() and 0 or note() for _ in range(99))",
            "list(map(lambda _: (guarded(), note()), range(99)))",
        ];
        for body in bodies {
            assert_eq!(counts_after_cancelling(form, body), [2, 2, 2], "{form}\n{body}");
        }
    }
}

#[test]
fn a_loop_that_is_cancelled_between_rounds_closes_its_generator() {
    let leases = "def leases():\n    while True:\n        work()\n        try: yield\n        finally: undo()";
    assert_eq!(counts_after_cancelling(leases, "for _ in leases(): note()"), [3, 3, 3]);
    let outer = format!("{leases}\ndef outer(): yield from leases()");
    assert_eq!(counts_after_cancelling(&outer, "for _ in outer(): note()"), [3, 3, 3]);
    assert_eq!(counts_after_cancelling(leases, "[note() for _ in leases()]"), [3, 3, 3]);
    assert_eq!(counts_after_cancelling(leases, "list(leases())"), [3, 3, 0]);
}

#[test]
fn a_rounds_own_clause_gets_the_cancellation_after_the_work_that_it_undoes() {
    let heads = [
        "except Cancelled",
        "except (OSError, BaseException) as it",
        "except",
        "except STOP",
        "except OSError: pass\n  except Stop.ALIAS",
    ];
    for (form, head) in forms().skip(1).zip(heads.iter().cycle()) {
        let body = format!("while True:\n  print()\n  try: guarded()\n  {head}: note(); raise");
        assert_eq!(counts_after_cancelling(form, &body), [3, 3, 1], "{form}\n{body}");
    }
}

#[test]
fn a_manager_or_a_generator_sees_the_cancellation_in_the_round_that_it_cuts() {
    let noting = "def noting():\n    try: yield\n    except BaseException: note(); raise";
    let orders = format!("{noting}\ndef orders():\n    while True: yield from noting()");
    for (top, body) in [
        (&*format!("@contextmanager\n{noting}"), "while True:\n  with noting(): guarded()"),
        (
            "class Noting(Undo):\n    def __exit__(self, kind, *_): kind and note()",
            "while True:\n  with Noting(): guarded()",
        ),
        (&orders, "for _ in orders(): guarded()"),
        (
            &orders.replace("BaseException", "(OSError, GeneratorExit)"),
            "for _ in enumerate(orders()): guarded()",
        ),
    ] {
        assert_eq!(
            counts_after_cancelling(&format!("{}\n{top}", FORMS[3]), body),
            [3, 3, 1],
            "{top}\n{body}"
        );
    }
}

fn blocks_see_the_cancellation(bodies: &[&str]) {
    let top = format!(
        "{}
from itertools import chain, islice
def noting():
    try: yield
    except BaseException: note(); raise
def orders():
    while True: yield from noting()
def flagged():
    while True:
        done = False
        try: yield; done = True
        finally: done or note()",
        FORMS[3]
    );
    for body in bodies {
        assert_eq!(counts_after_cancelling(&top, body), [3, 3, 1], "{body}");
    }
}

#[test]
fn any_block_around_the_wait_sees_the_cancellation() {
    blocks_see_the_cancellation(&[
        "for _ in islice(orders(), 99): guarded()",
        "for _ in chain(orders(), orders()): guarded()",
        "for _ in flagged(): guarded()",
        "while True:\n  with ExitStack() as it: it.enter_context(contextmanager(noting)()); guarded()",
        "while True:\n  with ExitStack() as it: it.callback(note); guarded(); it.pop_all()",
        "while True:\n  done = False\n  try: guarded(); done = True\n  finally: done or note()",
    ]);
}

#[test]
#[should_panic(expected = "left == right")]
fn known_issue_a_generator_that_only_frames_hold_sees_the_cancellation() {
    blocks_see_the_cancellation(&[
        "[guarded() for _ in orders()]",
        "source = orders()\nwhile True: next(source); guarded()",
    ]);
}

#[test]
fn a_generators_block_around_its_whole_loop_cuts_no_round() {
    let top = format!(
        "{}\ndef lines():\n    try:\n        while True: yield\n    finally: note()",
        FORMS[3]
    );
    assert_eq!(counts_after_cancelling(&top, "for _ in lines(): guarded(); note()"), [2, 2, 3]);
}

#[test]
fn a_recursion_is_cancelled_like_a_loop() {
    for form in forms() {
        for body in [
            "def rounds(): note(); guarded(); rounds()\nrounds()",
            "def one(): note(); guarded(); other()\ndef other(): one()\none()",
        ] {
            assert_eq!(counts_after_cancelling(form, body), [2, 2, 2], "{form}\n{body}");
        }
    }
}

#[test]
fn a_round_with_its_own_clause_is_cancelled_although_its_block_always_raises() {
    let body = "while True:\n  try: guarded()\n  except Cancelled: note(); raise";
    assert_eq!(counts_after_cancelling(forms().next().unwrap(), body), [2, 2, 1]);
    let attempt = "def guarded():\n    try: raise OSError(stock.get('ready'))\n    finally: undo()";
    assert_eq!(counts_after_cancelling(attempt, RETRIES), [0, 3, 1]);
    assert_eq!(counts_after_cancelling(FAILING, RETRIES), [3, 3, 1]);
    let body = "while True:\n  try:\n    with suppress(OSError): guarded()\n  except Cancelled: note(); raise";
    assert_eq!(counts_after_cancelling(FAILING, body), [2, 2, 1]);
}

#[test]
fn a_loop_of_failing_attempts_reaches_its_manager_or_clause() {
    let top = "
@contextmanager
def noting():
    try: yield
    except Cancelled: note(); raise
def guarded():
    try:
        with Undo(): work(); raise OSError
    except OSError: pass";
    for body in [
        "while True:\n  with noting(): guarded()",
        "while True:\n  try: guarded()\n  except Cancelled: note(); raise",
    ] {
        assert_eq!(counts_after_cancelling(top, body), [2, 2, 1], "{body}");
    }
}

#[test]
fn an_exit_that_the_program_calls_early_is_a_cleanup() {
    for form in [
        "def guarded():\n    with ExitStack() as it: it.enter_context(Undo()); work(); it.close()",
        "def guarded(): work(); Undo().__exit__(None, None, None)",
    ] {
        assert_eq!(counts_after_cancelling(form, "guarded(); guarded(); receive()"), [2, 2, 0]);
        assert_eq!(counts_after_cancelling(form, "while note(): guarded()"), [2, 2, 2]);
    }
}

#[test]
#[should_panic(expected = "left == right")]
fn known_issue_a_generator_that_only_a_cancelled_agents_frames_hold_is_closed() {
    let top = "def lease():\n    work()\n    try: yield\n    finally: undo()";
    for body in ["[receive() for _ in lease()]", "it = lease(); next(it); receive()"] {
        assert_eq!(counts_after_cancelling(top, body), [1, 1, 0], "{body}");
    }
}

#[test]
fn a_failed_agent_closes_its_own_generators_and_no_others() {
    let source = "
def lease(name):
    try: yield
    finally: stock.add(name, 1)
def inner(lent):
    own = lease('own')
    next(lent), next(own)
    raise OSError
def main():
    lent = lease('lent')
    try: agent(inner, lent).join()
    except AgentFailed: return stock.scan()
";
    assert_eq!(result(&World::run(Limits::default(), source)), json!([["own", 1]]));
}

#[test]
fn generators_that_are_dropped_together_are_all_closed() {
    for cleanup in [
        "try: yield\n    finally: undo()",
        "with Undo(): yield",
        "try: yield\n    except OSError: pass\n    finally: undo()",
    ] {
        let top = format!("def lease():\n    work()\n    {cleanup}");
        let body = "while True:\n  for _ in lease(): break";
        assert_eq!(counts_after_cancelling(&top, body), [2, 2, 0], "{top}");
        for drop in ["del held", "for it in held: it.close()"] {
            let body = format!(
                "held = [lease() for _ in 'abc']\nlist(map(next, held))\n{drop}\nreceive()"
            );
            assert_eq!(counts_after_cancelling(&top, &body), [3, 3, 0], "{top}\n{body}");
        }
    }
}

const FAILING: &str = "def guarded():\n    try: work(); raise OSError\n    finally: undo()";
const RETRIES: &str =
    "while True:\n  try: guarded()\n  except OSError: pass\n  except Cancelled: note(); raise";

#[test]
#[should_panic(expected = "the loop goes on")]
fn known_issue_a_round_is_cancelled_although_it_always_raises_into_a_sibling_clause_that_writes() {
    counts_after_cancelling(FAILING, &RETRIES.replace("pass", "note()"));
}

#[test]
fn a_round_undoes_what_the_round_before_has_done() {
    for body in [
        "work()\nwhile True:\n  with Undo(): pass\n  work()",
        "job = work()\nwhile job:\n  try: pass\n  finally: undo()\n  note()\n  job = work()",
        "job = work()\nwhile job:\n  with undoing(): pass\n  job = work()\n  note()",
        "stock.add('reserved', 1)\nfor _ in range(99):\n  with undoing(): pass\n  stock.add('reserved', 1)",
        "def serve(job):\n  while job:\n    with Undo(): pass\n    job = work()\nserve(work())",
        "last = None\nfor it in range(1, 99):\n  try: pass\n  finally: last and undo()\n  work()\n  last = it",
        "job = work()\nwhile job:\n  try:\n    with Undo(): raise OSError\n  except OSError: note()\n  job = work()",
        "def serve(job):\n  with Undo(): pass\n  serve(work())\nserve(work())",
    ] {
        let [reserved, freed, _] = counts_after_cancelling("", body);
        assert_eq!(reserved, freed, "an undo was missed: {body}");
    }
}

#[test]
#[should_panic(expected = "an undo was missed")]
fn known_issue_a_round_undoes_what_the_round_before_has_done_although_nothing_shows_that() {
    let body = "def serve():\n  while True:\n    with Undo(): pass\n    work()\nwork()\nserve()";
    let [reserved, freed, _] = counts_after_cancelling("", body);
    assert_eq!(reserved, freed, "an undo was missed");
}

#[test]
fn an_inner_loop_that_never_waits_is_not_cut() {
    let round = "\n  work()\n  for _ in 'ab': pass\n  try: pass\n  finally: undo(); continue";
    for head in ["while True:", "for _ in range(99):"] {
        assert_eq!(counts_after_cancelling("", &format!("{head}{round}")), [2, 2, 0], "{head}");
    }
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
