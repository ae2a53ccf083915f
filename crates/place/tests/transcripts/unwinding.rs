//! Cancelling raises `Cancelled` once in each agent, and killing runs nothing.

use std::sync::Arc;

use serde_json::json;
use waypoint_machine::Module;
use waypoint_place::{Command, Kill, Limits, Outcome, PlaceId, Reply};

use crate::world::{A, B, HOME, World, failures, result, the_launch};

const PREAMBLE: &str = "from waypoint import Cancelled, resource\n";

/// The ways in which the owner's word can reach a launch.
#[derive(Clone, Copy, Debug)]
enum Route {
    Hints,
    Letters,
    Batch([PlaceId; 3]),
}

const ROUTES: [Route; 4] =
    [Route::Hints, Route::Letters, Route::Batch([HOME, A, B]), Route::Batch([A, B, HOME])];

impl Route {
    fn send(self, world: &mut World, to_launch: Command, to_batch: Command) {
        world.loses_hints = !matches!(self, Route::Hints);
        let Route::Batch(places) = self else {
            world.ask(HOME, to_launch);
            return world.pass(3.0);
        };
        for place in places {
            assert_eq!(world.ask(place, to_batch.clone()), Reply::Done);
            world.pass(1.0);
        }
    }

    fn cancel(self, world: &mut World) {
        self.send(world, Command::Cancel(the_launch()), Command::CancelBatch("batch".into()));
    }

    fn kill(self, world: &mut World) {
        let (launch, batch) = (Kill::Launch(the_launch()), Kill::Batch("batch".into()));
        self.send(world, Command::Kill(launch), Command::Kill(batch));
    }
}

fn launched(source: &str) -> World {
    let mut world = World::new();
    world.launch(Limits { fuel: 10_000_000, ..Limits::default() }, &format!("{PREAMBLE}{source}"));
    world
}

/// Cancels the program after five seconds, by each route in turn.
fn cancelled(source: &str, check: impl Fn(&mut World, Arc<Outcome>)) {
    for route in ROUTES {
        println!("{route:?} of {source}");
        let mut world = launched(source);
        world.pass(5.0);
        route.cancel(&mut world);
        let outcome = world.finish();
        check(&mut world, outcome);
    }
}

fn cancel_batch_everywhere(world: &mut World) {
    for place in [HOME, A, B] {
        world.ask(place, Command::CancelBatch("batch".into()));
    }
}

fn agents(world: &World) -> u64 {
    [HOME, A, B].map(|place| world.summary(place).agents).iter().sum()
}

/// Takes stock at `a`, waits at `home` or `b`, and goes back to return the stock.
fn reserving(place: &str, wait: &str) -> String {
    format!(
        "
def main():
    stock.add('shelf', -3)
    try:
        travel('{place}')
        {wait}
        stock.put('went on', 1)
    finally:
        sleep(10)
        travel('a')
        stock.add('shelf', 3)
"
    )
}

#[test]
fn each_kind_of_wait_is_interrupted_and_the_handler_undoes_its_work_at_another_place() {
    let endless = "while True: travel('a'); sleep(0.3); travel('b')";
    for wait in ["sleep(1e6)", "receive()", "receive(1e6)", "spawn(receive).join()", endless] {
        for (place, name) in [(HOME, "home"), (B, "b")] {
            cancelled(&reserving(name, wait), |world, outcome| {
                assert!(
                    outcome.result.is_err() && outcome.reports().all(|it| it.is_cancellation())
                );
                assert_eq!(world.row(A, "shelf"), Some(json!(0)));
                assert_eq!(world.row(place, "went on"), None);
            });
        }
    }
}

#[test]
fn travel_is_interrupted_between_two_tries() {
    let mut world = launched(&reserving("b", "pass"));
    world.set_capacity(B, 0);
    world.pass(5.0);
    Route::Letters.cancel(&mut world);
    assert_eq!(failures(&world.finish()), ["Cancelled"]);
    assert_eq!(world.row(A, "shelf"), Some(json!(0)));
}

