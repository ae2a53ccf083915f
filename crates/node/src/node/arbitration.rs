//! The node's part as an arbiter, and as the holder of warrants. The crate's module `arbiter` has the protocol.

use waypoint_map::{Incarnation, NodeId};

use super::Node;
use crate::arbiter::{Plea, Revocations, Ruling};
use crate::bookmark::{put, read};
use crate::disk::{BlobKey, GroupId, Stored, WriteNumber};
use crate::packet::Item;
use crate::replica::Input;

pub struct StoredRevocations {
    all: Revocations,
    written_in: WriteNumber,
}

impl StoredRevocations {
    pub fn recover(stored: &Stored) -> StoredRevocations {
        let all = read(stored, BlobKey::Revocations).unwrap_or_default();
        StoredRevocations { all, written_in: WriteNumber::default() }
    }
}

impl Node {
    /// `change` returns whether it has changed anything.
    fn update_revocations(&mut self, change: impl FnOnce(&mut Revocations) -> bool) {
        let StoredRevocations { all, written_in } = &mut self.revocations;
        if change(all) {
            *written_in = self.writer.write(put(BlobKey::Revocations, all));
        }
    }

    pub(super) fn handle_plea(
        &mut self,
        from: NodeId,
        group: GroupId,
        nonce: Incarnation,
        plea: Plea,
    ) {
        self.update_revocations(|all| all.note(from, plea));
        let ruling = self.revocations.all.rule(from, plea, self.me, self.disk.id);
        self.send_once_synced(
            self.revocations.written_in,
            from,
            Item::Ruling { group, nonce, ruling },
        );
    }

    pub(super) fn handle_ruling(&mut self, group: GroupId, ruling: Ruling) {
        let me = self.me;
        self.update_revocations(|all| all.note(me, ruling.plea));
        self.scheduler.post(group, Input::Ruling(ruling));
    }

    /// Call this whenever a neighbour returns, since its disk may have gone back.
    pub(super) fn share_revocations(&mut self, with: NodeId) {
        if let Some(shared) = self.revocations.all.shared_with(with) {
            self.peers.send(with, Item::Revocations(shared));
        }
    }

    pub(super) fn handle_revocations(&mut self, shared: Revocations) {
        self.update_revocations(|all| all.merge(shared));
    }

    /// Call this when a neighbour dies or returns, because it may be an arbiter of any replica that misses a peer.
    pub(super) fn wake_replicas_that_miss_a_peer(&mut self) {
        let (map, peers) = (&self.topology.map, &self.peers);
        let misses_a_peer = |id: &GroupId| map.members(id.place()).any(|it| !peers.is_alive(it));
        for id in Vec::from_iter(self.scheduler.ids().filter(misses_a_peer)) {
            self.scheduler.wake(id);
        }
    }
}
