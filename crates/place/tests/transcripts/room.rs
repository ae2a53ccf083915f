//! Places whose nodes have little memory or disk.

use std::sync::Arc;

use serde_json::json;
use waypoint_machine::TableOperation;
use waypoint_place::launchers::LauncherState;
use waypoint_place::{
    Cause, Command, Headroom, InspectQuery, Kill, LaunchKey, Limits, NewLaunch, Once, PlaceId,
    Rejection, Reply, Room, Terms, View,
};

use crate::world::{A, B, HOME, World, failures, result, the_launch};

const WHOLE_BYTES: u64 = 16 << 20;

pub fn little_memory(_: PlaceId, size_bytes: u64) -> Room {
    Room {
        memory: Some(Headroom::new(WHOLE_BYTES, size_bytes)),
        memory_beside_mail: None,
        disk: None,
        share_bytes: 64 << 10,
        counted_bytes: size_bytes,
        ..Room::default()
    }
}

pub fn little_disk(at: PlaceId, size_bytes: u64) -> Room {
    let room = little_memory(at, size_bytes);
    Room { memory: None, disk: room.memory, ..room }
}

pub fn launch_as(world: &mut World, batch: &str, id: usize, source: &str) -> Reply {
    launch_within(world, Limits::default(), batch, id, source)
}

fn launch_within(world: &mut World, limits: Limits, batch: &str, id: usize, source: &str) -> Reply {
    let first = world.new_launch(limits, source, "[]");
    let launch = LaunchKey { batch: batch.into(), id: id.to_string().into() };
    let terms = Arc::new(Terms { launch, home: A, ..Terms::clone(&first.terms) });
    world.submit(NewLaunch { terms, ..first })
}

fn write(world: &mut World, key: usize, value: Option<String>) -> Reply {
    let Reply::Session(session) = world.ask(A, Command::OpenSession) else { panic!() };
    let key = key.to_string();
    let operations = vec![match value {
        Some(value) => TableOperation::Put { key, value: json!(value).to_string() },
        None => TableOperation::Delete { key },
    }];
    let once = Some(Once { session, number: 1 });
    world.ask(A, Command::Table { name: "stock".into(), operations, once })
}

/// Forgets the batch, which must free all that it held.
#[track_caller]
fn assert_bounded_and_freed(world: &mut World) {
    assert!(world.peak_bytes < WHOLE_BYTES * 5 / 4, "a place reached {}", world.peak_bytes);
    for at in [HOME, A, B] {
        assert_eq!(world.ask(at, Command::Forget("batch".into())), Reply::Done);
        world.pass(1.0);
        assert_eq!(world.state(at).usage().total_bytes, 0, "something is still counted at {at:?}");
    }
}

#[track_caller]
fn assert_finishes_in_waves(source: &str) {
    let mut world = World::new();
    world.room = little_memory;
    world.launch(Limits::default(), source);
    world.pass(300.0);
    assert_eq!(failures(&world.finish()), [""; 0]);
    assert_bounded_and_freed(&mut world);
}

/// The launch cannot be told from one that will go on, so it must wait where `stuck` shows it, let another owner
/// work at every place, and end when it is cancelled.
#[track_caller]
pub fn assert_waits_harmlessly(world: &mut World) {
    world.pass(60.0);
    assert_eq!(world.summary(HOME).launches_running, 1);
    let causes = crate::credits::causes(world);
    let is_shown = [Cause::Refused, Cause::Credit, Cause::Table, Cause::Reporting];
    assert!(is_shown.iter().any(|it| causes.contains(it)), "{causes:?}");
    let tour = "def main():\n    for place in 'home', 'b', 'a': travel(place)\n    return 1\n";
    assert_eq!(launch_as(world, "@ann/tour", 0, tour), Reply::Done);
    assert_eq!(crate::credits::results_at_a(world, "@ann/tour"), [json!(1)]);
    // A step that adds rows still needs room for them in a launch that is unwinding.
    let has_rows = [HOME, A, B].iter().any(|at| world.summary(*at).rows > 1);
    let kill = Command::Kill(Kill::Launch(the_launch()));
    world.ask(HOME, if has_rows { kill } else { Command::Cancel(the_launch()) });
    assert!(failures(&world.finish()).iter().all(|it| *it == "Cancelled"));
    assert!(world.peak_bytes < WHOLE_BYTES * 5 / 4, "a place reached {}", world.peak_bytes);
    for at in [A, HOME, B] {
        assert_eq!(world.ask(at, Command::Forget("@ann/tour".into())), Reply::Done);
    }
    assert_bounded_and_freed(world);
}

#[track_caller]
fn assert_waits_on_a_little_disk(source: &str) {
    let mut world = World::new();
    world.room = little_disk;
    world.launch(Limits::default(), source);
    assert_waits_harmlessly(&mut world);
}

#[test]
fn a_tree_of_agents_that_do_not_fit_together_finishes_in_waves() {
    assert_finishes_in_waves(
        "
def split(depth):
    cargo = 'x' * 100_000
    if depth:
        spawn(split, depth - 1)
        spawn(split, depth - 1)
    sleep(30)
    return len(cargo)
def main():
    split(8)
",
    );
}

const TINY_TREE: &str = "
def split():
    spawn(split)
    spawn(split)
    sleep(30)
def main():
    split()
";

/// It fails once its sleepers have ended, and only agents that want to spawn are left.
#[test]
fn a_launch_whose_tiny_agents_keep_spawning_is_stopped_with_room_left_for_their_reports() {
    let mut world = World::new();
    world.room = little_memory;
    launch_as(&mut world, "batch", 0, TINY_TREE);
    world.pass(3000.0);
    assert!(failures(&crate::launches::outcomes(&mut world, A)[0]).contains(&"BudgetExceeded"));
    assert!(world.peak_bytes < WHOLE_BYTES * 5 / 4, "a place reached {}", world.peak_bytes);
}

fn small_home(at: PlaceId, size_bytes: u64) -> Room {
    if at == HOME { little_memory(at, size_bytes) } else { Room::default() }
}

fn tiny_tree_away_from_home(room: fn(PlaceId, u64) -> Room) -> World {
    let mut world = World::new();
    (world.room, world.shares_nodes) = (room, true);
    world.launch(Limits::default(), TINY_TREE);
    world.pass(300.0);
    world
}

#[track_caller]
fn assert_is_shown_and_can_be_killed(world: &mut World) {
    let causes = crate::credits::causes(world);
    assert!(causes.contains(&Cause::Home), "{causes:?}");
    world.ask(HOME, Command::Kill(Kill::Launch(the_launch())));
    assert!(failures(&world.finish()).contains(&"Cancelled"));
}

#[test]
fn tiny_agents_that_keep_spawning_away_from_home_leave_room_for_their_reports() {
    let mut world = tiny_tree_away_from_home(little_memory);
    assert_is_shown_and_can_be_killed(&mut world);
    assert!(world.peak_bytes < WHOLE_BYTES * 5 / 4, "a place reached {}", world.peak_bytes);
}

