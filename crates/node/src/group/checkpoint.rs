//! Keeping a replica's log on disk short, and knowing which code that disk still names.
//!
//! A busy group checkpoints when its log has grown to twice its last checkpoint, so checkpoints add
//! at most half again to what it writes. A quiet one checkpoints in the end however little it has
//! logged, for a small record can free a great deal of state.

use std::collections::{BTreeMap, BTreeSet};

use waypoint_machine::ProgramHash;
use waypoint_place::Moment;

use super::Group;
use crate::disk::{Entry, Write};
use crate::job::Purpose;
use crate::packet::Snapshot;
use crate::shared::Shared;

/// A group whose log is too small to be worth a checkpoint must be quiet this many times as long.
const SMALL_LOG_PATIENCE: u32 = 6;

#[derive(Default)]
pub struct Checkpoints {
    /// Of the last checkpoint.
    index: u64,
    bytes: usize,
    programs: BTreeSet<ProgramHash>,
    /// The programs that entries name, each with the last index that may name it.
    logged: BTreeMap<ProgramHash, u64>,
    /// Of the entries applied since the last checkpoint was begun.
    log_bytes: usize,
    applied_at: Moment,
    is_wanted: bool,
    is_encoding: bool,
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

    /// An entry names its programs until it is gone from both the disk and memory.
    pub fn release_programs(&mut self, trimmed_index: u64) {
        let gone = self.index.min(trimmed_index);
        self.logged.retain(|_, index| *index > gone);
    }

    /// They include those of the current state, which came by the checkpoint or by an entry.
    pub fn programs(&self) -> impl Iterator<Item = ProgramHash> + '_ {
        self.programs.iter().chain(self.logged.keys()).copied()
    }
}

impl Group {
    pub fn handle_checkpoint_wanted(&mut self) {
        self.checkpoints.is_wanted = !self.checkpoints.is_encoding;
    }

    pub(super) fn tend_checkpoint(&mut self, shared: &mut Shared) -> Option<Moment> {
        if self.checkpoints.is_encoding || self.applied.index == self.checkpoints.index {
            return None;
        }
        let due = self.checkpoint_due(shared);
        if shared.now.moment < due {
            return Some(due);
        }
        if shared.checkpoint_slots.take(self.id) {
            let checkpoints = &mut self.checkpoints;
            (checkpoints.is_encoding, checkpoints.is_wanted) = (true, false);
            checkpoints.log_bytes = 0;
            self.start_encoding(shared, Purpose::Checkpoint);
        }
        None
    }

    fn checkpoint_due(&self, shared: &Shared) -> Moment {
        let Checkpoints { bytes, log_bytes, applied_at, is_wanted, .. } = self.checkpoints;
        let settings = &shared.settings;
        if is_wanted || log_bytes >= settings.checkpoint_log_bytes_min.max(2 * bytes) {
            shared.now.moment
        } else if log_bytes >= settings.quiet_log_bytes_min.max(bytes / 4) {
            applied_at + settings.quiet_after
        } else {
            applied_at + settings.quiet_after * SMALL_LOG_PATIENCE
        }
    }

    pub fn handle_checkpoint_encoded(&mut self, shared: &mut Shared, snapshot: Snapshot) {
        let Snapshot { position, data, programs } = snapshot;
        let checkpoints = &mut self.checkpoints;
        let was_awaited = std::mem::take(&mut checkpoints.is_encoding);
        // A snapshot from the leader may have overtaken it, or an earlier replica here begun it.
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
        }
    }
}
