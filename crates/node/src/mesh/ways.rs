//! What a node remembers in order to choose a route (a [`Way`]): the state of its link to each relay,
//! and of each node that it reaches through relays.

use std::time::Duration;

use waypoint_place::Moment;

use crate::map::NodeId;

/// A relay that is in use is checked no more often than this.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The fewest uses of a relay between checks. Otherwise checks would be most of a quiet link's traffic.
const USES_PER_CHECK_MIN: u32 = 6;
/// The second relay is chosen if the first one's excess delay is more than twice the second's plus
/// this.
const SLOWNESS_SLACK: Duration = Duration::from_millis(10);
/// A check is overdue after twice the usual round trip, and this much more.
const CHECK_SLACK: Duration = Duration::from_millis(20);
/// A relay that takes this long is not used. The limit is generous, so that overload alone does not
/// make every node connect to every other.
const USELESS_DELAY: Duration = Duration::from_secs(2);
/// Slightly less than a place's retry timeout, so that the first retry already takes another route.
const FIRST_TIMEOUT: Duration = Duration::from_millis(400);
const LATER_TIMEOUT: Duration = Duration::from_millis(1500);
/// How long a fallback route is kept. This is longer than the pause between any two retries.
const FALLBACK_LASTS: Duration = Duration::from_secs(5);
/// For how long answers return by the route that the last question took.
const WAY_BACK_LASTS: Duration = Duration::from_secs(2);
/// For how long verdicts are sent without delay after an urgent offer. Most verdicts take less time.
const EAGERNESS_LASTS: Duration = Duration::from_millis(100);
const VOLUME_WINDOW: Duration = Duration::from_secs(1);

/// The link to a relay.
#[derive(Default)]
pub struct Link {
    round_trip: Option<Duration>,
    unanswered_since: Option<Moment>,
    checked_at: Moment,
    /// The relay has received everything that was sent to it before this time.
    confirmed_until: Moment,
    next_check_at: Moment,
    uses_since_check: u32,
    is_broken: bool,
}

impl Link {
    /// Returns whether a check is due. If so, the caller must send one.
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

    /// Like `begin_check`, when an item sent at `sent_at` has had no answer and no check has followed
    /// it.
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

    /// The relay's estimated round trip, or `None` if the relay is unusable.
    pub fn delay(&self, now: Moment) -> Option<Duration> {
        let waited = self.unanswered_since.map_or(Duration::ZERO, |since| now.since(since));
        let delay = self.round_trip.unwrap_or_default().max(waited);
        (!self.is_broken && delay < USELESS_DELAY).then_some(delay)
    }
}

/// Compares two relays by how much slower each is than is usual for its region. `None` means unusable.
pub fn is_second_better([first, second]: [Option<Duration>; 2]) -> bool {
    second.is_some_and(|second| first.is_none_or(|first| first > 2 * second + SLOWNESS_SLACK))
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Way {
    #[default]
    BetterRelay,
    /// Names the relay that was tried, because the ranking of the two may have changed since.
    RelayOtherThan(NodeId),
    Direct,
}

/// A node with which this one exchanges items, mostly through relays.
#[derive(Default)]
pub struct Correspondent {
    /// Since when an answer has been awaited from the node, and through which node the question was
    /// sent.
    awaited: Option<(Moment, NodeId)>,
    fallback: Option<(Way, Moment)>,
    /// When its last question came, and from which node.
    asked: Option<(Moment, NodeId)>,
    eager_until: Moment,
    window_ends_at: Moment,
    window_bytes: usize,
    /// The bytes that were sent to the node in the previous window.
    earlier_bytes: usize,
}

impl Correspondent {
    /// The route to use now. While the node is silent, each route is tried in turn. The route that gets
    /// an answer is kept for a while.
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

    /// Whether the node has recently sent an offer whose verdict should not be delayed.
    pub fn is_eager(&self, now: Moment) -> bool {
        now < self.eager_until
    }

    /// Counts bytes sent to the node, and returns the approximate rate in bytes per second.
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
