//! Cancellation: stopping agents that may be at any place.
//!
//! A cancellation either *unwinds* or *kills*. Unwinding raises `Cancelled` once in each agent, whose handlers
//! then run as usual (`step/cancel.rs`). A kill ends agents and servers without running them, even if they are
//! unwinding. Neither touches an agent while it is in doubt.
//!
//! An agent does not tell its home when it hops, so a home that wants an agent stopped must tell every node
//! (`leader/hinting.rs`), and for an owner's command every place (`leader/announce.rs`). A place is sent a whole list with a
//! version number, and each list replaces the previous one. So a launch that has ended is simply missing from the next.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use waypoint_machine::{BUDGET_EXCEEDED, Failure};

use crate::ids::{AgentId, LaunchKey, Name, PlaceId, Timestamp};
use crate::store::shelf::{AnyShelf, Names, as_set};

/// The version that counts as heard from a lost place, so that no list of its own is heard again.
const LAST_VERSION: u64 = u64::MAX;

/// Why an agent must stop. Those that [`Cancellation::as_kill`] changes unwind it, and the others kill it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cancellation {
    Requested,
    MainFailed,
    /// Only servers are left.
    LaunchEnded,
    PlaceLost,
    TooManyAgents,
    TooMuchOutput,
    /// An earlier release has dropped messages for this agent. It is the only reason that stops one agent and lets
    /// the rest of the launch continue.
    MailboxFull,
    TooMuchKept,
    /// The launch cannot go on without more of a place than one launch may hold. See `leader/shares.rs`.
    OutOfRoom,
    /// Some letters from the launch's agents to their home were lost with a place.
    LettersLost,
    /// Every agent that is left waits for another, after one was lost with a place.
    WaitsForLostAgent,
    /// The same, after one was stopped with `Unsupported`.
    WaitsForStoppedAgent,
    /// The launch record was lost with its home, and cannot be rebuilt from the surviving agents.
    HomeLost,
    /// Only servers are left, but an agent that made or called one has failed. They may hold its work, so they
    /// are reported.
    EndedWithFailures,
    /// Senders wait for full mailboxes, and every other agent waits too. See `home/credits.rs`.
    Flooded,
    /// `Requested`, as a kill.
    Killed,
    /// `MainFailed`, as a kill.
    KilledWithMain,
    /// `WaitsForStoppedAgent`, as a kill.
    KilledWithStoppedAgent,
    /// Not a reason. Only a [`Boundary`](super::resident::Boundary) has it, to say that a cleanup has started its agent, in which
    /// `Cancelled` is therefore never raised. It needs format 15.
    PartOfCleanup,
    /// Another agent has called `cancel` on this one's handle. The rest of the launch goes on. It needs format 15.
    ByHandle,
    /// The same for the handle of `main`, which cancels the launch. It needs format 15.
    MainCancelled,
    /// Only marks the boundary of a caller whose hold a handle has ended, and which has yet to get its `Cancelled`.
    /// The announcement may come after the end of its inner agent. It needs format 16.
    DueByHandle,
}

/// A wait that a cancellation has ended. If the step finds that it is a cleanup's, it goes on. That happens only to a wait
/// that an earlier release has begun, since any other says beforehand that it is a cleanup's.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum InterruptedWait {
    Sleep { until: Timestamp, is_time_of_day: bool },
    Receive { seconds_left: Option<f64> },
    Join(AgentId),
}

/// What an owner kills.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Kill {
    Launch(LaunchKey),
    Batch(Name),
}

impl Cancellation {
    pub fn as_kill(self) -> Cancellation {
        match self {
            Cancellation::Requested | Cancellation::ByHandle | Cancellation::MainCancelled => {
                Cancellation::Killed
            }
            Cancellation::MainFailed => Cancellation::KilledWithMain,
            Cancellation::WaitsForStoppedAgent => Cancellation::KilledWithStoppedAgent,
            kill => kill,
        }
    }

    pub fn kills(self) -> bool {
        self.as_kill() == self
    }

    /// Itself, unless the agent's callers and children are spared.
    pub fn of_launch(self) -> Option<Cancellation> {
        Some(self).filter(|it| *it != Cancellation::ByHandle)
    }

    /// Whether it replaces an earlier one. A launch keeps its first reason, unless only the later one kills.
    pub fn outranks(self, earlier: Option<Cancellation>) -> bool {
        let rank = |it: Cancellation| (it.kills(), it.of_launch().is_some());
        earlier.is_none_or(|earlier| rank(self) > rank(earlier))
    }

