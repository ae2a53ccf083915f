//! Lets checkpoints overtake the batches that wait for room on the disk.
//!
//! The log can free entries only once it has the record of the checkpoint that covers them. That record may be behind
//! a batch which needs their space. It is safe to write it first if its entries are in the log already, since it only
//! says what the store has. A start does the same for a flush whose record is missing.

use std::collections::BTreeMap;
use std::sync::Arc;

use waypoint_node::{GroupId, Write};

use super::batch::Batch;

/// Returns the checkpoints that may go first, and the batches without them.
pub fn split(batches: &[Arc<Batch>]) -> (Vec<Write>, Vec<Arc<Batch>>) {
    let mut first_changed = BTreeMap::<GroupId, u64>::new();
    let mut may_overtake = |write: &Write| {
        let (group, index) = match *write {
            Write::Checkpoint { group, index, discards_log: false, .. } => {
                return first_changed.get(&group).is_none_or(|first| index < *first);
            }
            Write::Entries { group, ref entries } => {
                (group, entries.first().map_or(u64::MAX, |it| it.index))
            }
            Write::Checkpoint { group, discards_log: true, .. } | Write::DropGroup { group } => {
                (group, 0)
            }
            Write::HardState { .. }
            | Write::Exclusion { .. }
            | Write::Provenance { .. }
            | Write::PutBlob { .. }
            | Write::DropBlob { .. } => return false,
        };
        let first = first_changed.entry(group).or_insert(index);
        *first = index.min(*first);
        false
    };
    let (mut checkpoints, mut rest) = (Vec::new(), Vec::new());
    for batch in batches {
        let (early, others): (Vec<_>, _) = batch.writes.iter().partition(|it| may_overtake(it));
        rest.push(match early.is_empty() {
            true => Arc::clone(batch),
            false => Arc::new(Batch::new(batch.number, others.into_iter().cloned().collect())),
        });
        checkpoints.extend(early.into_iter().cloned());
    }
    (checkpoints, rest)
}
