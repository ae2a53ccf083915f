//! What a replica may know of its node.

use std::sync::Arc;
use std::time::Duration;

use waypoint_machine::ProgramHash;
use waypoint_map::{Incarnation, METADATA_GROUP, NodeId};
use waypoint_place::{
    Backstop, Context, Headroom, Hints, Hosts, MapFreshness, Moment, PlaceId, Timestamp, Uptimes,
};

use super::interface::OutputQueue;
use super::members::Members;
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
    pub programs: Arc<waypoint_place::Programs>,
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
    pub heavy_owners: waypoint_place::OwnerCounts,
    pub batches_load_percent: Vec<(waypoint_place::BatchTag, usize)>,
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
    pub refuses_launches: bool,
}

impl Hosts for View {
    fn disk_apart_from(&self, at: PlaceId, other: PlaceId) -> Option<Headroom> {
        self.members(at).disk_without(|node| self.topology.map.members(other).any(|it| it == node))
    }

    fn heavy_owners(&self) -> waypoint_place::OwnerCounts {
        self.heavy_owners.clone()
    }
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

    pub fn members(&self, place: PlaceId) -> Members {
        Members::new(self.me, self.topology.map.members(place).map(|node| (node, self.node(node))))
    }

    /// If not, the node gives the place to any other that can take it.
    pub fn is_fit_to_lead(&self, place: PlaceId) -> bool {
        self.pressure.disk == Room::Plenty
            && !self.node(self.me).is_too_slow
            && !self.members(place).must_yield()
    }

    /// Whether the place must give the flushes of one of its nodes time to catch up.
    pub fn outruns_flushes(&self, place: PlaceId) -> bool {
        self.members(place)
            .disk_accounts()
            .any(|account| account.is_disk_cramped || account.is_behind)
    }

    /// Whether the place may add nothing to what this node must flush. The map must be free to change.
    pub fn is_swamped(&self, place: PlaceId) -> bool {
        self.pressure.is_swamped && place != METADATA_GROUP
    }

    /// What a record adds to that which the flushes must free.
    pub fn burden_bytes(&self, place: PlaceId, proposal: &waypoint_place::Proposal) -> usize {
        let is_cramped = self.members(place).disk_accounts().any(|account| account.is_disk_cramped);
        proposal.record.len() - if is_cramped { 0 } else { proposal.passing_bytes }
    }

    /// The context for a call in which the place decides what may grow.
    pub fn context_at(&self, outputs: &OutputQueue) -> Context<'_> {
        let members = self.members(outputs.group.place());
        let accounts = || members.accounts();
        let memory = Headroom::least(accounts().filter_map(|it| it.memory));
        let room = waypoint_place::Room {
            memory,
            has_absent_node: (self.topology.map.members(outputs.group.place()))
                .any(|node| node != self.me && !self.is_alive(node)),
            memory_beside_mail: Headroom::least(accounts().filter_map(|it| it.memory_beside_mail)),
            disk: members.disk_without(|_| false),
            free_disk: members.free_disk(),
            share_bytes: self.pressure.share_bytes,
            counted_bytes: outputs.counted_bytes,
            stored_bytes: outputs.stored_bytes,
            is_busy: accounts().any(|it| it.is_busy),
            refuses_launches: self.pressure.refuses_launches,
            holds_backlog: true,
            holds_growth: true,
            places: self.pressure.replicas as u32,
            has_short_disk: members.needs_short_disk(),
            node_with_least_memory: members
                .node_with_least(
                    self.pressure.is_short_of_room || self.pressure.refuses_launches,
                    |it| it.memory,
                )
                .0,
            node_with_least_disk: members
                .node_with_least(self.pressure.disk != Room::Plenty, |it| it.disk)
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
            batches_load_percent: &self.batches_load_percent,
            is_thread_busy: self.pressure.is_thread_busy,
            convoy_backlog_min: self.settings.convoy_backlog_min,
            has_room_for_paused_steps: !self.pressure.is_full_of_paused_steps,
            is_short_of_room: self.pressure.is_short_of_room,
            holds_starts: self.pressure.holds_starts,
            is_short_of_disk: self.pressure.disk != Room::Plenty,
            room: Default::default(),
            hosts: self,
            is_impaired: self.pressure.is_impaired,
            slowdown: self.slowdown.into(),
            transit: match self.topology.map.region_of_node(self.me) {
                Some(_) => self.settings.wide_area_transit,
                None => Duration::ZERO,
            },
        }
    }
}
