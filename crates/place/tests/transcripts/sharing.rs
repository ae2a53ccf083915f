//! One owner's long or endless steps must not keep a place from the others, or from a cancel.

use std::sync::Arc;
use std::time::Duration;

use serde_json::json;
use waypoint_machine::TableOperation;
use waypoint_place::{
    Command, Kill, LaunchKey, Limits, NewLaunch, Once, Outcome, Reply, Tenant, Terms,
};

use crate::world::{A, B, HOME, World, failures, result, the_launch};

/// Launches at `a`, in another owner's batch.
pub fn launch_for_ann(world: &mut World, body: &str) {
    let launch = world.new_launch(Limits::default(), &format!("def main():\n    {body}\n"), "[]");
    let key = LaunchKey { batch: "@ann/batch".into(), id: body.len().to_string().into() };
    let terms = Arc::new(Terms { launch: key, home: A, ..Terms::clone(&launch.terms) });
    world.tell(HOME, Command::Launch(NewLaunch { terms, ..launch }));
    world.pass(1.0);
}

pub fn finish_oldest_step(world: &mut World) {
    let others = world.parked.split_off(1);
    world.unpark_and_keep_parking(A);
    world.parked.splice(..0, others);
    world.pass(0.1);
}

pub fn add_one(world: &mut World, key: &str) -> waypoint_place::Ticket {
    let Reply::Session(session) = world.ask(A, Command::OpenSession) else { panic!() };
    let operations = vec![TableOperation::Add { key: key.into(), amount: "1".into() }];
    let once = Some(Once { session, number: 1 });
    let ticket = world.tell(A, Command::Table { name: "stock".into(), operations, once });
    world.pass(0.1);
    ticket
}

#[test]
fn endless_children_do_not_hold_up_another_owners_long_step() {
    let mut world = World::new();
    world.parks_steps = true;
    let source =
        "def spin():\n    while True: pass\ndef main():\n    for _ in range(50): spawn(spin)";
    world.launch(Limits::default(), source);
    world.pass(1.0);
    launch_for_ann(&mut world, "for _ in range(200_000): pass");
    assert!(world.parked.iter().any(|step| step.owners_work().unwrap().0.batch == "@ann/batch"));
}

#[test]
fn a_step_that_runs_again_holds_up_only_writes_to_what_it_has_read() {
    for reading in ["stock.get('hot')", "stock.scan('ho')[0][1]"] {
        let mut world = World::new();
        add_one(&mut world, "hot");
        world.parks_steps = true;
        let source = format!(
            "def main():\n    for _ in range(200_000): pass\n    stock.put('own', 1)\n    return {reading}"
        );
        world.launch(Limits::default(), &source);
        world.pass(1.0);
        add_one(&mut world, "hot");
        finish_oldest_step(&mut world);

        let [cold, hot] = ["cold", "hot"].map(|key| add_one(&mut world, key));
        assert!(world.reply(cold).is_some() && world.reply(hot).is_none());
        launch_for_ann(&mut world, "stock.add('cold', 1)");
        launch_for_ann(&mut world, "stock.add('hot', 1)");
        assert_eq!(["cold", "hot"].map(|key| world.row(A, key).unwrap()), [json!(2), json!(2)]);

        finish_oldest_step(&mut world);
        assert!(world.reply(hot).is_some());
        assert_eq!(world.row(A, "hot"), Some(json!(4)));
        assert_eq!(result(&world.finish()), json!(2));
    }
}

#[test]
fn a_step_that_reads_other_rows_each_time_still_commits() {
    let mut world = World::new();
    world.parks_steps = true;
    let source = "
def main():
    for _ in range(200_000): pass
    key = 0
    while stock.get(str(key)): key += 1
    stock.put('own', 1)
    return key
";
    world.launch(Limits::default(), source);
    world.pass(1.0);
    for key in 0..3 {
        add_one(&mut world, &key.to_string());
        add_one(&mut world, &(key + 1).to_string());
        if !world.parked.is_empty() {
            finish_oldest_step(&mut world);
        }
    }
    assert!(world.parked.is_empty());
    assert!(result(&world.finish()).is_number());
}

