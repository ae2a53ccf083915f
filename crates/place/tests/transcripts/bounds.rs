//! Programs that would exhaust a place, and so each of its replicas in turn.

use std::sync::Arc;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use serde_json::json;
use waypoint_place::{LaunchKey, Limits, NewLaunch, Reply, Terms};

use crate::world::{A, HOME, World, failures, result};

fn little_memory() -> Limits {
    Limits { memory_bytes: 4 << 20, ..Limits::default() }
}

/// A `World` runs its steps on its test's thread, so this counts them all, and none of the machine's other work.
fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

#[test]
fn the_reports_that_one_step_makes_count_against_its_memory() {
    let source = "
def fail():
    raise ValueError('x' * 10_000)
def main():
    for _ in range(1000):
        agent(fail)
";
    assert_eq!(failures(&World::run(little_memory(), source)), ["BudgetExceeded"]);
}

/// No agent here has two children, and no two are alive for long, but each leaves its value behind.
#[test]
fn a_chain_of_spawns_cannot_fill_the_home() {
    let source = "
def link(left):
    sleep(0.1)
    if left:
        spawn(link, left - 1)
    return 'x' * (1 << 20)
def main():
    spawn(link, 200)
";
    let outcome = World::run(little_memory(), source);
    assert_eq!(failures(&outcome).first(), Some(&"BudgetExceeded"));
}

/// Fuel pays for the rows that a scan returns, so it must not pass over those that the step deleted.
#[test]
fn emptying_a_table_from_the_front_takes_linear_time() {
    let source = "
def main():
    for number in range(60_000):
        stock.put(str(number), number)
    sleep(0)
    total = 0
    while rows := stock.scan(limit=1):
        total += rows[0][1]
        stock.delete(rows[0][0])
    return total
";
    let start = cpu_time();
    assert_eq!(result(&World::run(Limits::default(), source)), json!(59_999 * 30_000));
    let took = cpu_time() - start;
    assert!(took < Duration::from_secs(20), "it took {took:?}");
}

