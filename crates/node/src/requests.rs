//! Clients' requests that wait for another node. Each is sent again until it is answered or
//! cancelled, which is safe because every command can be repeated without harm.

use std::collections::{BTreeMap, BTreeSet};

use waypoint_machine::ProgramHash;
use waypoint_place::{Command, Moment, PlaceId, Rejection, Reply};

use crate::interface::{RequestId, Response};
use crate::map::NodeId;
use crate::packet::{Call, Item};
use crate::schedule::{Timers, backoff};
use crate::shared::Shared;

#[derive(Default)]
pub struct Requests {
    pending: BTreeMap<RequestId, Pending>,
    by_target: BTreeSet<(Target, RequestId)>,
    retries: Timers<RequestId>,
}

struct Pending {
    target: Target,
    body: RequestBody,
    retries: u32,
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
enum Target {
    Place(PlaceId),
    Node(NodeId),
}

impl Requests {
    pub fn handle_command(
        &mut self,
        shared: &mut Shared,
        id: RequestId,
        at: PlaceId,
        command: Command,
    ) {
        let place = shared.directory.resolve(at);
        let now = shared.now.moment;
        if shared.map.replicas(place).is_empty() {
            shared.respond(id, Response::UnknownPlace);
        } else if let Some(hash) = command.program().filter(|hash| !shared.code.touch(now, *hash)) {
            shared.respond(id, Response::UnknownProgram(hash));
        } else if self.pending.len() >= shared.settings.requests_max {
            shared.respond(id, Response::Reply(Reply::Rejected(Rejection::Busy)));
        } else {
            self.start(shared, id, Target::Place(place), RequestBody::Command(at, command));
        }
    }

    pub fn ask_node(
        &mut self,
        shared: &mut Shared,
        id: RequestId,
        node: NodeId,
        body: RequestBody,
    ) {
        let is_member = shared.map.node(node).is_some() && !shared.removed.contains(&node);
        match is_member && self.pending.len() < shared.settings.requests_max {
            true => self.start(shared, id, Target::Node(node), body),
            false => shared.respond(id, Response::Unreachable),
        }
    }

    fn start(&mut self, shared: &mut Shared, id: RequestId, target: Target, body: RequestBody) {
        self.pending.insert(id, Pending { target, body, retries: 0 });
        self.by_target.insert((target, id));
        self.send(shared, id, false);
    }

    fn send(&mut self, shared: &mut Shared, id: RequestId, is_retry: bool) {
        let Some(pending) = self.pending.get_mut(&id) else { return };
        pending.retries = pending.retries.saturating_add(u32::from(is_retry));
        let now = shared.now.moment;
        let call = Call { incarnation: shared.peers.incarnation(), id };
        let (to, first_pause) = match pending.target {
            Target::Place(place) => {
                (shared.router.route(now, place, is_retry), shared.settings.request_retry)
            }
            Target::Node(node) => (Some(node), shared.settings.ask_again_after),
        };
        let item = match pending.body.clone() {
            RequestBody::Command(at, command) => Item::Command { call, at, command },
            RequestBody::Status => Item::WantStatus(call),
            RequestBody::Metrics { since } => Item::WantMetrics { call, since },
        };
        if let Some(to) = to {
            shared.peers.send(to, item);
            if is_retry {
                shared.peers.detours.suspect(to);
            }
        }
        // The pause doubles only once. After a longer one, the router would stop searching for the
        // leader.
        self.retries.set(id, now + backoff(first_pause, pending.retries.min(1)));
    }

    pub fn handle_response(&mut self, shared: &mut Shared, call: Call, response: Response) {
        if call.incarnation == shared.peers.incarnation() && self.cancel(call.id) {
            shared.respond(call.id, response);
        }
    }

    /// Stops retrying the request, and returns whether it was pending.
    pub fn cancel(&mut self, id: RequestId) -> bool {
        let Some(pending) = self.pending.remove(&id) else { return false };
        self.by_target.remove(&(pending.target, id));
        self.retries.cancel(id);
        true
    }

    pub fn handle_rerouted(&mut self, shared: &mut Shared, place: PlaceId) {
        for id in self.waiting_for(Target::Place(place)) {
            self.send(shared, id, false);
        }
    }

    /// Redirects the requests for a retired or lost place to its successor.
    pub fn retarget(&mut self, place: PlaceId, successor: PlaceId) {
        for id in self.waiting_for(Target::Place(place)) {
            self.by_target.remove(&(Target::Place(place), id));
            self.by_target.insert((Target::Place(successor), id));
            self.pending.entry(id).and_modify(|pending| pending.target = Target::Place(successor));
        }
    }

    pub fn handle_unreachable(&mut self, shared: &mut Shared, node: NodeId) {
        for id in self.waiting_for(Target::Node(node)) {
            self.cancel(id);
            shared.respond(id, Response::Unreachable);
        }
    }

    fn waiting_for(&self, target: Target) -> Vec<RequestId> {
        let all = (target, RequestId(0))..=(target, RequestId(u64::MAX));
        self.by_target.range(all).map(|(_, id)| *id).collect()
    }

    pub fn advance(&mut self, shared: &mut Shared) {
        while let Some(id) = self.retries.pop_due(shared.now.moment) {
            self.send(shared, id, true);
        }
    }

    pub fn next_deadline(&self) -> Option<Moment> {
        self.retries.next_deadline()
    }

    /// The programs of pending launches, which their homes may still need to fetch from this node.
    pub fn programs(&self) -> impl Iterator<Item = ProgramHash> + '_ {
        self.pending.values().filter_map(|pending| match &pending.body {
            RequestBody::Command(_, command) => command.program(),
            RequestBody::Status | RequestBody::Metrics { .. } => None,
        })
    }
}
