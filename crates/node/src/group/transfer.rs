//! Leadership transfer, to a replica (the *transferee*) that `balance` or `node::stop` has chosen.
//!
//! Raft brings the transferee's log up to date and then tells it to campaign. The place proposes
//! nothing meanwhile, so a transfer pauses it for about three disk syncs. Offers that arrive in that
//! time are dropped, and their senders repeat them as soon as the transferee is serving (see `lead`).

use std::time::Duration;

use raft::ProgressState;
use waypoint_place::{Counters, Moment};

use super::{Group, wire};
use crate::balance::{self, Lead, Meter};
use crate::disk::Room;
use crate::map::{METADATA_GROUP, NodeId};
use crate::schedule::backoff;
use crate::shared::Shared;

/// A busy place is not transferred again for this many balancing rounds. By then its load has been
/// measured, and is included in its node's load.
const ROUNDS_LED_MIN: u32 = 4;
/// A transferee with a slow disk never catches up in time, and each attempt pauses the place for the
/// whole timeout. The pause between attempts therefore doubles, up to this many times or the limit of
/// `backoff`.
const PAUSE_DOUBLINGS_MAX: u32 = 4;

#[derive(Default)]
pub struct Transfer {
    /// Measures the work that would move to another node with the leadership.
    meter: Meter,
    rounds_led: u32,
    transferee: Option<NodeId>,
    /// When the current transfer times out. While this is set, the group holds a transfer permit.
    ends_at: Option<Moment>,
    not_before: Moment,
    /// How many transfers have timed out in this tenure.
    timeouts: u32,
}

impl Transfer {
    fn is_under_way(&self) -> bool {
        self.transferee.is_some() || self.ends_at.is_some()
    }

    pub fn begin_tenure(&mut self) {
        (self.meter, self.rounds_led, self.transferee) = (Meter::default(), 0, None);
        self.timeouts = 0;
    }
}

impl Group {
    pub(super) fn count_record(&mut self, shared: &mut Shared, bytes: usize, counters: Counters) {
        shared.counters.add_place(counters);
        shared.balancer.meter.add(balance::replica_cost(bytes));
        if let Some(tenure) = &mut self.tenure {
            tenure.hops.count(shared.now.moment, counters.hops);
            shared.history.count_record(counters);
            let cost = balance::leader_cost(bytes, counters);
            shared.balancer.meter.add(cost);
            self.transfer.meter.add(cost);
        }
    }

    /// Ends a balancing round for a place that this node leads. Returns a description of the place for
    /// the balancer, if its leadership may be transferred now.
    pub fn end_round(&mut self, shared: &mut Shared, length: Duration) -> Option<Lead> {
        self.note_stall(shared, length);
        let transfer = &mut self.transfer;
        let load = transfer.meter.end_round(length);
        transfer.rounds_led = transfer.rounds_led.saturating_add(1);
        let preferred_leader = *self.replicas.first()?;
        let is_settled = load == 0 && preferred_leader == shared.me && shared.room == Room::Plenty;
        let is_leaving = transfer.is_under_way();
        let is_too_soon = transfer.rounds_led < ROUNDS_LED_MIN && load > 0;
        if is_settled || is_leaving || is_too_soon || shared.now.moment < transfer.not_before {
            return None;
        }
        // A node that is the preferred leader of only one place is taken to be that depot's own
        // machine.
        let is_tied = self.id.place() == METADATA_GROUP
            || shared.first_slots.get(&preferred_leader) == Some(&1);
        // A slow node gets little done, so its load can look low. Only an idle place may be transferred
        // to such a node, because an idle place has no way to measure that the node is fast again.
        let transferees =
            self.transferees(shared).filter(|node| load == 0 || !shared.lags.is_slow_peer(*node));
        Some(Lead {
            group: self.id,
            load,
            transferees: transferees.collect(),
            preferred_leader,
            is_tied,
        })
    }

    pub fn name_transferee(&mut self, transferee: NodeId) {
        self.transfer.transferee = Some(transferee);
    }

    pub fn is_handing_over(&self) -> bool {
        self.transfer.is_under_way()
    }

    /// The possible transferees when this node is stopping. There are none just after an attempt has
    /// timed out, because an election costs less than a second timeout.
    pub fn transferees_before_stop(&self, shared: &Shared) -> impl Iterator<Item = NodeId> {
        self.transferees(shared).filter(|_| {
            self.transfer.timeouts == 0 || self.transfer.not_before <= shared.now.moment
        })
    }

    fn transferees(&self, shared: &Shared) -> impl Iterator<Item = NodeId> {
        self.replicas.iter().copied().filter(|node| self.is_fit_to_lead(shared, *node))
    }

    /// Whether the node could take over now. A node that is short of disk is unfit: it would refuse
    /// arrivals.
    fn is_fit_to_lead(&self, shared: &Shared, node: NodeId) -> bool {
        // A transferee can lose its replica slot while the transfer waits for a permit. Raft then has
        // no progress for it.
        let alive_since = shared.peers.alive_since(node).filter(|_| self.replicas.contains(&node));
        let Some(alive_since) = alive_since else { return false };
        let progress = self.progress(node);
        let is_keeping_up = progress.state == ProgressState::Replicate
            || progress.matched == self.raw.raft.raft_log.last_index();
        let is_stable = alive_since + shared.settings.stable_after <= shared.now.moment;
        // In a rolling restart, the transferees of a node that stops have only just come back themselves.
        (is_stable || shared.peers.is_stopping(shared.me))
            && !shared.peers.is_stopping(node)
            && !shared.peers.is_short_of_disk(node)
            && !shared.peers.is_disk_hung(node)
            && is_keeping_up
    }

    pub(super) fn is_transferring(&self) -> bool {
        self.raw.raft.lead_transferee.is_some()
    }

    pub(super) fn release_transfer(&mut self, shared: &mut Shared) {
        if self.transfer.ends_at.take().is_some() {
            shared.transfer_slots.give_back();
        }
    }

    pub(super) fn tend_transfer(&mut self, shared: &mut Shared) -> Option<Moment> {
        let now = shared.now.moment;
        if let Some(ends_at) = self.transfer.ends_at {
            let transferee = self.raw.raft.lead_transferee.and_then(wire::node_id);
            if transferee.is_some_and(|transferee| shared.peers.is_alive(transferee))
                && now < ends_at
            {
                return Some(ends_at);
            }
            self.raw.raft.abort_leader_transfer();
            self.release_transfer(shared);
            let doublings = if transferee.is_some() { self.transfer.timeouts } else { 0 };
            self.transfer.not_before = now + backoff(shared.settings.stable_after, doublings);
            self.transfer.timeouts = PAUSE_DOUBLINGS_MAX.min(doublings + u32::from(now >= ends_at));
            self.handle_place_input(shared);
        }
        let transferee = self.transfer.transferee.take()?;
        if self.tenure.is_none()
            || !self.is_raft_leader()
            || !self.is_fit_to_lead(shared, transferee)
        {
            return None;
        }
        if shared.transfer_slots.take(self.id) {
            self.raw.transfer_leader(wire::raft_id(transferee));
            self.transfer.ends_at = Some(now + shared.settings.transfer_timeout);
        } else {
            self.transfer.transferee = Some(transferee);
        }
        self.transfer.ends_at
    }
}
