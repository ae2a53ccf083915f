//! Runs the node's replicas, and carries out their outputs. `scheduler` decides which replicas run where.

use std::sync::Arc;
use std::time::Duration;

use super::Node;
use crate::account::{Account, DiskSpace, Holdings, TIGHT_THIRTY_SECONDS};
use crate::disk::{GroupId, Room};
use crate::flush::Space;
use crate::health::Status;
use crate::interface::{self};
use crate::job::Linked;
use crate::now::Now;
use crate::packet::Item;
use crate::replica::{Event, Input, Output, Pressure, View};
use crate::scheduler::ReplicaBatch;

/// A node is clogged by this part of the bytes that may wait for a sync.
const CLOGGED_FRACTION: u64 = 3;
/// If no batch ends for this long during a backlog, the node's thread waits for those that are running.
const BACKLOG_PATIENCE: Duration = Duration::from_secs(1);

impl Node {
    /// What the host must store now and then, for [`Settings::uptimes`](crate::Settings::uptimes).
    pub fn uptimes(&self) -> Option<&Arc<waypoint_place::Uptimes>> {
        self.uptimes.known.as_ref()
    }

    /// What a replica may know of the node now.
    pub(super) fn view(&self) -> View {
        let retained_bytes = self.scheduler.load().retained_bytes;
        View {
            me: self.me,
            incarnation: self.peers.incarnation(),
            nonce: self.nonce,
            lineage: self.lineage(),
            now: self.now.moment,
            synced: self.writer.synced(),
            wall_clock: self.now.wall_clock,
            uptimes: self.uptimes().cloned(),
            wall_clocks_heard: self.peers.wall_clocks(self.now.moment),
            settings: Arc::clone(&self.settings),
            slowdown: self.peers.slowdown(),
            topology: Arc::clone(&self.topology),
            map_freshness: self.freshness.known(),
            backstop: self.backstop,
            programs: Arc::clone(self.code.programs()),
            programs_coming: self.code.programs_coming().collect(),
            hints: self.hints.clone(),
            nodes: self.peers.states(),
            followers: Arc::clone(self.health.followers()),
            has_readers: self.reads.has_readers(self.now.moment),
            turns_max: self.settings.turns_per_run_max,
            owners_load_percent: self.load.percents(self.scheduler.under_way(), &self.settings),
            heavy_owners: self.scheduler.heavy_owners.clone(),
            batches_load_percent: self
                .load
                .percents_of_batches(self.scheduler.under_way(), &self.settings),
            pressure: Pressure {
                disk: self.room,
                load_percent: self.load_percent(),
                is_thread_busy: self.scheduler.load().agents_under_way > self.settings.busy_agents,
                is_full_of_paused_steps: self.scheduler.load().paused_bytes
                    >= self.settings.paused_bytes_max,
                is_short_of_room: self.is_short_of_room(),
                holds_starts: self.scheduler.load().agent_bytes > self.settings.load_bytes_max,
                share_bytes: self
                    .account()
                    .share_bytes(self.settings.load_bytes_max, self.scheduler.replica_count()),
                replicas: self.scheduler.replica_count(),
                is_impaired: self.health.assessment().status == Status::Slow,
                refuses_launches: self.holdings().refuses_launches(&self.settings),
                is_swamped: self.is_swamped(),
                retains_much: retained_bytes > self.settings.retained_bytes_max / 2,
            },
        }
    }

    /// A lack of disk space does not count as load, because launches that wait here can start
    /// elsewhere.
    fn load_percent(&self) -> usize {
        100 * self.writer.unsynced_bytes() / self.settings.unsynced_bytes_max
    }

    /// Whether so much is on its way to the disks that any commit would wait for it. See `fairness.rs`.
    pub(super) fn is_clogged(&self) -> bool {
        self.holdings().moving_bytes > self.settings.unsynced_bytes_max as u64 / CLOGGED_FRACTION
    }

    fn is_short_of_room(&self) -> bool {
        self.scheduler.load().load_bytes > self.settings.load_bytes_max
    }

    pub(super) fn account(&self) -> Account {
        Account::new(self.holdings(), &self.settings, self.disk_space())
    }

    /// See [`waypoint_place::Room::is_busy`].
    pub fn is_busy(&self) -> bool {
        self.account().is_busy
    }

    /// Reports how much memory the process really has had, at least, for the last few seconds.
    pub fn handle_resident_bytes(&mut self, bytes: u64) {
        self.scheduler.resident_bytes = bytes;
    }

    /// See `account.rs`.
    pub fn is_swamped(&self) -> bool {
        self.holdings().is_swamped(0, &self.settings, self.disk_space())
    }

    /// If not, the node drops appends, and asks for them later. Each group's own window is no bound for hundreds.
    pub(super) fn has_room_for_entries(&self) -> bool {
        let coming_bytes = self.scheduler.waiting_entry_bytes() + self.writer.unsynced_bytes();
        !self.holdings().is_swamped(coming_bytes as u64, &self.settings, self.disk_space())
    }

