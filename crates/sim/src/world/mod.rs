//! Everything around the nodes: time, the network, and each node's machine.
//!
//! Time moves only from one event to the next, and events that are due together go in the order in
//! which they were scheduled.

mod clock;
mod disk;
mod forger;
mod host;
mod log;
mod network;
mod store;
mod turn;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_channel::oneshot;
use waypoint_node::{
    ClusterMap, Flush, FlushDone, Job, Lane, NodeId, ReplicaBatch, Request, RequestId, Response,
    Room, Settings, WriteNumber,
};
use waypoint_place::PlaceId;

pub use self::forger::Forger;
pub use self::host::{Host, Stop, Traffic};
pub use self::log::Log;
pub use self::network::{Network, Weather};
use crate::check::Checked;
use crate::check::elision::Elision;
use crate::check::replicas::Replicas;
use crate::check::time_order::TimeOrder;
use crate::random::Random;
use crate::scenario::{Pace, Scenario};
use crate::{Detail, Run};

type Departure = (NodeId, Option<u64>, Box<waypoint_place::Exchange>);

pub struct World {
    pub hosts: Vec<Host>,
    pub network: Network,
    pub log: Log,
    pub forger: Option<Forger>,
    /// Takes each exchange with an outside resource, with its node and that node's life.
    pub exchanges: Option<futures_channel::mpsc::UnboundedSender<Departure>>,
    /// Whether replicas are checked against each other after every turn.
    pub is_observed: bool,
    pub newest_map: Arc<ClusterMap>,
    /// The places that a script has agreed to lose by forced removals.
    pub agreed_losses: Vec<PlaceId>,
    /// The known issues that the run has met.
    pub known_issues: BTreeSet<&'static str>,
    /// For how long two or more nodes have been swamped at once.
    pub swamped_for: Duration,
    swamped: BTreeSet<NodeId>,
    /// By version.
    pub maps: BTreeMap<u64, Arc<ClusterMap>>,
    /// The maps that a restore of the cluster has left behind. A node may still start with one.
    abandoned_maps: Vec<Arc<ClusterMap>>,
    settings: Settings,
    holds_work: bool,
    pace: Pace,
    random: Random,
    event_queue: EventQueue,
    requests: BTreeMap<RequestId, (NodeId, oneshot::Sender<Response>)>,
    requests_sent: u64,
    replicas: Replicas,
    elision: Elision,
    pub time_order: TimeOrder,
}

#[derive(Default)]
struct EventQueue {
    now: Duration,
    events: BTreeMap<(Duration, u64), Event>,
    scheduled: u64,
}

enum Event {
    Alarm(oneshot::Sender<()>),
    GiveUp(RequestId),
    /// A packet arrives. It reaches whichever process is running on the host by then.
    Packet {
        from: NodeId,
        to: NodeId,
        bytes: Bytes,
    },
    /// An event for one process. It is ignored if that process has stopped since.
    Local {
        node: NodeId,
        life: u64,
        event: Local,
    },
}

enum Local {
    Turn,
    Sync(WriteNumber),
    Flush(Flush),
    Input(Input),
}

/// What waits for a node's next turn.
enum Input {
    Packet(NodeId, Bytes),
    Arriving(NodeId, Lane),
    Unreachable(NodeId),
    Refused(NodeId),
    Synced(WriteNumber),
    Batch(ReplicaBatch),
    Job(Job),
    Flushed(FlushDone),
    SetAside(PlaceId),
    Request(RequestId, Request),
    Cancel(RequestId),
    CheckpointsWanted,
    StopWanted,
    Room(Room),
    #[cfg(test)]
    DiskSpace(waypoint_node::DiskSpace),
}

impl waypoint_node::HostInput for Input {
    fn is_work(&self) -> bool {
        matches!(
            self,
            Input::Packet(..)
                | Input::Arriving(..)
                | Input::Unreachable(_)
                | Input::Refused(_)
                | Input::Request(_, Request::Command { .. })
                | Input::Cancel(_)
        )
    }
}

impl EventQueue {
    fn schedule(&mut self, after: Duration, event: Event) {
        self.scheduled += 1;
        self.events.insert((self.now + after, self.scheduled), event);
    }
}

impl World {
    pub fn new(scenario: &Scenario, mut random: Random, detail: Detail) -> World {
        World {
            hosts: scenario
                .map
                .node_ids()
                .map(|_| {
                    let mut host = Host::new(&mut random, Some(scenario.map.clone()));
                    if scenario.has_close_clocks {
                        host.clock.rate_percent = 100;
                    }
                    host
                })
                .collect(),
            network: Network::new(scenario.pace.packet_us, random.fork()),
            log: Log::new(detail),
            forger: None,
            exchanges: None,
            is_observed: true,
            elision: Elision::default(),
            time_order: TimeOrder::default(),
            newest_map: scenario.map.clone(),
            maps: BTreeMap::new(),
            abandoned_maps: Vec::new(),
            agreed_losses: Vec::new(),
            known_issues: BTreeSet::new(),
            swamped_for: Duration::ZERO,
            swamped: BTreeSet::new(),
            settings: scenario.settings.clone(),
            holds_work: scenario.holds_work,
            pace: scenario.pace,
            random,
            event_queue: EventQueue::default(),
            requests: BTreeMap::new(),
            requests_sent: 0,
            replicas: Replicas::default(),
        }
    }

    pub fn now(&self) -> Duration {
        self.event_queue.now
    }

    /// The time on a correct wall clock.
    pub fn wall_clock(&self) -> Duration {
        Duration::from_micros(clock::WALL_CLOCK_AT_START_US) + self.now()
    }

    pub fn host(&mut self, node: NodeId) -> &mut Host {
        &mut self.hosts[node.0 as usize]
    }

