//! One node: many replicas, each in its place's Raft group, and all that they share.
//!
//! There is no IO here, and no clock, thread or randomness but the seed: the same inputs give the
//! same outputs. Give the [`Node`] any number of inputs (`handle_*`), call [`Node::advance`], poll
//! its outputs, and call `advance` again by [`Node::next_deadline`]. Each call of `advance` gives at
//! most one batch of writes, and about one packet for each peer and lane, so the busier a node is,
//! the less each hop costs it.
//!
//! | module | what it decides |
//! |---|---|
//! | `group` | everything about one replica: elections, replication, snapshots, checkpoints |
//! | `recovery` | when a replica whose disk may have forgotten can take part again |
//! | `peers` | which neighbours are alive, and what goes in which packet |
//! | `mesh` | how a large cluster's nodes reach each other through relays |
//! | `detour` | how a node is reached when the network has failed in part |
//! | `replica_sender` | when a snapshot or a moving replica is sent, and whether it was lost |
//! | `writer` | what waits for the disk |
//! | `disk_watch` | whether the disk has hung |
//! | `code` | which programs the node holds, and how it gets those that it lacks |
//! | `router` | which node leads each place |
//! | `balance` | which places a busy node hands the lead of to others |
//! | `coordinator` | how what the cluster map calls for gets done: retirements, a loss recovery |
//! | `map` | which node sits in which group's slots, and which slot changes hands next |
//! | `requests` | how clients' commands outlast failovers |
//! | `metrics` | nothing: it is what those who watch the node are told |
//!
//! Raft is never ticked. An idle group has no timer and sends nothing: it is woken by a message, or
//! by a change in the liveness of one of its nodes.

mod balance;
mod code;
mod coordinator;
mod detour;
mod disk;
mod disk_watch;
mod encoded;
mod freshness;
mod group;
mod interface;
mod job;
mod lag;
mod map;
mod mesh;
mod metrics;
mod node;
mod packer;
mod packet;
mod peers;
pub mod recovery;
mod replica_sender;
mod requests;
mod router;
mod schedule;
mod settings;
mod shared;
mod writer;

pub use disk::{
    BlobKey, Checkpoint, Entry, GroupId, Room, Stored, StoredGroup, Write, WriteNumber,
};
pub use encoded::Encoded;
pub use interface::{
    Counters, LedPlace, Now, Output, Request, RequestId, Response, StartError, Status,
};
pub use job::{Job, JobDone};
pub use map::{Access, AccessEdit, AccessError, Grant, Owner, TokenHash};
pub use map::{
    Arrival, ClusterMap, Edit, EditError, Handover, LossRecovery, METADATA_GROUP, Membership,
    NodeEntry, NodeId, PlaceEntry, SlotAssignment,
};
pub use metrics::{
    Histogram, HistoryPage, NodeMetrics, PlaceMetrics, STEP, STEPS_KEPT, Tally, Unreachable,
};
pub use node::Node;
pub use packet::{Incarnation, Lane, MalformedPacket, PROTOCOL_VERSION, Packet};
pub use settings::Settings;
