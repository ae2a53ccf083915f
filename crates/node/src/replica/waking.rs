//! Letting only a few of a node's places work on their backlogs of sleepers at a time (`leader/rouse.rs` in
//! `waypoint_place`).
//!
//! If all did, one round over them would take many seconds, and every flush, vote and request would wait for it.

use waypoint_place::{Moment, Place};

use super::interface::{Output, OutputQueue, Permit};

/// A permit is good for one turn, and is kept through the pause after that.
#[derive(Default)]
pub struct Waking {
    has_permit: bool,
}

impl Waking {
    /// Returns whether the place's next turn may work on its backlog.
    pub fn begin(&mut self, outputs: &mut OutputQueue, place: &Place) -> bool {
        let is_granted = !self.has_permit
            && place.backlog_paused_until().is_some()
            && outputs.take_permit(Permit::Wake);
        self.has_permit |= is_granted;
        is_granted
    }

    /// Call this after the place's turns. Returns when to call it again.
    pub fn advance(
        &mut self,
        now: Moment,
        outputs: &mut OutputQueue,
        place: &Place,
        may_take_turns: bool,
    ) -> Option<Moment> {
        let paused_until = place.backlog_paused_until();
        if self.has_permit && paused_until > Some(now) {
            return paused_until;
        }
        if std::mem::take(&mut self.has_permit) {
            outputs.push(Output::ReturnPermit(Permit::Wake));
        }
        // A permit that could not be used would come straight back, again and again.
        if may_take_turns && paused_until.is_some() {
            self.has_permit = outputs.take_permit(Permit::Wake);
        }
        self.has_permit.then_some(now)
    }
}
