//! The features of a run: what it has on top of the cluster, workloads and faults that its seed draws.
//!
//! Each is a flag of the simulator's command. A seed and its flags together determine a run.

use crate::random::Random;
use crate::scenario::{Scenario, default_settings_with_relays};
use crate::{faults, workloads};

// Every feature is off, because one that joined the lists from which seeds draw would redraw every
// seed's scenario (journal/decisions/29-models.md, journal/decisions/86-seeds-into-scenarios.md). `suite` turns most
// of them on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::Parser, serde::Serialize)]
#[command(next_help_heading = "Features", about = None, long_about = None)]
pub struct Features {
    // It gave 32 elections a seed instead of about 12, and overwrote a log's tail in 40% of seeds
    // instead of 12% (journal/decisions/20-simulator.md). It is off to keep plain seeds as they are, and a
    // seed takes 0.27 s with it against 0.14 s. Use it after a change to replication.
    /// Hundreds of short faults under constant writes, with timeouts barely longer than a round trip.
    #[arg(long, conflicts_with = "timed")]
    pub frenzy: bool,
    // It checks that doubt ends within 10 s of the last fault. Of 1,000 seeds, 252 had a hop in
    // doubt at that point (journal/decisions/29-models.md). It is off to keep plain seeds as they are. Use it
    // after a change to timeouts or retries.
    /// The nodes have their default settings, so recovery from the faults has a time limit.
    #[arg(long)]
    pub timed: bool,
    // It holds relays to that time limit. It found K4d in 1 of 200 seeds with lasting cuts
    // (journal/decisions/114-how-the-fault-tests-differ.md). It is off to keep plain seeds as they are. Use
    // it after a change to the overlay.
    /// A timed run uses relays, as a large cluster does. Other runs use them in half of the seeds.
    #[arg(long, requires = "timed")]
    pub relays: bool,
    // It checks that each place stays in its region, on three hosts (journal/decisions/47-regions.md). Its
    // gain was not measured. It is off to keep plain seeds as they are. Use it after a change to
    // placement.
    /// The nodes are divided into regions.
    #[arg(long)]
    pub regions: bool,
    // A few places hide whatever grows with their number (journal/bugs/LM4-one-launch-cancels-its-children.md). It is off
    // because a seed takes many times as long. Use it after a change to what a place tells all the others.
    /// The cluster has 200 places.
    #[arg(long, conflicts_with_all = ["retirements", "losses", "lasting_cuts", "member_changes", "overlapping_commands"])]
    pub many_places: bool,

