//! What passes between a replica and its node.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use waypoint_machine::ProgramHash;
use waypoint_map::{Incarnation, NodeId};
use waypoint_place::{
    Command, Counters, Hint, Message, Moment, PlaceId, SteadyClock, Stepped, Timestamp,
};

use super::standby::{Standby, StoredAppend};
use crate::arbiter::{Ruling, Warrants};
use crate::disk::{GroupId, Write};
use crate::exclusion::{Stance, Terms};
use crate::flush::{Flushed, Generation, Part};
use crate::job::Work;
use crate::packet::{Call, ExclusionMessage, Item, Lane, Notice, RaftMessage};
use crate::pages::PageRead;
use crate::provenance::{History, Provenance};
use crate::recovery::Answer;

/// The variants up to `WhoLeads` come from other nodes, and [`Item`] explains them.
pub enum Input {
    /// The message must have been addressed to this incarnation of the node.
    Raft {
        from: NodeId,
        epoch: u64,
        term: u64,
        message: RaftMessage,
        clock: Option<(Timestamp, u64)>,
        history: History,
    },
    Question {
        from: NodeId,
        epoch: u64,
        nonce: Incarnation,
    },
    /// The question must have been asked by this incarnation of the node.
    Answer {
        from: NodeId,
        epoch: u64,
        answer: Answer,
        stance: Stance,
        terms: Box<Terms>,
        doubt: crate::exclusion::Doubt,
    },
    Exclusion {
        from: NodeId,
        epoch: u64,
        message: ExclusionMessage,
        warrants: Warrants,
    },
    /// The plea must have had the node's current nonce.
    Ruling(Ruling),
    OtherHistory {
        from: NodeId,
        history: History,
        epoch: u64,
    },
    AcceptLoss,
    Message {
        from: NodeId,
        term: u64,
        message: Message,
    },
    Command {
        from: NodeId,
        call: Call,
        at: PlaceId,
        command: Command,
    },
    CommandProbe {
        from: NodeId,
        call: Call,
        attempt: u32,
    },
    Notice {
        from: NodeId,
        notice: Notice,
    },
    Sample {
        from: NodeId,
        lane: Lane,
    },
    /// With `is_redirect`, something that the node sent here may have been dropped.
    WhoLeads {
        from: NodeId,
        is_redirect: bool,
    },

    /// See `standby.rs`.
    Stored(StoredAppend),
    /// The acknowledgement just before this has waited in the queue since that time.
    Acknowledged {
        from: NodeId,
        at: Moment,
    },
    /// A verdict that has waited in the queue since that time.
    Verdict {
        at: Moment,
        message: Message,
    },
    /// Answers [`Output::AwaitSync`].
    Synced(u64),
    /// Answers [`Output::WantPermit`].
    Permit(Permit),
    Stepped(Box<Stepped>),
    /// Whether the place must throttle this owner. See `fairness.rs`.
    Throttle(waypoint_place::Tenant, bool),
    PagesRead(Box<PageRead>),

    /// See [`Node::handle_suspended`](crate::Node::handle_suspended).
    Suspended,
    /// The node is about to stop cleanly.
    Stopping,
    PeerRestarted(NodeId),
    PeerRevived(NodeId),
    /// Messages to these places may have been lost.
    Rerouted(Arc<[PlaceId]>),
    /// The node is less short of CPU, so its timeouts have become shorter.
    SpedUp,
    /// Large packets do not reach this node, or do not leave it, so another replica should lead.
    OutOfReach,
    /// The node has dropped appends of this group, and has room for them now.
    HasRoom,
    /// The view has new hints.
    Hinted,
    /// The view has a newer list of places, or a newer confirmation of the map.
    MapConfirmed,
    /// The replica's old entries keep the node's log from freeing space.
    CheckpointWanted,
    /// The node's replicas hold too many changes. Each that has more than this must flush at once.
    FlushWanted {
        bytes_min: usize,
    },
    /// Answers [`Output::Flush`].
    Flushed(Box<Flushed>),
    /// The node needs the memory of the applied entries up to this index.
    Trim(u64),
}

