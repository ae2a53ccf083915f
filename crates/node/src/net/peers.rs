//! Failure detection, and the way in for every item that the node sends.
//!
//! A *neighbour* is a node that shares a group with this one. Only neighbours are monitored, and one
//! series of pings serves all the groups that two nodes share. A neighbour counts as alive if it has
//! recently said that it hears us, so when a link works in one direction only, each end considers the
//! other dead. A neighbour that reports a hung disk also counts as dead, unless our own disk has hung
//! too. So does one whose control lane has long been silent, because votes and acknowledgements need it.
//!
//! Pings leave at each *tick*. The time by which a tick is late does not count as silence, so a node
//! that is itself paused does not blame its neighbours. If either of two neighbours is short of CPU
//! (`health/cpu.rs`), each allows the other a longer silence. So do distant neighbours, and a part of a packet
//! counts as a sign of life.
//!
//! A machine that is restored from a snapshot of its memory has an old disk, but its node does not start
//! again. To notice that, each node tells its neighbours its *age*, and they repeat the highest that they
//! have seen. A node that hears of an age that it has not reached has been put back in time.

use std::collections::{BTreeMap, VecDeque};
use std::mem::{replace, take};
use std::sync::Arc;
use std::time::Duration;

use waypoint_map::{ClusterMap, NodeId};
use waypoint_place::{Moment, SteadyClock, Timestamp};

use super::flows::Flows;
use super::outbox::{Contents, Outbox};
use super::overlay::Overlay;
use super::table::NodeTable;
use super::window::Windows;
use crate::account::Account;
use crate::disk::Room;
use crate::interface::Output;
use crate::now::Now;
use crate::packet::{
    Envelope, Incarnation, Item, Lane, LoadReport, Packet, Path, Routed, SLOWDOWN_MAX, Timestamps,
};
use crate::settings::Settings;
use crate::topology::{NodeState, Topology};

/// Answers move from the control lane to the normal lane only if at most this many bytes are in flight
/// there.
const PIGGYBACK_FLIGHT_BYTES_MAX: u64 = 512 << 10;
/// A beat keeps more in flight. Most of that is images, of which a nearby node is sent only what has changed.
const PIGGYBACK_FLIGHT_BYTES_MAX_ON_BEAT: u64 = 2 << 20;
/// An append is large from this many times the size of a large offer. A smaller one is usually a batch of small agents.
const LARGE_APPEND_FACTOR: usize = 8;
/// The other lanes show that a neighbour is alive for this many failure timeouts after the control lane.
const CONTROL_SILENCE_MAX: u32 = 3;
/// TCP delivers a lost ping only with the third after it, and a long link may lose several. So a neighbour may be
/// silent for this many round trips beyond the failure timeout, which doubles the default at 20 ms.
const SILENT_ROUND_TRIPS: u32 = 36;
const DISTANCE_ALLOWANCE_MAX: Duration = Duration::from_secs(1);
/// A longer pause always counts as one, whatever the failure timeout is.
const PAUSE_UNNOTICED_MAX: Duration = Duration::from_secs(1);

/// A node that starts makes itself this much older than its neighbours remember it. That covers what an
/// earlier incarnation did after it was last heard.
const AGE_GAP: u64 = 1 << 20;

pub struct Peers {
    age: u64,
    me: NodeId,
    incarnation: Incarnation,
    settings: Settings,
    map_version: u64,
    directory_version: u64,
    /// Removals that the map does not show yet.
    removed: Vec<NodeId>,
    room: Room,
    account: Account,
    is_disk_hung: bool,
    is_stopping: bool,
    load_report: LoadReport,
    neighbours: NodeTable<Neighbour>,
    /// The keys of `neighbours`, in order.
    neighbour_ids: Vec<NodeId>,
    next_tick: Moment,
    /// No neighbour can be declared dead before this time.
    next_expiry: Moment,
    slowdown: u8,
    outbox: Outbox,
    /// Items that the node has sent to itself.
    local: VecDeque<Item>,
    overlay: Overlay,
    pub flows: Flows,
    /// When the last round ended.
    flushed_at: Moment,
}

