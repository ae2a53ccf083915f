//! Plays a faultless night by hand, spoils one thing in it, and expects the checker to say what.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use super::chain::Break;
use super::*;
use crate::workload::{SKUS_PER_DEPOT, Shape, StateSize, Variant, launch_id, sku_key};

const DEPOTS: usize = 3;
const AGENTS: u64 = 70;

struct Night {
    workload: Arc<Workload>,
    results: Vec<(String, Value)>,
    tables: Vec<BTreeMap<String, Row>>,
}

impl Night {
    fn before_any_agent() -> Night {
        let depots = (0..DEPOTS).map(|depot| format!("depot-{depot}")).collect();
        let workload = Workload::new(1, AGENTS, depots, StateSize::Bytes(500), Shape::Records);
        let workload = Arc::new(workload.unwrap());
        let row = |depot, sku| Row { qty: workload.opening_quantity(depot, sku), rev: 0 };
        let table =
            |depot| (0..SKUS_PER_DEPOT).map(|sku| (sku_key(sku), row(depot, sku))).collect();
        Night { results: Vec::new(), tables: (0..DEPOTS).map(table).collect(), workload }
    }

    fn faultless() -> Night {
        let mut night = Night::before_any_agent();
        (0..AGENTS).for_each(|agent| night.play(agent));
        night
    }

    /// A night in which `fault` befalls the busiest row, halfway through.
    fn with_fault(fault: impl FnOnce(&mut Row)) -> Night {
        let mut night = Night::before_any_agent();
        (0..AGENTS / 2).for_each(|agent| night.play(agent));
        fault(night.busiest_row());
        (AGENTS / 2..AGENTS).for_each(|agent| night.play(agent));
        night
    }

    fn busiest_row(&mut self) -> &mut Row {
        self.tables[0].get_mut(&sku_key(0)).unwrap()
    }

    fn play(&mut self, agent: u64) {
        let plan = self.workload.plan(agent);
        let mut findings = Vec::new();
        for stop in &plan.route {
            let key = sku_key(stop.sku);
            let row = self.tables[stop.depot].get_mut(&key).unwrap();
            findings.push(json!([self.workload.depots()[stop.depot], key, row.qty, row.rev]));
            *row = Row { qty: row.qty + stop.correction, rev: row.rev + 1 };
        }
        let result = json!({
            "version": self.workload.version_of(agent),
            "findings": findings,
            "digest": self.workload.digest(&plan),
            "started": 1.5,
            "hop_times_us": vec![100; plan.route.len()],
        });
        self.results.push((launch_id(agent), result));
    }

    fn last_result(&mut self) -> &mut Value {
        &mut self.results.last_mut().unwrap().1
    }

    fn violations(&self) -> Vec<Violation> {
        let checker = Checker::new(self.workload.clone());
        for (id, result) in self.results.iter().rev() {
            checker.check_result(id, &result.to_string());
        }
        checker.check_all_ended(AGENTS);
        for (depot, table) in self.tables.iter().enumerate() {
            let values: Vec<String> = table.values().map(|row| json!(row).to_string()).collect();
            let keys = table.keys().map(String::as_str);
            checker.check_table(depot, keys.zip(values.iter().map(String::as_str)));
        }
        checker.take_verdict().violations.examples
    }
}

#[test]
fn a_faultless_night_passes_beside_rows_that_are_not_its_own() {
    let mut night = Night::faultless();
    night.tables[0].insert("night-00".to_owned(), Row { qty: 0, rev: 0 });
    assert_eq!(night.violations(), []);
}

#[test]
fn a_lost_result() {
    let mut night = Night::faultless();
    night.results.remove(65);
    assert_eq!(night.violations()[0], Violation::NoResult { id: launch_id(65) });
}

#[test]
fn a_second_result() {
    let mut night = Night::faultless();
    night.results.push(night.results[3].clone());
    assert_eq!(night.violations(), [Violation::TwoResults { id: launch_id(3) }]);
}

#[test]
fn a_result_from_nowhere() {
    let mut night = Night::faultless();
    night.results.push((launch_id(AGENTS), json!(null)));
    assert_eq!(night.violations(), [Violation::NeverLaunched { id: launch_id(AGENTS) }]);
}

#[test]
fn a_result_of_another_form() {
    let mut night = Night::faultless();
    *night.last_result() = json!("done");
    assert!(matches!(night.violations()[0], Violation::Unreadable { .. }));
}

#[test]
fn findings_that_leave_the_route() {
    let faults: [fn(&mut Vec<Value>); 4] = [
        |findings| findings[4][0] = json!("depot-9"),
        |findings| findings[4][1] = json!("night-1000"),
        |findings| findings.truncate(4),
        |findings| findings.push(findings[0].clone()),
    ];
    for fault in faults {
        let mut night = Night::faultless();
        fault(night.last_result()["findings"].as_array_mut().unwrap());
        assert!(matches!(night.violations()[0], Violation::OffRoute { .. }));
    }
}

