//! Steps take effect in the order of the times that their agents have seen, whatever has put those ahead or behind.

use std::time::Duration;

use serde_json::json;
use waypoint_place::outside::AttemptResult;
use waypoint_place::{Command, Kill, Limits};

use crate::databases::transacting;
use crate::gate::parked;
use crate::world::{A, B, HOME, World, result, the_launch};

/// `other` runs beside an agent that notes the time every 5 ms. The result says whether all the notes are in order.
const NOTES: &str = "
def note(): stock.put('times', stock.get('times', []) + [now()])
def main():
    children = [spawn(other) for _ in range(3)]
    for _ in range(100):
        note()
        sleep(0.005)
    for child in children: child.join()
    times = stock.get('times')
    return times == sorted(set(times))
";

fn worlds() -> impl Iterator<Item = World> {
    [(14, false), (14, true)].into_iter().map(|(version, has_convoys)| {
        let mut world = World::new();
        world.edit_directory(|it| it.cluster_version = version);
        has_convoys.then(|| world.form_convoys_at(A));
        world
    })
}

fn launch_beside_notes(world: &mut World, other: &str) {
    world.launch(Limits::default(), &format!("def other():\n    {other}\n{NOTES}"));
}

#[test]
fn an_agent_that_has_put_itself_ahead_hides_no_later_row() {
    for other in [
        "for _ in range(5): len('x' * 50_000_000)\n    now(); sleep(0); note()",
        "for _ in range(5): len('x' * 50_000_000)\n    note()",
        "now(); [spawn(int) for _ in range(50)]; note()",
        "now(); [agent(int) for _ in range(50)]; sleep(0); note()",
        "travel('b'); travel('a'); now(); [spawn(int) for _ in range(20)]; note()",
    ] {
        for mut world in worlds() {
            launch_beside_notes(&mut world, other);
            assert_eq!(result(&world.finish()), json!(true), "{other}");
        }
    }
}

#[test]
fn a_visitor_from_a_host_that_is_ahead_hides_no_later_row() {
    for millis in [3, 50, 300, 1900] {
        for visit in ["note()", "sleep(0.02); note()", "sum(range(900_000)); note()"] {
            for mut world in worlds() {
                world.set_skew(B, Duration::from_millis(millis));
                launch_beside_notes(
                    &mut world,
                    &format!("travel('b'); now(); travel('a'); {visit}"),
                );
                assert_eq!(result(&world.finish()), json!(true), "{millis} ms: {visit}");
            }
        }
    }
}

#[test]
fn rows_stay_in_order_if_the_places_clock_goes_back_a_little() {
    let source = "
def note(delay):
    sleep(delay)
    stock.put('times', stock.get('times', []) + [now()])
def main():
    for child in [spawn(note, number / 200) for number in range(100)]: child.join()
    times = stock.get('times')
    return times == sorted(set(times))
";
    for millis in [8, 50, 300, 1900] {
        for failovers in 0..3 {
            for mut world in worlds() {
                world.set_skew(A, Duration::from_millis(millis));
                world.launch(Limits::default(), source);
                world.pass(0.2);
                world.set_skew(A, Duration::ZERO);
                for _ in 0..failovers {
                    world.fail_over(A);
                    world.pass(0.01);
                }
                assert_eq!(
                    result(&world.finish()),
                    json!(true),
                    "{millis} ms, {failovers} failovers"
                );
            }
        }
    }
}

#[test]
fn a_visitor_neither_delays_the_others_nor_moves_their_clock_far() {
    let source = "
def visit():
    travel('b'); now(); travel('a')
    stock.put('visitor', now())
def main():
    spawn(visit)
    sleep(0.05)
    stock.put('local', now())
";
    for seconds in [1, 3, 3600] {
        let mut world = World::new();
        world.set_clock_ahead(B, seconds);
        world.launch(Limits::default(), source);
        world.pass(0.051);
        assert!(world.row(A, "local").unwrap().as_f64().unwrap() < 0.061);
        assert_eq!(world.row(A, "visitor").is_some(), seconds > 2);
        world.ask(HOME, Command::Kill(Kill::Launch(the_launch())));
        world.pass(0.5);
        assert_eq!(world.summary(A).agents, 0);
    }
}

/// The place cannot tell which of the two times was wrong, and would have to wait for as long as they differ.
#[test]
#[should_panic(expected = "a row appears behind an earlier one")]
fn known_issue_rows_stay_in_order_if_the_places_clock_goes_back_far() {
    let mut world = World::new();
    world.set_clock_ahead(A, 10);
    world.pass(1.0);
    let source = "
def note(delay):
    sleep(delay)
    stock.put('times', stock.get('times', []) + [now()])
def main():
    for child in [spawn(note, 0), spawn(note, 1)]: child.join()
    return stock.get('times') == sorted(stock.get('times'))
";
    world.launch(Limits::default(), source);
    world.pass(0.5);
    world.set_clock_ahead(A, 0);
    assert_eq!(result(&world.finish()), json!(true), "a row appears behind an earlier one");
}