#[derive(Default)]
struct Neighbour {
    age_seen: u64,
    /// Whether it has ever addressed this incarnation.
    has_met_us: bool,
    incarnation: Option<Incarnation>,
    /// When its last packet came, while we tell this neighbour that we hear it.
    heard_at: Option<Moment>,
    control_heard_at: Option<Moment>,
    /// When it last said that it hears us, while it counts as alive.
    confirmed_at: Option<Moment>,
    has_crashed: bool,
    slowdown: u8,
    alive_since: Moment,
    control_sent_at: Moment,
    is_short_of_disk: bool,
    account: Account,
    is_disk_hung: bool,
    is_stopping: bool,
    load_report: LoadReport,
    window: Windows,
    /// Its time of day in the last packet that had it, and when that packet came.
    wall_clock: Option<(Timestamp, Moment)>,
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

fn allowance_for_distance(flows: &Flows, peer: NodeId) -> Duration {
    (flows.round_trip(peer) * SILENT_ROUND_TRIPS).min(DISTANCE_ALLOWANCE_MAX)
}

impl Peers {
    /// Call [`Peers::adopt`] before anything else.
    pub fn new(
        me: NodeId,
        incarnation: Incarnation,
        settings: Settings,
        map: Arc<ClusterMap>,
        now: Moment,
    ) -> Peers {
        let (neighbours, neighbour_ids, outbox) = Default::default();
        let (next_tick, local) = (now + settings.ping_interval, VecDeque::new());
        Peers {
            age: 0,
            me,
            incarnation,
            overlay: Overlay::new(me, settings.clone(), map),
            settings,
            map_version: 0,
            directory_version: 0,
            removed: Vec::new(),
            room: Room::Plenty,
            account: Account::default(),
            is_disk_hung: false,
            is_stopping: false,
            load_report: LoadReport::default(),
            neighbours,
            neighbour_ids,
            next_tick,
            next_expiry: next_tick,
            slowdown: 1,
            outbox,
            flows: Flows::default(),
            flushed_at: now,
            local,
        }
    }

    pub fn adopt(&mut self, topology: &Topology) {
        let Topology { map, removed, .. } = topology;
        (self.map_version, self.directory_version) = (map.version, map.directory_version);
        self.removed = topology.unmapped_removals.clone();
        self.neighbours.grow_to(map.nodes.len());
        self.outbox.grow_to(map.nodes.len());
        self.flows.grow_to(map.nodes.len());
        self.overlay.adopt(map, removed);
        let neighbours = &map.neighbours_of(self.me) - removed;
        let former = self.neighbour_ids.iter().filter(|id| !neighbours.contains(id));
        former.for_each(|id| self.neighbours.remove(*id));
        self.neighbour_ids = neighbours.into_iter().collect();
        self.neighbour_ids.retain(|id| self.neighbours.get_or_default(*id).is_some());
        self.greet_neighbours();
    }

    /// Sends a packet even if there is nothing to put in it.
    pub fn greet(&mut self, node: NodeId) {
        if node != self.me {
            self.outbox.open(node, Lane::Control);
        }
    }

    pub fn incarnation(&self) -> Incarnation {
        self.incarnation
    }

    /// The states of this node and its neighbours, in order of id.
    pub fn states(&self) -> Vec<(NodeId, NodeState)> {
        let own = NodeState {
            alive_since: Some(Moment::default()),
            has_crashed: false,
            is_stopping: self.is_stopping,
            is_short_of_disk: self.room != Room::Plenty,
            account: self.account,
            is_disk_hung: self.is_disk_hung,
            receiving_at: Default::default(),
            is_far: false,
            is_too_slow: self.load_report.is_too_slow,
        };
        let state_of = |id, neighbour: &Neighbour| NodeState {
            alive_since: neighbour.confirmed_at.is_some().then_some(neighbour.alive_since),
            has_crashed: neighbour.has_crashed,
            is_stopping: neighbour.is_stopping,
            is_short_of_disk: neighbour.is_short_of_disk,
            account: neighbour.account,
            is_disk_hung: neighbour.is_disk_hung,
            receiving_at: self.flows.receiving_at(id),
            is_far: self.flows.is_far(id),
            is_too_slow: neighbour.load_report.is_too_slow,
        };
        let neighbours =
            self.neighbours().filter_map(|id| Some((id, state_of(id, self.neighbours.get(id)?))));
        let mut states: Vec<_> = neighbours.chain([(self.me, own)]).collect();
        states.sort_by_key(|(id, _)| *id);
        states
    }

