//! The order of a launch's output, when its letters are late and its places' clocks differ.

use waypoint_place::{Command, Limits, Reply};

use crate::world::{A, B, HOME, World, the_launch};

/// `main` learns of the child's line at `b` only through a row, and prints at `a`.
const THROUGH_A_ROW: &str = "
def order():
    travel('b')
    sleep(2)
    print('ordered')
    stock.put('go', 1)
def main():
    print('start')
    spawn(order)
    travel('b')
    sleep(5)
    assert stock.get('go')
    travel('a')
    print('confirmed')
";

fn follow(world: &mut World, read: &str) -> String {
    let (launch, from) = (the_launch(), read.len() as u64);
    match world.ask(HOME, Command::Follow { launch, from, notes_from: 0 }) {
        Reply::Progress { output, .. } => output,
        other => panic!("{other:?}"),
    }
}

#[test]
fn an_outcome_has_causes_first_and_a_follower_gets_each_line_once() {
    for ahead in [HOME, A, B] {
        let mut world = World::new();
        world.set_clock_ahead(ahead, 3600);
        world.launch(Limits::default(), THROUGH_A_ROW);
        world.pass(1.0);
        world.severed = Some((B, HOME));
        world.pass(2.0);
        world.fail_over(B);
        world.pass(10.0);
        let read = follow(&mut world, "");
        assert_eq!(read, "start\nconfirmed\n");
        world.severed = None;
        assert_eq!(world.finish().output_around_gap(), ("start\nordered\nconfirmed\n", ""));
        assert_eq!(follow(&mut world, &read), "ordered\n");
        assert_eq!(follow(&mut world, "start\ncon"), "firmed\nordered\n");
        assert_eq!(follow(&mut world, ""), "start\nordered\nconfirmed\n");
    }
}

#[test]
fn lines_that_may_follow_from_a_lost_childs_come_after_the_gap() {
    let source = "
def child():
    travel('b')
    print('arrived')
    sleep(2)
    print('lost')
    sleep(1000)
def main():
    print('start')
    try: spawn(child).join()
    except AgentFailed: print('alone')
";
    let mut world = World::new();
    world.launch(Limits::default(), source);
    world.pass(1.0);
    world.severed = Some((B, HOME));
    world.pass(5.0);
    crate::talk::lose(&mut world, B, A);
    let outcome = crate::launches::outcomes(&mut world, HOME).remove(0);
    assert!(outcome.result.is_ok() && outcome.may_lack_output());
    assert_eq!(outcome.output_around_gap(), ("start\narrived\n", "alone\n"));
}
