//! Checkpoints, which keep a replica's log short and its state out of memory, and the set of programs that the
//! disk still refers to.
//!
//! A *checkpoint* flushes the state's header, and the keys that have changed, to the store (see the crate's module
//! `flush`). Once that is durable, the replica drops those changes from memory and their entries from the log.
//! A busy group takes one when its log has grown to four times the size of its header, so headers add at most a
//! quarter to what it writes. A quiet group eventually takes one however little it has logged, and so does a
//! group whose state has shrunk, because a small record can free a lot of disk. Unless the node is in a hurry,
//! replicas wait for the next tick of a clock that they all share, so that one flush serves many.
//!
//! A busy place is full of agents that will soon leave. The group therefore copies its state, and waits
//! for a moment. It then flushes the copy without the images of the agents that have left in the meantime.

use std::collections::{BTreeMap, BTreeSet};

use waypoint_machine::ProgramHash;
use waypoint_map::Position;
use waypoint_place::{Headroom, Moment, Place, VersionedState};

use super::Replica;
use super::interface::{Event, Output, OutputQueue};
use super::view::View;
use crate::account::TIGHT_THIRTY_SECONDS;
use crate::disk::{Entry, Room, StoredGroup, Write};
use crate::flush::{Content, Flushed, Generation, Opened, Outcome, Part, RETRY_INTERVAL, Space};

/// A higher ratio would write less, but a restart would replay more.
const LOG_PER_HEADER: usize = 4;
/// A group whose log is too small to be worth a checkpoint must be quiet this many times as long. One that is
/// never quiet waits as long at most.
const PATIENCE: u32 = 6;
/// A change takes this many times its size in memory until it is flushed. An entry takes its size, at a start.
const COPIES_PER_CHANGE: usize = 3;
/// While the disk is short of room, a checkpoint is taken as soon as it would free this much.
const FREED_BYTES_MIN: usize = 256 << 10;

#[derive(Default)]
pub struct Checkpoints {
    generation: Generation,
    last_generation: Generation,
    /// The index of the last checkpoint. The next three fields describe the same checkpoint.
    index: u64,
    header_bytes: usize,
    /// Its size if it is a whole state in the log, which has yet to move to the store.
    whole_bytes: usize,
    programs: BTreeSet<ProgramHash>,
    /// The programs that entries refer to, each with the index of the last entry that may refer to it.
    logged: BTreeMap<ProgramHash, u64>,
    /// The most that the state has counted as its size since it was last copied.
    peak_bytes: usize,
    /// The size of the entries that have been applied since then.
    log_bytes: usize,
    /// What the state had in memory, when it was last seen, that a flush would free.
    changed_bytes: usize,
    /// Those two, when the checkpoint that is under way began.
    flushing_log_bytes: usize,
    flushing_changed_bytes: usize,
    applied_at: Moment,
    /// Since when there has been something to flush, and since when that has been worth doing.
    changed_since: Option<Moment>,
    due_since: Option<Moment>,
    is_wanted: bool,
    is_urgent: bool,
    retry_at: Moment,
    stage: Stage,
}

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    Copied {
        position: Position,
        state: Box<VersionedState>,
        flush_at: Moment,
    },
    Flushing,
}

fn is_short_of_disk(view: &View) -> bool {
    view.pressure.disk != Room::Plenty || view.node(view.me).account.is_disk_cramped
}

impl Checkpoints {
    /// `programs` are those of the stored state.
    pub fn open(stored: &StoredGroup, programs: BTreeSet<ProgramHash>) -> Checkpoints {
        let whole = stored.checkpoint.as_ref().filter(|_| stored.generation().is_none());
        let mut checkpoints = Checkpoints {
            generation: stored.generation().unwrap_or_default(),
            last_generation: stored.generation().unwrap_or_default(),
            index: stored.base().index,
            header_bytes: stored.opened.as_ref().map_or(0, |it| it.header_bytes),
            whole_bytes: whole.map_or(0, |it| it.data.len()),
            programs,
            ..Checkpoints::default()
        };
        checkpoints.note_logged(&stored.entries);
        checkpoints
    }

    /// A generation that has no keys.
    pub fn new_generation(&mut self) -> Generation {
        self.last_generation.0 += 1;
        self.last_generation
    }