#[test]
fn a_kill_ends_a_step_that_has_fuel_for_ever() {
    for body in ["pass", "here()"] {
        let mut world = World::new();
        world.parks_steps = true;
        let source = format!("def main():\n    stock.put('key', 1)\n    while True: {body}");
        world.launch(Limits { fuel: 1 << 62, ..Limits::default() }, &source);
        world.pass(1.0);
        world.ask(HOME, Command::Kill(Kill::Launch(the_launch())));
        world.pass(1.0);
        world.unpark(A);
        assert_eq!(failures(&world.finish()), ["Cancelled"]);
        assert_eq!(world.row(A, "key"), None);
    }
}

#[test]
fn two_owners_that_lock_a_row_in_turn_do_not_keep_a_writer_from_it() {
    let mut world = World::new();
    world.parks_steps = true;
    let body = "for _ in range(200_000): pass\n    stock.put('own', stock.get('hot'))";
    world.launch(Limits::default(), &format!("def main():\n    {body}\n"));
    world.pass(1.0);
    launch_for_ann(&mut world, body);
    add_one(&mut world, "hot");
    finish_oldest_step(&mut world);

    let write = add_one(&mut world, "hot");
    finish_oldest_step(&mut world);
    assert!(world.reply(write).is_none());
    finish_oldest_step(&mut world);
    assert!(world.reply(write).is_some(), "a later lock has overtaken it");
    finish_oldest_step(&mut world);
    assert!(world.parked.is_empty());
}

/// The step reads and writes a row, which another owner and a client write during each of its tries. Its last try is
/// left running.
fn overtake_twice(batch: &str, rounds: u64) -> World {
    let mut world = World::new();
    world.parks_steps = true;
    let source = format!(
        "def main():\n    hot = stock.get('hot', 0)\n    for _ in range({rounds} if hot > 2 else 2000): \
         bytes(8000)\n    stock.put('hot', hot)\n    return hot\n"
    );
    let launch = world.new_launch(Limits { fuel: 1 << 40, ..Limits::default() }, &source, "[]");
    let key = LaunchKey { batch: batch.into(), ..the_launch() };
    let terms = Arc::new(Terms { launch: key, home: A, ..Terms::clone(&launch.terms) });
    world.submit(NewLaunch { terms, ..launch });
    world.pass(1.0);
    add_one(&mut world, "hot");
    for written in [3, 5] {
        finish_oldest_step(&mut world);
        let write = add_one(&mut world, "hot");
        launch_for_ann(&mut world, &format!("stock.add('hot', 1){}", " ".repeat(written)));
        world.pass(2.0);
        assert!(world.reply(write).is_some(), "a client waits for the whole step");
        assert_eq!(world.row(A, "hot"), Some(json!(written)));
    }
    finish_oldest_step(&mut world);
    world
}

fn overtake(batch: &str, rounds: u64) -> Arc<Outcome> {
    let mut world = overtake_twice(batch, rounds);
    let write = add_one(&mut world, "hot");
    world.pass(10.0);
    finish_oldest_step(&mut world);
    assert!(world.parked.is_empty() && world.reply(write).is_some());
    let results = world.ask(A, Command::Results { batch: batch.into(), from: 0, wait: false });
    let Reply::Results(mut results) = results else { panic!() };
    results.outcomes.remove(0)
}

#[test]
fn others_wait_only_briefly_for_a_locked_row_and_the_step_still_ends() {
    assert_eq!(result(&overtake("@bob/batch", 1000)), json!(5));
    assert_eq!(result(&overtake("batch", 1_500_000)), json!(5));
    assert_eq!(result(&overtake("@bob/batch", 1_500_000)), json!(5));
}

#[test]
fn a_step_that_writes_no_row_never_holds_up_others_for_long() {
    for (ending, runs_again) in [("pass", false), ("send(me(), 1)", true)] {
        let mut world = World::new();
        world.parks_steps = true;
        let source = format!(
            "
def main():
    before = stock.get('hot', 0)
    for _ in range(200_000): pass
    {ending}
    return [before, stock.get('hot', 0)]
"
        );
        world.launch(Limits::default(), &source);
        world.pass(1.0);
        add_one(&mut world, "hot");
        finish_oldest_step(&mut world);
        if runs_again {
            let write = add_one(&mut world, "hot");
            world.pass(3.0);
            assert!(world.reply(write).is_some());
            finish_oldest_step(&mut world);
        }
        assert!(world.parked.is_empty(), "it runs again");
        let seen = u8::from(runs_again);
        assert_eq!(result(&world.finish()), json!([seen, seen]));
    }
}

