//! Confirms that this node's map is current: once after every start, and then for the few agent steps that
//! must be sure that it lists every place.
//!
//! The node pings the metadata group. It handles the reply only once it knows every place that the
//! group's leader knew (`node/early.rs`), which includes every place that existed when the ping was
//! sent. At most one ping is in flight, and after the first none is sent unless a step is waiting for it.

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
    /// Set from the start until the map is first confirmed.
    starting: Option<Starting>,
}

struct Starting {
    /// Until then only the metadata group can confirm the map.
    patient_until: Option<Moment>,
    /// The newest version that another node has shown.
    version_heard: u64,
}

impl Freshness {
    pub fn new(now: Moment) -> Freshness {
        let starting = Starting { patient_until: Some(now + SUSPECT_TIME), version_heard: 0 };
        let mut freshness = Freshness { starting: Some(starting), ..Freshness::default() };
        freshness.suspect(now);
        freshness.want_confirmation(now);
        freshness
    }

    pub fn is_confirmed_since_start(&self) -> bool {
        self.starting.is_none()
    }

    pub fn note_version(&mut self, version: u64) {
        if let Some(starting) = &mut self.starting {
            starting.version_heard = starting.version_heard.max(version);
        }
    }

    /// Only until the map is first confirmed.
    pub fn newest_version_heard(&self) -> u64 {
        self.starting.as_ref().map_or(0, |starting| starting.version_heard)
    }

    /// Returns true once, when the map is first known to be no relic of an old disk or a long absence.
    ///
    /// The metadata group confirms that. Launches must not depend on it, so if it is slow to answer,
    /// it is enough that the peers of all the node's replicas have answered them. A placeholder, whose
    /// version is 0, is never confirmed.
    pub fn poll_first_confirmation(
        &mut self,
        now: Moment,
        version: u64,
        have_peers_answered: bool,
    ) -> bool {
        let is_answered = self.known.confirmed_at.is_some();
        let is_over = |starting: &mut Starting| {
            starting.patient_until.take_if(|until| *until <= now);
            version >= starting.version_heard.max(1)
                && (is_answered || (have_peers_answered && starting.patient_until.is_none()))
        };
        self.starting.take_if(is_over).is_some()
    }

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
        let patient_until = self.starting.as_ref().and_then(|starting| starting.patient_until);
        self.next_ping().into_iter().chain(patient_until).min()
    }

    fn next_ping(&self) -> Option<Moment> {
        self.wanted_at.filter(|_| self.asked_at.is_none())
    }

    /// Says whether to send a ping now.
    pub fn poll_ping(&mut self, now: Moment) -> bool {
        let is_due = self.next_ping().is_some_and(|due| due <= now);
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
