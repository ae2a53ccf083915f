//! [`Node`], the type that the host drives. It owns the node's parts, and passes each input and each
//! part's outputs to the part that needs them.
//!
//! This file starts a node and handles its inputs, except for packets (`receive.rs`). `advance.rs` does
//! one round of work, and `replicas.rs` carries out what the replicas ask for.

mod advance;
mod arbitration;
mod balancing;
mod early;
mod first_map;
mod flushes;
mod foreign_maps;
mod founding;
mod gossip;
mod lineage;
mod losses;
mod map_trust;
mod members;
mod metrics;
mod open_store;
mod outages;
mod reach;
mod reads;
mod receive;
mod regroup;
mod remap;
mod replicas;
mod salvage;
mod standby;
mod stop;
mod strain;
mod uptimes;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use waypoint_machine::ProgramHash;
use waypoint_map::{ClusterMap, Edit, NodeId};
use waypoint_place::{
    Backstop, BackupCommand, Command, Hints, Moment, PlaceId, Rejection, Reply, State,
};

use self::early::EarlyPackets;
use self::first_map::AwaitedMap;
use self::founding::OwnDisk;
use self::gossip::Gossip;
use self::members::Members;
use self::outages::Outages;
use self::reach::Reach;
use self::remap::Tasks;
use self::salvage::Salvage;
use self::stop::Stopping;
use crate::account::DiskSpace;
use crate::balance::Balancer;
use crate::beat::Beat;
use crate::bookmark::{Bookmarks, inheritance};
use crate::code::Code;
use crate::coordinator::Coordinator;
use crate::disk::{BlobKey, GroupId, Room, Stored, Watermark, WriteNumber};
use crate::flush::Flusher;
use crate::freshness::Freshness;
use crate::health::Health;
use crate::interface::{Output, Request, Response, StartError};
use crate::job::{Done, JobDone};
use crate::metrics::{Counters, History, Status};
use crate::net::{Peers, Router};
use crate::now::Now;
use crate::outputs::Outputs;
use crate::packet::{Call, Incarnation, Item};
use crate::random::Random;
use crate::replica::Input;
use crate::request_id::RequestId;
use crate::requests::{RequestBody, Requests, Target};
use crate::scheduler::Scheduler;
use crate::settings::Settings;
use crate::topology::Topology;
use crate::writer::{Held, Writer};

pub struct Node {
    me: NodeId,
    configured: Arc<Settings>,
    /// The configured settings, with longer timeouts while the node is short of CPU.
    settings: Arc<Settings>,
    backstop: &'static dyn Backstop,
    release: String,
    now: Now,
    random: Random,
    has_input: bool,
    outputs: Outputs,
    beat: Beat,
    stopping: Option<Stopping>,

    // The replicas, and what they need to run agents.
    scheduler: Scheduler,
    code: Code,
    hints: Hints,

    // The network.
    peers: Peers,
    uptimes: uptimes::UptimeExchange,
    router: Router,
    requests: Requests,
    reads: reads::Reads,
    early: EarlyPackets,

    // The disk.
    writer: Writer,
    flusher: Flusher,
    demand_flushes_at: Moment,
    room: Room,
    disk_space: Option<DiskSpace>,
    /// Present if the disk has lost data. See `losses.rs`.
    loss: Option<Watermark>,
    /// The write that dropped it from the disk.
    loss_forgotten: WriteNumber,
    disk: OwnDisk,
    /// It changes whenever the disk may have become old, so that recovery takes no earlier answer.
    nonce: Incarnation,
    bookmarks: Bookmarks,
    lineages: lineage::Lineages,
    revocations: arbitration::StoredRevocations,

    // The cluster.
    topology: Arc<Topology>,
    /// The version of the map that the node would have after a power cut.
    synced_map_version: u64,
    /// Set while the map is a placeholder.
    awaited_map: Option<AwaitedMap>,
    evidence: map_trust::Evidence,
    freshness: Freshness,
    gossip: Gossip,
    foreign_maps: foreign_maps::ForeignMaps,
    tasks: Tasks,
    members: Members,
    outages: Outages,
    reach: Reach,
    /// The groups whose appends were dropped for lack of room, and have not been asked for again.
    awaiting_room: BTreeSet<GroupId>,
    salvage: Salvage,
    /// When to next check for a newer map, while the node is recovering or has no
    /// replicas.
    ask_at: Moment,

