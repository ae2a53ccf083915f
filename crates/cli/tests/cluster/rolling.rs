//! A rolling upgrade to a real binary with another format, which `WAYPOINT_TRIAL` names.

use std::path::{Path, PathBuf};

use serde_json::Value;

use crate::harness::{Cluster, run, text, wait_until, waypoint};

const OLD: &str = env!("CARGO_BIN_EXE_waypoint");

fn roll(cluster: &mut Cluster, binary: &Path, nodes: std::ops::Range<usize>) {
    cluster.nodes.use_binary(binary);
    for node in nodes {
        cluster.nodes.stop(node).unwrap();
        cluster.start_nodes([node]);
        cluster.run(&["status", "--wait-healthy"], "").succeeds();
    }
}

fn upgrade(cluster: &mut Cluster, new: &Path) {
    let formats = |status: Value| (status["format"].as_u64(), status["next_format"].as_u64());
    let old_format = formats(cluster.status()).0;
    let new_format = old_format.map(|it| it + 1);
    wait_until("the night begins", || cluster.status()["totals"]["hops"].as_u64() > Some(0));
    roll(cluster, new, 0..3);
    assert_eq!(formats(cluster.status()), (old_format, new_format));
    roll(cluster, OLD.as_ref(), 0..3);
    roll(cluster, new, 0..2);
    let early = cluster.run(&["upgrade", "finalize"], "");
    assert!(early.status != Some(0) && early.stderr.contains(": n2"), "{early:?}");
    assert_eq!(formats(cluster.status()), (old_format, None));
    roll(cluster, new, 2..3);
    cluster.run(&["upgrade", "finalize"], "").succeeds();
    roll(cluster, new, 0..3);
    assert_eq!(formats(cluster.status()), (new_format, None));
}

#[test]
#[ignore = "it needs a build with the feature `trial-version`: run `.ci/run upgrade`"]
fn a_night_is_right_through_an_upgrade_its_undoing_and_its_finalization() {
    let new = PathBuf::from(std::env::var_os("WAYPOINT_TRIAL").unwrap());
    let mut cluster = Cluster::start(3, 6);
    let directory = cluster.directory();
    std::thread::scope(|scope| {
        let upgrading = scope.spawn(|| upgrade(&mut cluster, &new));
        while !upgrading.is_finished() {
            let night = ["night", "--cluster", text(&directory), "--seconds=30", "--rate=500"];
            println!("{}", run(&mut waypoint(&night), "").succeeds().stdout);
        }
    });
    assert!((0..3).all(|node| !directory.join(format!("n{node}/damaged-1")).exists()));

    let serve_old = || run(&mut waypoint(&["serve", text(&directory), "n0"]), "");
    cluster.kill_nodes([0]);
    serve_old().fails(2, "left as it is");
    cluster.empty_disks([0]);
    serve_old().fails(2, "run the newer release");
    cluster.start_nodes([0]);
    cluster.run(&["status", "--wait-healthy"], "").succeeds();
}
