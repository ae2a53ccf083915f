//! `stuck` names the places at which work queues.

use serde_json::Value;

use crate::harness::{Cluster, launches, wait_until};

/// Each step is long, and conflicts with the others.
const GRINDER: &str = "
from waypoint import rebind, sleep
stock = rebind('inventory')
def main(number):
    while True:
        stock.put('turns', stock.get('turns', 0) + 1)
        sum(n * n for n in range(100_000))
        sleep(0.001)
";
const SLEEPER: &str = "from waypoint import sleep\ndef main(number):\n    sleep(3600)";

#[test]
fn a_place_with_a_queue_is_named_though_no_wait_is_long() {
    let cluster = Cluster::start(1, 3);
    let token = cluster.run(&["token", "create", "ann"], "").succeeds().stdout;
    let stuck =
        |more: &[&str]| cluster.run(&[&["stuck", "--older-than", "3000"], more].concat(), "");
    let queues = |more: &[&str]| {
        let answer = serde_json::from_str::<Value>(&stuck(&[&["--json"], more].concat()).stdout);
        answer.ok().and_then(|it| it["queues"].as_array().cloned())
    };
    cluster.launch(SLEEPER, "asleep", &launches(30, "depot-2"));
    wait_until("sleepers are no queue", || queues(&[]).is_some_and(|it| it.is_empty()));
    cluster.launch(GRINDER, "busy", &launches(30, "depot-1"));
    wait_until("depot-1 alone has a queue", || {
        queues(&[]).is_some_and(|it| {
            it.len() == 1 && it[0]["place"] == "depot-1" && it[0]["running"].as_u64() >= Some(10)
        })
    });
    wait_until("the text names it", || stuck(&[]).stdout.contains("\ndepot-1 "));
    assert_eq!(queues(&["--token", token.trim()]), Some(Vec::new()));
}
