//! How a node that has neither data nor a watermark finds out from others whether it has run before.
//!
//! A node gives its disk a random id, and after every start tells that to its *referees*. Each referee stores
//! the first id that it hears from a node, and answers with that one. Any other id than the node's own shows that
//! its machine has been installed afresh, which the node then treats as a watermark that shows a loss.
//!
//! No group begins from nothing until all its replicas have answered each other. So a node without entries holds
//! those answers back until its referees have replied. It waits only for a few seconds, because a referee may be
//! late for its own first start. If one replies later, a group that was begun meanwhile halts
//! as soon as two of its founders know that they had earlier disks.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use waypoint_map::{Incarnation, NodeId};
use waypoint_place::Moment;

use super::Node;
use crate::disk::{BlobKey, GroupId, Stored, Write, WriteNumber};
use crate::packet::Item;
use crate::timers::backoff;

const PATIENCE: Duration = Duration::from_secs(3);
/// With this many, one of them survives the loss of any group's nodes.
const NEXT_NODES: usize = 3;

/// What the node stores. A disk's id is the incarnation that first ran on it.
#[derive(Default, Serialize, Deserialize)]
struct Register {
    /// This node's own id, and the first that it heard from each other node.
    ids: BTreeMap<NodeId, Incarnation>,
    /// Whether the node knows of a loss, or all its referees have known of none. Another id then tells it
    /// nothing, since that may be of a later disk, if this one has been put back.
    is_settled: bool,
    /// Whether the node has recovered before that. The disk is then good, whatever came before it.
    has_recovered: bool,
}

#[derive(Default)]
pub struct DiskIds {
    register: Register,
    written: WriteNumber,
    replied: BTreeSet<NodeId>,
    ask_at: Option<Moment>,
    times_asked: u32,
    /// Present while recovery questions are held back, with the latest of each peer.
    held: Option<BTreeMap<(NodeId, GroupId), Item>>,
    patient_until: Option<Moment>,
}

impl DiskIds {
    pub fn recover(stored: &Stored) -> DiskIds {
        let register = stored.blobs.get(&BlobKey::DiskIds);
        let register = register.and_then(|it| postcard::from_bytes(it).ok()).unwrap_or_default();
        let is_blank = stored.groups.values().all(|group| group.last_position().index == 0);
        DiskIds { register, held: is_blank.then(BTreeMap::new), ..DiskIds::default() }
    }

    pub fn next_deadline(&self) -> Option<Moment> {
        self.ask_at
    }

    /// Whether a referee's reply could still make the disk count as bad.
    pub fn may_turn_out_bad(&self) -> bool {
        !self.register.is_settled && !self.register.has_recovered
    }

    /// Call this when the referees may have changed.
    pub fn review(&mut self, now: Moment) {
        self.ask_at.get_or_insert(now);
    }

    /// The peer may have lost its register.
    pub fn handle_peer_restarted(&mut self, now: Moment, peer: NodeId) {
        self.replied.remove(&peer);
        self.ask_at = Some(now);
    }
}

impl Node {
    /// Call this once at the start.
    pub(super) fn name_disk(&mut self) {
        if let Entry::Vacant(own) = self.disk_ids.register.ids.entry(self.me) {
            own.insert(self.peers.incarnation());
            self.store_register();
        }
        if self.loss.is_some() {
            self.settle();
        }
    }

    fn store_register(&mut self) {
        let data = postcard::to_stdvec(&self.disk_ids.register);
        let data = data.expect("writing to a vector cannot fail").into();
        self.disk_ids.written = self.writer.write(Write::PutBlob { key: BlobKey::DiskIds, data });
    }

    /// The referees are the neighbours, the next few nodes, and the metadata group, which spans the regions.
    fn awaited_referees(&self) -> BTreeSet<NodeId> {
        let (map, me) = (&self.topology.map, self.me);
        let is_in_use = |it: &NodeId| self.topology.is_member(*it) && !map.down.contains(it);
        let ring = map.node_ids().skip(me.0 as usize + 1).chain((0..me.0).map(NodeId));
        let next = ring.filter(is_in_use).take(NEXT_NODES);
        let referees = next.chain(self.peers.neighbours()).chain(map.metadata_replicas.clone());
        let is_awaited = |it: &NodeId| *it != me && !self.disk_ids.replied.contains(it);
        referees.filter(is_in_use).filter(is_awaited).collect()
    }