#[test]
fn tiny_agents_that_keep_spawning_at_a_larger_place_do_not_overfill_their_home() {
    let mut world = tiny_tree_away_from_home(small_home);
    assert_is_shown_and_can_be_killed(&mut world);
    let bytes = world.state(HOME).size_bytes();
    assert!(bytes < WHOLE_BYTES * 5 / 4, "the home reached {bytes}");
}

/// Launch records take no memory of their owner's, so the home reads the letters that announce births.
#[test]
fn a_launch_whose_tiny_agents_keep_spawning_away_from_home_is_stopped() {
    let rooms: [fn(PlaceId, u64) -> Room; 2] = [
        |at, bytes| Room { stored_bytes: bytes, ..small_home(at, bytes) },
        |at, bytes| Room { stored_bytes: bytes, ..little_memory(at, bytes) },
    ];
    for room in rooms {
        let mut world = tiny_tree_away_from_home(room);
        assert_eq!(world.summary(HOME).launches_running, 0, "it still waits");
        assert!(failures(&world.finish()).contains(&"BudgetExceeded"));
    }
}

#[test]
fn messages_that_do_not_fit_together_are_sent_in_waves() {
    assert_finishes_in_waves(
        "
def main():
    for _ in range(50):
        send(spawn(sleep, 30), 'x' * 1_000_000)
        sleep(0)
",
    );
}

#[test]
fn a_launch_that_keeps_adding_rows_waits() {
    assert_waits_on_a_little_disk(
        "
def main():
    for number in range(50):
        stock.put(str(number), 'x' * 1_000_000)
        sleep(0)
",
    );
}

#[test]
fn a_launch_that_keeps_adding_rows_from_another_place_waits() {
    assert_waits_on_a_little_disk(
        "
from waypoint import resource
def main():
    table = resource('stock')
    travel('b')
    for number in range(50):
        table.put(str(number), 'x' * 1_000_000)
",
    );
}

#[test]
fn a_lack_of_disk_holds_a_step_back_and_fails_nobody() {
    let source = "
def main():
    for number in range(30):
        stock.put(str(number), 'x' * 1_000_000)
        sleep(0)
    return 'done'
";
    let mut world = World::new();
    world.room = little_disk;
    world.launch(Limits::default(), source);
    world.pass(30.0);
    assert!(world.peak_bytes < WHOLE_BYTES, "a place reached {}", world.peak_bytes);
    let reply = write(&mut world, 100, Some("x".repeat(1 << 20)));
    assert_eq!(reply, Reply::Rejected(Rejection::ShortOfDisk));
    world.room = |_, _| Room::default();
    assert_eq!(result(&world.finish()), json!("done"));
}

#[test]
fn an_agent_waits_and_does_not_fail_while_other_places_hold_the_memory() {
    let source = "def main():\n    cargo = 'x' * 3_000_000\n    sleep(1)\n    return len(cargo)\n";
    let mut world = World::new();
    world.room = |at, size_bytes| little_memory(at, size_bytes + WHOLE_BYTES);
    world.launch(Limits::default(), source);
    world.pass(30.0);
    assert_eq!(world.summary(A).agents, 1);
    world.room = little_memory;
    assert_eq!(result(&world.finish()), json!(3_000_000));
}

#[test]
fn a_large_step_waits_while_the_nodes_are_busy_with_others() {
    let source = "def main():\n    stock.put('k', 'x' * 9_000_000)\n    return 'done'\n";
    let mut world = World::new();
    world.room = |_, _| Room { is_busy: true, ..Room::default() };
    world.launch(Limits::default(), source);
    world.pass(10.0);
    assert_eq!(world.summary(A).rows, 0);
    world.room = |_, _| Room::default();
    assert_eq!(result(&world.finish()), json!("done"));
}

#[test]
fn a_full_place_refuses_new_rows_and_still_overwrites_and_deletes() {
    let mut world = World::new();
    world.room = little_disk;
    let row = || Some("x".repeat(1 << 20));
    let is_done = |reply| matches!(reply, Reply::Answers(_));
    let held = (0..30).take_while(|key| is_done(write(&mut world, *key, row()))).count();
    assert!((8..16).contains(&held), "{held} rows were taken");
    assert!(is_done(write(&mut world, 0, row())));
    assert!(is_done(write(&mut world, 1, None)) && is_done(write(&mut world, held, row())));
}

#[test]
fn the_states_of_failed_agents_keep_out_their_owners_launches_and_nobody_elses() {
    let source = "def main():\n    cargo = 'x' * 1_000_000\n    raise ValueError(len(cargo))\n";
    let mut world = World::new();
    world.room = little_memory;
    let mut is_taken = |id: &usize| {
        let reply = launch_as(&mut world, "@bob/bad", *id, source);
        world.pass(0.1);
        reply == Reply::Done
    };
    assert!((0..30).take_while(|id| is_taken(id)).count() < 16);
    assert_eq!(launch_as(&mut world, "@ann/good", 0, "def main(): pass"), Reply::Done);
    world.pass(1.0);
    assert_eq!(world.summary(A).launches_running, 0);
    assert_eq!(world.ask(A, Command::Forget("@bob/bad".into())), Reply::Done);
    assert_eq!(launch_as(&mut world, "@bob/next", 0, source), Reply::Done);
}

/// The workers wait at each of the three places, and the home is one of them.
#[track_caller]
fn assert_few_copies(setup: &str, fetch: &str) {
    let source = format!(
        "
from waypoint import resource
def make():
    sleep(1)
    return 'x' * 1_000_000
def work(shared, place):
    travel(place)
    return len({fetch})
def main():
    {setup}
    workers = [spawn(work, shared, place) for place in ['home', 'a', 'b'] * 40]
    return sum(worker.join() for worker in workers)
"
    );
    let mut world = World::new();
    world.launch(Limits::default(), &source);
    world.pass(0.5);
    world.unreachable = Some(B);
    world.pass(5.0);
    world.unreachable = None;
    assert_eq!(result(&world.finish()), json!(120_000_000));
    assert!(world.peak_bytes < 30 << 20, "a place reached {}", world.peak_bytes);
}

#[test]
fn many_agents_that_join_one_get_its_result_a_few_at_a_time() {
    assert_few_copies("shared = spawn(make)", "shared.join()");
}

#[test]
fn many_agents_that_read_one_row_get_it_a_few_at_a_time() {
    assert_few_copies(
        "stock.put('k', 'x' * 1_000_000); shared = resource('stock')",
        "sleep(1) or shared.get('k')",
    );
}

