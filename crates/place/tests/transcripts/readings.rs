//! Each reading of the time is a microsecond after the last, and no two steps of a place share one.

use std::time::Duration;

use serde_json::json;
use waypoint_place::outside::AttemptResult;
use waypoint_place::{Command, Kill, Limits};

use crate::databases::transacting;
use crate::room::launch_as;
use crate::world::{A, B, HOME, World, result, the_launch};

const STAMPS: &str = "
def work():
    for _ in range(60_000): pass
def read(count): return [round(now() * 1e6) for _ in range(count)]
";

fn launched(mut world: World, source: &str) -> World {
    world.launch(Limits { fuel: 1_000_000_000, ..Limits::default() }, &format!("{STAMPS}{source}"));
    world
}

#[test]
fn a_step_keeps_every_row_that_it_keys_by_the_time() {
    for stamp in ["now()", "time.time_ns()", "time.monotonic_ns()", "datetime.now().isoformat()"] {
        let source = format!(
            "
import time
from datetime import datetime
def main():
    for number in range(3000): stock.put(f'row {{{stamp}}}', number)
    return len(stock.scan('row'))
"
        );
        assert_eq!(result(&launched(World::new(), &source).finish()), json!(3000), "{stamp}");
    }
}

#[test]
fn steps_that_run_side_by_side_share_no_time_and_keep_its_order() {
    let source = "
def visit(count, is_long, kind):
    sleep(0.01)
    times = read(count)
    if is_long: work()
    seen = stock.add('count', 1) if kind == 'writes' else stock.get('count', 0) if kind == 'looks' else None
    sleep(0)
    return times, kind, seen
def main():
    children = [spawn(visit, count, is_long, kind)
        for count in (7, 1, 50, 3000, 2, 9) for kind in ('writes', 'times', 'looks') for is_long in (True, False)]
    steps = sorted(child.join() for child in children)
    latest = count = 0
    for times, kind, seen in steps:
        assert latest < times[0] and times == list(range(times[0], times[-1] + 1)), kind
        latest, count = times[-1], count + (kind == 'writes')
        assert seen in (None, count), (kind, seen, count)
    return count
";
    for (has_convoys, is_reversed) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut world = World::new();
        has_convoys.then(|| world.form_convoys_at(A));
        world.parks_steps = is_reversed;
        let mut world = launched(world, source);
        for _ in 0..20 {
            world.pass(0.003);
            world.parked.reverse();
            world.unpark_and_keep_parking(A);
        }
        world.unpark(A);
        assert_eq!(result(&world.finish()), json!(12), "{has_convoys}, {is_reversed}");
    }
}

#[test]
fn visitors_from_a_host_that_is_ahead_share_no_time() {
    for counts in [[20, 20], [20, 2]] {
        let source = format!(
            "
def visit(count):
    travel('b'); now(); travel('a')
    times = read(count)
    sleep(0)
    return times
def main():
    children = [spawn(visit, count) for count in {counts:?} * 10]
    return len({{it for child in children for it in child.join()}})
"
        );
        let mut world = World::new();
        world.set_skew(B, Duration::from_secs(1));
        let all = 10 * (counts[0] + counts[1]);
        assert_eq!(result(&launched(world, &source).finish()), json!(all), "{counts:?}");
    }
}

#[test]
fn a_step_that_reads_thousands_of_times_finds_room_among_such_visitors() {
    let source = "
def visit(number):
    sleep(number / 100); travel('b'); now(); travel('a')
    times = read(1)
    sleep(0)
    return times
def main():
    children = [spawn(visit, number) for number in range(600)]
    sleep(1.5)
    times = read(30_000)
    first, last, times = times[0], times[-1], None
    sleep(0)
    return [it for child in children for it in child.join() if first <= it <= last], first < 4e6
";
    let mut world = World::new();
    world.set_skew(B, Duration::from_secs(1));
    assert_eq!(result(&launched(world, source).finish()), json!([[], true]));
}

