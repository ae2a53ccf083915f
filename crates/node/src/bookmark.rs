//! The *bookmark*: how a process that has restarted can know that its disk has lost nothing.
//!
//! Nothing on a disk can show that, because it would be rolled back with the rest. So each batch of writes
//! stores its own number, and once it is synced the host keeps that number in the kernel's memory, before the
//! node acts on the sync. That copy outlives the process, but not a reboot. A disk that has reached it has
//! everything that the node ever promised. A disk of the same run that has not reached it has lost some of that.
//!
//! The disk also lists the replicas that had recovered. Those are then *intact*. They still ask their peers
//! (`recovery.rs`), but do without the answer of one that is dead.

use std::collections::{BTreeSet, VecDeque};

use serde::Serialize;
use serde::de::DeserializeOwned;
use waypoint_map::Incarnation;

use crate::disk::{BlobKey, Bookmark, GroupId, Stored, Watermark, Write, WriteNumber};
use crate::writer::Writer;

/// The lineage that this run continues (see `node/lineage.rs`), and the groups whose stored replicas are intact.
pub fn inheritance(stored: &Stored) -> Option<(Incarnation, BTreeSet<GroupId>)> {
    Some((reached(stored, stored.bookmark?)?.lineage, read(stored, BlobKey::Intact)?))
}

/// The disk's own bookmark, if it has got as far as the one that was kept.
pub fn reached(stored: &Stored, kept: Bookmark) -> Option<Bookmark> {
    read::<Bookmark>(stored, BlobKey::Bookmark)
        .filter(|found| found.run == kept.run && found.batch >= kept.batch)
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
    /// A bookmark of the disk's own run that is ahead of it proves a loss, however old the bookmark is. A watermark that does not
    /// show the loss has gone back too, and so cannot say how much is missing.
    pub fn judge_by_bookmark(&mut self, kept: Option<Bookmark>) {
        let found = read::<Bookmark>(self, BlobKey::Bookmark);
        let is_ahead = |kept: Bookmark| {
            found.is_some_and(|it| it.run == kept.run) && reached(self, kept).is_none()
        };
        if kept.is_some_and(is_ahead) && self.watermark_that_shows_a_loss().is_none() {
            self.watermark = Some(self.watermark.take().unwrap_or_default().into_copy());
        }
    }

    /// Files that are copies have lost nothing if they have reached the bookmark. They count as
    /// [moved](crate::provenance::MOVED) if a clean stop sealed them, and nothing here shows that the node went further.
    pub fn judge_copy(&mut self, is_sealed: bool, any_bookmark: Option<Bookmark>) {
        let Some(watermark) = self.watermark.as_ref().filter(|it| it.is_copy) else { return };
        let is_current = inheritance(self).is_some();
        let is_outdated = watermark.is_ahead_of(self)
            || any_bookmark.is_some_and(|it| reached(self, it).is_none());
        self.is_moved = is_sealed && !is_current && !is_outdated && Watermark::of(self).has_peers;
        self.watermark.iter_mut().for_each(|it| it.is_copy = !is_current && !self.is_moved);
    }
}
