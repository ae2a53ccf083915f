//! Inspect queries: what a place's agents are waiting for, and how far its batches have got.
//!
//! Nothing tracks where agents are, so a client that wants to find one asks every place. The leader
//! answers a query from its committed state.
//!
//! Each query does a bounded amount of work. If there is more, the answer contains a [`Bookmark`], and
//! the client sends another query from there. So the place keeps no state between queries.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use waypoint_machine::{FrameReport, MemoryReport, ProgramHash, SavedState, Site};

use crate::agent::report::{Outcome, Report};
use crate::agent::resident::Boundary;
use crate::agent::trail::Trail;
use crate::ids::{AgentId, LaunchKey, Name, PlaceId, ResidentId, Sequence, Timestamp};

/// A read-only query. Each variant's comment begins with the [`View`] that answers it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum InspectQuery {
    /// `Waits`, of the batches whose names begin with the prefix.
    Waits { prefix: Name, older_than: Duration, from: Bookmark },
    /// `Agents`. `only` is an [`AgentId::tag`].
    Agents { launch: LaunchKey, only: Option<u32>, from: Bookmark },
    /// `Sources`, which is empty if the place's node lacks the program.
    Sources(ProgramHash),

    // The rest go to a home.
    /// `Running`, `Unshown` or `Ended`. The view describes these agents, and the first few others that wait at the
    /// home.
    Launch { launch: LaunchKey, agents: Vec<AgentId> },
    /// `Batches`: the first few by name that begin with the prefix and come after `after`.
    Batches { prefix: Name, after: Name },
    /// `Failures`.
    Failures(Name),
    /// `SavedState`: a failed agent's whole state, from byte `from` on. The agent is `main`, or else the
    /// child at this position among the launch's reports. The position [`InspectQuery::LEFTOVERS`] gives the bytes
    /// of the launch's [`Leftovers`](crate::Leftovers) instead.
    SavedState { launch: LaunchKey, child: Option<u64>, from: u64 },
    /// `SavedState`, from the place that a `StateLeft` has named.
    LeftState { launch: LaunchKey, agent: AgentId, from: u64 },

    /// `Waits`, of the agents at this place that still wait for these answers.
    Addressees { prefix: Name, answers: Vec<Undelivered> },

    /// `Matches`, from a home. It needs version 15.
    Search(Box<super::search::Search>),
    /// `Visits`, from a home. `agent` is an [`AgentId::tag`], and `from` is at first 0. It needs version 15.
    Visits { launch: LaunchKey, agent: u32, from: u64 },
    /// The same for exactly this agent. It needs version 16.
    VisitsOf { launch: LaunchKey, agent: AgentId, from: u64 },
    /// `Namesakes`, from a home. `from` is at first 0. It needs version 16.
    Namesakes { launch: LaunchKey, tag: u32, from: u64 },
}

