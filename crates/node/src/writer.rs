//! Gathers all the groups' writes into one batch for each round or beat, and holds back the actions that depend
//! on a batch until it is synced.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use waypoint_map::{ClusterMap, NodeId};

use crate::disk::{GroupId, Write, WriteNumber};
use crate::flush::Space;
use crate::packet::Item;

/// An action that must wait for a sync, because it would claim something false if the node crashed
/// first.
pub enum Held {
    Send(NodeId, Box<Item>),
    /// Having the host save this map, after which the node will not start on an older one.
    StartFrom(Arc<ClusterMap>),
    /// Reporting this version of the map in the node's status.
    MapVersion(u64),
    /// Deleting a generation from the store.
    Forget(Space),
    /// Telling Raft that the `Ready` with this number is on disk.
    Persisted {
        group: GroupId,
        ready: u64,
    },
}

#[derive(Default)]
pub struct Writer {
    open: Vec<Write>,
    open_bytes: usize,
    issued: WriteNumber,
    synced: WriteNumber,
    /// The size of each batch that is issued and not synced, oldest first.
    unsynced: VecDeque<(WriteNumber, usize)>,
    unsynced_bytes: usize,
    held: BTreeMap<WriteNumber, Vec<Held>>,
}

impl Writer {
    /// Adds a write to the open batch, and returns that batch's number.
    pub fn write(&mut self, write: Write) -> WriteNumber {
        self.open_bytes += write.size_bytes();
        self.open.push(write);
        self.latest()
    }

    /// The number of the batch that must be synced for all writes so far to be durable.
    pub fn latest(&self) -> WriteNumber {
        WriteNumber(self.issued.0 + u64::from(!self.open.is_empty()))
    }

    pub fn synced(&self) -> WriteNumber {
        self.synced
    }

    pub fn is_synced(&self, number: WriteNumber) -> bool {
        number <= self.synced
    }

    pub fn has_unsynced_batches(&self) -> bool {
        !self.unsynced.is_empty()
    }

    pub fn open_bytes(&self) -> usize {
        self.open_bytes
    }

    pub fn unsynced_bytes(&self) -> usize {
        self.unsynced_bytes
    }

    pub fn hold(&mut self, until: WriteNumber, held: Held) {
        assert!(!self.is_synced(until), "what is held for a synced batch would never be released");
        self.held.entry(until).or_default().push(held);
    }

    pub fn purge_raft_messages(&mut self, peer: NodeId) {
        for held in self.held.values_mut() {
            held.retain(
                |held| !matches!(held, Held::Send(to, item) if *to == peer && item.is_raft()),
            );
        }
    }

    /// Drops a closed replica's held notifications, which a later replica of the group would take for
    /// its own.
    pub fn purge_persisted(&mut self, id: GroupId) {
        for held in self.held.values_mut() {
            held.retain(|held| !matches!(held, Held::Persisted { group, .. } if *group == id));
        }
    }

    pub fn has_open_batch(&self) -> bool {
        !self.open.is_empty()
    }

    /// Issues the open batch, even if it is empty.
    pub fn issue(&mut self) -> (WriteNumber, Vec<Write>) {
        self.issued = WriteNumber(self.issued.0 + 1);
        self.unsynced_bytes += self.open_bytes;
        self.unsynced.push_back((self.issued, std::mem::take(&mut self.open_bytes)));
        let next = Vec::with_capacity(self.open.len());
        (self.issued, std::mem::replace(&mut self.open, next))
    }

    /// Records a sync, and returns the actions that waited for it, in the order in which they were
    /// held.
    pub fn handle_synced(&mut self, number: WriteNumber) -> impl Iterator<Item = Held> + use<> {
        assert!(number <= self.issued, "the disk has synced a batch that it was never given");
        self.synced = self.synced.max(number);
        while let Some((_, bytes)) = self.unsynced.pop_front_if(|(batch, _)| *batch <= number) {
            self.unsynced_bytes -= bytes;
        }
        let later = self.held.split_off(&WriteNumber(number.0 + 1));
        std::mem::replace(&mut self.held, later).into_values().flatten()
    }
}