    pub fn take_next_event(&mut self) -> Checked {
        let ((now, _), event) =
            self.event_queue.events.pop_first().ok_or("nothing is left to happen")?;
        self.swamped.retain(|node| self.hosts[node.0 as usize].life().is_some());
        if self.swamped.len() >= 2 {
            self.swamped_for += now - self.now();
        }
        (self.event_queue.now, self.log.now) = (now, now);
        match event {
            Event::Alarm(alarm) => drop(alarm.send(())),
            Event::GiveUp(id) => self.give_up(id),
            Event::Packet { from, to, bytes } => self.deliver(from, to, bytes),
            Event::Local { node, life, .. } if self.host(node).life() != Some(life) => {}
            Event::Local { node, event: Local::Turn, .. } => return self.take_turn(node),
            Event::Local { node, event: Local::Sync(number), .. } => {
                return self.sync(node, number);
            }
            Event::Local { node, event: Local::Flush(flush), .. } => {
                return self.flush(node, flush);
            }
            Event::Local { node, event: Local::Input(input), .. } => self.give(node, input),
        }
        Ok(())
    }

    fn schedule_at(&mut self, node: NodeId, after: Duration, event: Local) {
        if let Some(life) = self.host(node).life() {
            self.event_queue.schedule(after, Event::Local { node, life, event });
        }
    }

    pub fn set_alarm(&mut self, after: Duration) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        self.event_queue.schedule(after, Event::Alarm(sender));
        receiver
    }

    pub fn send_request(
        &mut self,
        node: NodeId,
        request: Request,
        timeout: Duration,
    ) -> oneshot::Receiver<Response> {
        if let Request::AcceptLoss { place, .. } = request {
            self.replicas.accepted_losses.insert(place);
        }
        let (sender, receiver) = oneshot::channel();
        self.requests_sent += 1;
        let id = RequestId(self.requests_sent);
        self.requests.insert(id, (node, sender));
        let latency = self.random.micros(1..=self.pace.packet_us);
        let is_up = self.host(node).life().is_some();
        self.schedule_at(node, latency, Local::Input(Input::Request(id, request)));
        self.event_queue
            .schedule(if is_up { latency + timeout } else { latency }, Event::GiveUp(id));
        receiver
    }

    /// The node may learn much later that its client has gone, and go on trying meanwhile.
    fn give_up(&mut self, id: RequestId) {
        if let Some((node, _)) = self.requests.remove(&id) {
            let unnoticed = self.random.millis(1..=4000);
            self.schedule_at(node, unnoticed, Local::Input(Input::Cancel(id)));
        }
    }

    fn deliver(&mut self, from: NodeId, to: NodeId, bytes: Bytes) {
        if self.host(to).life().is_some() {
            self.deliver_forgery(from, to, &bytes);
            self.give(to, Input::Packet(from, bytes));
        } else if self.host(to).refuses_connections {
            self.break_connection(from, to);
            let latency = Duration::from_micros(self.pace.packet_us);
            self.schedule_at(from, latency, Local::Input(Input::Refused(to)));
        }
    }

    fn deliver_forgery(&mut self, from: NodeId, to: NodeId, real: &[u8]) {
        let Some(forgery) = self.forger.as_mut().and_then(|it| it.forge(real)) else { return };
        if waypoint_node::Packet::decode(&forgery).is_err() {
            return self.log.count("forgery: unreadable", 1);
        }
        self.log.count("forgery: given to a node", 1);
        self.give(to, Input::Packet(from, forgery));
    }

    /// Tells `node` that its connection to `peer` has broken.
    pub fn break_connection(&mut self, node: NodeId, peer: NodeId) {
        let latency = self.random.micros(1..=self.pace.packet_us);
        self.schedule_at(node, latency, Local::Input(Input::Unreachable(peer)));
    }

    pub fn set_room(&mut self, node: NodeId, room: Room) {
        self.host(node).disk.room = room;
        self.give(node, Input::Room(room));
    }

    /// Tells a running node that its disk of a gigabyte has this much free. Writes do not change that.
    #[cfg(test)]
    pub fn report_free_disk(&mut self, node: NodeId, free_bytes: u64) {
        let space = waypoint_node::DiskSpace { free_bytes, usable_bytes: 1 << 30 };
        self.give(node, Input::DiskSpace(space));
    }

    /// Tells every running node that its disk has this size.
    #[cfg(test)]
    pub fn report_disk_sizes(&mut self, bytes: u64) {
        let space = waypoint_node::DiskSpace { free_bytes: bytes, usable_bytes: bytes };
        self.newest_map.node_ids().for_each(|node| self.give(node, Input::DiskSpace(space)));
    }

    pub fn hang_disk(&mut self, node: NodeId) {
        self.host(node).disk.hangs += 1;
    }

    pub fn release_disk(&mut self, node: NodeId) {
        self.host(node).disk.hangs -= 1;
        if let Some(number) = self.host(node).disk.hung_sync.take() {
            self.schedule_at(node, Duration::ZERO, Local::Sync(number));
        }
    }

    pub fn want_checkpoints(&mut self, node: NodeId) {
        self.give(node, Input::CheckpointsWanted);
    }

    pub fn want_stop(&mut self, node: NodeId) {
        self.give(node, Input::StopWanted);
    }

    /// Each node's own view, for the report of a run that is stuck.
    pub fn describe_what_is_left(&self) -> String {
        self.newest_map
            .node_ids()
            .zip(&self.hosts)
            .map(|(node, host)| host.describe(node))
            .collect()
    }

    pub fn conclude(mut self, checked: Checked) -> Run {
        for status in self.hosts.iter().filter_map(Host::status) {
            self.log.count_work(status.counters);
        }
        self.log.into_run(checked)
    }
}
