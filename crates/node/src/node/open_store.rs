//! Joining the log and the store at a start, and noticing that they do not belong together.

use waypoint_map::Position;

use crate::disk::store::{Opened, Space, Store};
use crate::disk::{GroupId, Stored, StoredGroup, Write};
use crate::interface::StartError;

impl Stored {
    /// Opens the state that each group's checkpoint names. The host calls this before it starts a node.
    pub fn open_states(&mut self, store: &dyn Store) -> Result<(), StartError> {
        self.spaces = store.spaces().into_iter().filter(|it| !it.is_catalogue()).collect();
        // Without its log, all of the store would be taken for garbage. It may be the last copy.
        if self.groups.is_empty()
            && self.blobs.is_empty()
            && let Some(&Space { group, .. }) = self.spaces.first()
        {
            return Err(StartError::Mismatch { group, reason: "the log is gone" });
        }
        self.groups.iter_mut().try_for_each(|(group, stored)| stored.open(*group, store))
    }

    /// Completes the checkpoints that reached the store but not the log, and returns the writes that record them.
    pub(crate) fn finish_checkpoints(&mut self) -> Vec<Write> {
        let unfinished = |(group, stored): (&GroupId, &StoredGroup)| {
            let position = Some(stored.opened.as_ref()?.position).filter(|it| *it != stored.base());
            let space = Space { group: *group, generation: stored.generation()? };
            Some(Write::checkpoint(space, position?, false))
        };
        let writes: Vec<Write> = self.groups.iter().filter_map(unfinished).collect();
        writes.iter().for_each(|write| self.apply(write.clone()));
        writes
    }
}

impl StoredGroup {
    /// Opens the group's state, unless that has been done. A host that has threads may open many at once.
    pub fn open(&mut self, group: GroupId, store: &dyn Store) -> Result<(), StartError> {
        if let Some(generation) = self.generation().filter(|_| self.opened.is_none()) {
            self.opened = Some(self.open_state(Space { group, generation }, store)?);
        }
        Ok(())
    }

    fn open_state(&self, space: Space, store: &dyn Store) -> Result<Box<Opened>, StartError> {
        let group = space.group;
        let mismatch = |reason| StartError::Mismatch { group, reason };
        let position = space.position(store).filter(|it| it.index >= self.base().index);
        let position =
            position.ok_or(mismatch("the store lacks the checkpoint that the log names"))?;
        // A replica applies only entries that it has synced.
        let logged = self.entries.iter().map(|it| Position { term: it.term, index: it.index });
        if !logged.chain([self.base()]).any(|it| it == position) {
            return Err(mismatch("the log lacks entries that the store has seen"));
        }
        Opened::read(&store.base(space), position)
            .map_err(|error| StartError::DamagedGroup { group, reason: error.to_string() })
    }
}