#[test]
fn it_is_raised_once_through_repeats_and_failovers_and_an_agent_that_returns_has_a_result() {
    let source = "
def main():
    try:
        try:
            sleep(1e6)
        except Exception:
            return 'an ordinary exception'
    except Cancelled as error:
        began = now()
        sleep(20)
        travel('b')
        try:
            receive(20)
        except TimeoutError:
            return [str(error), now() - began >= 40]";
    let mut world = launched(source);
    world.pass(5.0);
    for route in ROUTES.repeat(3) {
        route.cancel(&mut world);
        [HOME, A, B].into_iter().for_each(|place| world.fail_over(place));
    }
    assert_eq!(result(&world.finish()), json!(["the launch was cancelled by its owner", true]));
}

#[test]
fn a_hop_that_has_begun_returns_and_cancelled_takes_the_place_of_the_next_wait() {
    for wait in [
        "travel('home')",
        "travel(here())",
        "sleep(0)",
        "table.put('k', 1)",
        "box.pop()",
        "agent(int)",
    ] {
        let mut world = launched(&format!(
            "
def main():
    table, box = resource('stock'), ref([1])
    try:
        travel('b')
        stock.put('arrived', 1)
        {wait}
    except Cancelled:
        return [here(), stock.get('arrived'), table.get('k'), len(box)]"
        ));
        let offer = world.intercept(A, B);
        cancel_batch_everywhere(&mut world);
        world.deliver(&offer);
        assert_eq!(result(&world.finish()), json!(["b", 1, null, 1]), "{wait}");
    }
}

#[test]
fn a_call_on_a_remote_table_that_has_begun_returns() {
    let mut world = launched(
        "
def main():
    table = resource('stock')
    travel('b')
    sleep(2)
    return table.add('shelf', 3)",
    );
    world.pass(1.0);
    let call = world.intercept(B, A);
    cancel_batch_everywhere(&mut world);
    world.deliver(&call);
    assert_eq!(result(&world.finish()), json!(3));
}

#[test]
fn a_server_finishes_its_calls_and_lasts_until_the_agents_have_ended() {
    let source = "
class Shelf:
    def add(self, n):
        sleep(10)
        travel('b')
        return stock.add('shelf', n)
def borrow(shelf):
    shelf.add(-3)
    try:
        receive()
    finally:
        shelf.add(3)
def main():
    shelf = ref(Shelf())
    spawn(borrow, shelf)
    spawn(borrow, shelf).join()";
    cancelled(source, |world, outcome| {
        assert_eq!(failures(&outcome), ["Cancelled"; 4]);
        assert_eq!(world.row(B, "shelf"), Some(json!(0)));
    });
}

#[test]
fn children_that_are_born_after_the_cancellation_end_unrun() {
    let source = "
def born(make):
    try:
        make(stock.put, 'ran', 1).join()
    except AgentFailed as error:
        return str(error).split(':')[0]
class Maker:
    def make(self):
        return born(spawn)
def main():
    try:
        receive()
    except Cancelled:
        return [born(spawn), born(agent), ref(Maker()).make()]";
    cancelled(source, |world, outcome| {
        assert_eq!(result(&outcome), json!(["Cancelled", "Cancelled", "Cancelled"]));
        assert_eq!(world.row(A, "ran"), None);
    });
}

#[test]
fn an_inner_agent_and_its_caller_each_get_their_own() {
    let source = "
def inner(log):
    try:
        receive()
    finally:
        sleep(5)
        log.append('inner')
def main():
    log = []
    try:
        agent(inner, log)
    except Cancelled:
        sleep(1)
        return log + ['caller']";
    cancelled(source, |_, outcome| {
        assert_eq!(result(&outcome), json!(["inner", "caller"]));
        assert_eq!(failures(&outcome), ["Cancelled"]);
    });
}

