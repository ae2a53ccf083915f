//! Checkpoints, which keep a replica's log on disk short, and the set of programs that the disk still
//! refers to.
//!
//! A *checkpoint* is the replica's whole state, written to the log so that earlier entries can be
//! deleted. A busy group takes one when its log has grown to four times the size of the previous one,
//! so checkpoints add at most a quarter to what the group writes. A quiet group eventually takes one
//! however little it has logged, because a small record can free a lot of state.
//!
//! A busy place is full of agents that will soon leave. The group therefore copies its state and waits
//! for a moment, which the code calls *ripening*. It then writes the copy without the images of the
//! agents that have left in the meantime.

use std::collections::{BTreeMap, BTreeSet};

use waypoint_machine::ProgramHash;
use waypoint_place::{Moment, State};

use super::Group;
use crate::disk::{Entry, Room, Write};
use crate::job::{Purpose, Work};
use crate::packet::Snapshot;
use crate::recovery::Position;
use crate::shared::Shared;

/// A higher ratio would write less, but a restart would replay more, and the log would outgrow its
/// budget.
const LOG_PER_CHECKPOINT: usize = 4;
/// A group whose log is too small to be worth a checkpoint must be quiet this many times as long.
const SMALL_LOG_TIMEOUT: u32 = 6;
/// To repack a place whose checkpoint is larger would hold up its node for several milliseconds.
const REPACKED_BYTES_MAX: usize = 2 << 20;

#[derive(Default)]
pub struct Checkpoints {
    /// The index of the last checkpoint. The next two fields describe the same checkpoint.
    index: u64,
    bytes: usize,
    programs: BTreeSet<ProgramHash>,
    /// The programs that entries refer to, each with the index of the last entry that may refer to it.
    logged: BTreeMap<ProgramHash, u64>,
    /// The size of the entries that have been applied since the last checkpoint was begun.
    log_bytes: usize,
    applied_at: Moment,
    is_wanted: bool,
    is_encoding: bool,
    ripening: Option<Ripening>,
}

/// A copy of the state, which waits until `ripe_at` before it is written as the next checkpoint.
struct Ripening {
    position: Position,
    state: Box<State>,
    ripe_at: Moment,
}

impl Checkpoints {
    pub fn new(index: u64, bytes: usize, programs: BTreeSet<ProgramHash>) -> Checkpoints {
        Checkpoints { index, bytes, programs, ..Checkpoints::default() }
    }

    pub fn restart_at(&mut self, index: u64, bytes: usize, programs: BTreeSet<ProgramHash>) {
        let is_encoding = self.is_encoding;
        *self = Checkpoints { is_encoding, ..Checkpoints::new(index, bytes, programs) };
    }

    pub fn note_logged(&mut self, entries: &[Entry]) {
        let Some(first) = entries.first() else { return };
        // Any entries from here on are replaced.
        self.logged.values_mut().for_each(|index| *index = (*index).min(first.index - 1));
        for entry in entries {
            self.logged.extend(entry.programs.iter().map(|hash| (*hash, entry.index)));
        }
    }

    pub fn note_applied(&mut self, now: Moment, bytes: usize) {
        self.log_bytes += bytes;
        self.applied_at = now;
    }

    /// Forgets the programs whose entries are gone from both the disk and memory.
    pub fn release_programs(&mut self, trimmed_index: u64) {
        let gone = self.index.min(trimmed_index);
        self.logged.retain(|_, index| *index > gone);
    }

    /// The programs that the checkpoint or the log refers to. These include all that the current state
    /// needs.
    pub fn programs(&self) -> impl Iterator<Item = ProgramHash> + '_ {
        self.programs.iter().chain(self.logged.keys()).copied()
    }
}

impl Group {
    pub fn handle_checkpoint_wanted(&mut self) {
        self.checkpoints.is_wanted =
            !self.checkpoints.is_encoding && self.checkpoints.ripening.is_none();
    }

