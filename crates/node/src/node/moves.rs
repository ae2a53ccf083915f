//! Opens and closes replicas to match the map, and moves a replica to its slot's new node. `map::slots`
//! explains why a move is safe.
//!
//! The old node stops its replica, and keeps the stored data unchanged until the map says that the new
//! replica has recovered. The new node asks the old one for that data. Until the data arrives, the new
//! node has no replica, so to the rest of the group the slot looks like a node that is down.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use waypoint_machine::ProgramHash;
use waypoint_map::NodeId;
use waypoint_place::State;

use super::Node;
use crate::disk::{Checkpoint, GroupId, StoredGroup, Write};
use crate::interface::StartError;
use crate::job::Work;
use crate::packet::{Item, MovedReplica};
use crate::replica::{Replica, View};

#[derive(Default)]
pub struct Moves {
    /// The groups whose replicas this node is waiting to receive, and whether each is being decoded.
    pub awaited: BTreeMap<GroupId, bool>,
    pub leaving: BTreeMap<GroupId, Leaving>,
}

/// A replica that has given up its slot.
pub struct Leaving {
    moved: MovedReplica,
    state: State,
    /// The programs that the replica's data on disk refers to. After a restart, the replica is rebuilt
    /// from that data and needs them.
    on_disk: Vec<ProgramHash>,
    is_packing: bool,
}

impl Moves {
    pub fn programs(&self) -> impl Iterator<Item = ProgramHash> + '_ {
        let leaving = self.leaving.values();
        leaving.flat_map(|leaving| leaving.moved.programs.iter().chain(&leaving.on_disk)).copied()
    }
}

impl Node {
    /// Whether one of the group's slots is moving away from this node.
    fn is_source(&self, id: GroupId) -> bool {
        let arrival = self.topology.map.slot_assignment(id.place()).arrival;
        arrival.is_some_and(|arrival| arrival.from == Some(self.me))
    }

    /// The node that is to send this one its replica, if there is one that can.
    fn source_of(&self, id: GroupId) -> Option<NodeId> {
        let arrival = self.topology.map.slot_assignment(id.place()).arrival;
        let from = arrival.filter(|it| it.node == self.me && !it.may_start_empty)?.from;
        from.filter(|from| !self.topology.removed.contains(from))
    }

    fn has_slot(&self, id: GroupId) -> bool {
        self.topology.map.replicas(id.place()).contains(&self.me)
    }

    /// Opens a stored replica, or keeps or deletes it if its slot has moved. The current map must be
    /// the one that was stored with the replica.
    pub(super) fn recover_group(
        &mut self,
        id: GroupId,
        stored: StoredGroup,
    ) -> Result<(), StartError> {
        if !self.has_slot(id) && !self.is_source(id) {
            let state = Replica::stored_state(&self.topology.map, id, &stored).ok();
            self.drop_group(id, state, &stored.entries);
            return Ok(());
        }
        let damaged = |reason| StartError::DamagedGroup { group: id, reason };
        let state = Replica::stored_state(&self.topology.map, id, &stored).map_err(damaged)?;
        match self.has_slot(id) {
            true => self.open_group(id, &stored, state).map_err(damaged)?,
            false => self.leave(id, stored, state, Vec::new()),
        }
        Ok(())
    }

    fn open_group(
        &mut self,
        id: GroupId,
        stored: &StoredGroup,
        state: State,
    ) -> Result<(), String> {
        let replica = Replica::open(&self.view(), id, stored, state, self.random.bytes())?;
        self.scheduler.insert(id, replica);
        self.scheduler.begin_recovery(id, &self.writer);
        self.moves.awaited.remove(&id);
        self.ask_at = self.now.moment;
        Ok(())
    }

    fn leave(
        &mut self,
        group: GroupId,
        stored: StoredGroup,
        state: State,
        on_disk: Vec<ProgramHash>,
    ) {
        let mut programs = state.programs();
        programs.extend(stored.entries.iter().flat_map(|entry| &entry.programs));
        let moved =
            MovedReplica { group, epoch: 0, stored, programs: programs.into_iter().collect() };
        self.moves.leaving.insert(group, Leaving { moved, state, on_disk, is_packing: false });
    }

    /// Brings the node's replicas into line with the map. Call it after any change to the map or the
    /// removals.
    pub(super) fn regroup(&mut self) {
        let view = self.view();
        for id in self.scheduler.ids().collect::<Vec<_>>() {
            let Some(mut replica) = self.scheduler.lock(id) else { continue };
            let is_kept = self.has_slot(id) && replica.is_founded_as_in(&self.topology.map);
            let has_changed = is_kept && replica.reassign_slots(&view);
            drop(replica);
            if !is_kept {
                self.close_group(&view, id);
            } else if has_changed {
                self.scheduler.begin_recovery(id, &self.writer);
                self.ask_at = self.now.moment;
            }
        }
        for group in self.moves.leaving.keys().copied().collect::<Vec<_>>() {
            if !self.is_source(group)
                && let Some(leaving) = self.moves.leaving.remove(&group)
            {
                self.drop_group(group, Some(leaving.state), &leaving.moved.stored.entries);
            }
        }
        self.make_missing_replicas();
    }