    pub fn neighbours(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.neighbour_ids.iter().copied()
    }

    pub fn is_alive(&self, node: NodeId) -> bool {
        node == self.me || self.alive_since(node).is_some()
    }

    pub fn hears(&self, peer: NodeId) -> bool {
        self.neighbours.get(peer).is_some_and(|neighbour| neighbour.heard_at.is_some())
    }

    pub fn alive_since(&self, peer: NodeId) -> Option<Moment> {
        let neighbour = self.neighbours.get(peer)?;
        neighbour.confirmed_at.is_some().then_some(neighbour.alive_since)
    }

    pub fn set_room(&mut self, room: Room) {
        self.room = room;
    }

    pub fn set_account(&mut self, account: Account) {
        self.account = account;
    }

    pub fn set_load_report(&mut self, load_report: LoadReport) {
        self.load_report = load_report;
    }

    /// The load reports of the living neighbours.
    pub fn load_reports(&self) -> BTreeMap<NodeId, LoadReport> {
        let living = self.neighbours().filter(|id| self.is_alive(*id));
        living.filter_map(|id| Some((id, self.neighbours.get(id)?.load_report))).collect()
    }

    pub fn announce_disk_hung(&mut self, is_hung: bool) {
        self.is_disk_hung = is_hung;
        self.greet_neighbours();
    }

    pub fn is_disk_hung(&self, node: NodeId) -> bool {
        match self.neighbours.get(node) {
            Some(neighbour) => neighbour.is_disk_hung,
            None => node == self.me && self.is_disk_hung,
        }
    }

    pub fn announce_stop(&mut self) {
        self.is_stopping = true;
        self.greet_neighbours();
    }

    fn greet_neighbours(&mut self) {
        self.neighbour_ids.iter().for_each(|node| self.outbox.open(*node, Lane::Control));
    }

    pub fn handle_envelope(&mut self, now: Moment, from: NodeId, envelope: Envelope) -> News {
        let Some(neighbour) = self.neighbours.get_mut(from) else { return News::default() };
        let has_restarted = neighbour.incarnation != Some(envelope.sender);
        if has_restarted {
            let (incarnation, window) = (Some(envelope.sender), neighbour.window.after_restart());
            let Neighbour { age_seen, has_met_us, .. } = *neighbour;
            *neighbour =
                Neighbour { incarnation, window, age_seen, has_met_us, ..Neighbour::default() };
            self.outbox.drop_raft_messages(from);
        }
        neighbour.has_crashed = false;
        neighbour.age_seen = neighbour.age_seen.max(envelope.age);
        neighbour.slowdown = envelope.slowdown.min(SLOWDOWN_MAX);
        if envelope.lane == Lane::Control {
            neighbour.control_heard_at = Some(now);
        }
        let allowed = self.settings.dead_after * self.slowdown.max(neighbour.slowdown).into()
            + allowance_for_distance(&self.flows, from);
        let is_heard = (neighbour.control_heard_at)
            .is_some_and(|at| now.since(at) < allowed * CONTROL_SILENCE_MAX);
        let is_new_to_us = has_restarted || (is_heard && neighbour.heard_at.is_none());
        if is_heard {
            neighbour.heard_at = Some(now);
        }
        neighbour.load_report = envelope.load_report;
        neighbour.is_short_of_disk = envelope.is_short_of_disk;
        neighbour.account = envelope.account;
        neighbour.is_disk_hung = envelope.is_disk_hung;
        // The flag is never cleared: an older packet may arrive late in another lane, and a stop is
        // final.
        neighbour.is_stopping |= envelope.is_stopping;
        let is_for_me = envelope.receiver == Some(self.incarnation);
        neighbour.has_met_us |= is_for_me;
        // Disks that hang together usually respond again together, and that should cost no election.
        let is_worse_off = envelope.is_disk_hung && !self.is_disk_hung;
        let is_well = is_heard && is_for_me && envelope.is_hearing && !is_worse_off;
        let has_revived = is_well && neighbour.confirmed_at.is_none();
        if has_revived {
            neighbour.alive_since = now;
        }
        if is_well {
            neighbour.confirmed_at = Some(now);
        }
        if is_for_me {
            neighbour.window.handle_envelope(&envelope);
        }
        let bytes_max = self.settings.peer_flight_bytes_max;
        while let Some((lane, append, bytes)) = neighbour.window.release(bytes_max) {
            self.outbox.push(from, lane, append, bytes);
        }
        if is_new_to_us {
            self.outbox.open(from, Lane::Control);
        }
        News { has_restarted, has_revived, is_for_me }
    }

