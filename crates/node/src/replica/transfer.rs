//! Leadership transfer, to a replica (the *transferee*) that `balance` or `node::stop` has chosen.
//!
//! Raft brings the transferee's log up to date and then tells it to campaign. The place proposes
//! nothing meanwhile, so a transfer pauses it for about three disk syncs. Offers that arrive in that
//! time are dropped, and their senders repeat them as soon as the transferee is serving (see `tenure`).

use std::collections::BTreeMap;

use waypoint_map::NodeId;
use waypoint_place::Moment;

use super::interface::{Output, OutputQueue, Permit};
use super::raft::{Flow, Raft};
use super::slots::Slots;
use super::view::View;
use crate::packet::Lane;
use crate::timers::backoff;

#[derive(Default)]
pub struct Transfer {
    /// The transferee that has been chosen, until the transfer begins.
    chosen: Option<NodeId>,
    /// When the current transfer times out. While this is set, the replica holds a transfer permit.
    ends_at: Option<Moment>,
    not_before: Moment,
    /// Whether this node's own connections keep failing, so that no transferee will seem alive for long.
    pub is_urgent: bool,
    /// How many transfers in a row have timed out in this tenure. A transferee with a slow disk never
    /// catches up in time, and each attempt pauses the place, so the pause between attempts doubles.
    timeouts: u32,
    avoided: BTreeMap<NodeId, Moment>,
    /// The replicas that have resigned. Each has the time at which to next ask it for samples, and the lanes
    /// whose samples have yet to arrive.
    resigned: BTreeMap<NodeId, (Moment, Vec<Lane>)>,
}

impl Transfer {
    pub fn begin_tenure(&mut self) {
        (self.chosen, self.timeouts, self.is_urgent) = (None, 0, false);
    }

    pub fn choose(&mut self, transferee: NodeId) {
        self.chosen = Some(transferee);
    }

    pub fn is_under_way(&self) -> bool {
        self.chosen.is_some() || self.ends_at.is_some()
    }

    /// Whether the last attempt ended so recently that the balancer should not start another.
    pub fn is_resting(&self, now: Moment) -> bool {
        now < self.not_before
    }

    pub fn has_just_timed_out(&self, now: Moment) -> bool {
        self.timeouts > 0 && self.is_resting(now)
    }

    /// Begins or ends a transfer, and returns when the current one times out.
    pub fn advance(
        &mut self,
        view: &View,
        raft: &mut Raft,
        outputs: &mut OutputQueue,
        slots: &Slots,
        is_leading: bool,
    ) -> Option<Moment> {
        if let Some(ends_at) = self.ends_at {
            let transferee = raft.transferee();
            if transferee.is_some_and(|node| view.is_alive(node)) && view.now < ends_at {
                return Some(ends_at);
            }
            raft.abort_transfer();
            self.ends_at = None;
            outputs.push(Output::ReturnPermit(Permit::Transfer));
            let earlier = if transferee.is_some() { self.timeouts } else { 0 };
            self.not_before = view.now + backoff(view.settings.stable_after, earlier);
            self.timeouts = earlier.saturating_add(u32::from(view.now >= ends_at));
        }
        // A transferee can become unfit, or lose its slot, while the transfer waits for a permit.
        let is_fit = |node: &NodeId| self.fit_to_lead(view, raft, slots).any(|it| it == *node);
        self.chosen = self.chosen.filter(|node| is_leading && is_fit(node));
        if let Some(transferee) = self.chosen.take_if(|_| outputs.take_permit(Permit::Transfer)) {
            raft.transfer_leadership(transferee);
            self.ends_at = Some(view.now + view.settings.transfer_timeout);
        }
        self.ends_at
    }

    /// The other replicas that could take over now. A node that is short of disk could not, because it
    /// would refuse arrivals.
    pub fn fit_to_lead(
        &self,
        view: &View,
        raft: &Raft,
        slots: &Slots,
    ) -> impl Iterator<Item = NodeId> {
        slots.configuration.replicas.iter().copied().filter(|node| {
            let (state, progress) = (view.node(*node), raft.progress(*node));
            let Some(alive_since) = state.alive_since.filter(|_| *node != view.me) else {
                return false;
            };
            // In a rolling restart, the transferees of a node that stops have only just come back themselves.
            let is_stable = alive_since + view.settings.stable_after <= view.now
                || view.node(view.me).is_stopping
                || self.is_urgent;
            let is_keeping_up =
                progress.flow == Flow::Replicate || progress.matched == raft.last_index();
            let is_well = !state.is_stopping && !state.is_short_of_disk && !state.is_disk_hung;
            is_stable
                && is_keeping_up
                && is_well
                && !self.resigned.contains_key(node)
                && self.avoided.get(node).is_none_or(|until| *until <= view.now)
        })
    }

    /// Gives the node no leadership until its samples have arrived. They are first asked for at this time.
    pub fn await_samples(&mut self, node: NodeId, ask_at: Moment) {
        self.resigned.insert(node, (ask_at, vec![Lane::Normal, Lane::Bulk]));
    }

    pub fn samples_due_at(&mut self, node: NodeId) -> Option<&mut Moment> {
        self.resigned.get_mut(&node).map(|(ask_at, _)| ask_at)
    }

    pub fn handle_sample(&mut self, from: NodeId, lane: Lane) {
        if lane == Lane::Bulk {
            self.avoided.remove(&from);
        }
        let Some((_, lanes)) = self.resigned.get_mut(&from) else { return };
        lanes.retain(|it| *it != lane);
        if lanes.is_empty() {
            self.forgive(from);
        }
    }

    /// Forgets that the node has resigned.
    pub fn forgive(&mut self, node: NodeId) {
        self.resigned.remove(&node);
    }

    /// Ends the avoidance of the node, unless it was to last beyond this time.
    pub fn stop_avoiding(&mut self, node: NodeId, latest: Moment) {
        self.avoided.retain(|it, until| *it != node || *until > latest);
    }

    /// Gives the node no leadership until then, because it has trouble reaching some other replica.
    pub fn avoid(&mut self, node: NodeId, until: Moment) {
        let avoided_until = self.avoided.entry(node).or_default();
        *avoided_until = until.max(*avoided_until);
    }

    /// A time of avoidance that was set while this node was short of CPU must not run to its end.
    pub fn handle_sped_up(&mut self, view: &View) {
        let latest = view.now + view.settings.stall_after * super::UNFIT_FOR;
        self.avoided.values_mut().for_each(|until| *until = latest.min(*until));
        self.resigned.values_mut().for_each(|(until, _)| *until = latest.min(*until));
    }
}
