//! Confirms that this node's map lists every place, for the few agent steps that must be sure of that.
//!
//! The node pings the metadata group. It handles the reply only once it knows every place that the
//! group's leader knew (`node/early.rs`), which includes every place that existed when the ping was
//! sent. At most one ping is in flight, and none is sent unless a step is waiting for it.

use std::time::Duration;

use waypoint_place::{MapFreshness, Moment};

/// For this long after a start or a pause, `places()` waits for a confirmation.
const SUSPECT_TIME: Duration = Duration::from_secs(2);
/// How long to wait before repeating a ping that was rejected.
const RETRY_PAUSE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Freshness {
    known: MapFreshness,
    /// When to send the next ping, if a step waits for one.
    wanted_at: Option<Moment>,
    /// When the ping that is under way was sent.
    asked_at: Option<Moment>,
}

impl Freshness {
    pub fn known(&self) -> MapFreshness {
        self.known
    }

    /// Marks the map as possibly stale after a start or a pause. A `place add` command may have
    /// completed while this node was not listening.
    pub fn suspect(&mut self, now: Moment) {
        (self.known.suspect_since, self.known.suspect_until) = (now, now + SUSPECT_TIME);
    }

    pub fn want_confirmation(&mut self, now: Moment) {
        self.wanted_at.get_or_insert(now);
    }

    pub fn next_deadline(&self) -> Option<Moment> {
        self.wanted_at.filter(|_| self.asked_at.is_none())
    }

    /// Says whether to send a ping now.
    pub fn poll_ping(&mut self, now: Moment) -> bool {
        let is_due = self.next_deadline().is_some_and(|due| due <= now);
        if is_due {
            (self.wanted_at, self.asked_at) = (None, Some(now));
        }
        is_due
    }

    pub fn handle_reply(&mut self, now: Moment, is_confirmed: bool) {
        let asked_at = self.asked_at.take();
        match is_confirmed {
            true => self.known.confirmed_at = asked_at,
            false => self.wanted_at = Some(now + RETRY_PAUSE),
        }
    }
}
