//! A hop to a place that cannot be reached stays in doubt, and then resolves once.
//!
//! Of six nodes, the source's replicas are on the first three and the destination's on the rest.

use std::ops::Range;

use serde_json::{Value, json};

use crate::harness::{Cluster, launches, wait_until};

const SOURCE: Range<usize> = 0..3;
const DESTINATION: Range<usize> = 3..6;

const PROGRAM: &str = "
from waypoint import go, here
from gates import stock, wait_at
def main(number):
    wait_at('start')
    verdict = go('depot-3')
    stock.add('continued', 1)
    wait_at('end')
    return here(), verdict is True or verdict.reason
";

fn wait_until_in_doubt(cluster: &Cluster) {
    wait_until("status shows the hop", || cluster.status()["places"][0]["in_doubt"] == 1);
    let status = cluster.status();
    assert_eq!(status["places"][0]["agents"], 1, "{status}");
    assert_eq!(status["places"][3]["agents"], Value::Null, "{status}");
    assert_eq!(status["nodes"][3]["up"], false, "{status}");
    assert_eq!(cluster.stock("depot-0", "continued"), Value::Null);
}

/// Leaves the source down, having seen the doubt outlive a restart of it.
fn put_in_doubt(cluster: &mut Cluster) {
    assert_eq!(cluster.status()["places"][3]["replicas"], json!(["n3", "n4", "n5"]));
    cluster.launch(PROGRAM, "doubt", &launches(1, "depot-0"));
    cluster.wait_for_agents_at("depot-0", "start", 1);
    cluster.kill_nodes(DESTINATION);
    cluster.open_gate("depot-0", "start");
    wait_until_in_doubt(cluster);
    cluster.kill_nodes(SOURCE);
    cluster.start_nodes(SOURCE);
    wait_until_in_doubt(cluster);
    cluster.kill_nodes(SOURCE);
}

fn continues_only_at(cluster: &mut Cluster, place: &str, other: &str) {
    cluster.start_nodes(DESTINATION.chain(SOURCE));
    cluster.wait_for_agents_at(place, "end", 1);
    // With room at the destination, an offer that was judged again would now be accepted.
    cluster.set_capacity("depot-3", 10);
    for end in [DESTINATION, SOURCE] {
        cluster.kill_nodes(end.clone());
        cluster.start_nodes(end);
        cluster.wait_until_serving();
    }
    cluster.open_gate(other, "end");
    cluster.open_gate(place, "end");
    cluster.results("doubt");
    for index in [0, 3] {
        wait_until("no agent is left", || cluster.status()["places"][index]["agents"] == 0);
    }
    assert_eq!(cluster.stock(place, "continued"), 1);
    assert_eq!(cluster.stock(other, "continued"), Value::Null);
}

#[test]
fn an_acceptance_continues_only_at_the_destination() {
    let mut cluster = Cluster::start(6, 6);
    put_in_doubt(&mut cluster);
    continues_only_at(&mut cluster, "depot-3", "depot-0");
    assert_eq!(cluster.results("doubt"), [json!(["depot-3", true])]);
}

#[test]
fn a_refusal_continues_only_at_the_source() {
    let mut cluster = Cluster::start(6, 6);
    cluster.set_capacity("depot-3", 0);
    put_in_doubt(&mut cluster);
    continues_only_at(&mut cluster, "depot-0", "depot-3");
    assert_eq!(cluster.results("doubt"), [json!(["depot-0", "full"])]);
}
