//! Sleeps and timeouts, by the clock of an agent that has come from a host that is ahead.

use serde_json::json;
use waypoint_place::{Command, Limits};

use crate::world::{A, B, HOME, World, result, the_launch};

#[test]
fn the_difference_of_two_readings_is_never_less_than_the_sleep_between_them() {
    let source = "
def main():
    now()
    travel('b')
    short = 0
    for number in range(1, 100):
        began = now()
        sleep(number / 1000)
        short += now() - began < number / 1000
    return short
";
    let mut world = World::new();
    world.set_clock_ahead(A, 1);
    world.launch(Limits::default(), source);
    assert_eq!(result(&world.finish()), json!(0));
}

#[test]
fn a_timeout_takes_its_whole_time() {
    for wait in ["receive(timeout=0.05)", "travel('a', timeout=0.05)"] {
        let source = format!(
            "
def main():
    now()
    travel('b')
    sleep(0.2)
    began = now()
    try:
        {wait}
    except Exception:
        return now() - began
"
        );
        let mut world = World::new();
        world.set_clock_ahead(A, 1);
        world.launch(Limits::default(), &source);
        world.pass(0.1);
        world.set_capacity(A, 0);
        world.pass(0.105);
        world.unreachable = Some(A);
        world.pass(0.1);
        world.unreachable = None;
        let seconds = result(&world.finish()).as_f64().unwrap();
        assert!(seconds >= 0.05, "{wait} took {seconds} s");
    }
}

#[test]
fn a_cancelled_sleep_moves_the_clock_neither_back_nor_into_the_future() {
    for seconds in [0.9, 60.0] {
        let source = format!(
            "
def main():
    now()
    travel('b')
    began = now()
    try:
        sleep({seconds})
    finally:
        stock.put('slept', now() - began)
"
        );
        let mut world = World::new();
        world.set_clock_ahead(A, 1);
        world.launch(Limits::default(), &source);
        world.pass(0.1);
        world.ask(HOME, Command::Cancel(the_launch()));
        world.finish();
        let slept = world.row(B, "slept").unwrap().as_f64().unwrap();
        assert!((0.0..0.5).contains(&slept), "{slept} of {seconds} s");
    }
}
