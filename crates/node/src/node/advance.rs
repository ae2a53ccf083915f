//! One round of the node's work. A round runs only the replicas that have had an input or whose timer
//! is due.

use std::collections::BTreeSet;
use std::sync::Arc;

use waypoint_place::{Moment, OwnerCounts, PlaceId};

use super::Node;
use crate::interface::Output;
use crate::now::Now;
use crate::replica::Input;
use crate::settings::Settings;

/// So much does not wait for the beat, because the node's account of memory has only the writes that are issued.
const HELD_WRITE_BYTES_MAX: usize = 2 << 20;

impl Node {
    /// Does one round. A hop needs only the last steps: `run_replicas` runs the replicas that have work,
    /// and `end_round` passes on the writes and packets that have collected since the last round.
    pub fn advance(&mut self, now: Now) {
        self.now = now;
        self.has_input = false;
        self.history.advance(now.moment);
        self.watch_disk();
        self.fire_timers();
        self.balance();
        self.load.advance(now.moment, self.scheduler.under_way(), &self.settings);
        self.share_cores();
        self.transfer_leaderships_if_stopping();
        self.advance_map_and_tasks();
        self.release_early_packets();
        self.deliver_locally();
        if self.hints.poll_news(now.moment) {
            self.scheduler.post_to_leaders(|| Input::Hinted);
        }
        self.advance_reads();
        self.ask_for_dropped_entries();
        self.run_replicas();
        self.note_if_rejoined();
        self.free_code();
        self.advance_flushes();
        self.end_round();
    }

    /// Gives the round's jobs to the host, and its writes and packets unless they wait for the beat.
    fn end_round(&mut self) {
        let now = self.now.moment;
        self.code.link_fetched(&mut self.outputs);
        if self.beat.writes.is_open(now) || self.writer.open_bytes() >= HELD_WRITE_BYTES_MAX {
            self.issue_writes();
        }
        if self.beat.packets.is_open(now) {
            let sent = self.peers.flush(self.now, self.beat.is_kept, &mut self.outputs.for_host);
            self.counters.packets_sent += sent;
            if self.beat.is_kept && sent > 0 {
                self.beat.packets.close_until_next_beat(self.now);
            }
        }
    }

    fn issue_writes(&mut self) {
        let now = self.now.moment;
        self.bookmarks.mark(&mut self.writer, &mut self.scheduler.intact);
        let probe_at = self.health.disk.probe_at(&self.settings, &self.writer);
        if self.writer.has_open_batch() || probe_at.is_some_and(|due| due <= now) {
            let (number, writes) = self.writer.issue();
            self.peers.note_batch_of_writes();
            self.load.note_write(now, number);
            self.outputs.push(Output::Store { number, writes });
            if self.beat.is_kept {
                self.beat.writes.close_until_next_beat(self.now);
            }
        }
    }

    /// See `beat.rs`. A node begins without one.
    pub fn keep_beat(&mut self, is_kept: bool) {
        self.beat.is_kept = is_kept && self.stopping.is_none();
    }

    /// When the host must call `advance` if no input arrives first. The time may be in the past.
    pub fn next_deadline(&self) -> Option<Moment> {
        let now = self.now.moment;
        let has_work =
            self.has_input || self.peers.local_len() > 0 || !self.outputs.own_responses.is_empty();
        let disk_check = self.health.disk.next_check(&self.settings, &self.writer);
        let deadlines = [
            has_work.then_some(now),
            self.has_room_for_dropped_entries().then_some(now),
            self.scheduler.next_deadline(now),
            self.requests.next_deadline(now),
            self.reads.next_deadline(),
            self.hints.next_deadline(),
            self.fairness.next_deadline(),
            self.coordinator_deadline(),
            self.survey_deadline(),
            self.freshness.next_deadline(),
            self.salvage_deadline(),
            self.flush_deadline(),
            self.stop_deadline(),
            self.is_recovering_or_has_no_replicas().then_some(self.ask_at),
            self.beat.packets.deadline().or_else(|| self.peers.next_deadline()),
            self.router.next_deadline(now),
            self.code.next_fetch_retry(),
            self.next_sweep(),
            self.beat.writes.deadline().or(Some(disk_check)),
        ];
        deadlines.into_iter().flatten().min()
    }

    /// In either case the node may be waiting in vain, because its map is old.
    fn is_recovering_or_has_no_replicas(&self) -> bool {
        let has_no_replicas = self.scheduler.is_empty() && self.topology.map.nodes.len() > 1;
        self.scheduler.recovering().len() > 0 || has_no_replicas
    }

