//! The launches that release 0.3 has stored can be listed, and have as much history as it kept.

use serde_json::json;
use waypoint_local::{Shape, Throwaway};

use crate::finding::{history, listed, route};
use crate::harness::{Cluster, launches, wait_until};

const JOB: &str = "from waypoint import go, receive
def main(number):
    assert go('depot-1')
    if number == 2:
        print('waiting')
        assert go(receive())
    return 1 / (number - 1)
";

#[test]
#[ignore = "it needs a build of release 0.3: run `.ci/run upgrade-from-release`"]
fn its_launches_are_found_once_the_upgrade_is_finalized() {
    let released = super::release_0_3();
    let shape = Shape { nodes: 1, places: 2, capacity: None };
    let mut cluster = Cluster::of(Throwaway::init(&released, shape).unwrap());
    cluster.start_nodes([0]);
    super::found(&cluster, &released);
    cluster.launch(JOB, "b", &launches(3, "depot-0"));
    wait_until("two have ended", || cluster.run(&["results", "b"], "").lines().len() == 2);
    wait_until("the third waits", || {
        cluster.run(&["inspect", "b", "a2"], "").stdout.contains("message")
    });

    super::roll(&mut cluster, super::THIS.as_ref(), 0..1);
    let labelled = json!({"id": "new", "place": "depot-0", "args": [0], "labels": {"k": "v"}});
    cluster.run(&["launch", "job.py", "--batch", "c"], &labelled.to_string()).fails(2, "finalize");
    cluster.run(&["list"], "").fails(2, "finalize");
    cluster.run(&["upgrade", "finalize"], "").succeeds();

    let brief = |it: &serde_json::Value| {
        json!([it["status"], it["labels"], it["started_at"], it["ended_at"]])
    };
    let expected = ["done", "failed", "running"].map(|it| json!([it, {}, null, null]));
    assert_eq!(Vec::from_iter(listed(&cluster, &["b"]).iter().map(brief)), expected);
    let [first, second] = ["depot-0", "depot-1"].map(|it| json!([it, null, null]));
    let done = history(&cluster, &["b", "a0"]);
    assert_eq!((route(&done), &done["complete"]), (json!([first]), &json!(false)));
    for id in ["a1", "a2"] {
        assert_eq!(route(&history(&cluster, &["b", id])), json!([first, second]));
    }
    cluster.run(&["send", "b", "a2", "\"depot-0\""], "").succeeds();
    cluster.outcomes("b");
    assert_eq!(
        route(&history(&cluster, &["b", "a2"])),
        json!([first, second, ["depot-0", "job.py", 6]])
    );
    assert_eq!(history(&cluster, &["b", "a2"])["complete"], false);
}
