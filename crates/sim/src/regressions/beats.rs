//! Whole stories in which the nodes hold their packets and writes back for a beat. No survey has that.

use super::*;
use crate::{Features, story};

#[test]
fn nodes_that_keep_a_beat_break_no_promise() {
    for (seeds, flags) in [(0..12, ""), (1000..1004, "--frenzy")] {
        for seed in seeds {
            let sim = Sim::new(Features::from_flags(flags), seed, Detail::Nothing);
            sim.world().keeps_beat = true;
            assert_eq!(sim.drive(story::tell(&sim)), Ok(()), "with seed {seed} {flags}");
        }
    }
}