    // Measurements.
    health: Health,
    /// When a leader here last stepped down because it could commit nothing.
    resigned_at: Option<Moment>,
    /// See [`NodeMetrics::is_rejoining`](crate::NodeMetrics::is_rejoining).
    has_rejoined: bool,
    balancer: Balancer,
    strain: strain::Strain,
    load: crate::load::LoadLimit,
    fairness: crate::fairness::Fairness,
    counters: Counters,
    history: History,
}

impl Node {
    /// Starts a node from what its disk holds. `map` is the one in `cluster.json` (see `first_map.rs`).
    /// The seed must be different at each start.
    pub fn new(
        settings: Settings,
        me: NodeId,
        map: impl Into<Arc<ClusterMap>>,
        mut stored: Stored,
        seed: [u8; 32],
        now: Now,
    ) -> Result<Node, StartError> {
        let given: Arc<ClusterMap> = map.into();
        let seen = stored.blobs.get(&BlobKey::Map).and_then(|bytes| ClusterMap::decode(bytes));
        let (seen, mut writer) = (seen.map(Arc::new), Writer::default());
        if seen.as_ref().is_some_and(|seen| seen.has_namesake_in(&given, me)) {
            return Err(StartError::Namesake(me));
        }
        let map = first_map::choose(seen.as_ref(), &given, me);
        map.node(me).ok_or(StartError::UnknownNode(me))?;
        let removed = stored.blobs.get(&BlobKey::Removed);
        let removed: BTreeSet<NodeId> =
            removed.and_then(|it| postcard::from_bytes(it).ok()).unwrap_or_default();
        let topology = Arc::new(Topology::new(map, removed.clone()));
        if topology.removed.contains(&me) || given.removed().contains(&me) {
            return Err(StartError::Removed(me));
        }
        let loss = losses::find(&stored, &mut writer);
        losses::mark_if_moved(&mut stored, &mut writer);
        let has_peers = topology.map.nodes.len() > 1 || Watermark::of(&stored).has_peers;
        // A restored node halts instead, because the cluster may have grown since, and then its peers call.
        if loss.as_ref().is_some_and(|it| !it.is_copy) && !has_peers {
            return Err(StartError::OnlyCopyLost);
        }
        let (settings, mut random) = (Arc::new(settings), Random::new(seed));
        let incarnation = Incarnation(random.bytes());
        let (inherited, intact) = inheritance(&stored).filter(|_| loss.is_none()).unzip();
        let disk = OwnDisk::recover(&stored, inherited.is_some(), &mut random, &mut writer);
        stored.finish_checkpoints().into_iter().for_each(|write| _ = writer.write(write));
        let intact = intact.unwrap_or_default();
        let evidence = map_trust::Evidence::new(&stored, &given, !intact.is_empty());
        let mut node = Node {
            me,
            backstop: &(),
            release: String::new(),
            now,
            random,
            has_input: true,
            outputs: Outputs::default(),
            beat: Beat::default(),
            stopping: None,
            scheduler: Scheduler::new(settings.clone()),
            disk,
            flusher: Flusher::recover(&stored, now.moment),
            demand_flushes_at: now.moment,
            lineages: lineage::Lineages::recover(&stored),
            revocations: arbitration::StoredRevocations::recover(&stored),
            salvage: Salvage::recover(&stored.blobs),
            code: Code::recover(settings.clone(), stored.blobs, now.moment, &mut writer),
            hints: Hints::default(),
            uptimes: uptimes::UptimeExchange::new(settings.uptimes.clone()),
            peers: Peers::new(
                me,
                incarnation,
                (*settings).clone(),
                topology.map.clone(),
                now.moment,
            ),
            router: Router::new(settings.search_interval),
            requests: Requests::default(),
            reads: Default::default(),
            early: EarlyPackets::default(),
            writer,
            room: Room::Plenty,
            disk_space: None,
            loss,
            loss_forgotten: WriteNumber::default(),
            nonce: incarnation,
            bookmarks: Bookmarks::new(incarnation, inherited),
            synced_map_version: topology.map.version,
            topology,
            awaited_map: None,
            evidence,
            freshness: Freshness::new(now.moment),
            gossip: Gossip::default(),
            foreign_maps: Default::default(),
            tasks: Tasks::default(),
            members: Members::default(),
            outages: Outages::default(),
            reach: Reach::default(),
            awaiting_room: BTreeSet::new(),
            ask_at: now.moment,
            health: Health::default(),
            resigned_at: None,
            has_rejoined: false,
            balancer: Balancer::new(settings.cores),
            strain: Default::default(),
            load: Default::default(),
            fairness: Default::default(),
            counters: Counters::default(),
            history: History::new(now),
            configured: settings.clone(),
            settings,
        };
        node.spread_topology();
        node.outputs.push(Output::Map(node.topology.map.clone()));
        node.open_replicas(given, seen, stored.groups, removed, &intact)?;
        for id in intact.into_iter().filter(|_| stored.is_moved_whole) {
            node.scheduler.update(id, |replica| replica.note_moved_whole());
        }
        Ok(node)
    }