    /// Replaces the replica's whole log, and its generation, by one that has been staged.
    pub fn install(&mut self, outputs: &mut OutputQueue, generation: Generation, opened: &Opened) {
        let space = Space { group: outputs.group, generation };
        outputs.push(Output::Write(Write::checkpoint(space, opened.position, true)));
        outputs.push(Output::Forget(self.generation));
        *self = Checkpoints {
            generation,
            last_generation: self.last_generation,
            index: opened.position.index,
            header_bytes: opened.header_bytes,
            programs: opened.programs.clone(),
            ..Checkpoints::default()
        };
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

    /// What a checkpoint frees: changes in memory, or entries that a start would have to hold besides the header.
    fn burden(&self, log_bytes: usize, changed_bytes: usize) -> usize {
        changed_bytes.max(log_bytes.saturating_sub(self.header_bytes) / COPIES_PER_CHANGE)
    }

    /// What another checkpoint would free.
    pub fn unflushed_bytes(&self) -> usize {
        self.burden(self.log_bytes, self.changed_bytes.saturating_sub(self.flushing_changed_bytes))
    }

    /// The same for the checkpoint that is under way.
    pub fn flushing_bytes(&self) -> usize {
        self.burden(self.flushing_log_bytes, self.flushing_changed_bytes)
    }

    pub fn handle_wanted(&mut self) {
        self.is_wanted = matches!(self.stage, Stage::Idle);
    }

    pub fn handle_flush_wanted(&mut self, bytes_min: usize) {
        self.is_urgent |= self.unflushed_bytes() > bytes_min;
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
        self.changed_bytes = place.state().unflushed_bytes() as usize;
        let has_changed = applied.index > self.index || self.whole_bytes + self.changed_bytes > 0;
        if has_changed && matches!(self.stage, Stage::Idle) {
            let due = self.due(view, place.state()).max(self.retry_at);
            if view.now < due {
                return Some(due);
            }
            self.copy_state(view, place, applied);
        }
        let Stage::Copied { flush_at, .. } = self.stage else { return None };
        if view.now < flush_at {
            return Some(flush_at);
        }
        if let Stage::Copied { position, mut state, .. } =
            std::mem::replace(&mut self.stage, Stage::Flushing)
        {
            state.elide(place.state());
            if self.generation == Generation::default() {
                self.generation = self.new_generation();
            }
            let changed_bytes = self.header_bytes
                + self.whole_bytes
                + state.current().map_or(0, |it| it.restless_bytes()) as usize
                + self.flushing_log_bytes.max(self.flushing_changed_bytes);
            let size_bytes = changed_bytes.min(state.size_bytes() as usize);
            let content = Content::State { position, state, size_bytes };
            outputs.push(Output::Flush(Part { generation: self.generation, content }));
        }
        None
    }

    fn copy_state(&mut self, view: &View, place: &mut Place, position: Position) {
        // Only agents are worth waiting for. But replicas that began at one tick must also flush together.
        let is_hurried = is_short_of_disk(view)
            || view.node(view.me).account.is_behind
            || (self.is_urgent && place.state().usage().agent_bytes == 0);
        let flush_at = view.now + view.settings.checkpoint_delay * u32::from(!is_hurried);
        self.stage = Stage::Copied { position, state: Box::new(place.begin_flush()), flush_at };
        self.flushing_log_bytes = std::mem::take(&mut self.log_bytes);
        self.flushing_changed_bytes = self.changed_bytes;
        self.peak_bytes = place.state().size_bytes() as usize;
        (self.changed_since, self.due_since, self.is_wanted, self.is_urgent) = Default::default();
    }

    fn due(&mut self, view: &View, state: &VersionedState) -> Moment {
        let (settings, state_bytes) = (&view.settings, state.size_bytes() as usize);
        let busy_bytes = state.current().map_or(0, |it| it.busy_bytes()) as usize;
        self.peak_bytes = self.peak_bytes.max(state_bytes);
        let freed_bytes = self.log_bytes.max(self.changed_bytes) + self.peak_bytes - state_bytes;
        let header_bytes = (self.header_bytes + busy_bytes).min(state_bytes);
        let needs_room = is_short_of_disk(view) && freed_bytes > header_bytes / 4 + FREED_BYTES_MIN;
        let is_tight = |memory: Headroom| memory.free_bytes(TIGHT_THIRTY_SECONDS) < 0;
        let needs_memory = busy_bytes > 0
            && (view.node(view.me).account.memory.is_some_and(is_tight)
                || state.current().is_some_and(|it| it.has_swapped_agents()));
        if self.is_urgent || needs_room || needs_memory {
            return view.now;
        }
        let worthwhile_bytes = settings.checkpoint_log_bytes_min.max(LOG_PER_HEADER * header_bytes);
        let has_shrunk = self.peak_bytes > 2 * state_bytes + settings.checkpoint_log_bytes_min;
        let is_due = self.is_wanted || self.whole_bytes > 0 || freed_bytes >= worthwhile_bytes;
        let changed_since = *self.changed_since.get_or_insert(view.now);
        let due = if is_due || has_shrunk {
            *self.due_since.get_or_insert(view.now)
        } else if freed_bytes >= settings.quiet_log_bytes_min.max(header_bytes / 4) {
            let latest = changed_since + settings.quiet_after * PATIENCE;
            (self.applied_at + settings.quiet_after).clamp(changed_since, latest)
        } else {
            (self.applied_at + settings.quiet_after * PATIENCE).max(changed_since)
        };
        Moment(due.0.next_multiple_of(settings.flush_interval().as_micros() as u64))
    }

    fn is_quiet(&self, view: &View) -> bool {
        self.applied_at + view.settings.quiet_after <= view.now
    }

    fn handle_disk_full(&mut self, now: Moment) {
        self.log_bytes += std::mem::take(&mut self.flushing_log_bytes);
        self.flushing_changed_bytes = 0;
        (self.stage, self.is_wanted, self.retry_at) = (Stage::Idle, true, now + RETRY_INTERVAL);
    }

    /// Only now that the store has the copy may the log drop its entries.
    fn handle_checkpointed(&mut self, outputs: &mut OutputQueue, copy: Opened) {
        assert!(matches!(self.stage, Stage::Flushing), "a checkpoint has ended twice");
        if copy.position.index > self.index || self.whole_bytes > 0 {
            let space = Space { group: outputs.group, generation: self.generation };
            outputs.push(Output::WriteInBackground(Write::checkpoint(space, copy.position, false)));
        }
        (self.stage, self.whole_bytes) = (Stage::Idle, 0);
        (self.flushing_log_bytes, self.flushing_changed_bytes) = (0, 0);
        (self.index, self.header_bytes) = (copy.position.index, copy.header_bytes);
        self.programs = copy.programs;
        outputs.note(Event::Checkpointed);
    }
}

impl Replica {
    /// Makes the replica take only later generations than this. Call it before the first input.
    pub fn after_generation(mut self, last: Generation) -> Replica {
        self.checkpoints.last_generation = self.checkpoints.last_generation.max(last);
        self
    }