    pub(super) fn has_room_for_dropped_entries(&self) -> bool {
        !self.awaiting_room.is_empty() && self.has_room_for_entries()
    }

    /// A leader would find the gap only by a heartbeat, and those back off while it makes no progress.
    pub(super) fn ask_for_dropped_entries(&mut self) {
        if self.has_room_for_dropped_entries() {
            for id in std::mem::take(&mut self.awaiting_room) {
                self.scheduler.post(id, Input::HasRoom);
            }
        }
    }

    fn holdings(&self) -> Holdings {
        Holdings {
            state_bytes: self.scheduler.load().state_bytes as u64,
            working_bytes: self.scheduler.load().working_bytes as u64,
            resident_bytes: self.scheduler.resident_bytes,
            header_bytes: self.scheduler.load().header_bytes as u64,
            unflushed_bytes: (self.scheduler.load().unflushed_bytes
                + self.scheduler.load().flushing_bytes) as u64,
            moving_bytes: (self.scheduler.load().moving_bytes + self.writer.unsynced_bytes())
                as u64,
            mail_bytes: self.scheduler.load().mail_bytes as u64,
            code_bytes: self.code.memory_bytes(),
            module_bytes: self.code.module_bytes(),
        }
    }

    /// Whether a client's program may be kept. One that a peer has must be, because an entry may name it. So
    /// must those of a backup, because nothing can free any until all are loaded.
    pub(super) fn has_room_for(&self, linked: &Linked) -> bool {
        if self.topology.map.is_loading() {
            return true;
        }
        let Some(program) = linked.program.as_ref().ok().filter(|_| !self.code.has(linked.hash))
        else {
            return true;
        };
        let new = self.code.new_bytes(program, &linked.modules);
        self.account().has_room_for_code(self.settings.memory_bytes, self.code.held_bytes(), new)
    }

    /// What the disk will have once the writes that are under way are done.
    fn disk_space(&self) -> Option<DiskSpace> {
        let space = self.disk_space?;
        let free_bytes = space.free_bytes.saturating_sub(self.writer.unsynced_bytes() as u64);
        Some(DiskSpace { free_bytes, ..space })
    }

    pub(super) fn is_congested(&self) -> bool {
        let Account { memory, disk, .. } = self.account();
        let is_nearly_full =
            memory.into_iter().chain(disk).any(|it| it.free_bytes(TIGHT_THIRTY_SECONDS) < 0);
        self.load_percent() >= 100
            || self.scheduler.load().agents_under_way >= self.settings.agents_under_way_max
            || self.is_short_of_room()
            || self.room != Room::Plenty
            || is_nearly_full
    }

    /// Whether the host may pass on packets and commands. While the replicas work off a backlog, it must hold those back,
    /// which makes their senders slow down.
    pub fn takes_work(&self) -> bool {
        !self.scheduler.is_backlogged()
    }

    /// Runs the replicas that are ready, on this thread or on others.
    pub(super) fn run_replicas(&mut self) {
        if !self.scheduler.is_backlogged() {
            self.scheduler.worked_at = self.now.moment;
        } else {
            self.scheduler.wake_those_with_inputs();
            // A node that hears nobody must fall silent too, or its peers would go on counting on it.
            if self.now.moment.since(self.scheduler.worked_at) > BACKLOG_PATIENCE {
                self.recall_replicas();
            }
        }
        self.peers.set_account(self.account());
        if !self.scheduler.can_start_batch() {
            return;
        }
        let view = Arc::new(self.view());
        let spawn = |batch| self.outputs.push(interface::Output::Run(batch));
        if let Some(batch) = self.scheduler.start_batches(view, spawn) {
            self.finish_batch(batch);
        }
    }

    /// Takes back a batch that the host has run.
    pub fn handle_batch_done(&mut self, now: Now, batch: ReplicaBatch) {
        self.note_input(now);
        if let Some(batch) = self.scheduler.take_batch(batch.number) {
            self.finish_batch(batch);
        }
    }

    /// Waits for the replicas that are running, and carries out their outputs. No replica runs again
    /// before the next call of `advance`.
    pub(super) fn recall_replicas(&mut self) {
        while let Some(batch) = self.scheduler.recall() {
            self.finish_batch(batch);
        }
    }

    /// Also makes every replica handle the inputs that it has been given so far. This holds up the
    /// node's thread, so it runs no agent, and is only for rare events such as a new map.
    pub(super) fn drain_replicas(&mut self) {
        self.recall_replicas();
        let batch = self.scheduler.drain(&Arc::new(View { turns_max: 0, ..self.view() }));
        self.finish_batch(batch);
    }

