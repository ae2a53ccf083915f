//! Labels on launches.

use serde_json::{Value, json};

use crate::harness::Cluster;

const JOB: &str = "
from waypoint import go
def main(number):
    go('depot-1')
    return 6 // number
";
const LAUNCH: [&str; 6] = ["launch", "job.py", "--batch", "b", "--on-failure", "hold"];

fn line(id: &str, number: u64, labels: &Value) -> String {
    json!({"id": id, "place": "depot-0", "args": [number], "labels": labels}).to_string() + "\n"
}

#[test]
fn labels_are_checked_are_part_of_a_launch_and_are_in_its_results() {
    let mut cluster = Cluster::start(1, 2);
    cluster.write("job.py", JOB);
    let (acme, none) = (json!({"customer": "acme", "é\n": "=1"}), json!({}));
    let input = line("done", 2, &acme) + &line("held", 0, &acme) + &line("plain", 3, &none);
    cluster.run(&LAUNCH, &input).succeeds();

    let too_many = Value::from_iter((0..17).map(|it| (it.to_string(), "")));
    let long = json!({"k": "v".repeat(257)});
    for bad in [json!({"a=b": ""}), json!({"": ""}), json!({"k": 1}), json!(null), long, too_many] {
        cluster.run(&LAUNCH, &line("bad", 1, &bad)).fails(2, "line 1");
    }
    for other in [line("done", 2, &none), line("plain", 3, &acme)] {
        cluster.run(&LAUNCH, &other).fails(1, "other arguments or labels");
    }
    cluster.run(&LAUNCH, &input).succeeds();

    let seen = |cluster: &Cluster| {
        let outcomes = cluster.outcomes("b").into_iter();
        Value::from_iter(outcomes.map(|it| json!([it["status"], it["result"], it["labels"]])))
    };
    let with = |status| json!([["done", 3, acme], [status, null, acme], ["done", 2, none]]);
    assert_eq!(seen(&cluster), with("held"));
    cluster.cut_power();
    cluster.run(&["cancel", "b", "held"], "").succeeds();
    assert_eq!(seen(&cluster), with("failed"));
}
