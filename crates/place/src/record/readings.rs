//! What a record shows of its steps' times, for checkers that stand outside the leader.

use bytes::Bytes;

use super::{Change, stored};
use crate::agent::post::Post;
use crate::agent::resident::Resident;
use crate::common::encoding::Malformed;
use crate::handoff::letter::Letter;
use crate::ids::Timestamp;

/// A resident that a record stores, and whose agent has read the time in this step or an earlier one.
pub struct Reading {
    pub last: Timestamp,
    /// What that becomes if its wait runs out.
    pub at_alarm: Timestamp,
    /// Whether the step has written a row here, or sent a message.
    pub has_acted: bool,
}

impl Reading {
    /// In the order in which the steps took effect.
    pub fn all_in(record: &Bytes) -> Result<Vec<Reading>, Malformed> {
        let (mut readings, mut of_step, mut has_written) = (Vec::new(), None, false);
        stored::read(record, |stored| {
            let mut add = |resident: &Resident| {
                let has_acted = std::mem::take(&mut has_written);
                let times = resident.last_reading.zip(resident.reading_at_alarm());
                readings.extend(times.map(|(last, at_alarm)| Reading {
                    last,
                    at_alarm,
                    has_acted,
                }));
                times.map(|_| readings.len() - 1)
            };
            // A step's changes are `Clock`, its writes, its resident, its posts and its children.
            match stored.into_change()? {
                Change::Put { resident, .. } => of_step = add(&resident),
                Change::PutDelta { resident_delta, .. } => of_step = add(&resident_delta.resident),
                Change::Writes(_) => has_written = true,
                Change::Clock(_) | Change::Remove { .. } => (of_step, has_written) = (None, false),
                Change::Mail { letter, .. } => {
                    if let (Letter::Posts(letter), Some(at)) = (&*letter, of_step.take()) {
                        let is_message = |post: &Post| matches!(post, Post::Send { .. });
                        readings[at].has_acted |= letter.posts.iter().any(is_message);
                    }
                }
                _ => of_step = None,
            }
            Ok(())
        })?;
        Ok(readings)
    }
}
