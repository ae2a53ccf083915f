//! Catches a node whose bookmark matches its disk, although it has since run somewhere else.
//!
//! That happens if a node is moved to another machine, and soon moved back onto its old data. Nothing on the first
//! machine shows it, so the neighbours must. A *lineage* is a series of runs, each of which found the bookmark of the one
//! before it. It is named by the nonce of its first run. That run has no intact replica, so it asks every peer
//! that a later run could rely on, and each stores its lineage before it answers. A node that claims to have inherited
//! any other lineage gets no answer. It begins a new one, and recovers as after a reboot.

use std::collections::BTreeMap;

use waypoint_map::{Incarnation, NodeId};

use super::Node;
use crate::bookmark::{Bookmarks, put, read};
use crate::disk::{BlobKey, GroupId, Stored, WriteNumber};
use crate::interface::Output;
use crate::packet::{Item, LineageNews};
use crate::replica::Input;

/// The latest lineage of each neighbour.
pub struct Lineages {
    latest: BTreeMap<NodeId, Incarnation>,
    written_in: WriteNumber,
}

impl Lineages {
    pub fn recover(stored: &Stored) -> Lineages {
        let latest = read(stored, BlobKey::Lineages).unwrap_or_default();
        Lineages { latest, written_in: WriteNumber::default() }
    }
}

impl Node {
    /// Returns whether a recovery question may be answered.
    pub(super) fn check_lineage(
        &mut self,
        from: NodeId,
        group: GroupId,
        nonce: Incarnation,
        lineage: Incarnation,
    ) -> bool {
        if lineage == nonce {
            self.handle_lineage_news(from, LineageNews::Begun(lineage));
        }
        if self.lineages.latest.get(&from).is_some_and(|latest| *latest != lineage) {
            self.peers.send(from, Item::Lineage(LineageNews::Superseded(lineage)));
            return false;
        }
        self.scheduler.note_write(group, self.lineages.written_in);
        true
    }

    /// A neighbour that was excluded, or that saw this node found its groups, has been asked nothing.
    pub(super) fn announce_lineage(&mut self, to: NodeId) {
        if self.bookmarks.lineage() == self.nonce {
            self.peers.send(to, Item::Lineage(LineageNews::Begun(self.nonce)));
        }
    }

    pub(super) fn handle_lineage_news(&mut self, from: NodeId, news: LineageNews) {
        match news {
            LineageNews::Begun(lineage) => {
                let Lineages { latest, written_in } = &mut self.lineages;
                if latest.insert(from, lineage) != Some(lineage) {
                    *written_in = self.writer.write(put(BlobKey::Lineages, latest));
                }
            }
            LineageNews::Superseded(lineage) if lineage == self.bookmarks.lineage() => {
                self.begin_lineage(self.scheduler.recovering().collect());
            }
            LineageNews::Superseded(_) => {}
        }
    }

    /// Makes these replicas recover again, without trusting the disk.
    pub(super) fn begin_lineage(&mut self, doubtful: Vec<GroupId>) {
        // No answer to an earlier question counts in the new recovery.
        self.nonce = Incarnation(self.random.bytes());
        self.bookmarks = Bookmarks::new(self.nonce, None);
        doubtful.into_iter().for_each(|id| self.scheduler.post(id, Input::Suspended));
        // None of them is intact once it has run.
        self.drain_replicas();
        self.disk.is_fresh = false;
        self.outputs.push(Output::Bookmark(self.bookmarks.synced()));
        for neighbour in Vec::from_iter(self.peers.neighbours()) {
            self.announce_lineage(neighbour);
        }
    }
}