#[test]
fn once_a_step_has_outrun_its_ticket_its_like_run_side_by_side_and_only_once() {
    let source = "
def stamp(number): stock.put(f'row {number}', read(20)); work()
def main():
    read(20)
    sleep(0.001)
    for child in [spawn(stamp, number) for number in range(8)]: child.join()
";
    let mut world = World::new();
    world.parks_steps = true;
    let mut world = launched(world, source);
    world.pass(0.05);
    world.unpark_and_keep_parking(A);
    assert!((0..8).all(|number| world.row(A, &format!("row {number}")).is_some()));
}

#[test]
fn a_step_that_stamps_very_many_rows_gets_through_beside_steps_that_never_stop_reading() {
    let source = "
def watch():
    times = []
    for _ in range(400): times += read(1); sleep(0.005)
    return times
def main():
    watcher = spawn(watch)
    sleep(0.01)
    times = read(150_000)
    stock.put('done', True)
    first, last, times = times[0], times[-1], None
    others = watcher.join()
    return last - first, [it for it in others if first <= it <= last], others[-1] > last
";
    let mut world = World::new();
    world.parks_steps = true;
    let mut world = launched(world, source);
    for _ in 0..10 {
        world.pass(0.1);
        world.unpark_and_keep_parking(A);
    }
    assert_eq!(world.row(A, "done"), Some(json!(true)));
    world.unpark(A);
    assert_eq!(result(&world.finish()), json!([149_999, [], true]));
}

#[test]
fn many_steps_that_read_thousands_of_times_take_little_more_than_those_times() {
    for ending in ["pass", "stock.put(f'row {last}', 1)"] {
        let source = format!(
            "
def stamp(number):
    spans = []
    for turn in range(3):
        first = now()
        for _ in range((4, 100, 900, 3000)[(number + turn) % 4]): last = now()
        {ending}
        spans.append((first, last))
        sleep(0)
    return spans
def main():
    children = [spawn(stamp, number) for number in range(200)]
    spans = sorted(it for child in children for it in child.join())
    assert all(one[1] < other[0] for one, other in zip(spans, spans[1:]))
    stock.put('done', True)
"
        );
        let mut world = World::new();
        world.parks_steps = true;
        let mut world = launched(world, &source);
        // The readings add up to 0.6 s.
        for _ in 0..3000 {
            world.pass(0.001);
            world.parked.reverse();
            world.unpark_and_keep_parking(A);
        }
        assert_eq!(world.row(A, "done"), Some(json!(true)), "{ending}");
    }
}

#[test]
fn a_crowd_of_wide_steps_hardly_delays_another_owners_and_not_at_all_once_it_is_killed() {
    // The readings of the crowd add up to 6 s.
    let crowd = "
def stamp(): stock.put(f'row {read(60_000)[-1]}', 1)
def main():
    for child in [spawn(stamp) for _ in range(100)]: child.join()
";
    let anns = "
def stamp(): stock.add('stamped', len([now() for _ in range(3000)]))
def main():
    for child in [spawn(stamp) for _ in range(3)]: child.join()
";
    for is_killed in [false, true] {
        let mut world = World::new();
        world.parks_steps = true;
        let mut world = launched(world, crowd);
        let pass_millis = |world: &mut World, millis| {
            for _ in 0..millis {
                world.pass(0.001);
                world.parked.reverse();
                world.unpark_and_keep_parking(A);
            }
        };
        pass_millis(&mut world, 200);
        if is_killed {
            world.ask(HOME, Command::Kill(Kill::Launch(the_launch())));
        }
        launch_as(&mut world, "@ann/batch", 0, anns);
        pass_millis(&mut world, 2000);
        assert_eq!(world.row(A, "stamped"), Some(json!(9000)), "{is_killed}");
    }
}

#[test]
fn no_step_takes_more_than_two_seconds_of_its_places_time() {
    let source = "
def main():
    first = now()
    for _ in range(2_000_100): last = now()
    stock.put('taken', round(last - first, 3))
";
    let mut world = launched(World::new(), source);
    let outcome = world.finish();
    assert!(outcome.result.as_ref().unwrap_err().failure.message.contains("over 2,000,000 times"));
    assert_eq!(world.row(A, "taken"), None);
    let mut of_release_0_4 = World::new();
    of_release_0_4.builds_with_still_time = true;
    let mut world = launched(of_release_0_4, source);
    assert_eq!((result(&world.finish()), world.row(A, "taken")), (json!(null), Some(json!(2.0))));
}

