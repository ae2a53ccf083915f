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
//! | `writer` | what waits for the disk |
//! | `flush` | what goes to the store together, and what it may delete |
//! | `health` | whether the node is healthy, slow or overloaded, and which neighbours are slow |
//! | `code` | which programs the node holds, and how it gets those that it lacks |
//! | `fairness` | how much of the node's cores each owner's steps may take |
//! | `load` | how many agents may be under way, by how long commits take |
//! | `balance` | which leaderships a busy node transfers to other nodes |
//! | `coordinator` | which commands carry out retirements and loss recovery |
//! | `requests` | how clients' commands are retried across failovers |
//! | `metrics` | nothing: it only collects figures for monitoring |
//!
//! Raft is never ticked, so an idle group has no timer and sends nothing. A group wakes when it gets a
//! message, or when one of its nodes is found to have died or returned.
//!
//! # The files
//!
//! - `node/`: `Node`, which owns all the parts below and connects them: its inputs, one round of work
//!   (`node/advance.rs`), and its replicas' outputs (`node/replicas.rs`).
//! - `replica/`: One replica: elections, replication, snapshots, checkpoints and the lazy follower. It takes inputs and
//!   a read-only *view* of its node, and returns outputs (`replica/interface.rs`). Only `replica/raft.rs` uses the
//!   `raft` crate.
//! - `replica/standby.rs`, `node/standby.rs`: What a replica skips while nothing is wrong, and how the node stores and
//!   acknowledges appends for a follower that is not running.
//! - `node/reads.rs`, `replica/role.rs`: How the node answers small reads from a copy of a leader's tables.
//! - `scheduler/`, `timers.rs`, `permits.rs`: Queues each replica's inputs, and divides the replicas that have work
//!   among the threads. A replica needs a *permit* for costly work, such as a snapshot, so that only a few do it at
//!   once.
//! - `held_work.rs`: The packets and commands that a host holds back while the replicas work off a backlog.
//! - `flush/`, `node/flushes.rs`: Writing many replicas' changes to the host's store at once, and joining that store
//!   with the log at a start.
//! - `account.rs`: How much larger the node's memory and disk let its places become, which every packet tells its
//!   neighbours.
//! - `provenance.rs`, `halt.rs`, `disk/watermark.rs`, `node/losses.rs`, `node/founding.rs`: Telling an emptied disk
//!   from a new one, and one history of a group from another. If a quorum of its disks have lost data, the group
//!   *halts* in recovery.
//! - `arbiter.rs`, `replica/arbitration.rs`, `node/arbitration.rs`: How an exclusion ends although the ally is dead.
//! - `bookmark.rs`, `node/lineage.rs`: How a process that has restarted can know that its disk has lost nothing.
//! - `topology.rs`: The cluster map and the removals, as this node knows them.
//! - `writer.rs`, `disk.rs`, `job.rs`: The batch of writes for all groups, and the messages that wait for its sync;
//!   what is stored; work for other threads.
//! - `health/`: Says whether the node is healthy, slow or overloaded, and which neighbours are slow, by comparing their
//!   times. `disk.rs` notices that the disk has hung, and the node then counts as down until the disk responds.
//!   `cpu.rs` notices that the node is short of CPU, and its timeouts then grow.
//! - `pages.rs`: Reads a pinned state in *pages*, for snapshots (`replica/snapshot/`) and backups.
//! - `replica/progress.rs`, `net/flows.rs`: Progress decides, and not a ping. A leader that commits nothing steps down,
//!   a move that stalls is cancelled, and nothing is sent again while its bytes are still moving.
//! - `code/`: The cache of programs, and fetching them from other nodes.
//! - `coordinator.rs`, `node/members.rs`: The *coordinator* is the node that leads the metadata group. It carries out
//!   what the map calls for: moves, removals, retirements and loss recovery.
//! - `node/first_map.rs`, `node/map_trust.rs`, `freshness.rs`: Which map a node starts from, and confirming that it is current.
//! - `node/gossip.rs`, `node/regroup.rs`: Spreading a new map, and opening and deleting replicas to match it.
//! - `node/remap.rs`, `node/salvage.rs`: Editing the map and adopting a new version; and saving the rows, outcomes and
//!   launches on a replica of a lost place, before it is deleted.
//! - `node/reach.rs`: A node that loses large packets to or from all its followers hands over its leaderships.
//! - `node/outages.rs`: Noticing that a neighbour has been down for so long that its replicas should be rebuilt
//!   elsewhere.
//! - `net/router.rs`, `requests.rs`: A cache of which node leads each place, and retrying clients' commands until they
//!   are answered.
//! - `net/peers.rs`, `packet.rs`: Which neighbours are alive, and packing messages into packets. Three *lanes*
//!   (control, normal and bulk) keep small messages from waiting behind large ones.
//! - `net/overlay/`: Reaching a node by way of others. In a large cluster, small messages between nodes that are not
//!   neighbours go through one *relay*, so each of N nodes talks to about 2√N others. If the usual path fails, pings
//!   find a *detour* through a neighbour of either end, or of each.
//! - `balance/`: A place's first replica is its preferred leader. Leadership moves away if agents queue at that node
//!   and another replica is clearly less busy, and moves less often each time. Commits and leadership avoid a neighbour
//!   with a slow disk or link.
//! - `metrics/`: Metrics, with an hour of history. They have no timer, and affect no decision.

