//! `waypoint list` and `waypoint history`, and the gauge of launches.

use std::time::UNIX_EPOCH;

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::{Cluster, text, wait_until};

pub const JOB: &str = "from waypoint import go, here, receive, spawn
from legs import leg
def lost():
    assert go('depot-2')
    raise KeyError('child')
def main(how):
    assert go('depot-1')
    assert not go('nowhere')
    leg('depot-2')
    assert go(here())
    if how == 'loop':
        for turn in range(300):
            assert go(f'depot-{turn % 2}')
    if how == 'child':
        spawn(lost)
    return 1 / 0 if how == 'raise' else receive() if how == 'wait' else how
";
pub const LEGS: &str = "from waypoint import travel\ndef leg(to):\n    travel(to)\n";

pub fn write_job(cluster: &Cluster) {
    cluster.write("job.py", JOB);
    cluster.write("legs.py", LEGS);
}

/// Each launch's id says what it does.
pub fn launch(cluster: &Cluster, batch: &str, launches: &[(&str, &str)], options: &[&str]) {
    let line = |(how, customer): &(&str, &str)| {
        let labels = json!({"customer": customer, "how": how});
        json!({"id": how, "place": "depot-0", "args": [how], "labels": labels}).to_string() + "\n"
    };
    let arguments = [&["launch", "job.py", "--batch", batch], options].concat();
    cluster.run(&arguments, &launches.iter().map(line).collect::<String>()).succeeds();
}

#[track_caller]
pub fn listed(cluster: &Cluster, arguments: &[&str]) -> Vec<Value> {
    let mut all = cluster.run(&[&["list", "--json"], arguments].concat(), "").succeeds().lines();
    all.sort_by_key(|it| (it["batch"].to_string(), it["id"].to_string()));
    all
}

/// Such as `b/wait:running b/x:done`.
#[track_caller]
fn found(cluster: &Cluster, arguments: &[&str]) -> String {
    let brief =
        |it: Value| format!("{}/{}:{}", it["batch"], it["id"], it["status"]).replace('"', "");
    Vec::from_iter(listed(cluster, arguments).into_iter().map(brief)).join(" ")
}

#[track_caller]
pub fn history(cluster: &Cluster, arguments: &[&str]) -> Value {
    cluster.run(&[&["history", "--json"], arguments].concat(), "").succeeds().lines().remove(0)
}

pub fn route(history: &Value) -> Value {
    let visits = history["visits"].as_array().unwrap().iter();
    visits.map(|it| json!([it["place"], it["file"], it["line"]])).collect()
}

fn usual_route() -> Value {
    json!([
        ["depot-0", null, null],
        ["depot-1", "job.py", 7],
        ["depot-2", "legs.py", 3],
        ["depot-2", "job.py", 10]
    ])
}

#[test]
fn filters_combine_and_an_owner_finds_only_its_own_launches() {
    let cluster = Cluster::start(1, 3);
    write_job(&cluster);
    let token =
        |name| cluster.run(&["token", "create", name], "").succeeds().stdout.trim().to_owned();
    let (ann, bob, before) =
        (token("ann"), token("bob"), UNIX_EPOCH.elapsed().unwrap().as_secs_f64());
    launch(&cluster, "night-1", &[("ok", "acme"), ("raise", "acme"), ("wait", "b=c")], &[]);
    launch(&cluster, "night-22", &[("raise", "\u{1b}[2J\n")], &["--on-failure", "hold"]);
    launch(&cluster, "night-1", &[("raise", "acme")], &["--token", &ann]);
    let all = "@ann/night-1/raise:failed night-1/ok:done night-1/raise:failed night-1/wait:running night-22/raise:held";
    wait_until("all have settled", || found(&cluster, &[]) == all);
    wait_until("it receives", || {
        found(&cluster, &["--waiting", "message"]) == "night-1/wait:running"
    });

    for (arguments, expected) in [
        (
            &["night-?", "night-1", "--label", "customer=acme"][..],
            "night-1/ok:done night-1/raise:failed",
        ),
        (&["night-*", "--status", "held,failed"], "night-1/raise:failed night-22/raise:held"),
        (
            &["--label", "customer=acme", "--label", "how=raise"],
            "@ann/night-1/raise:failed night-1/raise:failed",
        ),
        (&["--label", "customer=b=c", "--since", "1d"], "night-1/wait:running"),
        (&["--id", "raise", "--status", "held"], "night-22/raise:held"),
        (&["*2"], "night-22/raise:held"),
        (&["night"], ""),
        (&["--since", "2999-01-01T00:00:00Z"], ""),
        (&["--waiting", "message", "--status", "done"], ""),
        (&["--limit", "0"], ""),
        (&["--token", &ann], "night-1/raise:failed"),
        (&["--token", &bob, "*", "@ann/*", "?ann/night-1"], ""),
    ] {
        assert_eq!(found(&cluster, arguments), expected, "{arguments:?}");
    }
    assert_eq!(listed(&cluster, &["--limit", "2"]).len(), 2);
    for (bad, saying) in
        [("--label=k", "KEY=VALUE"), ("--status=x", "running"), ("--since=x", "since")]
    {
        cluster.run(&["list", bad], "").fails(2, saying);
    }
    cluster.run(&["history", "night-1", "ok", "--token", &bob], "").fails(2, "no such launch");

    for launch in listed(&cluster, &[]) {
        let (started, ended) =
            (launch["started_at"].as_f64().unwrap(), launch["ended_at"].as_f64());
        let has_ended = launch["status"] == "done" || launch["status"] == "failed";
        assert!(started > before - 1.0 && launch["place"] == "depot-0", "{launch}");
        assert_eq!(ended.map(|it| it >= started), has_ended.then_some(true), "{launch}");
    }
    for arguments in [&["list"][..], &["list", "--csv"], &["history", "night-22", "raise"]] {
        let shown = cluster.run(arguments, "").succeeds().stdout;
        assert!(shown.contains("customer") && !shown.contains('\u{1b}'), "{shown}");
    }

    let gauge = |owner, status| {
        crate::watching::metric(
            &cluster,
            &format!("waypoint_launches{{owner=\"{owner}\",status=\"{status}\"}}"),
        )
    };
    assert_eq!(["running", "held", "failed"].map(|it| gauge("", it)), [1.0; 3]);
    assert_eq!([gauge("ann", "held"), gauge("ann", "failed")], [0.0, 1.0]);
    cluster.run(&["cancel", "night-22"], "").succeeds();
    cluster.outcomes("night-22");
    assert_eq!([gauge("", "held"), gauge("", "failed")], [0.0, 2.0]);
    cluster.run(&["forget", "night-22"], "").succeeds();
    assert_eq!((gauge("", "failed"), found(&cluster, &["night-22"])), (1.0, String::new()));
}

