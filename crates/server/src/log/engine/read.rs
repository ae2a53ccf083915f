//! Reading the log back at start.

use std::collections::BTreeMap;

use waypoint_node::{Entry, GroupId, Stored, Write};

use super::{Log, LogError, trim_through};
use crate::log::region::{Envelope, HARD_STATE_KEY, ONLY_INDEX, Region};

type EntriesByGroup = BTreeMap<GroupId, BTreeMap<u64, Entry>>;

impl Log {
    pub(super) fn read_all(&mut self, order: &[(GroupId, u64)]) -> Result<Stored, LogError> {
        let mut stored = Stored::default();
        for region in self.engine.raft_groups().into_iter().map(Region::from_id) {
            let Some(write) = self.read_only_write(region)? else { continue };
            if let (Region::Blob(number), Write::PutBlob { key, .. }) = (region, &write) {
                self.blobs.insert(*key, region);
                self.next_blob_number = self.next_blob_number.max(number + 1);
            }
            self.measure(&write);
            stored.apply(write);
        }

        for (group, mut entries) in self.read_entries(order)? {
            let checkpoint = stored.groups.get(&group).and_then(|it| it.checkpoint.as_ref());
            let live = entries.split_off(&checkpoint.map_or(0, |it| it.index + 1));
            let write = Write::Entries { group, entries: live.into_values().collect() };
            self.measure(&write);
            stored.apply(write);
        }
        self.repeat_trims(&stored)?;
        Ok(stored)
    }

    /// What is in a region that holds a single write.
    fn read_only_write(&self, region: Region) -> Result<Option<Write>, LogError> {
        match region {
            Region::Entries(_) => Ok(None),
            Region::HardState(_) => {
                let value = self.engine.get(region.id(), HARD_STATE_KEY);
                Ok(value.map(|value| postcard::from_bytes(&value)).transpose()?)
            }
            Region::Checkpoint(_) | Region::Blob(_) => {
                let envelope = self.engine.get_entry::<Envelope>(region.id(), ONLY_INDEX)?;
                envelope.as_ref().map(Envelope::open).transpose()
            }
        }
    }

    /// The engine forgets a trim when it purges the file that recorded it, and entries that it had
    /// copied aside before then come back.
    fn repeat_trims(&mut self, stored: &Stored) -> Result<(), LogError> {
        for (group, stored) in &stored.groups {
            let Some(checkpoint) = &stored.checkpoint else { continue };
            let id = Region::Entries(*group).id();
            if self.engine.first_index(id).is_some_and(|first| first <= checkpoint.index) {
                self.batch.add_command(id, trim_through(checkpoint.index));
            }
        }
        self.engine.write(&mut self.batch, true)?;
        Ok(())
    }

    fn read_entries(&self, order: &[(GroupId, u64)]) -> Result<EntriesByGroup, LogError> {
        let mut found = EntriesByGroup::new();
        for &(group, index) in order {
            let id = Region::Entries(group).id();
            if let Some(envelope) = self.engine.get_entry::<Envelope>(id, index)? {
                found.entry(group).or_default().insert(index, Envelope::open(&envelope)?);
            }
        }
        Ok(found)
    }
}
