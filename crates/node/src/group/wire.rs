//! Conversions between our types and those of the `raft` crate. That crate's protobuf encoding is never
//! used on the network or on disk.

use raft::eraftpb::{self, Message, MessageType};
use waypoint_machine::ProgramHash;

use crate::disk::Entry;
use crate::map::NodeId;
use crate::packet::RaftMessage;
use crate::recovery::Position;

/// An upper bound on terms and indexes. No correct peer comes near it, and below it Raft's sums cannot
/// overflow.
pub const NUMBER_MAX: u64 = 1 << 62;

/// Raft's ids are one higher than ours, because Raft reserves 0 to mean "no node".
pub fn raft_id(node: NodeId) -> u64 {
    u64::from(node.0) + 1
}

pub fn node_id(raft_id: u64) -> Option<NodeId> {
    raft_id.checked_sub(1).map(|id| NodeId(id as u32))
}

pub fn entry_to_raft(entry: &Entry) -> eraftpb::Entry {
    eraftpb::Entry {
        index: entry.index,
        term: entry.term,
        data: entry.data.clone(),
        context: entry
            .programs
            .iter()
            .map(|hash| hash.0)
            .collect::<Vec<_>>()
            .into_flattened()
            .into(),
        ..Default::default()
    }
}

pub fn entry_from_raft(entry: eraftpb::Entry) -> Entry {
    let programs = entry.context.as_chunks().0.iter().copied().map(ProgramHash).collect();
    Entry { index: entry.index, term: entry.term, data: entry.data, programs }
}

/// Converts a message for sending. Returns `None` for the kinds of message that are never used here.
pub fn from_raft(message: Message, held_by_all: u64) -> Option<RaftMessage> {
    let Message { index, commit, msg_type, .. } = message;
    let position = Position { term: message.log_term, index };
    Some(match msg_type {
        MessageType::MsgAppend => {
            let entries = message.entries.into_iter().map(entry_from_raft).collect();
            RaftMessage::Append { after: position, entries, commit, held_by_all }
        }
        MessageType::MsgAppendResponse if message.reject => {
            let hint = Position { term: message.log_term, index: message.reject_hint };
            RaftMessage::NotAppended { index, hint, commit }
        }
        MessageType::MsgAppendResponse => RaftMessage::Appended { index, commit },
        MessageType::MsgHeartbeatResponse => RaftMessage::HeartbeatHeard { commit },
        MessageType::MsgRequestVote | MessageType::MsgRequestPreVote => {
            let is_pre_vote = msg_type == MessageType::MsgRequestPreVote;
            RaftMessage::WantVote { is_pre_vote, last: position }
        }
        MessageType::MsgRequestVoteResponse | MessageType::MsgRequestPreVoteResponse => {
            let is_pre_vote = msg_type == MessageType::MsgRequestPreVoteResponse;
            RaftMessage::Vote { is_pre_vote, is_granted: !message.reject }
        }
        MessageType::MsgTimeoutNow => RaftMessage::TimeoutNow,
        _ => return None,
    })
}

/// Converts a received message. The caller fills in the sender, receiver, term and a snapshot's voters.
pub fn to_raft(message: RaftMessage) -> Message {
    let of = |msg_type| Message { msg_type, ..Default::default() };
    match message {
        RaftMessage::Append { after, entries, commit, .. } => Message {
            index: after.index,
            log_term: after.term,
            entries: entries.iter().map(entry_to_raft).collect(),
            commit,
            ..of(MessageType::MsgAppend)
        },
        RaftMessage::Appended { index, commit } => {
            Message { index, commit, ..of(MessageType::MsgAppendResponse) }
        }
        RaftMessage::NotAppended { index, hint, commit } => Message {
            index,
            reject: true,
            reject_hint: hint.index,
            log_term: hint.term,
            commit,
            ..of(MessageType::MsgAppendResponse)
        },
        RaftMessage::Heartbeat { commit, .. } => {
            Message { commit, ..of(MessageType::MsgHeartbeat) }
        }
        RaftMessage::HeartbeatHeard { commit } => {
            Message { commit, ..of(MessageType::MsgHeartbeatResponse) }
        }
        RaftMessage::Snapshot(snapshot) => {
            let mut message = of(MessageType::MsgSnapshot);
            let metadata = message.mut_snapshot().mut_metadata();
            (metadata.index, metadata.term) = (snapshot.position.index, snapshot.position.term);
            message
        }
        RaftMessage::WantVote { is_pre_vote, last } => {
            let kind = match is_pre_vote {
                true => MessageType::MsgRequestPreVote,
                false => MessageType::MsgRequestVote,
            };
            Message { index: last.index, log_term: last.term, ..of(kind) }
        }
        RaftMessage::Vote { is_pre_vote, is_granted } => {
            let kind = match is_pre_vote {
                true => MessageType::MsgRequestPreVoteResponse,
                false => MessageType::MsgRequestVoteResponse,
            };
            Message { reject: !is_granted, ..of(kind) }
        }
        RaftMessage::TimeoutNow => of(MessageType::MsgTimeoutNow),
    }
}

/// Whether the entries could follow that position in a log of this term.
pub fn can_follow(after: Position, entries: &[Entry], term: u64) -> bool {
    let mut last = after;
    let is_possible = after.index < NUMBER_MAX && (after.term == 0) == (after.index == 0);
    let follows = |entry: &Entry| {
        let follows = entry.index == last.index + 1 && entry.term >= last.term.max(1);
        last = Position { term: entry.term, index: entry.index };
        follows
    };
    is_possible && entries.iter().all(follows) && last.term <= term
}