#[test]
fn visits_and_labels_outlast_a_power_cut_a_retirement_and_a_restore() {
    let mut cluster = Cluster::start(1, 3);
    write_job(&cluster);
    let hows = ["child", "loop", "ok", "raise", "wait"];
    launch(&cluster, "b", &hows.map(|it| (it, "acme")), &[]);
    wait_until("all but one have ended", || {
        listed(&cluster, &["--status", "done,failed"]).len() == 4
    });
    wait_until("it receives", || listed(&cluster, &["--waiting", "message"]).len() == 1);

    let histories = |cluster: &Cluster| hows.map(|id| history(cluster, &["b", id]));
    let before = (listed(&cluster, &[]), histories(&cluster));
    for each in &before.1 {
        let arrivals = each["visits"].as_array().unwrap().iter().map(|it| &it["arrived_at"]);
        let times =
            [&each["started_at"]].into_iter().chain(arrivals).map(|it| it.as_f64().unwrap());
        assert!(times.chain(each["ended_at"].as_f64()).is_sorted(), "{each}");
        let (mut expected, mut left_out) = (usual_route(), 0);
        if each["id"] == "loop" {
            let turns = (173..300).map(|turn| json!([format!("depot-{}", turn % 2), "job.py", 13]));
            (expected, left_out) = ([expected[0].clone()].into_iter().chain(turns).collect(), 176);
        }
        assert_eq!((route(each), &each["visits_left_out"]), (expected, &json!(left_out)));
    }
    let outcome =
        cluster.run(&["inspect", "b", "child", "--json"], "").succeeds().lines().remove(0);
    let child = outcome["outcome"]["failures"][0]["agent"].as_str().unwrap();
    let of_child = json!([["depot-2", null, null], ["depot-2", "job.py", 4]]);
    assert_eq!(route(&history(&cluster, &["b", "child", "--agent", child])), of_child);
    cluster.run(&["history", "b", "wait", "--agent", child], "").fails(2, "no such agent");
    cluster.run(&["history", "b", "other"], "").fails(2, "no such launch");

    cluster.cut_power();
    cluster.run(&["place", "retire", "depot-0"], "").succeeds();
    assert_eq!((listed(&cluster, &[]), histories(&cluster)), before);
    let backup = TempDir::new().unwrap();
    cluster.run(&["backup", text(backup.path())], "").succeeds();
    let mut restored = Cluster::restored(1, backup.path());
    restored.start_nodes([0]);
    restored.wait_until_serving();
    assert_eq!((listed(&restored, &[]), histories(&restored)), before);

    cluster.run(&["send", "b", "wait", "7"], "").succeeds();
    cluster.outcomes("b");
    assert_eq!(history(&cluster, &["b", "wait"])["visits"], before.1[4]["visits"]);
}

#[test]
fn a_list_that_lacks_a_place_names_it_and_fails() {
    let mut cluster = Cluster::start(3, 3);
    write_job(&cluster);
    launch(&cluster, "b", &[("ok", "acme")], &[]);
    cluster.outcomes("b");
    cluster.kill_nodes([1, 2]);
    cluster.run(&["list", "--json"], "").fails(1, "depot-0");
}

#[test]
fn each_launch_is_listed_once_while_they_end_during_a_list_of_many_pages() {
    const COUNT: usize = 600;
    let cluster = Cluster::start(1, 1);
    let labels = Value::from_iter((0..16).map(|it| (it.to_string(), "v".repeat(256))));
    let line =
        |n| json!({"id": n, "place": "depot-0", "args": [n], "labels": labels}).to_string() + "\n";
    let source = "from waypoint import sleep\ndef main(number): sleep(1 + number % 97 / 40)";
    cluster.launch(source, "b", &(0..COUNT).map(line).collect::<String>());
    wait_until("all are done", || {
        let all = listed(&cluster, &[]);
        assert!(
            all.len() == COUNT && all.windows(2).all(|it| it[0]["id"] != it[1]["id"]),
            "{}",
            all.len()
        );
        all.iter().all(|it| it["status"] == "done")
    });
}