    /// Adopts a new map or more removals. Call `drain_replicas` before this, so that no replica is
    /// still working with the old ones, and `regroup` afterwards.
    fn adopt(&mut self, map: Arc<ClusterMap>, removed: BTreeSet<NodeId>) {
        self.topology = Arc::new(Topology::new(map, removed));
        self.scheduler.end_standbys();
        self.spread_topology();
    }

    /// Updates the parts that keep their own copy of something in the topology.
    fn spread_topology(&mut self) {
        let map = &self.topology.map;
        self.tasks.has_coordinator_work = Coordinator::has_work(map);
        self.foreign_maps.owes_milestone = map.lacks_milestone_by(self.peers.incarnation());
        self.router.adopt(map);
        self.load.nodes = self.topology.members().count();
        self.peers.adopt(&self.topology);
    }

    /// Sets the name of the binary's release, which is used only in [`Status`].
    pub fn with_release(self, release: &str) -> Node {
        Node { release: release.to_owned(), ..self }
    }

    // The backstop fails an agent whose step hangs or crashes, in place of each leader in turn.
    // That gain has no figure, and it took about 0.07% of a night's profile
    // (journal/decisions/74-a-backstop-for-steps.md). It is off here because the host supplies it. `serve`
    // always turns it on, and so should any other real host.
    /// Sets the backstop, which a node lacks by default. Call this before the first input.
    pub fn with_backstop(mut self, backstop: &'static dyn Backstop) -> Node {
        self.backstop = backstop;
        self
    }

    pub fn map(&self) -> &Arc<ClusterMap> {
        &self.topology.map
    }

    /// A ping for each neighbour, which the host may send while the node is too busy to do so.
    pub fn pings(&self) -> Vec<(NodeId, crate::packet::Packet)> {
        self.peers.pings()
    }

    /// How long the records of the places that it leads have lately taken to commit.
    pub fn commit_time(&self) -> Duration {
        self.health.assessment().commit_time
    }

    fn note_input(&mut self, now: Now) {
        self.now = now;
        self.has_input = true;
    }

    fn is_disk_hung(&self) -> bool {
        self.health.disk.is_hung(&self.settings)
    }

    fn send_once_synced(&mut self, number: WriteNumber, to: NodeId, item: Item) {
        match self.writer.is_synced(number) {
            true => self.peers.send(to, item),
            false => self.writer.hold(number, Held::Send(to, Box::new(item))),
        }
    }

    /// Handles the item again once this node has the program, which the item's sender has.
    fn park(&mut self, hash: ProgramHash, from: NodeId, item: Item) {
        // The program may have arrived while the replica that parks the item was running.
        match self.code.has(hash) {
            true => self.handle_item(from, item),
            false => self.code.park(self.now.moment, &mut self.peers, hash, from, item),
        }
    }

    /// Reports that every batch up to and including this one is on disk.
    pub fn handle_synced(&mut self, now: Now, number: WriteNumber) {
        self.handle_disk_progress(now);
        self.load.note_synced(now.moment, number);
        self.bookmarks.handle_synced(number);
        self.outputs.push(Output::Bookmark(self.bookmarks.synced()));
        for held in self.writer.handle_synced(number) {
            match held {
                Held::Send(to, item) => self.peers.send(to, *item),
                Held::StartFrom(map) => self.outputs.push(Output::StartFrom(map)),
                Held::MapVersion(version) => self.synced_map_version = version,
                Held::Forget(space) => self.flusher.forget(now.moment, space),
                Held::Persisted { group, ready } => {
                    self.scheduler.post(group, Input::Synced(ready))
                }
            }
        }
        self.scheduler.handle_synced(&self.writer);
    }

    /// The disk has completed some work that finished no batch, such as a part of a very large one.
    pub fn handle_disk_progress(&mut self, now: Now) {
        self.note_input(now);
        self.health.disk.note_progress(now.moment);
    }

    /// Reports a change in free disk space. A node assumes [`Room::Plenty`] when it starts.
    pub fn handle_room(&mut self, now: Now, room: Room) {
        self.note_input(now);
        self.room = room;
        self.peers.set_room(room);
        self.scheduler.wake_all();
    }

