//! The recovery of a replica whose disk is known to have lost nothing. See the crate's module `bookmark`.
//!
//! Such a replica could take part in Raft at once. It asks its peers all the same, because their answers also show
//! a second history or two lost disks. It relies on its own disk only to do without a peer that is dead.

use waypoint_map::NodeId;

use super::Replica;
use super::view::View;

impl Replica {
    /// Call this just after [`Replica::open`], if the bookmark shows that the replica is intact.
    pub fn trust_disk(&mut self) {
        self.is_intact = self.outputs.provenance.lost.is_none();
    }

    pub fn is_intact(&self) -> bool {
        self.is_intact
    }

    pub(super) fn advance_recovery(&mut self, view: &View) {
        if self.is_intact && !self.recovery.is_done() {
            self.skip_dead_peers(view);
        }
        self.recovery.handle_own_position(self.raft.last_position());
        if self.recovery.is_done() {
            // A replica that had nobody to ask may have an old disk, and an old map with it.
            self.is_intact = !self.slots.recovery_peers.is_empty();
        }
    }

    fn skip_dead_peers(&mut self, view: &View) {
        let is_connecting = view.now.since(self.opened_at) < view.settings.dead_after;
        if !self.slots.has_quorum(|node| view.is_alive(node)) {
            return;
        }
        let had_its_answers = self.recovery.may_acknowledge();
        // A peer that another wants to exclude is not just slow to connect.
        let is_dead = |peer: &&NodeId| {
            !view.is_alive(**peer) && (!is_connecting || self.talks.proposed == Some(**peer))
        };
        for peer in self.slots.recovery_peers.iter().filter(is_dead) {
            self.recovery.skip(*peer);
        }
        if !had_its_answers && self.recovery.may_acknowledge() {
            self.examine_answers(view);
        }
    }
}
