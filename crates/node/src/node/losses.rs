//! What a node does on finding that its disk has lost data. See also `disk/watermark.rs` and `provenance.rs`.
//!
//! The node's map may be as old as its disk, so it may learn only later of some groups that it had
//! replicas of. It therefore stores the watermark that showed the loss, until its map has been confirmed.
//! By then each of its replicas has stored what it lacks.

use std::time::Duration;

use waypoint_map::{ClusterMap, NodeId};
use waypoint_place::PlaceId;

use super::Node;
use crate::disk::{BlobKey, GroupId, Stored, Watermark, Write};
use crate::halt::Halt;
use crate::now::Now;
use crate::provenance::MOVED;
use crate::writer::Writer;

/// By this time the node's peers have excluded it, so it needs both of them to take part again in any case.
const SUSPENSION_MIN: Duration = Duration::from_secs(5);

/// Returns the watermark that shows a loss, whether it was found at this start or at an earlier one.
pub(super) fn find(stored: &Stored, writer: &mut Writer) -> Option<Watermark> {
    let earlier = stored.blobs.get(&BlobKey::Loss).and_then(|it| postcard::from_bytes(it).ok());
    let Some(watermark) = stored.watermark_that_shows_a_loss() else { return earlier };
    let data = postcard::to_stdvec(&watermark).expect("writing to a vector cannot fail");
    writer.write(Write::PutBlob { key: BlobKey::Loss, data: data.into() });
    Some(watermark.clone())
}

/// Each replica on moved files stores that fact until it has recovered.
pub(super) fn mark_if_moved(stored: &mut Stored, writer: &mut Writer) {
    for (&group, replica) in stored.groups.iter_mut().filter(|_| stored.is_moved) {
        if replica.provenance.lost.is_none() && replica.last_position() > MOVED {
            replica.provenance.lost = Some(MOVED);
            writer.write(Write::Provenance { group, provenance: replica.provenance });
        }
    }
}

/// Whether a newer map shows that a disk dates from before one of its groups grew from a single replica.
///
/// Such a replica has no peer to ask during recovery, so it serves at once from whatever its disk holds. It
/// may thus have begun a second history, and its log must never be used again. Nor must that of a node which was given
/// the same name in another history.
pub(super) fn has_forked(
    (stored_map, map): (&ClusterMap, &ClusterMap),
    me: NodeId,
    has_entries: impl Fn(GroupId) -> bool,
) -> bool {
    stored_map.has_namesake_in(map, me)
        || stored_map.groups().any(|place| {
            stored_map.is_alone_in(place, me)
                && stored_map.slot_assignment(place).founded == map.slot_assignment(place).founded
                && map.has_needed(me, place)
                && has_entries(place.into())
        })
}

impl Node {
    /// Reports that the process did not run for this long, before any input that came meanwhile. It may have
    /// been restored from a snapshot that no neighbour within reach can tell it of, so its replicas recover.
    /// That needs every peer, so the host is first asked whether it can tell that this was a mere pause.
    pub fn handle_suspended(
        &mut self,
        now: Now,
        length: Duration,
        was_paused: impl FnOnce() -> bool,
    ) {
        if length >= SUSPENSION_MIN && !was_paused() {
            self.note_input(now);
            // The kernel's memory may be as old as the disk.
            self.begin_lineage(self.scheduler.ids().collect());
        }
    }

    /// Call this once the node has opened a replica of every group that it may have lost. The write also takes the
    /// watermark back from a history that the cluster has abandoned, which may have been longer only in its maps.
    pub(super) fn forget_loss(&mut self) {
        if self.loss.take().is_some() || self.has_had_a_later_map() {
            // The replicas must first store what they lack.
            self.drain_replicas();
            self.loss_forgotten = self.writer.write(Write::DropBlob { key: BlobKey::Loss });
        }
    }

    pub(super) fn halted_replicas(&self) -> impl Iterator<Item = (PlaceId, Halt)> {
        let halt_of = |id: GroupId| Some((id.place(), self.scheduler.lock(id)?.halt()?));
        self.scheduler.recovering().filter_map(halt_of)
    }
}
