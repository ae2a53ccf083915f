//! What a replica may know of its node.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use waypoint_machine::{Program, ProgramHash};
use waypoint_map::{Incarnation, METADATA_GROUP, NodeId};
use waypoint_place::{
    Backstop, Context, FreeDisk, Headroom, Hints, MapFreshness, Moment, PlaceId, Timestamp, Uptimes,
};

use super::interface::OutputQueue;
use crate::account::Account;
use crate::disk::{Room, WriteNumber};
use crate::health::FollowerLatencies;
use crate::packet::Lineage;
use crate::settings::Settings;
use crate::topology::{NodeState, Topology};

/// A copy of the node's state as it was in one round. Replicas on many threads share it, and none
/// changes it.
#[derive(Clone)]
pub struct View {
    pub me: NodeId,
    pub incarnation: Incarnation,
    /// What recovery's questions carry, and their answers must repeat.
    pub nonce: Incarnation,
    /// See `node/lineage.rs`.
    pub lineage: Lineage,
    pub now: Moment,
    /// The last batch of writes that is durable.
    pub synced: WriteNumber,
    pub wall_clock: Timestamp,
    pub wall_clocks_heard: Option<[Timestamp; 2]>,
    pub uptimes: Option<Arc<Uptimes>>,
    pub settings: Arc<Settings>,
    /// The factor by which the timeouts in `settings` have been stretched. See `health/cpu.rs`.
    pub slowdown: u8,
    pub topology: Arc<Topology>,
    pub map_freshness: MapFreshness,
    pub backstop: &'static dyn Backstop,
    pub programs: Arc<HashMap<ProgramHash, Arc<Program>>>,
    /// The programs that are being fetched, and have needed no retry so far.
    pub programs_coming: Vec<ProgramHash>,
    pub hints: Hints,
    /// This node and its neighbours, in order of id.
    pub nodes: Vec<(NodeId, NodeState)>,
    pub followers: Arc<FollowerLatencies>,
    pub pressure: Pressure,
    /// Whether clients have lately read tables at this node.
    pub has_readers: bool,
    pub owners_load_percent: waypoint_place::OwnerCounts,
    /// How many turns a place may take in one run. With none, the replica runs no agent.
    pub turns_max: usize,
}

/// What the node is short of. [`Context`] explains the fields.
#[derive(Clone, Copy, Default)]
pub struct Pressure {
    pub disk: Room,
    pub load_percent: usize,
    pub is_short_of_room: bool,
    pub holds_starts: bool,
    pub is_thread_busy: bool,
    pub is_full_of_paused_steps: bool,
    pub share_bytes: u64,
    pub replicas: usize,
    pub is_impaired: bool,
    /// Whether log entries take much of the memory that is allowed for them.
    pub retains_much: bool,
    /// See `account.rs`.
    pub is_swamped: bool,
}

impl View {
    pub fn node(&self, node: NodeId) -> NodeState {
        let position = self.nodes.binary_search_by_key(&node, |(id, _)| *id);
        position.map_or_else(|_| NodeState::default(), |position| self.nodes[position].1)
    }

    pub fn is_alive(&self, node: NodeId) -> bool {
        self.node(node).alive_since.is_some()
    }

    pub fn has_program(&self, hash: ProgramHash) -> bool {
        self.programs.contains_key(&hash)
    }

    fn living_members(&self, place: PlaceId) -> impl Iterator<Item = (NodeId, NodeState)> {
        let members = self.topology.map.members(place).map(|node| (node, self.node(node)));
        members.filter(|(_, state)| state.alive_since.is_some())
    }

    /// The one node of a place whose disk is tight, if two others are alive and theirs are not. The place then carries
    /// on as it would if that node were dead.
    pub fn outgrown_node(&self, place: PlaceId) -> Option<NodeId> {
        let is_tight = |it: &NodeState| it.account.is_disk_tight() || it.is_short_of_disk;
        let (node, _) = self.living_members(place).find(|(_, it)| is_tight(it))?;
        (self.living_members(place).filter(|(_, it)| !is_tight(it)).count() >= 2).then_some(node)
    }

    /// The accounts of the disks that limit the place. It carries on without a follower whose disk is full or outgrown.
    fn disk_accounts(&self, place: PlaceId) -> impl Iterator<Item = Account> {
        let outgrown = self.outgrown_node(place);
        let members = self.living_members(place).filter(move |(node, it)| {
            *node == self.me || (!it.is_short_of_disk && Some(*node) != outgrown)
        });
        members.map(|(_, it)| it.account)
    }

    /// Whether every majority of the replicas has one that is known to be short of disk.
    fn needs_short_disk(&self, place: PlaceId) -> bool {
        let short = self.living_members(place).filter(|(_, it)| it.is_short_of_disk).count();
        2 * short >= self.topology.map.members(place).count().max(1)
    }

