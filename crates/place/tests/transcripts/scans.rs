//! Scans that are too long to run inline.

use serde_json::{Value, json};
use waypoint_machine::{Answer, TableOperation};
use waypoint_place::{Command, Limits, Once, PlaceId, Reply};

use crate::world::{A, B, World, result};

const ROWS: usize = 2000;

fn apply(world: &mut World, at: PlaceId, operations: Vec<TableOperation>) {
    let Reply::Session(session) = world.ask(at, Command::OpenSession) else { panic!() };
    let once = Some(Once { session, number: 1 });
    let reply = world.ask(at, Command::Table { name: "stock".into(), operations, once });
    assert!(matches!(reply, Reply::Answers(_)));
}

fn stocked(at: PlaceId) -> World {
    let mut world = World::new();
    let put = |key| TableOperation::Put { key: format!("{key:0100}"), value: "1".to_owned() };
    apply(&mut world, at, (0..ROWS).map(put).collect());
    world.parks_steps = true;
    world
}

#[test]
fn a_dump_is_one_view_while_the_place_goes_on() {
    let mut world = stocked(A);
    let operations = vec![TableOperation::Scan { prefix: String::new(), after: None, limit: None }];
    let dump = world.tell(A, Command::Table { name: "stock".into(), operations, once: None });
    apply(&mut world, A, vec![TableOperation::Put { key: "late".into(), value: "1".into() }]);
    assert_eq!(world.reply(dump), None);

    world.unpark(A);
    let Some(Reply::Answers(answers)) = world.reply(dump) else { panic!() };
    let [Answer::Json(rows)] = &answers[..] else { panic!() };
    assert_eq!(serde_json::from_str::<Vec<Value>>(rows).unwrap().len(), ROWS);
}

#[test]
fn an_agents_long_scan_ends_its_inline() {
    let mut world = stocked(A);
    world.launch(Limits::default(), "def main():\n    return len(stock.scan())\n");
    world.pass(1.0);
    assert_eq!(world.parked.len(), 1);
    world.unpark(A);
    assert_eq!(result(&world.finish()), json!(ROWS));
}

#[test]
fn a_long_remote_scan_runs_once_for_each_leader_however_often_it_is_offered() {
    let source = "
from waypoint import resource
def main():
    travel('b')
    theirs = resource('stock')
    travel('a')
    return len(theirs.scan())
";
    let mut world = stocked(B);
    world.launch(Limits::default(), source);
    world.pass(10.0);
    assert_eq!(world.parked.len(), 1);
    world.fail_over(B);
    world.pass(10.0);
    assert_eq!(world.parked.len(), 2);
    world.unpark(B);
    assert_eq!(result(&world.finish()), json!(ROWS));
}

#[test]
fn one_large_scan_through_a_handle_has_its_rows_at_the_tables_own_place() {
    let source = "
from waypoint import resource
def main():
    for row in range(3): stock.put(str(row), 'x' * 1_000_000)
    rows = resource('stock').scan('')
    return [[key, value == 'x' * 1_000_000] for key, value in rows]
";
    let rows = json!([["0", true], ["1", true], ["2", true]]);
    assert_eq!(result(&World::run(Limits::default(), source)), rows);
}
