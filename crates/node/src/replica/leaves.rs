//! Giving a place *leave* for work that only a few of a node's places may do at a time.
//!
//! One kind is a backlog of sleepers (`leader/rouse.rs` in `waypoint_place`). If all places worked on theirs, one round
//! would take many seconds, and every flush, vote and request would wait for it. The other is fast growth on a small
//! disk (`leader/pace.rs`), which all together would fill.

use waypoint_place::{Moment, Place};

use super::interface::{Output, OutputQueue, Permit};

/// A permit is good for one turn, and is kept through the pause after that.
#[derive(Default)]
pub struct Leaves {
    has_permits: [bool; 2],
}

/// Each kind's permit, and when its pause ends if the place has such work.
fn wants(place: &Place) -> [(Permit, Option<Moment>); 2] {
    [(Permit::Wake, place.backlog_paused_until()), (Permit::Grow, place.growth_paused_until())]
}

pub fn wants_any(place: &Place) -> bool {
    wants(place).iter().any(|(_, paused_until)| paused_until.is_some())
}

impl Leaves {
    /// Returns whether the place's next turn may work on its backlog, and whether it may grow fast.
    pub fn begin(&mut self, outputs: &mut OutputQueue, place: &Place) -> [bool; 2] {
        let wants = wants(place);
        std::array::from_fn(|kind| {
            let ((permit, paused_until), has_permit) = (wants[kind], &mut self.has_permits[kind]);
            let is_granted = !*has_permit && paused_until.is_some() && outputs.take_permit(permit);
            *has_permit |= is_granted;
            is_granted
        })
    }

    /// Call this after the place's turns. Returns when to call it again.
    pub fn advance(
        &mut self,
        now: Moment,
        outputs: &mut OutputQueue,
        place: &Place,
        may_take_turns: bool,
    ) -> Option<Moment> {
        let kinds = wants(place).into_iter().zip(&mut self.has_permits);
        let deadlines = kinds.filter_map(|((permit, paused_until), has_permit)| {
            if *has_permit && paused_until > Some(now) {
                return paused_until;
            }
            if std::mem::take(has_permit) {
                outputs.push(Output::ReturnPermit(permit));
            }
            // A permit that could not be used would come straight back, again and again.
            if may_take_turns && paused_until.is_some() {
                *has_permit = outputs.take_permit(permit);
            }
            has_permit.then_some(now)
        });
        deadlines.min()
    }
}
