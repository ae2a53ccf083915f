//! The *bookmark*: how a process that has restarted can know that its disk has lost nothing.
//!
//! Nothing on a disk can show that, because it would be rolled back with the rest. So each batch of writes
//! stores its own number, and once it is synced the host keeps that number in the kernel's memory, before the
//! node acts on the sync. That copy outlives the process, but not a reboot. A disk that has reached it has
//! everything that the node ever promised.
//!
//! The disk also lists the replicas that had recovered. Those are then *intact*. They still ask their peers
//! (`recovery.rs`), but do without the answer of one that is dead.

use std::collections::{BTreeSet, VecDeque};

use serde::Serialize;
use serde::de::DeserializeOwned;
use waypoint_map::Incarnation;

use crate::disk::{BlobKey, Bookmark, GroupId, Stored, Write, WriteNumber};
use crate::writer::Writer;

/// The lineage that this run continues (see `node/lineage.rs`), and the groups whose stored replicas are intact.
pub fn inheritance(stored: &Stored) -> Option<(Incarnation, BTreeSet<GroupId>)> {
    let reached = read::<Bookmark>(stored, BlobKey::Bookmark)
        .zip(stored.bookmark)
        .filter(|(found, kept)| found.run == kept.run && found.batch >= kept.batch);
    Some((reached?.0.lineage, read(stored, BlobKey::Intact)?))
}

pub fn read<T: DeserializeOwned>(stored: &Stored, key: BlobKey) -> Option<T> {
    postcard::from_bytes(stored.blobs.get(&key)?).ok()
}

pub fn put(key: BlobKey, value: &impl Serialize) -> Write {
    let data = postcard::to_stdvec(value).expect("writing to a vector cannot fail");
    Write::PutBlob { key, data: data.into() }
}

/// Numbers the batches of one run.
pub struct Bookmarks {
    synced: Bookmark,
    /// An empty batch stores nothing, and so is not among these.
    unsynced: VecDeque<WriteNumber>,
}

impl Bookmarks {
    pub fn new(run: Incarnation, inherited: Option<Incarnation>) -> Bookmarks {
        let synced = Bookmark { run, batch: 0, lineage: inherited.unwrap_or(run) };
        Bookmarks { synced, unsynced: VecDeque::new() }
    }

    pub fn lineage(&self) -> Incarnation {
        self.synced.lineage
    }

    /// Completes the open batch, if there is anything to store.
    pub fn mark(&mut self, writer: &mut Writer, intact: &mut IntactGroups) {
        if !std::mem::replace(&mut intact.is_stored, true) {
            writer.write(put(BlobKey::Intact, &intact.groups));
        }
        if writer.has_open_batch() {
            let bookmark = Bookmark { batch: writer.latest().0, ..self.synced };
            self.unsynced.push_back(writer.write(put(BlobKey::Bookmark, &bookmark)));
        }
    }

    pub fn handle_synced(&mut self, number: WriteNumber) {
        while let Some(batch) = self.unsynced.pop_front_if(|batch| *batch <= number) {
            self.synced.batch = batch.0;
        }
    }

    pub fn synced(&self) -> Bookmark {
        self.synced
    }
}

#[derive(Default)]
pub struct IntactGroups {
    groups: BTreeSet<GroupId>,
    is_stored: bool,
}

impl IntactGroups {
    pub fn set(&mut self, group: GroupId, is_intact: bool) {
        let has_changed = match is_intact {
            true => self.groups.insert(group),
            false => self.groups.remove(&group),
        };
        self.is_stored &= !has_changed;
    }
}

impl Stored {
    /// Whether the bookmark shows that the disk has lost nothing, even if its files are copies.
    pub fn has_reached_its_bookmark(&self) -> bool {
        inheritance(self).is_some()
    }
}
