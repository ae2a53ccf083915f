//! Where holds, cancellations and cleanups meet, no half of a step commits and no failure or undo is lost.

use serde_json::json;
use waypoint_place::{Command, Limits};

use crate::holds::{held, holding, listed, mend, retry};
use crate::world::{A, B, HOME, World, failures, the_launch};

const TRANSFER: &str = "
def transfer():
    stock.add('shelf', -5)
    stock.add('van', 5 * stock.get('rate'))
";

#[test]
fn a_child_that_fails_after_its_cancellation_is_held() {
    for child in [
        "try: receive()\n    except Cancelled: pass\n    sleep(0); transfer()",
        "try: receive()\n    except Cancelled: transfer()",
        "try: sleep(100)\n    finally: transfer()",
        "try: pass\n    finally: sleep(2); transfer()",
        "try: pass\n    finally: sleep(0); transfer()",
    ] {
        let main = "def main(): it = spawn(child); sleep(1); it.cancel()";
        let mut world = held(&format!("{TRANSFER}def child():\n    {child}\n{main}"));
        assert_eq!(world.row(HOME, "shelf"), None, "{child}");
        mend(&mut world, HOME, "rate");
        retry(&mut world, 1);
        assert_eq!(failures(&world.finish()), [""; 0], "{child}");
        assert_eq!(
            [world.row(HOME, "shelf"), world.row(HOME, "van")],
            [Some(json!(-5)), Some(json!(5))]
        );
    }
}

#[test]
fn a_retry_runs_the_held_step_of_a_child_that_has_yet_to_get_its_cancelled() {
    for child in [
        "ref(Desk()).serve(); transfer()",
        "try: pass\n    finally: sleep(2); stock.get('rate') + 1\n    transfer()",
        "try: pass\n    finally: sleep(0); stock.get('rate') + 1\n    transfer()",
    ] {
        let mut world = held(&format!(
            "{TRANSFER}
class Desk:
    def serve(self): sleep(2)
def child():
    {child}
def main(): it = spawn(child); sleep(1); it.cancel()"
        ));
        mend(&mut world, HOME, "rate");
        retry(&mut world, 1);
        assert_eq!(failures(&world.finish()), [""; 0], "{child}");
        assert_eq!(world.row(HOME, "van"), Some(json!(5)), "{child}");
    }
}

#[test]
fn giving_up_a_child_that_has_caught_its_cancelled_commits_no_half_step() {
    for wait in ["sleep(0)", "try: pass\n    finally: sleep(1)"] {
        let mut world = held(&format!(
            "{TRANSFER}
def child():
    try: receive()
    except Cancelled: pass
    {wait}
    transfer()
def main(): it = spawn(child); sleep(1); it.cancel(); it.join()"
        ));
        world.ask(HOME, Command::Cancel(the_launch()));
        world.finish();
        assert_eq!(world.row(HOME, "shelf"), None, "{wait}");
    }
}

/// `take` fails after its wait, and so holds `child`, and whoever is between them.
fn with_inner_agent(wait: &str, child: &str, main: &str) -> World {
    holding(&format!(
        "
from waypoint import me, send
def take():
    {wait}
    stock.add('shelf', -5 * stock.get('rate'))
def book(): agent(take); stock.add('van', 5)
def catch():
    try: receive()
    except Cancelled: pass
def child(parent):
    {child}
def main():
    it = spawn(child, me()); sleep(1)
    {main}"
    ))
}

fn give_up(world: &mut World) -> Vec<String> {
    world.pass(10.0);
    assert!(listed(world, None).is_some());
    world.ask(HOME, Command::Cancel(the_launch()));
    Vec::from_iter(failures(&world.finish()).iter().map(|it| it.to_string()))
}

#[test]
fn giving_up_a_caller_that_has_caught_its_cancelled_books_nothing() {
    for wait in ["sleep(0)", "try: pass\n    finally: sleep(1)"] {
        for child in ["catch(); book()", "catch(); agent(book); stock.add('van', 1)"] {
            let mut world = with_inner_agent(wait, child, "it.cancel(); it.join()");
            give_up(&mut world);
            assert_eq!([world.row(HOME, "shelf"), world.row(HOME, "van")], [None, None], "{child}");
        }
    }
}

