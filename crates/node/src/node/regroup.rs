//! Opens, reconfigures and deletes the node's replicas to match the map.

use super::Node;
use crate::disk::{GroupId, StoredGroup};
use crate::interface::StartError;
use crate::replica::{Replica, View};

impl Node {
    fn is_member_of(&self, id: GroupId) -> bool {
        self.topology.map.members(id.place()).any(|node| node == self.me)
    }

    /// Opens a stored replica, or deletes it if the node has left its group. The current map must be
    /// the one that was stored with the replica.
    pub(super) fn recover_group(
        &mut self,
        id: GroupId,
        stored: StoredGroup,
        is_intact: bool,
    ) -> Result<(), StartError> {
        if !self.is_member_of(id) {
            let state = Replica::stored_state(&self.topology.map, id, &stored).ok();
            self.drop_group(id, state, stored.tail());
            return Ok(());
        }
        let damaged = |reason| StartError::DamagedGroup { group: id, reason };
        let state = Replica::stored_state(&self.topology.map, id, &stored).map_err(damaged)?;
        let lost = self.lost_by(id, &stored);
        let replica = Replica::open(&self.view(), id, &stored, state, lost, self.random.bytes());
        let mut replica =
            replica.map_err(damaged)?.after_generation(self.flusher.last_generation(id));
        if is_intact {
            replica.trust_disk();
        }
        if let Some(generation) = self.flusher.take_remnant(id) {
            replica.keep_remnant(&self.view(), generation, false);
        }
        self.scheduler.insert(id, replica);
        self.scheduler.begin_recovery(id, &self.writer);
        self.ask_at = self.now.moment;
        Ok(())
    }

    /// Brings the node's replicas into line with the map. Call it after any change to the map or the
    /// removals.
    pub(super) fn regroup(&mut self) {
        if self.topology.map.is_placeholder() {
            return;
        }
        let view = self.view();
        for id in self.scheduler.ids().collect::<Vec<_>>() {
            let Some(mut replica) = self.scheduler.lock(id) else { continue };
            let is_kept = self.is_member_of(id) && replica.is_founded_as_in(&self.topology.map);
            let has_changed = is_kept && replica.reassign_slots(&view);
            drop(replica);
            if !is_kept {
                self.close_group(&view, id);
            } else if has_changed {
                self.scheduler.begin_recovery(id, &self.writer);
                self.ask_at = self.now.moment;
            }
        }
        for id in view.topology.map.groups_at(self.me).map(GroupId::from) {
            if !self.scheduler.contains(id) && view.topology.map.founding.is_born(id.place()) {
                self.recover_group(id, StoredGroup::default(), self.is_newborn(id))
                    .expect("an empty replica is sound");
            }
        }
    }

    /// After an accepted loss the group goes on from its best voter. A learner may have entries beyond that,
    /// which it takes to be committed and so would never replace.
    pub(super) fn empty_learner(&mut self, id: GroupId, epoch: u64) {
        let configuration = self.topology.map.configuration(id.place());
        if configuration.epoch == epoch && configuration.learner() == Some(self.me) {
            self.drain_replicas();
            if self.scheduler.lock(id).is_some_and(|replica| replica.has_entries()) {
                self.close_group(&self.view(), id);
                self.regroup();
            }
        }
    }

    pub(super) fn close_group(&mut self, view: &View, id: GroupId) {
        let Some(mut replica) = self.scheduler.lock(id) else { return };
        let (state, tail) = replica.contents();
        replica.close(view);
        let outputs: Vec<_> = std::iter::from_fn(|| replica.poll_output()).collect();
        drop(replica);
        outputs.into_iter().for_each(|output| self.carry_out(id, output));
        if self.scheduler.led().contains(&id) {
            for node in self.router.correspondents(self.now.moment) {
                self.redirect(node, id.place());
            }
        }
        self.disk.is_fresh = false;
        self.scheduler.remove(id, &mut self.writer);
        self.drop_group(id, Some(state), tail);
    }
}
