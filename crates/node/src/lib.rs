//! One node: many replicas, each in its place's Raft group.

mod disk;
mod interface;
mod job;
mod map;
mod node;
mod packet;
mod settings;

pub use disk::{BlobKey, Checkpoint, Entry, GroupId, Stored, StoredGroup, Write, WriteNumber};
pub use interface::{
    Counters, LedPlace, Now, Output, Request, RequestId, Response, StartError, Status,
};
pub use job::{Job, JobDone};
pub use map::{ClusterMap, NodeEntry, NodeId, PlaceEntry};
pub use node::Node;
pub use packet::{Lane, MalformedPacket, Packet};
pub use settings::Settings;