    // It found a node that missed the map for ever, in 2 of its first 200 seeds
    // (journal/decisions/22-retirement.md). It is off to keep plain seeds as they are. Use it after a change
    // to retirement or to a place's state.
    /// Places retire.
    #[arg(long, conflicts_with = "losses")]
    pub retirements: bool,
    // It checks loss recovery, and caught a planted bug at its 5th seed
    // (journal/decisions/27-losing-a-place.md). It is off to keep plain seeds as they are. Use it after a
    // change to loss recovery or salvage.
    /// Places are declared lost.
    #[arg(long)]
    pub losses: bool,
    // It caught, at its 9th seed, a resumed hop in doubt that `--losses` alone had missed
    // (journal/decisions/27-losing-a-place.md). It is off to keep plain seeds as they are. Use it after a
    // change to how such hops end.
    /// A place that is about to be lost withholds its verdicts, instead of its letters.
    #[arg(long, requires = "losses")]
    pub lost_verdicts: bool,
    // It checks that no launch runs on without its message (journal/bugs/KN8-a-message-went-with-its-home.md). It is
    // off to keep other seeds as they are. Use it after a change to witnesses, or to how launches are judged.
    /// Adds launches that are sent a message at a home that may be lost.
    #[arg(long, requires = "losses")]
    pub approvals: bool,
    // It checks moves of replicas. The entry journal/decisions/26-seats.md lists the bugs that its first
    // 7,000 seeds found. It is off to keep plain seeds as they are. Use it after a change to
    // membership.
    /// An operator adds and removes nodes. In some seeds places retire or disks fill up as well.
    #[arg(long)]
    pub member_changes: bool,
    // It caught a planted rule for removals in 17 of 40 seeds
    // (journal/decisions/66-removing-a-silent-node.md). It is off to keep plain seeds as they are, and about
    // 105 of 400 seeds meet a known issue with it (journal/decisions/114-how-the-fault-tests-differ.md). Use
    // it after a change to the operator's commands.
    /// Several operators add and remove nodes, and add, retire and lose places, all at once.
    #[arg(long)]
    pub overlapping_commands: bool,
    // It found a replaced node that could never get the map again
    // (journal/decisions/98-replacing-a-node-that-stays-down.md). Its gain has no figure. It is off to keep
    // plain seeds as they are. Use it after a change to how the coordinator chooses moves.
    /// Nodes that stay down for a few seconds are replaced, and come back with any disk.
    #[arg(long, conflicts_with_all = ["timed", "lasting_cuts"])]
    pub replacements: bool,
    // It checks moves that no operator began (journal/decisions/330-replicas-follow-load.md). It is off to
    // keep plain seeds as they are. Use it after a change to how the coordinator chooses moves.
    /// Replicas move away from any node that has work.
    #[arg(long, conflicts_with_all = ["timed", "lasting_cuts"])]
    pub spreading: bool,
    // It checks the handover at a planned stop (journal/decisions/51-upgrades.md), and helped to find
    // journal/bugs/K2b-exclusions-that-stalled-a-group.md. Its gain was not measured. It is off to keep
    // plain seeds as they are. Use it after a change to transfers of leadership.
    /// Nodes are also stopped on purpose.
    #[arg(long)]
    pub planned_stops: bool,
    // It checks that inspection (journal/decisions/58-looking.md) and tracing
    // (journal/decisions/62-paths-and-memory-reports.md) change no answer. Its gain was not measured. It is
    // off to keep plain seeds as they are. Use it after a change to either.
    /// Operators inspect the places throughout the run, and some launches are traced.
    #[arg(long)]
    pub inspection: bool,
    // It checks that a backup's copies fit together (journal/decisions/130-backups.md). It is off to keep plain
    // seeds as they are. Use it after a change to backups or to a place's state.
    /// An operator takes a backup during the storm, and restores it on other nodes.
    #[arg(long)]
    pub backups: bool,
    // It checks that nothing outside the cluster happens twice (journal/decisions/221-outside-calls.md). It is off to
    // keep plain seeds as they are. Use it after a change to messages from outside, or to calls on resources.
    /// Adds launches that are sent messages from outside, and that call services and databases.
    #[arg(long, conflicts_with_all = ["losses", "overlapping_commands"])]
    pub outside: bool,
    // It checks that no transaction commits after its launch's outcome (journal/decisions/540-the-leader-owns-every-attempt.md).
    // It is off to keep other seeds as they are. Use it after a change to kills, or to how attempts are withdrawn.
    /// Also kills launches in the middle of their transactions.
    #[arg(long, requires = "outside")]
    pub killed_callers: bool,
    // It checks that no call has an effect after `TimeoutError`, and that a rate is kept (journal/decisions/920-deadlines.md).
    // It is off to keep other seeds as they are. Use it after a change to deadlines, rates or `handle.cancel`.
    /// Also adds launches that give their calls deadlines, call a service that has a rate, and cancel their children.
    #[arg(long, requires = "outside")]
    pub deadlines: bool,

