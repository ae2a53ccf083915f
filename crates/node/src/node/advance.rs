//! One round of the node's work. A round visits only the groups that have had an input or whose timer
//! is due.

use waypoint_place::Moment;

use super::Node;
use crate::balance::Lead;
use crate::disk::{GroupId, Room};
use crate::interface::Now;
use crate::map::NodeId;

impl Node {
    pub fn advance(&mut self, now: Now) {
        self.shared.now = now;
        self.has_input = false;
        self.shared.history.advance(now.moment);
        self.watch_disk();
        self.fire_timers();
        self.balance();
        self.hand_over_leads();
        self.hand_out_slots();
        // Apply commits first, so that the messages that they send to places on this node arrive before
        // those places take their turns.
        self.deliver_locally();
        self.tend_dirty_groups();
        self.tend_map();
        self.release_early_packets();
        self.deliver_locally();
        self.give_turns();
        self.tend_dirty_groups();
        // From here on, every group has handed all its changes to the writer, which `answer_questions`
        // needs.
        self.answer_questions();
        self.trim_memory();
        self.free_code();
        let shared = &mut self.shared;
        shared.tend_detours();
        shared.tend_replica_sender();
        shared.outputs.extend(shared.writer.flush());
        shared.probe_disk_if_idle();
        shared.counters.packets_sent += shared.peers.flush(now.moment, &mut shared.outputs);
    }

    /// When the host must call `advance` if no input arrives first. The time may be in the past.
    pub fn next_deadline(&self) -> Option<Moment> {
        let (shared, now) = (&self.shared, self.shared.now.moment);
        let slots = [&shared.checkpoint_slots, &shared.snapshot_slots, &shared.transfer_slots];
        let has_work = self.has_input
            || !self.dirty.is_empty()
            || !shared.runnable.is_empty()
            || shared.peers.local_len() > 0
            || !shared.own_responses.is_empty()
            || slots.iter().any(|slots| slots.has_any_to_wake());
        let deadlines = [
            has_work.then_some(now),
            self.timers.next_deadline(),
            self.requests.next_deadline(),
            self.coordinator_deadline(),
            self.survey_deadline(),
            shared.freshness.next_deadline(),
            self.salvage_deadline(),
            self.stop_deadline(),
            self.has_questions().then_some(self.ask_at),
            shared.peers.next_deadline(),
            shared.replica_sender.next_deadline(),
            shared.router.next_deadline(now),
            shared.next_fetch_retry(),
            Some(shared.next_disk_check()),
            shared.next_sweep(),
            shared.retained.front().map(|oldest| oldest.since + shared.settings.retained_age_max),
        ];
        deadlines.into_iter().flatten().min()
    }

    fn has_questions(&self) -> bool {
        let is_alone = self.groups.is_empty() && self.shared.map.nodes.len() > 1;
        !self.recovering.is_empty() || !self.moves.awaited.is_empty() || is_alone
    }

    fn watch_disk(&mut self) {
        self.shared.watch_disk();
        let is_hung = self.shared.is_disk_hung();
        if is_hung != self.shared.peers.is_disk_hung(self.shared.me) {
            self.shared.peers.announce_disk_hung(is_hung);
            self.groups.keys().for_each(|group| self.dirty.push(*group));
        }
    }

    fn fire_timers(&mut self) {
        let now = self.shared.now.moment;
        if self.shared.peers.was_paused(now) {
            self.shared.freshness.suspect(now);
        }
        self.shared.hints.expire(now);
        for peer in self.shared.peers.tick(self.shared.now) {
            self.handle_death(peer);
        }
        while let Some(group) = self.timers.pop_due(now) {
            self.dirty.push(group);
        }
        if self.has_questions() && self.ask_at <= now {
            self.ask_at = now + self.shared.settings.ask_again_after;
            let peers = &self.shared.peers;
            let living: Vec<NodeId> = peers.neighbours().filter(|it| peers.is_alive(*it)).collect();
            living.into_iter().for_each(|peer| self.ask(peer));
            self.ask_for_replicas();
            self.stop_waiting_for_the_dead();
            self.call_on_next_node();
        }
        self.introduce_self();
        self.poll_metadata_group();
        self.requests.advance(&mut self.shared);
        self.shared.retry_fetches();
        self.shared.router.advance(now, &self.shared.map, &mut self.shared.peers);
    }

