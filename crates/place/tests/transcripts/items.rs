//! No program can tell where the pages of `items()` end, and `add` keeps a row's digits.

use serde_json::{Value, json};
use waypoint_machine::{Answer, Clause, TableOperation};
use waypoint_place::{Command, Limits, Once, Reply};

use crate::world::{A, World, result};

fn run(source: &str) -> Value {
    result(&World::run(Limits::default(), source))
}

#[test]
fn a_loop_stays_with_the_table_on_which_it_was_called() {
    let source = "
def keys(rows): return [key for key, _ in rows]
def main():
    for key in 'abcdef': stock.put(key, 0)
    unbegun, lent, seen = stock.items(), stock.items(), []
    for key, _ in stock.items():
        travel('b' if key < 'd' else 'a')
        if here() == 'b': stock.put(key + key, 0)
        seen.append(key)
    travel('b')
    return [''.join(it) for it in (seen, keys(unbegun), spawn(keys, lent).join())]
";
    assert_eq!(run(source), json!(vec!["abcdef"; 3]));
}

#[test]
fn a_loop_gives_what_scanning_each_row_by_itself_would() {
    let source = "
from waypoint import resource
def one_by_one(table):
    after = None
    while rows := table.scan('', after, 1):
        after = rows[0][0]
        yield rows[0]
def walk(table, rows, seed):
    for key, _ in stock.scan(): stock.delete(key)
    for number in range(0, 200, 2): stock.put(f'{number:03}', 1)
    seen = []
    for key, value in rows:
        seen.append((key, value))
        seed = seed * 48271 % 2147483647
        other, action = f'{int(key[:3]) + seed % 7 - 1:03}', seed // 7 % 30
        if action == 0: table.add(other, value)
        if action == 1: table.delete(other)
        if action == 2: rebind('stock').put(other, 5)
        if action == 3: spawn(stock.put, other, 6).join()
        if action == 4: agent(stock.put, other, 7)
        if action == 5: stock.put(other + 'x' * 2000, 8)
        if action == 6: [stock.put(it, 9) for it in [other] + ['000'] * 100]
    return seen
def main():
    tables = stock, resource('stock')
    return [walk(it, it.items(), seed) == walk(it, one_by_one(it), seed) for it in tables for seed in (1, 2, 3)]
";
    assert_eq!(run(source), json!(vec![true; 6]));
}

#[test]
fn remote_loops_side_by_side_still_read_whole_pages() {
    for place in ["a", "b"] {
        let source = format!(
            "
from waypoint import resource
def main():
    for number in range(1000): stock.put(str(number), 1)
    far, total = resource('stock'), 0
    travel('{place}')
    for one, other in zip(far.items(), far.items()):
        total += one == other
        if here() == 'b': stock.put(*one)
    return total
"
        );
        let mut world = World::new();
        world.launch(Limits::default(), &source);
        assert_eq!(result(&world.finish()), json!(1000));
        assert!(world.records.len() < 300, "{} records at {place}", world.records.len());
    }
}

#[test]
fn remote_loops_side_by_side_see_writes_ahead_of_them() {
    let source = "
from waypoint import resource
def walk(far, add):
    for number in range(100): far.put(f'{number:03}', 0)
    seen = []
    for (key, one), (_, other) in zip(far.items(), far.items(after='002')):
        seen.append((one, other))
        if int(key) % 10 == 0: add(f'{int(key) + 5:03}', 1)
    return seen == [(it % 10 == 5, it % 10 == 2) for it in range(97)]
def main():
    far = resource('stock')
    near = walk(far, stock.add)
    travel('b')
    return [near, walk(far, far.add), walk(far, lambda *it: spawn(far.add, *it).join())]
";
    assert_eq!(run(source), json!(vec![true; 3]));
}

#[test]
fn a_loop_of_a_top_level_reads_the_table_where_it_begins() {
    let source = "
rows = stock.items()
def main():
    stock.put('k', 1)
    return list(rows)
";
    assert_eq!(run(source), json!([["k", 1]]));
}

#[test]
fn large_rows_after_small_ones_fit_in_a_small_budget() {
    let source = "
def main():
    for number in range(510):
        stock.put(f'{number:03}', 'x' * (number // 255 * 30_000))
        if number % 20 == 0: sleep(0)
    near, far = sum(1 for _ in stock.items()), stock.items()
    travel('b')
    return [near, sum(1 for _ in far)]
";
    let limits = Limits { memory_bytes: 2 << 20, ..Limits::default() };
    assert_eq!(result(&World::run(limits, source)), json!([510, 510]));
}

#[test]
fn a_hundredth_of_the_usual_fuel_reads_ten_thousand_rows() {
    let source = "
def main():
    for number in range(10_000):
        stock.put(f'{number:05}', {'qty': 1})
        if number % 500 == 499: sleep(0)
    return sum(row['qty'] for _, row in stock.items())
";
    let limits = Limits { fuel: Limits::default().fuel / 100, ..Limits::default() };
    assert_eq!(result(&World::run(limits, source)), json!(10_000));
}

#[test]
fn add_rounds_only_an_agents_sum_with_a_row_that_is_written_as_a_float() {
    for (row, amount, of_agent, of_client) in [
        ("1234567890123.4567", "1", "1234567890124.4567", "1234567890124.4567"),
        ("0.10", "0.2", "0.30", "0.30"),
        ("9007199254740993", "0.5", "9007199254740993.5", "9007199254740993.5"),
        ("0.1", "0.2", "0.30000000000000004", "0.3"),
    ] {
        let mut world = World::new();
        let Reply::Session(session) = world.ask(A, Command::OpenSession) else { panic!() };
        let put = TableOperation::Put { key: "k".into(), value: row.into() };
        let clause = Clause::Add { amount: amount.into(), field: None, min: None, max: None };
        let operations = vec![
            put.clone(),
            TableOperation::Add { key: "k".into(), amount: amount.into() },
            put,
            TableOperation::Clause { key: "k".into(), clause: clause.into() },
        ];
        let once = Some(Once { session, number: 1 });
        let sums = [of_agent, of_client].map(|it| [Answer::Done, Answer::Json(it.into())]);
        assert_eq!(
            world.ask(A, Command::Table { name: "stock".into(), operations, once }),
            Reply::Answers(sums.concat())
        );
    }
}