    // It checks that a full disk loses nothing. In journal/decisions/25-segments.md, 150 of 600 seeds filled
    // disks, with no violation. It is off to keep plain seeds as they are. Use it after a change to
    // how a node handles a lack of room.
    /// Disks fill up, in every third seed.
    #[arg(long)]
    pub full_disks: bool,
    // It checks that a log and a store are used only together (journal/decisions/180-flushes.md). It is off to
    // keep plain seeds as they are. Use it after a change to checkpoints or snapshots.
    /// A store fills up, or is rolled back, apart from its log.
    #[arg(long)]
    pub store_faults: bool,
    // It checks that places fail over in 5 s, which 625 hangs passed in journal/decisions/69-hung-disks.md.
    // It is off to keep plain seeds as they are, and 21 of 400 seeds meet K2c with it
    // (journal/decisions/114-how-the-fault-tests-differ.md). Use it after a change to how failures are
    // detected.
    /// Disks hang. In some seeds nothing else goes wrong, and places must then fail over in time.
    #[arg(long)]
    pub hung_disks: bool,
    // It checks that a node never takes that file for the committed map
    // (journal/bugs/R1-tokens-erased.md). Its gain was not measured. It is off to keep plain seeds as
    // they are. Use it after a change to how a node starts.
    /// Nodes start from a `cluster.json` of another time.
    #[arg(long)]
    pub other_descriptions: bool,
    // It checks progress while links stay cut. Before there were detours, 25 of 55 seeds got stuck
    // (journal/decisions/56-detours.md). It is off to keep plain seeds as they are. Use it after a change to
    // routing, recovery or moves.
    /// Some links fail for good.
    #[arg(long, conflicts_with_all = ["regions", "retirements", "losses"])]
    pub lasting_cuts: bool,

    // It checks references (journal/decisions/23-mailboxes.md). No entry covers this flag, and its gain was
    // not measured. It is off to keep plain seeds as they are. Use it after a change to references.
    /// Adds agents that pass references from one to the next.
    #[arg(long)]
    pub references: bool,
    // Its agents take about 70 steps at their home in a seed, and it caught a planted bug at its
    // first seed (journal/decisions/55-talk.md). It is off to keep plain seeds as they are. Use it after a
    // change to messages.
    /// Adds agents that do little but exchange messages.
    #[arg(long)]
    pub conversations: bool,
    // Its agents take about 290 steps at their home in a seed, and wake each other there
    // (journal/decisions/55-talk.md). It is off to keep plain seeds as they are. Use it after a change to
    // messages.
    /// Adds launches in which several agents talk to one.
    #[arg(long)]
    pub tellers: bool,
    // It checks that steps on several threads stay isolated (journal/decisions/200-parallel-steps.md). It is off
    // to keep plain seeds as they are. Use it after a change to the gate, to locks or to tables.
    /// Adds launches whose agents scan and write the same rows at once.
    #[arg(long, conflicts_with = "losses")]
    pub stocktakes: bool,
    // It gives the check on the order of times many steps to compare (journal/decisions/810-tickets.md). It is off
    // to keep plain seeds as they are. Use it after a change to the gate, to the line or to clocks.
    /// Adds launches whose short and long steps read the time, and then write or send.
    #[arg(long, conflicts_with = "losses")]
    pub stampers: bool,
    // It checks the order of times for steps that only read (journal/decisions/1060-a-microsecond-for-each-reading.md).
    // It is off because that order needs hosts' clocks to stay close. Use it after a change to the gate or to tickets.
    /// Adds launches whose steps read the time and a counter, and keeps hosts' clocks within a second of each other.
    #[arg(long, conflicts_with = "losses")]
    pub auditors: bool,
    // It checks that every handler runs once, to its end (journal/decisions/136-cancelling-unwinds.md). It is
    // off to keep plain seeds as they are. Use it after a change to cancellation or to messages.
    /// Adds launches whose agents undo their work when they are cancelled.
    #[arg(long, conflicts_with = "losses")]
    pub unwinding: bool,
    // It checks that a cancellation cuts no cleanup short (journal/decisions/820-cancelled-only-outside-cleanups.md).
    // It is off to keep plain seeds as they are. Use it after a change to cancellation.
    /// Adds launches that are cancelled while their agents, and the agents that those start, clean up.
    #[arg(long, conflicts_with = "losses")]
    pub cleanups: bool,
    // It checks that a held step leaves nothing, and that a retry repeats nothing
    // (journal/decisions/230-holding-a-failed-agent.md). It is off to keep plain seeds as they are. Use it after a
    // change to holds, or to how a step fails.
    /// Adds launches whose agents are held when they fail, and are retried.
    #[arg(long)]
    pub holds: bool,

    // It checks that no fault changes how such a launch ends (journal/decisions/145-senders-wait.md). It is off
    // because another workload changes what every seed does. Use it after changing credits or mailboxes.
    /// Adds launches whose senders keep running out of credit.
    #[arg(long)]
    pub credits: bool,

