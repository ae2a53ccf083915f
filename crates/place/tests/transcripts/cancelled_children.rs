//! `join(timeout=)`, and `handle.cancel()`.

use serde_json::{Value, json};
use waypoint_place::{Command, Limits};

use crate::holds::{holding, listed, retry};
use crate::services::calling;
use crate::world::{HOME, World, failures, result, the_launch};

const HELPERS: &str = "from waypoint import Cancelled
def ending(child, timeout=None):
    try:
        return child.join(timeout)
    except (AgentFailed, TimeoutError) as error:
        return type(error).__name__
";

/// The launch must have no failures.
fn run(source: &str) -> Value {
    let outcome = World::run(Limits::default(), &format!("{HELPERS}{source}"));
    assert_eq!(failures(&outcome), [""; 0], "{source}: {outcome:?}");
    result(&outcome)
}

#[test]
fn a_join_times_out_may_be_repeated_and_answers_no_later_wait() {
    let source = "
def main():
    child, began = spawn(lambda: sleep(10) or 'value'), now()
    seen = [ending(child, 0), ending(child, 3), int(now() - began)]
    try:
        seen.append(receive(20))
    except TimeoutError:
        seen.append(int(now() - began))
    return seen + [ending(child, 0), ending(spawn(lambda: sleep(1) or 'x' * 10**6), 5)[:2]]
";
    assert_eq!(run(source), json!(["TimeoutError", "TimeoutError", 3, 23, "value", "xx"]));
}

#[test]
fn a_joins_timeout_survives_its_homes_restart_and_is_no_deadlock() {
    let mut world = World::new();
    let source = "def main():\n    child = spawn(receive)\n    seen = ending(child, 10)\n    send(child, 1)\n    return seen";
    world.launch(Limits::default(), &format!("{HELPERS}{source}"));
    world.pass(5.0);
    world.restart(HOME);
    assert_eq!(result(&world.finish()), "TimeoutError");
}

#[test]
fn cancel_ends_a_child_in_any_wait_at_any_place_after_its_cleanup() {
    let waits = [
        "sleep(1e6)",
        "receive()",
        "receive(1e6)",
        "parent.join()",
        "parent.join(1e6)",
        "travel('a'), travel('b')",
    ];
    for wait in waits {
        for (place, pause) in
            [("home", "0"), ("b", "sleep(0)"), ("home", "sleep(2)"), ("b", "sleep(2)")]
        {
            let source = format!(
                "
def child(parent):
    try:
        travel('{place}')
        for _ in range(50):
            {wait}, sleep(0.1)
    finally:
        travel('a')
        sleep(1)
        stock.add('undone', 1)
def main():
    handle = spawn(child, me())
    {pause}
    handle.cancel(), handle.cancel()
    return ending(handle), handle.cancel(), ending(handle, 0), stock.get('undone')
"
            );
            assert_eq!(run(&source), json!(["AgentFailed", null, "AgentFailed", 1]), "{source}");
        }
    }
}

#[test]
fn its_children_go_on_even_those_that_it_starts_afterwards() {
    let source = "
def worker(): return sleep(5) or 'done'
def child(parent):
    send(parent, spawn(worker))
    try:
        receive()
    except Cancelled:
        send(parent, spawn(worker))
        send(parent, agent(worker))
        return 'caught'
def main():
    handle = spawn(child, me())
    handle.cancel()
    return [ending(it) for it in [handle, receive(), receive(), receive()]]
";
    assert_eq!(run(source), json!(["caught", "done", "done", "done"]));
}

#[test]
fn a_caller_and_its_inner_agent_are_cancelled_apart() {
    let source = "
def outer(parent):
    inner = agent(lambda: send(parent, me()) or sleep(10) or 'inner')
    send(parent, 'went on')
    return sleep(10) or 'outer'
def main():
    seen = []
    for which in (0, 1):
        both = spawn(outer, me()), receive()
        both[which].cancel()
        seen += [ending(both[0]), ending(both[1]), receive()]
    return seen
";
    let expected = json!(["AgentFailed", "inner", "went on", "outer", "AgentFailed", "went on"]);
    assert_eq!(run(source), expected);
}