    pub(super) fn tend_checkpoint(&mut self, shared: &mut Shared) -> Option<Moment> {
        if self.checkpoints.is_encoding || self.applied.index == self.checkpoints.index {
            return None;
        }
        let now = shared.now.moment;
        if self.checkpoints.ripening.is_none() {
            let due = self.checkpoint_due(shared);
            if now < due {
                return Some(due);
            }
            if self.is_worth_ripening(shared) {
                self.set_state_aside(now + shared.settings.checkpoint_ripening);
            }
        }
        if let Some(ripening) = self.checkpoints.ripening.as_ref().filter(|it| now < it.ripe_at) {
            return Some(ripening.ripe_at);
        }
        if shared.checkpoint_slots.take(self.id) {
            self.start_checkpoint(shared);
        }
        None
    }

    /// A node that is short of disk needs its log shortened now.
    fn is_worth_ripening(&self, shared: &Shared) -> bool {
        let is_busy = shared.now.moment < self.checkpoints.applied_at + shared.settings.quiet_after;
        is_busy && shared.room == Room::Plenty && self.place.state().load_bytes() > 0
    }

    fn set_state_aside(&mut self, ripe_at: Moment) {
        let (position, state) = (self.applied, Box::new(self.place.copy_state()));
        self.checkpoints.ripening = Some(Ripening { position, state, ripe_at });
        (self.checkpoints.log_bytes, self.checkpoints.is_wanted) = (0, false);
    }

    fn start_checkpoint(&mut self, shared: &mut Shared) {
        if self.checkpoints.ripening.is_none() {
            self.set_state_aside(shared.now.moment);
        }
        let Some(Ripening { position, mut state, .. }) = self.checkpoints.ripening.take() else {
            return;
        };
        state.elide(self.place.state());
        self.checkpoints.is_encoding = true;
        let (group, purpose) = (self.id, Purpose::Checkpoint);
        shared.start_job(Work::Encode { group, purpose, position, state });
    }

    fn checkpoint_due(&self, shared: &Shared) -> Moment {
        let Checkpoints { bytes, log_bytes, applied_at, is_wanted, .. } = self.checkpoints;
        let settings = &shared.settings;
        if is_wanted
            || log_bytes >= settings.checkpoint_log_bytes_min.max(LOG_PER_CHECKPOINT * bytes)
        {
            shared.now.moment
        } else if log_bytes >= settings.quiet_log_bytes_min.max(bytes / 4) {
            applied_at + settings.quiet_after
        } else {
            applied_at + settings.quiet_after * SMALL_LOG_TIMEOUT
        }
    }

    pub fn handle_checkpoint_encoded(&mut self, shared: &mut Shared, snapshot: Snapshot) {
        let Snapshot { position, data, programs } = snapshot;
        let checkpoints = &mut self.checkpoints;
        let was_awaited = std::mem::take(&mut checkpoints.is_encoding);
        // A snapshot from the leader may have superseded this checkpoint, or an earlier replica on this
        // node may have started it.
        if was_awaited && (checkpoints.index + 1..=self.applied.index).contains(&position.index) {
            (checkpoints.index, checkpoints.bytes) = (position.index, data.len());
            checkpoints.programs = programs.into_iter().collect();
            let (group, index, term) = (self.id, position.index, position.term);
            shared.writer.write(Write::Checkpoint {
                group,
                index,
                term,
                data,
                discards_log: false,
            });
            shared.counters.checkpoints += 1;
            self.repack_if_quiet(shared);
        }
    }

    /// Frees unused memory if the group is quiet. Every period of activity ends with a checkpoint, so
    /// this needs no timer of its own.
    fn repack_if_quiet(&mut self, shared: &Shared) {
        let Checkpoints { bytes, applied_at, .. } = self.checkpoints;
        if shared.now.moment < applied_at + shared.settings.quiet_after {
            return;
        }
        if bytes <= REPACKED_BYTES_MAX {
            self.place.repack();
        }
        self.checkpoints.programs = self.checkpoints.programs.clone();
        self.checkpoints.logged = self.checkpoints.logged.clone();
        self.raw.mut_store().repack();
        self.raw.raft.maybe_free_inflight_buffers();
        self.raw.raft.msgs.shrink_to_fit();
        self.raw.raft.raft_log.unstable.entries.shrink_to_fit();
        self.lazy_follower.repack();
    }
}
