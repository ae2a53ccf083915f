//! How long hops and launches take over a wide area, when all is well and when one thing is not.
//!
//! With `--nocapture` each trial prints its figures.

use std::time::Duration;

use waypoint_node::Settings;
use waypoint_sim::wide::{FAR_ROUND_TRIP, NEAR_ROUND_TRIP, SYNC, Trial, Trouble};

/// A launch takes a commit at its home and a hop, and now and then a round of the throttle.
const START_MAX: Duration = Duration::from_millis(250);

/// The nodes are saturated by a twentieth of the usual crowd, so that a short trial can reach it.
fn busy(trouble: Trouble) -> Trial {
    Trial {
        seed: 1,
        settings: Settings { agents_under_way_max: 100, ..Settings::default() },
        trouble,
        launches_per_second: 400,
        hops: 4,
        cargo_bytes: 4 << 10,
        length: Duration::from_secs(10),
    }
}

fn percentile(sorted: &[Duration], percent: usize) -> Duration {
    sorted.get(sorted.len() * percent / 100).copied().unwrap_or(Duration::MAX)
}

/// Half as much again as a quorum's commit and a one-way trip, for all but one hop in a hundred.
fn require_full_speed(trial: &Trial) {
    let timings = trial.run().unwrap();
    let allowed = |round_trip: Duration| (NEAR_ROUND_TRIP + SYNC + round_trip / 2) * 3 / 2;
    let figures = [
        ("near hop", &timings.near_hops, allowed(NEAR_ROUND_TRIP)),
        ("far hop", &timings.far_hops, allowed(FAR_ROUND_TRIP)),
        ("start", &timings.starts, START_MAX),
    ];
    let mut report = format!("{:?} at {}/s:", trial.trouble, trial.launches_per_second);
    for (what, times, _) in figures {
        let (median, slow) = (percentile(times, 50), percentile(times, 99));
        report += &format!(" {what} {median:.1?} (p99 {slow:.1?}),");
    }
    println!(
        "{report} {} of {} unfinished",
        timings.unfinished,
        timings.unfinished + timings.starts.len()
    );
    assert_eq!(timings.unfinished, 0);
    for (what, times, limit) in figures {
        assert!(percentile(times, 99) <= limit, "a {what} may take {limit:?}");
    }
}

#[test]
fn a_lone_hop_takes_little_more_than_a_commit_and_a_trip() {
    require_full_speed(&Trial { launches_per_second: 10, hops: 10, ..busy(Trouble::None) });
}

#[test]
fn agents_that_are_merely_far_from_their_destinations_hold_up_nothing() {
    let length = Duration::from_secs(4);
    require_full_speed(&Trial {
        launches_per_second: 800,
        hops: 10,
        length,
        ..busy(Trouble::None)
    });
}

#[test]
fn agents_that_avoid_a_region_that_is_cut_off_keep_their_speed() {
    require_full_speed(&busy(Trouble::RegionCutOff));
}

#[test]
fn a_slow_disk_holds_up_only_those_that_go_there() {
    for slowness_ms in [40, 1000] {
        require_full_speed(&busy(Trouble::SlowDisk(Duration::from_millis(slowness_ms))));
    }
}

#[test]
fn a_slow_link_holds_up_only_those_that_go_there() {
    for delay_ms in [40, 1000] {
        require_full_speed(&busy(Trouble::SlowLink(Duration::from_millis(delay_ms))));
    }
}