#[test]
fn launches_that_each_need_a_little_more_do_not_wait_for_each_other_for_ever() {
    let source = "
def main():
    cargo = []
    for _ in range(2):
        sleep(1)
        cargo.append(bytes(400_000))
    sleep(1)
";
    for has_little_disk in [true, false] {
        let mut world = with_little_memory_and_a_store();
        if has_little_disk {
            (world.room, world.shares_nodes, world.counts_only_work) = (little_disk, false, false);
        }
        for id in 0..50 {
            assert_eq!(launch_as(&mut world, "batch", id, source), Reply::Done);
        }
        world.pass(120.0);
        assert_eq!(world.summary(A).agents, 0);
        assert_eq!(
            world.state(A).usage().total_bytes >> 18,
            0,
            "some have failed, and left states"
        );
        match has_little_disk {
            true => assert!(world.peak_bytes < WHOLE_BYTES, "a place reached {}", world.peak_bytes),
            false => assert_memory_was_bounded(&world),
        }
    }
}

fn full_home(at: PlaceId, size_bytes: u64) -> Room {
    little_memory(at, size_bytes + WHOLE_BYTES * u64::from(at == HOME))
}

fn inspect(world: &mut World, at: PlaceId, query: InspectQuery) -> Reply {
    world.ask(at, Command::Inspect(Box::new(query)))
}

/// The size of the whole state of `main`, which its home must have left at `b`.
#[track_caller]
fn left_bytes(world: &mut World) -> Result<u64, Rejection> {
    let query = InspectQuery::SavedState { launch: the_launch(), child: None, from: 0 };
    let Reply::View(view) = inspect(world, HOME, query) else { panic!() };
    let View::StateLeft(B, agent) = *view else { panic!("{view:?}") };
    match inspect(world, B, InspectQuery::LeftState { launch: the_launch(), agent, from: 0 }) {
        Reply::View(ref view) if let View::SavedState(Some((part, rest))) = &**view => {
            Ok(part.bytes.len() as u64 + rest)
        }
        Reply::Rejected(rejection) => Err(rejection),
        other => panic!("its whole state is lost: {other:?}"),
    }
}

#[test]
fn a_state_that_its_home_has_no_room_for_stays_where_its_agent_ended() {
    for (end, kind) in [
        ("sleep(1000)", "Cancelled"),
        ("raise KeyError", "KeyError"),
        ("return cargo * 14", "BudgetExceeded"),
    ] {
        let source = format!(
            "def main():\n    travel('b')\n    cargo = 'x' * 10**6\n    sleep(2)\n    {end}\n"
        );
        let mut world = World::new();
        world.launch(Limits::default(), &source);
        world.pass(1.0);
        world.room =
            |at, size_bytes| if at == HOME { full_home(at, size_bytes) } else { Room::default() };
        world.pass(20.0);
        world.ask(HOME, Command::Cancel(the_launch()));
        assert_eq!(failures(&world.finish()), [kind]);
        assert!(world.state(HOME).size_bytes() < 20_000);

        world.fail_over(B);
        world.retire(B, A);
        world.ask(A, Command::Ping);
        assert!(left_bytes(&mut world).unwrap() >= 1_000_000);
        assert!(kind == "BudgetExceeded" || !world.state(A).programs().is_empty());
        assert_eq!(world.ask(A, Command::Forget("batch".into())), Reply::Done);
        assert_eq!(world.state(A).usage().total_bytes, 0);
    }
}

#[test]
fn a_place_that_has_yet_to_hear_that_it_must_keep_a_state_is_busy() {
    for is_forgotten in [false, true] {
        let source =
            "def main():\n    travel('b')\n    cargo = bytes(10**6)\n    sleep(2)\n    1 / 0\n";
        let mut world = World::new();
        world.launch(Limits::default(), source);
        world.pass(1.0);
        world.room = full_home;
        let probe = world.intercept(B, HOME);
        world.deliver(&probe);
        let offer = world.intercept(B, HOME);
        world.severed = Some((HOME, B));
        world.deliver(&offer);
        assert_eq!(left_bytes(&mut world), Err(Rejection::Busy));
        if is_forgotten {
            world.ask(B, Command::Forget("batch".into()));
        }
        world.severed = None;
        world.pass(10.0);
        assert_eq!(world.state(B).usage().total_bytes > 1_000_000, !is_forgotten);
    }
}

#[test]
fn a_report_outlives_the_place_that_kept_its_state() {
    let source =
        "def main():\n    travel('b')\n    cargo = bytes(10**6)\n    sleep(2)\n    1 / 0\n";
    let mut world = World::new();
    world.launch(Limits::default(), source);
    world.pass(1.0);
    world.room = full_home;
    world.pass(5.0);
    world.room = little_memory;
    assert!(left_bytes(&mut world).is_ok());
    crate::talk::lose(&mut world, B, A);
    let outcome = world.finish();
    assert_eq!(failures(&outcome), ["ZeroDivisionError"]);
    let agent = outcome.result.as_ref().unwrap_err().agent;
    let query = InspectQuery::LeftState { launch: the_launch(), agent, from: 0 };
    let Reply::View(view) = inspect(&mut world, B, query) else { panic!() };
    assert!(matches!(*view, View::SavedState(None)), "{view:?}");
}

#[test]
fn a_launch_that_is_spread_over_the_places_of_a_node_waits() {
    let of_memory: fn(PlaceId, u64) -> Room = |at, bytes| little_memory(at, bytes + (2 << 20));
    let of_disk: fn(PlaceId, u64) -> Room = |at, bytes| little_disk(at, bytes + (2 << 20));
    for (leave, room) in
        [("spawn(hold, cargo)", of_memory), ("stock.put(str(number), cargo)", of_disk)]
    {
        let source = format!(
            "
def hold(cargo):
    sleep(10_000)
def main():
    for number, place in enumerate(['home'] * 12 + ['a'] * 10 + ['b'] * 20):
        travel(place)
        cargo = 'x' * 600_000
        {leave}
        cargo = None
        sleep(0.1)
"
        );
        let mut world = World::new();
        (world.room, world.shares_nodes) = (room, true);
        world.launch(Limits::default(), &source);
        assert_waits_harmlessly(&mut world);
    }
}

/// A world whose places share nodes, and count against their memory only what a flush leaves there.
fn with_little_memory_and_a_store() -> World {
    let mut world = World::new();
    (world.room, world.shares_nodes, world.counts_only_work) = (little_memory, true, true);
    world
}

/// A node that is short of memory flushes at every tick.
fn pass_with_flushes(world: &mut World, seconds: u32) {
    for _ in 0..seconds / 2 {
        world.pass(2.0);
        [HOME, A, B].into_iter().for_each(|at| world.flush(at));
    }
}

#[track_caller]
fn assert_memory_was_bounded(world: &World) {
    let bytes = world.peak_counted_bytes;
    assert!(bytes < WHOLE_BYTES * 5 / 4, "the nodes' work reached {bytes}");
}

/// Sleepers that have yet to be flushed wake freely, since they are in memory already. A node limits those separately.
#[track_caller]
fn assert_memory_was_bounded_beside_sleepers(world: &World) {
    let bytes = world.peak_counted_bytes;
    assert!(bytes < 2 * WHOLE_BYTES, "the nodes' work reached {bytes}");
}

