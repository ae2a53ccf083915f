//! The gate checks all that a step has learned besides rows: tables' existence, bindings and the time.

use serde_json::json;
use waypoint_place::outside::{Binding, Kind};
use waypoint_place::{CatalogueCommand, Command, Limits, Rejection, Reply};

use crate::sharing::{finish_oldest_step, launch_for_ann};
use crate::world::{A, World, failures, result};

const WORK: &str = "def work():\n    for _ in range(60_000): pass\n";

/// Runs the program for half a second, and leaves each step that calls `work` on its worker.
pub fn parked(mut world: World, source: &str) -> World {
    world.parks_steps = true;
    world.launch(Limits::default(), &format!("{WORK}{source}"));
    world.pass(0.5);
    assert!(!world.parked.is_empty());
    world
}

fn drop_stock(world: &mut World) {
    let list = Command::Catalogue(CatalogueCommand::List);
    let Reply::Catalogue(catalogue) = world.ask(A, list) else { panic!() };
    let (name, edition) = ("stock".into(), catalogue.edition);
    world.ask(A, Command::Catalogue(CatalogueCommand::Drop { name, deletes_rows: false, edition }));
}

fn service() -> Option<Binding> {
    Some(Binding::new(Kind::Http, "http://service.test".into()))
}

#[test]
fn a_step_on_a_worker_does_not_write_to_a_table_that_has_been_dropped() {
    for operation in ["put('k', 1)", "delete('k')", "add('k', 1)"] {
        let mut world = parked(World::new(), &format!("def main(): stock.{operation}; work()"));
        drop_stock(&mut world);
        world.unpark(A);
        assert_eq!(failures(&world.finish()), ["NoSuchResource"], "{operation}");
    }
}

#[test]
fn a_step_in_a_convoy_does_not_write_to_a_table_that_has_been_dropped() {
    let mut world = World::new();
    world.launch(
        Limits::default(),
        "def main(): travel('b'); sleep(1); travel('a'); stock.put('k', 1)",
    );
    world.pass(0.95);
    world.parks_steps = true;
    world.form_convoys_at(A);
    world.pass(0.1);
    let stint = world.parked.pop().unwrap().run();
    drop_stock(&mut world);
    world.hand_in(A, stint);
    world.unpark(A);
    assert_eq!(failures(&world.finish()), ["NoSuchResource"]);
}

#[test]
fn a_step_that_has_found_a_name_bound_or_not_runs_again_if_that_changes() {
    let source = "
from waypoint import NoSuchResource, resource
def main():
    try:
        stock.put('bound', bool(resource('r')))
    except NoSuchResource:
        stock.put('bound', False)
    work()
";
    for (before, after) in [(None, service()), (service(), None)] {
        let mut world = World::new();
        world.bind(before);
        let mut world = parked(world, source);
        world.bind(after.clone());
        world.unpark(A);
        world.finish();
        assert_eq!(world.row(A, "bound"), Some(json!(after.is_some())));
    }
}

#[test]
fn a_table_cannot_take_a_bound_name() {
    let mut world = World::new();
    world.bind(service());
    let reply = world.ask(A, Command::CreateTable("r".into()));
    assert!(matches!(reply, Reply::Rejected(Rejection::Invalid(_))), "{reply:?}");
}

#[test]
fn an_event_never_appears_before_one_that_could_already_be_seen() {
    let source = "
def slow(): stock.put(f'{now():020.6f}', 'slow'); work()
def main():
    child = spawn(slow)
    sleep(0.2)
    stock.put(f'{now():020.6f}', 'quick')
    child.join()
    return [name for _, name in stock.scan()]
";
    let mut world = parked(World::new(), source);
    world.unpark(A);
    assert_eq!(result(&world.finish()), json!(["quick", "slow"]));
}

#[test]
fn no_bid_is_accepted_after_the_bids_were_counted() {
    for pause in ["pass", "sleep(0)"] {
        let source = format!(
            "
def bid(deadline):
    if now() < deadline: stock.put('bid', 1)
    work()
def main():
    deadline = now() + 0.2
    child = spawn(bid, deadline)
    while now() < deadline: sleep(0.1)
    {pause}
    counted = stock.scan()
    child.join()
    return counted == stock.scan()
"
        );
        let mut world = parked(World::new(), &source);
        world.unpark(A);
        assert_eq!(result(&world.finish()), json!(true), "{pause}");
    }
}

#[test]
fn a_long_reader_sees_the_writes_of_steps_with_an_earlier_time() {
    let source = "
def bid(): stock.put('bid', now()); work()
def main():
    spawn(bid)
    sleep(0.2)
    now(), work()
    return len(stock.scan())
";
    let mut world = parked(World::new(), source);
    world.unpark(A);
    assert_eq!(result(&world.finish()), json!(1));
}

#[test]
fn steps_that_read_the_time_after_unequal_work_take_effect_in_its_order() {
    let source = "
def visit(rounds):
    sleep(1)
    travel('a')
    for _ in range(rounds): pass
    stock.put('times', stock.get('times', []) + [now()])
def main():
    travel('b')
    for child in [spawn(visit, rounds) for rounds in ROUNDS]: child.join()
    travel('a')
    times = stock.get('times')
    return times == sorted(set(times))
";
    for rounds in ["[5000, 0, 2000, 0]", "[200_000, 60_000] * 4"] {
        for has_convoys in [false, true] {
            let mut world = World::new();
            world.launch(Limits::default(), &source.replace("ROUNDS", rounds));
            has_convoys.then(|| world.form_convoys_at(A));
            assert_eq!(result(&world.finish()), json!(true), "{rounds} {has_convoys}");
        }
    }
}

#[test]
fn a_step_that_was_overtaken_commits_on_its_next_attempt() {
    let source = "
def slow(): stock.put('slow', now()); work()
def main():
    spawn(slow)
    while stock.get('slow') is None:
        stock.put('quick', now())
        sleep(0.01)
";
    let mut world = parked(World::new(), source);
    finish_oldest_step(&mut world);
    assert_eq!(world.row(A, "slow"), None);
    finish_oldest_step(&mut world);
    // Its first attempt took half a second, so its ticket is three quarters of a second ahead.
    world.pass(0.56);
    assert!(world.parked.is_empty() && world.row(A, "slow").is_some());
}

#[test]
fn a_step_is_not_overtaken_by_one_that_only_reads_the_time_or_only_writes() {
    let mut world = parked(World::new(), "def main(): stock.put('slow', now()); work()");
    launch_for_ann(&mut world, "now(); sleep(1000)");
    launch_for_ann(&mut world, "stock.put('ann', 1)");
    finish_oldest_step(&mut world);
    assert!(world.row(A, "slow").is_some());
}

#[test]
fn a_step_replaces_a_row_of_any_size_that_it_has_read() {
    let source = "
def main():
    for size in [*range(240, 270), 600, 5000, 100_000, 0]:
        stock.get('k')
        stock.put('k', 'x' * size)
        sleep(1)
    return stock.get('k')";
    assert_eq!(result(&World::run(Limits::default(), source)), "");
}
