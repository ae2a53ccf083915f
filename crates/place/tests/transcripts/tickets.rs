//! A step happens at one instant, its ticket, and waits for its turn to be recorded.

use std::time::Duration;

use serde_json::json;
use waypoint_machine::Module;
use waypoint_place::{Command, Kill, Limits};

use crate::databases::transacting;
use crate::gate::parked;
use crate::sharing::{add_one, finish_oldest_step};
use crate::world::{A, B, HOME, World, failures, result, the_launch};

const WORK: &str = "def work():\n    for _ in range(60_000): pass\n";
const LITTLE_FUEL: u64 = 3_000_000;

pub fn with_moving_time(prelude: &Module) -> Module {
    without_name(prelude, b"_time_stands_still")
}

pub fn without_name(prelude: &Module, name: &[u8]) -> Module {
    let mut bytes = prelude.bytes().to_vec();
    for at in 0..bytes.len() {
        if bytes[at..].starts_with(name) {
            bytes[at + 1] = b'_';
        }
    }
    Module::from_bytes(bytes.into()).unwrap()
}

/// Launches the program, and leaves each step that calls `work` on its worker. Less time passes than anybody's patience.
fn just_parked(source: &str) -> World {
    let mut world = World::new();
    world.parks_steps = true;
    world.launch(Limits::default(), &format!("{WORK}{source}"));
    world.pass(0.05);
    world
}

fn run(source: &str) -> serde_json::Value {
    result(&World::run(Limits::default(), &format!("import time\n{WORK}{source}")))
}

#[test]
fn steps_that_stamp_rows_run_side_by_side_and_only_once() {
    let mut world = just_parked(
        "
def stamp(number): stock.put(f'row {number}', now()); work()
def main():
    for child in [spawn(stamp, number) for number in range(8)]: child.join()
",
    );
    assert_eq!(world.parked.len(), 8);
    let first = world.parked.remove(0);
    world.parked.reverse();
    world.unpark_and_keep_parking(A);
    assert!((0..8).all(|number| world.row(A, &format!("row {number}")).is_none()));
    world.hand_in(A, first.run());
    world.work(A);
    assert!((0..8).all(|number| world.row(A, &format!("row {number}")).is_some()));
    assert!(world.parked.is_empty());
}

#[test]
fn no_step_or_timeout_waits_longer_than_a_tenth_of_a_second_for_a_running_step() {
    for wait in ["sleep(0.01)", "travel('b'); travel('a')", "wait_in_vain()"] {
        let mut world = World::new();
        world.parks_steps = true;
        let source = format!(
            "{WORK}
def wait_in_vain():
    try: receive(timeout=0.01)
    except TimeoutError: pass
def slow(): stock.put('slow', now()); work()
def main():
    spawn(slow)
    sleep(0.001)
    {wait}
    stock.put('quick', now())
"
        );
        world.launch(Limits::default(), &source);
        world.pass(0.05);
        assert_eq!(world.row(A, "quick"), None, "{wait}");
        world.pass(0.1);
        assert!(world.row(A, "quick").is_some(), "{wait}");
        world.unpark(A);
        world.finish();
        let [slow, quick] = ["slow", "quick"].map(|key| world.row(A, key).unwrap().as_f64());
        assert!(quick < slow, "{wait}");
    }
}

#[test]
fn a_timeout_waits_for_a_short_step_that_sends_in_time() {
    let mut world = just_parked(
        "
def bid(to): send(to, now()); work()
def main():
    travel('home')
    spawn(bid, me())
    return receive(timeout=0.01) < 0.01
",
    );
    world.unpark(HOME);
    assert_eq!(result(&world.finish()), json!(true));
}

#[test]
fn no_bid_is_sent_in_time_after_a_timeout_if_the_clock_has_gone_back_a_little() {
    for millis in [50, 90, 300, 1900] {
        for fails_over in [false, true] {
            let mut world = World::new();
            world.set_skew(HOME, Duration::from_millis(millis));
            // The bidder has not read the time before, so it sees the host's.
            let source = "
def bid(to):
    sleep(3.02)
    send(to, now())
def main():
    travel('home')
    spawn(bid, me())
    deadline = now() + 3
    try: return receive(timeout=3) < deadline
    except TimeoutError: return receive() >= deadline
";
            world.launch(Limits::default(), source);
            world.pass(0.5);
            world.set_skew(HOME, Duration::ZERO);
            fails_over.then(|| world.fail_over(HOME));
            assert_eq!(result(&world.finish()), json!(true), "{millis} ms, {fails_over}");
        }
    }
}

