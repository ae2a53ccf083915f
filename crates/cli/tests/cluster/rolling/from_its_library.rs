//! A program carries the library of the command that built it. So ours meets the nodes of release 0.3.

use serde_json::Value;
use waypoint_local::{Shape, Throwaway};

use crate::harness::{Cluster, launches};

/// Sums rows in one step that has a hundredth of the usual fuel.
fn sum_on_its_node(count: usize) -> Value {
    let shape = Shape { nodes: 1, places: 1, capacity: None };
    let mut cluster = Cluster::of(Throwaway::init(&super::release_0_3(), shape).unwrap());
    cluster.start_nodes([0]);
    super::found(&cluster, &super::release_0_3());
    let rows = String::from_iter((0..count).map(|key| format!("depot-0,{key:07},1\n")));
    let file = format!("place,key,_value\n{rows}");
    cluster.run(&["table", "load", "inventory", "--csv"], &file).succeeds();
    let source = "from waypoint import rebind
def main(n): return sum(qty for _, qty in rebind('inventory').items())
";
    cluster.write("job.py", source);
    let launch = ["launch", "job.py", "--batch", "b", "--fuel", "1500000"];
    cluster.run(&launch, &launches(1, "depot-0")).succeeds();
    cluster.outcomes("b").remove(0)
}

#[test]
#[ignore = "it needs a build of release 0.3: run `.ci/run upgrade-from-release`"]
fn its_nodes_have_fuel_for_as_many_rows_as_ours() {
    let outcome = sum_on_its_node(10_000);
    assert_eq!(outcome["result"], 10_000, "{outcome}");
}
