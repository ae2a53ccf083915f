//! What was acknowledged survives the death of one node, or of all.

use serde_json::json;

use crate::harness::{Cluster, launches, wait_until};

#[test]
fn a_sleep_outlasts_a_power_cut_and_what_it_saw_stays() {
    let source = "
from waypoint import now, random, sleep
from gates import stock
def main(number):
    seen = [now(), random()]
    stock.put('seen', seen)
    stock.add('at bed', 1)
    print('good night')
    sleep(2)
    print('good morning')
    return seen, now() - seen[0] > 1.999
";
    let mut cluster = Cluster::start(3, 2);
    cluster.launch(source, "sleeper", &launches(1, "depot-0"));
    cluster.wait_for_agents_at("depot-0", "bed", 1);
    let seen = cluster.stock("depot-0", "seen");
    cluster.cut_power();
    let outcomes = cluster.outcomes("sleeper");
    assert_eq!(outcomes[0]["result"], json!([seen, true]));
    assert_eq!(outcomes[0]["output"], json!(["good night", "good morning"]));
    assert_eq!(cluster.stock("depot-0", "at bed"), 1);
    cluster.cut_power();
    assert_eq!(cluster.outcomes("sleeper"), outcomes);
}

#[test]
fn commands_ride_out_a_node_that_is_dead_or_paused() {
    let source = "
from waypoint import places, travel
from gates import stock
def main(number):
    for place in places():
        travel(place)
        stock.add('visits', 1)
";
    let mut cluster = Cluster::start(3, 3);
    cluster.kill_nodes([0]);
    cluster.launch(source, "dead", &launches(20, "depot-0"));
    assert_eq!(cluster.results("dead").len(), 20);

    cluster.start_nodes([0]);
    wait_until("n0 has recovered", || cluster.status()["nodes"][0]["recovering"] == 0);
    cluster.nodes.pause(1).unwrap();
    cluster.launch(source, "paused", &launches(20, "depot-1"));
    assert_eq!(cluster.results("paused").len(), 20);
    assert_eq!(cluster.status()["nodes"][1]["up"], false);

    cluster.nodes.resume(1).unwrap();
    for place in ["depot-0", "depot-1", "depot-2"] {
        assert_eq!(cluster.stock(place, "visits"), 40);
    }
}
