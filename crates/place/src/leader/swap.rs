//! Choosing which agents to swap out (`state/swap.rs`).
//!
//! Agents that each need more memory may hold all of it between them, at one place or at several on the same nodes. So
//! once the memory is overdrawn, or no step has got room for a while,
//! a place swaps out those that wait, and goes on doing so until all are back.
//! It brings each owner's back as they fit, the oldest first. So some always end, and make room for the others.

use std::time::Duration;

use super::Leader;
use super::room::{Lack, Obstacle, can_never_fit};
use crate::agent::credit::Need;
use crate::agent::resident::{Wait, Wakeup};
use crate::host::Context;
use crate::ids::ResidentId;
use crate::record::Change;

const SWAP_AFTER: Duration = Duration::from_secs(2);
/// Agents that hold less than this together keep nobody waiting.
const SWAPPED_BYTES_MIN: u64 = 16 << 10;
const SWAPPED_AT_ONCE_MAX: usize = 4096;
/// Other places count on the same free memory. So beyond an owner's first agent, a place takes only this part of it.
const TAKEN_FRACTION: u64 = 4;

impl Leader {
    pub(super) fn swap_agents(&mut self, context: Context<'_>, since_progress: Duration) {
        let is_overdrawn = context.room.memory.is_some_and(|it| it.free_mib < 0);
        if self.can_work()
            && (since_progress >= SWAP_AFTER
                || is_overdrawn
                || self.draft.state().has_swapped_agents())
        {
            let swaps = [self.swaps_out(context), self.swaps_in(context)];
            for (id, needed_bytes) in swaps.concat() {
                if needed_bytes.is_none() {
                    self.shares.note_progress(context.now);
                }
                self.blocked.remove(id);
                self.draft.change(Change::Swap { id, needed_bytes });
            }
            self.take_events();
        }
    }

    fn swaps_out(&self, context: Context<'_>) -> Vec<(ResidentId, Option<u64>)> {
        let residents = &self.draft.state().residents;
        let waiting = self.blocked.lacking_room(ResidentId(0)).filter_map(|(id, obstacle)| {
            let (Obstacle::Growth(growth), Some(resident)) = (obstacle, residents.get(id)) else {
                return None;
            };
            // A loss recovery looks for the agents that owe it a step only among the active ones.
            let may_leave = matches!(&resident.wait, Wait::Over(it) if !matches!(it, Wakeup::Parted(_) | Wakeup::Stranded));

            (may_leave
                && self.check_growth(context, growth) == Err(Lack::Memory)
                && self.need(context, resident, obstacle) != Some(Need::TooMuch)
                && !self.has_missed_cancellation(context, id))
            .then(|| (id, resident.size_bytes() as u64, growth.bytes))
        });
        let waiting = Vec::from_iter(waiting);
        if waiting.iter().map(|(_, bytes, _)| bytes).sum::<u64>() < SWAPPED_BYTES_MIN {
            return Vec::new();
        }
        let swap = |(id, bytes, more_bytes)| (id, Some(bytes + more_bytes));
        waiting.into_iter().rev().take(SWAPPED_AT_ONCE_MAX).map(swap).collect()
    }

    fn swaps_in(&self, context: Context<'_>) -> Vec<(ResidentId, Option<u64>)> {
        let (swapped, mut swaps) = (&self.draft.state().swapped, Vec::new());
        let mut next = swapped.keys().next();
        while let Some(first @ (owner, _)) = next {
            let (last, mut taken_bytes) = ((owner.clone(), ResidentId(u64::MAX)), 0);
            // `load.rs` brings back those that are only due, and younger ones must not take their room.
            let lacking = swapped.range(first..&last).take_while(|(_, (bytes, _))| *bytes > 0);
            for (&(_, id), &(bytes, _)) in lacking.take(SWAPPED_AT_ONCE_MAX) {
                let lack = self.lack_for(context, owner, (taken_bytes + bytes) as usize);
                // One that can no longer fit at all must come back to fail.
                if lack == Some(Lack::Memory)
                    && !(taken_bytes == 0 && can_never_fit(context, bytes))
                {
                    break;
                }
                taken_bytes += TAKEN_FRACTION * bytes;
                swaps.push((id, None));
            }
            next = swapped.range(last..).next().map(|(key, _)| key);
        }
        swaps
    }
}
