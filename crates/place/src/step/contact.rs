//! How far others can notice a step, which decides how strictly it is kept in the order of time (`leader/time_order.rs`).

use waypoint_machine::Answer;

use super::{AgentStep, Effects, Reads, TimeTicket};
use crate::agent::post::{Awaited, Post};
use crate::agent::resident::{Resident, Wait, Wakeup};
use crate::ids::Timestamp;
use crate::store::tables::written_key;

/// A step that only computes, prints, and then sleeps or hops has none. Nobody can tell how long a line or an agent was on its way.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Contact {
    /// It may learn that something has not happened yet, or it makes a child or ends, so that another agent can.
    Looks,
    /// It writes a row here or elsewhere, sends, calls a server or answers a call.
    Acts,
}

/// What is known of a step that has contact, if its agent has ever read the time.
#[derive(Clone, Copy)]
pub struct TimedContact {
    /// The latest time that the agent knows. It may have read that in an earlier step.
    pub time: Timestamp,
    pub ticket: TimeTicket,
    /// Whether the step is late, unless the place is still open at its ticket.
    pub needs_open_time: bool,
}

impl TimedContact {
    pub(super) fn of(step: &AgentStep, reads: &Reads, effects: &Effects) -> Option<TimedContact> {
        let has_read = reads.first_time.is_some();
        // A time beyond its ticket, which it has not read here, is from a clock that was wrong.
        let time =
            effects.resident.last_reading.filter(|it| has_read || *it <= step.ticket.last)?;
        let acts = Contact::of_step(&step.resident, reads, effects)? == Contact::Acts;
        // In a series, it may have seen the writes of a step that was ahead of it.
        let needs_open_time = has_read && (acts || reads.series.is_some());
        Some(TimedContact { time, ticket: step.ticket, needs_open_time })
    }

    /// The step waits for the tickets before this time. That is never after its own, so no two steps wait for each other.
    pub fn turn(self) -> Option<Timestamp> {
        (!self.ticket.is_ahead).then_some(self.time.min(self.ticket.first))
    }
}

impl Contact {
    fn of_step(before: &Resident, reads: &Reads, effects: &Effects) -> Option<Contact> {
        let has_timed_out = matches!(before.wait, Wait::Over(Wakeup::Answer(Answer::Missing)));
        let others = [
            (!reads.tables.is_empty() || has_timed_out).then_some(Contact::Looks),
            (!effects.writes.is_empty()).then_some(Contact::Acts),
            effects.table_call.as_ref().map(|call| match written_key(&call.operation) {
                Some(_) => Contact::Acts,
                None => Contact::Looks,
            }),
        ];
        effects.posts.iter().map(Contact::of_post).chain(others).max()?
    }

    fn of_post(post: &Post) -> Option<Contact> {
        match post {
            Post::Send { .. } | Post::Reply { .. } | Post::Cancel(_) => Some(Contact::Acts),
            Post::Await { awaited, .. } => match awaited {
                Awaited::Reply { .. } => Some(Contact::Acts),
                Awaited::Message { timeout_seconds } => timeout_seconds.and(Some(Contact::Looks)),
                Awaited::EndWithin { .. } | Awaited::EndsWithin { .. } => Some(Contact::Looks),
                Awaited::End { .. } | Awaited::Ends(_) | Awaited::Call => None,
                Awaited::Credit { .. } | Awaited::Retry(_) => None,
            },
            Post::Ended { .. } | Post::Born { .. } => Some(Contact::Looks),
            Post::Output(_) | Post::Note(_) | Post::Parted { .. } | Post::Joined(_) => None,
            Post::Cancelled { .. } | Post::CannotUnwind | Post::InCleanup(_) => None,
            Post::OutOfRoom | Post::Interrupted | Post::WaitsOn | Post::Visited(_) => None,
            Post::Spared(_) => None,
        }
    }
}
