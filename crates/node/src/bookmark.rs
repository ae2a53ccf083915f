//! The *bookmark*: how a process that has restarted can know that its disk has lost nothing.
//!
//! Nothing on a disk can show that, because it would be rolled back with the rest. So each batch of writes
//! stores its own number, and once it is synced the host keeps that number in the kernel's memory, before the
//! node acts on the sync. That copy outlives the process, but not a reboot. A disk that has reached it has
//! everything that the node ever promised. A disk of the same run that has not reached it has lost some of that.
//!
//! A run's first batch is on the disk before its own bookmark is kept. So until then, each batch also names the bookmark
//! that the run has inherited. While that one is still kept, the run has promised nothing.
//!
//! The disk also lists the replicas that had recovered. Those are then *intact*. They still ask their peers
//! (`recovery.rs`), but do without the answer of one that is dead.

use std::collections::{BTreeSet, VecDeque};

use serde::Serialize;
use serde::de::DeserializeOwned;
use waypoint_map::Incarnation;

use crate::disk::{BlobKey, Bookmark, GroupId, Stored, Watermark, Write, WriteNumber};
use crate::writer::Writer;

/// What a batch stores. `crates/model` checks these rules.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct BatchMark {
    pub own: Bookmark,
    pub inherited: Option<Bookmark>,
}

impl BatchMark {
    /// Before a run's first batch. It inherits the kept bookmark if its disk has reached that.
    pub fn begin(run: Incarnation, inherited: Option<Bookmark>) -> BatchMark {
        let lineage = inherited.map_or(run, |it| it.lineage);
        BatchMark { own: Bookmark { run, batch: 0, lineage }, inherited }
    }

    pub fn of_batch(self, batch: u64) -> BatchMark {
        BatchMark { own: Bookmark { batch, ..self.own }, ..self }
    }

    /// Once this batch has been synced, and its bookmark kept.
    pub fn after_keeping(self, batch: u64) -> BatchMark {
        BatchMark { inherited: None, ..self.of_batch(batch) }
    }

    pub fn has_reached(&self, kept: Bookmark) -> bool {
        (self.own.run == kept.run && self.own.batch >= kept.batch) || self.inherited == Some(kept)
    }

    fn on(stored: &Stored) -> Option<BatchMark> {
        let (own, rest) = postcard::take_from_bytes(stored.blobs.get(&BlobKey::Bookmark)?).ok()?;
        Some(BatchMark { own, inherited: postcard::from_bytes(rest).ok() })
    }

    /// Release 0.4 reads only the first bookmark.
    fn to_write(self) -> Write {
        match self.inherited {
            Some(inherited) => put(BlobKey::Bookmark, &(self.own, inherited)),
            None => put(BlobKey::Bookmark, &self.own),
        }
    }
}

/// The bookmark that this run inherits (see `node/lineage.rs`), and the groups whose stored replicas are intact.
pub(crate) fn inheritance(stored: &Stored) -> Option<(Bookmark, BTreeSet<GroupId>)> {
    Some((stored.bookmark.filter(|it| has_reached(stored, *it))?, read(stored, BlobKey::Intact)?))
}

fn has_reached(stored: &Stored, kept: Bookmark) -> bool {
    BatchMark::on(stored).is_some_and(|found| found.has_reached(kept))
}

pub(crate) fn read<T: DeserializeOwned>(stored: &Stored, key: BlobKey) -> Option<T> {
    postcard::from_bytes(stored.blobs.get(&key)?).ok()
}

pub(crate) fn put(key: BlobKey, value: &impl Serialize) -> Write {
    let data = postcard::to_stdvec(value).expect("writing to a vector cannot fail");
    Write::PutBlob { key, data: data.into() }
}

/// Numbers the batches of one run.
pub(crate) struct Bookmarks {
    synced: BatchMark,
    /// An empty batch stores nothing, and so is not among these.
    unsynced: VecDeque<WriteNumber>,
}

impl Bookmarks {
    pub fn new(run: Incarnation, inherited: Option<Bookmark>) -> Bookmarks {
        Bookmarks { synced: BatchMark::begin(run, inherited), unsynced: VecDeque::new() }
    }

    pub fn lineage(&self) -> Incarnation {
        self.synced.own.lineage
    }

    /// Completes the open batch, if there is anything to store.
    pub fn mark(&mut self, writer: &mut Writer, intact: &mut IntactGroups) {
        if !std::mem::replace(&mut intact.is_stored, true) {
            writer.write(put(BlobKey::Intact, &intact.groups));
        }
        if writer.has_open_batch() {
            let mark = self.synced.of_batch(writer.latest().0);
            self.unsynced.push_back(writer.write(mark.to_write()));
        }
    }

    pub fn handle_synced(&mut self, number: WriteNumber) {
        while let Some(batch) = self.unsynced.pop_front_if(|batch| *batch <= number) {
            self.synced = self.synced.after_keeping(batch.0);
        }
    }

    pub fn synced(&self) -> Bookmark {
        self.synced.own
    }
}

#[derive(Default)]
pub(crate) struct IntactGroups {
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
        let found = BatchMark::on(self);
        let is_ahead = |kept: Bookmark| {
            found.is_some_and(|it| it.own.run == kept.run && !it.has_reached(kept))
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
        let is_outdated =
            watermark.is_ahead_of(self) || any_bookmark.is_some_and(|it| !has_reached(self, it));
        self.is_moved = is_sealed && !is_current && !is_outdated && Watermark::of(self).has_peers;
        self.is_moved_whole = is_sealed && is_current;
        self.watermark.iter_mut().for_each(|it| it.is_copy = !is_current && !self.is_moved);
    }
}
