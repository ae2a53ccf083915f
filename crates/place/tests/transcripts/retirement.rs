//! A successor answers in a retired place's name, so it must know all that the place had decided.

use std::time::Duration;

use serde_json::json;
use waypoint_place::{Command, Era, Limits, LossRecoveryOrder, Phase, Rejection, Reply, Standing};

use crate::launches::launch;
use crate::world::{A, B, HOME, World, failures, result, the_launch};

/// A source that was told "retired" instead would run its own copy too.
#[test]
fn an_acceptance_that_was_lost_for_a_whole_handover_is_repeated_by_the_successor() {
    let mut world = World::new();
    let source = "
def main():
    went = bool(go('b'))
    stock.add('visits', 1)
    return went
";
    world.launch(Limits::default(), source);
    let offer = world.intercept(A, B);
    world.unreachable = Some(A);
    world.deliver(&offer);
    world.retire(B, HOME);
    world.fail_over(HOME);
    assert_eq!(world.summary(A).in_doubt, 1);

    world.unreachable = None;
    assert_eq!(result(&world.finish()), json!(true));
    assert_eq!(world.row(A, "visits"), None);
}

#[test]
fn the_successor_ignores_an_offer_below_the_floor() {
    let mut world = World::new();
    let source = "
def main():
    for _ in range(2):
        travel('b')
        travel('a')
        sleep(1)
";
    world.launch(Limits::default(), source);
    let stray = world.intercept(A, B);
    world.finish();
    world.retire(B, HOME);
    world.deliver(&stray);
    assert_eq!(world.wire, []);
}

#[test]
fn a_handover_may_be_larger_than_any_agent() {
    let mut world = World::new();
    let source = "
def fail():
    raise ValueError('x' * 16_000)
def main():
    for number in range(4500):
        agent(fail)
        if number % 100 == 0:
            sleep(0)
    return 'x' * (130 << 20)
";
    world.launch(Limits { fuel: 1 << 40, memory_bytes: 1 << 30, ..Limits::default() }, source);
    let outcome = world.finish();
    assert_eq!(failures(&outcome), ["ValueError"; 4500]);
    let [first, .., last] = &outcome.failures[..] else { panic!() };
    assert_eq!([first, last].map(|report| report.failure.message.len()), [16_000, 80]);

    assert!(world.state(HOME).size_bytes() > 256 << 20);
    world.retire(HOME, A);
    assert!(world.finish() == outcome);
}

/// Both places have long been idle by then, so neither's last record says what time it is.
#[test]
fn a_timeout_keeps_its_time_left_at_a_successor_whose_clock_is_hours_behind_or_ahead() {
    let source = "
def main():
    start = now()
    try:
        receive(timeout=100)
    except TimeoutError:
        return now() - start
";
    for ahead in [None, Some(HOME), Some(B)] {
        let mut world = World::new();
        ahead.into_iter().for_each(|place| world.set_clock_ahead(place, 5 * 3600));
        // A place's first leader sets the steady clock by the time of day.
        ahead.into_iter().for_each(|place| world.fail_over(place));
        world.launch(Limits::default(), source);
        world.pass(60.0);
        world.retire(HOME, B);
        world.fail_over(B);
        let waited = result(&world.finish()).as_f64().unwrap();
        assert!((100.0..101.0).contains(&waited), "{waited} s, with {ahead:?} ahead");
    }
}

#[test]
fn a_place_keeps_everything_if_its_handover_is_called_off_after_it_has_arrived() {
    let source = "
def main():
    try:
        receive(timeout=20)
    except TimeoutError:
        return stock.add('timeouts', 1)
";
    let mut world = World::new();
    world.launch(Limits::default(), source);
    world.pass(1.0);
    let freeze = Command::Freeze { attempt: 1, successor: B, drops_tables: true };
    world.ask(HOME, freeze.clone());
    world.pass(30.0);
    assert_eq!(world.ask(HOME, freeze.clone()), Reply::Done);
    assert_eq!(world.row(A, "timeouts"), None, "neither place acts before the map has decided");

    let thaw = Command::Thaw { attempt: 1, successor_room_bytes: None };
    assert!(matches!(world.ask(HOME, thaw), Reply::Occupancy(_)));
    assert!(matches!(world.ask(HOME, freeze), Reply::Occupancy(_)), "a late command is declined");
    assert_eq!(result(&world.finish()), json!(1));
}