    /// Reports how much space the disk has. Until then, the node sets its places no limit on that account.
    pub fn handle_disk_space(&mut self, now: Now, space: DiskSpace) {
        self.note_input(now);
        self.disk_space = Some(space);
    }

    pub fn handle_job_done(&mut self, now: Now, done: JobDone) {
        self.note_input(now);
        match done.0 {
            Done::Stepped(group, stepped) => self.scheduler.post(group, Input::Stepped(stepped)),
            Done::TableRead(read) => self.handle_table_read(*read),
            Done::PagesRead(read) => self.scheduler.post(read.group, Input::PagesRead(read)),
            Done::Linked(ref linked @ crate::job::Linked { request: Some(id), .. })
                if !self.has_room_for(linked) =>
            {
                self.outputs.respond(id, Response::NoRoomForProgram);
            }
            Done::Linked(linked) => {
                let (writer, outputs) = (&mut self.writer, &mut self.outputs);
                for parked in self.code.handle_linked(now.moment, writer, outputs, linked) {
                    self.handle_item(parked.from, parked.item);
                }
            }
        }
    }

    pub fn handle_request(&mut self, now: Now, id: RequestId, request: Request) {
        self.note_input(now);
        match request {
            Request::Command { .. } | Request::PutProgram { .. } | Request::EditMap(_)
                if self.room == Room::Full =>
            {
                self.outputs.respond(id, Response::DiskFull);
            }
            Request::Command { .. } | Request::PutProgram { .. } | Request::EditMap(_)
                if self.is_disk_hung() =>
            {
                self.outputs.respond(id, Response::DiskHung);
            }
            Request::Command { place, command } => self.send_command(id, place, command),
            Request::PutProgram { manifest, modules } => {
                self.code.handle_put_program(now.moment, &mut self.outputs, id, manifest, modules);
            }
            Request::FindProgram(program) => {
                let removed = self.topology.map.removed();
                let nodes = self.topology.map.node_ids();
                let others = nodes.filter(|node| *node != self.me && !removed.contains(node));
                let response =
                    self.code.handle_find_program(now.moment, &mut self.peers, program, others);
                self.outputs.respond(id, response);
            }
            Request::GetProgram { program, from } => {
                let replicas = self.topology.map.replicas(self.topology.directory.resolve(from));
                let sources = replicas.iter().copied().filter(|node| *node != self.me);
                let response =
                    self.code.handle_get_program(now.moment, &mut self.peers, program, sources);
                self.outputs.respond(id, response);
            }
            // The map may not show a forced removal yet, and would count too few nodes without it.
            Request::EditMap(Edit::DrainNode(node) | Edit::PresumeDead(node))
                if self.topology.removed.contains(&node) =>
            {
                self.outputs.respond(id, Response::Map(self.topology.map.clone()));
            }
            Request::EditMap(edit @ Edit::PresumeDead(node)) => {
                // The metadata group may be waiting for that node, and so be unable to refuse the edit.
                match self.topology.map.check_removal(node, &self.topology.removed, false) {
                    Ok(()) => self.begin_edit(edit, Some(id)),
                    Err(error) => self.outputs.respond(id, Response::EditRefused(error)),
                }
            }
            Request::EditMap(edit) => self.begin_edit(edit, Some(id)),
            Request::ForceRemoval { node, may_lose } => {
                let response = self.force_removal(node, &may_lose);
                self.outputs.respond(id, response);
            }
            Request::AcceptLoss { node, incarnation, place } => {
                self.peers.send(node, Item::AcceptLoss { group: place.into(), incarnation });
                self.outputs.respond(id, Response::Reply(Reply::Done));
            }
            Request::ReadBackup { node, place, number, offset } => {
                let read = Command::Backup(BackupCommand::Read { number, offset });
                self.ask_node(id, node, RequestBody::Command(place, read));
            }
            Request::Found(first_map) => {
                let response = self.found(first_map);
                self.outputs.respond(id, response);
            }
            Request::Status => self.outputs.respond(id, Response::Status(Box::new(self.status()))),
            Request::PeerStatus(node) => self.ask_node(id, node, RequestBody::Status),
            Request::NodeMetrics { node, since } => {
                self.ask_node(id, node, RequestBody::Metrics { since });
            }
        }
    }

