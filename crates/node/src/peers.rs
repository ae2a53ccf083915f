//! Failure detection, and the grouping of outgoing items into packets.
//!
//! A *neighbour* is a node that shares a group with this one. Only neighbours are monitored, and one
//! series of pings serves all the groups that two nodes share. A neighbour counts as alive if it has
//! recently said that it hears us, so when a link works in one direction only, each end considers the
//! other dead. A neighbour that reports a hung disk also counts as dead, unless our own disk has hung
//! too.
//!
//! Silence is counted in *ticks*, one for each ping interval, and not by the clock. If this node is
//! itself paused, the whole pause counts as one tick, so the node does not blame its neighbours for the
//! silence.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::take;
use std::time::Duration;

use waypoint_place::{Moment, Timestamp};

use crate::balance::LoadReport;
use crate::detour::Detours;
use crate::disk::Room;
use crate::interface::{Now, Output};
use crate::map::{ClusterMap, NodeId};
use crate::mesh::{Mesh, role};
use crate::packer::Packer;
use crate::packet::{Envelope, Incarnation, Item, Lane, Packet};
use crate::settings::Settings;

/// Answers move from the control lane to the normal lane only if at most this many bytes are in flight
/// there.
const RIDE_FLIGHT_BYTES_MAX: u64 = 512 << 10;
/// The most appends that may wait for room in a neighbour's window. Further ones are dropped, and Raft
/// sends them again.
const WAITING_APPENDS_MAX: usize = 16_384;

pub struct Peers {
    me: NodeId,
    incarnation: Incarnation,
    settings: Settings,
    map_version: u64,
    directory_version: u64,
    /// Removals that the map does not show yet.
    removed: Vec<NodeId>,
    room: Room,
    is_disk_hung: bool,
    is_stopping: bool,
    load_report: LoadReport,
    neighbours: BTreeMap<NodeId, Neighbour>,
    next_tick: Moment,
    outgoing: BTreeMap<(NodeId, Lane), Vec<(Item, usize)>>,
    /// Items that the node has sent to itself.
    local: VecDeque<Item>,
    pub mesh: Mesh,
    pub detours: Detours,
}

#[derive(Default)]
struct Neighbour {
    incarnation: Option<Incarnation>,
    /// For how many more ticks we tell this neighbour that we hear it.
    hearing_ticks: u32,
    /// For how many more ticks this neighbour counts as alive.
    alive_ticks: u32,
    alive_since: Moment,
    control_sent_at: Moment,
    is_short_of_disk: bool,
    is_disk_hung: bool,
    is_stopping: bool,
    load_report: LoadReport,
    window: Window,
}

/// Bounds the bytes of appends on their way to one neighbour. The counts are cumulative, so any later
/// packet makes up for one that is lost.
#[derive(Default)]
struct Window {
    sent: u64,
    /// How many of the bytes in `sent` the neighbour has received, or knows to be lost.
    passed: u64,
    /// The same count for the bytes that the neighbour sends to us.
    seen: u64,
    waiting: VecDeque<(Item, usize)>,
}

/// What the failure detector says of one node.
#[derive(Clone, Copy, Default)]
pub struct NodeState {
    pub incarnation: Option<Incarnation>,
    /// `None` while the node counts as dead. A node always counts itself as alive.
    pub alive_since: Option<Moment>,
    pub is_stopping: bool,
    pub is_short_of_disk: bool,
    pub is_disk_hung: bool,
}

/// What an envelope revealed about its sender.
#[derive(Clone, Copy, Default)]
pub struct News {
    /// The sender's incarnation differs from the one that we knew, or we knew none.
    pub has_restarted: bool,
    pub has_revived: bool,
    /// The packet was addressed to this node's current incarnation.
    pub is_for_me: bool,
}

/// Shifts ticks gradually towards multiples of the interval on the wall clock. Neighbours' pings then
/// arrive together, and one wake-up handles them all. Each shift is small, so a jump of the clock does
/// no harm.
fn time_to_next_tick(wall_clock: Timestamp, interval: Duration) -> Duration {
    let late = Duration::from_micros(wall_clock.0 % (interval.as_micros() as u64).max(1));
    interval - late.min(interval / 16)
}

impl Peers {
    pub fn new(me: NodeId, incarnation: Incarnation, settings: Settings, now: Moment) -> Peers {
        let (neighbours, outgoing) = Default::default();
        let (next_tick, local) = (now + settings.ping_interval, VecDeque::new());
        Peers {
            me,
            incarnation,
            mesh: Mesh::new(me, settings.clone()),
            detours: Detours::default(),
            settings,
            map_version: 0,
            directory_version: 0,
            removed: Vec::new(),
            room: Room::Plenty,
            is_disk_hung: false,
            is_stopping: false,
            load_report: LoadReport::default(),
            neighbours,
            next_tick,
            outgoing,
            local,
        }
    }

