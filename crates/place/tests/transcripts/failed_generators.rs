//! An agent that an exception ends closes the generators that only its frames have held.

use serde_json::json;
use waypoint_place::{Command, InspectQuery, Limits, Reply, View};

use crate::holds::{held, holding};
use crate::world::{A, B, HOME, World, failures, result, the_launch};

const LEASE: &str = "
def lease(name, undo=int):
    try: yield
    finally: undo(); stock.add(name, 1); print(name)
";

fn run(source: &str) -> World {
    let mut world = World::new();
    world.launch(Limits::default(), &format!("{LEASE}{source}"));
    world
}

#[test]
fn they_are_closed_in_the_order_of_cpython() {
    let mut world = run("
def sink():
    total = 0
    try:
        while True: total += yield
    finally: print('stored', total)
def writer(to):
    try: yield
    finally: sleep(1); to.send(12)
def inner():
    c = lease('c'); next(c); d = lease('d'); next(d)
    [1 / 0 for _ in lease('e')]
def main():
    s = sink(); next(s)
    w = writer(s); next(w)
    a = lease('a'); next(a); b = {'k': [lease('b')]}; next(b['k'][0])
    try: inner()
    except ZeroDivisionError as error: raise KeyError from error");
    let outcome = world.finish();
    assert_eq!(failures(&outcome), ["KeyError"]);
    assert_eq!(outcome.output, "e\nc\nd\nstored 12\na\nb\n");
}

#[test]
fn the_report_is_that_of_the_failure_although_the_cleanup_has_hopped() {
    let mut world = run("
def main():
    it, basket = lease('freed', lambda: (travel('b'), sleep(1))), ['pears']
    next(it)
    raise OSError('broken')");
    let outcome = world.finish();
    let failure = &outcome.result.as_ref().unwrap_err().failure;
    assert_eq!((&*failure.kind, &*failure.message), ("OSError", "broken"));
    assert!(failure.frames[0].variables.contains(&("basket".into(), "['pears']".into())));
    let query = InspectQuery::SavedState { launch: the_launch(), child: None, from: 0 };
    let Reply::View(view) = world.ask(HOME, Command::Inspect(query.into())) else { panic!() };
    let View::SavedState(Some((saved, _))) = *view else { panic!("{view:?}") };
    let whole = saved.frames(world.program(saved.program), 1 << 20).unwrap();
    assert!(whole.iter().flat_map(|it| &it.variables).any(|it| it.1 == "['pears']"));
    assert_eq!(world.row(B, "freed"), Some(json!(1)));
}

#[test]
fn a_cancelled_agent_closes_them() {
    for body in [
        "[receive() for _ in lease('freed', undo)]",
        "it = lease('freed', undo); next(it); receive()",
    ] {
        for (undo, at) in [("pass", A), ("sleep(1); travel('b')", B)] {
            let mut world = run(&format!("def undo(): {undo}\ndef main(): {body}"));
            world.pass(5.0);
            world.ask(HOME, Command::Cancel(the_launch()));
            let outcome = world.finish();
            assert!(outcome.result.as_ref().is_err_and(|it| it.is_cancellation()), "{body}");
            assert_eq!(world.row(at, "freed"), Some(json!(1)), "{body}");
        }
    }
}

#[test]
fn a_failed_agent_closes_its_own_generators_and_no_others() {
    let mut world = run("
def inner(lent):
    own = lease('own')
    next(lent), next(own)
    raise OSError
def main():
    lent = lease('lent')
    try: agent(inner, lent).join()
    except AgentFailed: return stock.scan()");
    assert_eq!(result(&world.finish()), json!([["own", 1]]));
}

const STUMBLING: &str = "
def main():
    it = lease('freed', lambda: sleep(1))
    next(it)
    sleep(1)
    stumble()";

#[test]
fn a_held_agent_closes_none_and_commits_nothing_until_it_is_cancelled() {
    let mut world = held(&format!("{LEASE}{STUMBLING}"));
    assert_eq!(["tries", "freed"].map(|key| world.row(HOME, key)), [None, None]);
    world.ask(HOME, Command::Cancel(the_launch()));
    assert_eq!(failures(&world.finish()), ["Cancelled"]);
    assert_eq!(["tries", "freed"].map(|key| world.row(HOME, key)), [None, Some(json!(1))]);
}

#[test]
fn a_failure_that_is_final_is_not_held_after_its_generators_have_waited() {
    let child = STUMBLING
        .replace("main", "child")
        .replace("stumble()", "try: stumble()\n    finally: sleep(1)");
    let mut world = holding(&format!("{LEASE}{child}\ndef main(): spawn(child)"));
    assert_eq!(failures(&world.finish()), ["KeyError"]);
    assert_eq!(world.row(HOME, "freed"), Some(json!(1)));
}

#[test]
fn the_failure_of_main_cancels_a_child_that_its_generator_joins() {
    let mut world = run("
def work():
    try: receive()
    except BaseException: pass
def main():
    it = lease('freed', spawn(work).join)
    next(it)
    sleep(1)
    raise OSError");
    assert_eq!(failures(&world.finish()), ["OSError"]);
    assert_eq!(world.row(A, "freed"), Some(json!(1)));
}

#[test]
fn a_failed_inner_agent_leaves_no_decimal_context_behind() {
    let inner = [
        "it = rounding(); next(it); 1 / 0",
        "it = rounding(); next(it); travel('b'); 1 / 0",
        "with localcontext(prec=3): sleep(1); 1 / 0",
        "with localcontext(prec=3): sleep(1); ''.__sizeof__",
    ];
    for inner in inner {
        let mut world = run(&format!(
            "
from decimal import getcontext, localcontext
def rounding():
    with localcontext(prec=3): yield
def inner():
    {inner}
def main():
    getcontext()
    try: agent(inner).join()
    except AgentFailed: return getcontext().prec"
        ));
        assert_eq!(result(&world.finish()), json!(28), "{inner}");
    }
}

#[test]
fn a_generator_that_a_cycle_holds_is_closed() {
    let mut world = run("
class Reader:
    def rows(self): yield from lease('freed')
def main():
    reader = Reader()
    reader.open = reader.rows()
    next(reader.open)
    raise OSError");
    assert_eq!(failures(&world.finish()), ["OSError"]);
    assert_eq!(world.row(A, "freed"), Some(json!(1)));
}