/// This is an open bug, which is among the known issues.
#[test]
#[should_panic = "a write waits for the whole of the last try"]
fn others_wait_only_briefly_for_a_step_that_they_have_overtaken_twice() {
    let mut world = overtake_twice("@bob/batch", 1000);
    let write = add_one(&mut world, "hot");
    world.pass(10.0);
    assert!(world.reply(write).is_some(), "a write waits for the whole of the last try");
}

#[test]
fn an_owners_large_steps_go_to_the_disks_a_few_at_a_time_and_others_pass_them() {
    let source = "
def churn():
    sleep(2)
    stock.put('k', 'x' * 100_000)
def main():
    for _ in range(400): spawn(churn)
";
    let mut world = World::new();
    world.launch(Limits::default(), source);
    launch_for_ann(&mut world, "sleep(3.5); stock.put('ann', 'x' * 2**20)");
    world.hang_disks(A, 2.0);
    assert_eq!(world.peak_uncommitted_bytes >> 20, 4);
    world.hang_disks(A, 2.0);
    assert_eq!(world.peak_uncommitted_bytes >> 20, 5, "the other owner waits");
}

#[test]
fn an_owners_launch_waits_neither_for_anothers_large_steps_nor_for_all_its_launches() {
    let churn = "def main():\n    cargo = bytes(3_000_000)\n    for _ in range(50): sleep(0)\n";
    for (source, count, load_percent) in [(churn, 2, 0), ("def main(): pass", 50, 1000)] {
        let mut world = World::new();
        world.set_load_percent(1000);
        let mut submit = |batch: &str, id: usize, source| {
            let launch = world.new_launch(Limits::default(), source, "[]");
            let key = LaunchKey { batch: batch.into(), id: id.to_string().into() };
            let terms = Arc::new(Terms { launch: key, home: A, ..Terms::clone(&launch.terms) });
            world.submit(NewLaunch { terms, ..launch });
        };
        submit("@bob/batch", 0, "def main(): pass");
        (1..=count).for_each(|id| submit("@bob/batch", id, source));
        submit("@zoe/batch", 0, "def main(): stock.put('zoe', 1)");
        world.set_load_percent(load_percent);
        (0..10).for_each(|_| world.take_turn(A));
        world.pass(if load_percent > 0 { 0.2 } else { 0.0 });
        assert_eq!(world.summary(A).rows, 1);
    }
}

#[test]
fn one_owners_load_does_not_keep_anothers_launches_from_starting() {
    let mut world = World::new();
    world.set_load_percent_of("bob", 1000);
    for number in 0..5 {
        for owner in ["bob", "zoe"] {
            let source = format!("def main(): stock.add('{owner}', 1)");
            launch_at_a(&mut world, &format!("@{owner}/{number}"), &source);
        }
    }
    assert_eq!(["bob", "zoe"].map(|key| world.row(A, key).unwrap()), [json!(1), json!(5)]);
    world.pass(1.0);
    assert_eq!(world.row(A, "bob"), Some(json!(5)));
}

#[test]
fn a_throttled_owners_agents_arrive_and_wake_but_take_no_step_and_others_pass_them() {
    let (mut world, bob) = (World::new(), Tenant::of_owner("bob").unwrap());
    let source = "
def visit():
    travel('b')
    sleep(1)
    travel('a')
    stock.add('bob', 1)
def main():
    spawn(visit)
    sleep(1)
    stock.add('bob', 1)
";
    launch_at_a(&mut world, "@bob/batch", source);
    world.pass(0.5);
    world.place(A).set_throttled(bob, true);
    launch_for_ann(&mut world, "sleep(0.7); stock.put('ann', 1)");
    assert_eq!((world.summary(A).agents, world.summary(B).in_doubt), (2, 0));
    assert_eq!(["ann", "bob"].map(|key| world.row(A, key)), [Some(json!(1)), None]);
    world.place(A).set_throttled(bob, false);
    world.pass(0.1);
    assert_eq!(world.row(A, "bob"), Some(json!(2)));
}

#[test]
fn an_owner_is_charged_for_fuel_on_any_thread_and_for_bytes_and_for_rows() {
    let millis = |body: &str| {
        let mut world = World::new();
        launch_for_ann(&mut world, body);
        world.place(A).take_costs().micros.of(Tenant::of_owner("ann").unwrap()) / 1000
    };
    assert_eq!(millis("pass"), 0);
    for body in [
        "for _ in range(2_000_000): pass",
        "for _ in range(200): sleep(0)",
        "cargo = bytes(200_000); sleep(0); return len(cargo)",
        "for row in range(1000): stock.put(str(row), 0)",
    ] {
        assert!((4..40).contains(&millis(body)), "{body}: {}", millis(body));
    }
    assert!((80..120).contains(&millis("cargo = bytes(1_000_000); sleep(0); return len(cargo)")));
}