    fn share_cores(&mut self) {
        let (now, cores, under_way) =
            (self.now.moment, self.settings.cores, self.scheduler.under_way());
        if self.fairness.has_bystander(under_way) {
            self.load.note_bystander();
        }
        let is_congested = self.load.do_commits_queue || self.account().is_behind;
        let mut freed = self.fairness.advance(now, under_way, cores, is_congested);
        freed.extend(self.fairness.release_bulky_steps(now, self.is_clogged()));
        for (id, owner) in freed {
            self.scheduler.post(id, Input::Throttle(owner, false));
        }
    }

    /// How many long steps of each of these owners the host should run at once, if that has changed.
    pub fn poll_long_steps_max(&mut self) -> Option<OwnerCounts> {
        self.fairness.poll_long_steps_max()
    }

    fn watch_disk(&mut self) {
        self.health.disk.check(self.now.moment, &self.settings, &self.writer, self.room);
        if self.is_disk_hung() != self.peers.is_disk_hung(self.me) {
            self.peers.announce_disk_hung(self.is_disk_hung());
            self.scheduler.wake_all();
        }
    }

    /// Changes the settings that depend on the node's memory.
    pub fn handle_less_memory(&mut self, lower: impl FnOnce(Settings) -> Settings) {
        self.configured = Arc::new(lower((*self.configured).clone()));
        self.settings = Arc::new(self.configured.slowed_by(self.peers.slowdown()));
        self.scheduler.settings = self.configured.clone();
    }

    fn fire_timers(&mut self) {
        let now = self.now.moment;
        if self.peers.was_paused(now) {
            self.freshness.suspect(now);
        }
        self.hints.expire(now);
        if let Some(late_by) = self.peers.tick_lateness(now) {
            let slowdown = self.health.cpu.note_tick(late_by);
            if slowdown != self.peers.slowdown() {
                self.settings = Arc::new(self.configured.slowed_by(slowdown));
                self.code.settings = self.settings.clone();
            }
            if slowdown < self.peers.slowdown() {
                self.handle_sped_up();
            }
            self.peers.tick(self.now, slowdown);
        }
        for peer in self.peers.take_dead(now) {
            self.handle_death(peer);
        }
        self.scheduler.advance(now);
        if self.is_recovering_or_has_no_replicas() && self.ask_at <= now {
            self.ask_at = now + self.settings.ask_again_after;
            self.contact_next_node();
        }
        self.introduce_self();
        self.watch_for_long_outages();
        self.poll_metadata_group();
        self.code.retry_fetches(now, &mut self.peers);
        self.router.advance(now, &self.topology.map, &mut self.peers);
    }

    /// Timers that were set while the node was shorter of CPU must not run to their ends.
    fn handle_sped_up(&mut self) {
        let now = self.now.moment;
        self.ask_at = now;
        self.requests.handle_sped_up(now, &self.settings);
        self.router.handle_sped_up(now);
        self.code.handle_sped_up(now);
        for id in self.scheduler.ids().collect::<Vec<_>>() {
            self.scheduler.post(id, Input::SpedUp);
        }
    }

    /// Sends the clients' requests, and handles the items that the node has sent to itself.
    fn deliver_locally(&mut self) {
        let rerouted: Vec<PlaceId> = std::iter::from_fn(|| self.router.pop_rerouted()).collect();
        if !rerouted.is_empty() {
            rerouted.iter().for_each(|place| self.requests.handle_rerouted(*place));
            let places: Arc<[PlaceId]> = rerouted.into();
            self.scheduler.post_to_offerers(|| Input::Rerouted(places.clone()));
        }
        self.requests.advance(self.now.moment, &self.settings, &mut self.router, &mut self.peers);
        // Items that these handlers send wait for the next round, which bounds the work of this one.
        for _ in 0..self.peers.local_len() {
            let Some(item) = self.peers.pop_local() else { break };
            self.handle_item(self.me, item);
        }
    }

    /// The replicas that wait for a real map may name any program.
    fn next_sweep(&self) -> Option<Moment> {
        self.code.next_sweep().filter(|_| self.awaited_map.is_none())
    }

    /// Frees unused programs. This has to visit every replica, so it runs only a few times a minute.
    fn free_code(&mut self) {
        if self.next_sweep().is_none_or(|due| self.now.moment < due) {
            return;
        }
        // A running replica could start to use any program that is in its view.
        self.recall_replicas();
        let mut named: BTreeSet<_> =
            self.requests.programs().chain(self.salvage.programs()).collect();
        for replica in self.scheduler.ids().filter_map(|id| self.scheduler.lock(id)) {
            named.extend(replica.programs());
        }
        named.extend(self.scheduler.stored_programs());
        self.code.sweep(self.now.moment, &mut self.writer, &named);
    }
}
