//! Links fail for good and without a word, but every place keeps its leader and its quorum.
//!
//! With `--nocapture` each trial prints its figures. That of 600 nodes takes minutes, and is ignored.

use std::time::Duration;

use waypoint_node::{NodeId, Settings};
use waypoint_sim::wide::{Layout, Trial, Trouble};

const SMALL_BYTES: usize = 4 << 10;
/// Too large for a relay, and announced before it is sent.
const LARGE_BYTES: usize = 300 << 10;
const HOP_TIME_MAX: Duration = Duration::from_secs(5);
const START_OR_OUTCOME_TIME_MAX: Duration = Duration::from_secs(3);
/// For the start, the three hops and the outcome together.
const LAUNCH_TIME_MAX: Duration = Duration::from_secs(7);

const BOTH_WAYS: Trouble = Trouble::HalfCutOff { nodes: 2, is_mute: true, is_deaf: true };
const MUTE: Trouble = Trouble::HalfCutOff { nodes: 2, is_mute: true, is_deaf: false };
const DEAF: Trouble = Trouble::HalfCutOff { nodes: 2, is_mute: false, is_deaf: true };

fn require_every_hop_to_end(nodes: u32, trouble: Trouble, cargo_bytes: usize) {
    let launches_per_second = if cargo_bytes == SMALL_BYTES { nodes.max(50) } else { 20 };
    let (settings, length) = (Settings::default(), Duration::from_secs(12));
    let trial =
        Trial { seed: 1, settings, trouble, launches_per_second, hops: 3, cargo_bytes, length };
    let timings = trial.run_on(Layout { nodes, is_wide: false, is_skewed: true }).unwrap();
    let (hops, unfinished) = (&timings.near_hops, timings.unfinished);
    let ranks = [500, 990, 1000].map(|rank| hops[(hops.len() - 1) * rank / 1000]);
    println!(
        "{nodes} nodes, {cargo_bytes} B, {trouble:?}: {unfinished} unfinished, \
         p50, p99, most {ranks:.1?}, longest launch {:.1?}",
        timings.longest_whole
    );
    assert_eq!(unfinished, 0);
    assert!(ranks[2] <= HOP_TIME_MAX);
    assert!(timings.longest_whole <= LAUNCH_TIME_MAX);
    for (what, times) in [("start", &timings.starts), ("outcome", &timings.endings)] {
        let longest = times[times.len() - 1];
        assert!(longest <= START_OR_OUTCOME_TIME_MAX, "a launch waited {longest:?} for its {what}");
    }
}

fn require_of_both_sizes(nodes: u32, troubles: &[Trouble]) {
    for trouble in troubles {
        require_every_hop_to_end(nodes, *trouble, SMALL_BYTES);
        require_every_hop_to_end(nodes, *trouble, LARGE_BYTES);
    }
}

#[test]
fn two_nodes_of_a_dozen_hear_only_their_replicas() {
    require_of_both_sizes(12, &[BOTH_WAYS, MUTE, DEAF]);
}

#[test]
fn two_nodes_of_a_cluster_with_relays_hear_only_their_replicas() {
    require_of_both_sizes(64, &[BOTH_WAYS, MUTE, DEAF]);
}

#[test]
fn a_pair_of_a_dozen_is_parted() {
    require_of_both_sizes(12, &[NodeId(1), NodeId(5)].map(Trouble::BrokenPair));
}

/// One is of the same row, and so has no relay. The other has two, which take nothing large.
#[test]
fn a_pair_of_a_cluster_with_relays_is_parted() {
    require_of_both_sizes(64, &[NodeId(5), NodeId(9)].map(Trouble::BrokenPair));
}

// This checks detours at full size, where the slowest hop took 1.1 s (journal/decisions/91-one-overlay.md).
#[test]
#[ignore = "it takes minutes: run `.ci/run long-tests`"]
fn four_nodes_of_six_hundred_hear_only_their_replicas() {
    require_of_both_sizes(600, &[Trouble::HalfCutOff { nodes: 4, is_mute: true, is_deaf: true }]);
}
