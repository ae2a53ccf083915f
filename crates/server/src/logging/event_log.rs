//! Logs changes in the node's state, by polling its metrics about once a second.
//!
//! Logging the differences between polls, instead of every event, prevents floods. A node that
//! becomes the leader of a hundred places says so in one line, and a peer that stays down is named
//! once. Polls are made at the end of a round, when the node is awake anyway.

use std::collections::BTreeSet;
use std::time::Duration;

use waypoint_node::{METADATA_GROUP, Node, NodeId, NodeMetrics};
use waypoint_place::{Moment, PlaceId};

use super::news::{self, Outlook};

const POLL_EVERY: Duration = Duration::from_secs(1);
/// For this long after the start, unreachable peers and missing leaders are not reported.
const GREETING_TIME: Duration = Duration::from_secs(2);
/// A node that takes itself for the only one, and halts at its start, may have been restored to before its
/// cluster grew. Its peers then put it right, and an operator who accepted the loss would do harm. So for this
/// long, which is several of their calls, it says that it waits for them.
const CALLING_TIME: Duration = Duration::from_secs(15);
/// A hop is reported once it has been in doubt for this long, which is longer than a failover
/// takes.
const LONG_DOUBT: Duration = Duration::from_secs(10);

pub struct EventLog {
    told: Outlook,
    /// The places that had no leader at the last poll. A place is reported only if it has no leader
    /// at two polls in a row, so that a quick election is not reported.
    leaderless: BTreeSet<PlaceId>,
    /// The unreachable peers that were heard at the last poll. A peer that has just died, or has just
    /// restarted, is like that for a moment, so it too is reported only at two polls in a row.
    deaf: BTreeSet<NodeId>,
    started_at: Moment,
    poll_at: Moment,
    /// Whether the node has run a round since the last poll.
    is_behind: bool,
}

impl EventLog {
    pub fn new(now: Moment) -> EventLog {
        let (told, leaderless, deaf) = Default::default();
        EventLog { told, leaderless, deaf, started_at: now, poll_at: now, is_behind: false }
    }

    /// Polls the node if a poll is due. Call this after each round.
    pub fn note_round(&mut self, now: Moment, node: &mut Node) {
        self.is_behind = now < self.poll_at;
        if !self.is_behind {
            self.poll(now, node);
        }
    }

    /// When the driver must wake for a poll. The deadline is late enough that a node with pings to
    /// send always wakes before it.
    pub fn next_deadline(&self) -> Option<Moment> {
        self.is_behind.then(|| self.poll_at + POLL_EVERY)
    }

    pub fn poll(&mut self, now: Moment, node: &mut Node) {
        self.poll_at = now + POLL_EVERY;
        let mut metrics = node.recent_metrics();
        let may_be_called = node.map().nodes.len() == 1 && now < self.started_at + CALLING_TIME;
        let awaits_callers = may_be_called && !std::mem::take(&mut metrics.halted).is_empty();
        let mut outlook = Outlook { awaits_callers, ..self.outlook(now, metrics) };
        outlook.replaced.clone_from(&node.map().down);
        news::tell(&self.told, &outlook, node.map());
        self.told = outlook;
    }

    fn outlook(&mut self, now: Moment, metrics: NodeMetrics) -> Outlook {
        let leaderless =
            metrics.leaderless.into_iter().filter(|place| *place != METADATA_GROUP).collect();
        let were_leaderless = std::mem::replace(&mut self.leaderless, leaderless);
        let doubts = metrics.led.iter().filter_map(|led| led.place_summary.oldest_doubt);
        let long_doubts = doubts.filter(|doubt| doubt.age >= LONG_DOUBT);
        let halted = metrics.led.iter().filter(|led| led.place_summary.is_halted);
        let mut outlook = Outlook {
            led: metrics.led.iter().map(|led| (led.place, led.term)).collect(),
            halted: halted.map(|led| led.place).chain(metrics.halted).collect(),
            awaited: long_doubts.map(|doubt| doubt.to).collect(),
            is_recovering: metrics.recovering > 0,
            is_disk_hung: metrics.is_disk_hung,
            ..Outlook::default()
        };
        if now >= self.started_at + GREETING_TIME {
            outlook.leaderless = &were_leaderless & &self.leaderless;
            outlook.unreachable = metrics.unreachable.iter().map(|peer| peer.node).collect();
            let heard = metrics.unreachable.iter().filter(|peer| peer.is_heard);
            let were_deaf = std::mem::replace(&mut self.deaf, heard.map(|it| it.node).collect());
            outlook.deaf = &were_deaf & &self.deaf;
        }
        outlook
    }
}

#[cfg(test)]
mod tests {
    use waypoint_node::Unreachable;

    use super::*;

    /// Whether each poll reports a peer that is unreachable throughout, and heard at these polls.
    fn reports<const POLLS: usize>(is_heard: [bool; POLLS]) -> [bool; POLLS] {
        let mut now = Moment::default();
        let mut log = EventLog::new(now);
        is_heard.map(|is_heard| {
            now = now + GREETING_TIME;
            let unreachable = vec![Unreachable { node: NodeId(1), is_heard }];
            log.told = log.outlook(now, NodeMetrics { unreachable, ..NodeMetrics::default() });
            !log.told.deaf.is_empty()
        })
    }

    #[test]
    fn a_peer_that_dies_and_restarts_is_not_taken_for_deaf() {
        assert_eq!(reports([true, false, false, true]), [false; 4]);
    }

    #[test]
    fn a_peer_that_stays_deaf_is_reported() {
        assert_eq!(reports([false, true, true, true]), [false, false, true, true]);
    }
}
