//! Inquiries, which find out whether a node that does not answer is slow, dead, or behind a broken
//! route.
//!
//! An inquiry begins only when something has to be sent again, so a healthy cluster has none. The node
//! first sends a *path ping* by the usual route, in each lane that is in use. The receiver answers at
//! once with a *path pong*, however busy its places are. If a pong is missing, the node sends pings
//! along a few detours, and uses the first detour that returns a pong. A dead node thus costs only a
//! few small items every few seconds, and nothing large is sent along an untested detour.
//!
//! While a detour is in use, the inquiry is repeated. The detour is dropped as soon as the usual route
//! works.

use std::collections::BTreeSet;
use std::mem::take;
use std::time::Duration;

use waypoint_place::Moment;

use super::{Detouring, Path, has_repeats};
use crate::interface::Output;
use crate::map::NodeId;
use crate::packet::{Item, Lane};

/// How long to wait for a path pong by a new detour.
const TIMEOUT: Duration = Duration::from_secs(1);
/// The pause between the end of an inquiry and the next one about the same node.
const PAUSE: Duration = Duration::from_secs(2);
/// How many neighbours of each end are tried in one inquiry.
const NEIGHBOURS_MAX: usize = 6;
/// The bulk lane counts as in use for this long after its last item. Testing it in every inquiry would
/// open the direct connections that relays exist to avoid.
const BULK_IN_USE_FOR: Duration = Duration::from_secs(30);
const REPORT_INTERVAL: Duration = Duration::from_secs(10);

pub struct Inquiry {
    /// The inquiry's path pings carry this time, which identifies their pongs.
    began_at: Moment,
    stage: Stage,
    /// The lanes that have not yet returned a path pong by the usual route.
    silent_lanes: Vec<Lane>,
    has_detour: bool,
}

#[derive(Clone, Copy)]
enum Stage {
    /// The usual way, and the detour that is in use, if there is one.
    TryingKnownWays,
    TryingNewWays,
    /// Waiting until another inquiry may begin. A late path pong still counts.
    Pausing,
}

/// What the operator has yet to be told.
#[derive(Default)]
pub struct Troubles {
    detoured: BTreeSet<NodeId>,
    silent: BTreeSet<NodeId>,
    next_report_at: Moment,
}