/// Many launches grow for two minutes. That must not keep one of another batch from ending.
fn after_endless_growth(count: usize, step_bytes: usize, limits: Limits) -> World {
    let greedy = format!(
        "
def main():
    cargo = []
    while True:
        sleep(1)
        cargo.append(bytes({step_bytes}))
"
    );
    let modest = "def main():\n    sleep(10)\n    cargo = bytes(200_000)\n    sleep(1)\n";
    let mut world = with_little_memory_and_a_store();
    for id in 0..count {
        assert_eq!(launch_within(&mut world, limits, "batch", id, &greedy), Reply::Done);
    }
    assert_eq!(launch_as(&mut world, "other", 0, modest), Reply::Done);
    pass_with_flushes(&mut world, 120);
    assert_eq!(crate::credits::results_at_a(&mut world, "other"), [json!(null)]);
    world
}

#[test]
fn launches_that_all_grow_for_ever_are_each_stopped_once_they_would_not_fit_alone() {
    let mut world = after_endless_growth(12, 1_000_000, Limits::default());
    assert_eq!(world.ask(A, Command::Forget("batch".into())), Reply::Done);
}

/// Their budgets together are four times the memory.
#[test]
fn small_launches_that_all_wait_for_room_go_on_until_their_budgets_stop_them() {
    let limits = Limits { memory_bytes: 1 << 20, ..Limits::default() };
    let mut world = after_endless_growth(60, 100_000, limits);
    assert_eq!(world.ask(A, Command::Forget("batch".into())), Reply::Done);
    assert_memory_was_bounded_beside_sleepers(&world);
}

#[test]
fn launches_that_fill_the_memory_and_each_need_more_take_turns_and_none_fails() {
    let source = "
def main():
    cargo = []
    sleep(1)
    for place in ['b', 'home', 'a'] * 2:
        for _ in range(2):
            cargo.append(bytes(200_000))
            sleep(0)
        travel(place)
    return sum(map(len, cargo))
";
    let mut world = with_little_memory_and_a_store();
    for id in 0..60 {
        assert_eq!(launch_as(&mut world, "batch", id, source), Reply::Done);
    }
    world.pass(4.0);
    [HOME, A, B].into_iter().for_each(|at| world.fail_over(at));
    world.pass(120.0);
    assert_eq!(crate::credits::results_at_a(&mut world, "batch"), vec![json!(2_400_000); 60]);
    assert_memory_was_bounded(&world);
}

#[test]
fn a_swapped_agent_keeps_its_message_and_is_shown_as_refused_and_can_be_killed() {
    let source = "
def main():
    cargo = bytes(100_000)
    send(me(), 'hello')
    sleep(5)
    message, cargo = receive(), bytes(3_000_000)
    sleep(1)
    return message
";
    for is_killed in [false, true] {
        let mut world = World::new();
        world.launch(Limits::default(), source);
        world.pass(1.0);
        world.room = |at, size_bytes| little_memory(at, size_bytes + WHOLE_BYTES - (2 << 20));
        world.pass(30.0);
        while world.state(A).usage().agent_bytes > 0 {
            world.pass(0.1);
        }
        assert_eq!(crate::credits::causes(&mut world), [Cause::Refused]);
        if is_killed {
            world.ask(HOME, Command::Kill(Kill::Launch(the_launch())));
            assert_eq!(failures(&world.finish()), ["Cancelled"]);
        } else {
            world.room = little_memory;
            assert_eq!(result(&world.finish()), json!("hello"));
        }
    }
}

#[test]
fn launches_wait_for_as_long_as_others_of_their_batch_may_free_the_room() {
    let source = "def main():\n    sleep(1)\n    cargo = bytes(400_000)\n    sleep(300)\n";
    let mut world = World::new();
    world.room = little_memory;
    for id in 0..60 {
        assert_eq!(launch_as(&mut world, "batch", id, source), Reply::Done);
    }
    world.pass(700.0);
    assert_eq!(world.summary(A).agents, 0);
    assert_eq!(world.state(A).usage().saved_bytes, 0, "some have failed");
}

#[test]
fn launchers_and_the_names_of_closed_batches_are_counted_and_bounded() {
    let mut world = World::new();
    world.room = |at, size_bytes| little_memory(at, size_bytes + WHOLE_BYTES);
    let mut open_and_close = |owner: &str, number: usize| {
        let batch = format!("@{owner}/{number:0200}");
        let reply = world.ask(A, crate::launchers::report(&batch, "a", LauncherState::Sending));
        let close = [Command::CancelBatch, Command::Forget][number % 2];
        assert_eq!(world.ask(A, close(batch.into())), Reply::Done);
        matches!(reply, Reply::Launchers(_))
    };
    assert!((100..300).contains(&(0..1000).take_while(|it| open_and_close("bob", *it)).count()));
    assert!(open_and_close("ann", 0));
    assert!(world.state(A).size_bytes() > 60_000);
}

#[test]
fn a_launch_whose_own_agents_keep_its_traveller_out_waits() {
    let source = "
def hold(cargo):
    travel('b')
    sleep(10_000)
def main():
    for _ in range(26):
        spawn(hold, bytes(500_000))
        sleep(0.1)
";
    let mut world = World::new();
    world.room =
        |at, bytes| if at == B { little_memory(at, bytes + (6 << 20)) } else { Room::default() };
    world.launch(Limits::default(), source);
    assert_waits_harmlessly(&mut world);
}

const LARGE_TRAVELLER: &str = "
def main():
    travel('home')
    sleep(1)
    cargo = bytes(2_500_000)
    sleep(1)
    travel('a')
";

#[test]
fn a_state_that_a_cancel_has_not_written_again_outlives_its_leader_and_its_place() {
    let source = "def main():\n    travel('b')\n    cargo = bytes(10**6)\n    \
                  for turn in range(3):\n        sleep(0.1)\n    sleep(1000)\n";
    let mut world = World::new();
    world.launch(Limits::default(), source);
    world.pass(1.0);
    world.room = |at, size_bytes| little_disk(at, size_bytes + WHOLE_BYTES);
    world.ask(HOME, Command::Cancel(the_launch()));
    assert_eq!(failures(&world.finish()), ["Cancelled"]);
    let bytes = left_bytes(&mut world).unwrap();
    world.fail_over(B);
    assert_eq!(left_bytes(&mut world), Ok(bytes));

    world.replace_by_replica_of(B, &world.elided(B));
    let replica = world.state(B).clone();
    crate::talk::lose(&mut world, B, A);
    crate::launches::salvage(&mut world, &replica, 1);
    assert_eq!(left_bytes(&mut world), Ok(bytes));
    assert!(bytes >= 1_000_000 && !world.state(A).programs().is_empty());
}

