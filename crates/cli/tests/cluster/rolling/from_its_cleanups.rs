//! An undo that a node of release 0.3 has begun is not cut after the upgrade.

use std::process::Command;
use std::time::{Duration, Instant};

use serde_json::json;
use waypoint_local::{Shape, Throwaway};

use crate::harness::{Cluster, launches, run, wait_until};

const JOB: &str = "from waypoint import rebind, spawn
def undo():
    try:
        rebind('carrier').post('/')
    except BaseException as error:
        print('the call has raised', type(error).__name__)
def main(_):
    try: pass
    finally: spawn(undo).join()
";

/// This is expected to fail: see docs/known-issues.md.
#[test]
#[ignore = "it needs a build of release 0.3: run `.ci/run upgrade-from-release`"]
#[should_panic(expected = "the call has raised Cancelled")]
fn the_call_of_its_undo_outlasts_a_cancellation() {
    let released = super::release_0_3();
    let shape = Shape { nodes: 1, places: 1, capacity: None };
    let mut cluster = Cluster::of(Throwaway::init(&released, shape).unwrap());
    cluster.start_nodes([0]);
    super::found(&cluster, &released);
    let line = json!({"place": "depot-0", "http": "http://127.0.0.1:1"}).to_string();
    cluster.run(&["resource", "bind", "carrier", "--no-check"], &line).succeeds();
    let folder = tempfile::tempdir().unwrap();
    let program = folder.path().join("job.py");
    std::fs::write(&program, JOB).unwrap();
    let mut launch = Command::new(&released);
    launch.arg("launch").arg(program).args(["--batch", "b", "--cluster"]).arg(cluster.directory());
    run(&mut launch, &launches(1, "depot-0")).succeeds();
    wait_until("the call waits", || {
        cluster.run(&["resource", "list"], "").stdout.contains("cannot connect")
    });

    super::roll(&mut cluster, super::THIS.as_ref(), 0..1);
    cluster.run(&["upgrade", "finalize"], "").succeeds();
    cluster.run(&["cancel", "b"], "").succeeds();
    let patience = Instant::now() + Duration::from_secs(30);
    wait_until("the launch ends", || {
        Instant::now() > patience || !cluster.run(&["results", "b"], "").lines().is_empty()
    });
    // A call that is not cut ends only here.
    cluster.run(&["resource", "unbind", "carrier"], "").succeeds();
    let outcome = cluster.outcomes("b").remove(0).to_string();
    assert!(outcome.contains("the call has raised NoSuchResource"), "{outcome}");
}
