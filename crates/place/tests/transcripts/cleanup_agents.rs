//! An agent that a cleanup has started is part of that cleanup, and a cleanup's wait is whole even if an earlier release began it.

use serde_json::json;
use waypoint_place::{Command, Kill, Limits, OnFailure, Reply};

use crate::world::{A, B, HOME, World, failures, result, the_launch};

const PARTS: &str = "
from contextlib import suppress
from waypoint import Cancelled
def undo():
    travel('b'); sleep(1)
    with suppress(TimeoutError): receive(1)
    travel('a'); stock.add('freed', 1)
def by(start, *rest):
    travel('home'); sleep(0.5)
    start(*rest).join()
class Desk:
    def do(self, *all): by(*all)
";

fn launched(source: &str) -> World {
    let mut world = World::new();
    world.launch(Limits::default(), &format!("{PARTS}{source}"));
    world
}

#[test]
fn an_undo_is_whole_at_any_depth_whenever_the_cancellation_comes() {
    for undo in [
        "agent(undo).join()",
        "spawn(undo).join()",
        "spawn(undo)",
        "agent(by, agent, undo).join()",
        "agent(by, spawn, by, agent, undo).join()",
        "agent(lambda: agent(undo).join()).join()",
        "desk.do(agent, undo)",
        "spawn(desk.do, spawn, undo).join()",
    ] {
        let source = format!(
            "{PARTS}def main():\n    desk = ref(Desk())\n    try: sleep(1)\n    finally: {undo}\n    receive()"
        );
        let mut builder = World::new();
        let launch = builder.new_launch(Limits::default(), &source, "[]");
        for number in 0.. {
            let (mut world, mut launch) = (builder.with_same_programs(), launch.clone());
            std::sync::Arc::make_mut(&mut launch.terms).on_failure =
                [OnFailure::Fail, OnFailure::Hold][number % 2];
            assert_eq!(world.submit(launch), Reply::Done);
            world.pass(0.5);
            world.pass_events(number);
            let is_last = world.row(A, "freed").is_some();
            world.loses_hints = number % 3 == 0;
            world.ask(HOME, Command::Cancel(the_launch()));
            let outcome = world.finish();
            assert!(outcome.reports().all(|it| it.is_cancellation()), "{undo}, event {number}");
            assert_eq!(world.row(A, "freed"), Some(json!(1)), "{undo}, event {number}");
            if is_last {
                break;
            }
        }
    }
}

#[test]
fn an_except_star_clause_is_a_cleanup_if_it_ends_with_raise() {
    for (last, freed) in [("raise", Some(json!(1))), ("pass", None)] {
        let mut world = launched(&format!(
            "def main():\n    try: raise OSError\n    except* OSError: sleep(10); undo(); {last}"
        ));
        world.pass(5.0);
        world.ask(HOME, Command::Cancel(the_launch()));
        assert!(world.finish().result.is_err());
        assert_eq!(world.row(A, "freed"), freed);
    }
}

#[test]
fn an_agent_that_a_cleanup_only_joins_is_cancelled() {
    let wait =
        "def wait(): travel('b'); receive()\nclass Maker:\n    def make(self): return spawn(wait)";
    for start in ["spawn(wait)", "agent(wait)", "maker.make()"] {
        let mut world = launched(&format!(
            "{wait}
def main():
    try: pass
    finally: maker = ref(Maker()); maker.make
    child = {start}
    try: pass
    finally:
        with suppress(AgentFailed): child.join()
    return 'joined'"
        ));
        world.pass(5.0);
        world.ask(HOME, Command::Cancel(the_launch()));
        assert_eq!(result(&world.finish()), json!("joined"), "{start}");
    }
}

