//! Neither an agent nor a wrong time of day may move a place's clock, or change how long a wait lasts.

use std::time::Duration;

use waypoint_place::{Kill, Limits};

use crate::world::{A, B, HOME, World, result};

const THREE_DAYS: u64 = 3 * 24 * 3600;
const TIMED_HOP: &str = "
import time
def main():
    start = time.monotonic()
    travel('b')
    return [time.monotonic() - start]
";

/// Its agents may wait by reading the time in a loop.
fn of_an_earlier_release() -> World {
    let mut world = World::new();
    world.builds_with_moving_time = true;
    world
}

fn numbers(world: &mut World) -> Vec<f64> {
    serde_json::from_value(result(&world.finish())).unwrap()
}

#[test]
fn an_agent_that_burns_fuel_moves_nobody_elses_clock_and_ends_nobodys_sleep() {
    let source = "
def burn():
    readings = []
    for _ in range(40):
        'x' * 50_000_000
        readings.append(now())
        sleep(0)
    assert readings == sorted(readings)
    return readings[-1]

def main():
    start = now()
    burner = spawn(burn)
    sleep(0.05)
    stock.put('woke', now() - start)
    return [burner.join() - start]
";
    let mut world = World::new();
    world.launch(Limits::default(), source);
    world.pass(0.04);
    assert_eq!(world.row(A, "woke"), None);
    world.pass(0.02);
    assert!(world.row(A, "woke").unwrap().as_f64().unwrap() < 0.06);
    let burners_lead = numbers(&mut world)[0];
    assert!(burners_lead < 0.01, "its lead has added up to {burners_lead} s");
}

#[test]
fn waits_keep_their_length_through_a_jump_ahead_and_back() {
    let sleep = "sleep(20)";
    let receive = "try: receive(timeout=20)\n    except TimeoutError: pass";
    let travel = "try: travel('b', timeout=20)\n    except Exception: pass";
    for wait in [sleep, receive, travel] {
        for begins_in_the_jump in [false, true] {
            let mut world = World::new();
            let set_all = |world: &mut World, seconds| {
                [HOME, A].into_iter().for_each(|place| world.set_clock_ahead(place, seconds))
            };
            world.set_capacity(B, 0);
            set_all(&mut world, if begins_in_the_jump { THREE_DAYS } else { 0 });
            world
                .launch(Limits::default(), &format!("def main():\n    {wait}\n    return [now()]"));
            world.pass(1.0);
            set_all(&mut world, THREE_DAYS);
            world.pass(10.0);
            set_all(&mut world, 0);
            let ended_at = numbers(&mut world)[0];
            assert!((20.0..20.1).contains(&ended_at), "`{wait}` ended at {ended_at} s");
        }
    }
}

#[test]
fn a_monotonic_deadline_keeps_its_length_through_a_jump_ahead_and_back() {
    let source = "
import time
def main():
    start, rounds = time.monotonic(), 0
    while time.monotonic() < start + 19.5:
        sleep(1)
        rounds += 1
    return [rounds]
";
    for clocks in [[0, THREE_DAYS, 0], [THREE_DAYS, 0, THREE_DAYS]] {
        let mut world = World::new();
        world.set_clock_ahead(A, clocks[0]);
        world.launch(Limits::default(), source);
        for ahead in clocks {
            world.set_clock_ahead(A, ahead);
            world.pass(5.0);
        }
        assert_eq!(numbers(&mut world), [20.0]);
    }
}

#[test]
fn a_long_step_is_no_jump_for_the_monotonic_clock() {
    let source = "
import time
def main():
    start, modulus = now(), (1 << 200_000) + 1
    while now() < start + 5:
        try: pow(0, -1, modulus)
        except ValueError: pass
    before = time.monotonic()
    sleep(1)
    return [time.monotonic() - before]
";
    let mut world = of_an_earlier_release();
    world.launch(Limits { fuel: u64::MAX, ..Limits::default() }, source);
    let slept = numbers(&mut world)[0];
    assert!(slept < 1.5, "{slept}");
}

#[test]
fn the_monotonic_clock_runs_on_after_a_hop_from_a_host_that_is_ahead() {
    let source = "
import time
def main():
    before = time.monotonic()
    travel('b')
    start = time.monotonic()
    sleep(1)
    return [round(start - before), round(time.monotonic() - start)]
";
    let mut world = World::new();
    world.set_clock_ahead(A, THREE_DAYS);
    world.launch(Limits::default(), source);
    assert_eq!(numbers(&mut world), [0.0, 1.0]);
}

#[test]
fn a_hop_to_a_host_that_is_ahead_does_not_move_the_monotonic_clock() {
    let mut world = World::new();
    world.set_clock_ahead(B, THREE_DAYS);
    world.launch(Limits::default(), TIMED_HOP);
    assert!(numbers(&mut world)[0] < 3.0);
}

