//! The types that pass between a node and its *host*: the server or the simulator, which does the
//! node's IO.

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
use crate::scheduler::Batch;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// The monotonic clock. It must never go backwards while the node runs.
    pub moment: Moment,
    pub wall_clock: Timestamp,
}

#[derive(Debug)]
pub enum Output {
    /// Send a packet to another node, never to this one. The packet may be lost.
    Send {
        to: NodeId,
        lane: Lane,
        packet: Packet,
    },
    /// Store a batch atomically, and after every batch with a lower number. Report completion with
    /// [`Node::handle_synced`](crate::Node::handle_synced). An empty batch only checks that the disk
    /// still responds.
    Store {
        number: WriteNumber,
        writes: Vec<Write>,
    },
    /// Run a batch of replicas on another thread at once, and give it to
    /// [`Node::handle_batch_done`](crate::Node::handle_batch_done). There are no more of these at a
    /// time than [`Settings::replica_threads`](crate::Settings::replica_threads).
    Run(Batch),
    /// Run a job on another thread. The host must return the result of every job.
    Job(Job),
    /// The node has a newer map.
    Map(Arc<ClusterMap>),
    /// Save this map separately from the node's disk before carrying out any later output, and give it
    /// to the node at its next start. In older maps the node is a group's only replica. If it started
    /// from one of those with an empty or old disk, it would have no peer to ask, and would begin a
    /// second history.
    StartFrom(Arc<ClusterMap>),
    /// The node has served as a group's only replica, because both its disk and its map dated from
    /// before the group gained other replicas. The host must stop the node, and never use its disk
    /// again.
    Forked,
    /// The node has been removed from the cluster, and is to stop for good.
    Removed,
    /// A report for the operator, at most every few seconds, of peers that do not answer by the usual
    /// route.
    OutOfReach {
        /// The peers that are healthy, and are reached through other nodes.
        detoured: BTreeSet<NodeId>,
        /// The peers that answer by no route, and may be down.
        silent: BTreeSet<NodeId>,
    },
    Respond {
        id: RequestId,
        response: Response,
    },
}

/// Identifies a request. The host chooses the number, which must be below 2⁶³ and unique within one
/// run.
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

/// A request from the host. Each variant's comment names the [`Response`] that answers it.
#[derive(Clone, Debug, PartialEq)]
pub enum Request {
    /// Answered by `Reply`, however many failovers that takes. Answered at once by `UnknownPlace`, or
    /// by `UnknownProgram` for a launch whose code this node lacks.
    Command { place: PlaceId, command: Command },
    /// Answered by `ProgramStored` or `InvalidProgram`. Modules that the node already has may be left
    /// out. The node keeps the program for a while after its last use.
    PutProgram { manifest: Manifest, modules: Vec<Bytes> },
    /// Answered by `Program`, or at once by `UnknownProgram` if this node lacks the program. The node
    /// then fetches it from the replicas of the place `from`, and the host should ask again.
    GetProgram { program: ProgramHash, from: PlaceId },
    /// Answered by `Map` once the edit is committed, or by `EditRefused`.
    EditMap(Edit),
    /// Like [`Edit::ForceRemoval`], but works even if the metadata group has no quorum. Answered at
    /// once by `Map` or `EditRefused`. The host should repeat the request until a later map shows the
    /// removal.
    ForceRemoval { node: NodeId, may_lose: BTreeSet<PlaceId> },
    /// Answered at once by `Status`.
    Status,
    /// Answered by `Status` or `Unreachable`. A peer that is silent but still connected is asked again.
    PeerStatus(NodeId),
    /// Answered by `NodeMetrics`, with history from the step `since`, or by `Unreachable`. The node may
    /// be this one.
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
    /// The program's modules, in the order in which they are linked.
    Program(Vec<Bytes>),
    Status(Box<Status>),
    NodeMetrics(Box<NodeMetrics>),
    Unreachable,
    /// A command, a program or an edit was rejected because the disk is full. Nothing was done, and the
    /// client should ask another node.
    DiskFull,
    /// Like `DiskFull`, but because the disk has hung.
    DiskHung,
    Map(Arc<ClusterMap>),
    EditRefused(EditError),
}

/// One node's report on itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub node: NodeId,
    pub incarnation: Incarnation,
    pub map_version: u64,
    pub replicas: u64,
    /// How many of its replicas have yet to catch up and sync. Until then its disk counts as bad.
    pub recovering: u64,
    /// The groups whose recovering replicas started empty, and so may have lost their data.
    pub emptied: Vec<PlaceId>,
    /// The groups that the node leads, including the metadata group. If two nodes claim the same group,
    /// the one with the higher term is right.
    pub led: Vec<LedPlace>,
    pub counters: Counters,
    /// How many programs it holds.
    pub programs: u64,
    /// The size of the log entries that it holds in memory.
    pub retained_bytes: u64,
    pub is_congested: bool,
    /// A node with a full disk answers no peer, so only its own clients can see this.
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

/// Counts of events since the node started. The first eight count what it committed as a leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    pub hops: u64,
    pub refusals: u64,
    pub steps: u64,
    pub long_steps: u64,
    pub letters: u64,
    pub launches_ended: u64,
    pub launches_failed: u64,
    /// Records that it proposed.
    pub records: u64,
    /// Modules that it had to get from another node.
    pub code_fetches: u64,
    pub code_bytes: u64,
    /// Elections that the node won.
    pub elections: u64,
    /// How often the node has declared a neighbour dead.
    pub neighbours_lost: u64,
    /// How often a lazy follower and the other follower swapped roles, because the other was slow.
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
        self.letters += place.letters;
        self.launches_ended += place.launches_ended;
        self.launches_failed += place.launches_failed;
    }
}

/// Why a node cannot start.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StartError {
    /// The map does not list the node.
    #[error("the cluster has no node {0}")]
    UnknownNode(NodeId),
    /// The operator has removed the node.
    #[error(
        "{0} has been removed from the cluster, and cannot come back: delete its data, and use \
         `waypoint node add` to give this machine a new node"
    )]
    Removed(NodeId),
    /// A group's stored data is invalid.
    #[error("the stored replica of place {} cannot be used: {reason}", group.0)]
    DamagedGroup { group: GroupId, reason: String },
}
