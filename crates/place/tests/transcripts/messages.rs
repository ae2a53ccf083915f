//! Mailboxes, servers and the end of a launch.

use serde_json::json;
use waypoint_place::Limits;

use crate::world::{A, HOME, World, failures, result};

#[test]
fn a_message_that_overtakes_its_senders_earlier_one_waits_for_it() {
    let mut world = World::new();
    let source = "
def main():
    send(me(), 1)
    travel('b')
    send(me(), 2)
    return [receive(), receive()]
";
    world.launch(Limits::default(), source);
    let _launch_accepted = world.intercept(A, HOME);
    let first = world.intercept(A, HOME);
    world.pass(0.2);
    world.fail_over(HOME);
    world.deliver(&first);
    world.deliver(&first);
    let outcome = world.finish();
    assert_eq!((result(&outcome), outcome.dead_letters), (json!([1, 2]), 0));
}

#[test]
fn a_timeout_is_never_early_and_never_hides_a_message() {
    let source = "
def main():
    send(me(), 'there')
    first, start = receive(timeout=0), now()
    try:
        receive(timeout=3)
    except TimeoutError:
        return [first, now() - start >= 3]
";
    assert_eq!(result(&World::run(Limits::default(), source)), json!(["there", true]));
}

#[test]
fn messages_that_were_handed_over_but_never_received_are_dead_letters() {
    let source = "
def one():
    receive()
def main():
    child = spawn(one)
    for number in range(50):
        send(child, number)
    child.join()
    send(child, 'late')
";
    assert_eq!(World::run(Limits::default(), source).dead_letters, 50);
}

#[test]
fn a_call_cycle_raises_and_the_servers_live_on() {
    let source = "
class Node:
    def ask(self, chain):
        travel('b')
        return chain[0].ask(chain[1:]) if chain else here()
def main():
    first, second = ref(Node()), ref(Node())
    try:
        first.ask([second, first])
    except Deadlock:
        return first.ask([second])
";
    assert_eq!(result(&World::run(Limits::default(), source)), json!("b"));
}

#[test]
fn a_server_whose_step_is_dropped_is_gone() {
    let source = "
class Spinner:
    def spin(self):
        while True:
            pass
def main():
    server, gone = ref(Spinner()), 0
    for _ in range(2):
        try:
            server.spin()
        except Gone:
            gone += 1
    return gone
";
    let outcome = World::run(Limits { fuel: 500_000, ..Limits::default() }, source);
    assert_eq!((result(&outcome), failures(&outcome)), (json!(2), vec!["BudgetExceeded"]));
}

#[test]
fn a_server_that_is_still_working_for_a_failed_caller_does_not_hold_up_the_end() {
    let source = "
class Slow:
    def work(self):
        sleep(1e9)
def caller(server):
    travel('b')
    server.work()
def main():
    spawn(caller, ref(Slow()))
";
    let mut world = World::new();
    world.launch(Limits::default(), source);
    world.pass(1.0);
    crate::talk::lose(&mut world, crate::world::B, crate::world::A);
    assert_eq!(
        failures(&crate::launches::outcomes(&mut world, crate::world::HOME)[0]),
        ["PlaceLost", "Cancelled"]
    );
}
