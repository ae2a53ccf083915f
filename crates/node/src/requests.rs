//! Clients' requests that wait for another node. Each is sent again until it is answered or
//! cancelled, which is safe because every command can be repeated without harm.
//!
//! Nothing is repeated while it, or its answer, may still be crossing a slow link. A large command is
//! followed by probes, and is sent again only if the leader asks for it.

use std::collections::{BTreeMap, BTreeSet};

use waypoint_machine::ProgramHash;
use waypoint_map::NodeId;
use waypoint_place::{Command, Moment, PlaceId};

use crate::net::{Peers, Router};
use crate::packet::{Call, Item};
use crate::request_id::RequestId;
use crate::settings::Settings;
use crate::timers::{Timers, backoff};

#[derive(Default)]
pub struct Requests {
    pending: BTreeMap<RequestId, Pending>,
    by_target: BTreeSet<(Target, RequestId)>,
    retries: Timers<RequestId>,
    unsent: Vec<RequestId>,
}

struct Pending {
    target: Target,
    body: RequestBody,
    retries: u32,
    /// When the request, or a probe for it, was last sent. It is `None` if the request itself is due.
    sent_at: Option<Moment>,
    probes: u32,
    /// How many probes had been sent when the command was last sent.
    probes_before_command: u32,
}

#[derive(Clone)]
pub enum RequestBody {
    /// A command and the place that it names. If that place is retired, the target is its successor.
    Command(PlaceId, Command),
    Status,
    Metrics {
        since: u64,
    },
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Target {
    Place(PlaceId),
    Node(NodeId),
}

impl Requests {
    pub fn len(&self) -> usize {
        self.pending.len()
    }

    /// Adds a request, which the next call of [`Requests::advance`] sends.
    pub fn start(&mut self, id: RequestId, target: Target, body: RequestBody) {
        let (retries, sent_at, probes, probes_before_command) = Default::default();
        self.pending
            .insert(id, Pending { target, body, retries, sent_at, probes, probes_before_command });
        self.by_target.insert((target, id));
        self.unsent.push(id);
    }

    /// Sends the requests that are new, rerouted or due for a retry.
    pub fn advance(
        &mut self,
        now: Moment,
        settings: &Settings,
        router: &mut Router,
        peers: &mut Peers,
    ) {
        for id in std::mem::take(&mut self.unsent) {
            self.send(now, settings, router, peers, id, false);
        }
        while let Some(id) = self.retries.pop_due(now) {
            self.send(now, settings, router, peers, id, true);
        }
    }

    fn send(
        &mut self,
        now: Moment,
        settings: &Settings,
        router: &mut Router,
        peers: &mut Peers,
        id: RequestId,
        is_retry: bool,
    ) {
        let Some(pending) = self.pending.get_mut(&id) else { return };
        pending.retries = pending.retries.saturating_add(u32::from(is_retry));
        let call = Call { incarnation: peers.incarnation(), id };
        let (to, first_pause) = match pending.target {
            Target::Place(place) => (router.route(now, place, is_retry), settings.request_retry),
            Target::Node(node) => (Some(node), settings.ask_again_after),
        };
        let item = match pending.body.clone() {
            RequestBody::Command(at, command) => Item::Command { call, at, command },
            RequestBody::Status => Item::WantStatus(call),
            RequestBody::Metrics { since } => Item::WantMetrics { call, since },
        };
        let earlier = to.zip(pending.sent_at).filter(|_| is_retry);
        let is_moving = earlier.is_some_and(|(to, at)| peers.is_still_moving(now, to, at));
        if let Some(to) = to.filter(|_| !is_moving) {
            let is_repeat = pending.sent_at.replace(now).is_some();
            match item {
                Item::Command { at, .. }
                    if is_repeat && item.size_bytes() >= settings.bulk_bytes_min =>
                {
                    pending.probes += 1;
                    peers.send(to, Item::CommandProbe { call, at, attempt: pending.probes });
                }
                _ => peers.send(to, item),
            }
            if is_retry {
                peers.suspect(to);
            }
        }
        // The pause doubles only once. After a longer one, the router would stop searching for the
        // leader.
        self.retries.set(id, now + backoff(first_pause, pending.retries.min(1)));
    }

    /// An answer to a probe from before the command was last sent does not mean that it was lost.
    pub fn handle_want_command(&mut self, id: RequestId, attempt: u32) {
        if let Some(pending) = self.pending.get_mut(&id)
            && attempt > pending.probes_before_command
        {
            (pending.sent_at, pending.probes_before_command) = (None, pending.probes);
            self.unsent.push(id);
        }
    }

    /// Shortens the pauses that were chosen while the node was short of CPU.
    pub fn handle_sped_up(&mut self, now: Moment, settings: &Settings) {
        self.retries.limit(now + settings.request_retry);
    }

    /// Stops retrying the request, and returns whether it was pending.
    pub fn cancel(&mut self, id: RequestId) -> bool {
        let Some(pending) = self.pending.remove(&id) else { return false };
        self.by_target.remove(&(pending.target, id));
        self.retries.cancel(id);
        true
    }

    pub fn handle_rerouted(&mut self, place: PlaceId) {
        self.unsent.extend(self.waiting_for(Target::Place(place)));
    }

    /// Redirects the requests for a retired or lost place to its successor.
    pub fn retarget(&mut self, place: PlaceId, successor: PlaceId) {
        for id in self.waiting_for(Target::Place(place)) {
            self.by_target.remove(&(Target::Place(place), id));
            self.by_target.insert((Target::Place(successor), id));
            self.pending.entry(id).and_modify(|pending| pending.target = Target::Place(successor));
        }
    }

    pub fn waiting_for(&self, target: Target) -> Vec<RequestId> {
        let all = (target, RequestId(0))..=(target, RequestId(u64::MAX));
        self.by_target.range(all).map(|(_, id)| *id).collect()
    }

    pub fn next_deadline(&self, now: Moment) -> Option<Moment> {
        if self.unsent.is_empty() { self.retries.next_deadline() } else { Some(now) }
    }

    /// The programs of pending launches, which their homes may still need to fetch from this node.
    pub fn programs(&self) -> impl Iterator<Item = ProgramHash> + '_ {
        self.pending.values().filter_map(|pending| match &pending.body {
            RequestBody::Command(_, command) => command.program(),
            RequestBody::Status | RequestBody::Metrics { .. } => None,
        })
    }
}