pub enum Output {
    Send(NodeId, Item),
    /// Send this once all the replica's writes so far are synced.
    SendOnceSynced(NodeId, Item),
    /// Send this to whichever node leads the place that it is for.
    SendToPlace {
        term: u64,
        message: Message,
        is_retry: bool,
    },
    Broadcast {
        hint: Hint,
        is_repeat: bool,
    },
    Write(Write),
    /// A write that [`Output::SendOnceSynced`] and [`Output::AwaitSync`] need not wait for.
    WriteInBackground(Write),
    /// Return this number in [`Input::Synced`] once all the replica's writes so far are synced.
    AwaitSync(u64),
    Job(Work),
    Flush(Part),
    /// Delete this generation from the store, once all the replica's writes so far are synced.
    Forget(Generation),
    /// Fetch the program from the node, and then handle the node's item again.
    Park(ProgramHash, NodeId, Box<Item>),
    /// Confirm that the map is current, and answer with [`Input::MapConfirmed`].
    ConfirmMap,
    /// An append was dropped. Answer with [`Input::HasRoom`] once there is room for it.
    WantRoom,
    WantPermit(Permit),
    ReturnPermit(Permit),
    Event(Event),
    Exchange(Box<waypoint_place::Exchange>),
    Concluded(Box<waypoint_place::Concluded>),
}

/// Work that only a few of a node's replicas may do at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Permit {
    /// Sending a snapshot.
    Snapshot,
    /// Receiving one.
    Receive,
    /// Waking many agents that are in the store.
    Wake,
    Transfer,
    /// Growing by more than the place's part of the free disk.
    Grow,
}

impl Permit {
    pub const ALL: [Permit; 5] =
        [Permit::Snapshot, Permit::Receive, Permit::Wake, Permit::Transfer, Permit::Grow];
}

/// Something for the node to count or to average.
pub enum Event {
    Proposed,
    /// The leader stepped down because it could commit nothing.
    Resigned,
    /// Records were applied. `cost` is the balancer's estimate of their work.
    Applied {
        cost: u64,
        counters: Counters,
    },
    /// A record took this long from its proposal until it was applied.
    Committed(Duration),
    /// A follower took this long to acknowledge an entry.
    Acknowledged(NodeId, Duration),
    Hopped(Duration),
    SlowLaunches(waypoint_place::BatchTag, waypoint_place::PlaceId, Moment),
    LongQueue(Box<waypoint_place::LongQueue>),
    PartnerChanged,
    SnapshotSent,
    SnapshotInstalled,
    Checkpointed,
}

/// The state of a replica after [`Replica::advance`](super::Replica::advance).
#[derive(Clone, Default)]
pub struct RunSummary {
    /// When `advance` must be called again if there is no input first.
    pub deadline: Option<Moment>,
    /// Whether [`Input::Synced`] may wait until the replica runs for another reason. That is usual: a
    /// follower's acknowledgement leaves without it, and a leader must also hear from a follower.
    pub may_defer_sync: bool,
    /// Whether the place has used all its turns, and still has work to do.
    pub has_backlog: bool,
    /// What the place's inline steps have spent in this run.
    pub fuel: u64,
    /// See [`Place::take_costs`](waypoint_place::Place::take_costs).
    pub costs: waypoint_place::Costs,
    /// The term in which the place acts as leader.
    pub leading_term: Option<u64>,
    /// Whether it leads, and awaits a verdict from another place.
    pub has_open_offers: bool,
    pub lazy_follower: Option<NodeId>,
    pub commit: u64,
    pub standby: Option<Standby>,
    pub role: Option<super::role::Role>,
    /// Whether it leads or misses a member, so that the entries in its memory are likely to be needed.
    pub expects_laggard: bool,
    /// Whether recovery is over. The disk can be relied on once the writes so far are synced too.
    pub has_caught_up: bool,
    /// See `bookmark.rs`.
    pub is_intact: bool,
    /// Whether an exclusion is about to end.
    pub is_readmitting: bool,
    /// The index of the last entry in memory that [`Input::Trim`] could drop, if there is one.
    pub retained_index: Option<u64>,
    pub load: Totals,
    pub under_way: waypoint_place::OwnerCounts,
}

/// What a replica adds to the totals of its node.
#[derive(Clone, Copy, Default)]
pub struct Totals {
    pub agents_under_way: usize,
    pub paused_bytes: usize,
    pub agent_bytes: usize,
    /// `agent_bytes`, and the size of the waiting launches and the failed agents' states.
    pub load_bytes: usize,
    pub state_bytes: usize,
    pub working_bytes: usize,
    pub header_bytes: usize,
    pub moving_bytes: usize,
    pub mail_bytes: usize,
    pub retained_bytes: usize,
    /// What checkpoints that began now would free, and what those that are under way will.
    pub unflushed_bytes: usize,
    pub flushing_bytes: usize,
}

