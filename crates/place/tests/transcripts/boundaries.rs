//! Boundaries inside boundaries, when they are refused, dropped or cancelled.

use serde_json::json;
use waypoint_place::{Command, Limits};

use crate::world::{A, B, HOME, World, failures, result, the_launch};

fn little_fuel() -> Limits {
    Limits { fuel: 500_000, ..Limits::default() }
}

#[test]
fn a_refused_boundary_has_moved_nothing_and_still_holds_up_its_caller() {
    let mut world = World::new();
    world.set_capacity(B, 0);
    let source = "
def inner(box):
    box.append(go('b').reason)
    travel('home')
    return box
def main():
    box = move([])
    child = agent(inner, box)
    try:
        len(box)
    except Moved:
        return [child.join(), here()]
";
    world.launch(Limits::default(), source);
    assert_eq!(result(&world.finish()), json!([["full"], "a"]));
}

#[test]
fn a_dropped_step_fails_only_the_boundary_that_began_it() {
    let mut world = World::new();
    let source = "
def inner(log):
    log.append('kept')
    sleep(0)
    log.append('dropped')
    stock.put('dropped', 1)
    print('dropped')
    while True:
        pass
def main():
    log = []
    try:
        agent(inner, log).join()
    except AgentFailed:
        return log
";
    world.launch(little_fuel(), source);
    let outcome = world.finish();
    assert_eq!((result(&outcome), failures(&outcome)), (json!(["kept"]), vec!["BudgetExceeded"]));
    assert_eq!((outcome.output.as_str(), world.row(A, "dropped")), ("", None));
}

#[test]
fn a_boundary_that_has_left_outlives_its_callers_dropped_step() {
    let source = "
def inner(boss):
    travel('b')
    send(boss, here())
def middle(boss):
    agent(inner, boss)
    while True:
        pass
def main():
    agent(middle, me())
    return receive()
";
    let outcome = World::run(little_fuel(), source);
    assert_eq!((result(&outcome), failures(&outcome)), (json!("b"), vec!["BudgetExceeded"]));
}

#[test]
fn two_callers_in_turn_can_have_their_steps_dropped() {
    let source = "
def spin(depth):
    if depth:
        agent(spin, depth - 1)
    else:
        sleep(0)
    while True:
        pass
def main():
    agent(spin, 2)
    return 'alive'
";
    let outcome = World::run(little_fuel(), source);
    assert_eq!((result(&outcome), failures(&outcome)), (json!("alive"), vec!["BudgetExceeded"; 3]));
}

#[test]
fn a_cancel_reports_every_boundary_once_wherever_it_waits() {
    let mut world = World::new();
    let source = "
def away():
    travel('b')
    sleep(1e9)
def middle():
    agent(away)
    agent(receive)
def main():
    server = ref([])
    agent(middle)
";
    world.launch(Limits::default(), source);
    world.pass(5.0);
    world.ask(HOME, Command::Cancel(the_launch()));
    assert_eq!(failures(&world.finish()), ["Cancelled"; 5]);
}

#[test]
fn an_inner_agent_that_overfills_its_own_mailbox_stops_its_launch() {
    let source = "
def inner():
    for number in range(10):
        send(me(), number)
    sleep(1)
def main():
    agent(inner)
";
    let outcome = World::run(Limits { mailbox: 3, ..Limits::default() }, source);
    assert_eq!((failures(&outcome), outcome.dead_letters), (vec!["BudgetExceeded"; 2], 10));
}

#[test]
fn a_step_that_one_costly_operation_makes_long_is_not_failed() {
    let source = "def main():\n    return len(sorted(('ab' * 3_000_000).split('b', 1000)))\n";
    assert_eq!(result(&World::run(Limits::default(), source)), json!(1001));
}

#[test]
fn an_offer_holds_nothing_of_the_caller() {
    let mut world = World::new();
    let source = "
from waypoint import randbytes
def main():
    kept = randbytes(1 << 20)
    agent(travel, 'b').join()
    return len(kept)
";
    world.launch(Limits::default(), source);
    let offer = world.intercept(A, B);
    assert!((1..1024).contains(&offer.cargo_bytes()), "{} bytes", offer.cargo_bytes());
    world.deliver(&offer);
    assert_eq!(result(&world.finish()), json!(1 << 20));
}

#[test]
fn a_boundary_at_the_recursion_limit_never_harms_its_caller() {
    for spare in 0..6 {
        let source = format!(
            "
def room():
    try: return room() + 1
    except RecursionError: return 0
def descend(calls):
    return descend(calls - 1) if calls else agent(lambda: 1)
def main():
    try: descend(room() - {spare})
    except RecursionError: pass
    travel('b')
    return stock.add('visits', 1)
"
        );
        let limits = Limits { memory_bytes: 8 << 20, ..Limits::default() };
        assert_eq!(result(&World::run(limits, &source)), json!(1), "with {spare} calls to spare");
    }
}

/// An altered library can call the natives in any order.
const NATIVES: &str = "
import waypoint
new_handle, enclose = waypoint._new_handle, waypoint._enter
";

#[test]
fn a_machine_whose_boundaries_are_not_those_of_its_place_fails_where_it_is() {
    for misuse in [
        "new_handle(); away()",
        "new_handle(); sleep(1); away()",
        "new_handle(); return 1",
        "enclose(b'', away, ())",
    ] {
        let source = format!(
            "{NATIVES}\ndef away():\n    travel('b'); stock.put('ghost', 1); receive()\n\
             def main():\n    {misuse}\n"
        );
        let mut world = World::new();
        world.launch(Limits::default(), &source);
        assert_eq!(failures(&world.finish()), ["MachineFault"], "{misuse}");
        assert_eq!(world.row(B, "ghost"), None, "{misuse}");
    }
}

#[test]
fn a_server_that_never_takes_a_call_can_be_cancelled() {
    let source = "
import waypoint
def idle():
    while True: sleep(1)
def main():
    waypoint._start_server((idle, ()), [])
";
    let mut world = World::new();
    world.launch(Limits::default(), source);
    world.pass(5.0);
    world.ask(HOME, Command::Cancel(the_launch()));
    assert_eq!(result(&world.finish()), json!(null));
}