#[test]
fn a_caller_that_is_given_up_in_its_undo_ends_by_its_first_cancelled() {
    let child = "try: receive()\n    finally: agent(take); stock.add('undone', 1)";
    let mut world = with_inner_agent("sleep(0)", child, "it.cancel()");
    assert_eq!(give_up(&mut world), ["TypeError"]);
    assert_eq!(world.row(HOME, "undone"), Some(json!(1)));
}

#[test]
fn an_agent_that_is_given_up_in_a_long_cleanup_gets_its_second_cancelled() {
    let child = "catch()\n    try: pass\n    finally: sleep(1); stock.get('rate') + 1; sleep(1)\n    sleep(1); stock.add('van', 5)";
    let mut world = with_inner_agent("pass", child, "it.cancel()");
    world.pass(10.0);
    mend(&mut world, HOME, "rate");
    give_up(&mut world);
    assert_eq!(world.row(HOME, "van"), None);
}

#[test]
fn the_handle_of_a_held_caller_ends_its_hold() {
    for wait in ["sleep(0)", "try: sleep(0)\n    except Cancelled: sleep(1); raise"] {
        for (child, handle, van) in [
            ("book()", "it", None),
            ("travel('b'); book()", "it", None),
            ("agent(book); stock.add('van', 1)", "it", None),
            (
                "agent(lambda: (send(parent, me()), sleep(0), book())); stock.add('van', 1)",
                "receive()",
                Some(json!(1)),
            ),
        ] {
            let mut world = with_inner_agent(wait, child, &format!("{handle}.cancel()"));
            assert_eq!(failures(&world.finish()), ["TypeError"], "{child}");
            assert_eq!([world.row(HOME, "van"), world.row(B, "van")], [van, None], "{child}");
        }
    }
}

#[test]
fn a_handle_ends_no_hold_of_a_cleanup_or_of_another_machine() {
    for child in [
        "try: pass\n    finally: book()",
        "spawn(book); receive()",
        "spawn(take); agent(sleep, 5)",
        "spawn(book); agent(sleep, 5)",
    ] {
        let mut world = with_inner_agent("sleep(0)", child, "it.cancel()");
        world.pass(10.0);
        mend(&mut world, HOME, "rate");
        retry(&mut world, 1);
        assert_eq!(failures(&world.finish()), [""; 0], "{child}");
        assert_eq!(world.row(HOME, "shelf"), Some(json!(-5)), "{child}");
    }
}

/// The home cannot tell this hold from one in a cleanup.
#[test]
#[should_panic(expected = "it is still held")]
fn known_issue_a_callers_handle_ends_the_hold_of_an_inner_agent_that_was_cancelled_before() {
    let wait = "send(PARENT[0], me()); catch(); sleep(0)";
    let child = "global PARENT; PARENT = [parent]; book()";
    let mut world = with_inner_agent(wait, child, "receive().cancel(); sleep(1); it.cancel()");
    world.pass(10.0);
    assert!(listed(&mut world, None).is_none(), "it is still held");
}

/// The caller has forgotten its first `Cancelled`, and fails before it gets the second.
#[test]
#[should_panic(expected = "it has another type")]
fn known_issue_a_caller_that_is_given_up_is_reported_as_cancelled_whatever_ends_it() {
    let child = "try: receive()\n    finally: agent(take); 1 / 0";
    let mut world = with_inner_agent("sleep(0)", child, "it.cancel()");
    world.pass(10.0);
    mend(&mut world, HOME, "rate");
    let types = give_up(&mut world);
    assert!(!types.contains(&"ZeroDivisionError".to_owned()), "it has another type: {types:?}");
}

#[test]
fn a_retry_raises_a_callers_cancelled_again() {
    let child = "try: book()\n    except Cancelled: stock.add('undone', stock.get('rate') + 0)";
    let mut world = with_inner_agent("sleep(0)", child, "it.cancel()");
    world.pass(10.0);
    mend(&mut world, HOME, "rate");
    retry(&mut world, 1);
    assert_eq!(failures(&world.finish()), ["TypeError"]);
    assert_eq!([world.row(HOME, "van"), world.row(HOME, "undone")], [None, Some(json!(1))]);
}

#[test]
fn a_child_that_its_cancellation_ends_is_not_held() {
    let source = "
def child():
    try: sleep(100)
    finally: stock.add('undone', 1)
def main(): it = spawn(child); sleep(1); it.cancel()
";
    let mut world = holding(source);
    assert_eq!((failures(&world.finish()).len(), world.row(HOME, "undone")), (0, Some(json!(1))));
}