    /// Runs the batch on this thread unless another has run it, and carries out its outputs.
    fn finish_batch(&mut self, batch: ReplicaBatch) {
        let mut buffers = batch.finish();
        self.scheduler.worked_at = self.now.moment;
        for (id, count, summary) in buffers.done.drain(..) {
            buffers.outputs.drain(..count).for_each(|output| self.carry_out(id, output));
            for (owner, micros) in summary.costs.micros.iter() {
                self.balancer.meter.add(micros as u64);
                if self.fairness.charge(id, owner, micros)
                    || (summary.costs.bulky_steps.of(owner) > 0
                        && self.fairness.note_bulky_step(id, owner, self.is_clogged()))
                {
                    self.scheduler.post(id, Input::Throttle(owner, true));
                }
            }
            let leading_term = summary.leading_term;
            let led_before = self.scheduler.end_run(self.now.moment, id, summary, &self.writer);
            if led_before != leading_term {
                self.counters.elections += u64::from(leading_term.is_some());
                // A deposed leader has dropped offers, and a leader that has hung sends no redirects.
                // Telling recent senders of the change saves them a timeout.
                for from in self.router.correspondents(self.now.moment) {
                    let is_redirect = led_before.is_some();
                    self.scheduler.post(id, Input::WhoLeads { from, is_redirect });
                }
            }
        }
        self.scheduler.reuse(buffers);
    }

    /// Acts on one output of a replica. Writes and items only collect here, until the round ends.
    pub(super) fn carry_out(&mut self, id: GroupId, output: Output) {
        if self.scheduler.is_stale(id, &output) {
            return;
        }
        if matches!(&output, Output::Send(_, item) | Output::SendOnceSynced(_, item) if item.is_raft())
        {
            self.uptimes.remind(self.now.moment, &mut self.peers);
        }
        match output {
            Output::Send(to, Item::Reply { call, reply }) => self.send_reply(to, call, reply),
            Output::Send(to, item) => self.peers.send(to, item),
            Output::SendOnceSynced(to, item) => {
                let write = self.scheduler.last_write(id);
                self.send_once_synced(write, to, item);
            }
            Output::SendToPlace { term, message, is_retry } => {
                let place = self.topology.directory.resolve(message.to);
                if let Some(to) = self.router.route(self.now.moment, place, is_retry) {
                    if is_retry {
                        self.peers.suspect(to);
                    }
                    self.peers.send(to, Item::Place { term, message });
                }
            }
            Output::Broadcast { hint, is_repeat } => {
                for node in self.topology.members() {
                    if is_repeat {
                        self.peers.check_path(self.now.moment, node);
                    }
                    self.peers.send(node, Item::Hint(hint.clone()));
                }
            }
            Output::Write(write) => self.scheduler.note_write(id, self.writer.write(write)),
            Output::WriteInBackground(write) => _ = self.writer.write(write),
            Output::AwaitSync(ready) => self.scheduler.await_sync(id, ready, &mut self.writer),
            Output::Job(work) => self.outputs.start_job(work),
            Output::Flush(part) => self.flusher.add(self.now.moment, id, part),
            Output::Forget(generation) => self.forget_once_synced(Space { group: id, generation }),
            Output::Exchange(exchange) => self.outputs.push(interface::Output::Exchange(exchange)),
            Output::Concluded(launch) => self.outputs.push(interface::Output::Concluded(launch)),
            Output::Park(hash, from, item) => self.park(hash, from, *item),
            Output::ConfirmMap => self.freshness.want_confirmation(self.now.moment),
            Output::WantRoom => _ = self.awaiting_room.insert(id),
            Output::WantPermit(permit) => self.scheduler.want_permit(id, permit),
            Output::ReturnPermit(permit) => self.scheduler.return_permit(id, permit),
            // Such a group's replicas are far apart on purpose, so its times would mislead.
            Output::Event(Event::Committed(_)) if self.topology.map.spans_regions(id.place()) => {}
            Output::Event(event) => self.count(event),
        }
    }

    fn count(&mut self, event: Event) {
        match event {
            Event::Resigned => self.resigned_at = Some(self.now.moment),
            Event::Proposed => self.counters.records += 1,
            Event::Applied { cost, counters } => {
                self.balancer.meter.add(cost);
                self.counters.add_place(counters);
                self.load.note_steps(counters.steps);
                self.history.count_record(counters);
            }
            Event::Committed(taken) => {
                self.health.note_commit(taken);
                self.load.note_commit(taken);
            }
            Event::Acknowledged(node, taken) => self.health.note_acknowledgement(node, taken),
            Event::Hopped(time) => self.history.count_hop_time(time),
            Event::SlowLaunches(batch, at, until) => self.load.note_backlog(batch, at, until),
            Event::LongQueue(queue) => self.load.note_long_queue(self.now.moment, *queue),
            Event::PartnerChanged => self.counters.partners_changed += 1,
            Event::SnapshotSent => self.counters.snapshots_sent += 1,
            Event::SnapshotInstalled => self.counters.snapshots_installed += 1,
            Event::Checkpointed => self.counters.checkpoints += 1,
        }
    }
}