#[test]
fn a_loop_that_only_waits_for_the_time_holds_up_nobody() {
    let source = "
def poll():
    end = now() + 0.5
    while now() < end: pass
def main():
    spawn(poll)
    for _ in range(10): sleep(0.01); stock.put('last', now())
    return stock.get('last') < 0.2
";
    assert_eq!(result(&launched(World::new(), source).finish()), json!(true));
}

/// It passes for a loop that waits for the time, which must hold up nobody.
#[test]
#[should_panic(expected = "they share times")]
fn known_issue_a_step_that_only_reads_the_time_very_often_shares_none() {
    let source = "
def visit():
    sleep(0.05)
    return read(1)
def main():
    visitor = spawn(visit); sleep(0)
    times = read(150_000); sleep(0)
    return times[0] <= visitor.join()[0] <= times[-1]
";
    assert_eq!(result(&launched(World::new(), source).finish()), json!(false), "they share times");
}

const STAMPING_BLOCK: &str = "
def stamp(count):
    with rebind('r').transaction() as db:
        times = [now() for _ in range(count)]
        db.execute('a', len(times))
    return times
";

/// Runs the transactions that are ready side by side, until so many have committed. Returns how many were rolled back.
fn run_blocks(world: &mut World, commits: usize) -> usize {
    let (mut committed, mut rolled_back) = (0, 0);
    for _ in 0..1000 {
        let ran = Vec::from_iter((0..world.exchanges.len()).map(|_| world.transact(1)));
        for (exchange, receipt, _) in ran {
            let has_written = receipt.clone().without_writes() != receipt;
            *(if has_written { &mut committed } else { &mut rolled_back }) += 1;
            world.report(&exchange, AttemptResult::Ended(receipt.into()));
        }
        if committed == commits {
            return rolled_back;
        }
        world.pass(0.001);
    }
    panic!("{committed} have committed, and {rolled_back} were rolled back")
}

#[test]
fn transaction_blocks_that_run_side_by_side_share_no_time() {
    let main = "
def visit(): return [now(), now()]
def main():
    children = [spawn(stamp, COUNT), spawn(stamp, COUNT), spawn(visit), spawn(stamp, COUNT)]
    return len({it for child in children for it in child.join()})
";
    // Beside the widest tickets, a block may get one with no time at all, and so run a third time.
    for (count, reruns) in [(4, 0), (5, 3), (20, 3), (500, 3), (3000, 3), (90_000, 4)] {
        let mut world =
            transacting(&[STAMPING_BLOCK, &main.replace("COUNT", &count.to_string())].concat());
        assert_eq!(run_blocks(&mut world, 3), reruns, "{count} readings");
        assert_eq!(result(&world.finish()), json!(3 * count + 2));
    }
}

#[test]
fn later_blocks_get_the_time_that_one_has_needed() {
    let main = "def main(): return len({it for _ in range(5) for it in stamp(20)})";
    let mut world = transacting(&[STAMPING_BLOCK, main].concat());
    assert_eq!(run_blocks(&mut world, 5), 1);
    assert_eq!(result(&world.finish()), json!(100));
}

#[test]
fn a_block_waits_for_the_times_that_a_long_step_has_taken() {
    let main = "
def take():
    times = [now() for _ in range(300_000)]
    stock.put('taken', 1)
    return times[-1]
def main():
    taker = spawn(take); sleep(0)
    with rebind('r').transaction() as db: db.execute('a')
    [time] = stamp(1)
    return time > taker.join()
";
    let mut world = transacting(&[STAMPING_BLOCK, main].concat());
    assert_eq!(run_blocks(&mut world, 2), 1);
    assert_eq!(result(&world.finish()), json!(true));
}
