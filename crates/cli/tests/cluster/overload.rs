//! Too many agents, and agents that want too much.

use serde_json::Value;

use crate::harness::{Cluster, launches, wait_until};

#[test]
fn a_flooded_depot_refuses_and_everyone_gets_through() {
    const CAPACITY: usize = 8;
    let source = "
from waypoint import travel
from gates import stock, wait_at
def main(number):
    travel('depot-1')
    inside = stock.add('inside', 1)
    wait_at('exit')
    stock.add('inside', -1)
    return inside
";
    let cluster = Cluster::start(3, 2);
    cluster.set_capacity("depot-1", CAPACITY);
    cluster.launch(source, "flood", &launches(10 * CAPACITY, "depot-0"));
    cluster.wait_for_agents_at("depot-1", "exit", CAPACITY);
    let refusals = || cluster.status()["totals"]["refusals"].as_u64().unwrap() as usize;
    wait_until("the rest are refused", || refusals() >= 9 * CAPACITY);
    assert_eq!(cluster.status()["places"][1]["agents"], CAPACITY);

    cluster.open_gate("depot-1", "exit");
    let fullest = cluster.results("flood").iter().map(|inside| inside.as_u64()).max();
    assert_eq!(fullest, Some(Some(CAPACITY as u64)));
    assert_eq!(cluster.stock("depot-1", "at exit"), 10 * CAPACITY);
}

fn elections(cluster: &Cluster) -> u64 {
    cluster.status()["totals"]["elections"].as_u64().unwrap()
}

#[test]
fn endless_and_greedy_agents_get_reports_and_cause_no_election() {
    let source = "
from waypoint import sleep
from gates import stock
def main(number):
    hoard = ['before the step']
    sleep(0)
    stock.put('dropped with its step', True)
    while True:
        if number == 1:
            hoard.append([number] * 1000)
        if number == 2:
            hoard = hoard + hoard
";
    let cluster = Cluster::start(3, 1);
    // The place and the map may each change leaders at first, until its first replica leads.
    wait_until("n0 leads both", || {
        let status = cluster.status();
        status["places"][0]["leader"] == "n0" && status["map_leader"] == "n0"
    });
    let before = elections(&cluster);
    cluster.launch(source, "hogs", &launches(3, "depot-0"));
    let outcomes = cluster.outcomes("hogs");
    assert_eq!(outcomes.len(), 3);
    for outcome in outcomes {
        assert_eq!(outcome["error"]["type"], "BudgetExceeded", "{outcome}");
        assert!(outcome["state"].to_string().contains("before the step"), "{outcome}");
    }
    assert_eq!(cluster.stock("depot-0", "dropped with its step"), Value::Null);
    assert_eq!(elections(&cluster), before);
}