#[test]
fn a_large_traveller_waits_for_as_long_as_another_batch_fills_its_destination() {
    let holder = "def main():\n    cargo = bytes(12_000_000)\n    sleep(100)\n";
    let mut world = World::new();
    (world.room, world.shares_nodes) = (little_memory, true);
    assert_eq!(launch_as(&mut world, "@ann/batch", 0, holder), Reply::Done);
    world.launch(Limits::default(), LARGE_TRAVELLER);
    world.pass(20.0);
    assert_eq!([HOME, A].map(|at| world.summary(at).agents), [1, 1]);
    world.pass(90.0);
    assert_eq!(result(&world.finish()), json!(null));
}

#[test]
fn a_place_takes_only_a_part_of_a_small_disk_before_the_others_can_know() {
    let source = "
def hold():
    sleep(5)
    cargo = bytes(100_000)
    sleep(1)
def main():
    for _ in range(60): spawn(hold)
";
    let mut world = World::new();
    world.room = |at, size_bytes| little_disk(at, size_bytes + WHOLE_BYTES / 2);
    world.launch(Limits::default(), source);
    assert_eq!(result(&world.finish()), json!(null));
    assert!(world.peak_uncommitted_bytes < 3 << 19, "{}", world.peak_uncommitted_bytes);
}

#[test]
fn a_cancel_on_a_full_disk_writes_no_state_again() {
    let mut world = World::new();
    world.launch(Limits::default(), "def main():\n    cargo = bytes(10**6)\n    sleep(1000)\n");
    world.pass(1.0);
    world.room = |at, size_bytes| little_disk(at, size_bytes + WHOLE_BYTES);
    let earlier_bytes = world.stored_bytes();
    world.ask(HOME, Command::Cancel(the_launch()));
    world.finish();
    assert!(world.stored_bytes() < earlier_bytes + 100_000, "a cancel needs room on the disk");
}

#[test]
fn a_state_that_a_kill_has_not_written_again_is_whole_at_a_replica_that_comes_late() {
    for call in ["hold()", "agent(hold)"] {
        let source = format!(
            "def hold():\n    cargo = bytes(10**6)\n    sleep(1000)\n\
             def main():\n    travel('b')\n    cargo = 'x' * 10**6\n    {call}\n"
        );
        let mut world = World::new();
        world.launch(Limits::default(), &source);
        world.pass(1.0);
        world.room = |at, size_bytes| little_disk(at, size_bytes + WHOLE_BYTES);
        let earlier_bytes = world.stored_bytes();
        world.ask(HOME, Command::Kill(Kill::Launch(the_launch())));
        assert_eq!(failures(&world.finish())[0], "Cancelled");
        assert!(world.stored_bytes() < earlier_bytes + 100_000);

        let state = world.state(B).clone();
        world.replace_by_replica_of(B, &world.elided(B));
        assert!(*world.state(B) == state && left_bytes(&mut world).unwrap() >= 1_000_000);
        assert_eq!(world.ask(B, Command::Forget("batch".into())), Reply::Done);
        assert_eq!(world.state(B).usage().total_bytes, 0);
    }
}

#[test]
fn a_large_traveller_waits_for_as_long_as_smaller_batches_fill_its_destination() {
    let holder = "def main():\n    cargo = bytes(2_000_000)\n    sleep(100)\n";
    let mut world = World::new();
    (world.room, world.shares_nodes) = (little_memory, true);
    for number in 0..6 {
        assert_eq!(launch_as(&mut world, &format!("batch-{number}"), 0, holder), Reply::Done);
    }
    world.launch(Limits::default(), LARGE_TRAVELLER);
    world.pass(110.0);
    assert!(!failures(&world.finish()).contains(&"BudgetExceeded"), "the traveller was stopped");
}

#[test]
fn a_sleep_does_not_count_as_time_spent_waiting_for_room() {
    let mut world = World::new();
    (world.room, world.shares_nodes) = (little_disk, true);
    for number in 0..12 {
        write(&mut world, number, Some("x".repeat(1_000_000)));
        world.pass(0.1);
    }
    world.launch(
        Limits::default(),
        "def main():\n    sleep(80)\n    cargo = bytes(4_000_000)\n    sleep(1)\n",
    );
    world.pass(100.0);
    let waits = crate::inspection::stuck(&mut world, "");
    let [(1, wait)] = &waits[..] else { panic!("{waits:?}") };
    assert!(wait.cause == Cause::Refused && wait.length.unwrap().as_secs() <= 21, "{wait:?}");
}

#[test]
fn a_large_launch_waits_for_as_long_as_rows_or_results_fill_a_place_and_the_place_says_so() {
    let grower = "def main():\n    sleep(1)\n    cargo = bytes(4_000_000)\n    sleep(1)\n";
    for (source, are_rows) in
        [LARGE_TRAVELLER, grower].into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let mut world = World::new();
        (world.room, world.shares_nodes) =
            (if are_rows { little_disk } else { little_memory }, true);
        for number in 0..12 {
            match are_rows {
                true => write(&mut world, number, Some("x".repeat(1_000_000))),
                false => launch_as(&mut world, "other", number, "def main(): return 'x' * 10**6"),
            };
            world.pass(0.1);
        }
        world.launch(Limits::default(), source);
        world.pass(100.0);
        assert_eq!(world.summary(HOME).agents + world.summary(A).agents, 1, "it does not wait");
        let (prefix, older_than, from) = Default::default();
        let reply = inspect(&mut world, A, InspectQuery::Waits { prefix, older_than, from });
        assert!(
            matches!(reply, Reply::View(it) if matches!(*it, View::Waits { is_short_of_room: true, .. }))
        );
        (0..12).for_each(|number| _ = write(&mut world, number, None));
        assert_eq!(world.ask(A, Command::Forget("other".into())), Reply::Done);
        assert_eq!(result(&world.finish()), json!(null));
    }
}

#[test]
fn large_launches_of_one_batch_that_do_not_fit_together_take_turns() {
    let source = "def main():\n    sleep(1)\n    cargo = bytes(2_000_000)\n    sleep(60)\n";
    let mut world = World::new();
    world.room = little_memory;
    for id in 0..10 {
        assert_eq!(launch_as(&mut world, "batch", id, source), Reply::Done);
    }
    world.pass(200.0);
    assert_eq!(world.summary(A).agents, 0);
    let Reply::Results(results) =
        world.ask(A, Command::Results { batch: "batch".into(), from: 0, wait: false })
    else {
        panic!()
    };
    assert_eq!(
        results.outcomes.iter().map(|it| result(it)).collect::<Vec<_>>(),
        vec![json!(null); 10]
    );
}

/// The others hold more than each launch does at the place where it waits, but they wait too.
#[test]
fn large_launches_that_wait_for_each_other_at_different_places_all_end() {
    let mut world = with_little_memory_and_a_store();
    for (number, (first, second)) in [("home", "b"), ("b", "home")].repeat(3).iter().enumerate() {
        let source = format!(
            "
def hold(cargo):
    receive()
def main():
    travel('{first}')
    child = spawn(hold, bytes(2_200_000))
    travel('{second}')
    sleep(5)
    cargo = bytes(3_500_000)
    sleep(1)
    send(child, None)
"
        );
        assert_eq!(launch_as(&mut world, &format!("@{number}/batch"), 0, &source), Reply::Done);
        world.pass(0.5);
    }
    world.pass(100.0);
    for number in 0..6 {
        let results = crate::credits::results_at_a(&mut world, &format!("@{number}/batch"));
        assert_eq!(results, [json!(null)]);
    }
    assert_memory_was_bounded(&world);
}

