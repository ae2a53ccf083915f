//! Rolling upgrades between real binaries with different formats: from releases 0.3 and 0.4, which `WAYPOINT_0_3` and
//! `WAYPOINT_0_4` name, and to the one that `WAYPOINT_TRIAL` names.

mod from_format_13;
mod from_its_cleanups;
mod from_its_json;
mod from_its_launches;
mod from_its_library;

use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::Value;
use tempfile::TempDir;
use waypoint_local::{Shape, Throwaway};

use crate::harness::{Cluster, run, text, wait_until};
use crate::released::NEWEST;

const THIS: &str = env!("CARGO_BIN_EXE_waypoint");

fn release_0_3() -> PathBuf {
    std::env::var_os("WAYPOINT_0_3").unwrap().into()
}

fn release_0_4() -> PathBuf {
    std::env::var_os("WAYPOINT_0_4").unwrap().into()
}

fn roll(cluster: &mut Cluster, binary: &Path, nodes: std::ops::Range<usize>) {
    cluster.nodes.use_binary(binary);
    for node in nodes {
        cluster.nodes.stop(node).unwrap();
        cluster.start_nodes([node]);
        cluster.run(&["status", "--wait-healthy"], "").succeeds();
    }
}

/// The first command founds a cluster only if it is of the release that made the directory.
fn found(cluster: &Cluster, binary: &Path) {
    let mut status = Command::new(binary);
    run(status.args(["status", "--wait", "--cluster"]).arg(cluster.directory()), "").succeeds();
}

fn upgrade(cluster: &mut Cluster, old: &Path, new: &Path) {
    let formats = |status: Value| (status["format"].as_u64(), status["next_format"].as_u64());
    let old_format = formats(cluster.status()).0;
    let new_format = Some(u64::from(NEWEST) + u64::from(new != Path::new(THIS)));
    wait_until("the night begins", || cluster.status()["totals"]["hops"].as_u64() > Some(0));
    roll(cluster, new, 0..3);
    assert_eq!(formats(cluster.status()), (old_format, new_format));
    let backup = back_up(cluster, new);
    for binary in [old, new] {
        let mut restored = Cluster::of(Throwaway::restore(binary, 1, backup.path()).unwrap());
        restored.start_nodes([0]);
        found(&restored, binary);
        assert_eq!(formats(restored.status()).0, old_format);
    }
    roll(cluster, old, 0..3);
    roll(cluster, new, 0..2);
    let early = cluster.run(&["upgrade", "finalize"], "");
    assert!(early.status != Some(0) && early.stderr.contains(": n2"), "{early:?}");
    assert_eq!(formats(cluster.status()), (old_format, None));
    roll(cluster, new, 2..3);
    cluster.run(&["upgrade", "finalize"], "").succeeds();
    roll(cluster, new, 0..3);
    assert_eq!(formats(cluster.status()), (new_format, None));
    for writer in [new, THIS.as_ref()] {
        let backup = back_up(cluster, writer);
        run(Command::new(old).args(["backup", "--verify"]).arg(backup.path()), "")
            .fails(2, "later release");
    }
}

fn back_up(cluster: &Cluster, binary: &Path) -> TempDir {
    let backup = TempDir::new().unwrap();
    let mut command = Command::new(binary);
    run(command.arg("backup").arg(backup.path()).arg("--cluster").arg(cluster.directory()), "")
        .succeeds();
    backup
}

#[test]
#[ignore = "it needs a build of that release: run `.ci/run upgrade-from-release`"]
fn from_0_3() {
    let (old, new) = (&*release_0_3(), THIS.as_ref());
    run_nights_through_an_upgrade_its_undoing_and_its_finalization(old, new, [new, old]);
}

/// An upgrade may be over before its first night is.
#[test]
#[ignore = "it needs a build of that release: run `.ci/run upgrade-from-release`"]
fn from_0_3_under_a_night_of_its_own_client() {
    let (old, new) = (&*release_0_3(), THIS.as_ref());
    run_nights_through_an_upgrade_its_undoing_and_its_finalization(old, new, [old, new]);
}

#[test]
#[ignore = "it needs a build of that release: run `.ci/run upgrade-from-release`"]
fn from_0_4() {
    let (old, new) = (&*release_0_4(), THIS.as_ref());
    run_nights_through_an_upgrade_its_undoing_and_its_finalization(old, new, [new, old]);
}

#[test]
#[ignore = "it needs a build of that release: run `.ci/run upgrade-from-release`"]
fn from_0_4_under_a_night_of_its_own_client() {
    let (old, new) = (&*release_0_4(), THIS.as_ref());
    run_nights_through_an_upgrade_its_undoing_and_its_finalization(old, new, [old, new]);
}

#[test]
#[ignore = "it needs a build with the feature `trial-version`: run `.ci/run upgrade`"]
fn to_a_later_format() {
    let new = PathBuf::from(std::env::var_os("WAYPOINT_TRIAL").unwrap());
    run_nights_through_an_upgrade_its_undoing_and_its_finalization(
        THIS.as_ref(),
        &new,
        [&new, THIS.as_ref()],
    );
}

fn run_nights_through_an_upgrade_its_undoing_and_its_finalization(
    old: &Path,
    new: &Path,
    clients: [&Path; 2],
) {
    let shape = Shape { nodes: 3, places: 6, capacity: None };
    let mut cluster = Cluster::of(Throwaway::init(old, shape).unwrap());
    cluster.start_nodes(0..3);
    found(&cluster, old);
    let directory = cluster.directory();
    std::thread::scope(|scope| {
        let upgrading = scope.spawn(|| upgrade(&mut cluster, old, new));
        for client in clients.into_iter().cycle().take_while(|_| !upgrading.is_finished()) {
            let night = ["night", "--cluster", text(&directory), "--seconds=30", "--rate=500"];
            println!("{}", run(Command::new(client).args(night), "").succeeds().stdout);
        }
    });
    assert!((0..3).all(|node| !directory.join(format!("n{node}/damaged-1")).exists()));

    let serve_old = || run(Command::new(old).args(["serve", text(&directory), "n0"]), "");
    cluster.kill_nodes([0]);
    serve_old().fails(2, "left as it is");
    cluster.empty_disks([0]);
    serve_old().fails(2, "run the newer release");
    cluster.start_nodes([0]);
    cluster.run(&["status", "--wait-healthy"], "").succeeds();
}
