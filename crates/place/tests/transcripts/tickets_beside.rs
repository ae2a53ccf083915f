//! What tickets mean for others: sleepers, the agents of earlier releases, and programs that time themselves.

use serde_json::json;
use waypoint_place::Limits;

use crate::world::{HOME, World, result};

/// From 0.1 s to 1.6 s, some timeout at the home is always waiting for a short step.
fn among_timeouts(source: &str) -> World {
    let crowd = "
def work():
    for _ in range(60_000): pass
def wait(seconds):
    try: receive(timeout=seconds)
    except TimeoutError: pass
def keep_busy():
    for _ in range(52): spawn(work); travel('b'); sleep(0.03); travel('home')
def crowd():
    travel('home')
    for number in range(50): spawn(wait, 0.1 + number * 0.03)
    spawn(keep_busy)
";
    let mut world = World::new();
    world.parks_steps = true;
    world.launch(Limits::default(), &format!("{crowd}{source}"));
    world
}

#[test]
fn a_row_of_timeouts_holds_up_no_sleeper_for_longer_than_one_does() {
    let mut world = among_timeouts(
        "
def nap(): start = now(); sleep(0.5); return now() - start
def main():
    crowd()
    return max(child.join() for child in [spawn(nap) for _ in range(200)])
",
    );
    world.pass(2.0);
    world.unpark(HOME);
    let longest = result(&world.finish()).as_f64().unwrap();
    assert!(longest < 0.61, "{longest}");
}

#[test]
fn an_earlier_releases_agent_sees_a_new_time_after_any_work() {
    let source = "
def work():
    for _ in range(1000): pass
def stamp(name):
    for number in range(50):
        start = now()
        work()
        stock.put(f'row {now():.6f}', [name, 1 / (now() - start)])
def main():
    for child in [spawn(stamp, name) for name in range(8)]: child.join()
    names = [name for _, (name, _) in stock.scan('row')]
    return len(names), sum(this != next for this, next in zip(names, names[1:]))
";
    let mut world = World::new();
    world.builds_with_moving_time = true;
    world.launch(Limits::default(), source);
    assert_eq!(result(&world.finish()), json!([400, 7]));
}

#[test]
fn a_rate_is_never_divided_by_zero() {
    let body = "for _ in range(50): start = now(); 1 / (now() - start)";
    assert_eq!(
        result(&World::run(Limits::default(), &format!("def main():\n    {body}"))),
        json!(null)
    );
}