#[test]
fn the_time_does_not_go_back_after_a_block_that_a_leader_with_a_faster_clock_has_run() {
    let mut world = transacting(
        "
def main():
    with rebind('r').transaction() as db:
        db.execute('a')
        during = now()
    return during < now()
",
    );
    world.next_exchange();
    world.set_skew(A, Duration::from_millis(1500));
    world.pass(0.2);
    world.fail_over(A);
    world.pass(5.0);
    world.answer_fence(&[]);
    let (.., row) = world.transact(1);
    world.set_skew(A, Duration::ZERO);
    world.fail_over(A);
    world.answer_fence(&[&row]);
    assert_eq!(result(&world.finish()), json!(true));
}

#[test]
fn a_step_that_waits_for_its_turn_sees_no_clients_write_from_after_its_time() {
    let mut world = just_parked(
        "
def slow(): now(); work()
def main():
    spawn(slow)
    sleep(0.04)
    seen = now(), stock.get('k')
    stock.put('seen', seen)
",
    );
    add_one(&mut world, "k");
    world.unpark(A);
    world.finish();
    let seen = world.row(A, "seen").unwrap();
    assert!(seen[1] == json!(1) && seen[0].as_f64().unwrap() >= 0.05, "{seen}");
}

#[test]
fn inline_steps_that_wait_for_their_turn_and_share_a_row_need_no_worker() {
    let mut world = just_parked(
        "
def slow(): now(); work()
def note(): stock.put('times', stock.get('times', []) + [now()])
def main():
    spawn(slow)
    sleep(0.01)
    for child in [spawn(note) for _ in range(5)]: child.join()
",
    );
    assert_eq!(world.row(A, "times"), None);
    world.unpark_and_keep_parking(A);
    let times: Vec<f64> = serde_json::from_value(world.row(A, "times").unwrap()).unwrap();
    assert!(times.len() == 5 && times.is_sorted() && world.parked.is_empty(), "{times:?}");
}

#[test]
fn a_step_that_waits_for_a_ticket_in_the_future_holds_up_nobody_and_can_be_killed() {
    let source = "
def slow(): stock.put('slow', now()); work()
def main():
    spawn(slow)
    while True:
        stock.put('quick', now())
        sleep(0.01)
";
    let mut world = parked(World::new(), source);
    world.pass(20.0);
    finish_oldest_step(&mut world);
    finish_oldest_step(&mut world);
    world.pass(5.0);
    assert!(world.parked.is_empty() && world.row(A, "slow").is_none());
    assert!(world.row(A, "quick").unwrap().as_f64().unwrap() > 25.68);
    world.ask(HOME, Command::Kill(Kill::Launch(the_launch())));
    world.pass(1.0);
    assert_eq!((world.summary(A).agents, world.row(A, "slow")), (0, None));
}

#[test]
fn a_parent_sees_a_new_time_after_each_join() {
    let source = "
def main():
    children = [spawn(int) for _ in range(500)]
    sleep(1)
    times = [(child.join(), now(), now()) for child in children]
    return len({first for _, first, _ in times}), times == sorted(times)
";
    assert_eq!(run(source), json!([500, true]));
}

const POLLS: [&str; 4] = [
    "end = now() + 0.002\n    while now() < end: pass",
    "end = time.time() + 0.002\n    while time.time() < end: pass",
    "end = time.monotonic() + 0.002\n    while time.monotonic() < end: pass",
    "end = datetime.now() + timedelta(seconds=0.002)\n    while datetime.now() < end: pass",
];

fn polling(body: &str) -> String {
    format!("import time\nfrom datetime import datetime, timedelta\ndef main():\n    {body}")
}

