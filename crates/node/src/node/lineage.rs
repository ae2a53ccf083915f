//! Catches a node whose bookmark matches its disk, although it has since run somewhere else.
//!
//! That happens if a node is moved to another machine, and soon moved back onto its old data. Nothing on the first
//! machine shows it, so the neighbours must. A *lineage* is a series of runs, each of which found the bookmark of the one
//! before it. It is named by the nonce of its first run. That run has no intact replica, so it asks every peer
//! that a later run could rely on, and each stores its lineage before it answers. A node that claims to have inherited
//! any other lineage gets no answer. It begins a new one, and recovers as after a reboot.
//!
//! Answers name their sender's lineage too. So a node that has lost what it stored learns the lineages again before it recovers.

use std::collections::BTreeMap;

use waypoint_map::{Incarnation, NodeId};

use super::Node;
use crate::bookmark::{Bookmarks, put, read};
use crate::disk::{BlobKey, GroupId, Stored, WriteNumber};
use crate::interface::Output;
use crate::packet::{Item, Lineage};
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
    pub(super) fn lineage(&self) -> Lineage {
        match self.bookmarks.lineage() {
            name if name == self.nonce => Lineage::Begun(name),
            name => Lineage::Inherited(name),
        }
    }

    /// Returns whether the question or answer for this group, which came with the lineage, may be acted on.
    pub(super) fn check_lineage(
        &mut self,
        from: NodeId,
        group: Option<GroupId>,
        lineage: Lineage,
    ) -> bool {
        let Lineages { latest, written_in } = &mut self.lineages;
        let name = match lineage {
            Lineage::Inherited(name) if latest.get(&from).is_some_and(|it| *it != name) => {
                self.peers.send(from, Item::Superseded { lineage: name, group });
                return false;
            }
            Lineage::Begun(name) | Lineage::Inherited(name) => name,
        };
        if latest.insert(from, name) != Some(name) {
            *written_in = self.writer.write(put(BlobKey::Lineages, latest));
        }
        group.into_iter().for_each(|group| self.scheduler.note_write(group, *written_in));
        true
    }

    /// A neighbour that was excluded, or that saw this node found its groups, has been asked nothing.
    pub(super) fn announce_lineage(&mut self, to: NodeId) {
        self.peers.send(to, Item::Lineage(self.lineage()));
    }

    pub(super) fn handle_superseded(&mut self, lineage: Incarnation) {
        if lineage == self.bookmarks.lineage() {
            self.begin_lineage(self.scheduler.recovering().collect());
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
        self.disk.doubt(&mut self.random, &mut self.writer);
        self.outputs.push(Output::Bookmark(self.bookmarks.synced()));
        for neighbour in Vec::from_iter(self.peers.neighbours()) {
            self.announce_lineage(neighbour);
        }
    }
}