    /// Notes that a slow packet is still arriving. That keeps a neighbour alive as a packet in its lane would.
    pub fn note_arriving(&mut self, now: Moment, from: NodeId) {
        self.flows.note_arriving(now, from);
        let silence_max = self.settings.dead_after * CONTROL_SILENCE_MAX;
        if let Some(Neighbour { control_heard_at: Some(at), heard_at, confirmed_at, .. }) =
            self.neighbours.get_mut(from)
            && now.since(*at) < silence_max
        {
            [heard_at, confirmed_at].into_iter().flatten().for_each(|at| *at = now);
        }
    }

    /// Whether this node's own traffic may be filling a queue on a distant link.
    pub fn is_transferring(&self, now: Moment) -> bool {
        let far = self.neighbours().filter(|id| self.flows.is_far(*id));
        let in_flight =
            far.filter_map(|id| Some(self.neighbours.get(id)?.window.normal_bytes_in_flight()));
        self.flows.is_any_moving(now)
            || in_flight.sum::<u64>() >= self.settings.bulk_bytes_min.max(1) as u64
    }

    /// Notes the peer's word that a slow packet from this node is still arriving.
    pub fn note_receiving(&mut self, now: Moment, peer: NodeId, lane: Lane) {
        self.flows.note_receiving(now, peer, lane);
        if lane == Lane::Bulk {
            self.overlay.note_bulk_arriving(now, peer);
        }
    }

    pub fn handle_wall_clock(&mut self, now: Moment, from: NodeId, wall_clock: Timestamp) {
        if let Some(neighbour) = self.neighbours.get_mut(from) {
            neighbour.wall_clock = Some((wall_clock, now));
        }
    }

    /// The earliest and the latest time of day that the neighbours' clocks should be showing.
    pub fn wall_clocks(&self, now: Moment) -> Option<[Timestamp; 2]> {
        Some([self.wall_clocks_heard(now).min()?, self.wall_clocks_heard(now).max()?])
    }

    /// The two in the middle of those clocks and this node's own, the earlier first. Of an odd number, both are the median.
    pub fn middle_wall_clocks(&self, own: Timestamp, now: Moment) -> [Timestamp; 2] {
        let mut all = Vec::from_iter(self.wall_clocks_heard(now).chain([own]));
        all.sort_unstable();
        [all[(all.len() - 1) / 2], all[all.len() / 2]]
    }

    fn wall_clocks_heard(&self, now: Moment) -> impl Iterator<Item = Timestamp> {
        let readings = self.neighbours().filter_map(|id| self.neighbours.get(id)?.wall_clock);
        readings.map(move |(reading, read_at)| SteadyClock { reading, read_at }.at(now))
    }

    pub fn note_batch_of_writes(&mut self) {
        self.age = self.age.saturating_add(1);
    }

    /// Returns whether the envelope shows that this node has been put back in time. Until a neighbour has met
    /// this incarnation, it speaks of an earlier one.
    pub fn compare_ages(&mut self, from: NodeId, envelope: &Envelope) -> bool {
        let Some(neighbour) = self.neighbours.get(from) else { return false };
        if envelope.age_seen > self.age && !neighbour.has_met_us {
            self.age = envelope.age_seen.saturating_add(AGE_GAP);
        }
        envelope.age_seen > self.age
    }

    /// Notes an item that came in the sender's own packet, without a path.
    pub fn hear_directly(&mut self, now: Moment, from: NodeId, item: &Item) {
        self.overlay.hear_directly(now, from, item);
    }

    pub fn handle_timestamps(&mut self, now: Moment, from: NodeId, timestamps: Timestamps) {
        self.overlay.relays.handle_timestamps(now, from, timestamps);
    }

    /// Forwards an item that came in a packet from `by`, or returns it if it is for this node.
    pub fn handle_routed(&mut self, now: Moment, by: NodeId, routed: Routed) -> Option<Routed> {
        self.overlay.receive(now, by, routed, &mut self.outbox)
    }

