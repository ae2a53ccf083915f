//! The node's inputs and outputs.

use std::sync::Arc;

use waypoint_place::{Moment, PlaceId, State};

use crate::*;

pub struct Node {
    map: Arc<ClusterMap>,
}

#[allow(unused_variables)]
impl Node {
    /// The seed must be new at each start.
    pub fn new(
        settings: Settings,
        id: NodeId,
        map: impl Into<Arc<ClusterMap>>,
        stored: Stored,
        seed: [u8; 32],
        now: Now,
    ) -> Result<Node, StartError> {
        Ok(Node { map: map.into() })
    }

    pub fn map(&self) -> &Arc<ClusterMap> {
        &self.map
    }

    pub fn handle_packet(&mut self, now: Now, from: NodeId, packet: Packet) {}

    pub fn handle_unreachable(&mut self, now: Now, peer: NodeId) {}

    pub fn handle_synced(&mut self, now: Now, number: WriteNumber) {}

    pub fn handle_job_done(&mut self, now: Now, done: JobDone) {}

    pub fn handle_request(&mut self, now: Now, id: RequestId, request: Request) {}

    pub fn cancel_request(&mut self, id: RequestId) {}

    pub fn handle_checkpoints_wanted(&mut self, groups: impl IntoIterator<Item = GroupId>) {}

    pub fn advance(&mut self, now: Now) {}

    pub fn poll_output(&mut self) -> Option<Output> {
        None
    }

    /// When to call `advance` if there is no input first. It may have passed.
    pub fn next_deadline(&self) -> Option<Moment> {
        None
    }

    pub fn status(&self) -> Status {
        Status::default()
    }

    /// The index of the last entry that this node's replica has applied, and the state after it.
    pub fn replica(&self, place: PlaceId) -> Option<(u64, &State)> {
        None
    }
}
