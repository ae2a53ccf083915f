//! [`Node`], the type that the host drives. This file starts a node and handles its inputs, except for
//! packets (`receive.rs`). `advance.rs` does the work that the inputs call for.

mod advance;
mod early;
mod gossip;
mod members;
mod metrics;
mod moves;
mod receive;
mod remap;
mod salvage;
mod stop;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use waypoint_place::{Backstop, Moment, PlaceId, State};

use self::early::EarlyPackets;
use self::gossip::Gossip;
use self::members::Members;
use self::moves::Moves;
use self::receive::Question;
use self::remap::Tasks;
use self::salvage::Salvage;
use self::stop::Stopping;
use crate::balance::Balancer;
use crate::code::Code;
use crate::disk::{BlobKey, GroupId, Room, Stored, Write, WriteNumber};
use crate::group::Group;
use crate::interface::{Now, Output, Request, RequestId, Response, StartError, Status};
use crate::job::{Done, JobDone, Purpose};
use crate::map::{ClusterMap, Edit, NodeId};
use crate::metrics::History;
use crate::packet::Incarnation;
use crate::peers::Peers;
use crate::requests::{RequestBody, Requests};
use crate::router::Router;
use crate::schedule::{Line, Permits, Timers};
use crate::settings::Settings;
use crate::shared::{Random, Shared};
use crate::writer::{Held, Writer};

pub struct Node {
    groups: BTreeMap<GroupId, Box<Group>>,
    shared: Shared,
    requests: Requests,
    tasks: Tasks,
    gossip: Gossip,
    early: EarlyPackets,
    members: Members,
    moves: Moves,
    salvage: Salvage,
    /// Groups that have had an input since they were last tended.
    dirty: Line,
    timers: Timers<GroupId>,
    /// The groups whose replicas have not finished recovery.
    recovering: BTreeSet<GroupId>,
    /// When to next ask the recovering replicas' peers for their answers.
    ask_at: Moment,
    /// The questions that other nodes' recovering replicas have asked since the last call of `advance`.
    questions: Vec<Question>,
    stopping: Option<Stopping>,
    release: String,
    has_input: bool,
}

impl Node {
    /// Starts a node from what its disk holds. The seed must be different at each start.
    pub fn new(
        settings: Settings,
        id: NodeId,
        map: impl Into<Arc<ClusterMap>>,
        stored: Stored,
        seed: [u8; 32],
        now: Now,
    ) -> Result<Node, StartError> {
        let given: Arc<ClusterMap> = map.into();
        let seen = stored.blobs.get(&BlobKey::Map).and_then(|bytes| ClusterMap::decode(bytes));
        let needs_storing = seen.is_none() && given.version > 1;
        // The stored replicas match the stored map, so start from that and adopt a newer map
        // afterwards.
        let map = seen.map_or(given.clone(), Arc::new);
        map.node(id).ok_or(StartError::UnknownNode(id))?;
        let mut shared = share(settings, id, map.clone(), seed, now);
        let removed = stored.blobs.get(&BlobKey::Removed);
        shared.removed = removed.and_then(|it| postcard::from_bytes(it).ok()).unwrap_or_default();
        shared.adopt(map.clone());
        shared.freshness.suspect(now.moment);
        if shared.removed.contains(&id) || given.removed().contains(&id) {
            return Err(StartError::Removed(id));
        }
        if needs_storing {
            shared.writer.write(Write::PutBlob { key: BlobKey::Map, data: map.encode() });
        }
        shared.outputs.push_back(Output::Map(map));
        let salvage = Salvage::recover(stored.blobs.get(&BlobKey::Salvage));
        shared.code = Code::recover(stored.blobs, now.moment, &mut shared.writer);
        let mut node = Node { salvage, ..Node::without_replicas(shared) };
        for (group, stored) in stored.groups {
            node.recover_group(group, stored)?;
        }
        node.regroup();
        if given.version > node.shared.map.version {
            node.handle_map(&given.encode());
        }
        Ok(node)
    }