#[test]
fn handlers_talk_and_join_and_an_interrupted_join_answers_no_later_wait() {
    let source = "
def child(parent, seconds):
    try:
        sleep(1e6)
    except Cancelled:
        sleep(seconds)
        parent and send(parent, 'undone')
        return 'x' * 100_000
def main():
    quick, slow = spawn(child, None, 1), spawn(child, me(), 9)
    try:
        quick.join()
    except Cancelled:
        return [receive(), len(quick.join()), len(slow.join())]";
    cancelled(source, |_, outcome| {
        assert_eq!(result(&outcome), json!(["undone", 100_000, 100_000]));
    });
}

#[test]
fn a_failure_of_main_cancels_the_others_even_if_they_have_not_begun() {
    for (ending, kind) in
        [("1 / 0", "ZeroDivisionError"), ("sleep(1); ''.__sizeof__", "Unsupported")]
    {
        let mut world = launched(&format!(
            "
def child(parent):
    try:
        parent.join()
    except Cancelled:
        travel('b')
        try:
            parent.join()
        except AgentFailed:
            stock.add('told', 1)
def main():
    spawn(child, me())
    {ending}"
        ));
        assert_eq!(failures(&world.finish()), [kind]);
        assert_eq!(world.row(B, "told"), Some(json!(1)));
    }
}

#[test]
fn a_handler_that_has_joined_main_hears_of_its_end() {
    let source = "
def child(parent):
    try:
        receive()
    except Cancelled:
        try:
            parent.join()
        except AgentFailed:
            stock.add('told', 1)
def main():
    spawn(child, me())
    try:
        receive()
    finally:
        sleep(10)";
    cancelled(source, |world, _| assert_eq!(world.row(A, "told"), Some(json!(1))));
}

#[test]
fn a_handler_that_fails_is_reported_as_cancelled_with_its_error() {
    let source = "def main():\n    try: receive()\n    finally: stock.put('k', 1); 1 / 0";
    cancelled(source, |world, outcome| {
        let report = outcome.result.as_ref().unwrap_err();
        assert_eq!(report.failure.kind, "Cancelled");
        assert!(report.failure.message.ends_with("ZeroDivisionError: division by zero"));
        assert!(!report.is_cancellation());
        assert_eq!(world.row(A, "k"), Some(json!(1)));
    });
}

#[test]
fn a_kill_runs_nothing_even_of_an_agent_that_is_unwinding() {
    let source = "
class Sleeper:
    def doze(self):
        sleep(1e6)
def stubborn(wait, *arguments):
    while True:
        try:
            wait(*arguments)
        except BaseException:
            stock.add('caught', 1)
def main():
    spawn(stubborn, receive)
    spawn(stubborn, ref(Sleeper()).doze)
    agent(stubborn, sleep, 1e6)";
    for kill in ROUTES {
        for cancel in ROUTES.map(Some).into_iter().chain([None]) {
            let mut world = launched(source);
            world.pass(5.0);
            cancel.inspect(|route| route.cancel(&mut world));
            world.pass(30.0);
            assert_eq!(agents(&world), 4);
            kill.kill(&mut world);
            assert_eq!(failures(&world.finish()), ["Cancelled"; 5], "{cancel:?}, {kill:?}");
            assert_eq!(world.row(A, "caught"), cancel.map(|_| json!(2)));
        }
    }
}

#[test]
fn a_kill_is_carried_out_while_a_place_has_yet_to_hear_of_the_cancel() {
    let mut world = launched("def main():\n    try: sleep(1e6)\n    finally: sleep(1e6)");
    world.pass(5.0);
    world.unreachable = Some(B);
    Route::Letters.cancel(&mut world);
    assert_eq!(world.ask(HOME, Command::Cancel(the_launch())), Reply::Unheard(vec![B]));
    Route::Letters.kill(&mut world);
    assert_eq!(agents(&world), 0);
}

#[test]
fn a_launchs_exhausted_budget_kills_its_agents_while_they_unwind() {
    let source = "
def child():
    try: sleep(1e6)
    finally: sleep(30); stock.put('went on', 1)
def main():
    spawn(child)
    try: receive()
    finally:
        while True:
            print('x' * 10_000_000)
            sleep(1)";
    let mut world = launched(source);
    world.pass(5.0);
    cancel_batch_everywhere(&mut world);
    assert_eq!(failures(&world.finish()), ["BudgetExceeded"; 2]);
    assert_eq!(world.row(A, "went on"), None);
}