#[test]
fn the_cargo_of_another_agent() {
    let mut night = Night::faultless();
    night.results[1].1["digest"] = night.results[2].1["digest"].clone();
    assert_eq!(night.violations(), [Violation::WrongCargo { id: launch_id(1) }]);
}

#[test]
fn an_answer_from_a_partner_that_came_twice() {
    let mut night = Night::faultless();
    for (_, result) in &mut night.results {
        let found = result["findings"].as_array().unwrap().iter().map(|finding| &finding[2]);
        let add = |total: &mut i64, qty: &Value| {
            *total += qty.as_i64().unwrap();
            Some(*total)
        };
        result["totals"] = found.scan(0, add).collect();
    }
    let talking = Variant { talk: true, ..Variant::default() };
    night.workload = Arc::new(Arc::into_inner(night.workload).unwrap().vary(talking));
    assert_eq!(night.violations(), []);
    night.results[1].1["totals"][4] = night.results[1].1["totals"][3].clone();
    assert_eq!(night.violations(), [Violation::WrongAnswers { id: launch_id(1) }]);
}

#[test]
fn agents_that_ran_the_other_version() {
    let mut night = Night::before_any_agent();
    let releasing = Variant { release: Some(10), ..Variant::default() };
    night.workload = Arc::new(Arc::into_inner(night.workload).unwrap().vary(releasing));
    (0..AGENTS).for_each(|agent| night.play(agent));
    let released = night.workload.released_version();
    let has_release = |agent: &usize| night.results[*agent].1["version"] == released;
    assert!((0..night.results.len()).filter(has_release).eq(30..40));
    assert_eq!(night.violations(), []);

    night.results[29].1["version"] = json!(released);
    night.results[30].1["version"] = json!(1);
    let wrong =
        |agent, launched, ran| Violation::WrongVersion { id: launch_id(agent), launched, ran };
    assert_eq!(night.violations(), [wrong(30, released, 1), wrong(29, 1, released)]);
}

#[test]
fn a_write_that_was_lost() {
    let violations = Night::with_fault(|row| row.rev -= 1).violations();
    assert!(violations.iter().any(|violation| {
        matches!(violation, Violation::BrokenChain { cause: Break::Repeated(_), .. })
    }));
}

#[test]
fn a_visit_that_ran_twice() {
    let violations = Night::with_fault(|row| row.rev += 1).violations();
    assert!(matches!(violations[..], [Violation::BrokenChain { cause: Break::Skipped(_), .. }]));
}

#[test]
fn a_quantity_that_does_not_follow() {
    let violations = Night::with_fault(|row| row.qty += 1).violations();
    assert!(matches!(
        violations[..],
        [Violation::BrokenChain { cause: Break::WrongQuantity { .. }, .. }]
    ));
}

#[test]
fn a_table_that_ends_elsewhere() {
    let faults: [fn(&mut Night); 3] = [
        |night| night.busiest_row().qty += 1,
        |night| night.busiest_row().rev += 1,
        |night| night.tables[1].retain(|key, _| *key != sku_key(999)),
    ];
    for fault in faults {
        let mut night = Night::faultless();
        fault(&mut night);
        assert!(matches!(night.violations()[..], [Violation::WrongRow { .. }]));
    }
}

#[test]
fn an_outcome_under_an_id_that_was_altered() {
    for (id, allows_salt, violations) in [("a1-7", false, 1), ("a1-7", true, 0), ("a1-x", true, 1)]
    {
        let checker = Checker::new(Night::before_any_agent().workload);
        let checker = checker.allowing_salted_ids(allows_salt);
        checker.check_failure(id, "KeyError");
        assert_eq!(checker.take_verdict().violations.count, violations, "{id}");
    }
}

#[test]
fn agents_and_hops_left_behind() {
    let checker = Checker::new(Night::before_any_agent().workload);
    checker.check_place_is_empty("depot-0", 0, 0);
    checker.check_place_is_empty("depot-1", 1, 0);
    checker.check_place_is_empty("depot-2", 0, 1);
    assert_eq!(checker.take_verdict().violations.count, 2);
}

#[test]
fn failures_are_all_counted_but_not_all_kept() {
    let checker = Checker::new(Night::before_any_agent().workload);
    (0..AGENTS).for_each(|agent| checker.check_failure(&launch_id(agent), "KeyError"));
    checker.check_all_ended(AGENTS);
    let Verdict { violations, failures } = checker.take_verdict();
    assert_eq!((violations.count, failures.count), (0, AGENTS));
    assert_eq!(failures.examples.len(), EXAMPLES_KEPT);
}