    fn send_command(&mut self, id: RequestId, at: PlaceId, command: Command) {
        let (now, place) = (self.now.moment, self.topology.directory.resolve(at));
        if self.topology.map.replicas(place).is_empty() {
            self.outputs.respond(id, Response::UnknownPlace);
        } else if let Some(hash) = command.program().filter(|hash| !self.code.touch(now, *hash)) {
            self.outputs.respond(id, Response::UnknownProgram(hash));
        } else if self.requests.len() >= self.settings.requests_max {
            self.outputs.respond(id, Response::Reply(Reply::Rejected(Rejection::Busy)));
        } else {
            if command.reads_table() {
                let call = Call { incarnation: self.peers.incarnation(), id };
                self.reads.note_forwarded(place.into(), call);
            }
            self.requests.start(id, Target::Place(place), RequestBody::Command(at, command));
        }
    }

    fn ask_node(&mut self, id: RequestId, node: NodeId, body: RequestBody) {
        match self.topology.is_member(node) && self.requests.len() < self.settings.requests_max {
            true => self.requests.start(id, Target::Node(node), body),
            false => self.outputs.respond(id, Response::Unreachable),
        }
    }

    /// A reply to one of this node's own clients need not wait for the next round.
    fn send_reply(&mut self, to: NodeId, call: Call, reply: Reply) {
        match to == self.me && !call.id.is_own() {
            true => self.handle_response(call, Response::Reply(reply)),
            false => self.peers.send(to, Item::Reply { call, reply }),
        }
    }

    fn handle_response(&mut self, call: Call, response: Response) {
        if call.incarnation == self.peers.incarnation() && self.requests.cancel(call.id) {
            self.outputs.respond(call.id, response);
        }
    }

    fn fail_requests_to(&mut self, node: NodeId) {
        for id in self.requests.waiting_for(Target::Node(node)) {
            self.requests.cancel(id);
            self.outputs.respond(id, Response::Unreachable);
        }
    }

    /// Stops retrying a request. The request may still take effect, and a response may already be on
    /// its way.
    pub fn cancel_request(&mut self, id: RequestId) {
        self.requests.cancel(self.tasks.cancel(id).unwrap_or(id));
    }

    /// Asks these groups to take a checkpoint, because their old entries keep the log from freeing
    /// space.
    pub fn handle_checkpoints_wanted(&mut self, groups: impl IntoIterator<Item = GroupId>) {
        for group in groups {
            self.scheduler.post(group, Input::CheckpointWanted);
        }
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.for_host.pop_front()
    }

    pub fn status(&self) -> Status {
        let led = self.scheduler.led().iter();
        Status {
            node: self.me,
            incarnation: self.peers.incarnation(),
            map_version: self.synced_map_version,
            replicas: self.scheduler.ids().count() as u64,
            recovering: self.count_recovering(),
            unsettled: self.unsettled_groups(),
            halted: self.halted_replicas().collect(),
            readmitting: self.scheduler.readmitting() as u64,
            unreachable: self.peers.neighbours().filter(|it| !self.peers.is_alive(*it)).collect(),
            is_too_slow: self.health.assessment().is_too_slow,
            slow_followers: (self.peers.neighbours())
                .filter(|it| self.peers.flows.is_far(*it) && self.health.followers().is_slow(*it))
                .collect(),
            link_kib_per_second: self.health.link.kib_per_second(),
            led: led.filter_map(|id| self.scheduler.lock(*id)?.led_place()).collect(),
            counters: self.counters,
            programs: self.code.programs().len() as u64,
            retained_bytes: self.scheduler.load().retained_bytes as u64,
            is_congested: self.is_congested(),
            is_disk_full: self.room == Room::Full,
            is_disk_overdrawn: self.account().is_disk_overdrawn(),
            is_disk_hung: self.is_disk_hung(),
            is_stopping: self.stopping.is_some(),
            release: self.release.clone(),
            newest_version: waypoint_place::VERSION,
        }
    }

    /// The groups whose replicas here cannot go on without some peer, because they have yet to recover, or
    /// are bound by an exclusion to an ally that is down.
    fn unsettled_groups(&self) -> Vec<PlaceId> {
        let is_dead = |node| !self.peers.is_alive(node);
        let is_bound =
            |id: &GroupId| self.scheduler.lock(*id).is_some_and(|it| it.allies().any(is_dead));
        let mut groups: BTreeSet<GroupId> = self.scheduler.recovering().collect();
        if self.peers.neighbours().any(is_dead) {
            groups.extend(self.scheduler.ids().filter(is_bound));
        }
        groups.into_iter().map(GroupId::place).collect()
    }

    /// Reads the index of the last entry that this node's replica has applied, and the state after it.
    pub fn with_replica<T>(
        &self,
        place: PlaceId,
        read: impl FnOnce(u64, &State) -> T,
    ) -> Option<T> {
        let replica = self.scheduler.lock(place.into())?;
        let (index, state) = replica.applied();
        Some(read(index, &state.to_current()))
    }
}
