//! Carrying out what Raft has decided: storing, sending and applying.
//!
//! Nothing here waits for the disk. A leader's appends leave at once, while it syncs its own copy.
//! Anything that another replica says is held until the group's last write is synced.

use raft::Ready;
use raft::eraftpb::{self, Message};

use super::{Group, wire};
use crate::disk::{Entry, Write};
use crate::recovery::Position;
use crate::shared::{Retained, Shared};
use crate::writer::Held;

impl Group {
    pub(super) fn handle_ready(&mut self, shared: &mut Shared) {
        if !self.raw.has_ready() {
            return;
        }
        let mut ready = self.raw.ready();
        self.store(shared, &mut ready);
        for message in ready.take_messages() {
            self.send(shared, message, false);
        }
        for message in ready.take_persisted_messages() {
            self.send(shared, message, true);
        }
        let (number, committed) = (ready.number(), ready.take_committed_entries());
        self.raw.advance_append_async(ready);
        match shared.writer.is_synced(self.last_write) {
            true => self.handle_persisted(number),
            false => {
                let held = Held::Persisted { group: self.id, ready: number };
                shared.writer.hold(self.last_write, held);
            }
        }
        if !committed.is_empty() {
            committed.into_iter().for_each(|entry| self.apply(shared, entry));
            self.raw.advance_apply_to(self.applied.index);
            self.end_timing(shared);
            self.handle_place_input(shared);
        }
    }

    pub fn handle_persisted(&mut self, ready: u64) {
        self.raw.on_persist_ready(ready);
    }

    fn store(&mut self, shared: &mut Shared, ready: &mut Ready) {
        let group = self.id;
        if !ready.snapshot().is_empty() {
            self.install_snapshot(shared, ready.snapshot().get_metadata().index);
        }
        let entries: Vec<Entry> =
            ready.take_entries().into_iter().map(wire::entry_from_raft).collect();
        if !entries.is_empty() {
            self.raw.mut_store().append(&entries);
            self.checkpoints.note_logged(&entries);
            self.last_write = shared.writer.write(Write::Entries { group, entries });
        }
        // A new commit index alone is not worth a write, because the leader repeats it after a restart.
        let eraftpb::HardState { term, vote, commit, .. } = self.raw.raft.hard_state();
        if self.written_vote != (term, vote) {
            self.written_vote = (term, vote);
            let vote = wire::node_id(vote);
            self.last_write = shared.writer.write(Write::HardState { group, term, vote, commit });
        }
    }

    fn send(&mut self, shared: &mut Shared, message: Message, must_wait: bool) {
        let (Some(to), term) = (wire::node_id(message.to), message.term) else { return };
        let Some(mut message) = wire::from_raft(message, self.held_by_all) else { return };
        self.empty_if_large_probe(to, &mut message);
        let item = self.raft_item(shared, term, message);
        if item.is_append() {
            self.note_sent(to, shared.now.moment);
        }
        match must_wait {
            true => shared.send_once_synced(self.last_write, to, item),
            false => shared.peers.send(to, item),
        }
    }

    fn apply(&mut self, shared: &mut Shared, entry: eraftpb::Entry) {
        assert_eq!(entry.index, self.applied.index + 1, "entries are applied in order");
        self.applied = Position { term: entry.term, index: entry.index };
        self.checkpoints.note_applied(shared.now.moment, size_of::<Entry>() + entry.data.len());
        if !entry.data.is_empty() {
            match self.place.handle_committed(shared.context(), &entry.data) {
                Ok(counters) => self.count_record(shared, entry.data.len(), counters),
                // Skipping the entry would make this replica differ from the others for ever.
                Err(error) => {
                    panic!("entry {} of {:?} is committed, but {error}", entry.index, self.id)
                }
            }
        } else if self.is_raft_leader() && entry.term == self.raw.raft.term {
            self.begin_tenure(shared);
        }
    }

    /// Trims applied entries from memory. They are useful only to a replica that lacks them. While
    /// there may be such a replica, they are kept until the node's limit on their size or age is
    /// reached.
    pub(super) fn tend_memory(&mut self, shared: &mut Shared) {
        self.trim(self.held_by_all);
        if !self.is_in_retained && self.raw.store().base().index < self.applied.index {
            self.is_in_retained = true;
            let (index, since) = (self.applied.index, shared.now.moment);
            shared.retained.push_back(Retained { group: self.id, index, since });
        }
    }

    pub fn handle_retention_over(&mut self, shared: &mut Shared, index: u64) {
        self.is_in_retained = false;
        self.trim(index);
        self.tend_memory(shared);
        self.update_share(shared);
    }

    fn trim(&mut self, index: u64) {
        // A follower that is being sent a snapshot will need what comes after it.
        let index = index.min(self.applied.index).min(self.oldest_snapshot().unwrap_or(u64::MAX));
        self.raw.mut_store().trim(index);
        self.checkpoints.release_programs(self.raw.store().base().index);
    }
}
