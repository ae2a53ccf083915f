//! The first seeds, and that a seed replays exactly.

use std::ops::Range;

use waypoint_sim::{Detail, Features, run, survey, survey_with};

const ORDINARY_SEEDS: Range<u64> = 0..50;
const FRENZIED_SEEDS: Range<u64> = 1000..1015;
const RETIRING_SEEDS: Range<u64> = 2_000_000..2_000_020;
const LOSING_SEEDS: Range<u64> = 7_499_990..7_500_010;
const LATER_SEEDS: Range<u64> = 2000..2010;
const FULL_DISK_SEEDS: Range<u64> = 9_000_000..9_000_030;
const TIMED_SEEDS: Range<u64> = 19_000_000..19_000_015;
const TIMED_RELAYING_SEEDS: Range<u64> = 19_700_000..19_700_015;
const MEMBER_SEEDS: Range<u64> = 5_000_000..5_000_025;
const REGIONAL_SEEDS: Range<u64> = 5_500_000..5_500_015;
const STOPPING_SEEDS: [Range<u64>; 3] =
    [50_000..50_015, 5_550_000..5_550_005, 19_750_000..19_750_005];
const WATCHED_SEEDS: [Range<u64>; 4] =
    [80_000..80_010, 81_000..81_003, 2_080_000..2_080_005, 7_080_000..7_080_005];
const THREADS: usize = 2;

fn require_no_violation(seeds: impl Iterator<Item = u64> + Send) {
    let violations = survey(seeds, THREADS, 1).violations;
    if let Some((seed, violation)) = violations.first_key_value() {
        panic!("{violation}\nTo watch it: cargo run --release -p waypoint-sim -- trace {seed}");
    }
}

#[test]
fn the_first_seeds_keep_every_promise() {
    require_no_violation(ORDINARY_SEEDS.chain(FRENZIED_SEEDS).chain(RETIRING_SEEDS));
    require_no_violation(LATER_SEEDS.chain(LOSING_SEEDS));
}

#[test]
fn the_first_seeds_go_on_from_hollow_states_and_split_packets() {
    let paths = survey(ORDINARY_SEEDS.chain(FRENZIED_SEEDS), THREADS, 1).paths;
    for path in [
        "payload elision: elided entry stored",
        "payload elision: hollow checkpoint written",
        "payload elision: restart from a hollow checkpoint",
        "payload elision: election won by a hollow replica",
        "network: packet with bodies",
        "node: item relayed",
    ] {
        assert!(paths[path].0 > 0, "no seed reaches {path}");
    }
}

#[test]
fn nodes_that_come_and_go_break_no_promise() {
    require_no_violation(MEMBER_SEEDS.chain(REGIONAL_SEEDS));
}

#[test]
fn overlapping_commands_break_no_promise() {
    let features = Features { overlapping_commands: true, ..Features::default() };
    let survey = survey_with(features, 0..20, THREADS, 1);
    assert_eq!(survey.violations.first_key_value(), None);
    for path in [
        "operators: two nodes of one group removed at once",
        "operators: a node fell silent while it was removed",
        "operators: dead node removed",
    ] {
        assert!(survey.paths[path].0 > 0, "no seed reaches {path}");
    }
}

#[test]
fn planned_stops_break_no_promise() {
    let survey = survey(STOPPING_SEEDS.into_iter().flatten(), THREADS, 1);
    assert_eq!(survey.violations.first_key_value(), None);
    for path in ["planned stop: no lead left", "planned stop: some lead left"] {
        assert!(survey.paths[path].0 > 0, "no seed reaches {path}");
    }
}

#[test]
fn looks_and_traces_break_no_promise() {
    let survey = survey(WATCHED_SEEDS.into_iter().flatten(), THREADS, 1);
    assert_eq!(survey.violations.first_key_value(), None);
    for path in ["look: a wait", "look: a dump", "look: an outcome"] {
        assert!(survey.paths[path].0 > 0, "no seed reaches {path}");
    }
}

#[test]
fn full_disks_break_no_promise() {
    require_no_violation(FULL_DISK_SEEDS.step_by(3));
}

#[test]
fn hung_disks_break_no_promise_and_places_fail_over() {
    let features = Features { hung_disks: true, ..Features::default() };
    let survey = survey_with(features, (0..20).chain(1000..1005), THREADS, 1);
    assert_eq!(survey.violations.first_key_value(), None);
    for path in ["fault: hang_disk", "hung disk: places failed over in time"] {
        assert!(survey.paths[path].0 > 0, "no seed reaches {path}");
    }
}

#[test]
fn hops_in_doubt_resolve_soon_after_the_healing() {
    require_no_violation(TIMED_SEEDS.chain(TIMED_RELAYING_SEEDS));
}

#[test]
fn a_seed_replays_exactly() {
    for seed in [0, 1, 2, 3, 4, 1000, 1001] {
        assert_eq!(run(seed, Detail::Nothing), run(seed, Detail::Nothing), "seed {seed}");
    }
    assert_ne!(run(0, Detail::Nothing).digest, run(1, Detail::Nothing).digest);
}
