//! The features of a run: what it has on top of the cluster, workloads and faults that its seed draws.
//!
//! Each is a flag of the simulator's command. A seed and its flags together determine a run.

use crate::random::Random;
use crate::scenario::{Scenario, default_settings_with_relays};
use crate::{faults, workloads};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::Parser)]
#[command(next_help_heading = "Features", about = None, long_about = None)]
pub struct Features {
    /// Hundreds of short faults under constant writes, with timeouts barely longer than a round trip.
    #[arg(long, conflicts_with = "timed")]
    pub frenzy: bool,
    /// The nodes have their default settings, so recovery from the faults has a time limit.
    #[arg(long)]
    pub timed: bool,
    /// A timed run uses relays, as a large cluster does. Other runs use them in half of the seeds.
    #[arg(long, requires = "timed")]
    pub relays: bool,
    /// The nodes are divided into regions.
    #[arg(long)]
    pub regions: bool,

    /// Places retire.
    #[arg(long, conflicts_with = "losses")]
    pub retirements: bool,
    /// Places are declared lost.
    #[arg(long)]
    pub losses: bool,
    /// A place that is about to be lost withholds its verdicts, instead of its letters.
    #[arg(long, requires = "losses")]
    pub lost_verdicts: bool,
    /// An operator adds and removes nodes. In some seeds places retire or disks fill up as well.
    #[arg(long)]
    pub member_changes: bool,
    /// Several operators add and remove nodes, and add, retire and lose places, all at once.
    #[arg(long)]
    pub overlapping_commands: bool,
    /// Nodes that stay down for a few seconds are replaced, and come back with any disk.
    #[arg(long, conflicts_with_all = ["timed", "lasting_cuts"])]
    pub replacements: bool,
    /// Nodes are also stopped on purpose.
    #[arg(long)]
    pub planned_stops: bool,
    /// Operators inspect the places throughout the run, and some launches are traced.
    #[arg(long)]
    pub inspection: bool,

    /// Disks fill up, in every third seed.
    #[arg(long)]
    pub full_disks: bool,
    /// Disks hang. In some seeds nothing else goes wrong, and places must then fail over in time.
    #[arg(long)]
    pub hung_disks: bool,
    /// Nodes start from a `cluster.json` of another time.
    #[arg(long)]
    pub other_descriptions: bool,
    /// Some links fail for good.
    #[arg(long, conflicts_with_all = ["regions", "retirements", "losses"])]
    pub lasting_cuts: bool,

    /// Adds agents that pass references from one to the next.
    #[arg(long)]
    pub references: bool,
    /// Adds agents that do little but exchange messages.
    #[arg(long)]
    pub conversations: bool,
    /// Adds launches in which several agents talk to one.
    #[arg(long)]
    pub tellers: bool,

    /// A run that shows only a known issue does not fail. This is for finding other bugs, and changes nothing else.
    #[arg(long)]
    pub known_issues: bool,
}

impl Features {
    /// Reads flags as the command does, such as `"--frenzy --losses"`.
    pub fn from_flags(flags: &str) -> Features {
        let words = std::iter::once("features").chain(flags.split_whitespace());
        clap::Parser::try_parse_from(words).unwrap_or_else(|error| panic!("{error}"))
    }

    pub(crate) fn draw_scenario(self, seed: u64, random: &mut Random) -> Scenario {
        let mut scenario = Scenario::draw(random);
        scenario.vary_later_settings(&mut Random::new(!seed));
        scenario.vary_relaying(&mut Random::new(!seed.rotate_left(32)));
        scenario.workloads.extend(self.references.then_some(workloads::REFERENCES));
        scenario.workloads.extend(self.conversations.then(|| workloads::talkative(self.losses)));
        scenario.workloads.extend(self.tellers.then_some(workloads::TELLERS));
        scenario.allows_known_issues = self.known_issues;
        if self.timed {
            scenario.keep_default_settings();
        }
        if self.relays {
            scenario.settings = default_settings_with_relays();
        }
        if self.frenzy {
            scenario.whip_into_frenzy();
        }
        if self.retirements {
            scenario.add_retirements(random);
        }
        if self.full_disks && seed.is_multiple_of(3) {
            scenario.faults.extend(faults::FULL_DISKS.repeat(2));
        }
        if self.regions {
            scenario.divide_into_regions(&mut Random::new(!seed).fork());
        }
        if self.member_changes {
            scenario.member_changes = random.number(2..=8);
            match seed % 8 {
                // The agents of a run with retirements expect no loss, and lasting cuts need a map of their own.
                0 if !self.losses && !self.lasting_cuts => scenario.add_retirements(random),
                1 => scenario.faults.extend(faults::FULL_DISKS),
                _ => {}
            }
        }
        if self.losses {
            scenario.add_losses(random);
        }
        if self.lasting_cuts {
            scenario.add_lasting_cuts(random);
        }
        if self.planned_stops {
            scenario.planned_stops_seed = Some(!seed.rotate_left(16));
        }
        if self.inspection {
            scenario.is_watched = true;
            scenario.workloads.push(workloads::talkative(self.losses));
        }
        if self.overlapping_commands {
            scenario.add_overlapping_commands(random);
        }
        if self.replacements {
            scenario.add_replacements(random);
        }
        if self.other_descriptions {
            let copies = scenario.faults.len().div_ceil(2);
            scenario.faults.extend(faults::OTHER_DESCRIPTIONS.repeat(copies));
        }
        if self.hung_disks {
            scenario.add_hung_disks(random);
        }
        scenario
    }
}
