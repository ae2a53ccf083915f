//! How long hops take in clusters that are large enough to relay, when a relay is slow or stops.
//!
//! With `--nocapture` each trial prints its figures. Those of 600 nodes take minutes, and have a stage of their own.

use std::time::Duration;

use waypoint_node::Settings;
use waypoint_sim::wide::{FAR_ROUND_TRIP, Layout, NEAR_ROUND_TRIP, SYNC, Timings, Trial, Trouble};

const HOPS: usize = 10;
/// As at the peak of a night, when 600 nodes make 40,000.
const HOPS_PER_NODE_SECOND: u32 = 67;
const SLOW_LINK: Trouble = Trouble::SlowLink(Duration::from_millis(40));
const VERY_SLOW_LINK: Trouble = Trouble::SlowLink(Duration::from_secs(1));
const SLOW_DISK: Trouble = Trouble::SlowDisk(Duration::from_millis(40));

fn at_peak(layout: Layout, trouble: Trouble) -> Trial {
    Trial {
        seed: 1,
        settings: Settings::default(),
        trouble,
        launches_per_second: layout.nodes * HOPS_PER_NODE_SECOND / HOPS as u32,
        hops: HOPS,
        cargo_bytes: 4 << 10,
        length: Duration::from_secs(4),
    }
}

fn per_mille(sorted: &[Duration], rank: usize) -> Duration {
    sorted[(sorted.len() * rank / 1000).min(sorted.len() - 1)]
}

fn run(trial: &Trial, layout: Layout) -> Timings {
    let timings = trial.run_on(layout).unwrap();
    let Timings { near_hops, far_hops, victim_hops, unfinished, .. } = &timings;
    let mut report = format!("{:?} at {}/s, {layout:?}:", trial.trouble, trial.launches_per_second);
    for (what, times) in [("near", near_hops), ("far", far_hops), ("victim's", victim_hops)] {
        if !times.is_empty() {
            let ranks = [500, 990, 999, 1000].map(|rank| per_mille(times, rank));
            report +=
                &format!("\n  {} {what} hops: p50, p99, p99.9, most {ranks:.1?}", times.len());
        }
    }
    println!("{report}");
    assert_eq!(*unfinished, 0);
    timings
}

/// Half as much again as a quorum's commit and a one-way trip, for all but one hop in a hundred.
fn require_full_speed(trial: &Trial, layout: Layout) {
    let timings = run(trial, layout);
    let allowed = |round_trip: Duration| (NEAR_ROUND_TRIP + SYNC + round_trip / 2) * 3 / 2;
    assert!(per_mille(&timings.near_hops, 990) <= allowed(NEAR_ROUND_TRIP));
    assert!(per_mille(&timings.far_hops, 990) <= allowed(FAR_ROUND_TRIP));
}

/// Each node relays for a twelfth of all hops, so a bad one shows far more than among hundreds.
fn require_full_speed_of_a_dozen(trouble: Trouble, launches_per_second: u32) {
    let settings =
        Settings { unrelayed_nodes_max: 0, relays_to_neighbours: true, ..Settings::default() };
    let trial = Trial { settings, launches_per_second, ..at_peak(Layout::DOZEN, trouble) };
    require_full_speed(&trial, Layout::DOZEN);
}

fn require_full_speed_of(nodes: u32, trouble: Trouble) {
    let layout = Layout { nodes, is_wide: true, is_skewed: true };
    require_full_speed(&at_peak(layout, trouble), layout);
}

/// The goal is for the 99th percentile of all hops. Those that avoid the node must all meet it.
fn require_a_stop_to_cost_little(nodes: u32, trouble: Trouble) {
    let layout = Layout { nodes, is_wide: false, is_skewed: true };
    let timings = run(&at_peak(layout, trouble), layout);
    assert!(per_mille(&timings.near_hops, 1000) <= Duration::from_millis(250));
}

#[test]
fn a_relayed_hop_under_load_takes_little_more_than_a_commit_and_a_trip() {
    require_full_speed_of_a_dozen(Trouble::None, 800);
}

#[test]
fn a_slow_relay_among_a_dozen_is_passed_over() {
    require_full_speed_of_a_dozen(SLOW_LINK, 160);
    require_full_speed_of_a_dozen(VERY_SLOW_LINK, 160);
}

#[test]
fn a_slow_relay_in_a_region_of_fifty_is_passed_over() {
    require_full_speed_of(150, SLOW_LINK);
}

#[test]
fn a_relay_that_falls_silent_holds_nobody_up_for_long() {
    require_a_stop_to_cost_little(64, Trouble::PowerLoss);
}

#[test]
fn a_relay_that_is_killed_holds_nobody_up_for_long() {
    require_a_stop_to_cost_little(64, Trouble::Kill);
}

// These check relays at full size. They showed a hop of 2,000 ms past a silent relay, which became
// 96 ms (journal/decisions/54-slow-and-silent-relays.md).
mod six_hundred {
    use super::*;

    #[test]
    #[ignore = "it takes minutes: run `.ci/run long-tests`"]
    fn with_nothing_amiss() {
        require_full_speed_of(600, Trouble::None);
    }

    #[test]
    #[ignore = "it takes minutes: run `.ci/run long-tests`"]
    fn with_a_slow_link() {
        require_full_speed_of(600, SLOW_LINK);
    }

    #[test]
    #[ignore = "it takes minutes: run `.ci/run long-tests`"]
    fn with_a_very_slow_link() {
        require_full_speed_of(600, VERY_SLOW_LINK);
    }

    #[test]
    #[ignore = "it takes minutes: run `.ci/run long-tests`"]
    fn with_a_slow_disk() {
        require_full_speed_of(600, SLOW_DISK);
    }

    #[test]
    #[ignore = "it takes minutes: run `.ci/run long-tests`"]
    fn with_a_power_loss() {
        require_a_stop_to_cost_little(600, Trouble::PowerLoss);
    }

    #[test]
    #[ignore = "it takes minutes: run `.ci/run long-tests`"]
    fn with_a_kill() {
        require_a_stop_to_cost_little(600, Trouble::Kill);
    }
}
