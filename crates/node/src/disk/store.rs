//! The host's *store*: an ordered map of bytes on disk, which all of a node's replicas share.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use waypoint_machine::ProgramHash;
use waypoint_map::Position;
use waypoint_place::{Base, MemoryBase, VersionedState};

use super::GroupId;

/// Numbers the copies that a node has had of one group's state, from 1. A replica that starts afresh, as from a
/// snapshot, takes a new one, so nothing need be deleted first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Generation(pub u32);

/// The keys of one generation of one group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Space {
    pub group: GroupId,
    pub generation: Generation,
}

/// A state that is in the store.
#[derive(Clone, Debug, PartialEq)]
pub struct Opened {
    pub position: Position,
    pub state: VersionedState,
    pub programs: BTreeSet<ProgramHash>,
    pub header_bytes: usize,
}

impl Eq for Opened {}

/// Is given each key that is to change, with `None` if it is to be deleted.
pub type SpaceSetter<'a> = dyn FnMut(Space, &[u8], Option<&[u8]>) + 'a;

/// Nothing has been written.
#[derive(Debug)]
pub struct DiskFull;

/// A host that cannot read or write its store for any other reason than a full disk must stop.
pub trait Store {
    /// Every space that has keys. Forgotten ones may be among them.
    fn spaces(&self) -> BTreeSet<Space>;

    /// The space as it is now. Later writes, and forgetting it, do not change what this base has.
    fn base(&self, space: Space) -> Arc<dyn Base>;

    /// Deletes the keys with the `cleared` prefixes, and then makes the changes that `give` does. It stores all of that
    /// durably, or nothing.
    fn write(
        &mut self,
        cleared: &[(Space, Vec<u8>)],
        give: &mut dyn FnMut(&mut SpaceSetter<'_>),
    ) -> Result<(), DiskFull>;

    /// Lets the space's keys vanish, at any time and in any order.
    fn forget(&mut self, space: Space);
}

impl Space {
    /// Generation 0 of each group is its *catalogue*. That has the log position of each generation which holds
    /// a whole state, and so tells those from the ones that are half written or half deleted.
    fn catalogue(self) -> (Space, [u8; 4]) {
        (Space { generation: Generation(0), ..self }, self.generation.0.to_be_bytes())
    }

    pub(crate) fn is_catalogue(self) -> bool {
        self.catalogue().0 == self
    }

    pub(crate) fn position(self, store: &dyn Store) -> Option<Position> {
        let (catalogue, key) = self.catalogue();
        postcard::from_bytes(&store.base(catalogue).get(&key)?).ok()
    }

    pub(crate) fn set_position(self, position: Option<Position>, set: &mut SpaceSetter<'_>) {
        let (catalogue, key) = self.catalogue();
        let encode = |it| postcard::to_stdvec(&it).expect("writing to a vector cannot fail");
        set(catalogue, &key, position.map(encode).as_deref());
    }
}

/// A store for hosts that have no disk. A copy is cheap.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryStore(BTreeMap<Space, MemoryBase>);

impl Store for MemoryStore {
    fn spaces(&self) -> BTreeSet<Space> {
        self.0.keys().copied().collect()
    }

    fn base(&self, space: Space) -> Arc<dyn Base> {
        Arc::new(self.0.get(&space).cloned().unwrap_or_default())
    }

    fn write(
        &mut self,
        cleared: &[(Space, Vec<u8>)],
        give: &mut dyn FnMut(&mut SpaceSetter<'_>),
    ) -> Result<(), DiskFull> {
        cleared.iter().for_each(|(space, prefix)| self.0.entry(*space).or_default().clear(prefix));
        give(&mut |space, key, value| self.0.entry(space).or_default().set(key, value));
        Ok(())
    }

    fn forget(&mut self, space: Space) {
        self.0.remove(&space);
    }
}