#[test]
fn a_first_step_that_exhausts_its_budget_reports_the_arguments() {
    let mut world = World::new();
    let source = "def main(order, count):\n    while True:\n        count += 1\n";
    let limits = Limits { fuel: 10_000, ..Limits::default() };
    let launch = world.new_launch(limits, source, r#"["nails", 3]"#);
    assert_eq!(world.submit(launch), Reply::Done);
    let outcome = world.finish();
    let frames = &outcome.result.as_ref().unwrap_err().failure.frames;
    assert_eq!((&*frames[0].file, &*frames[0].function), ("test.py", "main"));
    assert_eq!(frames[0].variables, [("arguments".to_owned(), r#"["nails", 3]"#.to_owned())]);
}

#[test]
fn an_agent_that_keeps_posting_to_an_unreachable_home_is_held_back() {
    let source = "
def quiet():
    for _ in range(100):
        sleep(0.1)
        stock.add('quiet', 1)
def listen():
    return sum(len(receive()) for _ in range(100))
def main():
    spawn(quiet)
    listener = spawn(listen)
    for _ in range(100):
        sleep(0.1)
        send(listener, 'x' * 100_000)
    return listener.join()
";
    let mut world = World::new();
    world.launch(Limits::default(), source);
    world.unreachable = Some(HOME);
    world.pass(15.0);
    world.fail_over(A);
    world.pass(5.0);
    assert!(world.summary(A).unsettled < 30, "{:?}", world.summary(A));
    assert!(world.row(A, "quiet").unwrap().as_u64() >= Some(99), "only its end is a post");

    world.unreachable = None;
    assert_eq!(result(&world.finish()), json!(10_000_000));
}

fn launch_500_sleepers(world: &mut World) {
    launch_sleepers(world, "batch", 500);
}

fn launch_sleepers(world: &mut World, batch: &str, count: usize) {
    let first = world.new_launch(Limits::default(), "def main():\n    sleep(100)\n", "[]");
    for number in 0..count {
        let launch = LaunchKey { batch: batch.into(), id: number.to_string().as_str().into() };
        let terms = Arc::new(Terms { launch, home: A, ..Terms::clone(&first.terms) });
        assert_eq!(world.submit(NewLaunch { terms, ..first.clone() }), Reply::Done);
    }
}

#[test]
fn a_saturated_home_records_launches_but_lets_them_go_only_at_a_trickle() {
    let mut world = World::new();
    world.set_load_percent(100);
    launch_500_sleepers(&mut world);
    world.pass(1.0);
    // The three places share a trickle of 50 a second.
    assert!((15..=18).contains(&world.summary(A).agents), "{:?}", world.summary(A));
    world.set_load_percent(0);
    world.pass(0.3);
    assert_eq!(world.summary(A).agents, 500);
}

#[test]
fn launches_overtake_those_of_a_slowed_batch_which_still_trickle() {
    let mut world = World::new();
    world.slow_batches(&["first", "second"]);
    ["first", "second", "third"].into_iter().for_each(|it| launch_sleepers(&mut world, it, 100));
    world.pass(1.0);
    assert!((115..=118).contains(&world.summary(A).agents), "{:?}", world.summary(A));
    world.slow_batches(&["first"]);
    world.pass(0.3);
    assert!((215..=225).contains(&world.summary(A).agents), "{:?}", world.summary(A));
}

#[test]
fn a_place_that_is_congested_for_good_still_lets_a_trickle_of_launches_start() {
    let mut world = World::new();
    world.set_load_percent(1000);
    launch_500_sleepers(&mut world);
    world.pass(2.0);
    assert!((10..=101).contains(&world.summary(A).agents), "{:?}", world.summary(A));
}

#[test]
fn a_home_starts_launches_more_slowly_as_the_load_grows() {
    let started = [49, 85, 91, 97].map(|load_percent| {
        let mut world = World::new();
        world.set_load_percent(load_percent);
        launch_500_sleepers(&mut world);
        world.pass(1.0);
        world.summary(A).agents
    });
    assert_eq!(started[0], 500);
    assert!(started.windows(2).all(|pair| pair[0] > pair[1] * 3 / 2), "{started:?}");
}

/// If the long run drew afresh, only a quarter of the steps would be long.
#[test]
fn a_draw_is_fair_though_it_decides_whether_the_step_is_long() {
    let source = "
from waypoint import random
def main():
    heads = 0
    for _ in range(400):
        sleep(0)
        if random() < 0.5:
            heads += 1
            for _ in range(60000): pass
    return heads
";
    let heads = result(&World::run(Limits::default(), source)).as_u64().unwrap();
    assert!((160..240).contains(&heads), "{heads} heads in 400");
}

#[test]
fn waiting_launches_start_although_they_fill_the_allowance_for_new_ones() {
    let mut world = World::new();
    world.set_capacity(A, 0);
    launch_500_sleepers(&mut world);
    world.set_short_of_room(Some(A));
    world.set_capacity(A, 2000);
    world.pass(1.0);
    assert_eq!(world.summary(A).agents, 500);
}

/// The sizes make the unpaid work hundreds of times the rest.
#[test]
fn what_an_agent_holds_does_not_slow_its_small_messages_or_its_steps() {
    let sends = "for n in range(20_000): send(me(), [n])";
    for body in [
        format!("rows = [[n] for n in range(300_000)]; ids = max(map(id, rows[:N]))\n    {sends}"),
        format!(
            "rows = [[n] for n in range(300_000)]; rows[:N] = map(move, rows[:N])\n    {sends}"
        ),
        "for _ in range(2000): TEXT[20 * N]; sleep(0)".to_owned(),
    ] {
        let [few, many] = [1, 300_000].map(|count| {
            let source = format!("N, TEXT = {count}, 'é' * 7_000_000\ndef main():\n    {body}\n");
            let began = cpu_time();
            assert!(World::run(Limits::default(), &source).result.is_ok());
            (cpu_time() - began).as_secs_f64()
        });
        assert!(many < 10.0 * few + 5.0, "`{body}` took {many} s, and not {few} s");
    }
}

/// A step keeps the names of the tables that it has asked for, outside its agent's budget.
#[test]
fn a_name_that_is_too_long_for_a_table_is_not_kept() {
    let source = "
from waypoint import NoSuchResource, resource
def main():
    try: resource('x' * 1_000_000)
    except NoSuchResource as error: return len(str(error)) < 1000
";
    assert_eq!(result(&World::run(Limits::default(), source)), json!(true));
}