#[test]
fn a_state_that_was_left_at_a_lost_place_is_salvaged() {
    let source =
        "def main():\n    travel('b')\n    cargo = bytes(10**6)\n    sleep(2)\n    1 / 0\n";
    for has_verdict in [true, false] {
        let mut world = World::new();
        world.launch(Limits::default(), source);
        world.pass(1.0);
        world.room = full_home;
        world.intercept(B, HOME);
        let behind = world.state(B).clone();
        world.pass(5.0);
        world.room = little_memory;
        let bytes = left_bytes(&mut world).unwrap();
        let replica = if has_verdict { world.state(B).clone() } else { behind };
        crate::talk::lose(&mut world, B, A);
        for _ in 0..2 {
            crate::launches::salvage(&mut world, &replica, 1);
            assert_eq!(left_bytes(&mut world), Ok(bytes));
            assert_eq!(world.state(A).usage().total_bytes / bytes, 1);
        }
        assert!(!world.state(A).programs().is_empty());
        assert_eq!(world.ask(A, Command::Forget("batch".into())), Reply::Done);
        assert_eq!(world.state(A).usage().total_bytes, 0);
    }
}

#[test]
fn a_long_step_that_ends_after_a_kill_still_needs_room() {
    let mut world = World::new();
    (world.room, world.parks_steps) = (little_memory, true);
    world.launch(Limits::default(), "def main():\n    return 'x' * 20_000_000\n");
    world.pass(1.0);
    let steps: Vec<_> = world.parked.drain(..).map(|step| step.run()).collect();
    world.ask(HOME, Command::Kill(Kill::Launch(the_launch())));
    world.pass(2.0);
    world.parks_steps = false;
    steps.into_iter().for_each(|stepped| world.hand_in(A, stepped));
    assert_eq!(failures(&world.finish()), ["Cancelled"]);
    assert!(world.peak_bytes < WHOLE_BYTES, "a place reached {}", world.peak_bytes);
}

/// Ten agents at each of the two other places will read a row of 3 MB at `a`, in a second.
fn launch_readers(room: fn(PlaceId, u64) -> Room) -> World {
    let source = "
from waypoint import resource
def read(table, place):
    travel(place)
    sleep(2)
    return len(table.get('k'))
def main():
    stock.put('k', 'x' * 3_000_000)
    for place in ['home', 'b'] * 10: spawn(read, resource('stock'), place)
";
    let mut world = World::new();
    world.room = room;
    launch_as(&mut world, "batch", 0, source);
    world.pass(1.0);
    world
}

#[test]
fn a_large_row_goes_to_one_place_at_a_time_while_memory_is_in_demand() {
    let half_full = |at, size_bytes| match at {
        A => little_memory(at, size_bytes + WHOLE_BYTES / 4),
        _ => Room::default(),
    };
    let mut world = launch_readers(half_full);
    let calls = [HOME, B].map(|from| world.intercept(from, A));
    calls.iter().for_each(|call| world.deliver(call));
    assert_eq!(world.summary(A).unsettled, 1);
    world.pass(10.0);
    assert_eq!(world.summary(A).launches_running, 0);
}

#[test]
fn a_killed_launch_is_sent_no_more_copies_of_a_large_row() {
    let mut world = launch_readers(|_, _| Room::default());
    let _lost = world.intercept(B, A);
    let earlier_bytes = world.stored_bytes();
    assert_eq!(world.ask(A, Command::Kill(Kill::Batch("batch".into()))), Reply::Done);
    world.pass(10.0);
    assert_eq!(world.summary(A).launches_running, 0);
    assert!(world.stored_bytes() < earlier_bytes + (15 << 20), "the reads go on");
}

#[test]
fn a_launch_waits_for_the_room_that_its_letters_will_free() {
    let source = "
from waypoint import resource
def put(table):
    travel('b')
    sleep(1)
    table.put('k', 'x' * 3_000_000)
def main():
    return len([child.join() for child in [spawn(put, resource('stock')) for _ in range(8)]])
";
    let mut world = World::new();
    world.room = little_memory;
    world.launch(Limits::default(), source);
    world.pass(0.5);
    world.severed = Some((B, A));
    world.pass(15.0);
    world.severed = None;
    assert_eq!(result(&world.finish()), json!(8));
}

/// `main` makes a parcel of 300 kB for `b` ten times a second, and `b` is down for a minute.
fn world_after_an_outage(room: fn(PlaceId, u64) -> Room, at: &str, give: &str) -> World {
    let source = format!(
        "
from waypoint import resource
def deliver(route, parcel):
    for place in route: travel(place)
def store(table, parcel):
    table.put('k', parcel)
def consume():
    travel('b')
    while receive(): pass
def main():
    travel('b')
    table, consumer = resource('stock'), spawn(consume)
    travel('{at}')
    sleep(2)
    for _ in range(200):
        parcel = 'x' * 300_000
        {give}
        sleep(0.1)
    send(consumer, None)
"
    );
    let mut world = World::new();
    (world.room, world.shares_nodes) = (room, true);
    world.launch(Limits { memory_bytes: 24 << 20, ..Limits::default() }, &source);
    world.pass(1.0);
    world.unreachable = Some(B);
    world.pass(30.0);
    [HOME, A].into_iter().for_each(|at| world.fail_over(at));
    world.pass(40.0);
    world.unreachable = None;
    world
}

#[track_caller]
fn assert_outage_fails_nobody(room: fn(PlaceId, u64) -> Room, at: &str, give: &str) {
    let mut world = world_after_an_outage(room, at, give);
    assert_eq!(failures(&world.finish()), [""; 0], "{give} at {at}");
    assert!(world.peak_bytes < WHOLE_BYTES * 5 / 4, "a place reached {}", world.peak_bytes);
}

#[test]
fn a_launch_is_not_stopped_for_what_piles_up_during_an_outage() {
    for give in [
        "spawn(deliver, ['b'], parcel)",
        "spawn(deliver, ['home', 'b'], parcel)",
        "spawn(store, table, parcel)",
        "send(consumer, parcel)",
    ] {
        let room = |at, bytes| if at == B { Room::default() } else { little_memory(at, bytes) };
        assert_outage_fails_nobody(room, "a", give);
    }
    assert_outage_fails_nobody(little_memory, "a", "spawn(deliver, ['b'], parcel)");
}

#[test]
fn what_an_outage_has_piled_up_at_two_places_leaves_room_for_its_arrival_on_the_same_nodes() {
    assert_outage_fails_nobody(little_memory, "a", "spawn(deliver, ['home', 'b'], parcel)");
}