#[test]
fn a_failure_is_reported_whether_the_cancel_reaches_the_home_before_the_hold_or_after() {
    for severed in [None, Some((B, HOME))] {
        let mut world = holding(&format!(
            "{TRANSFER}
def child(): travel('b'); sleep(1); transfer()
def main(): it = spawn(child); sleep(3); it.cancel()"
        ));
        world.pass(0.5);
        world.severed = severed;
        world.pass(5.0);
        world.severed = None;
        assert_eq!(failures(&world.finish()), ["TypeError"], "{severed:?}");
        assert_eq!(world.row(B, "shelf"), None);
    }
}

#[test]
fn a_hold_that_ends_with_main_keeps_its_failure() {
    for (end, of_main) in [
        ("spawn(stop, me()); receive()", "Cancelled"),
        ("try: 1 / 0\n    finally: sleep(1)", "ZeroDivisionError"),
    ] {
        for severed in [None, Some((B, HOME))] {
            let mut world = holding(&format!(
                "{TRANSFER}
from waypoint import me
def child(): travel('b'); sleep(1); transfer()
def stop(it): it.cancel()
def main():
    spawn(child); sleep(3)
    {end}"
            ));
            world.pass(0.5);
            world.severed = severed;
            world.pass(5.0);
            world.severed = None;
            let outcome = world.finish();
            assert_eq!(
                failures(&outcome),
                [of_main, "TypeError", "Cancelled"],
                "{end} {severed:?}"
            );
            assert_eq!(world.row(B, "shelf"), None);
        }
    }
}

#[test]
fn an_undo_that_was_held_in_its_first_step_runs_to_its_end_with_its_children() {
    let mut world = held(
        "
def undo(): agent(stock.add, 'shelf', 3 * stock.get('rate'))
def main():
    try: pass
    finally: spawn(undo).join()
",
    );
    mend(&mut world, HOME, "rate");
    world.ask(HOME, Command::Cancel(the_launch()));
    world.finish();
    assert_eq!(world.row(HOME, "shelf"), Some(json!(3)));
}

#[test]
fn an_exception_that_has_waited_for_a_dropped_generator_is_final() {
    for body in [
        "for _ in tour(): transfer()",
        "[transfer() for _ in tour()]",
        "for _ in zip(tour(), tour()): transfer()",
        "list(map(lambda _: transfer(), tour()))",
    ] {
        let mut world = holding(&format!(
            "{TRANSFER}
def tour():
    try: yield
    finally: sleep(1)
def main():
    {body}"
        ));
        world.pass(10.0);
        let has_committed = world.row(HOME, "shelf").is_some();
        assert_eq!(listed(&mut world, None).is_none(), has_committed, "{body}");
    }
}

#[test]
fn a_server_closes_its_methods_generators_before_it_is_closed() {
    for caller in ["try: call()\n    except LookupError: pass", "call()"] {
        let source = format!(
            "
def tour(ledger):
    try: yield
    finally: ledger.append(0); sleep(1); ledger.append(1); stock.add('undone', 1)
class Seller:
    def offer(self, ledger):
        stops = tour(ledger)
        for _ in stops: raise LookupError
def call(): ref(Seller()).offer(ref([]))
def main():
    {caller}
"
        );
        let mut world = World::new();
        world.launch(Limits::default(), &source);
        world.finish();
        assert_eq!(world.row(A, "undone"), Some(json!(1)), "{caller}");
    }
}

#[test]
fn a_programs_own_exception_is_not_taken_for_one_of_ours() {
    for name in ["Unsupported", "PlaceLost"] {
        let mut world = World::new();
        let source = format!(
            "class {name}(Exception): pass\ndef child(): raise {name}\ndef main(): spawn(child); receive()"
        );
        world.launch(Limits::default(), &source);
        world.pass(10.0);
        assert_eq!(world.summary(A).agents, 1, "{name}");
    }
    let source = "
class Cancelled(Exception): pass
def child():
    try: sleep(100)
    finally: raise Cancelled('not undone')
def main(): it = spawn(child); sleep(1); it.cancel()
";
    let outcome = World::run(Limits::default(), source);
    assert!(outcome.failures[0].failure.message.ends_with("own Cancelled: not undone"));
}
