//! When each replica must run if it gets no input.
//!
//! Nearly every deadline is put off or withdrawn before it comes, as when an acknowledgement arrives in time. So a later
//! deadline is only noted, and the heap learns of it when the earlier one reaches its top.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use waypoint_place::Moment;

use crate::disk::GroupId;

#[derive(Default)]
pub struct Alarms {
    /// Indexed by [`GroupId::slot`].
    by_group: Vec<Alarm>,
    heap: BinaryHeap<Reverse<(Moment, GroupId)>>,
}

#[derive(Clone, Copy, Default)]
struct Alarm {
    due: Option<Moment>,
    /// The time of the one entry in the heap that counts. It is no later than `due`.
    armed: Option<Moment>,
}

impl Alarms {
    pub fn cancel(&mut self, id: GroupId) {
        self.by_group.get_mut(id.slot()).into_iter().for_each(|alarm| alarm.due = None);
    }

    /// Sets the alarm, unless it is set for earlier.
    pub fn wake_by(&mut self, id: GroupId, due: Moment) {
        self.by_group.resize(self.by_group.len().max(id.slot() + 1), Alarm::default());
        let alarm = &mut self.by_group[id.slot()];
        alarm.due = Some(alarm.due.map_or(due, |earlier| earlier.min(due)));
        if alarm.armed.is_none_or(|armed| due < armed) {
            alarm.armed = Some(due);
            self.heap.push(Reverse((due, id)));
        }
    }

    pub fn pop_due(&mut self, now: Moment) -> Option<GroupId> {
        loop {
            let Reverse((time, id)) = *self.heap.peek()?;
            let alarm = &mut self.by_group[id.slot()];
            if alarm.armed == Some(time) && alarm.due == Some(time) && now < time {
                return None;
            }
            self.heap.pop();
            if alarm.armed == Some(time) {
                match std::mem::take(alarm).due {
                    Some(due) if due <= now => return Some(id),
                    Some(due) => self.wake_by(id, due),
                    None => {}
                }
            }
        }
    }

    /// No alarm is due before this.
    pub fn next_deadline(&self) -> Option<Moment> {
        self.heap.peek().map(|Reverse((time, _))| *time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_alarm_rings_once_at_its_earliest_time_unless_that_was_withdrawn() {
        let (mut alarms, [a, b, c]) = (Alarms::default(), [0, 1, 2].map(GroupId));
        for (id, due) in [(a, 10), (b, 50), (b, 20), (b, 40), (c, 5)] {
            alarms.wake_by(id, Moment(due));
        }
        [a, c].into_iter().for_each(|id| alarms.cancel(id));
        alarms.wake_by(a, Moment(30));
        let rung = (0..99).filter_map(|now| Some((now, alarms.pop_due(Moment(now))?)));
        assert_eq!(Vec::from_iter(rung), [(20, b), (30, a)]);
        assert_eq!(alarms.next_deadline(), None);
    }
}