    pub fn adopt(&mut self, map: &ClusterMap, removed: Vec<NodeId>, neighbours: &BTreeSet<NodeId>) {
        (self.map_version, self.directory_version) = (map.version, map.directory_version);
        self.removed = removed;
        self.neighbours.retain(|id, _| neighbours.contains(id));
        for id in neighbours {
            self.neighbours.entry(*id).or_default();
            self.greet(*id);
        }
    }

    /// Sends a packet even if there is nothing to put in it.
    pub fn greet(&mut self, node: NodeId) {
        if node != self.me {
            self.outgoing.entry((node, Lane::Control)).or_default();
        }
    }

    pub fn incarnation(&self) -> Incarnation {
        self.incarnation
    }

    /// The states of this node and its neighbours, in order of id.
    pub fn states(&self) -> Vec<(NodeId, NodeState)> {
        let own = NodeState {
            incarnation: Some(self.incarnation),
            alive_since: Some(Moment::default()),
            is_stopping: self.is_stopping,
            is_short_of_disk: self.room != Room::Plenty,
            is_disk_hung: self.is_disk_hung,
        };
        let state_of = |neighbour: &Neighbour| NodeState {
            incarnation: neighbour.incarnation,
            alive_since: (neighbour.alive_ticks > 0).then_some(neighbour.alive_since),
            is_stopping: neighbour.is_stopping,
            is_short_of_disk: neighbour.is_short_of_disk,
            is_disk_hung: neighbour.is_disk_hung,
        };
        let neighbours = self.neighbours.iter().map(|(id, it)| (*id, state_of(it)));
        let mut states: Vec<_> = neighbours.chain([(self.me, own)]).collect();
        states.sort_by_key(|(id, _)| *id);
        states
    }

    pub fn neighbours(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.neighbours.keys().copied()
    }

    pub fn is_alive(&self, node: NodeId) -> bool {
        node == self.me || self.alive_since(node).is_some()
    }

    pub fn hears(&self, peer: NodeId) -> bool {
        self.neighbours.get(&peer).is_some_and(|neighbour| neighbour.hearing_ticks > 0)
    }

    pub fn alive_since(&self, peer: NodeId) -> Option<Moment> {
        let neighbour = self.neighbours.get(&peer)?;
        (neighbour.alive_ticks > 0).then_some(neighbour.alive_since)
    }

    pub fn set_room(&mut self, room: Room) {
        self.room = room;
    }

    pub fn set_load_report(&mut self, load_report: LoadReport) {
        self.load_report = load_report;
    }

    /// The load reports of the living neighbours.
    pub fn load_reports(&self) -> BTreeMap<NodeId, LoadReport> {
        let living = self.neighbours.iter().filter(|(_, neighbour)| neighbour.alive_ticks > 0);
        living.map(|(id, neighbour)| (*id, neighbour.load_report)).collect()
    }

    pub fn announce_disk_hung(&mut self, is_hung: bool) {
        self.is_disk_hung = is_hung;
        self.greet_neighbours();
    }

    pub fn is_disk_hung(&self, node: NodeId) -> bool {
        match self.neighbours.get(&node) {
            Some(neighbour) => neighbour.is_disk_hung,
            None => node == self.me && self.is_disk_hung,
        }
    }

    pub fn announce_stop(&mut self) {
        self.is_stopping = true;
        self.greet_neighbours();
    }

    fn greet_neighbours(&mut self) {
        self.neighbours().collect::<Vec<_>>().into_iter().for_each(|node| self.greet(node));
    }

    fn ticks_of_grace(&self) -> u32 {
        let interval_us = self.settings.ping_interval.as_micros().max(1);
        // The first tick may come at once.
        self.settings.dead_after.as_micros().div_ceil(interval_us) as u32 + 1
    }