    /// The one that remains if these come in turn.
    pub fn strongest<const N: usize>(all: [Option<Cancellation>; N]) -> Option<Cancellation> {
        all.into_iter().fold(None, |best, next| next.filter(|it| it.outranks(best)).or(best))
    }

    /// The type and the message of the report.
    pub fn describe(self) -> (&'static str, &'static str) {
        match self {
            Cancellation::Requested | Cancellation::Killed | Cancellation::PartOfCleanup => {
                ("Cancelled", "the launch was cancelled by its owner")
            }
            Cancellation::MainFailed | Cancellation::KilledWithMain => {
                ("Cancelled", "the launch's first agent failed")
            }
            Cancellation::ByHandle | Cancellation::DueByHandle => {
                ("Cancelled", "the agent was cancelled through its handle")
            }
            Cancellation::MainCancelled => {
                ("Cancelled", "the launch was cancelled through the handle of its first agent")
            }
            Cancellation::LaunchEnded => ("Cancelled", "the launch has ended"),
            Cancellation::EndedWithFailures => {
                ("Cancelled", "the launch has ended, after one of its agents failed")
            }
            Cancellation::TooManyAgents => (
                BUDGET_EXCEEDED,
                "the launch has too many agents at once: join some, or raise --max-children",
            ),
            Cancellation::PlaceLost => (
                "PlaceLost",
                "a place that it depended on was declared lost; any state shown is the newest that survives, and may be stale",
            ),
            Cancellation::LettersLost => (
                "PlaceLost",
                "some of the launch's messages or output were lost with a place, so all of it was stopped; any state shown may be stale",
            ),
            Cancellation::WaitsForLostAgent => (
                "PlaceLost",
                "another agent of the launch was lost with a place, and all those that were left waited for each other with no timeout, so they were stopped",
            ),
            Cancellation::WaitsForStoppedAgent | Cancellation::KilledWithStoppedAgent => (
                "Unsupported",
                "another agent of the launch did something that is not supported, and all those that were left waited for each other with no timeout, so they were stopped",
            ),
            Cancellation::HomeLost => (
                "PlaceLost",
                "the place where the launch started was declared lost, and its record with it; it may have run in part, or to its end, and any state shown may be stale",
            ),
            Cancellation::TooMuchOutput => (
                BUDGET_EXCEEDED,
                "the launch has printed over 64 MiB, and the rest of its output was dropped",
            ),
            Cancellation::MailboxFull => (
                BUDGET_EXCEEDED,
                "the agent's mailbox is full: receive sooner, or raise --max-mailbox",
            ),
            Cancellation::Flooded => (
                BUDGET_EXCEEDED,
                "a mailbox is full, and none of the launch's agents can go on to empty it: receive sooner, or raise --max-mailbox (for the count) or --max-memory (for the size)",
            ),
            Cancellation::OutOfRoom => (
                BUDGET_EXCEEDED,
                "the launch has outgrown the room at a place, and cannot go on without more: hold fewer or smaller agents, messages and results at once, or use hosts with more memory",
            ),
            Cancellation::TooMuchKept => (
                BUDGET_EXCEEDED,
                "the launch's ended agents have left too much: return less, or raise --max-memory",
            ),
        }
    }
}

/// Whether the agent has ended as [`Cancellation::ByHandle`] means it to, which is no failure of its launch.
pub fn is_cancelled_by_handle(failure: &Failure) -> bool {
    !failure.is_exception
        && (&*failure.kind, &*failure.message) == Cancellation::ByHandle.describe()
}

/// A whole launch, or one of its agents.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Target {
    pub launch: LaunchKey,
    pub agent: Option<AgentId>,
}

impl Target {
    /// The map's entry for the whole launch, or else for this agent.
    pub(crate) fn find<'a, T>(
        map: &'a BTreeMap<Target, T>,
        launch: &LaunchKey,
        agent: Option<AgentId>,
    ) -> Option<&'a T> {
        if map.is_empty() {
            return None;
        }
        let get = |agent| map.get(&Target { launch: launch.clone(), agent });
        get(None).or_else(|| get(agent))
    }
}

/// What a letter cancels. The letters to all places share one.
pub type CancellationList = Arc<Vec<(Target, Cancellation)>>;

/// The part of a list that owners have asked for.
pub fn owners_only(all: &[(Target, Cancellation)]) -> CancellationList {
    let is_owners = |it| matches!(it, Cancellation::Requested | Cancellation::Killed);
    Arc::new(all.iter().filter(|(_, it)| is_owners(*it)).cloned().collect())
}

