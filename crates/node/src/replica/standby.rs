//! What a replica can leave undone while nothing is wrong with its group.
//!
//! A replica is *steady* if it has recovered, all its members are alive, one of them serves as leader, and no move,
//! transfer, exclusion or backup is under way. It stays so while it gets only the inputs of ordinary work, and meanwhile
//! skips the parts of [`Replica::advance`] that look after those things.
//!
//! A steady follower goes on *standby* between its runs. It tells its node whom it follows and where its log ends,
//! and the node's thread itself stores and acknowledges each append that continues from exactly there
//! (`node/standby.rs`). Raft would do the same with such an append. The follower later gets many of them as one input,
//! and applies them together. Any other input ends the standby until the follower has run, and comes after what was
//! stored. So the follower never votes or answers without knowing of an entry that was acknowledged in its name.

use waypoint_map::{METADATA_GROUP, NodeId, Position};
use waypoint_place::{Command, SteadyClock};

use super::Replica;
use super::interface::Input;
use super::raft::can_follow;
use super::receive::has_readable_records;
use super::view::View;
use crate::disk::{Entry, WriteNumber};
use crate::packet::RaftMessage;
use crate::provenance::{History, Reach};

#[derive(Clone, Copy)]
pub struct Standby {
    pub leader: Leadership,
    pub last: Position,
    pub commit: u64,
}

/// The sender of a Raft message, and all that the message says about that sender.
#[derive(Clone, Copy, PartialEq)]
pub struct Leadership {
    pub node: NodeId,
    pub epoch: u64,
    pub term: u64,
    pub history: History,
}

impl Standby {
    /// Whether the replica would accept this message from its leader, and change nothing but its log's end and its
    /// commit index.
    pub fn accepts(&self, message: &RaftMessage) -> bool {
        match message {
            RaftMessage::Append { after, entries, .. } => {
                *after == self.last
                    && can_follow(*after, entries, self.leader.term)
                    && has_readable_records(message)
            }
            RaftMessage::Heartbeat { commit, .. } => *commit <= self.last.index,
            _ => false,
        }
    }
}

/// Appends that the node has written and acknowledged for a follower on standby.
pub struct StoredAppend {
    pub entries: Vec<Entry>,
    pub commit: u64,
    pub held_by_all: u64,
    pub clock: Option<(SteadyClock, u64)>,
    /// The entries are durable once this batch is.
    pub write: WriteNumber,
}

impl StoredAppend {
    pub fn extend(&mut self, later: StoredAppend) {
        self.entries.extend(later.entries);
        self.clock = later.clock.or(self.clock);
        (self.commit, self.held_by_all, self.write) =
            (later.commit, later.held_by_all, later.write);
    }
}

impl Input {
    /// Whether a steady replica is still steady after this, if its term and its leader are the same.
    pub(super) fn is_ordinary(&self) -> bool {
        use RaftMessage::{Append, Appended, Heartbeat, HeartbeatHeard};
        match self {
            Input::Raft { message, .. } => {
                matches!(
                    message,
                    Append { .. } | Appended { .. } | Heartbeat { .. } | HeartbeatHeard { .. }
                )
            }
            Input::Command { command, .. } => !matches!(command, Command::Backup(_)),
            Input::Message { .. }
            | Input::Verdict { .. }
            | Input::Synced(_)
            | Input::Stepped(_)
            | Input::Throttle(..)
            | Input::Stored(_)
            | Input::HasRoom
            | Input::Acknowledged { .. } => true,
            _ => false,
        }
    }
}

impl Replica {
    /// The part of being steady that can change without an unusual input.
    pub(super) fn has_sound_group(&self, view: &View) -> bool {
        self.raft.leader().is_some_and(|leader| self.announced == Some((leader, self.raft.term())))
            && self.followers.iter().all(|it| view.is_alive(it.node))
            && !view.node(view.me).is_disk_hung
            && !self.transfer.is_under_way()
    }

    /// Call this after a run that has skipped nothing, and whose skippable parts have set no deadline.
    pub(super) fn has_become_steady(&self, view: &View) -> bool {
        self.has_sound_group(view)
            && self.recovery.is_done()
            && self.outputs.provenance.history.reach == Reach::HeldByAll
            && self.slots.configuration.arrival.is_none()
            && self.slots.trusted_peers.len() == self.followers.len()
            && !self.exclusion.is_in_force()
            && self.questions.is_empty()
            && self.export.is_none()
            && !self.place.is_loading()
    }

    /// The node reads the map from its replica of the metadata group, so that one applies its entries at once.
    pub(super) fn standby(&self, view: &View) -> Option<Standby> {
        let node = self.raft.leader().filter(|leader| self.is_steady && *leader != view.me)?;
        let is_idle = self.outputs.group.place() != METADATA_GROUP
            && self.receiver.is_none()
            && self.awaited_program(view).is_none()
            && !self.raft.has_ready();
        let (epoch, history) = (self.outputs.epoch, self.outputs.provenance.history);
        is_idle.then(|| Standby {
            leader: Leadership { node, epoch, term: self.raft.term(), history },
            last: self.raft.last_position(),
            commit: self.raft.commit(),
        })
    }

    pub(super) fn handle_stored(&mut self, view: &View, stored: StoredAppend) {
        let StoredAppend { entries, commit, held_by_all, clock, write } = stored;
        let leader = self.raft.leader().expect("a follower on standby has a leader");
        let (after, count) = (self.raft.last_position(), entries.len() as u64);
        self.outputs.clock = clock.or(self.outputs.clock);
        let append = RaftMessage::Append { after, entries, commit, held_by_all };
        self.raft.handle_message(leader, self.raft.term(), append);
        assert_eq!(self.raft.last_index(), after.index + count, "Raft has refused a stored append");

        let Some(mut ready) = self.raft.poll_ready() else { return };
        self.checkpoints.note_logged(&std::mem::take(&mut ready.entries));
        ready.messages.clear();
        let synced = ready.number.take_if(|_| write <= view.synced);
        self.carry_out_ready(view, ready);
        synced.into_iter().for_each(|number| self.raft.handle_synced(number));
    }
}