impl InspectQuery {
    pub const LEFTOVERS: u64 = u64::MAX;
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum View {
    Waits {
        groups: Vec<WaitGroup>,
        /// Each with its destination, which the client should then ask with an `Addressees` query.
        undelivered: Vec<(PlaceId, Undelivered)>,
        is_full: bool,
        /// Its nodes lack the memory or the disk for it to grow.
        is_short_of_room: bool,
        refuses_launches: Option<Shortfall>,
        /// Some failed children of launches that still run, each with its batch. Only in the first part.
        failed_children: Vec<(Name, Arc<Failed>)>,
        next: Option<Bookmark>,
    },
    Agents {
        agents: Vec<Seen>,
        program: Option<ProgramHash>,
        next: Option<Bookmark>,
    },
    /// Each file's name and text.
    Sources(Vec<(String, String)>),
    Running {
        /// Agents and servers, as far as the home has heard.
        live: u64,
        is_cancelled: bool,
        is_held: bool,
        waiting: Vec<Seen>,
        ended: Vec<AgentId>,
        /// The report on `main`, if it has failed.
        main_failure: Option<Box<Report>>,
        /// The first few reports on its other agents, and how many there are in all.
        failures: Vec<Report>,
        failures_count: u64,
    },
    Ended(Arc<Outcome>),
    /// The launch has ended, but its outcome cannot be shown yet.
    Unshown,
    Batches {
        batches: Vec<(Name, Tally)>,
        has_more: bool,
    },
    Failures {
        count: u64,
        first: Vec<Arc<Failed>>,
        failed_children: u64,
        children_of_running: Vec<Arc<Failed>>,
        children_of_ended: Vec<Arc<Failed>>,
        held: u64,
        groups: crate::command::failure_groups::FailureGroups,
        /// The home was lost while the batch existed, so some launches may have left no trace.
        may_be_incomplete: bool,
    },
    /// A part of the state's bytes, and how many more come after it. `None` if no state was kept.
    SavedState(Option<(SavedState, u64)>),
    /// The home had no room for this agent's state, which has stayed at this place.
    StateLeft(PlaceId, AgentId),
    /// A part of their bytes, and how many more come after it.
    Leftovers(Bytes, u64),
    Matches(Box<super::search::Matches>),
    Visits(Box<super::search::KeptVisits>),
    /// The living and failed agents that have the tag, and the position among the launch's reports to go on from.
    Namesakes(Vec<AgentId>, Option<u64>),
}

/// What a place lacks, and the number of the node that has least of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Shortfall {
    pub resource: Resource,
    pub node: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Resource {
    Memory,
    Disk,
}

/// An agent, as one place knows it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Seen {
    pub agent: AgentId,
    pub is_server: bool,
    pub place: PlaceId,
    /// Of two copies of an agent, the one with more hops is the newer. A home knows neither the hop
    /// count nor the trail.
    pub hops: u64,
    pub trail: Trail,
    pub wait: Waited,
    pub dump: Option<Box<AgentDump>>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AgentDump {
    pub frames: Vec<FrameReport>,
    pub image_bytes: u64,
    /// `None` for an agent that has another agent inside it.
    pub memory: Option<MemoryReport>,
}

/// A position in a walk. The walk goes through the variants in their order.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Bookmark {
    #[default]
    Start,
    Resident(ResidentId),
    Parked(LaunchKey, ResidentId),
    Outbox(PlaceId, Sequence),
    Queue(u64),
    Mailbox(PlaceId, LaunchKey, AgentId),
}

/// A wait that is in progress. Its times are durations, because places need not agree on the time of
/// day.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Waited {
    pub cause: Cause,
    pub towards: Option<PlaceId>,
    pub length: Option<Duration>,
    /// The length is a lower bound, because the wait may have begun under an earlier leader.
    pub is_at_least: bool,
    pub left: Option<Duration>,
    pub refusals: u64,
    /// The name of the outside resource that it waits for.
    pub resource: Option<Name>,
}

/// What an agent waits for. The earlier in this list, the more likely that it needs an operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// It has failed, and waits to be retried or cancelled.
    Held,
    /// The verdict on its hop.
    InDoubt,
    /// Its launch's home, to take what it has sent or to answer.
    Home,
    /// It has ended, and its home has yet to hear of that.
    Reporting,
    /// Its launch has ended, and a second place has yet to take a copy of the outcome.
    Copying,
    /// A table at another place.
    Table,
    /// An HTTP service or a database.
    Outside,
    /// Room at a place that has refused it as full.
    Refused,
    /// Credit to send or spawn more: for its messages to be received, or its launch to hold less.
    Credit,
    /// Its launch waits to be let in at its first place.
    NotStarted,
    /// Nothing: it is taking a step, or is in line for one.
    Running,
    /// The reply to a call through a `ref`.
    Reply,
    /// The end of another agent.
    Join,
    Message,
    Timer,
    /// An agent that runs inside it, by `agent(f)`, to leave or end.
    Inner,
    /// It is a server with nothing to do.
    Call,
    /// It is a whole launch, which has been cancelled and is waiting for its cleanups and handlers to end.
    Cleanup,
}

