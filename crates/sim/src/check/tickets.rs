//! Checks that one place behaves as a single copy that runs one step at a time.
//!
//! Every agent's mark and every outside write increments a counter at the place. The new value is
//! its *ticket*. If each effect applies exactly once and steps are isolated, the tickets are
//! exactly 1 to N. If the place is linearizable, no request sees a lower ticket than any client had
//! seen before the request was sent.

use std::collections::BTreeMap;

use super::{Checked, require};

#[derive(Default)]
pub struct Tickets {
    holders: BTreeMap<u64, String>,
    highest_seen: u64,
}

impl Tickets {
    /// Read this before sending a request, and pass it to `taken` or `read` with the answer.
    pub fn highest_seen(&self) -> u64 {
        self.highest_seen
    }

    pub fn taken(&mut self, ticket: u64, highest_seen: u64, holder: &str) -> Checked {
        require!(
            ticket > highest_seen,
            "{holder} took ticket {ticket} after {highest_seen} had been seen"
        );
        self.highest_seen = self.highest_seen.max(ticket);
        match self.holders.insert(ticket, holder.to_owned()) {
            Some(other) => Err(format!("ticket {ticket} went to both `{other}` and `{holder}`")),
            None => Ok(()),
        }
    }

    pub fn read(&mut self, ticket: u64, highest_seen: u64) -> Checked {
        require!(
            ticket >= highest_seen,
            "a read gave ticket {ticket} after {highest_seen} had been seen"
        );
        self.highest_seen = self.highest_seen.max(ticket);
        Ok(())
    }

    /// Call this after all work has ended, and the counter has been read once more.
    pub fn check_none_is_missing(&self) -> Checked {
        match (1..=self.highest_seen).find(|ticket| !self.holders.contains_key(ticket)) {
            Some(ticket) => Err(format!("ticket {ticket} was taken by a step that nobody ran")),
            None => Ok(()),
        }
    }
}
