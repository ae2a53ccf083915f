//! The schedules, labels and deadlines that release 0.4 has stored. Their program is `tests/released/planned.py`.

use serde_json::{Value, json};

use super::{FOURTH, Saved};
use crate::finding::listed;
use crate::harness::{Cluster, wait_until};

const MIDWAY: &str = "midway-20200102T000000Z";

fn shown(cluster: &Cluster, name: &str) -> Value {
    cluster.run(&["schedule", "show", name, "--json"], "").succeeds().lines().remove(0)
}

fn squares_of(cluster: &Cluster, batch: &str) -> Vec<u64> {
    let mut squares = Vec::from_iter(cluster.results(batch).iter().map(|it| it.as_u64().unwrap()));
    squares.sort();
    squares
}

fn check_what_was_stored(cluster: &Cluster) {
    let all = cluster.run(&["schedule", "list", "--json"], "").succeeds().lines();
    let mut settings = Vec::from_iter(all.iter().map(|it| {
        let fields = ["name", "zone", "paused", "overlap", "on_failure", "keep_seconds"];
        json!(fields.map(|field| &it[field]))
    }));
    settings.sort_by_key(Value::to_string);
    let expected = json!([
        ["@ann/own", "Europe/London", false, "wait", "fail", null],
        ["ended", "Europe/London", false, "wait", "fail", 36_500u64 * 86_400],
        ["midway", "Europe/London", false, "skip", "fail", null],
        ["paused", "UTC", true, "wait", "hold", null],
    ]);
    assert_eq!(json!(settings), expected);
    assert_eq!(squares_of(cluster, "ended-20200101T000004Z"), [0, 1, 4, 9, 16]);
    assert_eq!(shown(cluster, "midway")["runs"][0]["status"], "running");
}

fn let_the_plans_end(cluster: &Cluster) {
    cluster.open_gate("depot-0", "open");
    assert_eq!(squares_of(cluster, MIDWAY), Vec::from_iter((0..10).map(|it| it * it)));
    wait_until("the tick is done", || shown(cluster, "midway")["runs"][0]["status"] == "done");
    assert_eq!(listed(cluster, &[MIDWAY, "--label=half=1"]).len(), 5);
    // A forgotten tick is not made again, and a new one runs the stored program.
    cluster.run(&["schedule", "run", "ended", "--at=2020-01-01T00:00:02Z"], "");
    let new = cluster.run(&["schedule", "run", "ended", "--at=2020-01-01T00:00:05Z"], "");
    assert_eq!(squares_of(cluster, new.succeeds().stdout.trim()), [0, 1, 4, 9, 16]);
    assert_eq!(cluster.stock("depot-2", "planned"), 35);
}

#[test]
fn they_go_on_whether_or_not_the_upgrade_is_finalized() {
    for finalizes in [false, true] {
        let mut saved = Saved::unpack(FOURTH, "scheduling", 5);
        saved.cluster.start_nodes(0..5);
        saved.cluster.run(&["status", "--wait-healthy"], "").succeeds();
        if finalizes {
            saved.cluster.run(&["upgrade", "finalize"], "").succeeds();
        }
        check_what_was_stored(&saved.cluster);
        let_the_plans_end(&saved.cluster);
        saved.answer_the_calls();
        let mut answers = saved.cluster.results("calling");
        answers.sort_by_key(Value::to_string);
        assert_eq!(answers, ["/2", "/3"]);
        assert_eq!(listed(&saved.cluster, &["--label=n=3"])[0]["id"], "3");
    }
}

#[test]
fn they_go_on_from_a_backup() {
    let saved = Saved::unpack(FOURTH, "scheduling", 5);
    let mut cluster = Cluster::restored(3, &saved.cluster.directory().join("backup"));
    cluster.start_nodes(0..3);
    cluster.run(&["cluster", "resume"], "").succeeds();
    check_what_was_stored(&cluster);
    let_the_plans_end(&cluster);
}