    // It checks that a node keeps every promise while its packets wait (journal/bugs/LM13-a-lagging-node.md). It is
    // off to keep plain seeds as they are. Use it after a change to the node's scheduler, or to the server's loop.
    /// A few inputs are a backlog for every node, and its host then holds back packets and commands.
    #[arg(long)]
    pub backlogs: bool,

    // It keeps known issues from hiding new bugs or passing for planted ones
    // (journal/decisions/114-how-the-fault-tests-differ.md). Its gain was not measured. No reason for its
    // being off is recorded, but it would also excuse a known issue that had spread. Use it on
    // seeds that `expected-failures` does not cover.
    /// A run that shows only a known issue does not fail. This is for finding other bugs, and changes nothing else.
    #[arg(long)]
    pub known_issues: bool,
}

impl Features {
    /// Reads flags as the command does, such as `"--frenzy --losses"`.
    pub fn from_flags(flags: &str) -> Features {
        Features::try_from_flags(flags).unwrap_or_else(|error| panic!("{error}"))
    }

    pub(crate) fn try_from_flags(flags: &str) -> Result<Features, clap::Error> {
        let words = std::iter::once("features").chain(flags.split_whitespace());
        clap::Parser::try_parse_from(words)
    }

    /// The flags that choose these features.
    pub fn flags(self) -> String {
        let fields = serde_json::json!(self);
        let chosen = fields.as_object().into_iter().flatten().filter(|(_, is_on)| **is_on == true);
        Vec::from_iter(chosen.map(|(name, _)| format!("--{}", name.replace('_', "-")))).join(" ")
    }

    pub(crate) fn draw_scenario(self, seed: u64, random: &mut Random) -> Scenario {
        let mut scenario = Scenario::draw(random);
        scenario.vary_later_settings(&mut Random::new(!seed));
        scenario.vary_relaying(&mut Random::new(!seed.rotate_left(32)));
        scenario.workloads.extend(self.references.then_some(workloads::REFERENCES));
        scenario.workloads.extend(self.conversations.then(|| workloads::talkative(self.losses)));
        scenario.workloads.extend(self.tellers.then_some(workloads::TELLERS));
        scenario.workloads.extend(self.credits.then(|| workloads::short_of_credit(self.losses)));
        scenario.workloads.extend([workloads::STOCKTAKE; 3].iter().filter(|_| self.stocktakes));
        scenario.workloads.extend([workloads::STAMPERS; 3].iter().filter(|_| self.stampers));
        scenario.workloads.extend([workloads::AUDITORS; 3].iter().filter(|_| self.auditors));
        scenario.has_close_clocks = self.auditors;
        scenario.takes_a_backup = self.backups;
        scenario.sends_approvals = self.approvals;
        scenario.uses_outside = self.outside;
        scenario.kills_callers = self.killed_callers;
        scenario.has_deadlines = self.deadlines;
        scenario.workloads.extend([workloads::BORROWERS; 3].iter().filter(|_| self.unwinding));
        scenario.workloads.extend([workloads::TIDIERS; 3].iter().filter(|_| self.cleanups));
        scenario.workloads.extend([workloads::STUMBLERS; 3].iter().filter(|_| self.holds));
        scenario.allows_known_issues = self.known_issues;
        if self.many_places {
            scenario.add_many_places();
        }
        if self.timed {
            scenario.keep_default_settings();
        }
        if self.relays {
            scenario.settings = default_settings_with_relays();
        }
        if self.backlogs {
            scenario.holds_work = true;
            scenario.settings.waiting_inputs_max = 0;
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
        if self.store_faults {
            scenario.faults.extend(faults::STORES.repeat(3));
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
        if self.spreading {
            scenario.add_spreading(random);
        }
        if self.other_descriptions {
            let copies = scenario.faults.len().div_ceil(2);
            scenario.faults.extend(faults::OTHER_DESCRIPTIONS.repeat(copies));
        }
        if self.hung_disks {
            scenario.add_hung_disks(random);
        }
        if self.regions {
            scenario.map = (*scenario.map).clone().with_registries().into();
        }
        scenario
    }
}
