//! Ends each balancing round: asks the replicas that lead for their loads, and begins the transfers that `balance` plans.
//!
//! A replica that is running is asked when it is back. To wait for it would hold up every commit of the node.

use std::time::Duration;

use super::Node;
use crate::balance::{Census, CpuUse, Lead};
use crate::disk::Room;

impl Node {
    /// Until the host reports this, the node takes its cores to be as fast as its neighbours'.
    pub fn handle_cpu_use(&mut self, cpu: CpuUse) {
        self.balancer.note_cpu_use(cpu);
    }

    pub(super) fn balance(&mut self) {
        let Some(mut census) = self.balancer.census.take().or_else(|| self.begin_census()) else {
            return;
        };
        let view = self.view();
        for id in census.unasked.extract_if(.., |id| !self.scheduler.is_running(*id)) {
            let Some(mut replica) = self.scheduler.lock(id) else { continue };
            // A commit that has been pending for a whole round counts without waiting for it to finish.
            if let Some(taken) = replica.pending_commit(view.now).filter(|it| *it >= census.round)
                && !self.topology.map.spans_regions(id.place())
            {
                self.health.note_commit(taken);
            }
            census.leads.extend(replica.end_round(&view, census.round));
        }
        match census.unasked.is_empty() {
            true => self.rebalance(census.leads, census.round),
            false => self.balancer.census = Some(census),
        }
    }

    fn begin_census(&mut self) -> Option<Census> {
        let round =
            self.balancer.end_round(self.now.moment, self.scheduler.load().agents_under_way)?;
        Some(Census {
            round,
            unasked: self.scheduler.led().iter().copied().collect(),
            leads: Vec::new(),
        })
    }

    fn rebalance(&mut self, leads: Vec<Lead>, length: Duration) {
        let (now, view) = (self.now.moment, self.view());
        let mut load_reports = self.peers.load_reports();
        load_reports.retain(|_, it| it.capacity > 0);
        // Only the neighbours in this region could lead the node's places.
        let (map, mut rivals) = (&self.topology.map, load_reports.clone());
        rivals.retain(|node, _| map.region_of_node(*node) == map.region_of_node(self.me));
        let mut evidence = self.balancer.evidence(&rivals, &self.settings);
        evidence.is_transferring = self.peers.is_transferring(now);
        self.health.link.forget_old(now);
        self.balancer.health = self.health.end_round(evidence);
        self.note_strain(&leads, length);
        // A node that is short of disk refuses arrivals, so it transfers every leadership that it can. So does one that is too slow.
        let (unwanted, leads): (Vec<Lead>, _) = leads.into_iter().partition(|lead| {
            self.room != Room::Plenty
                || self.balancer.health.is_too_slow
                || view.members(lead.group.place()).must_yield()
        });
        let mut moves = match self.room {
            Room::Plenty => self.balancer.plan(leads, load_reports, &self.settings),
            _ => Vec::new(),
        };
        moves.extend(unwanted.iter().filter_map(|it| Some((it.group, *it.transferees.first()?))));
        self.peers.set_load_report(self.balancer.load_report());
        for (id, transferee) in moves {
            self.scheduler.update(id, |replica| replica.transfer_leadership(transferee));
        }
    }
}