#[test]
fn a_cancel_lets_a_running_step_commit_and_a_kill_drops_it() {
    let source = "
def main():
    sleep(1)
    stock.put('sum', sum(n for n in range(100_000)))
    try:
        travel('b')
    finally:
        stock.put('stayed', 1)";
    for (stop, commits) in [(Route::cancel as fn(Route, &mut World), true), (Route::kill, false)] {
        let mut world = launched(source);
        world.parks_steps = true;
        world.pass(5.0);
        let stepped = world.parked.pop().unwrap().run();
        stop(Route::Letters, &mut world);
        world.hand_in(A, stepped);
        world.unpark(A);
        assert_eq!(failures(&world.finish()), ["Cancelled"]);
        assert_eq!(["sum", "stayed"].map(|key| world.row(A, key).is_some()), [commits; 2]);
    }
}

pub fn without_cancelled(prelude: &Module) -> Module {
    let mut bytes = prelude.bytes().to_vec();
    for at in 0..bytes.len() {
        if bytes[at..].starts_with(b"_Cancelled") {
            bytes[at + 1] = b'_';
        }
    }
    Module::from_bytes(bytes.into()).unwrap()
}

#[test]
fn a_cancel_kills_a_program_whose_library_has_no_cancelled() {
    for (wait, reports) in [
        ("sleep(1e6)", 1),
        ("agent(receive)", 2),
        ("ref(Server()).wait(receive)", 2),
        ("ref(Server()).wait(sleep, 1e6)", 2),
    ] {
        let server = "class Server:\n    def wait(self, how, *arguments): how(*arguments)";
        for route in ROUTES {
            let mut world = World::new();
            world.builds_without_cancelled = true;
            world.launch(Limits::default(), &format!("{server}{}", reserving("b", wait)));
            world.pass(5.0);
            route.cancel(&mut world);
            if reports > 1 {
                world.stop_losing_hints_after(20.0);
            }
            assert_eq!(failures(&world.finish()), vec!["Cancelled"; reports], "{wait}, {route:?}");
            assert_eq!(world.row(A, "shelf"), Some(json!(-3)));
        }
    }
}

#[test]
fn agents_that_wait_in_vain_for_one_that_met_unsupported_unwind_until_they_all_wait_again() {
    for last in ["pass", "receive()"] {
        let source = reserving("b", "spawn(lambda: ''.__sizeof__); receive()");
        let mut world = launched(&format!("{source}        {last}"));
        assert_eq!(failures(&world.finish()), ["Unsupported"; 2]);
        assert_eq!(world.row(A, "shelf"), Some(json!(0)));
    }
}

#[test]
fn a_handlers_line_comes_after_that_of_the_failure_which_caused_it() {
    let source = "
def child():
    travel('b')
    try: sleep(1e6)
    finally: print('undone')
def main():
    spawn(child)
    sleep(5)
    print('failing')
    1 / 0";
    for loses_hints in [true, false] {
        let mut world = launched(source);
        world.loses_hints = loses_hints;
        world.stop_losing_hints_after(20.0);
        world.set_clock_ahead(A, 60);
        assert_eq!(world.finish().output, "failing\nundone\n", "{loses_hints}");
    }
}

#[test]
fn agents_that_wait_in_vain_for_one_that_met_unsupported_end_even_after_main() {
    let helpers = "
def produce(): sleep(1); ''.__sizeof__
def consume():
    try: receive()
    finally: receive()";
    for main in [
        "spawn(produce); spawn(consume)",
        "spawn(consume); produce()",
        "spawn(produce); spawn(consume).join()",
    ] {
        let mut world = launched(&format!("{helpers}\ndef main(): {main}"));
        assert!(failures(&world.finish()).contains(&"Unsupported"), "{main}");
    }
}
