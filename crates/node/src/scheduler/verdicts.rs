//! Verdicts that wait for their replica's next run.
//!
//! A leader would run three times for each visit: for the offer, for the commit, and for the verdict on the next hop.
//! Nearly every verdict only lets it delete its copy of what it sent. So a busy node does not wake it for one of those.
//! It does stop counting the agent as under way, or admission control would see a load that is not there.

use std::time::Duration;

use waypoint_place::{Message, Moment};

use super::Scheduler;
use crate::disk::GroupId;
use crate::replica::Input;

/// The record of the verdict may wait as long for company, so it is committed no later for this.
const WAIT_MAX: Duration = Duration::from_millis(100);
/// A node is busy while a batch is at another thread, or so many replicas wait to run.
const BUSY_REPLICAS_MIN: usize = 4;
/// It is also busy while such verdicts follow each other this closely.
const BUSY_GAP_MAX: Duration = Duration::from_millis(5);
/// A place with more on its way than these may be holding other agents or letters back until there are verdicts.
const UNDER_WAY_MAX: usize = 64;
const MAIL_BYTES_MAX: usize = 64 << 10;

impl Scheduler {
    /// Queues the message without waking the replica, if it is such a verdict. Otherwise gives it back.
    pub fn defer_verdict(&mut self, now: Moment, id: GroupId, message: Message) -> Option<Message> {
        let Some(weight) = message.unawaited_weight() else { return Some(message) };
        let is_busy = now.since(std::mem::replace(&mut self.verdict_at, now)) < BUSY_GAP_MAX
            || !self.running.is_empty()
            || self.ready.len() >= BUSY_REPLICAS_MIN;
        let Some(Some(queue)) = self.queues.get_mut(id.slot()) else { return Some(message) };
        let summary = &mut queue.summary;
        if !is_busy
            || queue.is_running
            || summary.leading_term.is_none()
            || summary.load.mail_bytes > MAIL_BYTES_MAX
        {
            return Some(message);
        }
        match *summary.under_way.as_slice() {
            _ if weight == 0 => {}
            [(owner, count @ ..=UNDER_WAY_MAX)] => {
                let weight = weight.min(count);
                summary.under_way.subtract(owner, weight);
                summary.load.agents_under_way -= weight;
                self.under_way.subtract(owner, weight);
                self.load.agents_under_way -= weight;
            }
            _ => return Some(message),
        }
        queue.inputs.push(Input::Verdict { at: now, message });
        self.waiting_inputs += 1;
        self.alarms.wake_by(id, now + WAIT_MAX.min(self.settings.deferral_max));
        None
    }
}
