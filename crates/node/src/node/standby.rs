//! Answers a leader's ordinary appends and heartbeats for a follower on standby. See `replica/standby.rs`.

use waypoint_map::{METADATA_GROUP, Position};
use waypoint_place::{SteadyClock, Timestamp};

use super::Node;
use crate::disk::{Entry, GroupId, Write};
use crate::packet::{Item, Notice, RaftMessage};
use crate::replica::{Input, Leadership, StoredAppend};

/// To check the records of a larger append would hold up the node's thread.
const APPEND_BYTES_MAX: usize = 128 << 10;

impl Node {
    pub(super) fn handle_raft(
        &mut self,
        group: GroupId,
        sender: Leadership,
        message: RaftMessage,
        clock: Option<(Timestamp, u64)>,
    ) {
        let (Leadership { node: from, epoch, term, history }, now) = (sender, self.now.moment);
        let entries = match &message {
            RaftMessage::Append { entries, .. } => &entries[..],
            _ => &[],
        };
        let bytes = entries.iter().map(Entry::size_bytes).sum();
        if bytes > 0 && group.place() != METADATA_GROUP && !self.has_room_for_entries() {
            self.awaiting_room.insert(group);
            return self.peers.send(from, Item::Notice { group, notice: Notice::Working });
        }
        let standby = self.scheduler.standby(group).filter(|standby| {
            standby.leader == sender
                && bytes <= APPEND_BYTES_MAX
                && entries.iter().flat_map(|it| &it.programs).all(|hash| self.code.has(*hash))
                && standby.accepts(&message)
        });
        let Some(standby) = standby else {
            let input = Input::Raft { from, epoch, term, message, clock, history };
            self.scheduler.note_entries(group, bytes);
            return self.scheduler.post_from_peer(now, group, from, input);
        };

        let (entries, commit, held_by_all, round) = match message {
            RaftMessage::Append { entries, commit, held_by_all, .. } => {
                (entries, commit, held_by_all, None)
            }
            RaftMessage::Heartbeat { commit, held_by_all, round } => {
                (Vec::new(), commit, held_by_all, Some(round))
            }
            _ => unreachable!("a standby accepts nothing else"),
        };
        if let Some(&Entry { term, index, .. }) = entries.last() {
            standby.last = Position { term, index };
        }
        let index = standby.last.index;
        standby.commit = standby.commit.max(commit.min(index));
        let commit = standby.commit;

        if !entries.is_empty() {
            let write = self.writer.write(Write::Entries { group, entries: entries.clone() });
            self.scheduler.note_write(group, write);
        }
        let write = self.scheduler.last_write(group);
        if round.is_some() && !self.writer.is_synced(write) {
            self.peers.send(from, Item::Notice { group, notice: Notice::Working });
        }
        let message = match round {
            Some(round) => RaftMessage::HeartbeatHeard { commit, round },
            None => RaftMessage::Appended { index, commit },
        };
        let answer = Item::Raft { group, epoch, term, message, clock: None, history };
        self.send_once_synced(write, from, answer);

        let clock = clock.map(|(reading, origin)| (SteadyClock { reading, read_at: now }, origin));
        let stored = StoredAppend { entries, commit, held_by_all, clock, write };
        self.scheduler.post_stored(now, group, stored, bytes);
    }
}
