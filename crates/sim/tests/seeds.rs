//! A few seeds with each feature, and that a seed replays exactly.

use std::ops::Range;

use waypoint_sim::{Detail, Features, run, survey};

const THREADS: usize = 2;

/// Runs each range of seeds with its flags. None may break a promise, and some must reach each path.
fn check(surveys: &[(Range<u64>, &str)], paths: &[&str]) {
    let mut unreached = paths.to_vec();
    for (seeds, flags) in surveys {
        let survey = survey(Features::from_flags(flags), seeds.clone(), THREADS, 1);
        if let Some((seed, violation)) = survey.violations.first_key_value() {
            let command = format!("cargo run --release -p waypoint-sim -- trace {seed} {flags}");
            panic!("{violation}\nTo watch it: {command}");
        }
        unreached.retain(|path| survey.paths.get(path).is_none_or(|(seeds, _)| *seeds == 0));
    }
    assert!(unreached.is_empty(), "no seed reaches {unreached:?}");
}

#[test]
fn the_first_seeds_keep_every_promise_and_go_on_from_hollow_states_and_split_packets() {
    let paths = [
        "payload elision: elided entry stored",
        "payload elision: hollow checkpoint written",
        "payload elision: restart from a hollow checkpoint",
        "payload elision: election won by a hollow replica",
        "network: packet with bodies",
        "node: item relayed",
    ];
    check(&[(0..50, ""), (1000..1015, "--frenzy")], &paths);
}

#[test]
fn references_that_are_passed_on_break_no_promise() {
    check(&[(2000..2010, "--references")], &[]);
}

#[test]
fn nodes_whose_packets_wait_behind_a_backlog_go_on_flushing_and_break_no_promise() {
    let paths = ["node: turn with work held back", "node: flush begun with work held back"];
    let surveys = [
        (240_000..240_020, "--backlogs --conversations"),
        (241_000..241_020, "--backlogs --frenzy"),
    ];
    check(&surveys, &paths);
}

#[test]
fn places_that_retire_or_are_lost_break_no_promise() {
    let surveys = [
        (2_000_000..2_000_020, "--retirements"),
        (7_499_990..7_500_000, "--losses --frenzy"),
        (7_500_000..7_500_010, "--losses --lost-verdicts"),
    ];
    check(&surveys, &[]);
}

#[test]
fn nodes_that_come_and_go_break_no_promise() {
    let surveys = [
        (5_000_000..5_000_025, "--member-changes"),
        (5_500_000..5_500_015, "--member-changes --regions"),
    ];
    check(&surveys, &[]);
}

#[test]
fn nodes_that_are_replaced_and_come_back_break_no_promise() {
    let paths = [
        "replacement: a node that stayed down was replaced",
        "replacement: a node came back with a bad disk",
    ];
    check(&[(0..15, "--replacements"), (15..20, "--replacements --overlapping-commands")], &paths);
}

#[test]
fn overlapping_commands_break_no_promise() {
    let paths = [
        "operators: two nodes of one group removed at once",
        "operators: a node fell silent while it was removed",
        "operators: dead node removed",
    ];
    check(&[(0..20, "--overlapping-commands")], &paths);
}

#[test]
fn planned_stops_break_no_promise() {
    let surveys = [
        (50_000..50_015, "--planned-stops --references"),
        (5_550_000..5_550_005, "--planned-stops --member-changes --regions"),
        (19_750_000..19_750_005, "--planned-stops --timed --relays --full-disks"),
    ];
    check(&surveys, &["planned stop: no lead left", "planned stop: some lead left"]);
}

#[test]
fn looks_and_traces_break_no_promise() {
    let surveys = [
        (80_000..80_010, "--inspection --references"),
        (81_000..81_003, "--inspection --references --frenzy"),
        (2_080_000..2_080_005, "--inspection --retirements"),
        (7_080_000..7_080_005, "--inspection --losses"),
    ];
    check(&surveys, &["look: a wait", "look: a dump", "look: an outcome"]);
}

#[test]
fn full_disks_break_no_promise() {
    let seeds = (9_000_000..9_000_030).step_by(3);
    check(&seeds.map(|seed| (seed..seed + 1, "--full-disks")).collect::<Vec<_>>(), &[]);
}

#[test]
fn hung_disks_break_no_promise_and_places_fail_over() {
    let paths = ["fault: hang_disk", "hung disk: places failed over in time"];
    check(&[(0..20, "--hung-disks"), (1000..1005, "--hung-disks --frenzy")], &paths);
}

#[test]
fn hops_in_doubt_resolve_soon_after_the_healing() {
    let surveys = [
        (19_000_000..19_000_015, "--timed --full-disks"),
        (19_700_000..19_700_015, "--timed --full-disks --relays"),
    ];
    check(&surveys, &[]);
}

#[test]
fn links_that_are_cut_for_good_break_no_promise() {
    check(&[(0..5, "--lasting-cuts")], &[]);
}

#[test]
fn a_seed_replays_exactly() {
    let run = |flags, seed| run(Features::from_flags(flags), seed, Detail::Nothing);
    for (seeds, flags) in [(0..5, ""), (1000..1002, "--frenzy")] {
        seeds.for_each(|seed| assert_eq!(run(flags, seed), run(flags, seed), "seed {seed}"));
    }
    assert_ne!(run("", 0).digest, run("", 1).digest);
}

#[test]
fn stores_fill_and_roll_back_apart_from_their_logs() {
    let paths = [
        "store: flush refused",
        "store: set aside with a log that it does not match",
        "store: ahead of the log's record at a start",
    ];
    check(&[(0..24, "--store-faults"), (0..24, "--store-faults --frenzy")], &paths);
}

#[test]
fn no_call_has_an_effect_after_its_timeout_and_rates_are_kept() {
    let paths = [
        "deadlines: a request timed out",
        "deadlines: a request was in doubt",
        "deadlines: a request was declined",
        "deadlines: a transaction timed out",
    ];
    check(&[(0..12, "--outside --deadlines"), (12..16, "--outside --deadlines --frenzy")], &paths);
}
