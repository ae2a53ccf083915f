//! Applies a group's entries while they are read at a start, so that they are never all in memory.
//!
//! A log may hold entries of several times the size of its state. A node that read them all before it
//! applied any would need far more memory to start than to run.

use waypoint_place::{Place, VersionedState};

use crate::disk::{Checkpoint, Condensed, Entry, StoredGroup};

/// About this much of the newest entries is left as it is, for all groups together. A follower that lacks
/// only those needs no snapshot.
const KEPT_BYTES_MAX: usize = 32 << 20;
const GROUP_KEPT_BYTES_MIN: usize = 256 << 10;

/// Builds one [`StoredGroup`], whose older committed entries it replaces by a checkpoint that exists only
/// in memory. Whatever it cannot decode it leaves as it is, for the replica to find.
pub struct Condenser {
    kept_bytes_max: usize,
    kept_bytes: usize,
    is_stuck: bool,
}

impl Condenser {
    /// `groups` is how many groups the disk holds.
    pub fn new(groups: usize) -> Condenser {
        let kept_bytes_max = (KEPT_BYTES_MAX / groups.max(1)).max(GROUP_KEPT_BYTES_MIN);
        Condenser { kept_bytes_max, kept_bytes: 0, is_stuck: false }
    }

    /// Adds the next entry. The group must have its checkpoint and its commit index already.
    pub fn push(&mut self, group: &mut StoredGroup, entry: Entry) {
        self.kept_bytes += entry.size_bytes();
        group.entries.push(entry);
        if self.kept_bytes > 2 * self.kept_bytes_max && !self.is_stuck {
            self.is_stuck = self.condense(group).is_none();
        }
    }

    /// Returns `None` if no more entries can be applied.
    fn condense(&mut self, group: &mut StoredGroup) -> Option<()> {
        decode(group);
        let (checkpoint, condensed) = group.checkpoint.as_mut().zip(group.condensed.as_mut())?;
        let mut applied = 0;
        let mut can_go_on = Some(());
        for entry in &group.entries {
            if self.kept_bytes <= self.kept_bytes_max {
                break;
            }
            let follows = entry.index == checkpoint.index + 1 && entry.term >= checkpoint.term;
            let is_readable =
                || entry.data.is_empty() || Place::can_read(&entry.data, &entry.programs);
            if !follows || entry.index > group.commit || !is_readable() {
                can_go_on = None;
                break;
            }
            if !entry.data.is_empty() {
                condensed.state.apply_record(&entry.data).expect("the record can be read");
            }
            (checkpoint.index, checkpoint.term) = (entry.index, entry.term);
            condensed.entry_bytes += entry.size_bytes();
            condensed.programs.extend(&entry.programs);
            self.kept_bytes -= entry.size_bytes();
            applied += 1;
        }
        group.entries.drain(..applied);
        can_go_on
    }

    /// Call this after the group's last entry, so that no two groups' checkpoints are in memory at once.
    pub fn finish(self, group: &mut StoredGroup) {
        decode(group);
    }
}

fn decode(group: &mut StoredGroup) {
    if group.condensed.is_none()
        && let Some(Checkpoint { index, data, .. }) = &mut group.checkpoint
        && let Ok(state) = VersionedState::decode(data)
    {
        group.condensed = Some(Box::new(Condensed {
            checkpoint_index: *index,
            checkpoint_bytes: std::mem::take(data).len(),
            entry_bytes: 0,
            programs: state.programs(),
            state,
        }));
    }
}
