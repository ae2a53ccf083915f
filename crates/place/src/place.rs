//! One replica of a place, as its node drives it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use waypoint_machine::{Program, ProgramHash};

use crate::backstop::Backstop;
use crate::command::{Command, Reply, Ticket};
use crate::directory::Directory;
use crate::ids::{Moment, PlaceId, Timestamp};
use crate::leader::{Hint, Hints, Leader, SteadyClock};
use crate::long::{Step, Stepped};
use crate::message::Message;
use crate::place_summary::PlaceSummary;
use crate::state::{Malformed, State, Summary};
use crate::stored::{self, Elided};

/// What a leader needs to know of the world around it.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    pub now: Moment,
    pub wall_clock: Timestamp,
    pub directory: &'a Arc<Directory>,
    pub map_freshness: MapFreshness,
    /// It must hold all that the place's state names, and that of each message and command given.
    pub programs: &'a HashMap<ProgramHash, Arc<Program>>,
    pub hints: &'a Hints,
    /// Whether the node has enough agents under way to keep it working. Its homes then hold their
    /// launches back, and take few more.
    pub is_saturated: bool,
    /// Whether it has far more than that. Only a trickle of launches starts here then.
    pub is_congested: bool,
    /// Whether the node is short of memory or disk. No launch is recorded here then.
    pub is_short_of_room: bool,
    /// Whether it is disk that it lacks. Arrivals are refused as full then, too.
    pub is_short_of_disk: bool,
    /// Whether the node's disk or link makes it far slower than its neighbours.
    pub is_impaired: bool,
    /// How long a verdict may take for distance alone, with no queue anywhere.
    pub transit: Duration,
    pub backstop: &'a dyn Backstop,
}

/// What the node knows about whether its directory is current.
#[derive(Clone, Copy, Debug, Default)]
pub struct MapFreshness {
    /// The directory shows every change that was made before this moment.
    pub confirmed_at: Option<Moment>,
    /// When the node last started or woke from a pause, during which it may have missed a change.
    pub suspect_since: Moment,
    /// By then any peer that can reach it has told it so.
    pub suspect_until: Moment,
}

pub enum Output {
    /// A step waits for a later [`MapFreshness::confirmed_at`]. Call [`Place::advance`] once there is one.
    ConfirmMap,
    /// For the leader of the place that answers for `message.to`. A retry is a sign that the
    /// message has been going to the wrong node.
    Send {
        message: Message,
        is_retry: bool,
    },
    Reply {
        ticket: Ticket,
        reply: Reply,
    },
    Run(Box<Step>),
    /// For every node, this one included. It may be lost.
    Broadcast(Hint),
    /// An agent from here was accepted, this long after it was first offered, less the time that the
    /// verdict was held. For display only.
    Hopped(Duration),
}

/// A record to replicate. Once it is polled it must be committed next, or the place deposed.
pub struct Proposal {
    pub record: Bytes,
    /// The code that it brings to the place, which a replica must store before it stores the record.
    pub programs: BTreeSet<ProgramHash>,
}

/// What this replica has committed as a leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    /// Agents accepted from another place.
    pub hops: u64,
    /// Agents refused here.
    pub refusals: u64,
    pub steps: u64,
    /// Those that were too long for the place's own thread.
    pub long_steps: u64,
    /// Those that a home took for a machine that was lent to it.
    pub steps_at_home: u64,
    pub letters: u64,
    /// Those whose home this is.
    pub launches_ended: u64,
    /// Those of them that have a failure for their result.
    pub launches_failed: u64,
}

impl std::ops::AddAssign for Counters {
    fn add_assign(&mut self, other: Counters) {
        self.hops += other.hops;
        self.refusals += other.refusals;
        self.steps += other.steps;
        self.long_steps += other.long_steps;
        self.steps_at_home += other.steps_at_home;
        self.letters += other.letters;
        self.launches_ended += other.launches_ended;
        self.launches_failed += other.launches_failed;
    }
}

/// Inputs for a leader are ignored by a replica that does not lead. After any input, call
/// [`Place::advance`], then poll for a proposal and for outputs, then ask for the next deadline.
pub struct Place {
    committed: State,
    leader: Option<Box<Leader>>,
}

impl Place {
    pub fn new(state: State) -> Place {
        Place { committed: state, leader: None }
    }

    /// The committed state.
    pub fn state(&self) -> &State {
        &self.committed
    }

    /// The committed state, for a checkpoint. It also frees the rows that writes have replaced.
    pub fn copy_state(&mut self) -> State {
        self.committed.tables.catch_up();
        self.committed.clone()
    }

    /// Moves what lasts into new memory, and changes nothing else. It is for a place that is quiet.
    ///
    /// What was made in busy times lies scattered among much that has since been freed, and keeps the
    /// allocator from giving any of that back. Copies that are made together lie together.
    pub fn repack(&mut self) {
        self.committed.tables.catch_up().repack();
        self.committed = self.committed.clone();
        if let Some(leader) = &mut self.leader {
            leader.repack(&self.committed);
        }
    }

