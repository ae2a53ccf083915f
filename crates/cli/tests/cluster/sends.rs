//! `waypoint send`, while leaders are killed and frozen.

use serde_json::json;

use crate::harness::{Cluster, Running, launches, wait_until};

const LISTENER: &str = "
from waypoint import receive, travel
def main(number):
    heard = []
    while (message := receive()) is not None:
        heard.append(message)
        travel(f'depot-{len(heard) % 3}')
    return heard
";

/// The number of the node that leads the first place.
pub fn first_leader(cluster: &Cluster) -> usize {
    let leader = || cluster.status()["places"][0]["leader"].as_str()?[1..].parse().ok();
    crate::harness::poll(leader).expect("the place has a leader")
}

#[test]
fn messages_arrive_once_and_in_order_through_killed_and_frozen_leaders() {
    let mut cluster = Cluster::start(3, 3);
    cluster.launch(LISTENER, "b", &launches(4, "depot-0"));
    let send_to_all = |cluster: &Cluster, json: &str| {
        ["a0", "a1", "a2", "a3"]
            .map(|id| Running::start(&mut cluster.command(&["send", "b", id, json])))
    };
    for round in 0..4 {
        let leader = first_leader(&cluster);
        cluster.nodes.pause(leader).unwrap();
        let sends = send_to_all(&cluster, &(-round).to_string());
        sends.into_iter().for_each(|send| drop(send.finish().succeeds()));
        // The node wakes with the first copies of some of the messages.
        cluster.nodes.resume(leader).unwrap();
        let leader = first_leader(&cluster);
        let sends = send_to_all(&cluster, r#"{"same": 1}"#);
        cluster.nodes.restart(leader).unwrap();
        sends.into_iter().for_each(|send| drop(send.finish().succeeds()));
        cluster.wait_until_recovered();
    }
    wait_until("`stuck` shows them", || {
        cluster.run(&["stuck", "--older-than=0"], "").stdout.contains("waiting for a message")
    });
    cluster.run(&["send", "b", "a0", "yes"], "").fails(2, "not JSON");
    cluster.run(&["send", "b", "a9", "1"], "").fails(1, "no such launch");
    for id in ["a0", "a1", "a2", "a3"] {
        cluster.run(&["send", "b", id, "-"], "null").succeeds();
    }
    let heard = Vec::from_iter((0..4).flat_map(|round| [json!(-round), json!({"same": 1})]));
    assert_eq!(cluster.results("b"), vec![json!(heard); 4]);
    cluster.run(&["send", "b", "a0", "1"], "").fails(1, "has ended");
}