    /// The free space that a majority of the replicas have, and the same if every disk that limits the place counts.
    fn free_disk(&self, place: PlaceId) -> Option<FreeDisk> {
        let bytes = |it: Account| it.free_disk_mib.map_or(u64::MAX, |mib| u64::from(mib) << 20);
        let all = || self.living_members(place).map(|(_, it)| bytes(it.account));
        let majority = self.topology.map.members(place).count() / 2 + 1;
        let is_common = |bytes: &u64| all().filter(|it| it >= bytes).count() >= majority;
        let majority_bytes = all().filter(is_common).max().or_else(|| all().min())?;
        let least_bytes = self.disk_accounts(place).map(bytes).fold(majority_bytes, u64::min);
        (least_bytes < u64::MAX).then_some(FreeDisk { majority_bytes, least_bytes })
    }

    /// The place's node that has least of some room. It is this one if this one `is_short` by a measure of its own.
    fn node_with_least(
        &self,
        place: PlaceId,
        is_short: bool,
        room: fn(Account) -> Option<Headroom>,
    ) -> NodeId {
        let all = self.living_members(place).filter(|_| !is_short);
        let least = all.filter_map(|(node, it)| Some((room(it.account)?.free_mib, node))).min();
        least.map_or(self.me, |(_, node)| node)
    }

    /// Whether the place must give the flushes of one of its nodes time to catch up.
    pub fn outruns_flushes(&self, place: PlaceId) -> bool {
        self.disk_accounts(place).any(|account| account.is_disk_cramped || account.is_behind)
    }

    /// Whether the place may add nothing to what this node must flush. The map must be free to change.
    pub fn is_swamped(&self, place: PlaceId) -> bool {
        self.pressure.is_swamped && place != METADATA_GROUP
    }

    /// What a record adds to that which the flushes must free.
    pub fn burden_bytes(&self, place: PlaceId, proposal: &waypoint_place::Proposal) -> usize {
        let is_cramped = self.disk_accounts(place).any(|account| account.is_disk_cramped);
        proposal.record.len() - if is_cramped { 0 } else { proposal.passing_bytes }
    }

    /// The context for a call in which the place decides what may grow.
    pub fn context_at(&self, outputs: &OutputQueue) -> Context<'_> {
        let place = outputs.group.place();
        let accounts = || self.living_members(place).map(|(_, it)| it.account);
        let memory = Headroom::least(accounts().filter_map(|it| it.memory));
        let room = waypoint_place::Room {
            memory,
            memory_beside_mail: Headroom::least(accounts().filter_map(|it| it.memory_beside_mail)),
            disk: Headroom::least(self.disk_accounts(place).filter_map(|it| it.disk)),
            free_disk: self.free_disk(place),
            share_bytes: self.pressure.share_bytes,
            counted_bytes: outputs.counted_bytes,
            stored_bytes: outputs.stored_bytes,
            is_busy: accounts().any(|it| it.is_busy),
            holds_backlog: true,
            has_short_disk: self.needs_short_disk(place),
            node_with_least_memory: self
                .node_with_least(place, self.pressure.is_short_of_room, |it| it.memory)
                .0,
            node_with_least_disk: self
                .node_with_least(place, self.pressure.disk != Room::Plenty, |it| it.disk)
                .0,
        };
        Context { room, ..self.context() }
    }

    pub fn context(&self) -> Context<'_> {
        Context {
            now: self.now,
            wall_clock: self.wall_clock,
            wall_clocks_heard: self.wall_clocks_heard,
            uptimes: self.uptimes.as_deref(),
            directory: &self.topology.directory,
            map_freshness: self.map_freshness,
            needs_witnesses: self.topology.map.needs_witnesses(),
            has_other_nodes: self.topology.map.nodes.len() > 1,
            programs: &self.programs,
            backstop: self.backstop,
            hints: &self.hints,
            load_percent: self.pressure.load_percent,
            owners_load_percent: self.owners_load_percent.as_slice(),
            is_thread_busy: self.pressure.is_thread_busy,
            convoy_backlog_min: self.settings.convoy_backlog_min,
            has_room_for_paused_steps: !self.pressure.is_full_of_paused_steps,
            is_short_of_room: self.pressure.is_short_of_room,
            holds_starts: self.pressure.holds_starts,
            is_short_of_disk: self.pressure.disk != Room::Plenty,
            room: Default::default(),
            is_impaired: self.pressure.is_impaired,
            slowdown: self.slowdown.into(),
            transit: match self.topology.map.region_of_node(self.me) {
                Some(_) => self.settings.wide_area_transit,
                None => Duration::ZERO,
            },
        }
    }
}