#[test]
fn a_leader_whose_clock_was_hours_ahead_does_not_delay_the_next() {
    let mut world = World::new();
    world.set_clock_ahead(A, 7200);
    let source = "def main(): stock.put('first', now()); sleep(1); stock.put('second', now())";
    world.pass(1.0);
    world.launch(Limits::default(), source);
    world.pass(0.5);
    world.set_clock_ahead(A, 0);
    world.fail_over(A);
    world.pass(0.51);
    assert!(world.row(A, "second").unwrap().as_f64().unwrap() < 2.01);
}

#[test]
fn no_bid_is_sent_in_time_after_the_mailbox_was_found_empty() {
    for (pause, timeout) in [("while now() < deadline: sleep(0.1)", 0.0), ("pass", 0.3)] {
        let source = format!(
            "
def bid(to, deadline):
    work()
    if now() < deadline: send(to, 1)
    return now() < deadline
def main():
    deadline = now() + 0.2
    child = spawn(bid, me(), deadline)
    {pause}
    try: receive(timeout={timeout})
    except TimeoutError: return child.join()
"
        );
        let mut world = parked(World::new(), &source);
        world.unpark(A);
        assert_eq!(result(&world.finish()), json!(false), "{pause}");
    }
}

#[test]
fn messages_calls_and_remote_writes_of_a_long_step_keep_the_order() {
    for (target, tell, told) in [
        ("me()", "send(to, now())", "[receive(), receive()]"),
        ("ref([])", "to.append(now())", "to.copy()"),
        ("resource('stock')", "return now(), to.add('count', 1)", "None"),
    ] {
        let source = format!(
            "
from waypoint import resource
def tell(to, before):
    before()
    {tell}
def main():
    to = {target}
    children = [spawn(tell, to, work), spawn(tell, to, lambda: sleep(0.2))]
    results = [child.join() for child in children]
    told = {told} or [count for _, count in sorted(results)]
    return told == sorted(told)
"
        );
        let mut world = parked(World::new(), &source);
        world.unpark(A);
        assert_eq!(result(&world.finish()), json!(true), "{tell}");
    }
}

#[test]
fn long_steps_that_only_time_their_work_run_side_by_side() {
    for end in ["pass", "travel('b')"] {
        let source = format!(
            "
def timed():
    began = now()
    work()
    print(now() - began)
    {end}
def main():
    for child in [spawn(timed) for _ in range(4)]: child.join()
    stock.put('done', 1)
"
        );
        let mut world = parked(World::new(), &source);
        world.parked.reverse();
        world.unpark_and_keep_parking(A);
        world.pass(0.1);
        assert!(world.row(A, "done").is_some(), "{end}");
    }
}

/// Whether a bid counted as in time, although the auction's timeout had run out. The step after that timeout is long too.
fn is_bid_missed(is_overtaken_first: bool) -> bool {
    let pause = if is_overtaken_first { "sleep(0.01)" } else { "pass" };
    let source = format!(
        "
def work():
    for _ in range(60_000): pass
def bid(to, deadline):
    work()
    if now() < deadline: send(to, 1)
    return now() < deadline
def main():
    travel('home')
    child = spawn(bid, me(), now() + 0.2)
    {pause}
    try: receive(timeout=0.2)
    except TimeoutError: work(); return child.join()
"
    );
    let mut world = World::new();
    world.parks_steps = true;
    world.launch(Limits::default(), &source);
    world.pass(0.1);
    if is_overtaken_first {
        world.unpark_and_keep_parking(HOME);
    }
    world.pass(0.4);
    world.unpark(HOME);
    result(&world.finish()) == json!(true)
}

#[test]
fn no_bid_is_sent_in_time_after_a_timeout_whose_step_is_still_running() {
    assert!(!is_bid_missed(false));
}

#[test]
fn no_bid_is_sent_in_time_after_a_timeout_during_its_second_attempt() {
    assert!(!is_bid_missed(true), "the bid was missed");
}

#[test]
fn messages_for_another_place_keep_each_senders_order() {
    let source = "
def tell(to, name, delay):
    sleep(delay)
    for _ in range(3): send(to, (name, now())); sleep(0.001)
def main():
    for name, delay in ('x', 1), ('y', 1.002): spawn(tell, me(), name, delay)
    told = [receive() for _ in range(6)]
    return sorted(told, key=lambda it: it[0]) == sorted(told)
";
    let mut world = World::new();
    world.launch(Limits::default(), source);
    world.pass(0.999);
    world.severed = Some((A, HOME));
    world.pass(0.002);
    world.severed = None;
    assert_eq!(result(&world.finish()), json!(true));
}

#[test]
fn a_message_of_a_transaction_block_is_sent_when_that_commits() {
    let mut world = transacting(
        "
def tell(to): sleep(1); send(to, now())
def main():
    spawn(tell, me())
    with rebind('r').transaction() as db: send(me(), now()); db.execute('a')
    return receive() > receive()
",
    );
    let (exchange, receipt, _) = world.transact(1);
    world.pass(2.0);
    world.report(&exchange, AttemptResult::Ended(receipt.into()));
    assert_eq!(result(&world.finish()), json!(true));
}