/// The parcels come to 60 MB, and the mailbox has a budget of 24 MiB.
#[test]
fn an_outage_that_keeps_a_receiver_from_its_mailbox_does_not_overflow_it() {
    for at in ["home", "a"] {
        let mut world = world_after_an_outage(|_, _| Room::default(), at, "send(consumer, parcel)");
        let outcome = world.finish();
        assert_eq!((failures(&outcome), outcome.dead_letters), (vec![], 0), "at {at}");
        assert!(world.peak_bytes < 30 << 20, "a place reached {}", world.peak_bytes);
    }
}

/// Only `trip` is bound for `b`. At most 75 messages are sent between two rounds in which `main` takes them all.
#[test]
fn an_outage_holds_back_no_messages_for_a_receiver_that_does_not_wait_for_it() {
    let source = "
def report(parent, delay):
    sleep(delay)
    for number in range(5): send(parent, number)
def main():
    travel('home')
    trip = spawn(travel, 'b')
    for number in range(150):
        spawn(report, me(), 0.1 + number * 0.2)
    count = 0
    for _ in range(11):
        sleep(3)
        try:
            while True:
                receive(timeout=0)
                count += 1
        except TimeoutError:
            pass
    trip.join()
    return count
";
    let mut world = World::new();
    world.unreachable = Some(B);
    world.launch(Limits { mailbox: 100, ..Limits::default() }, source);
    world.pass(45.0);
    world.unreachable = None;
    assert_eq!(result(&world.finish()), json!(750));
}

/// The place `b` takes its next step a minute late.
#[test]
fn an_outage_that_a_home_cannot_see_overflows_no_mailbox() {
    let source = "
def consume():
    travel('b')
    sum(range(10**6))
    while receive(): pass
def main():
    consumer = spawn(consume)
    for _ in range(200):
        sleep(0.1)
        send(consumer, 'parcel')
    send(consumer, None)
";
    let mut world = World::new();
    world.parks_steps = true;
    world.launch(Limits { mailbox: 100, ..Limits::default() }, source);
    world.pass(0.05);
    world.unreachable = Some(B);
    world.pass(60.0);
    (world.unreachable, world.parks_steps) = (None, false);
    world.fail_over(B);
    assert_eq!(failures(&world.finish()), [""; 0]);
}

#[test]
fn a_launch_that_keeps_growing_is_stopped_once_an_outage_is_over() {
    let source = "
def hold(cargo):
    receive()
def main():
    spawn(travel, 'b')
    while True:
        spawn(hold, bytes(500_000))
        sleep(0.1)
";
    let mut world = World::new();
    (world.room, world.unreachable) = (little_memory, Some(B));
    world.launch(Limits::default(), source);
    world.pass(60.0);
    assert!(world.peak_bytes < WHOLE_BYTES, "a place reached {}", world.peak_bytes);
    world.unreachable = None;
    assert_eq!(failures(&world.finish())[0], "BudgetExceeded");
}

/// The first launch gathers parcels until it hears from `b`, which takes 2 s if that place is up. Nothing of that launch
/// is on offer to `b`, so only its owner's other launch shows that there is an outage.
#[test]
fn a_launch_that_waits_for_a_silent_place_without_an_offer_is_not_stopped() {
    let gather = "
from waypoint import resource
def hold(parcel):
    while not rebind('stock').get('go'): sleep(1)
def scout(table):
    travel('b')
    sleep(2)
    table.put('go', 1)
def main():
    spawn(scout, resource('stock'))
    while not rebind('stock').get('go'):
        spawn(hold, bytes(300_000))
        sleep(0.1)
";
    for outage_seconds in [0.0, 70.0] {
        let mut world = World::new();
        world.room = little_memory;
        launch_as(&mut world, "batch", 0, gather);
        launch_as(&mut world, "other", 0, "def main():\n    sleep(1)\n    travel('b')\n");
        world.pass(0.5);
        (world.unreachable, world.severed) = (Some(B), Some((B, A)));
        world.pass(outage_seconds);
        (world.unreachable, world.severed) = (None, None);
        let outcome = crate::launches::outcomes(&mut world, A).remove(0);
        assert_eq!(failures(&outcome), [""; 0], "after an outage of {outage_seconds} s");
    }
}

/// All that the nodes hold is letters, which count twice beside mail.
fn room_of_letters(at: PlaceId, size_bytes: u64) -> Room {
    let memory_beside_mail = Some(Headroom::new(WHOLE_BYTES, 2 * size_bytes));
    Room { memory_beside_mail, ..little_memory(at, size_bytes) }
}

#[test]
fn a_launch_is_stopped_if_its_result_leaves_no_room_for_its_own_delivery() {
    let mut world = World::new();
    (world.room, world.shares_nodes) = (room_of_letters, true);
    world.launch(Limits::default(), "def main():\n    return 'x' * 10_000_000\n");
    assert_eq!(failures(&world.finish()), ["BudgetExceeded"]);
    assert!(world.state(HOME).size_bytes() < 20_000);
}

#[test]
fn a_launch_waits_while_the_results_of_its_batch_fill_other_places_of_its_nodes() {
    let mut world = World::new();
    (world.room, world.shares_nodes) = (little_memory, true);
    // With their second copies, they take 12 MB.
    for id in 0..6 {
        launch_as(&mut world, "batch", id, "def main(): return 'x' * 10**6");
        world.pass(0.1);
    }
    world.launch(Limits::default(), "def main():\n    travel('b')\n    return 'x' * 4_000_000\n");
    world.pass(300.0);
    assert_eq!(crate::credits::causes(&mut world), [Cause::Reporting]);
    world.shares_nodes = false;
    assert_eq!(result(&world.finish()).as_str().map(str::len), Some(4_000_000));
}

#[test]
fn a_result_that_would_fit_waits_for_what_other_places_of_its_nodes_hold() {
    let mut world = World::new();
    world.shares_nodes = true;
    world.room = |_, size_bytes| {
        let memory = |bytes| Some(Headroom::new(WHOLE_BYTES, WHOLE_BYTES / 2 + bytes));
        let room = little_memory(HOME, size_bytes);
        Room { memory: memory(size_bytes), memory_beside_mail: memory(2 * size_bytes), ..room }
    };
    world.launch(Limits::default(), "def main():\n    return 'x' * 5_000_000\n");
    world.pass(100.0);
    assert_eq!(world.summary(HOME).launches_running, 1);
    world.room = room_of_letters;
    assert_eq!(result(&world.finish()).as_str().map(str::len), Some(5_000_000));
}

#[test]
fn a_large_result_waits_for_as_long_as_other_places_hold_the_memory() {
    let mut world = World::new();
    world.room = full_home;
    world.launch(Limits::default(), "def main():\n    sleep(1)\n    return 'x' * 3_000_000\n");
    world.pass(100.0);
    world.room = little_memory;
    assert_eq!(result(&world.finish()).as_str().map(str::len), Some(3_000_000));
}