#[test]
fn a_successor_keeps_the_holds_on_launches_for_the_time_that_they_have_left() {
    let batch = the_launch().batch;
    for time in [Duration::from_secs(60), Duration::MAX] {
        let mut world = World::new();
        world.set_clock_ahead(HOME, 5 * 3600);
        world.fail_over(HOME);
        let launch = world.new_launch(Limits::default(), "def main(): pass", "[]");
        world.ask(HOME, Command::HoldLaunches { batch: batch.clone(), holder: 1, time });
        world.retire(HOME, B);
        let at_once = world.submit(launch.clone());
        world.pass(60.0);
        let forgotten = Reply::Rejected(Rejection::Forgotten(batch.clone()));
        let expected = match time {
            Duration::MAX => [forgotten.clone(), forgotten],
            _ => [Reply::Rejected(Rejection::HomeBusy(HOME)), Reply::Done],
        };
        assert_eq!([at_once, world.submit(launch)], expected);
    }
}

/// Without that list, the loss of a stand-in would put every newer batch in doubt too.
#[test]
fn a_successor_knows_which_batches_an_earlier_loss_has_put_in_doubt() {
    let mut world = World::new();
    let order = |phase, batches| {
        let lost = vec![(A, HOME)];
        Command::LossRecovery(LossRecoveryOrder {
            era: Era(1),
            phase,
            lost,
            registrars: 0..1,
            batches,
        })
    };
    world.set_standing(A, Standing::Lost { successor: HOME, era: Era(1) });
    // `B` stands for a place that was added after the loss recovery.
    world.ask(HOME, order(Phase::Judge, Some(vec!["old".into()])));
    world.retire(HOME, B);
    let Reply::Batches { doubtful, .. } = world.ask(B, order(Phase::Fence, None)) else { panic!() };
    assert_eq!(doubtful, Some(vec!["old".into()]));
}

#[test]
fn a_place_does_not_freeze_while_it_owes_an_agents_end_to_a_home_that_is_down() {
    let mut world = World::new();
    launch(&mut world, A, "launch", "def main(_):\n    travel('b')\n    sleep(2)\n");
    world.pass(1.0);
    world.unreachable = Some(A);
    world.pass(5.0);
    let freeze = Command::Freeze { attempt: 1, successor: HOME, drops_tables: true };
    assert_eq!(world.ask(B, freeze), Reply::Rejected(Rejection::Busy));
    world.pass(30.0);
    assert_eq!(world.ask(B, Command::CreateTable("more".into())), Reply::Done);
}

#[test]
fn a_letter_that_is_a_second_late_does_not_put_off_a_retirement() {
    let mut world = World::new();
    launch(&mut world, A, "launch", "def main(_):\n    travel('b')\n    sleep(2)\n");
    world.pass(1.0);
    world.unreachable = Some(A);
    let is_put_off = [2.2, 3.0].map(|seconds| {
        world.pass(seconds);
        matches!(world.ask(B, Command::GetOccupancy), Reply::Occupancy(it) if it.has_overdue_letters)
    });
    assert_eq!(is_put_off, [false, true]);
}

#[test]
fn a_place_asks_to_be_thawed_if_its_successor_goes_down_during_the_handover_and_is_then_more_patient()
 {
    let mut world = World::new();
    for (attempt, patience_seconds) in [(1, 10.0), (2, 20.0)] {
        world.unreachable = Some(HOME);
        let freeze = Command::Freeze { attempt, successor: HOME, drops_tables: true };
        for seconds in [patience_seconds - 1.0, 2.0] {
            assert_eq!(world.ask(B, freeze.clone()), Reply::Rejected(Rejection::Busy));
            world.pass(seconds);
        }
        assert!(matches!(world.ask(B, freeze), Reply::Occupancy(it) if it.has_overdue_letters));
        assert_ne!(world.ask(B, Command::CreateTable("more".into())), Reply::Done);
        world.ask(B, Command::Thaw { attempt, successor_room_bytes: None });
        assert_eq!(world.ask(B, Command::CreateTable("more".into())), Reply::Done);
        world.unreachable = None;
        world.pass(30.0);
    }
}
