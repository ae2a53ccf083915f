//! Inputs for which a replica need not run at once: what the node has stored for a follower on standby
//! (`replica/standby.rs`), and a lazy follower's acknowledgements. They wait for the replica's next run.

use waypoint_machine::ProgramHash;
use waypoint_map::NodeId;
use waypoint_place::Moment;

use super::Scheduler;
use crate::disk::GroupId;
use crate::packet::{Notice, RaftMessage};
use crate::replica::{Input, Standby, StoredAppend};
use crate::timers::coalesced;

/// A follower runs once this much has been stored for it. That takes it about a millisecond.
const STORED_BYTES_PER_REPLICA_MAX: usize = 256 << 10;
/// All followers together may have this fraction of the memory for entries.
const RETAINED_PER_STORED_BYTE: usize = 16;

impl Scheduler {
    /// The replica's standby, unless it may be about to change its mind.
    pub fn standby(&mut self, id: GroupId) -> Option<&mut Standby> {
        self.queue(id).filter(|it| !it.is_woken && !it.is_running)?.summary.standby.as_mut()
    }

    /// Makes every follower handle its next message itself, and every replica its next read.
    pub fn end_standbys(&mut self) {
        self.queues
            .iter_mut()
            .flatten()
            .for_each(|queue| (queue.summary.standby, queue.summary.role) = (None, None));
    }

    pub fn post_stored(&mut self, now: Moment, id: GroupId, append: StoredAppend, bytes: usize) {
        self.stored_bytes += bytes;
        let queue = self.queue(id).expect("a replica on standby has a queue");
        queue.stored_bytes += bytes;
        let is_full = queue.stored_bytes >= STORED_BYTES_PER_REPLICA_MAX;
        match queue.inputs.last_mut() {
            Some(Input::Stored(earlier)) => earlier.extend(append),
            _ => self.defer(now, id, Input::Stored(append)),
        }
        if is_full
            || self.stored_bytes * RETAINED_PER_STORED_BYTE > self.settings.retained_bytes_max
        {
            self.wake(id);
        }
    }

    /// Counts the entries of an append that the replica will handle itself.
    pub fn note_entries(&mut self, id: GroupId, bytes: usize) {
        let Some(queue) = self.queue(id) else { return };
        queue.stored_bytes += bytes;
        self.stored_bytes += bytes;
    }

    /// The size of the entries that wait for their replicas to run.
    pub fn waiting_entry_bytes(&self) -> usize {
        self.stored_bytes
    }

    /// Gives the replica an input from another member of its group.
    pub fn post_from_peer(&mut self, now: Moment, id: GroupId, from: NodeId, input: Input) {
        let Some(queue) = self.queue(id) else { return };
        match input {
            _ if queue.is_running => self.post(id, input),
            Input::Raft { term, message: RaftMessage::Appended { index, .. }, .. }
                if queue.summary.leading_term == Some(term)
                    && queue.summary.lazy_follower == Some(from)
                    && index <= queue.summary.commit =>
            {
                self.defer(now, id, input);
                self.defer(now, id, Input::Acknowledged { from, at: now });
            }
            Input::Notice { notice: Notice::Working, .. } => self.defer(now, id, input),
            _ => self.post(id, input),
        }
    }

    fn defer(&mut self, now: Moment, id: GroupId, input: Input) {
        self.queue(id).expect("the caller has found it").inputs.push(input);
        self.waiting_inputs += 1;
        self.alarms.wake_by(id, coalesced(now, self.settings.deferral_max));
    }

    pub fn wake_those_with_inputs(&mut self) {
        for slot in 0..self.queues.len() {
            if self.queues[slot].as_ref().is_some_and(|queue| !queue.inputs.is_empty()) {
                self.wake(GroupId::of_slot(slot));
            }
        }
    }

    /// The programs that stored entries name, of which their replicas may not know yet.
    pub fn stored_programs(&self) -> impl Iterator<Item = ProgramHash> {
        let inputs = self.queues.iter().flatten().flat_map(|queue| &queue.inputs);
        let entries = inputs.flat_map(|input| match input {
            Input::Stored(append) => &append.entries[..],
            _ => &[],
        });
        entries.flat_map(|entry| &entry.programs).copied()
    }
}