    fn without_replicas(shared: Shared) -> Node {
        Node {
            groups: BTreeMap::new(),
            requests: Requests::default(),
            tasks: Tasks::default(),
            gossip: Gossip::default(),
            early: EarlyPackets::default(),
            members: Members::default(),
            moves: Moves::default(),
            salvage: Salvage::default(),
            dirty: Line::default(),
            timers: Timers::default(),
            recovering: BTreeSet::new(),
            ask_at: shared.now.moment,
            questions: Vec::new(),
            stopping: None,
            release: String::new(),
            has_input: true,
            shared,
        }
    }

    /// Sets the name of the binary's release, which is used only in [`Status`].
    pub fn with_release(self, release: &str) -> Node {
        Node { release: release.to_owned(), ..self }
    }

    /// Sets the backstop, which a node lacks by default. Call this before the first input.
    pub fn with_backstop(mut self, backstop: &'static dyn Backstop) -> Node {
        self.shared.backstop = backstop;
        self
    }

    pub fn map(&self) -> &Arc<ClusterMap> {
        &self.shared.map
    }

    /// How long the records of the places that it leads have lately taken to commit.
    pub fn commit_time(&self) -> Duration {
        self.shared.balancer.slow_score.commit_time()
    }

    fn note_input(&mut self, now: Now) {
        self.shared.now = now;
        self.has_input = true;
    }

    /// Gives a group an input, if this node has the group.
    fn with_group(&mut self, id: GroupId, input: impl FnOnce(&mut Group, &mut Shared)) {
        if let Some(group) = self.groups.get_mut(&id) {
            input(group, &mut self.shared);
            self.dirty.push(id);
        }
    }

    /// Reports that every batch up to and including this one is on disk.
    pub fn handle_synced(&mut self, now: Now, number: WriteNumber) {
        self.handle_disk_progress(now);
        for held in self.shared.writer.handle_synced(number) {
            match held {
                Held::Send(to, item) => self.shared.peers.send(to, *item),
                Held::Persisted { group, ready } => {
                    self.with_group(group, |group, _| group.handle_persisted(ready));
                }
            }
        }
    }

    /// The disk has completed some work that finished no batch, such as a part of a very large one.
    pub fn handle_disk_progress(&mut self, now: Now) {
        self.note_input(now);
        self.shared.disk_watch.note_progress(now.moment);
    }

    /// Reports a change in free disk space. A node assumes [`Room::Plenty`] when it starts.
    pub fn handle_room(&mut self, now: Now, room: Room) {
        self.note_input(now);
        self.shared.room = room;
        self.shared.peers.set_room(room);
        self.shared.led.iter().for_each(|group| self.dirty.push(*group));
    }

    pub fn handle_job_done(&mut self, now: Now, done: JobDone) {
        self.note_input(now);
        match done.0 {
            Done::Stepped(group, stepped) => {
                self.with_group(group, |group, shared| group.handle_stepped(shared, *stepped));
            }
            Done::Encoded { group, purpose, snapshot } => {
                // Return the permit even if the group is no longer on this node.
                if matches!(purpose, Purpose::Checkpoint) {
                    self.shared.checkpoint_slots.give_back();
                }
                self.with_group(group, |group, shared| match purpose {
                    Purpose::Checkpoint => group.handle_checkpoint_encoded(shared, snapshot),
                    Purpose::Snapshot { to } => group.handle_snapshot_encoded(shared, to, snapshot),
                });
            }
            Done::Decoded { group, origin, decoded } => self.with_group(group, |group, shared| {
                group.handle_snapshot_decoded(shared, origin, decoded);
            }),
            Done::Packed(moved) => self.handle_packed(moved),
            Done::Unpacked(moved, state) => self.handle_unpacked(*moved, state),
            Done::Linked(linked) => {
                for parked in self.shared.handle_linked(linked) {
                    self.handle_item(parked.from, parked.item);
                }
            }
        }
    }

