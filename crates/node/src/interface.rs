//! The types that pass between a node and its *host*: the server or the simulator, which does the
//! node's IO.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use waypoint_machine::{Manifest, ProgramHash};
use waypoint_map::{ClusterMap, DiskId, Edit, EditError, Incarnation, NodeId};
use waypoint_place::{Command, PlaceId, Reply, State};

use crate::disk::{Bookmark, GroupId, Write, WriteNumber};
use crate::flush::Flush;
use crate::job::Job;
use crate::metrics::{NodeMetrics, Status};
use crate::packet::{Lane, Packet};
use crate::request_id::RequestId;
use crate::scheduler::ReplicaBatch;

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
    Run(ReplicaBatch),
    /// Run a job on another thread. The host must return the result of every job.
    Job(Job),
    /// Run this on another thread, and give the result to [`Node::handle_flushed`](crate::Node::handle_flushed).
    /// There is one at a time.
    Flush(Flush),
    /// The node has a newer map.
    Map(Arc<ClusterMap>),
    /// The node has come to trust its map further. It starts with [`MapTrust::None`].
    MapTrust(MapTrust),
    /// Save this map separately from the node's disk before carrying out any later output, and give it
    /// to the node at its next start. In older maps the node is a group's only replica, or its only peer
    /// is a node that has since been replaced. If it started from one of those with an empty or old disk,
    /// no peer would correct it, and it would begin a second history.
    StartFrom(Arc<ClusterMap>),
    /// The node's disk dates from before a group of which it was the only replica gained others, as this
    /// map shows. It may have served alone since. The host must stop the node, save the map as for
    /// `StartFrom`, set the disk's contents aside, and start the node again.
    Forked(Arc<ClusterMap>),
    /// This node has refused that one's map, which is from another history of the cluster.
    ForeignMap(NodeId),
    /// Write the rows and the outcomes of this replica of a lost place where the operator can read them,
    /// unless that has been done before. Then call [`Node::handle_set_aside`](crate::Node::handle_set_aside).
    SetAside {
        place: PlaceId,
        state: Box<State>,
    },
    /// A neighbour has seen this node further on than it is, so its machine was restored from a snapshot that
    /// included its memory. The host must carry out no later output, and start the node again.
    Restored,
    /// Keep this in the kernel's memory before carrying out any later output, and give it to the node at its
    /// next start. A host that cannot do that, or is told [`Output::Restored`], must give it none.
    Bookmark(Bookmark),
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
    /// Make an attempt on a resource outside the cluster, and report on it by a [`Request::Command`].
    Exchange(Box<waypoint_place::Exchange>),
    /// A launch has ended. It is only for telemetry.
    Concluded(Box<waypoint_place::Concluded>),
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
    /// Answered at once by `ProgramStored`, or by `UnknownProgram`. The node then asks all others for the
    /// program, and the host should ask again for a while.
    FindProgram(ProgramHash),
    /// Answered by `Map` once the edit is committed, or by `EditRefused`.
    EditMap(Edit),
    /// Like [`Edit::ForceRemoval`], but works even if the metadata group has no quorum. Answered at
    /// once by `Map` or `EditRefused`. The host should repeat the request until a later map shows the
    /// removal.
    ForceRemoval { node: NodeId, may_lose: BTreeSet<PlaceId> },
    /// Lets a halted group go on without what its replica at this run of a node has lost. Answered at once
    /// by `Reply`. The host should repeat the request while that node's status shows the halt.
    AcceptLoss { node: NodeId, incarnation: Incarnation, place: PlaceId },
    /// Answered at once by `Status`.
    Status,
    /// Answered by `Status` or `Unreachable`. A peer that is silent but still connected is asked again.
    PeerStatus(NodeId),
    /// Answered by `NodeMetrics`, with history from the step `since`, or by `Unreachable`. The node may
    /// be this one.
    NodeMetrics { node: NodeId, since: u64 },
    /// Sends [`BackupCommand::Read`](waypoint_place::BackupCommand::Read) to that node's replica. Answered by
    /// `Reply` or `Unreachable`.
    ReadBackup { node: NodeId, place: PlaceId, number: u64, offset: u64 },
    /// Offers the node a new cluster's first map, if there is one. Answered at once by `Founding`.
    Found(Option<Arc<ClusterMap>>),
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
    /// The programs that are in use leave the node no room for this one.
    NoRoomForProgram,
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
    /// The id of the node's disk, and whether it has a map, as far as those are durable.
    Founding {
        disk: Option<DiskId>,
        is_founded: bool,
    },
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
    /// The disk belongs to a node that was given the same name in another history of the cluster.
    #[error(
        "this data and `cluster.json` belong to two different nodes called {0}, one of them from \
         another history of the cluster. If {0} was added again after the other machines were put \
         back, move its data aside. If the file is the older of the two, copy the cluster's current one"
    )]
    Namesake(NodeId),
    /// The cluster's only node has less data than its watermark shows.
    #[error("the cluster's only node has lost data")]
    OnlyCopyLost,
    /// The log or the store is an old copy, or has lost something.
    #[error("the log and the store disagree about place {}: {reason}", group.0)]
    Mismatch { group: GroupId, reason: &'static str },
    /// A group's stored data is invalid.
    #[error("the stored replica of place {} cannot be used: {reason}", group.0)]
    DamagedGroup { group: GroupId, reason: String },
}

/// How sure a node is that its map is no relic of an old disk. Such a map may list a token that has been revoked, or
/// a place that has been lost. `node/map_trust.rs` has the rules.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum MapTrust {
    #[default]
    None,
    /// Something other than the disk shows that the node has forgotten no map. It may have missed a later one.
    Corroborated,
    Confirmed,
}
