//! Looks at the node once a second, and has what has changed since the last look logged.
//!
//! Logging changes and not events is what prevents floods: a node that takes over a hundred leads says
//! so in one line, and a peer that stays down is named once. It looks when the node is awake anyway.

use std::collections::BTreeSet;
use std::time::Duration;

use waypoint_node::{METADATA_GROUP, Node, NodeMetrics};
use waypoint_place::{Moment, PlaceId};

use super::news::{self, Outlook};

const POLL_EVERY: Duration = Duration::from_secs(1);
/// For this long after the start, a peer that has not answered yet is no news.
const GREETING_TIME: Duration = Duration::from_secs(2);
/// Longer than a failover takes.
const LONG_DOUBT: Duration = Duration::from_secs(10);

pub struct EventLog {
    told: Outlook,
    /// At the last look. An election between two looks is no news.
    leaderless: BTreeSet<PlaceId>,
    greeted_at: Moment,
    look_at: Moment,
    /// Whether the node has worked since the last look.
    is_behind: bool,
}

impl EventLog {
    pub fn new(now: Moment) -> EventLog {
        let (told, leaderless) = Default::default();
        EventLog {
            told,
            leaderless,
            greeted_at: now + GREETING_TIME,
            look_at: now,
            is_behind: false,
        }
    }

    /// After each of the node's rounds.
    pub fn note_round(&mut self, now: Moment, node: &mut Node) {
        self.is_behind = now < self.look_at;
        if !self.is_behind {
            self.look(now, node);
        }
    }

    /// It is late enough that a node with pings to send always wakes first.
    pub fn next_deadline(&self) -> Option<Moment> {
        self.is_behind.then(|| self.look_at + POLL_EVERY)
    }

    pub fn look(&mut self, now: Moment, node: &mut Node) {
        self.look_at = now + POLL_EVERY;
        let outlook = self.outlook(now, node.metrics(u64::MAX));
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
            halted: halted.map(|led| led.place).collect(),
            awaited: long_doubts.map(|doubt| doubt.to).collect(),
            is_recovering: metrics.recovering > 0,
            is_disk_hung: metrics.is_disk_hung,
            ..Outlook::default()
        };
        if now >= self.greeted_at {
            outlook.leaderless = &were_leaderless & &self.leaderless;
            outlook.unreachable = metrics.unreachable.iter().map(|peer| peer.node).collect();
            let heard = metrics.unreachable.iter().filter(|peer| peer.is_heard);
            let heard: BTreeSet<_> = heard.map(|peer| peer.node).collect();
            // A peer that has just died was heard a moment ago.
            outlook.deaf = &heard & &self.told.unreachable;
        }
        outlook
    }
}
