//! *Probation*: how a replica that has given up the leadership shows that its links work again.
//!
//! The others would keep the leadership from it for a minute (`progress.rs`). Meanwhile it asks them for samples.
//! Once those of all have arrived it sends its own, and a replica that gets these no longer avoids it. So large
//! packets have passed both ways between it and whoever gives the leadership back.
//!
//! Samples do not show every fault. A replica that has to give up again soon waits for the whole minute.

use waypoint_map::NodeId;
use waypoint_place::Moment;

use super::interface::Output;
use super::view::View;
use super::{Replica, UNFIT_FOR};
use crate::packet::{Item, Lane, Notice};

#[derive(Default)]
pub struct Probation {
    ends_at: Option<Moment>,
    ask_at: Moment,
    /// The samples of the last round that have yet to arrive.
    awaited: Vec<(NodeId, Lane)>,
    /// When it last began to lead during a probation.
    returned_at: Option<Moment>,
}

impl Probation {
    pub fn begin(&mut self, view: &View) {
        let period = view.settings.stall_after;
        if self.returned_at.is_none_or(|at| view.now.since(at) > period * UNFIT_FOR) {
            (self.ask_at, self.ends_at) = (view.now + period, Some(view.now + period * UNFIT_FOR));
        }
    }

    pub fn begin_tenure(&mut self, now: Moment) {
        self.returned_at = self.ends_at.take().map(|_| now).or(self.returned_at);
        self.awaited.clear();
    }
}

impl Replica {
    /// Returns when to call it again.
    pub(super) fn advance_probation(&mut self, view: &View) -> Option<Moment> {
        let (probation, configuration) = (&mut self.probation, &self.slots.configuration);
        probation.ends_at.take_if(|at| *at <= view.now);
        probation.ends_at?;
        if probation.ask_at <= view.now {
            probation.ask_at = view.now + view.settings.stall_after;
            probation.awaited.clear();
            // A move keeps the leader that can fill its newcomer.
            if configuration.arrival.is_none() && !self.raft.is_leader() {
                for node in configuration.members().filter(|it| *it != view.me) {
                    probation.awaited.extend([(node, Lane::Normal), (node, Lane::Bulk)]);
                    if view.is_alive(node) {
                        let (group, notice) = (self.outputs.group, Notice::WantSamples);
                        self.outputs.push(Output::Send(node, Item::Notice { group, notice }));
                    }
                }
            }
        }
        Some(probation.ask_at)
    }

    pub(super) fn handle_sample(&mut self, from: NodeId, lane: Lane) {
        self.transfer.handle_sample(from, lane);
        let is_the_last = self.probation.awaited == [(from, lane)];
        self.probation.awaited.retain(|it| *it != (from, lane));
        if is_the_last {
            for node in Vec::from_iter(self.followers.iter().map(|it| it.node)) {
                self.send_samples(node);
            }
        }
    }
}