    pub(super) fn ask_referees(&mut self) {
        let now = self.now.moment;
        if self.disk_ids.ask_at.take_if(|due| *due <= now).is_none()
            || self.topology.map.is_placeholder()
        {
            return;
        }
        self.disk_ids.patient_until.get_or_insert(now + PATIENCE);
        let awaited = self.awaited_referees();
        if awaited.is_empty() {
            self.settle();
        }
        self.release_questions_if_due();
        awaited.iter().for_each(|node| self.send_disk_id(*node));
        let ids = &mut self.disk_ids;
        ids.times_asked = ids.times_asked.saturating_add(ids.held.is_none().into());
        let pause = backoff(self.settings.ask_again_after, ids.times_asked);
        ids.ask_at = (!awaited.is_empty()).then_some(now + pause);
    }

    /// An id that a crash could take back would later pass for that of an earlier disk.
    fn send_disk_id(&mut self, to: NodeId) {
        let id = self.disk_ids.register.ids[&self.me];
        self.send_once_synced(self.disk_ids.written, to, Item::DiskId(id));
    }

    pub(super) fn handle_disk_id(&mut self, from: NodeId, id: Incarnation) {
        let known = self.disk_ids.register.ids.get(&from).copied();
        if known.is_none() {
            self.disk_ids.register.ids.insert(from, id);
            self.store_register();
            // The sender has probably just started, and so has missed this node's id.
            self.disk_ids.ask_at = self.disk_ids.ask_at.map(|_| self.now.moment);
        }
        let reply = Item::FirstDiskId(known.unwrap_or(id));
        self.send_once_synced(self.disk_ids.written, from, reply);
    }

    pub(super) fn handle_first_disk_id(&mut self, from: NodeId, id: Incarnation) {
        self.disk_ids.replied.insert(from);
        let Register { ref ids, is_settled, has_recovered } = self.disk_ids.register;
        let is_another = id != ids[&self.me];
        if is_another && !is_settled {
            self.note_earlier_disk(has_recovered);
        }
        if is_another || self.awaited_referees().is_empty() {
            self.settle();
        }
        self.release_questions_if_due();
    }

    fn settle(&mut self) {
        if !std::mem::replace(&mut self.disk_ids.register.is_settled, true) {
            self.store_register();
        }
    }

    /// Once the node has said that it has recovered, another disk may be bad. So it first stores that.
    pub(super) fn note_if_disk_is_good(&mut self) {
        if self.disk_ids.may_turn_out_bad()
            && self.freshness.is_confirmed_since_start()
            && self.scheduler.recovering().len() == 0
        {
            self.disk_ids.register.has_recovered = true;
            self.store_register();
            self.loss_forgotten = self.disk_ids.written;
        }
    }

    /// Returns the item if it may be handled now. A newcomer joins a group that has begun already.
    pub(super) fn hold_if_question(&mut self, from: NodeId, item: Item) -> Option<Item> {
        match (&item, &mut self.disk_ids.held) {
            (&Item::Question { group, .. }, Some(held))
                if self.topology.map.configuration(group.place()).newcomer() != Some(self.me)
                    && self.scheduler.contains(group) =>
            {
                held.insert((from, group), item);
                None
            }
            _ => Some(item),
        }
    }

    fn release_questions_if_due(&mut self) {
        let ids = &self.disk_ids;
        let is_late = ids.patient_until.is_some_and(|until| until <= self.now.moment);
        if is_late || ids.register.is_settled {
            for ((from, _), item) in self.disk_ids.held.take().into_iter().flatten() {
                self.handle_item(from, item);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use waypoint_formats::Format;

    use crate::disk::{Watermark, Write};

    /// The log's own pin covers its frames, and not the values that the node puts in them.
    #[test]
    fn stored_values_are_as_pinned() {
        let format = Format::default().with::<Write>().with::<Watermark>();
        format.with::<super::Register>().assert_pinned("values");
    }
}
