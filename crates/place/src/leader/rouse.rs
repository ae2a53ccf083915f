//! Choosing how fast overdue agents are woken. `state/rouse.rs` wakes them.

use std::time::Duration;

use super::Leader;
use crate::host::Context;
use crate::ids::Moment;
use crate::record::Change;

const ROUSED_PER_TURN_MAX: usize = 512;
/// One turn reads about as many small agents from the store as it can run. Those that are in memory do not count, so
/// a crowd that takes short sleeps holds up no other owner's timers.
const ROUSED_BYTES_PER_TURN_MAX: u64 = 192 << 10;
/// Once the active agents have grown by this much during a backlog, a pause follows each turn. It never ends the
/// waking, because the active ones may be waiting for the others.
const ACTIVE_BYTES_MAX: u64 = 1 << 20;
/// That pause, for each byte that was woken and each `ACTIVE_BYTES_MAX` that are active.
const PAUSE_NANOS_PER_BYTE: u64 = 32;
const PAUSE_MAX: Duration = Duration::from_millis(200);
/// While the nodes have no memory left, there is also this pause for each byte.
const SHORT_PAUSE_NANOS_PER_BYTE: u64 = 500;
const SHORT_PAUSE_MAX: Duration = Duration::from_secs(3);

impl Leader {
    pub(super) fn rouse(&mut self, context: Context<'_>) {
        if !self.can_work() || !self.is_any_overdue() || context.now < self.next_rousing {
            return;
        }
        self.draft.change(Change::Clock(self.clock.now()));
        let active_bytes = self.draft.state().residents.active_bytes();
        let floor = self.rousing_floor.map_or(active_bytes, |floor| floor.min(active_bytes));
        let (active_bytes, memory_bytes) =
            (active_bytes - floor, self.draft.state().memory_bytes());
        let (mut count, mut bytes) = (0, 0);
        while count < ROUSED_PER_TURN_MAX
            && bytes < ROUSED_BYTES_PER_TURN_MAX
            && self.is_any_overdue()
        {
            self.draft.change(Change::Rouse);
            count += 1;
            bytes = self.draft.state().memory_bytes().saturating_sub(memory_bytes);
        }
        self.rousing_floor = self.is_any_overdue().then_some(floor);
        if self.is_any_overdue() {
            let nanos = PAUSE_NANOS_PER_BYTE * bytes * (active_bytes / ACTIVE_BYTES_MAX);
            self.next_rousing = context.now + Duration::from_nanos(nanos).min(PAUSE_MAX);
        }
        if context.room.memory.is_some_and(|it| it.free_mib < 0) {
            let pause = Duration::from_nanos(SHORT_PAUSE_NANOS_PER_BYTE * bytes);
            self.next_rousing = self.next_rousing.max(context.now + pause.min(SHORT_PAUSE_MAX));
        }
    }

    fn is_any_overdue(&self) -> bool {
        self.draft.state().next_alarm().is_some_and(|due| due <= self.clock.now())
    }

    pub(super) fn deadline_of_rousing(&self) -> Option<Moment> {
        Some(self.clock.next_deadline(self.draft.state().next_alarm()?).max(self.next_rousing))
    }
}