fn launch_at_a(world: &mut World, batch: &str, source: &str) {
    let launch = world.new_launch(Limits::default(), source, "[]");
    let key = LaunchKey { batch: batch.into(), ..the_launch() };
    let terms = Arc::new(Terms { launch: key, home: A, ..Terms::clone(&launch.terms) });
    world.submit(NewLaunch { terms, ..launch });
}

fn bobs_launch() -> LaunchKey {
    LaunchKey { batch: "@bob/batch".into(), ..the_launch() }
}

const ROW_WRITER: &str = "
def main():
    for step in range(3):
        for row in range(5000): stock.put(f'{step} {row}', 0)
        sleep(0)
";

/// The first step's record takes a second to commit.
fn write_rows_slowly(batch: &str) -> World {
    let mut world = World::new();
    world.parks_steps = true;
    launch_at_a(&mut world, batch, ROW_WRITER);
    world.pass(1.0);
    world.commit_time = Duration::from_secs(1);
    world.unpark(A);
    world.pass(1.0);
    world
}

#[test]
fn an_owner_rests_after_a_heavy_step_for_longer_than_its_commit_took() {
    assert_eq!(write_rows_slowly("batch").summary(A).rows, 15_000, "the operator rests");

    let mut world = write_rows_slowly("@bob/batch");
    launch_for_ann(&mut world, "stock.put('ann', sum(it for it in range(100_000)))");
    assert_eq!(world.summary(A).rows, 5001);
    world.pass(3.0);
    assert_eq!(world.summary(A).rows, 15_001);

    let mut world = write_rows_slowly("@bob/batch");
    assert!(matches!(world.ask(A, Command::Kill(Kill::Launch(bobs_launch()))), Reply::Unheard(_)));
    world.pass(1.5);
    assert_eq!(world.summary(A).agents, 0, "a kill waits for the rest");
}

#[test]
fn an_owners_heavy_steps_that_end_together_are_recorded_one_at_a_time() {
    let mut world = World::new();
    world.parks_steps = true;
    for batch in ["@bob/one", "@bob/two", "@bob/three"] {
        launch_at_a(&mut world, batch, &ROW_WRITER.replace("{row}", &format!("{{row}} {batch}")));
    }
    world.pass(1.0);
    world.commit_time = Duration::from_secs(1);
    world.unpark(A);
    assert!(world.summary(A).rows <= 5000, "they are applied back to back");

    world.parks_steps = true;
    world.pass(10.0);
    assert_eq!(world.parked.len(), 1, "they will end together again");
    world.unpark(A);
    world.pass(10.0);
    assert_eq!(world.summary(A).rows, 45_000);
}

/// This is an open bug, which is among the known issues.
#[test]
#[should_panic = "the other place does not wait"]
fn an_owners_heavy_steps_at_two_places_of_a_node_are_recorded_one_at_a_time() {
    let mut world = write_rows_slowly("@bob/one");
    world.shares_nodes = true;
    launch_at_a(&mut world, "@bob/two", &ROW_WRITER.replace("main():", "main():\n    travel('b')"));
    world.pass(0.5);
    assert_eq!(world.summary(B).rows, 0, "the other place does not wait");
}

/// This is an open bug, which is among the known issues.
#[test]
#[should_panic = "all its letters are offered at once"]
fn an_owners_letters_are_offered_a_few_at_a_time() {
    let source = "
def child():
    travel('b')
    sleep(2)
def main():
    for _ in range(600): spawn(child)
";
    let mut world = World::new();
    launch_at_a(&mut world, "@bob/batch", source);
    world.pass(1.0);
    let first = world.intercept(B, A);
    let count = world.wire.iter().chain([&first]).filter(|it| it.to == A).count();
    assert!(count <= 256, "all its letters are offered at once");
}

