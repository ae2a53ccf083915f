//! Graceful shutdown: the node transfers the leadership of its places before it stops.
//!
//! This is only an optimisation. Nothing is stored for it, the node may be killed at any point, and the
//! next start goes through recovery like any other. Meanwhile the node serves as usual. It tells its
//! neighbours that it is stopping, so that they transfer no leadership to it and use no lazy follower
//! in the groups that they share with it. If a neighbour has just fallen silent, the node also waits
//! until it is back or excluded, so that the next start need not wait for it.

use std::collections::BTreeMap;
use std::time::Duration;

use waypoint_map::NodeId;
use waypoint_place::Moment;

use super::Node;
use crate::now::Now;
use crate::replica::Input;

/// The node stops after this long in any case. Places that it still leads hold an election, as after a
/// crash.
const STOPPING_TIME_MAX: Duration = Duration::from_secs(3);
/// The node keeps running for this long after the last transfer, to vote for the transferee and to
/// redirect messages that are already on their way.
const LINGER: Duration = Duration::from_millis(150);

pub struct Stopping {
    give_up_at: Moment,
    stop_at: Moment,
    /// How many places each neighbour has been given, so that they share the load.
    handed: BTreeMap<NodeId, usize>,
}

impl Node {
    /// Begins a graceful shutdown. The host should keep driving the node until [`Node::may_stop`] is
    /// true.
    pub fn handle_stop_wanted(&mut self, now: Now) {
        self.note_input(now);
        for id in Vec::from_iter(self.scheduler.ids()) {
            self.scheduler.post(id, Input::Stopping);
        }
        let peers = &mut self.peers;
        peers.announce_stop();
        let has_living_neighbour = peers.neighbours().any(|node| peers.is_alive(node));
        self.stopping.get_or_insert(Stopping {
            give_up_at: now.moment + STOPPING_TIME_MAX,
            stop_at: if has_living_neighbour { now.moment + LINGER } else { now.moment },
            handed: BTreeMap::new(),
        });
    }

    /// Whether the graceful shutdown had finished at the last call of `advance`.
    pub fn may_stop(&self) -> bool {
        self.stop_deadline().is_some_and(|deadline| deadline <= self.now.moment)
    }

    pub(super) fn stop_deadline(&self) -> Option<Moment> {
        self.stopping.as_ref().map(|stopping| stopping.stop_at.min(stopping.give_up_at))
    }

    pub(super) fn transfer_leaderships_if_stopping(&mut self) {
        let Some(view) = self.stopping.is_some().then(|| self.view()) else { return };
        let is_excluding = |id| self.scheduler.lock(id).is_some_and(|it| it.is_excluding(&view));
        let misses_any = self.peers.neighbours().any(|node| !self.peers.is_alive(node));
        let must_wait = misses_any && self.scheduler.ids().any(is_excluding);
        let Some(stopping) = &mut self.stopping else { return };
        if must_wait {
            stopping.stop_at = self.now.moment + LINGER;
        }
        for id in self.scheduler.led().clone() {
            let Some(replica) = self.scheduler.lock(id) else { continue };
            if !replica.is_transferring() {
                let transferees = replica.transferees_before_stop(&view);
                let Some(transferee) = transferees.min_by_key(|node| stopping.handed.get(node))
                else {
                    continue;
                };
                drop(replica);
                *stopping.handed.entry(transferee).or_default() += 1;
                self.scheduler.update(id, |replica| replica.transfer_leadership(transferee));
            }
            stopping.stop_at = self.now.moment + LINGER;
        }
    }
}