    fn balance(&mut self) {
        let shared = &mut self.shared;
        let (now, queue) = (shared.now.moment, shared.totals.agents_under_way);
        let Some(length) = shared.balancer.end_round(now, queue) else { return };
        let led: Vec<GroupId> = shared.led.iter().copied().collect();
        let end_round = |id| self.groups.get_mut(id)?.end_round(shared, length);
        let leads: Vec<Lead> = led.iter().filter_map(end_round).collect();
        let load_reports = shared.peers.load_reports();
        shared.balancer.judge_self(&load_reports, &shared.settings);
        // A node that is short of disk refuses arrivals, so it transfers every leadership that it can.
        let moves = match shared.room {
            Room::Plenty => shared.balancer.plan(leads, &load_reports, &shared.settings),
            _ => leads
                .iter()
                .filter_map(|lead| Some((lead.group, *lead.transferees.first()?)))
                .collect(),
        };
        shared.peers.set_load_report(shared.balancer.load_report());
        for (id, transferee) in moves {
            self.with_group(id, |group, _| group.name_transferee(transferee));
        }
    }

    /// Wakes the groups that are waiting for permits. This runs before other groups are tended, so that
    /// they cannot take the permits first.
    fn hand_out_slots(&mut self) {
        while let Some(group) = (self.shared.checkpoint_slots.pop_to_wake())
            .or_else(|| self.shared.snapshot_slots.pop_to_wake())
            .or_else(|| self.shared.transfer_slots.pop_to_wake())
        {
            self.tend(group);
        }
    }

    fn deliver_locally(&mut self) {
        // Items that these handlers send wait for the next call, which bounds the work of this one.
        for _ in 0..self.shared.peers.local_len() {
            let Some(item) = self.shared.peers.pop_local() else { break };
            self.handle_item(self.shared.me, item);
        }
        while let Some(place) = self.shared.router.pop_rerouted() {
            self.requests.handle_rerouted(&mut self.shared, place);
            for id in self.shared.led.iter().copied().collect::<Vec<GroupId>>() {
                self.with_group(id, |group, shared| group.handle_rerouted(shared, place));
            }
        }
    }

    fn tend_dirty_groups(&mut self) {
        while let Some(group) = self.dirty.pop() {
            self.tend(group);
        }
    }

    fn tend(&mut self, id: GroupId) {
        let Some(group) = self.groups.get_mut(&id) else { return };
        if let Some(due) = group.tend(&mut self.shared) {
            self.timers.wake_by(id, due);
        }
        if group.has_recovered(&self.shared) {
            self.recovering.remove(&id);
        }
    }

    fn give_turns(&mut self) {
        for _ in 0..self.shared.runnable.len().min(self.shared.settings.turns_per_advance_max) {
            let Some(id) = self.shared.runnable.pop() else { break };
            self.with_group(id, |group, shared| group.take_turn(shared));
        }
    }

    fn trim_memory(&mut self) {
        let shared = &mut self.shared;
        // A group that cannot release its entries goes to the back of the queue. The fixed count keeps
        // it from being asked twice.
        for _ in 0..shared.retained.len() {
            let is_over_budget = shared.totals.retained_bytes > shared.settings.retained_bytes_max;
            let (now, age_max) = (shared.now.moment, shared.settings.retained_age_max);
            let expired =
                shared.retained.pop_front_if(|it| is_over_budget || it.since + age_max <= now);
            let Some(expired) = expired else { break };
            if let Some(group) = self.groups.get_mut(&expired.group) {
                group.handle_retention_over(shared, expired.index);
            }
        }
    }

    /// Frees unused programs. This has to visit every group, so it runs only a few times a minute.
    fn free_code(&mut self) {
        if self.shared.next_sweep().is_some_and(|due| due <= self.shared.now.moment) {
            let of_groups = self.groups.values().flat_map(|group| group.programs());
            self.shared.sweep_code(
                &of_groups.chain(self.moves.programs()).chain(self.requests.programs()).collect(),
            );
        }
    }
}
