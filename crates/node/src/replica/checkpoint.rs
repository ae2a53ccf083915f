//! Checkpoints, which keep a replica's log on disk short, and the set of programs that the disk still
//! refers to.
//!
//! A *checkpoint* is the replica's whole state, written to the log so that earlier entries can be
//! deleted. A busy group takes one when its log has grown to four times the size of the previous one,
//! so checkpoints add at most a quarter to what the group writes. A quiet group eventually takes one
//! however little it has logged, because a small record can free a lot of state. So does a group whose
//! state has shrunk to a small part of what it has on disk.
//!
//! A busy place is full of agents that will soon leave. The group therefore copies its state, and waits
//! for a moment. It then writes the copy without the images of the agents that have left in the meantime.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use waypoint_machine::ProgramHash;
use waypoint_map::Position;
use waypoint_place::{Moment, Place, VersionedState};

use super::interface::{Event, Output, OutputQueue, Permit};
use super::view::View;
use crate::disk::{Entry, Room, Write};
use crate::job::{Purpose, Work};
use crate::packet::Snapshot;

/// A higher ratio would write less, but a restart would replay more, and the log would outgrow its
/// budget.
const LOG_PER_CHECKPOINT: usize = 4;
/// A group whose log is too small to be worth a checkpoint must be quiet this many times as long.
const SMALL_LOG_TIMEOUT: u32 = 6;
/// To repack a place whose checkpoint is larger would hold up its node for several milliseconds.
const REPACKED_BYTES_MAX: usize = 2 << 20;

/// While the disk is short of room, a checkpoint is taken as soon as it would free this much.
const SHRINKAGE_BYTES_MIN: usize = 256 << 10;
const SPACE_RECHECK_INTERVAL: Duration = Duration::from_secs(1);
/// While outcomes are being salvaged, more arrive as a checkpoint of them is written.
const ROOM_PER_UNJUDGED_BYTE: u64 = 3;

#[derive(Default)]
pub struct Checkpoints {
    /// The index of the last checkpoint. The next two fields describe the same checkpoint.
    index: u64,
    bytes: usize,
    programs: BTreeSet<ProgramHash>,
    /// The most that the state has counted as its size since it was last copied, if that was in this run. What a place
    /// is about to take over from another is in its checkpoint before it is counted.
    counted_bytes: Option<usize>,
    /// The programs that entries refer to, each with the index of the last entry that may refer to it.
    logged: BTreeMap<ProgramHash, u64>,
    /// The size of the entries that have been applied since the last checkpoint was begun.
    log_bytes: usize,
    applied_at: Moment,
    is_wanted: bool,
    is_encoding: bool,
    copy: Option<StateCopy>,
}

/// A copy of the state, which waits until `write_at` before it is written as the next checkpoint.
struct StateCopy {
    position: Position,
    state: Box<VersionedState>,
    write_at: Moment,
}