    fn close_group(&mut self, view: &View, id: GroupId) {
        let Some(mut replica) = self.scheduler.lock(id) else { return };
        let ((stored, state), programs) = (replica.stored_contents(), replica.programs().collect());
        replica.close(view);
        let outputs: Vec<_> = std::iter::from_fn(|| replica.poll_output()).collect();
        drop(replica);
        outputs.into_iter().for_each(|output| self.carry_out(id, output));
        if self.scheduler.led().contains(&id) {
            for node in self.router.correspondents(self.now.moment) {
                self.redirect(node, id.place());
            }
        }
        self.scheduler.remove(id, &mut self.writer);
        match self.is_source(id) {
            true => self.leave(id, stored, state, programs),
            false => self.drop_group(id, Some(state), &stored.entries),
        }
    }

    fn make_missing_replicas(&mut self) {
        let (map, me) = (self.topology.map.clone(), self.me);
        let slots: BTreeSet<GroupId> = map.groups_at(me).map(GroupId::from).collect();
        self.moves.awaited.retain(|id, _| slots.contains(id));
        let left = map.arrivals().filter(|(_, arrival)| arrival.from == Some(me));
        for id in slots.into_iter().chain(left.map(|(place, _)| place.into())) {
            if self.scheduler.contains(id) || self.moves.leaving.contains_key(&id) {
                continue;
            }
            if self.source_of(id).is_none() {
                self.recover_group(id, StoredGroup::default()).expect("an empty replica is sound");
            } else if let Entry::Vacant(awaited) = self.moves.awaited.entry(id) {
                awaited.insert(false);
                self.ask_at = self.now.moment;
            }
        }
    }

    pub(super) fn ask_for_replicas(&mut self) {
        for (&group, _) in self.moves.awaited.iter().filter(|(_, is_unpacking)| !**is_unpacking) {
            if let Some(source) = self.source_of(group) {
                let epoch = self.topology.map.slot_assignment(group.place()).epoch;
                self.peers.send(source, Item::WantReplica { group, epoch });
            }
        }
    }

    pub(super) fn handle_want_replica(&mut self, group: GroupId, epoch: u64) {
        let slot_assignment = self.topology.map.slot_assignment(group.place());
        if let Some(leaving) = self.moves.leaving.get_mut(&group)
            && epoch == slot_assignment.epoch
            && slot_assignment
                .arrival
                .is_some_and(|it| !self.replica_sender.is_sending(group, it.node))
            && !std::mem::replace(&mut leaving.is_packing, true)
        {
            let moved = Box::new(MovedReplica { epoch, ..leaving.moved.clone() });
            self.outputs.start_job(Work::Pack { moved, state: Box::new(leaving.state.clone()) });
        }
    }

    /// Sends an encoded replica once the map is synced. Otherwise a restart could bring back the old
    /// map, and this node would use the slot again.
    pub(super) fn handle_packed(&mut self, moved: Box<MovedReplica>) {
        let (group, written) = (moved.group, self.writer.latest());
        let Some(leaving) = self.moves.leaving.get_mut(&group) else { return };
        leaving.is_packing = false;
        let Some(arrival) = self.topology.map.slot_assignment(group.place()).arrival else {
            return;
        };
        self.replica_sender.send(group, arrival.node, written, Item::Replica(moved));
    }

    fn is_awaited(&self, moved: &MovedReplica) -> bool {
        self.moves.awaited.contains_key(&moved.group)
            && moved.epoch == self.topology.map.slot_assignment(moved.group.place()).epoch
    }

    pub(super) fn handle_replica(&mut self, from: NodeId, moved: Box<MovedReplica>) {
        if !self.is_awaited(&moved) || self.source_of(moved.group) != Some(from) {
            return;
        }
        let now = self.now.moment;
        if let Some(hash) = moved.programs.iter().find(|hash| !self.code.touch(now, **hash)) {
            return self.park(*hash, from, Item::Replica(moved));
        }
        if self.moves.awaited.insert(moved.group, true) == Some(false) {
            self.outputs.start_job(Work::Unpack(moved));
        }
    }

    pub(super) fn handle_unpacked(&mut self, moved: MovedReplica, state: Option<Box<State>>) {
        self.moves.awaited.entry(moved.group).and_modify(|is_unpacking| *is_unpacking = false);
        if !self.is_awaited(&moved) {
            return;
        }
        let MovedReplica { group, stored, .. } = moved;
        let state = match state {
            Some(state) => Ok(*state),
            None => Replica::stored_state(&self.topology.map, group, &stored),
        };
        // A replica that cannot be opened stays in `awaited`, so it is requested again.
        if state.and_then(|state| self.open_group(group, &stored, state)).is_ok() {
            self.store_replica(group, stored);
        }
    }

    fn store_replica(&mut self, group: GroupId, stored: StoredGroup) {
        let StoredGroup { term, vote, commit, checkpoint, entries } = stored;
        let writer = &mut self.writer;
        if let Some(Checkpoint { index, term, data }) = checkpoint {
            writer.write(Write::Checkpoint { group, index, term, data, discards_log: true });
        }
        if !entries.is_empty() {
            writer.write(Write::Entries { group, entries });
        }
        writer.write(Write::HardState { group, term, vote, commit });
        self.scheduler.begin_recovery(group, writer);
    }
}
