//! Answers clients' small reads without running any replica, so that they wait for no step, flush or sync.
//!
//! After each run a replica tells its node its [`Role`]. A leader's has a copy of the committed tables. The node carries
//! out a run's outputs together with that, so nobody can know of a write that the copy lacks, or of a vote that the role
//! does not show, even while the replica runs again.
//!
//! The leader may have been deposed without knowing it. So, as in Raft's *ReadIndex*, another member's node must *vouch*
//! that its replica follows this leader. It names the client's call, which shows that it says so after the read began.
//! The two are a quorum, so no later leader was elected before then. No clock is involved. A member that forwards a read
//! vouches unasked, so a read takes one round trip at whichever replica it begins.
//!
//! If anything is amiss, the read goes to the replica, like any other command (`replica/reads.rs`).

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use waypoint_map::NodeId;
use waypoint_place::{Command, Moment, PlaceId, Reply};

use super::Node;
use crate::disk::GroupId;
use crate::job::{TableRead, Work};
use crate::packet::{Call, Item, Vouch};
use crate::replica::{Input, Leadership, Role};

/// Leaders publish their tables for this long after the node's last read. Each write then has to copy a page.
const READER_MEMORY: Duration = Duration::from_secs(1);
const PENDING_MAX: usize = 4096;

type Caller = (NodeId, Call);

#[derive(Default)]
pub struct Reads {
    pending: BTreeMap<Caller, Pending>,
    /// Those that have come in this round.
    unasked: Vec<Caller>,
    /// When each is given to its replica, if nobody has vouched by then.
    deadlines: VecDeque<(Moment, Caller)>,
    /// The reads of this node's clients that have begun in this round.
    forwarded: Vec<(GroupId, Call)>,
    jobs: usize,
    has_readers_until: Moment,
}

struct Pending {
    at: PlaceId,
    command: Arc<Command>,
    leadership: Leadership,
    /// The members that may yet vouch.
    vouchers: [Option<NodeId>; 2],
    is_confirmed: bool,
    reply: Option<Reply>,
}

impl Reads {
    pub fn has_readers(&self, now: Moment) -> bool {
        now < self.has_readers_until
    }

    pub fn note_forwarded(&mut self, group: GroupId, call: Call) {
        self.forwarded.push((group, call));
    }

    pub fn next_deadline(&self) -> Option<Moment> {
        self.deadlines.front().map(|(due, _)| *due)
    }

    fn is_unconfirmed(&self, caller: &Caller) -> bool {
        self.pending.get(caller).is_some_and(|read| !read.is_confirmed)
    }
}

impl Node {
    /// Gives the command back, unless it is a read that needs no replica.
    pub(super) fn take_read(
        &mut self,
        caller: Caller,
        at: PlaceId,
        command: Command,
    ) -> Option<Command> {
        if waypoint_place::knob!("FAST", 1) == 0 || !command.reads_table() || self.topology.directory.resolve(at) != at {
            return Some(command);
        }
        let reads = &mut self.reads;
        reads.has_readers_until = self.now.moment + READER_MEMORY;
        if reads.pending.contains_key(&caller) {
            return None;
        }
        let Some(Role::Leader { leadership, vouchers, tables }) = self.scheduler.role(at.into())
        else {
            return Some(command);
        };
        // A distant member would often miss the deadline.
        let vouchers = vouchers.map(|it| it.filter(|node| !self.peers.flows.is_far(*node)));
        if vouchers == [None; 2]
            || !tables.covers(&command)
            || reads.pending.len().max(reads.jobs) >= PENDING_MAX
        {
            return Some(command);
        }
        let (command, leadership) = (Arc::new(command), *leadership);
        let reply = tables.is_trivial(&command).then(|| tables.read(&command)).flatten();
        if reply.is_none() {
            reads.jobs += 1;
            let read = TableRead { caller, command: Arc::clone(&command), reply: None };
            self.outputs.start_job(Work::ReadTable(Box::new((tables.clone(), read))));
        }
        let is_confirmed = false;
        let read = Pending { at, command, leadership, vouchers, is_confirmed, reply };
        reads.pending.insert(caller, read);
        reads.unasked.push(caller);
        None
    }

    /// Call this after the round's requests have been sent, so that a read arrives before what vouches for it.
    pub(super) fn advance_reads(&mut self) {
        for (group, call) in std::mem::take(&mut self.reads.forwarded) {
            if let Some(Role::Follower(leader)) = self.scheduler.role(group) {
                self.vouch(leader.node, group, (self.me, call), false);
            }
        }
        let now = self.now.moment;
        for caller in std::mem::take(&mut self.reads.unasked) {
            if let Some(read) = self.reads.pending.get(&caller).filter(|it| !it.is_confirmed) {
                for node in read.vouchers.into_iter().flatten() {
                    self.peers.send(node, Item::WantVouch { group: read.at.into(), caller });
                }
                self.reads.deadlines.push_back((now + self.settings.heartbeat_interval, caller));
            }
        }
        while let Some(&(due, caller)) = self.reads.deadlines.front() {
            match self.reads.is_unconfirmed(&caller) {
                true if now < due => break,
                true => self.leave_to_replica(caller),
                false => {}
            }
            self.reads.deadlines.pop_front();
        }
    }

    pub(super) fn vouch(&mut self, to: NodeId, group: GroupId, caller: Caller, is_asked: bool) {
        let follows = match self.scheduler.role(group) {
            Some(Role::Follower(it)) if it.node == to => Some((it.epoch, it.term, it.history.id)),
            _ => None,
        };
        self.peers.send(to, Item::Vouch(Vouch { group, caller, follows, is_asked }));
    }

    pub(super) fn handle_vouch(&mut self, from: NodeId, vouch: Vouch) {
        let Vouch { group, caller, follows, .. } = vouch;
        let Some(read) = self.reads.pending.get_mut(&caller) else { return };
        let Some(voucher) = read.vouchers.iter_mut().find(|it| **it == Some(from)) else { return };
        let Leadership { epoch, term, history, .. } = read.leadership;
        *voucher = None;
        read.is_confirmed |= group.place() == read.at && follows == Some((epoch, term, history.id));
        if read.is_confirmed {
            self.reply_if_ready(caller);
        } else if read.vouchers == [None; 2] {
            self.leave_to_replica(caller);
        }
    }

    pub(super) fn handle_table_read(&mut self, TableRead { caller, command, reply }: TableRead) {
        self.reads.jobs -= 1;
        // The call may have come again, and be waiting for a copy from a later term.
        let read = self.reads.pending.get_mut(&caller);
        match (read.filter(|it| Arc::ptr_eq(&it.command, &command)), reply) {
            (Some(read), reply @ Some(_)) => {
                read.reply = reply;
                self.reply_if_ready(caller);
            }
            (Some(_), None) => self.leave_to_replica(caller),
            (None, _) => {}
        }
    }

    fn reply_if_ready(&mut self, caller @ (to, call): Caller) {
        let read = self.reads.pending.get_mut(&caller).filter(|read| read.is_confirmed);
        let Some(reply) = read.and_then(|read| read.reply.take()) else { return };
        self.reads.pending.remove(&caller);
        self.send_reply(to, call, reply);
    }

    fn leave_to_replica(&mut self, caller @ (from, call): Caller) {
        if let Some(Pending { at, command, .. }) = self.reads.pending.remove(&caller) {
            let command = Arc::unwrap_or_clone(command);
            self.post_to_place(from, at, Input::Command { from, call, at, command });
        }
    }
}