#[test]
fn a_cleanup_is_not_interrupted_and_a_server_is_not_cancelled() {
    let source = "
class Desk:
    def who(self): return me()
def child():
    try:
        pass
    finally:
        stock.put('got', receive())
    sleep(1e6)
def main():
    handle, desk = spawn(child), ref(Desk())
    sleep(1)
    handle.cancel(), desk.who().cancel()
    sleep(5)
    send(handle, 7)
    return ending(handle), stock.get('got'), bool(desk.who())
";
    assert_eq!(run(source), json!(["AgentFailed", 7, true]));
}

#[test]
fn a_handler_that_fails_is_reported() {
    let source =
        "def child():\n    try: receive()\n    finally: 1 / 0\ndef main(): spawn(child).cancel()";
    let outcome = World::run(Limits::default(), source);
    assert!(
        outcome.result.is_ok() && outcome.failures[0].failure.message.contains("ZeroDivisionError")
    );
}

#[test]
fn the_handle_of_main_cancels_the_launch_unless_main_has_ended() {
    let source = "def main():\n    spawn(sleep, 1e6), spawn(me().cancel)\n    sleep(1e6)";
    assert_eq!(failures(&World::run(Limits::default(), source)), ["Cancelled"; 2]);
    assert_eq!(
        run("def main(): spawn(lambda it: (it.join(), it.cancel(), sleep(5)), me())"),
        json!(null)
    );
}

#[test]
fn the_launchs_cancellation_reaches_what_a_cancelled_child_starts() {
    let source = "from waypoint import Cancelled
def child():
    try: receive()
    except Cancelled:
        sleep(10)
        agent(sleep, 1e6)
def main(): spawn(child).cancel()";
    let mut world = World::new();
    world.launch(Limits::default(), source);
    world.pass(5.0);
    world.ask(HOME, Command::Cancel(the_launch()));
    assert_eq!(failures(&world.finish()), ["Cancelled"]);
}

#[test]
fn cancel_ends_a_hold_and_a_wait_for_a_service() {
    for child in ["1 / 0", "sleep(1) or 1 / 0"] {
        let main = format!(
            "def main():\n    it = spawn(lambda: {child})\n    sleep(10)\n    it.cancel()\n    return ending(it)"
        );
        let mut world = holding(&format!("{HELPERS}{main}"));
        world.pass(5.0);
        assert!(listed(&mut world, None).is_some());
        let outcome = world.finish();
        assert_eq!(
            (result(&outcome), failures(&outcome)),
            (json!("AgentFailed"), vec!["ZeroDivisionError"]),
            "{child}"
        );
    }
    let main = "def main():\n    it = spawn(rebind('r').post, '/')\n    sleep(5)\n    it.cancel()\n    return ending(it)";
    let mut world = calling(false, &format!("{HELPERS}{main}"));
    let exchange = world.next_exchange();
    world.report(&exchange, waypoint_place::outside::AttemptResult::Unreachable("refused".into()));
    assert_eq!(result(&world.finish()), "AgentFailed");
}

#[test]
fn many_children_are_cancelled_and_their_sibling_is_not() {
    let source = "
def main():
    children = [spawn(lambda: travel('b') or sleep(1e6)) for _ in range(300)]
    sleep(5)
    for it in children[1:]: it.cancel()
    endings = {ending(it) for it in children[1:]}
    still = ending(children[0], 5)
    children[0].cancel()
    return [*endings, still]
";
    assert_eq!(run(source), json!(["AgentFailed", "TimeoutError"]));
}

#[test]
fn an_agent_that_a_cleanup_has_started_is_held_although_it_was_cancelled() {
    for seconds in [1, 3] {
        let mut world = holding(&format!(
            "def undo(began):
    sleep(2)
    stock.add('undone', 1)
    assert now() > began + 15
def main():
    try: pass
    finally: child = spawn(undo, now())
    sleep({seconds})
    child.cancel()"
        ));
        world.pass(20.0);
        assert_eq!(world.row(HOME, "undone"), None);
        retry(&mut world, 1);
        assert_eq!(failures(&world.finish()), [""; 0]);
        assert_eq!(world.row(HOME, "undone"), Some(json!(1)));
    }
}
