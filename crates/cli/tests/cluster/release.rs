//! Code travels by hash, once for each node, and an agent keeps the version that it began with.

use crate::harness::{Cluster, launches};

const NODES: usize = 5;
const AGENTS: usize = 200;

const PROGRAM: &str = "
from waypoint import places, travel
import gates, rules
def main(number):
    if rules.version() == 'old':
        gates.wait_at('released')
    for place in places():
        travel(place)
    return rules.version()
";

fn fetches(cluster: &Cluster) -> usize {
    cluster.status()["totals"]["code_fetches"].as_u64().unwrap() as usize
}

/// Launches many agents, which must return `version`, and counts the fetches that they cause.
fn release(cluster: &Cluster, source: &str, version: &str) -> usize {
    let before = fetches(cluster);
    cluster.launch(source, version, &launches(AGENTS, "depot-1"));
    assert_eq!(cluster.results(version), [version; AGENTS]);
    fetches(cluster) - before
}

#[test]
fn a_release_costs_each_node_one_fetch_of_each_changed_module() {
    let cluster = Cluster::start(NODES, NODES);
    cluster.write("rules.py", "def version(): return 'old'");
    cluster.launch(PROGRAM, "old", &launches(10, "depot-0"));
    cluster.wait_for_agents_at("depot-0", "released", 10);
    // This takes the modules that will not change to every node.
    cluster.write("rules.py", "def version(): return 'current'");
    cluster.launch(PROGRAM, "current", &launches(1, "depot-0"));
    cluster.results("current");

    // Nothing imports the main module, so an edit to it changes no other.
    let edited = PROGRAM.replace("return rules.version()", "return 'edited'");
    let cost = release(&cluster, &edited, "edited");
    assert!(cost <= NODES, "{cost} fetches of one module");

    // The main module's values do not depend on what it imports, so it stays as it was.
    cluster.write("rules.py", "def version(): return 'new'");
    let cost = release(&cluster, PROGRAM, "new");
    assert!(cost <= NODES, "{cost} fetches of one imported module");

    cluster.open_gate("depot-0", "released");
    assert_eq!(cluster.results("old"), ["old"; 10]);
}
