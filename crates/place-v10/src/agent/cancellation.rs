//! Cancellation: stopping agents that may be at any place.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use waypoint_primitives::ids::{AgentId, LaunchKey, Name, PlaceId};

/// The version that counts as heard from a lost place, so that no list of its own is heard again.
const LAST_VERSION: u64 = u64::MAX;

/// Why an agent must stop. It stops at its next wait, but never while it is in doubt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cancellation {
    Requested,
    MainFailed,
    /// Only servers are left.
    LaunchEnded,
    PlaceLost,
    TooManyAgents,
    TooMuchOutput,
    /// This is the only reason that stops one agent and lets the rest of the launch continue.
    MailboxFull,
    TooMuchKept,
    /// The launch is much of the reason why a place has no room left. See `leader/room.rs`.
    OutOfRoom,
    /// Some letters from the launch's agents to their home were lost with a place.
    LettersLost,
    /// Every agent that is left waits for another, after one was lost with a place.
    WaitsForLostAgent,
    /// The launch record was lost with its home, and cannot be rebuilt from the surviving agents.
    HomeLost,
    /// Only servers are left, but an agent that made or called one has failed. They may hold its work, so they
    /// are reported.
    EndedWithFailures,
}

impl Cancellation {
    /// The type and the message of the report.
    pub fn describe(self) -> (&'static str, &'static str) {
        match self {
            Cancellation::Requested => ("Cancelled", "the launch was cancelled by its owner"),
            Cancellation::MainFailed => ("Cancelled", "the launch's first agent failed"),
            Cancellation::LaunchEnded => ("Cancelled", "the launch has ended"),
            Cancellation::EndedWithFailures => {
                ("Cancelled", "the launch has ended, after one of its agents failed")
            }
            Cancellation::TooManyAgents => (
                "BudgetExceeded",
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
            Cancellation::HomeLost => (
                "PlaceLost",
                "the place where the launch started was declared lost, and its record with it; it may have run in part, or to its end, and any state shown may be stale",
            ),
            Cancellation::TooMuchOutput => (
                "BudgetExceeded",
                "the launch has printed over 64 MiB, and the rest of its output was dropped",
            ),
            Cancellation::MailboxFull => (
                "BudgetExceeded",
                "the agent's mailbox is full: receive sooner, or raise --max-mailbox",
            ),
            Cancellation::OutOfRoom => (
                "BudgetExceeded",
                "the launch's agents, messages or rows have outgrown the room at a place: hold less, or make room with `waypoint forget` and by deleting rows",
            ),
            Cancellation::TooMuchKept => (
                "BudgetExceeded",
                "the launch's ended agents have left too much: return less, or raise --max-memory",
            ),
        }
    }
}

/// A whole launch, or one of its agents.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Target {
    pub launch: LaunchKey,
    pub agent: Option<AgentId>,
}

impl Target {
    /// The map's entry for the whole launch, or else for this agent.
    pub fn find<'a, T>(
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

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cancellations {
    pub cancelled_batches: BTreeSet<Name>,
    pub issued: BTreeMap<Target, Cancellation>,
    pub version: u64,
    /// The version that each place was last sent, unless that list was empty.
    pub announced: BTreeMap<PlaceId, u64>,
    pub heard_versions: BTreeMap<PlaceId, u64>,
    /// The cancellations that this place has received, each with the place that sent it.
    pub heard: BTreeMap<Target, (Cancellation, PlaceId)>,
}

impl Cancellations {
    pub fn issue(&mut self, target: Target, cancellation: Cancellation) {
        if self.issued.insert(target, cancellation) != Some(cancellation) {
            self.version += 1;
        }
    }

    pub fn is_issued_for(&self, launch: &LaunchKey) -> bool {
        Target::find(&self.issued, launch, None).is_some()
    }

    pub fn withdraw(&mut self, launch: &LaunchKey) {
        let first = Target { launch: launch.clone(), agent: None };
        let last = Target { launch: launch.clone(), agent: Some(AgentId(u128::MAX)) };
        if self.issued.extract_if(first..=last, |_, _| true).count() > 0 {
            self.version += 1;
        }
    }

    pub fn forget(&mut self, batch: &Name) {
        self.cancelled_batches.remove(batch);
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
        cancellations: Vec<(Target, Cancellation)>,
    ) {
        let heard_version = self.heard_versions.entry(from).or_default();
        if version > *heard_version {
            *heard_version = version;
            let is_lost = |place: &PlaceId| self.heard_versions.get(place) == Some(&LAST_VERSION);
            self.heard.retain(|_, (_, source)| {
                is_lost(source) || (*source != from && !predecessors.contains(source))
            });
            self.heard.extend(
                cancellations
                    .into_iter()
                    .map(|(target, cancellation)| (target, (cancellation, from))),
            );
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

    pub fn version(&self) -> u64 {
        self.version
    }
}