#[test]
fn the_monotonic_clock_counts_the_time_for_which_a_hop_was_in_doubt() {
    let mut world = World::new();
    world.set_clock_ahead(B, THREE_DAYS);
    world.severed = Some((A, B));
    world.launch(Limits::default(), TIMED_HOP);
    world.pass(60.0);
    world.severed = None;
    assert!((60.0..63.0).contains(&numbers(&mut world)[0]));
}

#[test]
fn the_monotonic_clock_counts_waits_at_places_where_it_was_not_read_whoever_hops() {
    let source = "
import time
def tour(start):
    for place in ['b', 'a', 'b']:
        travel(place)
        sleep(5)
    return round(time.monotonic() - start)
def main():
    start = time.monotonic()
    return [spawn(tour, start).join(), agent(tour, start).join(), tour(start)]
";
    for (wrong, has_restarted) in [(A, false), (B, false), (A, true), (B, true)] {
        let mut world = World::new();
        world.set_clock_ahead(wrong, THREE_DAYS);
        // Its steady clock is then ahead of the other's too.
        if has_restarted {
            world.fail_over(wrong);
        }
        world.launch(Limits::default(), source);
        assert_eq!(numbers(&mut world), [15.0, 30.0, 45.0]);
    }
}

#[test]
fn an_agent_sees_a_large_correction_of_the_clock_but_not_a_small_one() {
    let source = "def main():\n    start = now()\n    sleep(0.5)\n    return [now() - start]";
    for (ahead, expected) in [(1, 0.5), (3600, 0.5 - 3600.0)] {
        let mut world = World::new();
        world.set_clock_ahead(A, ahead);
        world.launch(Limits::default(), source);
        world.pass(0.1);
        world.set_clock_ahead(A, 0);
        let seen = numbers(&mut world)[0];
        assert!((expected..expected + 0.001).contains(&seen), "{seen} s seemed to pass");
    }
}

#[test]
fn a_loop_that_polls_the_clock_ends_even_after_a_hop_to_a_place_that_is_a_little_behind() {
    let source = "
def poll():
    start = now()
    while now() < start + 0.001:
        pass
    return start

def main():
    first = poll()
    travel('b')
    return [poll() - first]
";
    let mut world = of_an_earlier_release();
    world.set_clock_ahead(A, 1);
    world.launch(Limits::default(), source);
    assert!(numbers(&mut world)[0] >= 0.00099);
}

#[test]
fn a_sleep_after_a_long_step_counts_from_the_end_of_that_step() {
    let source = "def main():\n    for _ in range(200_000): pass\n    sleep(5)\n    return [now()]";
    let mut world = World::new();
    world.parks_steps = true;
    world.launch(Limits::default(), source);
    world.pass(3.0);
    world.unpark(A);
    assert!(numbers(&mut world)[0] >= 8.0);
}

#[test]
fn a_travel_after_a_long_step_keeps_trying_for_its_whole_timeout() {
    let source = "
def main():
    for _ in range(200_000): pass
    try: travel('b', timeout=2)
    except Exception: return [now()]
";
    let mut world = World::new();
    world.set_capacity(B, 0);
    world.parks_steps = true;
    world.launch(Limits::default(), source);
    world.pass(3.0);
    world.unpark(A);
    assert!(numbers(&mut world)[0] >= 5.0);
}

#[test]
fn no_amount_of_fuel_makes_an_agents_clock_go_back() {
    let source = "
def main():
    try: pow(0, -1, (1 << 2_000_000) + 1)
    except ValueError: pass
    during = now()
    while now() < during + 0.0001: pass
    sleep(0)
    return [during, now()]
";
    let mut world = of_an_earlier_release();
    world.launch(Limits { fuel: 1 << 62, ..Limits::default() }, source);
    let readings = numbers(&mut world);
    assert!(readings[0] < 1.0 && readings.is_sorted(), "{readings:?}");
}

#[test]
fn the_steps_of_one_turn_read_different_times() {
    let source = "
def main():
    children = [spawn(now) for _ in range(50)]
    return [len({child.join() for child in children})]
";
    let mut world = World::new();
    world.launch(Limits::default(), source);
    assert_eq!(numbers(&mut world), [50.0]);
}

#[test]
fn children_read_different_times_though_their_maker_is_ahead_of_its_place() {
    let source = "
def abroad():
    travel('b')
    return now()

def main():
    sum(n for n in range(100_000))
    start = now()
    groups = [spawn(now) for _ in range(50)], [agent(abroad) for _ in range(5)]
    times = [[child.join() for child in children] for children in groups]
    assert start <= min(map(min, times))
    return [len(set(each)) for each in times]
";
    let mut world = World::new();
    world.launch(Limits::default(), source);
    assert_eq!(numbers(&mut world), [50.0, 5.0]);
}

