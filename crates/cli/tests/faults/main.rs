//! A short run of the fault harness. Its history must pass, and must fail once it is doctored.

mod doctored;

use std::io::Write;
use std::time::Duration;

use waypoint_harness::check::check;
use waypoint_harness::faults::Kind;
use waypoint_harness::{Options, Target, history, run};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_history_under_faults_keeps_every_promise_and_a_doctored_one_does_not() {
    let target = Target::Own {
        binary: env!("CARGO_BIN_EXE_waypoint").into(),
        nodes: 3,
        places: 5,
        faults: vec![Kind::Pause, Kind::Mute, Kind::KillAll, Kind::Wipe, Kind::RollBack],
    };
    let options = Options {
        target,
        seed: 1,
        duration: Duration::ZERO,
        owners: 20,
        table_clients: 8,
        fanouts: 0,
    };
    let path = std::path::Path::new(env!("CARGO_TARGET_TMPDIR")).join("faults.jsonl");
    run(&options, &path).await.unwrap();

    let history = history::read(&path).unwrap();
    let report = check(&history).unwrap();
    assert!(report.violations.is_empty(), "{report}\nThe history is in {}", path.display());
    doctored::each_is_caught(&history);
    let aborted = check(&history[..history.len() / 2]).unwrap();
    assert_eq!(aborted.violations.len(), 1, "{aborted}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn everything_finishes_though_a_node_has_lost_most_of_its_peers_for_good() {
    let target = Target::HalfCutOff { binary: env!("CARGO_BIN_EXE_waypoint").into(), nodes: 8 };
    let duration = Duration::from_secs(8);
    let options = Options { target, seed: 1, duration, owners: 20, table_clients: 8, fanouts: 0 };
    let path = std::path::Path::new(env!("CARGO_TARGET_TMPDIR")).join("half-cut-off.jsonl");
    run(&options, &path).await.unwrap();

    let report = check(&history::read(&path).unwrap()).unwrap();
    assert!(report.violations.is_empty(), "{report}\nThe history is in {}", path.display());
    let logs = std::fs::read_to_string(path.with_extension("log")).unwrap();
    let names_it = |line: &str| line.contains("peers_detoured") && line.contains("n0");
    assert!(logs.lines().any(names_it), "{logs}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_promise_is_kept_while_an_operator_changes_the_cluster() {
    let faults = vec![
        Kind::Terminate,
        Kind::PauseGroup,
        Kind::FillDisk,
        Kind::HangDisk,
        Kind::AddNode,
        Kind::RemoveNode,
        Kind::AddPlace,
        Kind::RetirePlace,
        Kind::LosePlace,
        Kind::Mistype,
    ];
    let binary = env!("CARGO_BIN_EXE_waypoint").into();
    let target = Target::Own { binary, nodes: 5, places: 8, faults };
    let options = Options {
        target,
        seed: 1,
        duration: Duration::ZERO,
        owners: 8,
        table_clients: 4,
        fanouts: 0,
    };
    let path = std::path::Path::new(env!("CARGO_TARGET_TMPDIR")).join("changes.jsonl");
    run(&options, &path).await.unwrap();

    let report = check(&history::read(&path).unwrap()).unwrap();
    assert!(report.violations.is_empty(), "{report}\nThe history is in {}", path.display());
    // This goes past the test runner's capture, so that a machine without root shows what it left out.
    for why in &report.skipped {
        writeln!(std::io::stderr(), "skipped: {why}").unwrap();
    }
}