#[test]
fn the_failure_of_a_cleanups_agent_is_its_own_and_cuts_nothing() {
    for before in ["sleep(1)", "travel('b'); sleep(1)"] {
        let mut world = launched(&format!(
            "
def stumble(): {before}; 1 / 0
def main():
    try: sleep(4.5)
    finally:
        try: agent(stumble).join()
        except AgentFailed as error: stock.put('heard', str(error))
    receive()"
        ));
        world.pass(5.0);
        world.ask(HOME, Command::Cancel(the_launch()));
        assert_eq!(failures(&world.finish()), ["Cancelled", "ZeroDivisionError"]);
        assert_eq!(world.row(A, "heard"), Some(json!("ZeroDivisionError: division by zero")));
    }
}

#[test]
fn a_kill_ends_a_cleanups_agent() {
    let mut world =
        launched("def main():\n    try: pass\n    finally: spawn(by, agent, sleep, 1e6).join()");
    world.pass(5.0);
    world.ask(HOME, Command::Cancel(the_launch()));
    world.pass(5.0);
    assert_eq!(world.summary(HOME).agents, 2);
    world.ask(HOME, Command::Kill(Kill::Launch(the_launch())));
    assert_eq!(failures(&world.finish()), ["Cancelled"; 3]);
}

#[test]
fn a_call_that_is_not_made_moves_nothing() {
    let mut world = launched(
        "
from waypoint import move
def main():
    box, parcel = ref([]), ['goods']
    try:
        try: pass
        finally: sleep(10)
        box.append(move(parcel))
    except Cancelled: return [parcel[0], len(box)]",
    );
    world.pass(5.0);
    world.ask(HOME, Command::Cancel(the_launch()));
    assert_eq!(result(&world.finish()), json!(["goods", 0]));
}

#[test]
fn a_cleanups_wait_that_began_in_format_13_lasts_its_time() {
    cancel_during_a_wait_of_format_13(true);
}

#[test]
fn an_owners_cancel_ends_such_a_launch_without_any_hint() {
    cancel_during_a_wait_of_format_13(false);
}

/// A child is cancelled by its parent's end, and so only by a hint.
fn cancel_during_a_wait_of_format_13(do_hints_return: bool) {
    for wait in [
        "sleep(20)",
        "sleep_until(began + 20)",
        "with suppress(TimeoutError): receive(20)",
        "child.join()",
    ] {
        for loses_hints in [false, true] {
            let mut world = World::new();
            world.edit_directory(|it| it.cluster_version = 13);
            let source = format!(
                "{PARTS}
from waypoint import sleep_until
def linger():
    try: pass
    finally: sleep(20)
def main():
    travel('b')
    began, child = now(), spawn(linger) if 'child' in '{wait}' else None
    try: pass
    finally:
        {wait}
        stock.put('waited', round(now() - began))
    sleep(1e6)"
            );
            world.launch(Limits::default(), &source);
            world.pass(5.0);
            world.edit_directory(|it| it.cluster_version = 15);
            world.pass(5.0);
            world.loses_hints = loses_hints;
            if do_hints_return || wait.contains("child") {
                world.stop_losing_hints_after(20.0);
            }
            world.ask(HOME, Command::Cancel(the_launch()));
            world.pass(3.0);
            world.restart(B);
            assert_eq!(failures(&world.finish()), ["Cancelled"], "{wait}");
            assert_eq!(world.row(B, "waited"), Some(json!(20)), "{wait}");
        }
    }
}

#[test]
fn an_agent_that_was_held_in_a_cleanup_in_format_13_finishes_it() {
    let mut world = World::new();
    world.edit_directory(|it| it.cluster_version = 13);
    let source =
        "def main():\n    try: pass\n    finally: travel('b'); stock.add('freed', 1)\n    1 / 0";
    let mut launch = world.new_launch(Limits::default(), source, "[]");
    std::sync::Arc::make_mut(&mut launch.terms).on_failure = OnFailure::Hold;
    assert_eq!(world.submit(launch), Reply::Done);
    world.pass(5.0);
    world.edit_directory(|it| it.cluster_version = 15);
    world.pass(5.0);
    assert_eq!(world.row(B, "freed"), None);
    world.ask(HOME, Command::Cancel(the_launch()));
    assert_eq!(failures(&world.finish()), ["Cancelled"]);
    assert_eq!(world.row(B, "freed"), Some(json!(1)));
}