/// Waits that have one cause, and one place that they wait for.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WaitGroup {
    pub count: u64,
    /// Longest first.
    pub longest: Vec<Example>,
    /// What is wrong with the outside resource that they wait for.
    pub trouble: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Example {
    pub launch: LaunchKey,
    pub place: PlaceId,
    pub wait: Waited,
}

/// An answer to an agent that its home has been offering for `length` without a verdict. It is reported
/// separately, because neither the mailbox nor the agent's place counts that agent as waiting.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Undelivered {
    pub resident: ResidentId,
    pub length: Duration,
}

impl Undelivered {
    /// The most that one query asks about.
    pub const COUNT_MAX: usize = 8192;
}

/// One batch at one home.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    pub running: u64,
    /// How many of those are held.
    pub held: u64,
    pub done: u64,
    pub failed: u64,
    pub failed_children: u64,
    pub began: Option<Timestamp>,
    pub last_ended: Option<Timestamp>,
    /// The home stands in for a lost one, which may have had launches of this batch.
    pub is_lost: bool,
}

/// A summary of a failed agent. It is stored separately, so that listing failures needs no search of
/// the outcomes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Failed {
    /// The id of the agent's launch.
    pub id: Name,
    pub agent: AgentId,
    pub kind: String,
    pub message: String,
    pub site: Option<Site>,
    pub place: PlaceId,
    pub at: Timestamp,
}

impl Failed {
    const TEXT_BYTES_MAX: usize = 200;

    pub(crate) fn new(id: Name, report: &Report, at: Timestamp) -> Failed {
        let Report { agent, ref failure, place, .. } = *report;
        let [kind, message] =
            [&failure.kind, &failure.message].map(|it| Failed::cut(it).to_owned());
        Failed { id, agent, kind, message, site: failure.site(), place, at }
    }

    pub(crate) fn cut(text: &str) -> &str {
        &text[..text.floor_char_boundary(Failed::TEXT_BYTES_MAX)]
    }
}

impl Seen {
    pub(crate) fn new(agent: AgentId, place: PlaceId, wait: Waited) -> Seen {
        let (hops, trail) = Default::default();
        Seen { agent, is_server: false, place, hops, trail, wait, dump: None }
    }

    pub(crate) fn of(boundary: &Boundary, place: PlaceId, wait: Waited) -> Seen {
        let Boundary { agent, is_server, hops, ref trail, .. } = *boundary;
        Seen { is_server, hops, trail: trail.clone(), ..Seen::new(agent, place, wait) }
    }
}

impl Waited {
    pub(crate) fn new(cause: Cause, since: Option<Timestamp>, now: Timestamp) -> Waited {
        let length = since.map(|since| now.since(since));
        Waited {
            cause,
            towards: None,
            length,
            is_at_least: false,
            left: None,
            refusals: 0,
            resource: None,
        }
    }

    pub(crate) fn at_least(cause: Cause, length: Duration) -> Waited {
        Waited { length: Some(length), is_at_least: true, ..Waited::new(cause, None, Timestamp(0)) }
    }

    pub(crate) fn towards(self, place: PlaceId) -> Waited {
        Waited { towards: Some(place), ..self }
    }
}

impl WaitGroup {
    const EXAMPLES_MAX: usize = 3;

    pub fn absorb(&mut self, other: WaitGroup) {
        self.count += other.count;
        self.trouble = self.trouble.take().or(other.trouble);
        other.longest.into_iter().for_each(|example| self.consider(example));
    }

    pub fn add(&mut self, example: Example) {
        self.count += 1;
        self.consider(example);
    }

    /// Adds the example if it is among the longest. A launch is listed once, however many of its agents
    /// wait.
    fn consider(&mut self, example: Example) {
        let is_as_long = |each: &Example| each.wait.length >= example.wait.length;
        let rank = self.longest.partition_point(is_as_long);
        let is_its_launch = |each: &Example| each.launch == example.launch;
        if rank < WaitGroup::EXAMPLES_MAX && !self.longest[..rank].iter().any(is_its_launch) {
            self.longest.retain(|each| !is_its_launch(each));
            self.longest.insert(rank, example);
            self.longest.truncate(WaitGroup::EXAMPLES_MAX);
        }
    }
}
