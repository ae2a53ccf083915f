//! The node's part in founding groups, which `waypoint_map`'s module `founding` explains.

use std::sync::Arc;

use waypoint_map::{ClusterMap, DiskId, Position};

use super::Node;
use crate::disk::{BlobKey, GroupId, Stored, StoredGroup, Watermark, Write, WriteNumber};
use crate::interface::Response;
use crate::provenance::ANY_POSITION;
use crate::random::Random;
use crate::writer::Writer;

pub struct OwnDisk {
    pub id: DiskId,
    written: WriteNumber,
    /// Whether this process drew the id, or inherited an unused disk, and has neither deleted a replica nor been suspended
    /// since.
    pub is_fresh: bool,
    /// Whether the disk has yet to get its first map.
    is_unused: bool,
}

impl OwnDisk {
    /// A disk that has just been found to have lost data gets a new id, and so is no founder any more. The first
    /// release stored something longer under this key. An unused disk draws a part of its id again, so that a map which
    /// has the whole id is known to have been made during this run. It need not if its bookmark shows that it `is_whole`.
    pub fn recover(
        stored: &Stored,
        is_whole: bool,
        random: &mut Random,
        writer: &mut Writer,
    ) -> OwnDisk {
        let bytes = stored.blobs.get(&BlobKey::DiskId).and_then(|it| it[..].try_into().ok());
        let kept = bytes.filter(|_| stored.watermark_that_shows_a_loss().is_none());
        let is_unused = stored.groups.is_empty() && !stored.blobs.contains_key(&BlobKey::Map);
        let id = match kept.map(DiskId::from_random) {
            Some(id) if is_unused && is_whole => id,
            Some(id) if is_unused => id.with_run_of(DiskId::from_random(random.bytes())),
            Some(id) => {
                return OwnDisk { id, written: WriteNumber::default(), is_fresh: false, is_unused };
            }
            None => DiskId::from_random(random.bytes()),
        };
        OwnDisk { id, written: store(id, writer), is_fresh: true, is_unused }
    }

    /// The disk may have been put back while the process ran, so no later run may inherit its id either.
    pub fn doubt(&mut self, random: &mut Random, writer: &mut Writer) {
        self.is_fresh = false;
        if self.is_unused {
            self.id = self.id.with_run_of(DiskId::from_random(random.bytes()));
            self.written = store(self.id, writer);
        }
    }

    /// Whether the id is this disk's, perhaps from an earlier run.
    fn had(&self, id: DiskId) -> bool {
        id == if self.is_unused { self.id.with_run_of(id) } else { self.id }
    }

    /// Call this with the id that a new map has for the node. A disk that was named in an earlier run is still a
    /// founder, but may be an image from before the founding.
    pub fn answer_to(&mut self, named: Option<DiskId>, writer: &mut Writer) {
        if let Some(id) = named.filter(|id| *id != self.id && self.had(*id)) {
            (self.id, self.written, self.is_fresh) = (id, store(id, writer), false);
        }
        self.is_unused = false;
    }
}

fn store(id: DiskId, writer: &mut Writer) -> WriteNumber {
    writer.write(Write::PutBlob { key: BlobKey::DiskId, data: id.to_bytes().to_vec().into() })
}

impl Node {
    /// A request that was delayed must not give the first map to a later disk, which would take it for current.
    pub(super) fn found(&mut self, first_map: Option<Arc<ClusterMap>>) -> Response {
        // An unused ticket may have come back with an image of the operator's machine.
        let had_replicas =
            first_map.is_none() && self.loss.as_ref().is_some_and(Watermark::has_logs);
        if let Some(map) = first_map
            .filter(|map| map.founding.disk_of(self.me).is_some_and(|id| self.disk.had(id)))
            && self.topology.map.is_placeholder()
        {
            self.handle_map(&map.encode());
        }
        Response::Founding {
            disk: self.writer.is_synced(self.disk.written).then_some(self.disk.id),
            is_founded: self.synced_map_version > 0 || had_replicas,
        }
    }

    /// Whether a blank replica is known to have promised nothing, because its group was born during this run.
    pub(super) fn is_newborn(&self, id: GroupId) -> bool {
        self.disk.is_fresh
            && self.topology.map.founding.is_founder(id.place(), self.me, self.disk.id)
    }

    /// How far the log of a replica that is being opened may once have reached, if it may have lost entries.
    pub(super) fn lost_by(&self, id: GroupId, stored: &StoredGroup) -> Option<Position> {
        let (map, is_blank) = (&self.topology.map, *stored == StoredGroup::default());
        let by_watermark = self.loss.as_ref().and_then(|it| it.lost_by(id, stored));
        if is_blank && !map.is_new_in(id.place(), self.me) {
            let is_founder = map.founding.is_founder(id.place(), self.me, self.disk.id);
            return (!is_founder).then_some(by_watermark.unwrap_or(ANY_POSITION));
        }
        by_watermark
    }
}