mod account;
pub mod arbiter;
mod audit;
mod balance;
mod beat;
pub mod bookmark;
mod code;
mod coordinator;
mod disk;
mod encoded;
pub mod exclusion;
mod fairness;
mod flush;
mod freshness;
pub mod halt;
mod health;
mod held_work;
mod interface;
mod job;
mod linker;
mod load;
mod metrics;
mod net;
mod node;
mod now;
mod outputs;
mod packet;
mod pages;
mod permits;
pub mod provenance;
mod random;
pub mod recovery;
mod replica;
mod request_id;
mod requests;
mod scheduler;
mod settings;
mod timers;
mod topology;
mod writer;

pub use account::DiskSpace;
pub use balance::CpuUse;
pub use beat::BEAT_INTERVAL;
pub use disk::{
    BlobKey, Checkpoint, Entry, GroupId, Room, Stored, StoredGroup, Write, WriteNumber,
};
pub use disk::{Bookmark, MapMark, Watermark};
pub use encoded::Encoded;
pub use flush::{
    Content, DiskFull, Flush, FlushDone, Generation, MemoryStore, Outcome, Space, SpaceSetter,
    Store,
};
pub use halt::Halt;
pub use held_work::{HeldWork, HostInput};
pub use interface::{MapTrust, Output, Request, Response, StartError};
pub use job::{Job, JobDone};
pub use linker::Linker;
pub use metrics::{
    Counters, Histogram, HistoryPage, LedPlace, NodeMetrics, PlaceMetrics, STEP, STEPS_KEPT,
    Status, Tally, Unreachable,
};
pub use net::FAR_ROUND_TRIP_MIN;
pub use node::Node;
pub use now::Now;
pub use packet::{Incarnation, Lane, MalformedPacket, PROTOCOL_VERSION, Packet};
pub use request_id::RequestId;
pub use scheduler::ReplicaBatch;
pub use settings::Settings;
pub use waypoint_map::{
    Access, AccessEdit, AccessError, Grant, Owner, SealKey, TokenHash, UnixTime,
};
pub use waypoint_map::{
    Arrival, ClusterMap, Edit, EditError, Handover, LossRecovery, METADATA_GROUP, Membership,
    NodeEntry, NodeId, PlaceEntry, SlotAssignment, Stage,
};
pub use waypoint_map::{Backup, BackupEdit, Role as TokenRole, TokenTerms};