    /// Marks the peer as dead, and returns whether it counted as alive until now.
    pub fn handle_unreachable(&mut self, now: Moment, peer: NodeId) -> bool {
        self.overlay.handle_unreachable(now, peer, &mut self.outbox);
        let Some(neighbour) = self.neighbours.get_mut(peer) else { return false };
        neighbour.window.drop_waiting();
        neighbour.confirmed_at.take().is_some()
    }

    /// Notes that the peer's machine has refused a connection, and returns whether that is news.
    pub fn note_refused(&mut self, peer: NodeId) -> bool {
        self.neighbours.get_mut(peer).is_some_and(|it| !replace(&mut it.has_crashed, true))
    }

    /// Whether this node has been paused for so long that a command may have stopped waiting for it.
    /// Commands do not know the node's slowdown, so it plays no part here.
    pub fn was_paused(&self, now: Moment) -> bool {
        now.since(self.next_tick) >= self.settings.dead_after.min(PAUSE_UNNOTICED_MAX)
    }

    pub fn slowdown(&self) -> u8 {
        self.slowdown
    }

    /// How late the tick is, if one is due. A node without neighbours never wakes just to tick.
    pub fn tick_lateness(&self, now: Moment) -> Option<Duration> {
        let has_timer = !self.neighbour_ids.is_empty();
        (self.next_tick <= now).then(|| now.since(self.next_tick) * has_timer.into())
    }

    /// Sends the pings that are due, and adopts a slowdown until the next tick.
    pub fn tick(&mut self, Now { moment: now, wall_clock }: Now, slowdown: u8) {
        let (late_by, interval) = (now.since(self.next_tick), self.settings.ping_interval);
        self.next_tick = now + time_to_next_tick(wall_clock, interval);
        self.next_expiry = now;
        // Neighbours must hear of a greater slowdown before the first ping is left out.
        let has_grown = replace(&mut self.slowdown, slowdown) < slowdown;
        let ping_after = interval * slowdown.into() - interval * 7 / 8;
        self.overlay.set_slowdown(now, slowdown.into());
        for &id in &self.neighbour_ids {
            let Some(neighbour) = self.neighbours.get_mut(id) else { continue };
            for at in [&mut neighbour.heard_at, &mut neighbour.confirmed_at].into_iter().flatten() {
                *at = now.min(*at + late_by);
            }
            if has_grown || now.since(neighbour.control_sent_at) >= ping_after {
                self.outbox.open(id, Lane::Control);
            }
            // If the appends that fill the window were lost, only a later packet in their lane can show
            // that.
            neighbour.window.blocked_lanes().for_each(|lane| self.outbox.open(id, lane));
        }
    }

    /// Returns the neighbours that have just been declared dead.
    pub fn take_dead(&mut self, now: Moment) -> Vec<NodeId> {
        let mut dead = Vec::new();
        if now < self.next_expiry {
            return dead;
        }
        self.next_expiry = self.next_tick;
        for &id in &self.neighbour_ids {
            let Some(neighbour) = self.neighbours.get_mut(id) else { continue };
            let allowed = self.settings.dead_after * self.slowdown.max(neighbour.slowdown).into()
                + allowance_for_distance(&self.flows, id);
            neighbour.heard_at.take_if(|at| *at + allowed <= now);
            if neighbour.confirmed_at.take_if(|at| *at + allowed <= now).is_some() {
                neighbour.window.drop_waiting();
                dead.push(id);
            }
            let expiry = neighbour.confirmed_at.map(|at| at + allowed);
            self.next_expiry = self.next_expiry.min(expiry.unwrap_or(self.next_tick));
        }
        dead
    }

    pub fn next_deadline(&self) -> Option<Moment> {
        let tick = (!self.neighbour_ids.is_empty()).then_some(self.next_expiry);
        [tick, self.overlay.next_deadline(), self.outbox.next_deadline()]
            .into_iter()
            .flatten()
            .min()
    }