impl Totals {
    /// Updates a total when one of its terms changes.
    pub fn replace(&mut self, old: Totals, new: Totals) {
        self.agents_under_way = self.agents_under_way + new.agents_under_way - old.agents_under_way;
        self.paused_bytes = self.paused_bytes + new.paused_bytes - old.paused_bytes;
        self.agent_bytes = self.agent_bytes + new.agent_bytes - old.agent_bytes;
        self.load_bytes = self.load_bytes + new.load_bytes - old.load_bytes;
        self.header_bytes = self.header_bytes + new.header_bytes - old.header_bytes;
        self.moving_bytes = self.moving_bytes + new.moving_bytes - old.moving_bytes;
        self.mail_bytes = self.mail_bytes + new.mail_bytes - old.mail_bytes;
        self.state_bytes = self.state_bytes + new.state_bytes - old.state_bytes;
        self.working_bytes = self.working_bytes + new.working_bytes - old.working_bytes;
        self.retained_bytes = self.retained_bytes + new.retained_bytes - old.retained_bytes;
        self.unflushed_bytes = self.unflushed_bytes + new.unflushed_bytes - old.unflushed_bytes;
        self.flushing_bytes = self.flushing_bytes + new.flushing_bytes - old.flushing_bytes;
    }
}

/// The outputs that a replica's parts have made, and that its node has not polled yet.
pub struct OutputQueue {
    pub group: GroupId,
    /// The epoch of the replica's configuration, which every Raft message carries.
    pub epoch: u64,
    /// The place's steady clock, once this replica has led or has heard from one that knows it. Every
    /// Raft message carries its reading. Beside it is the term of the leader that it comes from.
    pub clock: Option<(SteadyClock, u64)>,
    /// The size of the place, as the replica last told its node.
    pub counted_bytes: u64,
    /// The part of that which takes no memory once it is flushed.
    pub stored_bytes: u64,
    /// As it was last written. Every Raft message carries its history.
    pub provenance: Provenance,
    queue: VecDeque<Output>,
    permits: [PermitState; Permit::ALL.len()],
}

#[derive(Clone, Copy, Default, PartialEq)]
enum PermitState {
    #[default]
    Unwanted,
    Requested,
    Granted,
}

impl OutputQueue {
    pub fn new(group: GroupId, epoch: u64) -> OutputQueue {
        OutputQueue {
            group,
            epoch,
            clock: None,
            counted_bytes: 0,
            stored_bytes: 0,
            provenance: Provenance::default(),
            queue: VecDeque::new(),
            permits: Default::default(),
        }
    }

    pub fn push(&mut self, output: Output) {
        self.queue.push_back(output);
    }

    pub fn pop(&mut self) -> Option<Output> {
        self.queue.pop_front()
    }

    pub fn swap(&mut self, other: &mut VecDeque<Output>) {
        std::mem::swap(&mut self.queue, other);
    }

    pub fn note(&mut self, event: Event) {
        self.push(Output::Event(event));
    }

    pub fn raft_item(&self, now: Moment, term: u64, message: RaftMessage) -> Item {
        Item::Raft {
            group: self.group,
            epoch: self.epoch,
            term,
            message,
            clock: self.clock.map(|(clock, term)| (clock.at(now), term)),
            history: self.provenance.history,
        }
    }

    pub fn send_raft(&mut self, now: Moment, to: NodeId, term: u64, message: RaftMessage) {
        self.push(Output::Send(to, self.raft_item(now, term, message)));
    }

    pub fn handle_permit(&mut self, permit: Permit) {
        self.permits[permit as usize] = PermitState::Granted;
    }

    /// Takes the permit if the node has granted it, and otherwise asks for it. The taker must return it
    /// with [`Output::ReturnPermit`].
    pub fn take_permit(&mut self, permit: Permit) -> bool {
        let state = std::mem::replace(&mut self.permits[permit as usize], PermitState::Requested);
        match state {
            PermitState::Unwanted => self.push(Output::WantPermit(permit)),
            PermitState::Requested => {}
            PermitState::Granted => self.permits[permit as usize] = PermitState::Unwanted,
        }
        state == PermitState::Granted
    }

    /// Returns the permits that were no longer needed when they came.
    pub fn return_unused_permits(&mut self) {
        for permit in Permit::ALL {
            if self.permits[permit as usize] == PermitState::Granted {
                self.permits[permit as usize] = PermitState::Unwanted;
                self.push(Output::ReturnPermit(permit));
            }
        }
    }

    pub fn shrink(&mut self) {
        self.queue.shrink_to_fit();
    }
}