/// From format 16 on, the cancellations that a home's letters have: those that an owner has waited for.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Listed {
    /// That of the home's [`Cancellations`] when this last changed.
    pub version: u64,
    pub launches: BTreeMap<LaunchKey, Cancellation>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cancellations {
    #[serde(with = "as_set")]
    pub cancelled_batches: Names,
    /// Those of the cancelled batches that have been killed.
    #[serde(with = "as_set")]
    pub killed_batches: Names,
    pub issued: BTreeMap<Target, Cancellation>,
    pub(crate) version: u64,
    /// The version that each place was last sent, unless that list was empty.
    pub announced: BTreeMap<PlaceId, u64>,
    pub(crate) heard_versions: BTreeMap<PlaceId, u64>,
    /// The cancellations that this place has received, each with the place that sent it.
    pub heard: BTreeMap<Target, (Cancellation, PlaceId)>,
}

impl Cancellations {
    pub fn issue(&mut self, target: Target, cancellation: Cancellation) {
        let earlier = self.issued.get(&target).copied();
        if earlier != Some(cancellation) && (cancellation.kills() || earlier.is_none()) {
            self.issued.insert(target, cancellation);
            self.version += 1;
        }
    }

    pub fn of_batch(&self, batch: &Name) -> Option<Cancellation> {
        self.cancelled_batches.contains(batch).then(|| match self.killed_batches.contains(batch) {
            true => Cancellation::Killed,
            false => Cancellation::Requested,
        })
    }

    pub fn issued_for(&self, launch: &LaunchKey) -> Option<Cancellation> {
        Target::find(&self.issued, launch, None).copied()
    }

    pub fn withdraw(&mut self, launch: &LaunchKey) {
        let first = Target { launch: launch.clone(), agent: None };
        let last = Target { launch: launch.clone(), agent: Some(AgentId(u128::MAX)) };
        if self.issued.extract_if(first..=last, |_, _| true).count() > 0 {
            self.version += 1;
        }
    }

    pub fn withdraw_one(&mut self, target: &Target) {
        self.version += u64::from(self.issued.remove(target).is_some());
    }

    pub fn forget(&mut self, batch: &Name) {
        self.cancelled_batches.remove(batch);
        self.killed_batches.remove(batch);
        self.heard.retain(|target, (_, source)| {
            target.launch.batch != *batch || self.heard_versions.get(source) != Some(&LAST_VERSION)
        });
        if self.issued.extract_if(.., |target, _| target.launch.batch == *batch).count() > 0 {
            self.version += 1;
        }
    }

    pub fn hear(
        &mut self,
        from: PlaceId,
        version: u64,
        predecessors: &[PlaceId],
        cancellations: &[(Target, Cancellation)],
    ) {
        let heard_version = self.heard_versions.entry(from).or_default();
        if version > *heard_version {
            *heard_version = version;
            let is_lost = |place: &PlaceId| self.heard_versions.get(place) == Some(&LAST_VERSION);
            self.heard.retain(|_, (_, source)| {
                is_lost(source) || (*source != from && !predecessors.contains(source))
            });
            self.heard
                .extend(cancellations.iter().map(|(target, it)| (target.clone(), (*it, from))));
        }
    }

    /// Hears no more from a lost place, and drops its list. But an owner may have been told that every
    /// place knows of its cancellation, and the stand-in announces that only later. So those stay until
    /// it does, or until the batch is forgotten. A launch keeps its first reason to stop, so the owner's
    /// cancellation may be listed under any reason that stops a whole launch.
    pub fn fence(&mut self, lost: PlaceId, is_forgotten: impl Fn(&Name) -> bool) {
        self.heard_versions.insert(lost, LAST_VERSION);
        self.heard.retain(|target, (_, source)| {
            *source != lost || (target.agent.is_none() && !is_forgotten(&target.launch.batch))
        });
    }

    /// Takes over a retired place's cancellations. The next announcement replaces the list that the
    /// retired place sent last.
    pub fn absorb(&mut self, other: Cancellations) {
        self.issued.extend(other.issued);
        self.announced.extend(other.announced.into_keys().map(|place| (place, 0)));
        self.version += u64::from(other.version > 0);
    }

    /// A copy that can be sent to another place.
    pub fn in_memory(&self) -> Cancellations {
        let mut copy = self.clone();
        copy.cancelled_batches.load_all();
        copy.killed_batches.load_all();
        copy
    }

    pub fn entries(&self) -> usize {
        self.issued.len() + self.heard.len()
    }

    /// The memory that it takes for the places that it has sent lists, and that have sent it theirs.
    pub fn channel_bytes(&self) -> usize {
        2 * size_of::<(PlaceId, u64)>() * (self.announced.len() + self.heard_versions.len())
    }

    pub fn version(&self) -> u64 {
        self.version
    }
}