    pub fn handle_request(&mut self, now: Now, id: RequestId, request: Request) {
        self.note_input(now);
        match request {
            Request::Command { .. } | Request::PutProgram { .. } | Request::EditMap(_)
                if self.shared.room == Room::Full =>
            {
                self.shared.respond(id, Response::DiskFull);
            }
            Request::Command { .. } | Request::PutProgram { .. } | Request::EditMap(_)
                if self.shared.is_disk_hung() =>
            {
                self.shared.respond(id, Response::DiskHung);
            }
            Request::Command { place, command } => {
                self.requests.handle_command(&mut self.shared, id, place, command);
            }
            Request::PutProgram { manifest, modules } => {
                self.shared.handle_put_program(id, manifest, modules);
            }
            Request::GetProgram { program, from } => {
                self.shared.handle_get_program(id, program, from)
            }
            Request::EditMap(Edit::PresumeDead(node)) => self.presume_dead(id, node),
            Request::EditMap(edit) => self.begin_edit(edit, Some(id)),
            Request::ForceRemoval { node, may_lose } => {
                let response = self.force_removal(node, &may_lose);
                self.shared.respond(id, response);
            }
            Request::Status => self.shared.respond(id, Response::Status(Box::new(self.status()))),
            Request::PeerStatus(node) => {
                self.requests.ask_node(&mut self.shared, id, node, RequestBody::Status)
            }
            Request::NodeMetrics { node, since } => {
                self.requests.ask_node(&mut self.shared, id, node, RequestBody::Metrics { since })
            }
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
            self.with_group(group, |group, _| group.handle_checkpoint_wanted());
        }
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.shared.outputs.pop_front()
    }

    pub fn status(&self) -> Status {
        let shared = &self.shared;
        Status {
            node: shared.me,
            incarnation: shared.peers.incarnation(),
            map_version: shared.map.version,
            replicas: self.groups.len() as u64,
            recovering: self.count_recovering(),
            emptied: self.emptied_replicas().collect(),
            led: shared.led.iter().filter_map(|id| self.groups[id].led_place()).collect(),
            counters: shared.counters,
            programs: shared.code.programs().len() as u64,
            retained_bytes: shared.totals.retained_bytes as u64,
            is_congested: shared.is_congested(),
            is_disk_full: shared.room == Room::Full,
            is_disk_hung: shared.is_disk_hung(),
            is_stopping: self.stopping.is_some(),
            release: self.release.clone(),
        }
    }

    /// The index of the last entry that this node's replica has applied, and the state after it.
    pub fn replica(&self, place: PlaceId) -> Option<(u64, &State)> {
        self.groups.get(&place.into()).map(|group| group.applied())
    }
}

fn share(settings: Settings, me: NodeId, map: Arc<ClusterMap>, seed: [u8; 32], now: Now) -> Shared {
    let mut random = Random::new(seed);
    let incarnation = Incarnation(random.bytes());

    Shared {
        me,
        backstop: &(),
        removed: BTreeSet::new(),
        is_metadata_group_lost: false,
        needs_arranging: false,
        directory: Arc::new(map.directory()),
        freshness: Default::default(),
        first_slots: BTreeMap::new(),
        now,
        random,
        peers: Peers::new(me, incarnation, settings.clone(), now.moment),
        replica_sender: Default::default(),
        writer: Writer::default(),
        disk_watch: Default::default(),
        room: Room::Plenty,
        code: Code::default(),
        hints: Default::default(),
        router: Router::new(settings.search_interval),
        balancer: Balancer::default(),
        outputs: VecDeque::new(),
        own_responses: VecDeque::new(),
        has_coordinator_work: false,
        counters: Default::default(),
        history: History::new(now),
        totals: Default::default(),
        promptness: Default::default(),
        lags: Default::default(),
        led: BTreeSet::new(),
        runnable: Line::default(),
        retained: VecDeque::new(),
        checkpoint_slots: Permits::new(settings.checkpoints_max),
        snapshot_slots: Permits::new(settings.snapshots_max),
        transfer_slots: Permits::new(settings.transfers_max),
        settings,
        map,
    }
}