    pub fn handle_envelope(&mut self, now: Moment, from: NodeId, envelope: Envelope) -> News {
        let grace = self.ticks_of_grace();
        let Some(neighbour) = self.neighbours.get_mut(&from) else { return News::default() };
        let has_restarted = neighbour.incarnation != Some(envelope.sender);
        let is_new_to_us = has_restarted || neighbour.hearing_ticks == 0;
        if has_restarted {
            // The count is not reset, because a late packet from an old incarnation also looks like a
            // restart.
            let sent = neighbour.window.sent;
            let window = Window { sent, passed: sent, ..Window::default() };
            let incarnation = Some(envelope.sender);
            *neighbour = Neighbour { incarnation, window, ..Neighbour::default() };
        }
        neighbour.hearing_ticks = grace;
        neighbour.load_report = envelope.load_report;
        neighbour.is_short_of_disk = envelope.is_short_of_disk;
        neighbour.is_disk_hung = envelope.is_disk_hung;
        // The flag is never cleared: an older packet may arrive late in another lane, and a stop is
        // final.
        neighbour.is_stopping |= envelope.is_stopping;
        let is_for_me = envelope.receiver == Some(self.incarnation);
        // Disks that hang together usually respond again together, and that should cost no election.
        let is_worse_off = envelope.is_disk_hung && !self.is_disk_hung;
        let is_well = is_for_me && envelope.is_hearing && !is_worse_off;
        let has_revived = is_well && neighbour.alive_ticks == 0;
        if has_revived {
            neighbour.alive_since = now;
        }
        if is_well {
            neighbour.alive_ticks = grace;
        }
        if is_for_me {
            let window = &mut neighbour.window;
            window.seen = window.seen.max(envelope.appends_sent);
            window.passed = window.passed.max(envelope.appends_seen.min(window.sent));
        }
        if has_restarted {
            for lane in Lane::ALL {
                let queue = self.outgoing.entry((from, lane));
                queue.and_modify(|items| items.retain(|(item, _)| !item.is_raft()));
            }
        }
        if is_new_to_us {
            self.outgoing.entry((from, Lane::Control)).or_default();
        }
        News { has_restarted, has_revived, is_for_me }
    }

    /// Marks the peer as dead, and returns whether it counted as alive until now.
    pub fn handle_unreachable(&mut self, peer: NodeId) -> bool {
        let Some(neighbour) = self.neighbours.get_mut(&peer) else { return false };
        neighbour.window.waiting.clear();
        take(&mut neighbour.alive_ticks) > 0
    }

    /// Whether this node has been paused for so long that its neighbours will have declared it dead.
    pub fn was_paused(&self, now: Moment) -> bool {
        now.since(self.next_tick) >= self.settings.dead_after
    }

    /// Sends the pings that are due, and returns the neighbours that have just been declared dead.
    pub fn tick(&mut self, Now { moment: now, wall_clock }: Now) -> Vec<NodeId> {
        let mut dead = Vec::new();
        if now < self.next_tick {
            return dead;
        }
        let was_paused = self.was_paused(now);
        let grace = self.ticks_of_grace();
        self.next_tick = now + time_to_next_tick(wall_clock, self.settings.ping_interval);
        for (&id, neighbour) in &mut self.neighbours {
            neighbour.hearing_ticks = neighbour.hearing_ticks.saturating_sub(1);
            match neighbour.alive_ticks {
                0 => {}
                _ if was_paused => neighbour.alive_ticks = grace,
                1 => {
                    neighbour.alive_ticks = 0;
                    neighbour.window.waiting.clear();
                    dead.push(id);
                }
                _ => neighbour.alive_ticks -= 1,
            }
            if now.since(neighbour.control_sent_at) >= self.settings.ping_interval / 2 {
                self.outgoing.entry((id, Lane::Control)).or_default();
            }
            // If the appends that fill the window were lost, only a later packet in their lane can show
            // that.
            if !neighbour.window.waiting.is_empty() {
                self.outgoing.entry((id, Lane::Normal)).or_default();
            }
        }
        dead
    }

    pub fn next_deadline(&self) -> Option<Moment> {
        let tick = (!self.neighbours.is_empty()).then_some(self.next_tick);
        [tick, self.mesh.next_deadline(), self.detours.next_deadline()].into_iter().flatten().min()
    }

    pub fn send(&mut self, to: NodeId, item: Item) {
        if to == self.me {
            return self.local.push_back(item);
        }
        let bytes = item.size_bytes();
        if !item.is_append() {
            let lane = item.lane(bytes, self.settings.bulk_bytes_min);
            if let Some(item) = self.detours.divert(to, lane, self.map_version, item) {
                self.queue(to, lane, item, bytes);
            }
        } else if let Some(neighbour) = self.neighbours.get_mut(&to)
            && neighbour.alive_ticks > 0
            && neighbour.window.waiting.len() < WAITING_APPENDS_MAX
        {
            neighbour.window.waiting.push_back((item, bytes));
        }
    }

    /// Sends the item directly or through a relay, even if a detour to the node is in use.
    pub fn send_the_usual_way(&mut self, to: NodeId, item: Item) {
        let bytes = item.size_bytes();
        self.queue(to, item.lane(bytes, self.settings.bulk_bytes_min), item, bytes);
    }