fn is_short_of_disk(view: &View) -> bool {
    view.pressure.disk != Room::Plenty || view.node(view.me).account.is_disk_cramped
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

    pub fn handle_wanted(&mut self) {
        self.is_wanted = !self.is_encoding && self.copy.is_none();
    }

    /// Starts a checkpoint if one is due, and otherwise returns when one will be. `applied` is the
    /// position of the place's committed state.
    pub fn advance(
        &mut self,
        view: &View,
        outputs: &mut OutputQueue,
        place: &mut Place,
        applied: Position,
    ) -> Option<Moment> {
        if self.is_encoding || applied.index == self.index {
            return None;
        }
        if self.copy.is_none() {
            let state_bytes = place.state().size_bytes() as usize;
            self.counted_bytes = self.counted_bytes.map(|it| it.max(state_bytes));
            let due = self.due(view, state_bytes);
            if view.now < due {
                return Some(due);
            }
            // The log would only postpone a checkpoint that does not fit, and hold it in memory.
            let unjudged_bytes = || place.state().current().map_or(0, |it| it.unjudged_bytes());
            let needed_bytes = || state_bytes as u64 + ROOM_PER_UNJUDGED_BYTE * unjudged_bytes();
            if view.pressure.disk_free_bytes.is_some_and(|free| free < needed_bytes()) {
                return Some(view.now + SPACE_RECHECK_INTERVAL);
            }
            // A node that is short of disk needs its log shortened now.
            let may_wait = !self.is_quiet(view) && !is_short_of_disk(view);
            if may_wait && place.state().usage().agent_bytes > 0 {
                let write_at = view.now + view.settings.checkpoint_delay;
                self.copy = Some(self.copy_state(place, applied, write_at));
            }
        }
        if let Some(copy) = self.copy.as_ref().filter(|copy| view.now < copy.write_at) {
            return Some(copy.write_at);
        }
        if outputs.take_permit(Permit::Checkpoint) {
            let StateCopy { position, mut state, .. } =
                self.copy.take().unwrap_or_else(|| self.copy_state(place, applied, view.now));
            state.elide(place.state());
            self.is_encoding = true;
            let (group, purpose) = (outputs.group, Purpose::Checkpoint);
            outputs.push(Output::Job(Work::Encode { group, purpose, position, state }));
        }
        None
    }

    fn copy_state(&mut self, place: &mut Place, position: Position, write_at: Moment) -> StateCopy {
        (self.log_bytes, self.is_wanted) = (0, false);
        self.counted_bytes = Some(place.state().size_bytes() as usize);
        StateCopy { position, state: Box::new(place.copy_state()), write_at }
    }

    fn due(&self, view: &View, state_bytes: usize) -> Moment {
        let settings = &view.settings;
        let log_bytes_max = settings.checkpoint_log_bytes_min.max(LOG_PER_CHECKPOINT * self.bytes);
        let old_bytes = self.counted_bytes.map_or(self.bytes, |it| it.min(self.bytes));
        let has_shrunk = match is_short_of_disk(view) {
            false => old_bytes > 2 * state_bytes + settings.checkpoint_log_bytes_min,
            true => old_bytes + self.log_bytes > state_bytes * 5 / 4 + SHRINKAGE_BYTES_MIN,
        };
        if self.is_wanted || has_shrunk || self.log_bytes >= log_bytes_max {
            view.now
        } else if self.log_bytes >= settings.quiet_log_bytes_min.max(self.bytes / 4) {
            self.applied_at + settings.quiet_after
        } else {
            self.applied_at + settings.quiet_after * SMALL_LOG_TIMEOUT
        }
    }

    pub fn is_quiet(&self, view: &View) -> bool {
        self.applied_at + view.settings.quiet_after <= view.now
    }

    /// Writes an encoded checkpoint, and returns whether it did.
    pub fn handle_encoded(
        &mut self,
        outputs: &mut OutputQueue,
        snapshot: Snapshot,
        applied: u64,
    ) -> bool {
        let Snapshot { position: Position { term, index }, data, programs } = snapshot;
        if !std::mem::take(&mut self.is_encoding) {
            return false;
        }
        outputs.push(Output::ReturnPermit(Permit::Checkpoint));
        // A snapshot from the leader may have superseded this checkpoint, or an earlier replica on this
        // node may have started it.
        if !(self.index + 1..=applied).contains(&index) {
            return false;
        }
        (self.index, self.bytes) = (index, data.len());
        self.programs = programs.into_iter().collect();
        let group = outputs.group;
        let write = Write::Checkpoint { group, index, term, data, discards_log: false };
        outputs.push(Output::WriteInBackground(write));
        outputs.note(Event::Checkpointed);
        true
    }

    /// Copies long-lived data into new memory, as [`Place::repack`] explains.
    pub fn repack(&mut self, place: &mut Place) {
        if self.bytes <= REPACKED_BYTES_MAX {
            place.repack();
        }
        (self.programs, self.logged) = (self.programs.clone(), self.logged.clone());
    }
}
