//! Choosing how fast overdue agents are woken. `state/rouse.rs` wakes them.

use std::time::Duration;

use super::Leader;
use crate::host::Context;
use crate::ids::Moment;
use crate::record::Change;

/// One turn wakes about as many agents as it can run.
const ROUSED_PER_TURN_MAX: usize = 32;
const ROUSED_BYTES_PER_TURN_MAX: u64 = 2 << 20;
/// While the active agents take more memory than this, a pause follows each turn that wakes some. It never ends their
/// waking, because the active ones may be waiting for them.
const ACTIVE_BYTES_MAX: u64 = 1 << 20;
/// That pause, for each byte that was woken and each `ACTIVE_BYTES_MAX` that are active.
const PAUSE_NANOS_PER_BYTE: u64 = 32;
const PAUSE_MAX: Duration = Duration::from_millis(200);

impl Leader {
    pub(super) fn rouse(&mut self, context: Context<'_>) {
        if !self.can_work() || !self.is_any_overdue() || context.now < self.next_rousing {
            return;
        }
        self.draft.change(Change::Clock(self.clock.now()));
        let active_bytes = self.draft.state().residents.active_bytes();
        let (mut count, mut bytes) = (0, 0);
        while count < ROUSED_PER_TURN_MAX
            && bytes < ROUSED_BYTES_PER_TURN_MAX
            && self.is_any_overdue()
        {
            self.draft.change(Change::Rouse);
            count += 1;
            bytes = self.draft.state().residents.active_bytes().saturating_sub(active_bytes);
        }
        if self.is_any_overdue() {
            let nanos = PAUSE_NANOS_PER_BYTE * bytes * (active_bytes / ACTIVE_BYTES_MAX);
            self.next_rousing = context.now + Duration::from_nanos(nanos).min(PAUSE_MAX);
        }
    }

    fn is_any_overdue(&self) -> bool {
        self.draft.state().next_alarm().is_some_and(|due| due <= self.clock.now())
    }

    pub(super) fn deadline_of_rousing(&self) -> Option<Moment> {
        Some(self.clock.next_deadline(self.draft.state().next_alarm()?).max(self.next_rousing))
    }
}