impl Detouring<'_> {
    pub(super) fn tend_inquiries(&mut self) {
        while let Some(node) = self.peers.detours.inquiry_timers.pop_due(self.now.moment) {
            self.continue_inquiry(node);
        }
        while let Some(node) = self.peers.detours.suspects.pop_first() {
            if node != self.me && self.is_member(node) {
                self.begin_inquiry(node);
            }
        }
        self.report_troubles();
    }

    fn begin_inquiry(&mut self, node: NodeId) {
        let (now, silent_lanes) = (self.now.moment, self.lanes_in_use(node));
        for &lane in &silent_lanes {
            self.peers.send_the_usual_way(node, Item::PathPing { sent_at: now, lane });
        }
        if let Some(path) = self.peers.detours.paths.get(&node) {
            self.send_along(path.clone(), Item::PathPing { sent_at: now, lane: Lane::Normal });
        }
        let stage = Stage::TryingKnownWays;
        let inquiry = Inquiry { began_at: now, stage, silent_lanes, has_detour: false };
        self.peers.detours.inquiries.insert(node, inquiry);
        // The same silence would make the failure detector take a neighbour for dead.
        self.peers.detours.inquiry_timers.set(node, now + self.settings.dead_after);
    }

    fn lanes_in_use(&self, node: NodeId) -> Vec<Lane> {
        let is_in_use = |lane: &Lane| match lane {
            // Relays carry everything in one lane.
            Lane::Control => !self.peers.relays_to(node),
            Lane::Normal => true,
            Lane::Bulk => self.is_bulk_in_use(node),
        };
        Lane::ALL.into_iter().filter(is_in_use).collect()
    }

    fn is_bulk_in_use(&self, node: NodeId) -> bool {
        let sent_at = self.peers.detours.bulk_sent_at.get(&node);
        sent_at.is_some_and(|sent_at| self.now.moment.since(*sent_at) < BULK_IN_USE_FOR)
    }

    fn continue_inquiry(&mut self, node: NodeId) {
        let detours = &mut self.peers.detours;
        let Some(inquiry) = detours.inquiries.remove(&node) else { return };
        let (stage, wait) = match inquiry.stage {
            Stage::Pausing => return,
            _ if inquiry.silent_lanes.is_empty() => (Stage::Pausing, PAUSE),
            _ if inquiry.has_detour => {
                detours.troubles.detoured.insert(node);
                (Stage::Pausing, PAUSE)
            }
            Stage::TryingKnownWays => {
                let path_ping = Item::PathPing { sent_at: inquiry.began_at, lane: Lane::Normal };
                self.paths_to(node)
                    .into_iter()
                    .for_each(|it| self.send_along(it, path_ping.clone()));
                (Stage::TryingNewWays, TIMEOUT)
            }
            Stage::TryingNewWays => {
                detours.paths.remove(&node);
                detours.troubles.silent.insert(node);
                (Stage::Pausing, PAUSE)
            }
        };
        self.peers.detours.inquiries.insert(node, Inquiry { stage, ..inquiry });
        self.peers.detours.inquiry_timers.set(node, self.now.moment + wait);
    }

    /// Some detours to try: through one of our neighbours, one of the node's neighbours, or one of
    /// each.
    fn paths_to(&mut self, node: NodeId) -> Vec<Path> {
        let ours = self.peers.neighbours().filter(|it| self.peers.is_alive(*it) && *it != node);
        let ours = self.draw_some(ours.collect());
        let theirs = &self.map.neighbours_of(node) - self.removed;
        let theirs = self.draw_some(theirs.into_iter().filter(|it| *it != self.me).collect());
        let either: BTreeSet<&NodeId> = ours.iter().chain(&theirs).collect();
        let short = either.into_iter().map(|via| vec![self.me, *via, node]);
        let long = theirs.iter().zip(ours.iter().cycle());
        let long = long.map(|(theirs, ours)| vec![self.me, *ours, *theirs, node]);
        short.chain(long).filter(|path| !has_repeats(path)).collect()
    }

    /// Picks a few nodes at random, so that a later inquiry tries those that this one leaves out.
    fn draw_some(&mut self, mut nodes: Vec<NodeId>) -> Vec<NodeId> {
        nodes.sort_by_cached_key(|_| self.random.bytes::<2>());
        nodes.truncate(NEIGHBOURS_MAX);
        nodes
    }

    pub fn handle_path_ping(&mut self, from: NodeId, sent_at: Moment, lane: Lane) {
        self.peers.send_the_usual_way(from, Item::PathPong { sent_at, lane });
        // The sender may be missing a large answer from us, and only we can test the bulk lane in that
        // direction.
        if self.is_bulk_in_use(from) {
            self.peers.detours.suspect(from);
        }
    }

    pub fn handle_path_pong(&mut self, from: NodeId, sent_at: Moment, lane: Lane) {
        let detours = &mut self.peers.detours;
        let Some(inquiry) = detours.inquiries.get_mut(&from) else { return };
        inquiry.silent_lanes.retain(|silent| *silent != lane || inquiry.began_at != sent_at);
        if inquiry.silent_lanes.is_empty() {
            detours.paths.remove(&from);
        }
    }

    pub(super) fn handle_path_pong_by_detour(&mut self, from: NodeId, sent_at: Moment, path: Path) {
        let detours = &mut self.peers.detours;
        let Some(inquiry) = detours.inquiries.get_mut(&from) else { return };
        if inquiry.began_at != sent_at || inquiry.has_detour || inquiry.silent_lanes.is_empty() {
            return;
        }
        inquiry.has_detour = true;
        if detours.paths.insert(from, path.clone()) != Some(path) {
            self.router.handle_new_way(self.now.moment, from);
        }
    }

    fn report_troubles(&mut self) {
        let (now, troubles) = (self.now.moment, &mut self.peers.detours.troubles);
        if troubles.next_report_at <= now && troubles.detoured.len() + troubles.silent.len() > 0 {
            troubles.next_report_at = now + REPORT_INTERVAL;
            let (detoured, silent) = (take(&mut troubles.detoured), take(&mut troubles.silent));
            self.outputs.push(Output::OutOfReach { detoured, silent });
        }
    }
}