#[test]
fn a_loop_that_polls_the_time_ends_or_is_told_to_sleep() {
    let is_told = |body: &str| {
        let outcome = World::run(Limits { fuel: LITTLE_FUEL, ..Limits::default() }, &polling(body));
        assert_eq!(failures(&outcome), ["BudgetExceeded"], "{body}");
        outcome.result.as_ref().unwrap_err().failure.message.contains("call sleep()")
    };
    for poll in POLLS {
        assert_eq!(result(&World::run(Limits::default(), &polling(poll))), json!(null));
        assert!(is_told(&poll.replace("0.002", "60")), "{poll}");
    }
    assert!(!is_told("[now() for _ in range(2000)]\n    while True: pass"));
}

#[test]
fn an_earlier_releases_loop_that_polls_the_time_ends_and_keeps_the_order() {
    for poll in POLLS {
        let mut world = World::new();
        world.builds_with_moving_time = true;
        let source = polling(&format!(
            "child = spawn(tick)
    sleep(0.01)
    note()
    {poll}
    note()
    child.join()
    return stock.get('times') == sorted(set(stock.get('times')))
def note(): stock.put('times', stock.get('times', []) + [now()])
def tick():
    for _ in range(100): note(); sleep(0.001)
"
        ));
        world.launch(Limits::default(), &source);
        assert_eq!(result(&world.finish()), json!(true), "{poll}");
    }
}

#[test]
fn an_earlier_releases_loop_needs_no_more_fuel_than_it_did_there() {
    // A microsecond took 1,000 units, and the budget allows only a few rounds of the second loop.
    for (seconds, round) in [(0.029, "pass"), (0.015, "len('x' * 70_000_000)")] {
        let mut world = World::new();
        world.builds_with_moving_time = true;
        let source = polling(&format!("end = now() + {seconds}\n    while now() < end: {round}"));
        world.launch(Limits { fuel: 30_000_000, ..Limits::default() }, &source);
        assert_eq!(result(&world.finish()), json!(null), "{round}");
    }
}

#[test]
fn perf_counter_counts_fuel_and_waits_and_process_time_only_fuel() {
    let source = "
def measure(*actions):
    before = time.perf_counter(), time.process_time()
    for action in actions: action()
    return time.perf_counter() - before[0], time.process_time() - before[1]
def abroad(): return measure(work, lambda: travel('b'), lambda: sleep(2), work)
def main():
    elapsed, once = measure(work)
    assert abs(elapsed - once) < once / 10 and 1e-5 < once < 0.01, (elapsed, once)
    end = time.perf_counter() + 0.001
    while time.perf_counter() < end: pass
    all = [measure(work, lambda: sleep(2), work), agent(abroad).join(), spawn(abroad).join(), abroad()]
    return [[round(elapsed), round(worked / once)] for elapsed, worked in all]
";
    let mut world = World::new();
    world.set_clock_ahead(B, 3600);
    world.fail_over(B);
    world.launch(Limits::default(), &format!("import time\n{WORK}{source}"));
    assert_eq!(result(&world.finish()), json!([[2, 2], [2, 2], [2, 2], [2, 2]]));
}

#[test]
fn a_step_that_only_times_its_work_is_never_late() {
    let source = "
import time
def slow(): start = time.perf_counter(); work(); stock.put('slow', time.perf_counter() - start)
def main():
    spawn(slow)
    sleep(0.01)
    stock.put('quick', now())
";
    let mut world = parked(World::new(), source);
    assert!(world.row(A, "quick").is_some());
    finish_oldest_step(&mut world);
    assert!(world.row(A, "slow").is_some());
}

#[test]
fn agents_whose_steps_have_nearly_the_same_time_make_different_uuids() {
    let source = "
from uuid import uuid1
def make(): return [uuid1(clock_seq=0) for _ in range(200)]
def main():
    ids = make()
    for child in [spawn(make) for _ in range(5)]: ids += child.join()
    return len(set(ids))
";
    assert_eq!(run(source), json!(1200));
}

#[test]
fn an_inner_agent_does_not_change_the_node_of_its_callers_uuids() {
    let source = "
from uuid import getnode
def main():
    before = getnode()
    return [agent(getnode).join() == before, getnode() == before]
";
    assert_eq!(run(source), json!([false, true]));
}
