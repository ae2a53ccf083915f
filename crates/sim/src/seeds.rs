//! Which features each range of seeds enables.
//!
//! Each of these features got its own range when it was added, so that all other seeds replay as
//! before.

use std::ops::Range;

use crate::random::Random;
use crate::scenario::{Scenario, default_settings_with_relays};
use crate::{faults, workloads};

/// Blocks of this many seeds alternate between ordinary runs and frenzies, which have many short
/// faults.
const SEEDS_PER_MOOD: u64 = 1000;

/// Places retire in the seeds of this block.
const RETIRING_SEEDS: Range<u64> = 2_000_000..3_000_000;
/// Nodes come and go in the seeds of this block. In some, places retire or disks fill up as well.
const MEMBER_SEEDS: Range<u64> = 5_000_000..6_000_000;
/// In this half of `MEMBER_SEEDS`, the nodes have regions.
const REGIONAL_SEEDS: Range<u64> = 5_500_000..6_000_000;
/// From here on, every third seed also has disks that fill up.
const FULL_DISK_SEEDS_FROM: u64 = 9_000_000;
/// Places are lost in the seeds of this block.
const LOSING_SEEDS: Range<u64> = 7_000_000..8_000_000;
/// In this half of `LOSING_SEEDS`, a place that is about to be lost may withhold verdicts rather
/// than letters.
pub const VERDICTLESS_SEEDS: Range<u64> = 7_500_000..8_000_000;

/// The seeds of this block keep the default settings, for which recovery has a time limit.
const TIMED_SEEDS: Range<u64> = 19_000_000..20_000_000;
/// This part of `TIMED_SEEDS` uses relays, as a large cluster does by default.
const TIMED_RELAYING_SEEDS: Range<u64> = 19_700_000..20_000_000;

/// Some links fail permanently in the seeds of this block. The last fifth keeps the default
/// settings and their time limit, and half of that fifth uses relays.
const LASTING_CUT_SEEDS: Range<u64> = 21_000_000..21_050_000;
const TIMED_LASTING_CUT_SEEDS: Range<u64> = 21_040_000..21_050_000;

/// Nodes are also stopped on purpose in this part of every hundred thousand seeds, whatever the block.
const STOPPING_SEEDS: Range<u64> = 50_000..60_000;
/// In this part of every hundred thousand seeds, the places are inspected and launches are traced.
const WATCHED_SEEDS: Range<u64> = 80_000..90_000;

pub fn scenario_of(seed: u64, random: &mut Random) -> Scenario {
    let mut scenario = Scenario::draw(random);
    scenario.vary_later_settings(&mut Random::new(!seed));
    scenario.vary_relaying(&mut Random::new(!seed.rotate_left(32)));
    let later = workloads::LATER.iter().filter(|(seeds, _)| seeds.contains(&seed));
    scenario.workloads.extend(later.map(|(_, workload)| workload));
    set_mood(&mut scenario, seed);
    if RETIRING_SEEDS.contains(&seed) {
        scenario.add_retirements(random);
    }
    if seed >= FULL_DISK_SEEDS_FROM && seed.is_multiple_of(3) {
        scenario.faults.extend(faults::FULL_DISKS.repeat(2));
    }
    if REGIONAL_SEEDS.contains(&seed) {
        scenario.divide_into_regions(&mut Random::new(!seed).fork());
    }
    if MEMBER_SEEDS.contains(&seed) {
        scenario.member_changes = random.number(2..=8);
        match seed % 8 {
            0 => scenario.add_retirements(random),
            1 => scenario.faults.extend(faults::FULL_DISKS),
            _ => {}
        }
    }
    if LOSING_SEEDS.contains(&seed) {
        scenario.add_losses(random);
    }
    if LASTING_CUT_SEEDS.contains(&seed) {
        scenario.add_lasting_cuts(random);
    }
    if STOPPING_SEEDS.contains(&(seed % 100_000)) {
        scenario.planned_stops_seed = Some(!seed.rotate_left(16));
    }
    scenario.is_watched = WATCHED_SEEDS.contains(&(seed % 100_000));
    if scenario.is_watched {
        scenario.workloads.push(workloads::lent(scenario.has_losses));
    }
    scenario
}

/// Chooses between the default settings with their time limit, a frenzy, and the scenario as drawn.
fn set_mood(scenario: &mut Scenario, seed: u64) {
    if TIMED_SEEDS.contains(&seed) || TIMED_LASTING_CUT_SEEDS.contains(&seed) {
        scenario.keep_default_settings();
        let is_cut_and_relaying = LASTING_CUT_SEEDS.contains(&seed) && seed % 2 == 1;
        if TIMED_RELAYING_SEEDS.contains(&seed) || is_cut_and_relaying {
            scenario.settings = default_settings_with_relays();
        }
    } else if (seed / SEEDS_PER_MOOD) % 2 == 1 {
        scenario.whip_into_frenzy();
    }
}
