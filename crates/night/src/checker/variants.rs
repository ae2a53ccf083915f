//! The checks of what only some nights have: stock, clerks, and agents beside the night's own.

use std::ops::RangeInclusive;

use super::stock::Found;
use super::{Checker, Row, Violation};
use crate::workload::Stop;
use crate::workload::stock::row_key;

impl Checker {
    /// Takes the keys of a section of stock with their JSON, in order, after the last result. Rows that an
    /// earlier night has left among them are passed over.
    pub fn check_section<'a>(
        &self,
        depot: usize,
        section: u32,
        rows: impl Iterator<Item = (&'a str, &'a str)>,
    ) {
        let stock = self.workload.stock().expect("only stock has sections");
        let name = &self.workload.depots()[depot];
        let mut rows = rows.peekable();
        for aisle in stock.aisles_in(depot, section) {
            let read = |row| {
                let key = row_key(aisle, row);
                while rows.next_if(|it| *it.0 < *key).is_some() {}
                let json = rows.next_if(|it| it.0 == key).map(|it| it.1);
                json.and_then(|json| Found::read(stock, depot, aisle, row, json))
                    .ok_or_else(|| spoilt(name, key, json))
            };
            let found: Result<Vec<_>, _> = (0..stock.rows_in(depot, aisle)).map(read).collect();
            let check = |found: Vec<_>| self.books[depot].lock().check(stock, name, aisle, &found);
            found.and_then(check).unwrap_or_else(|violation| self.note(violation));
        }
    }

    /// A row that a clerk has read.
    pub fn check_read(&self, stop: &Stop, json: Option<&str>) {
        let is_whole = |json| match self.workload.stock() {
            Some(stock) => Found::read(stock, stop.depot, stop.sku, stop.row, json).is_some(),
            None => serde_json::from_str::<Row>(json).is_ok(),
        };
        if !json.is_some_and(is_whole) {
            let depot = &self.workload.depots()[stop.depot];
            self.note(spoilt(depot, self.workload.row_key(stop), json));
        }
    }

    /// It must count each write that was acknowledged before the read, and none that was not yet sent.
    pub fn check_tally(&self, depot: usize, json: Option<&str>, possible: RangeInclusive<u64>) {
        if !json.and_then(|json| json.parse().ok()).is_some_and(|it| possible.contains(&it)) {
            let depot = self.workload.depots()[depot].clone();
            let found = json.unwrap_or("nothing").to_owned();
            self.note(Violation::WrongTally { depot, found, possible });
        }
    }

    /// An errand or a sleeper. Nothing is `expected` of one that was never launched or has already ended.
    pub fn check_bystander(&self, id: &str, expected: Option<&str>, found: Option<&str>) {
        let id = || id.to_owned();
        self.note(match (expected, found) {
            _ if expected == found => return,
            (None, _) => Violation::NeverLaunched { id: id() },
            (_, None) => Violation::NoResult { id: id() },
            (Some(expected), Some(found)) => {
                Violation::WrongResult { id: id(), expected: expected.into(), found: found.into() }
            }
        });
    }
}

