//! The queue through which every input reaches the node's thread.
//!
//! Pushing never blocks, so no thread can deadlock with the node. The queue therefore has no bound
//! of its own, and each kind of input is bounded at its source:
//!
//! - The transport stops reading a lane while too many of that lane's packets are unhandled.
//! - Requests wait for a permit in [`NodeHandle`](crate::NodeHandle).
//! - Each write, batch and job that the node asked for produces at most one completion.

use std::collections::VecDeque;
use std::time::Instant;

use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;
use waypoint_node::{
    GroupId, JobDone, ReplicaBatch, Request, RequestId, Response, Room, WriteNumber,
};
use waypoint_place::PlaceId;

use crate::pings::Pings;
use crate::transport::Event;

pub enum Input {
    Transport(Event),
    /// A ping that did not wake the node, and when it arrived.
    RepeatedPing(Event, Instant),
    Synced(WriteNumber),
    BatchDone(ReplicaBatch),
    JobDone(JobDone),
    Flushed(waypoint_node::FlushDone),
    SetAside(PlaceId),
    Request {
        id: RequestId,
        request: Request,
        responder: oneshot::Sender<Response>,
    },
    CancelRequest(RequestId),
    CheckpointsWanted(Vec<GroupId>),
    Room(Room),
    DiskSpace(waypoint_node::DiskSpace),
    /// Asks the node to transfer its leaderships to other replicas, and then stop.
    StopWanted,
    Stop,
}

pub type HeldWork = waypoint_node::HeldWork<Input>;

impl waypoint_node::HostInput for Input {
    fn is_work(&self) -> bool {
        matches!(
            self,
            Input::Transport(_)
                | Input::RepeatedPing(..)
                | Input::Request { request: Request::Command { .. }, .. }
                | Input::CancelRequest(_)
        )
    }
}

#[derive(Default)]
pub struct Inbox {
    queue: Mutex<VecDeque<Input>>,
    pushed: Condvar,
    pings: Pings,
}

impl Inbox {
    pub fn push(&self, input: Input) {
        match input {
            Input::Transport(event) if self.pings.may_wait(&event) => {
                self.queue.lock().push_back(Input::RepeatedPing(event, Instant::now()));
            }
            input => {
                self.queue.lock().push_back(input);
                self.pushed.notify_one();
            }
        }
    }

    /// Waits until there is an input or the deadline passes, then moves the oldest inputs to `batch`
    /// until it has `count_max`, where each packet counts as one.
    pub fn take(&self, batch: &mut Vec<Input>, count_max: usize, deadline: Option<Instant>) {
        let mut queue = self.queue.lock();
        let is_empty = |queue: &mut VecDeque<Input>| queue.is_empty();
        match deadline {
            Some(deadline) => _ = self.pushed.wait_while_until(&mut queue, is_empty, deadline),
            None => self.pushed.wait_while(&mut queue, is_empty),
        }

        let mut count = 0;
        while count < count_max
            && let Some(input) = queue.pop_front()
        {
            count += match &input {
                Input::Transport(Event::Packets { packets, .. }) => packets.len(),
                _ => 1,
            };
            batch.push(input);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_keeps_its_order_through_a_backlog_and_the_rest_passes_it() {
        let (mut held, work) = (HeldWork::default(), |id| Input::CancelRequest(RequestId(id)));
        assert!(held.admit(work(1), false).is_none() && held.admit(work(2), true).is_none());
        assert!(held.admit(Input::SetAside(PlaceId(0)), false).is_some());
        assert!(held.release(false).is_none());
        for id in [1, 2] {
            assert!(matches!(held.release(true), Some(Input::CancelRequest(it)) if it.0 == id));
        }
        assert!(held.admit(work(3), true).is_some());
    }
}
