//! What passes between a node and its host.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waypoint_machine::{Manifest, ProgramHash};
use waypoint_place::{Command, Moment, PlaceId, Reply, Summary, Timestamp};

use crate::disk::{GroupId, Write, WriteNumber};
use crate::job::Job;
use crate::map::{ClusterMap, Edit, EditError, NodeId};
use crate::metrics::NodeMetrics;
use crate::packet::{Incarnation, Lane, Packet};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// It must never go back while the node runs.
    pub moment: Moment,
    pub wall_clock: Timestamp,
}

#[derive(Debug)]
pub enum Output {
    /// It may be lost. Never to the node itself.
    Send {
        to: NodeId,
        lane: Lane,
        packet: Packet,
    },
    /// To be stored all or not at all, and after every batch with a lower number. Report it with
    /// [`Node::handle_synced`](crate::Node::handle_synced). An empty batch only asks whether the
    /// disk still responds.
    Store {
        number: WriteNumber,
        writes: Vec<Write>,
    },
    /// To be run on another thread. Every job must come back.
    Job(Job),
    /// The node has a newer map.
    Map(Arc<ClusterMap>),
    /// This is to be the map that the node is given at its next start, and must be kept apart from its
    /// disk before any later output is carried out. By an older one the node has a group to itself, so
    /// with an empty or an old disk it would ask nobody, and begin a second history.
    StartFrom(Arc<ClusterMap>),
    /// It has served as a group's only replica, from a disk and a map that had both forgotten that it
    /// no longer was. It must be stopped, and its disk never used again.
    Forked,
    /// The node has been removed from the cluster, and is to stop for good.
    Removed,
    /// For the operator, at most every few seconds: the peers that have not answered by the usual way.
    OutOfReach {
        /// These are well, and are reached through other nodes.
        detoured: BTreeSet<NodeId>,
        /// These answer by no way, and may be down.
        silent: BTreeSet<NodeId>,
    },
    Respond {
        id: RequestId,
        response: Response,
    },
}

/// The host chooses it, and below 2⁶³, and never uses it twice in one run.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct RequestId(pub u64);

impl RequestId {
    const OWN: u64 = 1 << 63;

    /// For a request that the node makes of itself.
    pub(crate) fn own(number: u64) -> RequestId {
        RequestId(RequestId::OWN | number)
    }

    pub(crate) fn is_own(self) -> bool {
        self.0 >= RequestId::OWN
    }
}

/// Each says what responds to it.
#[derive(Clone, Debug, PartialEq)]
pub enum Request {
    /// `Reply`, however many failovers that takes; or at once `UnknownPlace`, or `UnknownProgram` for
    /// a launch whose code this node lacks.
    Command { place: PlaceId, command: Command },
    /// `ProgramStored` or `InvalidProgram`. Modules that the node has may be left
    /// out. It is kept for a while after its last use.
    PutProgram { manifest: Manifest, modules: Vec<Bytes> },
    /// `Program`, or at once `UnknownProgram` if this node lacks it. The node then fetches it from the
    /// replicas of the place, and should be asked again.
    GetProgram { program: ProgramHash, from: PlaceId },
    /// `Map`, once the edit is committed, or `EditRefused`.
    EditMap(Edit),
    /// [`Edit::ForceRemoval`] for a node that is down, when the metadata group may have no quorum either.
    /// `Map` or `EditRefused`, at once. A later map will show it, and it should be repeated until then.
    ForceRemoval { node: NodeId, may_lose: BTreeSet<PlaceId> },
    /// `Status`, at once.
    Status,
    /// `Status`, or `Unreachable`. While the peer is merely silent it is asked again.
    PeerStatus(NodeId),
    /// `NodeMetrics`, with history from the step `since`, or `Unreachable`. The node may be this one.
    NodeMetrics { node: NodeId, since: u64 },
}

#[derive(Clone, Debug, PartialEq)]
pub enum Response {
    Reply(Reply),
    UnknownPlace,
    UnknownProgram(ProgramHash),
    ProgramStored {
        program: ProgramHash,
        has_main: bool,
    },
    InvalidProgram(String),
    /// Its modules, in the order in which they link.
    Program(Vec<Bytes>),
    Status(Box<Status>),
    NodeMetrics(Box<NodeMetrics>),
    Unreachable,
    /// To a command, a program or an edit. Nothing was done, and another node should be asked.
    DiskFull,
    /// The same, from a node whose disk has hung.
    DiskHung,
    Map(Arc<ClusterMap>),
    EditRefused(EditError),
}

/// One node's own view.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub node: NodeId,
    pub incarnation: Incarnation,
    pub map_version: u64,
    pub replicas: u64,
    /// How many of its replicas have yet to catch up and sync. Until then its disk counts as bad.
    pub recovering: u64,
    /// The groups of those among them that may have lost their data, for they started with none.
    pub emptied: Vec<PlaceId>,
    /// The places that it leads, the metadata group among them. Should two nodes claim one, the higher term is right.
    pub led: Vec<LedPlace>,
    pub counters: Counters,
    /// How many programs it holds.
    pub programs: u64,
    /// The size of the log entries that it holds in memory.
    pub retained_bytes: u64,
    pub is_congested: bool,
    /// Then it answers no peer, so only its own clients can learn of this.
    pub is_disk_full: bool,
    /// Writes wait for its disk, which completes nothing. Its peers count it as down meanwhile.
    pub is_disk_hung: bool,
    pub is_stopping: bool,
    /// The name of the binary that it runs.
    pub release: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedPlace {
    pub place: PlaceId,
    pub term: u64,
    pub summary: Summary,
}

/// Since the node started. The first eight count what it committed as a leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    pub hops: u64,
    pub refusals: u64,
    pub steps: u64,
    pub long_steps: u64,
    /// Those that a home took for a machine that was lent to it.
    pub steps_at_home: u64,
    pub letters: u64,
    pub launches_ended: u64,
    pub launches_failed: u64,
    /// Records that it proposed.
    pub records: u64,
    /// Modules that it had to get from another node.
    pub code_fetches: u64,
    pub code_bytes: u64,
    /// Those that it won.
    pub elections: u64,
    /// How often it has come to take a neighbour for dead.
    pub neighbours_lost: u64,
    /// How often a leader's two followers changed roles, because the prompt one was slow.
    pub partners_changed: u64,
    pub snapshots_sent: u64,
    pub snapshots_installed: u64,
    pub checkpoints: u64,
    pub packets_sent: u64,
    pub packets_received: u64,
    /// Items that it was given to pass on to other nodes.
    pub relayed: u64,
}

impl Counters {
    pub(crate) fn add_place(&mut self, place: waypoint_place::Counters) {
        self.hops += place.hops;
        self.refusals += place.refusals;
        self.steps += place.steps;
        self.long_steps += place.long_steps;
        self.steps_at_home += place.steps_at_home;
        self.letters += place.letters;
        self.launches_ended += place.launches_ended;
        self.launches_failed += place.launches_failed;
    }
}

/// Why a node cannot start.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StartError {
    /// The map does not list it.
    #[error("the cluster has no node {0}")]
    UnknownNode(NodeId),
    /// The operator has removed it.
    #[error(
        "{0} has been removed from the cluster, and cannot come back: delete its data, and use \
         `waypoint node add` to give this machine a new node"
    )]
    Removed(NodeId),
    /// What was stored for a group is not what a node writes.
    #[error("the stored replica of place {} cannot be used: {reason}", group.0)]
    DamagedGroup { group: GroupId, reason: String },
}