fn spoilt(depot: &str, key: String, json: Option<&str>) -> Violation {
    let found = json.unwrap_or("missing").to_owned();
    Violation::SpoiltRow { depot: depot.to_owned(), key, found }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::sync::Arc;

    use serde_json::json;

    use super::*;
    use crate::workload::stock::audit;
    use crate::workload::{Shape, StateSize, Variant, Visit, Workload, launch_id};

    const AGENTS: u64 = 6;

    /// By depot, aisle and row.
    type Tables = BTreeMap<(usize, u32, u32), Row>;

    fn checker(visit: Visit) -> Checker {
        let depots = ["a", "b", "c"].map(String::from).into();
        let variant = Variant { visit, total_rows: Some(2000), ..Variant::default() };
        let workload = Workload::new(1, AGENTS, depots, StateSize::Bytes(9), Shape::Blob).unwrap();
        Checker::new(Arc::new(workload.vary(variant)))
    }

    /// Plays a night by hand. `fault` is given the tables and the row last corrected, halfway through.
    fn violations(visit: Visit, fault: fn(&mut Tables, (usize, u32, u32))) -> Vec<Violation> {
        let checker = checker(visit);
        let (workload, stock) = (&checker.workload, checker.workload.stock().unwrap());
        let mut tables = Tables::new();
        for (depot, aisle) in (0..3).flat_map(|it| stock.aisles_in(it, 0).map(move |a| (it, a))) {
            tables.extend((0..stock.rows_in(depot, aisle)).map(|row| {
                ((depot, aisle, row), Row { qty: stock.item(depot, aisle, row).qty, rev: 0 })
            }));
        }
        for agent in 0..AGENTS {
            let plan = workload.plan(agent);
            let (mut findings, mut old_lots, mut turns, mut last) = (vec![], 0, 0, (0, 0, 0));
            for stop in &plan.route {
                let at = |row| (stop.depot, stop.sku, row);
                let mut seen = tables.get(&at(stop.row)).copied().unwrap_or(Row { qty: 0, rev: 0 });
                if visit != Visit::Plain {
                    seen = Row { qty: 0, rev: tables[&at(0)].rev };
                    for (key, row) in tables.range(at(0)..at(u32::MAX)) {
                        let item = stock.item(key.0, key.1, key.2);
                        seen.qty += row.qty * item.cents;
                        old_lots += u32::from(item.is_old() && visit == Visit::Money);
                    }
                }
                let depot = &workload.depots()[stop.depot];
                findings.push(json!([depot, workload.finding_key(stop), seen.qty, seen.rev]));
                turns += u64::from(stop.turns);
                for row in stock.corrected(stop) {
                    last = at(row);
                    let correct =
                        |it: &mut Row| (it.qty, it.rev) = (it.qty + stop.correction, it.rev + 1);
                    tables.entry(last).and_modify(correct);
                }
            }
            let result = json!({
                "version": 1, "findings": findings, "old_lots": old_lots, "audit": audit(turns),
                "digest": workload.digest(&plan), "started": 1, "hop_times_us": vec![1; findings.len()],
            });
            checker.check_result(&launch_id(agent), &result.to_string());
            if agent == AGENTS / 2 {
                fault(&mut tables, last);
            }
        }
        for depot in 0..3 {
            let rows = tables.iter().filter(|it| it.0.0 == depot).map(|(&(_, aisle, row), it)| {
                (row_key(aisle, row), stock.text(&stock.item(depot, aisle, row), it.qty, it.rev))
            });
            let rows: Vec<_> = rows.collect();
            checker.check_section(depot, 0, rows.iter().map(|it| (&*it.0, &*it.1)));
        }
        checker.take_verdict().violations.examples
    }

    #[test]
    fn any_fault_in_one_row_of_stock_is_found() {
        for visit in [Visit::Plain, Visit::Integer, Visit::Money] {
            assert_eq!(violations(visit, |_, _| {}), []);
            assert_ne!(violations(visit, |all, at| all.get_mut(&at).unwrap().qty += 1), []);
            assert_ne!(violations(visit, |all, at| all.get_mut(&at).unwrap().rev -= 1), []);
            assert_ne!(violations(visit, |all, at| _ = all.remove(&at)), []);
            assert_ne!(
                violations(visit, |all, _| all.last_entry().unwrap().get_mut().rev += 1),
                []
            );
        }
    }

    #[test]
    fn a_stale_tally_a_missing_row_and_a_wrong_bystander_are_found() {
        let checker = checker(Visit::Money);
        checker.check_tally(0, Some("3"), 3..=4);
        checker.check_bystander("s", Some("1"), Some("1"));
        assert_eq!(checker.take_verdict().violations.count, 0);
        checker.check_tally(0, Some("2"), 3..=4);
        checker.check_tally(0, Some("5"), 3..=4);
        checker.check_read(&checker.workload.plan(0).route[0], None);
        checker.check_bystander("s", Some("1"), Some("2"));
        checker.check_bystander("s", Some("1"), None);
        checker.check_bystander("s", None, Some("1"));
        assert_eq!(checker.take_verdict().violations.count, 6);
    }
}