    pub fn send(&mut self, to: NodeId, item: Item) {
        if to == self.me {
            return self.local.push_back(item);
        }
        let (bytes, bytes_max) = (item.estimated_bytes(), self.settings.peer_flight_bytes_max);
        if let Some(group) = item.recovering_group() {
            if self.is_alive(to) {
                return self.outbox.push(to, Lane::Control, item, bytes);
            }
            if item.asks_to_take_part() || item.is_refusal() {
                self.overlay.suspect(to);
            }
            let is_alive = |id| self.neighbours.get(id).is_some_and(|it| it.confirmed_at.is_some());
            self.overlay.send_through_group(group, is_alive, to, &item, &mut self.outbox);
        }
        if let Item::Sample { lane, .. } = item {
            self.outbox.push(to, lane, item, bytes);
        } else if !item.is_append() {
            let lane = item.lane(bytes, self.settings.bulk_bytes_min);
            self.overlay.send(to, lane, item, bytes, &mut self.outbox);
        } else if let Some(neighbour) = self.neighbours.get_mut(to)
            && neighbour.confirmed_at.is_some()
            && let Item::Raft { group, .. } = item
        {
            let is_slow = bytes >= self.settings.bulk_bytes_min * LARGE_APPEND_FACTOR
                && self.flows.is_far(to);
            neighbour.window.admit(group, item, bytes, is_slow);
            while let Some((lane, append, bytes)) = neighbour.window.release(bytes_max) {
                self.outbox.push(to, lane, append, bytes);
            }
        }
    }

    /// Tests the path to the node, because something that it has not answered is being sent again.
    pub fn suspect(&mut self, node: NodeId) {
        if !self.flows.is_moving(self.flushed_at, node) {
            self.overlay.suspect(node);
        }
    }

    /// See [`Overlay::check_path`].
    pub fn check_path(&mut self, now: Moment, node: NodeId) {
        if !self.flows.is_moving(self.flushed_at, node) {
            self.overlay.check_path(now, node);
        }
    }

    /// Tests whether large packets reach the node directly, and come back.
    pub fn ping_with_padding(&mut self, now: Moment, node: NodeId) {
        self.overlay.ping(Path::direct(self.me, node), now, None, true, &mut self.outbox);
    }

    /// Whether an item that was sent at that time, or its answer, may still be crossing a slow link.
    pub fn is_still_moving(&mut self, now: Moment, peer: NodeId, sent_at: Moment) -> bool {
        let Some(marks) = self.flows.check(now, peer, sent_at) else { return false };
        marks.into_iter().for_each(|mark| self.send(peer, mark));
        true
    }

    /// Whether small items for the node usually go through a relay.
    pub fn is_relayed(&self, node: NodeId) -> bool {
        self.overlay.is_relayed(node)
    }

    /// A node for which a path has failed and another is ready, so that senders should retry now.
    pub fn pop_rerouted(&mut self) -> Option<NodeId> {
        self.overlay.rerouted.pop()
    }

    pub fn pop_local(&mut self) -> Option<Item> {
        self.local.pop_front()
    }

    pub fn local_len(&self) -> usize {
        self.local.len()
    }

    /// Turns everything that may be sent now into packets, and returns how many packets there are.
    pub fn flush(&mut self, clocks: Now, is_on_beat: bool, outputs: &mut VecDeque<Output>) -> u64 {
        let now = clocks.moment;
        self.flushed_at = now;
        self.overlay.route(now, &mut self.outbox);
        let is_alive =
            |id: &NodeId| self.neighbours.get(*id).is_some_and(|it| it.confirmed_at.is_some());
        let living = || self.neighbour_ids.iter().copied().filter(is_alive).collect();
        self.overlay.search(now, living, &mut self.outbox);
        outputs.extend(self.overlay.poll_report(now));

        let (before, mut outbox) = (outputs.len(), take(&mut self.outbox));
        outbox.flush(now, |to, packets| {
            if self.room == Room::Full {
                return;
            }
            let is_clear = self.may_piggyback(now, to, is_on_beat);
            // The normal lane of a slow link may have a long queue.
            if is_clear || !self.flows.is_far(to) {
                packets.piggyback_answers(is_clear);
            }
            for lane in Lane::ALL {
                for contents in packets.take(lane) {
                    let packet = self.seal(clocks, to, lane, contents);
                    outputs.push_back(Output::Send { to, lane, packet });
                }
            }
        });
        self.outbox = outbox;
        (outputs.len() - before) as u64
    }