    fn queue(&mut self, to: NodeId, lane: Lane, item: Item, bytes: usize) {
        match lane != Lane::Bulk && self.relays_to(to) && role(&item).is_some() {
            true => self.mesh.send(to, item, bytes),
            false => self.outgoing.entry((to, lane)).or_default().push((item, bytes)),
        }
    }

    /// Whether small items for the node are routed by the mesh of relays.
    pub fn relays_to(&self, node: NodeId) -> bool {
        let is_far = self.settings.relays_to_neighbours || !self.neighbours.contains_key(&node);
        is_far && self.mesh.reaches(node)
    }

    pub fn pop_local(&mut self) -> Option<Item> {
        self.local.pop_front()
    }

    pub fn local_len(&self) -> usize {
        self.local.len()
    }

    /// Packs everything that may be sent now into packets, and returns how many packets there are.
    pub fn flush(&mut self, now: Moment, outputs: &mut VecDeque<Output>) -> u64 {
        self.open_windows();
        let has_packet = |node| self.outgoing.contains_key(&(node, Lane::Normal));
        let mut loads = self.mesh.take_loads(now, has_packet);
        for node in loads.keys() {
            self.outgoing.entry((*node, Lane::Normal)).or_default();
        }
        self.share_rides(now);
        let mut detoured = self.detours.take_loads();
        for node in detoured.keys() {
            self.outgoing.entry((*node, Lane::Normal)).or_default();
        }
        if self.room == Room::Full {
            self.outgoing.clear();
        }
        let before = outputs.len();
        for ((to, lane), items) in take(&mut self.outgoing) {
            let mut packer = Packer::new(self.blank_packet(now, to, lane), |packet| {
                outputs.push_back(Output::Send { to, lane, packet });
            });
            packer.add(items, |packet| &mut packet.items);
            if lane == Lane::Normal {
                packer.add(loads.remove(&to).unwrap_or_default(), |packet| &mut packet.relayed);
                packer.add(detoured.remove(&to).unwrap_or_default(), |packet| &mut packet.detoured);
            }
            packer.finish();
        }
        (outputs.len() - before) as u64
    }

    /// Moves acknowledgements and verdicts into the packet of appends for the same neighbour, because a
    /// packet costs far more than the items in it. They stay in the control lane if many appends are in
    /// flight.
    fn share_rides(&mut self, now: Moment) {
        for (&id, Neighbour { window, control_sent_at, .. }) in &self.neighbours {
            let may_ride = |items: &Vec<(Item, usize)>| {
                !items.is_empty() && items.iter().all(|(item, _)| item.is_routine_answer())
            };
            if window.sent - window.passed <= RIDE_FLIGHT_BYTES_MAX
                && self.outgoing.contains_key(&(id, Lane::Normal))
                && self.outgoing.get(&(id, Lane::Control)).is_some_and(may_ride)
                // When a ping is due, the control lane needs its own packet anyway.
                && now.since(*control_sent_at) < self.settings.ping_interval / 2
                && let Some(answers) = self.outgoing.remove(&(id, Lane::Control))
            {
                self.outgoing.entry((id, Lane::Normal)).or_default().extend(answers);
            }
        }
    }

    fn open_windows(&mut self) {
        let bytes_max = self.settings.peer_flight_bytes_max as u64;
        for (&id, Neighbour { window, .. }) in &mut self.neighbours {
            while window.sent - window.passed < bytes_max
                && let Some((item, bytes)) = window.waiting.pop_front()
            {
                window.sent += bytes as u64;
                self.outgoing.entry((id, Lane::Normal)).or_default().push((item, bytes));
            }
        }
    }

    fn blank_packet(&mut self, now: Moment, to: NodeId, lane: Lane) -> Packet {
        let envelope = self.neighbours.get_mut(&to).map(|neighbour| {
            if lane == Lane::Control {
                neighbour.control_sent_at = now;
            }
            Envelope {
                sender: self.incarnation,
                receiver: neighbour.incarnation,
                is_hearing: neighbour.hearing_ticks > 0,
                is_short_of_disk: self.room != Room::Plenty,
                is_disk_hung: self.is_disk_hung,
                is_stopping: self.is_stopping,
                load_report: self.load_report,
                appends_sent: if lane == Lane::Normal { neighbour.window.sent } else { 0 },
                appends_seen: neighbour.window.seen,
            }
        });
        let (map_version, removed) = (self.map_version, self.removed.clone());
        let (items, relayed, detoured) = Default::default();
        let directory_version = self.directory_version;
        Packet { envelope, map_version, directory_version, removed, items, relayed, detoured }
    }
}
