//! A loop that waits only in cleanups goes on after a cancellation, with every undo made, until it is killed.

use serde_json::json;
use waypoint_place::{Cause, Command, Kill, Limits};

use crate::cleanup::{FORMS, MANAGERS};
use crate::credits::causes;
use crate::world::{A, HOME, World, failures, the_launch};

const PARTS: &str = "
from itertools import chain, islice
from waypoint import Cancelled
def work(): return stock.add('reserved', 1)
def undo(): sleep(10); stock.add('freed', 1)
def note(): return stock.add('noted', 1)
def noting():
    try: yield
    except BaseException: note(); raise
def orders():
    while True: yield from noting()
";

/// Cancels the program in its second undo, and lets the time for four more pass.
fn cancelled(top: &str, body: &str) -> World {
    let mut world = World::new();
    let body = body.replace('\n', "\n    ");
    world.launch(Limits::default(), &format!("{MANAGERS}{PARTS}{top}\ndef main():\n    {body}"));
    world.pass(15.0);
    world.ask(HOME, Command::Cancel(the_launch()));
    world.fail_over(A);
    world.pass(40.0);
    world
}

/// How often it has worked, undone and noted.
fn counts(world: &mut World) -> [u64; 3] {
    ["reserved", "freed", "noted"].map(|key| world.row(A, key).map_or(0, |it| it.as_u64().unwrap()))
}

#[track_caller]
fn counts_after_cancelling(top: &str, body: &str) -> [u64; 3] {
    let mut world = cancelled(top, body);
    assert_eq!(causes(&mut world), [], "{top}\n{body}");
    assert_eq!(failures(&world.finish()), ["Cancelled"], "{top}\n{body}");
    counts(&mut world)
}

/// The loop must be in its sixth undo, with the five before it made, and must be shown as stuck. Returns how often it has noted.
#[track_caller]
fn goes_on_until_killed(top: &str, body: &str) -> u64 {
    let mut world = cancelled(top, body);
    let before = counts(&mut world);
    assert_eq!(before[..2], [6, 5], "{top}\n{body}");
    assert!(causes(&mut world).contains(&Cause::Cleanup), "{top}\n{body}");
    world.ask(HOME, Command::Kill(Kill::Launch(the_launch())));
    assert_eq!(failures(&world.finish()), ["Cancelled"], "{top}\n{body}");
    world.pass(20.0);
    assert_eq!((counts(&mut world), causes(&mut world)), (before, vec![]), "{top}\n{body}");
    before[2]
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
fn a_loop_or_a_recursion_goes_on_and_cuts_no_round() {
    for form in forms() {
        for body in [
            "while True: guarded(); note()",
            "while True:\n  try: guarded(); note()\n  except Cancelled: raise",
            "[(guarded(), note()) for _ in range(10**6)]",
            "def rounds(): guarded(); note(); rounds()\nrounds()",
        ] {
            assert_eq!(goes_on_until_killed(form, body), 5, "{form}\n{body}");
        }
    }
}

#[test]
fn a_wait_outside_the_cleanup_ends_the_loop_there() {
    for form in forms() {
        for (body, counts) in [
            ("while True: guarded(); sleep(0); note()", [2, 2, 1]),
            ("while True: guarded(); note(); sleep(0)", [2, 2, 2]),
            (
                "while True:\n  try: sleep(0); guarded()\n  except Cancelled: note(); raise",
                [2, 2, 1],
            ),
        ] {
            assert_eq!(counts_after_cancelling(form, body), counts, "{form}\n{body}");
        }
    }
}

#[test]
fn a_loop_that_ends_by_itself_runs_to_its_end() {
    let body = "for _ in 'abcd': guarded(); note()\nreceive()";
    assert_eq!(counts_after_cancelling(FORMS[0], body), [4, 4, 4]);
}

#[test]
fn a_loop_whose_rounds_always_raise_goes_on() {
    let failing = "def guarded():\n    try: work(); raise OSError\n    finally: undo()";
    let body = "while True:\n  try: guarded()\n  except OSError: note()\n  except Cancelled: raise";
    assert_eq!(goes_on_until_killed(failing, body), 5);
}

#[test]
fn a_loop_with_two_waiting_cleanups_in_a_round_goes_on() {
    assert_eq!(goes_on_until_killed(FORMS[3], "while True: guarded(); guarded(); note()"), 2);
}

#[test]
fn a_round_undoes_what_the_round_before_has_done() {
    for body in [
        "work()\nwhile True:\n  with Undo(): pass\n  work()",
        "job = work()\nwhile job:\n  with undoing(): pass\n  job = work()",
        "def serve():\n  while True:\n    with Undo(): pass\n    work()\nwork()\nserve()",
        "def serve(job):\n  with Undo(): pass\n  serve(work())\nserve(work())",
        "while True:\n  work()\n  try: pass\n  finally: undo(); continue",
    ] {
        goes_on_until_killed("", body);
    }
}

#[test]
fn any_block_around_the_wait_sees_the_cancellation() {
    for body in [
        "for _ in orders(): guarded(); sleep(0)",
        "for _ in islice(orders(), 99): guarded(); sleep(0)",
        "for _ in chain(orders(), orders()): guarded(); sleep(0)",
        "[(guarded(), sleep(0)) for _ in orders()]",
        "source = orders()\nwhile True: next(source); guarded(); sleep(0)",
        "while True:\n  with contextmanager(noting)(): guarded(); sleep(0)",
        "while True:\n  with ExitStack() as it: it.callback(note); guarded(); sleep(0); it.pop_all()",
    ] {
        assert_eq!(counts_after_cancelling(FORMS[3], body), [2, 2, 1], "{body}");
    }
}

#[test]
fn an_exit_that_the_program_calls_early_is_a_cleanup() {
    for form in [
        "def guarded():\n    with ExitStack() as it: it.enter_context(Undo()); work(); it.close()",
        "def guarded(): work(); Undo().__exit__(None, None, None)",
    ] {
        assert_eq!(counts_after_cancelling(form, "guarded(); guarded(); receive()"), [2, 2, 0]);
        goes_on_until_killed(form, "while note(): guarded()");
    }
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
        goes_on_until_killed(&top, body);
        for drop in ["del held", "for it in held: it.close()"] {
            let body = format!(
                "held = [lease() for _ in 'abc']\nlist(map(next, held))\n{drop}\nreceive()"
            );
            assert_eq!(counts_after_cancelling(&top, &body), [3, 3, 0], "{top}\n{body}");
        }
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
        "while True:\n        try: poll(); sleep(0)\n        except Cancelled: free(); raise",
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