#[test]
fn a_letter_may_use_the_room_that_large_steps_leave_if_letters_have_taken_the_rest() {
    let mut world = World::new();
    world.room = |at, size_bytes| match at {
        HOME => room_of_letters(at, size_bytes + WHOLE_BYTES / 16 * 15),
        _ => Room::default(),
    };
    world.launch(Limits::default(), "def main():\n    return 'x' * 500_000\n");
    assert_eq!(result(&world.finish()).as_str().map(str::len), Some(500_000));
}

#[test]
fn a_consumer_can_empty_the_mailbox_that_has_filled_its_home() {
    let chores = ["pass", "print(number)", "print(number); sleep(0)", "send(parent, number)"];
    for (at, chore) in ["b", "home"].into_iter().flat_map(|at| chores.map(|it| (at, it))) {
        let source = format!(
            "
def consume(parent):
    travel('{at}')
    sleep(10)
    for number in range(2000):
        {chore}
        receive()
def main():
    consumer = spawn(consume, me())
    for _ in range(2000):
        send(consumer, bytes(10_000))
        sleep(0)
    consumer.join()
"
        );
        let mut world = World::new();
        world.room = little_disk;
        world.launch(Limits::default(), &source);
        world.pass(300.0);
        assert_eq!(world.summary(HOME).launches_running, 0, "{chore} at {at}");
        assert_eq!(result(&world.finish()), json!(null));
        assert!(world.peak_bytes < WHOLE_BYTES, "a place reached {}", world.peak_bytes);
    }
}

#[test]
fn a_consumer_that_makes_children_can_empty_the_mailbox_that_has_filled_its_home() {
    let source = "
def consume():
    travel('b')
    sleep(10)
    for _ in range(2000):
        spawn(len, receive()[:1]).join()
def main():
    consumer = spawn(consume)
    for _ in range(2000):
        send(consumer, bytes(10_000))
        sleep(0)
    consumer.join()
";
    let mut world = World::new();
    world.room = little_disk;
    world.launch(Limits::default(), source);
    world.pass(300.0);
    assert_eq!(world.summary(HOME).launches_running, 0, "the consumer is stuck");
    assert_eq!(result(&world.finish()), json!(null));
}

#[test]
fn an_agent_that_has_messages_to_receive_cannot_fill_a_disk() {
    for at in ["b", "home"] {
        let source = format!(
            "
def main():
    travel('{at}')
    send(me(), 'never received')
    for _ in range(3000):
        print('x' * 10_000)
        sleep(0)
"
        );
        let mut world = World::new();
        world.room = little_disk;
        world.launch(Limits::default(), &source);
        world.pass(60.0);
        assert!(world.peak_bytes < WHOLE_BYTES, "a place reached {}", world.peak_bytes);
    }
}

#[test]
fn a_large_scan_through_a_handle_is_answered_at_the_tables_own_place() {
    let source = "
from waypoint import resource
def scan():
    return len(resource('stock').scan(''))
def main():
    for row in range(3): stock.put(str(row), 'x' * 1_000_000)
    return sum(child.join() for child in [spawn(scan) for _ in range(30)])
";
    let mut world = World::new();
    launch_as(&mut world, "@bob/batch", 0, source);
    world.pass(10.0);
    assert_eq!(world.summary(A).launches_running, 0);
    assert!(world.peak_bytes < 30 << 20, "a place reached {}", world.peak_bytes);
    let results = Command::Results { batch: "@bob/batch".into(), from: 0, wait: false };
    let Reply::Results(results) = world.ask(A, results) else { panic!() };
    assert_eq!(result(&results.outcomes[0]), json!(90));
}

#[test]
fn large_steps_take_turns_while_the_copies_of_letters_leave_no_room() {
    let source = "
from waypoint import me, receive
def post(parent):
    sleep(1)
    send(parent, 'x' * 500_000)
def main():
    return sum(len(receive()) for _ in [spawn(post, me()) for _ in range(8)])
";
    let mut world = World::new();
    world.room = |at, size_bytes| Room {
        memory_beside_mail: Some(Headroom::new(WHOLE_BYTES, WHOLE_BYTES)),
        ..little_memory(at, size_bytes)
    };
    world.launch(Limits::default(), source);
    world.pass(8.0);
    assert!(world.summary(A).agents > 4, "the steps do not wait");
    assert_eq!(result(&world.finish()), json!(4_000_000));
}

/// The room is a ninth of a 1 GB host's.
#[test]
fn tiny_children_that_their_nodes_could_hold_are_not_stopped() {
    let mut world = World::new();
    world.room = little_memory;
    world.launch(Limits::default(), "def main():\n    for _ in range(11_000): spawn(sleep, 20)");
    assert_eq!(failures(&world.finish()), [""; 0]);
}

#[test]
fn overdrawn_places_exchange_their_large_agents() {
    /// A place is overdrawn for as long as it has a large agent.
    fn used(bytes: u64) -> u64 {
        if bytes > 1 << 20 { WHOLE_BYTES + (1 << 20) } else { bytes }
    }
    let rooms: [fn(PlaceId, u64) -> Room; 2] = [
        |at, bytes| Room { counted_bytes: bytes, ..little_memory(at, used(bytes)) },
        |at, bytes| Room { counted_bytes: bytes, ..little_disk(at, used(bytes)) },
    ];
    let source = "
def carry(first, second):
    travel(first)
    cargo = bytes(1_500_000)
    sleep(5)
    travel(second)
    notes = 'x' * 500
    sleep(1)
    return len(cargo + notes.encode())
";
    for room in rooms {
        let mut world = World::new();
        for (id, route) in ["'a', 'b'", "'b', 'a'"].into_iter().enumerate() {
            launch_as(
                &mut world,
                "batch",
                id,
                &format!("{source}def main(): return carry({route})\n"),
            );
        }
        world.pass(1.0);
        world.room = room;
        world.pass(100.0);
        assert_eq!(world.summary(A).launches_running, 0, "they wait for each other");
        assert_eq!(
            crate::credits::results_at_a(&mut world, "batch"),
            [json!(1_500_500), json!(1_500_500)]
        );
    }
}

#[test]
fn failed_states_in_the_store_do_not_stop_a_launch_that_waits_for_memory() {
    let failing = "def main():\n    cargo = 'x' * 1_000_000\n    raise ValueError\n";
    let mut world = World::new();
    (0..13).for_each(|id| _ = launch_as(&mut world, "batch", id, failing));
    let growing = "def main():\n    sleep(5)\n    cargo = bytes(2_000_000)\n    sleep(1)\n";
    launch_as(&mut world, "batch", 13, growing);
    world.pass(2.0);
    world.room = |at, bytes| Room {
        counted_bytes: bytes,
        stored_bytes: bytes,
        ..little_memory(at, WHOLE_BYTES)
    };
    world.pass(200.0);
    assert_eq!(world.summary(A).launches_running, 1, "it has been stopped");
}