    /// Answers stay in the control lane if many appends are in flight, or if a ping is due, for which
    /// that lane needs its own packet anyway.
    fn may_piggyback(&self, now: Moment, to: NodeId, is_on_beat: bool) -> bool {
        let flight_bytes_max = match is_on_beat && !self.flows.is_far(to) {
            true => PIGGYBACK_FLIGHT_BYTES_MAX_ON_BEAT,
            false => PIGGYBACK_FLIGHT_BYTES_MAX,
        };
        self.neighbours.get(to).is_some_and(|neighbour| {
            neighbour.window.normal_bytes_in_flight() <= flight_bytes_max
                && now.since(neighbour.control_sent_at)
                    < self.settings.ping_interval / 2 * self.slowdown.into()
        })
    }

    fn seal(&mut self, now: Now, to: NodeId, lane: Lane, contents: Contents) -> Packet {
        if let Some(neighbour) = self.neighbours.get_mut(to).filter(|_| lane == Lane::Control) {
            neighbour.control_sent_at = now.moment;
        }
        let is_timed = lane == Lane::Normal && !contents.routed.is_empty();
        let empty = self.empty_packet(to, lane);
        let has_clock = empty.envelope.is_some() && !contents.items.is_empty();
        Packet {
            wall_clock: has_clock.then_some(now.wall_clock),
            timestamps: is_timed.then(|| self.overlay.relays.timestamps_for(now.moment, to)),
            items: contents.items,
            routed: contents.routed,
            ..empty
        }
    }

    pub fn pings(&self) -> Vec<(NodeId, Packet)> {
        let neighbours = self.neighbours().filter(|_| self.room != Room::Full);
        neighbours.map(|to| (to, self.empty_packet(to, Lane::Control))).collect()
    }

    fn empty_packet(&self, to: NodeId, lane: Lane) -> Packet {
        let envelope = self.neighbours.get(to).map(|neighbour| Envelope {
            sender: self.incarnation,
            receiver: neighbour.incarnation,
            lane,
            is_hearing: neighbour.heard_at.is_some(),
            is_short_of_disk: self.room != Room::Plenty,
            account: self.account,
            is_disk_hung: self.is_disk_hung,
            is_stopping: self.is_stopping,
            slowdown: self.slowdown,
            load_report: self.load_report,
            appends_sent: neighbour.window.sent(lane),
            appends_seen: neighbour.window.seen(),
            age: self.age,
            age_seen: neighbour.age_seen,
            options: waypoint_place::Options,
        });
        Packet {
            envelope,
            map_version: self.map_version,
            directory_version: self.directory_version,
            removed: self.removed.clone(),
            wall_clock: None,
            timestamps: None,
            items: Vec::new(),
            routed: Vec::new(),
        }
    }
}

#[cfg(test)]
mod tests {
    use waypoint_map::NodeEntry;

    use super::*;

    const PEER: NodeId = NodeId(1);

    /// The peer is last heard at the moment 0. `meanwhile` is called each millisecond.
    fn millis_until_dead(mut meanwhile: impl FnMut(&mut Peers, Moment)) -> u64 {
        let map = Arc::new(ClusterMap::new(vec![NodeEntry::default(); 3], 1, 1));
        let mut peers = Peers::new(
            NodeId(0),
            Incarnation::default(),
            Settings::default(),
            map.clone(),
            Moment(0),
        );
        peers.adopt(&Topology::new(map, Default::default()));
        let own = peers.empty_packet(PEER, Lane::Control).envelope.unwrap();
        let ping = Envelope { receiver: Some(own.sender), is_hearing: true, ..own };
        peers.handle_envelope(Moment(0), PEER, ping);
        let is_dead = |millis: &u64| {
            meanwhile(&mut peers, Moment(millis * 1000));
            peers.take_dead(Moment(millis * 1000)) == [PEER]
        };
        (1..60_000).find(is_dead).unwrap()
    }

    #[test]
    fn a_distant_neighbour_may_be_silent_for_longer() {
        let at = |millis| {
            millis_until_dead(|it, _| it.flows.note_round_trip(PEER, Duration::from_millis(millis)))
        };
        assert_eq!([0, 20, 300].map(at), [675, 1395, 1675]);
    }

    #[test]
    fn a_part_of_a_packet_keeps_a_neighbour_alive_but_not_for_long_without_pings() {
        assert_eq!(millis_until_dead(|peers, now| peers.note_arriving(now, PEER)), 2699);
    }
}