    pub fn is_leading(&self) -> bool {
        self.leader.is_some()
    }

    /// Call it once every record of earlier leaders has been applied. The seed must be new each time.
    /// `heard` is the place's steady clock, if this replica has heard of it. Returns the clock that it leads by.
    pub fn lead(
        &mut self,
        context: Context<'_>,
        seed: [u8; 32],
        heard: Option<SteadyClock>,
    ) -> SteadyClock {
        let leader = Leader::new(&self.committed, context, seed, heard);
        self.leader.insert(Box::new(leader)).steady_clock()
    }

    /// Drops all that was not committed. Commands that have no reply yet will get none from here.
    pub fn depose(&mut self) {
        self.leader = None;
    }

    /// Applies the next record. At a leader, it is always that leader's own oldest proposal.
    pub fn handle_committed(
        &mut self,
        context: Context<'_>,
        record: &Bytes,
    ) -> Result<Counters, Malformed> {
        if let Some(leader) = &mut self.leader {
            return Ok(leader.handle_committed(&mut self.committed, context, record));
        }
        self.committed.apply_record(record).map(|()| Counters::default())
    }

    /// Whether a record can be read, and needs no code but what it is said to. One that fails must
    /// never reach a log, where it would stop every replica.
    pub fn can_read(record: &[u8], programs: &[ProgramHash]) -> bool {
        let mut has_code = true;
        let read = stored::decode_without_images(record, |change| {
            has_code &= change.programs().all(|hash| programs.contains(&hash));
        });
        read.is_ok() && has_code
    }

    /// A record that has been applied here, without the images of agents that have left since.
    pub fn elide(&self, record: &Bytes) -> Elided {
        stored::elide(record, &self.committed)
    }

    pub fn handle_message(&mut self, context: Context<'_>, message: Message) {
        if let Some(leader) = &mut self.leader {
            leader.handle_message(&self.committed, context, message);
        }
    }

    /// `at` is this place, or a retired one that it answers for.
    pub fn handle_command(&mut self, ticket: Ticket, at: PlaceId, command: Command) {
        if let Some(leader) = &mut self.leader {
            leader.handle_command(ticket, at, command);
        }
    }

    pub fn handle_stepped(&mut self, context: Context<'_>, stepped: Stepped) {
        if let Some(leader) = &mut self.leader {
            leader.handle_stepped(context, stepped);
        }
    }

    /// The node has been sent a new hint. Says whether that has given the place anything to do.
    pub fn handle_hints(&mut self, hints: &Hints) -> bool {
        self.leader.as_mut().is_some_and(|leader| leader.stop_hinted_sleepers(hints))
    }

    /// What was sent to this place, or to those that it answers for, may have been lost: it has a
    /// new leader, or a connection to it broke. This only hastens the retries.
    pub fn handle_rerouted(&mut self, context: Context<'_>, place: PlaceId) {
        if let Some(leader) = &mut self.leader {
            leader.handle_rerouted(context, place);
        }
    }

    /// Does what is due, and a bounded amount of the work that waits.
    pub fn advance(&mut self, context: Context<'_>) {
        if let Some(leader) = &mut self.leader {
            leader.advance(&self.committed, context);
        }
    }

    pub fn poll_proposal(&mut self, now: Moment) -> Option<Proposal> {
        self.leader.as_mut()?.poll_proposal(now)
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.leader.as_mut()?.poll_output()
    }

    /// When it next has something to do without any input. It may be now.
    pub fn next_deadline(&self, now: Moment) -> Option<Moment> {
        self.leader.as_ref()?.next_deadline(now)
    }

    /// How many agents it has recently offered or has yet to run: a measure of the work under way
    /// that leaves out sleepers, and those in doubt towards a place that has long been silent.
    pub fn agents_under_way(&self) -> usize {
        self.leader.as_ref().map_or(0, |leader| leader.agents_under_way())
    }

    /// The code that a leader has been given work for, and that no proposal names yet.
    pub fn programs_not_proposed(&self) -> impl Iterator<Item = ProgramHash> + '_ {
        self.leader.iter().flat_map(|leader| leader.programs_not_proposed())
    }

    /// Of what is committed.
    pub fn place_summary(&self, now: Moment) -> PlaceSummary {
        let oldest_doubt = self.leader.as_ref().and_then(|leader| leader.oldest_doubt(now));
        PlaceSummary::of(&self.committed, oldest_doubt)
    }

    /// For display only: a leader's includes what it has yet to commit.
    pub fn summary(&self) -> Summary {
        let state = self.leader.as_ref().map_or(&self.committed, |leader| leader.speculative());
        // A leader that has been deposed, and does not know it, may well think that it has forgotten.
        Summary { is_halted: self.committed.is_halted, ..state.summary() }
    }
}
