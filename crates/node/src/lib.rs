//! The logic of one node: its replicas, each a member of one place's Raft group, and everything that
//! those replicas share.
//!
//! This crate does no IO and has no clock or threads. Its only randomness comes from a seed, so the
//! same inputs always give the same outputs. The *host*, which is the server or the simulator, drives a
//! [`Node`] in a loop:
//!
//! 1. Give the node any number of inputs (`handle_*`).
//! 2. Call [`Node::advance`], which does one *round* of work.
//! 3. Poll the node's outputs and carry them out.
//! 4. Wait for more input, but no longer than until [`Node::next_deadline`].
//!
//! A round produces at most one batch of writes, and about one packet for each peer and lane. A busier
//! node therefore forms larger batches, and each hop costs it less.
//!
//! | module | what it decides |
//! |---|---|
//! | `replica` | everything about one replica: elections, replication, snapshots, checkpoints |
//! | `scheduler` | which replicas run, and on which thread |
//! | `recovery` | when a replica whose disk may have lost data can take part again |
//! | `net` | which neighbours are alive, which node leads each place, and how items get there |
//! | `replica_sender` | when a snapshot is sent, and whether it was lost |
//! | `writer` | what waits for the disk |
//! | `health` | whether the node is healthy, slow or overloaded, and which neighbours are slow |
//! | `code` | which programs the node holds, and how it gets those that it lacks |
//! | `balance` | which leaderships a busy node transfers to other nodes |
//! | `coordinator` | which commands carry out retirements and loss recovery |
//! | `requests` | how clients' commands are retried across failovers |
//! | `metrics` | nothing: it only collects figures for monitoring |
//!
//! Raft is never ticked, so an idle group has no timer and sends nothing. A group wakes when it gets a
//! message, or when one of its nodes is found to have died or returned.

mod account;
mod audit;
mod balance;
mod code;
mod condense;
mod coordinator;
mod disk;
mod encoded;
pub mod exclusion;
mod freshness;
pub mod halt;
mod health;
mod interface;
mod job;
mod metrics;
mod net;
mod node;
mod now;
mod outputs;
mod packet;
mod permits;
pub mod provenance;
mod random;
pub mod recovery;
mod replica;
mod replica_sender;
mod request_id;
mod requests;
mod scheduler;
mod settings;
mod timers;
mod topology;
mod writer;

pub use account::DiskSpace;
pub use condense::Condenser;
pub use disk::Watermark;
pub use disk::{
    BlobKey, Checkpoint, Entry, GroupId, Room, Stored, StoredGroup, Write, WriteNumber,
};
pub use encoded::Encoded;
pub use halt::Halt;
pub use interface::{Output, Request, Response, StartError};
pub use job::{Job, JobDone};
pub use metrics::{
    Counters, Histogram, HistoryPage, LedPlace, NodeMetrics, PlaceMetrics, STEP, STEPS_KEPT,
    Status, Tally, Unreachable,
};
pub use node::Node;
pub use now::Now;
pub use packet::{Incarnation, Lane, MalformedPacket, PROTOCOL_VERSION, Packet};
pub use request_id::RequestId;
pub use scheduler::ReplicaBatch;
pub use settings::Settings;
pub use waypoint_map::{Access, AccessEdit, AccessError, Grant, Owner, SealKey, TokenHash};
pub use waypoint_map::{
    Arrival, ClusterMap, Edit, EditError, Handover, LossRecovery, METADATA_GROUP, Membership,
    NodeEntry, NodeId, PlaceEntry, SlotAssignment, Stage,
};
pub use waypoint_map::{Backup, BackupEdit, Succession};
