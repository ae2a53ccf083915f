//! Postpones the checkpoints for which the disk has no room.
//!
//! The log completes its writes in order, so a checkpoint that does not fit would hold up the very deletes
//! that could make room. Nor may one take the space that is needed to copy another group's checkpoint, or no
//! segment could ever be freed again.
//!
//! A checkpoint may safely be written late, or never, because the entries that it replaces stay until then.
//! Those entries may name code that the node has since dropped, so such drops are postponed too.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use waypoint_node::{BlobKey, GroupId, Write, WriteNumber};

use super::batch::Batch;
use super::files::Files;
use super::{Log, LogError};

/// A smaller checkpoint is treated like any other write.
const POSTPONED_BYTES_MIN: usize = 256 << 10;

#[derive(Clone, Default)]
pub struct Postponed {
    checkpoints: BTreeMap<GroupId, Write>,
    drops: BTreeSet<BlobKey>,
}

/// The group and the size of a checkpoint that may be postponed. A snapshot may not, because the entries
/// that follow it do not follow the stored ones.
fn postponable(write: &Write) -> Option<(GroupId, usize)> {
    let Write::Checkpoint { group, data, discards_log: false, .. } = write else { return None };
    (data.len() >= POSTPONED_BYTES_MIN).then_some((*group, data.len()))
}

impl Postponed {
    pub fn is_empty(&self) -> bool {
        self.checkpoints.is_empty() && self.drops.is_empty()
    }

    /// Writes what need not wait, and returns that. If it fails, nothing has been postponed, so the same batches
    /// can be tried again. What is left of them could not: an older checkpoint would displace a postponed one.
    pub fn commit<F: Files>(
        &mut self,
        log: &mut Log<F>,
        batches: &[Arc<Batch>],
        write: impl FnOnce(&mut Log<F>, &[Arc<Batch>]) -> Result<(), LogError>,
    ) -> Result<Vec<Arc<Batch>>, LogError> {
        let (mut postponed, mut batches) = (self.clone(), batches.to_vec());
        postponed.sift(log, &mut batches)?;
        write(log, &batches)?;
        *self = postponed;
        Ok(batches)
    }

    /// Takes out of the batches what must wait.
    fn sift<F: Files>(
        &mut self,
        log: &mut Log<F>,
        batches: &mut [Arc<Batch>],
    ) -> Result<(), LogError> {
        let writes = || batches.iter().flat_map(|batch| &batch.writes);
        if self.is_empty() && !writes().any(|write| postponable(write).is_some()) {
            return Ok(());
        }
        let of_others =
            writes().filter(|write| postponable(write).is_none()).map(Write::size_bytes);
        let mut free_bytes = log.free_bytes()?.saturating_sub(of_others.sum());
        for batch in batches {
            let kept = batch.writes.iter().filter(|write| self.admit(log, &mut free_bytes, write));
            let kept: Vec<Write> = kept.cloned().collect();
            if kept.len() < batch.writes.len() {
                *batch = Arc::new(Batch::new(batch.number, kept));
            }
        }
        Ok(())
    }

    fn admit<F: Files>(&mut self, log: &Log<F>, free_bytes: &mut usize, write: &Write) -> bool {
        match write {
            Write::Checkpoint { group, .. } | Write::DropGroup { group } => {
                self.checkpoints.remove(group);
            }
            Write::PutBlob { key, .. } => _ = self.drops.remove(key),
            Write::DropBlob { key: key @ (BlobKey::Manifest(_) | BlobKey::Module(_)) }
                if !self.checkpoints.is_empty() =>
            {
                self.drops.insert(*key);
                return false;
            }
            _ => {}
        }
        let Some((group, bytes)) = postponable(write) else { return true };
        let fits = needed_bytes(log, group, bytes) <= *free_bytes;
        match fits {
            true => *free_bytes -= bytes,
            false => _ = self.checkpoints.insert(group, write.clone()),
        }
        fits
    }

    /// Writes the smallest postponed checkpoint if it fits, or if freeing segments can make it fit.
    pub fn retry<F: Files>(&mut self, log: &mut Log<F>) -> Result<(), LogError> {
        let smallest = self.checkpoints.values().filter_map(postponable).min_by_key(|it| it.1);
        let writes = match smallest {
            None if self.drops.is_empty() => return Ok(()),
            None => self.drops.iter().map(|key| Write::DropBlob { key: *key }).collect(),
            Some((group, bytes)) if log.make_room_for(needed_bytes(log, group, bytes))? => {
                vec![self.checkpoints[&group].clone()]
            }
            Some(_) => return Ok(()),
        };
        log.commit(&[Arc::new(Batch::new(WriteNumber::default(), writes))])?;
        match smallest {
            Some((group, _)) => _ = self.checkpoints.remove(&group),
            None => self.drops.clear(),
        }
        Ok(())
    }
}

/// The free space that a checkpoint needs: its own size, and enough to copy any other group's afterwards.
fn needed_bytes<F: Files>(log: &Log<F>, group: GroupId, bytes: usize) -> usize {
    bytes + log.index.largest_checkpoint_bytes(group) + POSTPONED_BYTES_MIN
}
