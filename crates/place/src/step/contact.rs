//! How far others can notice a step, which decides how strictly it is kept in the order of time (`leader/time_order.rs`).

use waypoint_machine::Answer;

use super::{Effects, Reads};
use crate::agent::post::{Awaited, Post};
use crate::agent::resident::{Resident, Wait, Wakeup};
use crate::ids::Timestamp;
use crate::store::tables::written_key;

/// A step that only computes, prints, and then sleeps or hops has none. Nobody can tell how long a line or an agent was on its way.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Contact {
    /// It reads this place's tables, or makes a child.
    Looks,
    /// It may learn that something has not happened yet, or it ends, so that a joiner can.
    Witnesses,
    /// It writes a row here or elsewhere, sends, calls a server or answers a call.
    Acts,
}

/// What is known of a step that has contact, if its agent has ever read the time.
#[derive(Clone, Copy)]
pub struct TimedContact {
    pub contact: Contact,
    /// The latest that the agent knows. It may have read that in an earlier step.
    pub time: Timestamp,
}

impl Contact {
    pub(super) fn of_step(before: &Resident, reads: &Reads, effects: &Effects) -> Option<Contact> {
        let has_timed_out = matches!(before.wait, Wait::Over(Wakeup::Answer(Answer::Missing)));
        let others = [
            (!reads.tables.is_empty()).then_some(Contact::Looks),
            has_timed_out.then_some(Contact::Witnesses),
            (!effects.writes.is_empty()).then_some(Contact::Acts),
            effects.table_call.as_ref().map(|call| match written_key(&call.operation) {
                Some(_) => Contact::Acts,
                None => Contact::Witnesses,
            }),
        ];
        effects.posts.iter().map(Contact::of_post).chain(others).max()?
    }

    fn of_post(post: &Post) -> Option<Contact> {
        match post {
            Post::Send { .. } | Post::Reply { .. } => Some(Contact::Acts),
            Post::Await { awaited, .. } => match awaited {
                Awaited::Reply { .. } => Some(Contact::Acts),
                Awaited::Message { timeout_seconds } => {
                    timeout_seconds.and(Some(Contact::Witnesses))
                }
                Awaited::End { .. } | Awaited::Ends(_) | Awaited::Call => None,
                Awaited::Credit { .. } | Awaited::Retry(_) => None,
            },
            Post::Ended { .. } => Some(Contact::Witnesses),
            Post::Born { .. } => Some(Contact::Looks),
            Post::Output(_) | Post::Note(_) | Post::Parted { .. } | Post::Joined(_) => None,
            Post::Cancelled { .. } | Post::CannotUnwind | Post::InCleanup(_) => None,
            Post::OutOfRoom | Post::Interrupted | Post::WaitsOn => None,
        }
    }
}