#[test]
fn an_owners_long_remote_scans_run_one_at_a_time_and_not_at_all_once_killed() {
    let source = "
from waypoint import resource
def scan(table):
    travel('b')
    return len(table.scan(''))
def main():
    for row in range(3): stock.put(str(row), 'x' * 2**20)
    sleep(2)
    for _ in range(6): spawn(scan, resource('stock'))
";
    let mut world = World::new();
    launch_at_a(&mut world, "@bob/batch", source);
    world.pass(1.0);
    world.parks_steps = true;
    world.pass(2.0);
    assert_eq!(world.parked.len(), 1);
    assert!(matches!(world.ask(A, Command::Kill(Kill::Launch(bobs_launch()))), Reply::Unheard(_)));
    world.pass(2.0);
    let earlier_bytes = world.stored_bytes();
    world.unpark(A);
    world.pass(10.0);
    assert_eq!(world.summary(A).launches_running, 0);
    assert!(world.stored_bytes() < earlier_bytes + (8 << 20), "the scans go on");
}

#[test]
fn an_owners_offer_does_not_queue_behind_all_of_anothers() {
    let mut world = World::new();
    launch_at_a(
        &mut world,
        "@bob/batch",
        "def main():\n    sleep(1)\n    for _ in range(200): spawn(go, 'b')\n",
    );
    launch_at_a(
        &mut world,
        "@ann/batch",
        "def main():\n    sleep(1.1)\n    travel('b')\n    stock.put('ann', 1)\n",
    );
    let offers: Vec<_> = (0..201).map(|_| world.intercept(A, B)).collect();
    offers.into_iter().for_each(|offer| world.enqueue(offer));
    world.think(B);
    world.take_turn(B);
    assert_eq!(world.summary(B).rows, 1);
}

#[test]
fn an_owners_crowd_is_offered_a_few_at_a_time_and_all_of_it_arrives() {
    let mut world = World::new();
    let source =
        "def main():\n    return sum(it.join() for it in [spawn(go, 'b') for _ in range(900)])\n";
    let launch = world.new_launch(Limits::default(), source, "[]");
    let key = LaunchKey { batch: "@bob/batch".into(), ..the_launch() };
    let terms = Arc::new(Terms { launch: key, home: A, ..Terms::clone(&launch.terms) });
    world.submit(NewLaunch { terms, ..launch });
    world.work(A);
    assert_eq!(world.summary(A).in_doubt, 900);
    assert_eq!(world.wire.iter().filter(|it| it.to == B).count(), 256);

    world.unreachable = Some(B);
    world.wire.retain(|it| it.to != B);
    world.fail_over(A);
    world.pass(5.0);
    assert_eq!(world.agents_under_way(A), 0, "agents that wait for a silent place are no load");
    world.unreachable = None;
    world.pass(5.0);
    let results =
        world.ask(A, Command::Results { batch: "@bob/batch".into(), from: 0, wait: false });
    let Reply::Results(results) = results else { panic!() };
    assert_eq!(result(&results.outcomes[0]), json!(900));
}

#[test]
fn a_crowd_that_waits_for_its_window_ends_whatever_becomes_of_its_destination() {
    let fates: [fn(&mut World); 4] = [
        |world| crate::talk::lose(world, B, A),
        |world| {
            world.severed = Some((A, B));
            world.unreachable = None;
            world.retire(B, HOME);
        },
        |world| {
            world.unreachable = None;
            world.set_capacity(B, 0);
        },
        |world| {
            world.unreachable = None;
            world.ask(A, Command::CancelBatch("@bob/batch".into()));
        },
    ];
    let source = "def main():\n    for _ in range(900): spawn(go, 'b')\n";
    for (number, fate) in fates.into_iter().enumerate() {
        let mut world = World::new();
        world.unreachable = Some(B);
        let launch = world.new_launch(Limits::default(), source, "[]");
        let key = LaunchKey { batch: "@bob/batch".into(), ..the_launch() };
        let terms = Arc::new(Terms { launch: key, home: A, ..Terms::clone(&launch.terms) });
        world.submit(NewLaunch { terms, ..launch });
        world.pass(3.0);
        assert_eq!(world.summary(A).in_doubt, 900);
        fate(&mut world);
        world.severed = None;
        world.pass(30.0);
        let summary = world.summary(A);
        assert_eq!([summary.agents, summary.unsettled], [0; 2], "fate {number}");
        let results =
            world.ask(A, Command::Results { batch: "@bob/batch".into(), from: 0, wait: false });
        assert!(matches!(results, Reply::Results(it) if it.outcomes.len() == 1), "fate {number}");
    }
}