    pub(super) fn handle_flushed(&mut self, view: &View, Flushed { generation, outcome }: Flushed) {
        if self.receiver.as_ref().is_some_and(|receiver| receiver.generation == generation) {
            return self.handle_staged(view, outcome);
        }
        if let Some(remnant) = self.remnant.as_mut().filter(|it| it.generation == generation) {
            remnant.is_flushing = false;
        }
        // A snapshot may have superseded the checkpoint, or an earlier replica on this node may have begun it.
        let is_current = generation == self.checkpoints.generation;
        match outcome {
            Outcome::DiskFull if is_current => self.checkpoints.handle_disk_full(view.now),
            Outcome::Checkpointed(copy, base) if is_current => {
                if let Some(state) = copy.state.current() {
                    self.place.handle_flushed(state, &base);
                }
                self.checkpoints.handle_checkpointed(&mut self.outputs, *copy);
                if self.checkpoints.is_quiet(view) {
                    self.free_unused_memory();
                }
            }
            _ => {}
        }
    }

    /// Every period of activity ends with a checkpoint, so that is the time for this. See [`Place::repack`].
    fn free_unused_memory(&mut self) {
        /// To repack a place whose header is larger would hold up its node for several milliseconds.
        const REPACKED_BYTES_MAX: usize = 2 << 20;
        let Checkpoints { header_bytes, programs, logged, .. } = &mut self.checkpoints;
        if *header_bytes <= REPACKED_BYTES_MAX {
            self.place.repack();
        }
        (*programs, *logged) = (programs.clone(), logged.clone());
        self.raft.shrink();
        self.lazy_follower.shrink();
        self.outputs.shrink();
    }
}