#[test]
fn a_long_computation_can_watch_the_clock_and_does_not_see_it_go_back() {
    let source = "
def main():
    start, modulus = now(), (1 << 200_000) + 1
    while now() < start + 5:
        try: pow(0, -1, modulus)
        except ValueError: pass
    during = now()
    sleep(0)
    return [during, now()]
";
    let launched = || {
        let mut world = of_an_earlier_release();
        world.launch(Limits { fuel: 1 << 50, ..Limits::default() }, source);
        world
    };
    let readings = numbers(&mut launched());
    assert!(readings[0] >= 5.0 && readings.is_sorted(), "{readings:?}");

    let mut world = launched();
    world.pass(1.0);
    world.ask(HOME, waypoint_place::Command::Kill(Kill::Launch(crate::world::the_launch())));
    world.pass(1.0);
    assert_eq!(world.summary(A).agents, 0);
}

#[test]
fn a_small_drift_of_the_time_of_day_ends_no_timeout_early_after_a_restart() {
    let source = "
def main():
    start = now()
    try:
        receive(timeout=1)
    except TimeoutError:
        return [now() - start]
";
    let mut world = World::new();
    world.hear_all_clocks();
    [HOME, A, B].into_iter().for_each(|at| world.set_skew(at, Duration::from_micros(1500)));
    world.launch(Limits::default(), source);
    world.pass(0.1);
    world.fail_over(HOME);
    let waited = numbers(&mut world)[0];
    assert!((1.0..1.01).contains(&waited), "{waited}");
}

#[test]
fn a_lone_node_counts_the_time_for_which_it_was_down_unless_its_host_has_rebooted() {
    for (boots, counted) in [([1, 1], 20.0), ([2, 2], 10.0), ([2, 3], 0.0)] {
        let mut world = World::new();
        world.restart_alone(0.0, 1);
        world.launch(Limits::default(), "def main():\n    sleep(30)\n    stock.put('woke', 1)");
        world.pass(0.1);
        world.set_clock_ahead(A, THREE_DAYS);
        for boot in boots {
            world.restart_alone(10.0, boot);
            world.pass(0.1);
        }
        world.pass(29.6 - counted);
        assert_eq!(world.row(A, "woke"), None, "{boots:?}");
        world.pass(0.5);
        assert!(world.row(A, "woke").is_some(), "{boots:?}");
    }
}

#[test]
fn a_lone_node_ends_no_sleep_early_if_only_its_uptime_has_jumped() {
    let mut world = World::new();
    world.restart_alone(0.0, 1);
    world.launch(Limits::default(), "def main():\n    sleep(600)\n    stock.put('late', 1)");
    world.pass(0.1);
    world.set_uptime_ahead(THREE_DAYS);
    world.work(A);
    world.pass(599.0);
    assert_eq!(world.row(A, "late"), None);
    world.finish();
}

#[test]
fn a_held_up_offer_is_told_from_a_clock_that_is_as_far_ahead() {
    for (held_seconds, ahead_seconds) in [(30.0, 0), (0.0, 30)] {
        let mut world = World::new();
        world.set_clock_ahead(B, ahead_seconds);
        world.hear_all_clocks();
        world.launch(Limits::default(), TIMED_HOP);
        let offer = world.intercept(A, B);
        world.severed = Some((A, B));
        world.pass(held_seconds);
        world.severed = None;
        world.deliver(&offer);
        assert_eq!(numbers(&mut world)[0].round(), held_seconds);
    }
}

#[test]
fn a_clock_that_the_source_has_not_heard_does_not_move_the_monotonic_clock() {
    let mut world = World::new();
    world.set_clock_ahead(B, 30);
    world.launch(Limits::default(), TIMED_HOP);
    assert!(numbers(&mut world)[0] < 3.0);
}

#[test]
fn an_offer_that_was_held_up_counts_however_long_that_was_and_whatever_the_clocks_say() {
    for (held_seconds, ahead_seconds) in [(600.0, 0), (30.0, THREE_DAYS)] {
        let mut world = World::new();
        world.set_clock_ahead(B, ahead_seconds);
        world.launch(Limits::default(), TIMED_HOP);
        let offer = world.intercept(A, B);
        world.severed = Some((A, B));
        world.pass(held_seconds);
        world.severed = None;
        world.deliver(&offer);
        assert_eq!(numbers(&mut world)[0].round(), held_seconds);
    }
}

#[test]
fn sleep_until_follows_the_time_of_day() {
    let source = "
from waypoint import sleep_until
def main():
    start = now()
    sleep_until(0)
    sleep_until(start + 100)
    stock.put('woke', 1)
    return [now() - start]";
    for (ahead_seconds, waits_seconds) in [(1000, 100.0), (1060, 40.0), (900, 200.0)] {
        let mut world = World::new();
        world.set_clock_ahead(A, 1000);
        world.launch(Limits::default(), source);
        world.pass(10.0);
        world.set_clock_ahead(A, ahead_seconds);
        world.pass(10.0);
        world.fail_over(A);
        world.pass(waits_seconds - 21.0);
        assert_eq!(world.row(A, "woke"), None, "{ahead_seconds}");
        world.pass(2.0);
        assert!(world.row(A, "woke").is_some(), "{ahead_seconds}");
        assert!((100.0..101.0).contains(&numbers(&mut world)[0]));
    }
}
