//! What a node remembers in order to choose a way: of each relay, and of each node beyond them.

use std::time::Duration;

use waypoint_place::Moment;

use crate::map::NodeId;

/// A relay that is in use is checked no more often than this.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Nor before it has been considered this many times, or checks would be most of a quiet link's traffic.
const USES_PER_CHECK_MIN: u32 = 6;
/// The second relay is taken when the first is twice as far behind the usual, and this much more.
const SLOWNESS_SLACK: Duration = Duration::from_millis(10);
/// A check is overdue after twice the usual round trip, and this much more.
const CHECK_SLACK: Duration = Duration::from_millis(20);
/// A relay that takes this long is not used. It is long, for a cluster that is merely overloaded must
/// not take to dialling everybody.
const USELESS_DELAY: Duration = Duration::from_secs(2);
/// A little less than a place waits, so that its first retry already goes another way.
const FIRST_TIMEOUT: Duration = Duration::from_millis(400);
const LATER_TIMEOUT: Duration = Duration::from_millis(1500);
/// Longer than the pause between any retries.
const FALLBACK_LASTS: Duration = Duration::from_secs(5);
/// For so long, answers go back the way that the last question came.
const WAY_BACK_LASTS: Duration = Duration::from_secs(2);
/// Longer than it usually takes to decide on an offer.
const EAGERNESS_LASTS: Duration = Duration::from_millis(100);
const VOLUME_WINDOW: Duration = Duration::from_secs(1);

/// The link to a relay.
#[derive(Default)]
pub struct Link {
    round_trip: Option<Duration>,
    unanswered_since: Option<Moment>,
    checked_at: Moment,
    /// It has received all that was sent to it before this.
    confirmed_until: Moment,
    next_check_at: Moment,
    uses_since_check: u32,
    is_broken: bool,
}

impl Link {
    /// Says whether a check should be sent, and takes it that one is.
    pub fn begin_check(&mut self, now: Moment) -> bool {
        self.uses_since_check = self.uses_since_check.saturating_add(1);
        let is_doubtful = self.is_broken || self.unanswered_since.is_some();
        let is_due = self.next_check_at <= now
            && (is_doubtful || self.uses_since_check >= USES_PER_CHECK_MIN);
        if is_due {
            self.note_check(now);
        }
        is_due
    }

    /// The same, when something that it was given at that time has had no answer.
    pub fn begin_check_behind(&mut self, now: Moment, sent_at: Moment) -> bool {
        let is_due = self.checked_at <= sent_at;
        if is_due {
            self.note_check(now);
        }
        is_due
    }

    fn note_check(&mut self, now: Moment) {
        (self.checked_at, self.next_check_at) = (now, now + CHECK_INTERVAL);
        self.uses_since_check = 0;
        self.unanswered_since.get_or_insert(now);
    }

    pub fn check_overdue_at(&self, usual: Duration) -> Moment {
        self.checked_at + 2 * usual + CHECK_SLACK
    }

    pub fn has_received(&self, sent_at: Moment) -> bool {
        sent_at < self.confirmed_until && !self.is_broken
    }

    pub fn round_trip(&self) -> Option<Duration> {
        self.round_trip
    }

    pub fn handle_checked(&mut self, now: Moment, sent_at: Moment) {
        (self.round_trip, self.unanswered_since) = (Some(now.since(sent_at)), None);
        (self.confirmed_until, self.is_broken) = (sent_at.min(now), false);
    }

    pub fn handle_unreachable(&mut self) {
        self.is_broken = true;
    }

    /// `None` if it is of no use.
    pub fn delay(&self, now: Moment) -> Option<Duration> {
        let waited = self.unanswered_since.map_or(Duration::ZERO, |since| now.since(since));
        let delay = self.round_trip.unwrap_or_default().max(waited);
        (!self.is_broken && delay < USELESS_DELAY).then_some(delay)
    }
}

/// Each is given by how much longer it takes than is usual for its region, if it is of any use.
pub fn is_second_better([first, second]: [Option<Duration>; 2]) -> bool {
    second.is_some_and(|second| first.is_none_or(|first| first > 2 * second + SLOWNESS_SLACK))
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Way {
    #[default]
    BetterRelay,
    /// It names the node that was tried, for by now that may no longer count as the better.
    RelayOtherThan(NodeId),
    Direct,
}

/// A node that this one has dealings with, mostly through others.
#[derive(Default)]
pub struct Correspondent {
    /// Since when it has owed an answer, and to which node the question was handed.
    awaited: Option<(Moment, NodeId)>,
    fallback: Option<(Way, Moment)>,
    /// When its last question came, and from which node.
    asked: Option<(Moment, NodeId)>,
    eager_until: Moment,
    window_ends_at: Moment,
    window_bytes: usize,
    /// What was sent to it in the window before.
    earlier_bytes: usize,
}

impl Correspondent {
    /// Each way is tried in turn while the silence lasts, and the one that ends it is kept a while.
    pub fn way(&mut self, now: Moment) -> Way {
        self.fallback.take_if(|(_, until)| *until <= now);
        let way = self.fallback.map_or(Way::BetterRelay, |(way, _)| way);
        let Some((since, tried)) = self.awaited else { return way };
        let (timeout, next) = match way {
            Way::BetterRelay => (FIRST_TIMEOUT, Way::RelayOtherThan(tried)),
            Way::RelayOtherThan(_) => (LATER_TIMEOUT, Way::Direct),
            Way::Direct => (LATER_TIMEOUT, Way::BetterRelay),
        };
        if now.since(since) < timeout {
            return way;
        }
        self.fall_back(now, next);
        next
    }

    pub fn fall_back(&mut self, now: Moment, way: Way) {
        (self.fallback, self.awaited) = (Some((way, now + FALLBACK_LASTS)), None);
    }

    pub fn await_answer(&mut self, now: Moment, by: NodeId) {
        self.awaited.get_or_insert((now, by)).1 = by;
    }

    pub fn is_awaited_by(&self, relay: NodeId) -> bool {
        self.awaited.is_some_and(|(_, by)| by == relay)
    }

    pub fn hear_answer(&mut self) {
        self.awaited = None;
    }

    pub fn hear_question(&mut self, now: Moment, by: NodeId, is_eager: bool) {
        self.asked = Some((now, by));
        if is_eager {
            self.eager_until = now + EAGERNESS_LASTS;
        }
    }

    pub fn way_back(&self, now: Moment) -> Option<NodeId> {
        self.asked.filter(|(at, _)| now.since(*at) < WAY_BACK_LASTS).map(|(_, by)| by)
    }

    /// Whether something there may be waiting for a verdict.
    pub fn is_eager(&self, now: Moment) -> bool {
        now < self.eager_until
    }

    /// Counts them, and gives about how many it is sent in a second.
    pub fn count_bytes(&mut self, now: Moment, bytes: usize) -> usize {
        if self.window_ends_at <= now {
            let is_next = now.since(self.window_ends_at) < VOLUME_WINDOW;
            self.earlier_bytes = if is_next { self.window_bytes } else { 0 };
            (self.window_ends_at, self.window_bytes) = (now + VOLUME_WINDOW, 0);
        }
        self.window_bytes += bytes;
        self.window_bytes.max(self.earlier_bytes)
    }
}
