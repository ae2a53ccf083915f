//! Pacing large steps, so that many places do not all take the same free space on their disks.
//!
//! Other leaders learn of a place's growth only a moment after its commit. Until then it is *unseen*, and they count on
//! that space too. So a place may have only its own part of the free space unseen, and all the parts make half of it at most.
//!
//! A step that needs more waits for a *pass*. To give passes, a place needs its host's *leave*, which one place of a node
//! has at a time. It keeps the leave for a time in proportion to what it takes. So an ample disk delays nothing much,
//! and one that is nearly full is overdrawn by about one step for each node, however many places there are.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::host::Context;
use crate::ids::{Moment, ResidentId};

/// About how long after a commit even a lazy follower has counted it.
const SEEN_AFTER: Duration = Duration::from_millis(600);
/// The part of the free space that the passes of one node take in that time.
const PASSED_FRACTION: u64 = 8;
/// The leave is kept up to this many times as long, while the steps have yet to run or to be committed.
const PATIENCE: u32 = 4;

#[derive(Clone, Default)]
pub struct Pace {
    /// The size of the place when the last period began, and when this one did.
    sizes: [u64; 2],
    period_ends: Moment,
    passes: BTreeSet<ResidentId>,
    /// The size of the steps that have got passes in this turn.
    passed_bytes: u64,
    leave: Leave,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Leave {
    #[default]
    Unwanted,
    Wanted,
    Kept {
        since: Moment,
        rest: Duration,
        until: Moment,
    },
}

fn free_bytes(context: Context<'_>) -> Option<u64> {
    context.room.disk.map(|it| it.free_bytes(0).max(0) as u64)
}

impl Pace {
    /// Call this before a step is checked.
    pub fn observe(&mut self, now: Moment, size_bytes: impl FnOnce() -> u64) {
        if now >= self.period_ends {
            let (bytes, was_idle) = (size_bytes(), now >= self.period_ends + SEEN_AFTER);
            self.sizes = [if was_idle { bytes } else { self.sizes[1] }, bytes];
            self.period_ends = now + SEEN_AFTER;
        }
    }

    /// Whether a place of this size, with so much of it uncommitted, may grow by `more_bytes` without a pass.
    pub fn is_within_part(
        &self,
        context: Context<'_>,
        (size_bytes, uncommitted_bytes): (u64, u64),
        more_bytes: u64,
    ) -> bool {
        let Some(free_bytes) = free_bytes(context) else { return true };
        let grown_bytes = size_bytes.saturating_sub(self.sizes[0].min(self.sizes[1]));
        let part_bytes = free_bytes / PASSED_FRACTION.max(2 * u64::from(context.room.places));
        grown_bytes.max(uncommitted_bytes) + more_bytes <= part_bytes.max(context.room.share_bytes)
    }

    pub fn has_pass(&self, id: ResidentId) -> bool {
        self.passes.contains(&id)
    }

    /// A pass is good until its step is recorded, or lacks room again.
    pub fn end_pass(&mut self, id: ResidentId) {
        self.passes.remove(&id);
    }

    /// Returns whether the step has got a pass. If not, the place asks for leave.
    pub fn ask_for_pass(&mut self, context: Context<'_>, id: ResidentId, bytes: u64) -> bool {
        if context.room.holds_growth {
            if self.leave == Leave::Unwanted {
                self.leave = Leave::Wanted;
            }
            return false;
        }
        let bytes_max = free_bytes(context).unwrap_or(u64::MAX) / PASSED_FRACTION;
        if self.passed_bytes > 0 && self.passed_bytes + bytes > bytes_max {
            return false;
        }
        self.passed_bytes += bytes;
        self.passes.insert(id);
        let rest = SEEN_AFTER.mul_f64((self.passed_bytes as f64 / bytes_max as f64).min(1.0));
        self.leave = Leave::Kept { since: context.now, rest, until: context.now + rest };
        true
    }

    /// Returns whether the steps that wait should be reviewed now, because the leave has come or gone.
    pub fn begin_turn(
        &mut self,
        context: Context<'_>,
        is_committing: impl FnOnce() -> bool,
    ) -> bool {
        self.passed_bytes = 0;
        let has_changed = match &mut self.leave {
            Leave::Unwanted => false,
            Leave::Wanted => !context.room.holds_growth,
            Leave::Kept { since, rest, until } => {
                if !self.passes.is_empty() || is_committing() {
                    *until = (context.now + *rest).min(*since + *rest * PATIENCE);
                }
                *until <= context.now
            }
        };
        if has_changed {
            self.leave = Leave::Unwanted;
        }
        has_changed
    }

    /// See [`Place::growth_paused_until`](crate::Place::growth_paused_until).
    pub fn paused_until(&self) -> Option<Moment> {
        self.next_deadline().or((self.leave == Leave::Wanted).then(Moment::default))
    }

    pub fn next_deadline(&self) -> Option<Moment> {
        if let Leave::Kept { until, .. } = self.leave { Some(until) } else { None }
    }
}
