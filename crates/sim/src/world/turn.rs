//! One *turn* of a node, which mirrors the server's loop: hand the node its queued inputs, call
//! `advance`, and then carry out its outputs.

use std::time::Duration;

use bytes::Bytes;
use waypoint_node::{BlobKey, Encoded, Lane, NodeId, Output, Packet, Stored, Write, WriteNumber};

use super::{Event, Input, Local, Stop, World};
use crate::Detail::{Everything, Story};
use crate::check::{Checked, require};

/// A turn takes some time, however little it does.
const TURN_TIME_MIN: Duration = Duration::from_micros(20);
/// How often a node is told that a slow packet is still arriving.
const ARRIVING_INTERVAL: Duration = Duration::from_millis(100);
/// A node that asks for more turns than this in a row and does nothing with them is spinning.
const IDLE_TURNS_MAX: u64 = 1000;

impl World {
    pub(super) fn give(&mut self, node: NodeId, input: Input) {
        if let Some(process) = &mut self.host(node).process {
            process.inbox.push(input);
            let delay = self.random.micros(1..=self.pace.turn_us);
            self.plan_turn(node, delay);
        }
    }

    pub(super) fn plan_turn(&mut self, node: NodeId, after: Duration) {
        let due = self.now() + after;
        if let Some(process) = &mut self.host(node).process
            && process.next_turn.is_none_or(|planned| due < planned)
        {
            process.next_turn = Some(due);
            self.schedule_at(node, after, Local::Turn);
        }
    }

    pub(super) fn take_turn(&mut self, id: NodeId) -> Checked {
        let time = self.now();
        let Some(process) = &mut self.host(id).process else { return Ok(()) };
        if process.next_turn.take_if(|due| *due == time).is_none() {
            return Ok(());
        }
        if time < process.paused_until {
            let rest = process.paused_until - time;
            self.plan_turn(id, rest);
            return Ok(());
        }
        let (mut outputs, wait) = self.run_node(id)?;
        if let Some(last) =
            outputs.iter().position(|it| matches!(it, Output::Forked(_) | Output::Restored))
        {
            outputs.truncate(last + 1);
        }
        let is_removed = outputs.iter().any(|output| matches!(output, Output::Removed));
        outputs.into_iter().try_for_each(|output| self.carry_out(id, output))?;
        if is_removed {
            return self.stop(id, Stop::Killed);
        }
        self.begin_sync(id);
        if let Some(wait) = wait {
            self.plan_turn(id, wait.max(TURN_TIME_MIN));
        }
        if self.forger.is_some() || !self.is_observed { Ok(()) } else { self.observe(id) }
    }

    /// Returns the node's outputs, and the time until its next deadline.
    fn run_node(&mut self, id: NodeId) -> Result<(Vec<Output>, Option<Duration>), String> {
        let host = &mut self.hosts[id.0 as usize];
        let process = host.process.as_mut().expect("only a running node has turns");
        let (node, now) = (&mut process.node, host.clock.read(self.event_queue.now));
        let had_inputs = !process.inbox.is_empty() || process.held.can_release(node.takes_work());
        // A real host can usually tell a mere pause, but not if its connections have broken.
        node.handle_suspended(now, std::mem::take(&mut process.paused_for), || false);
        let (mut inbox, held) = (process.inbox.drain(..), &mut process.held);
        loop {
            let takes_work = node.takes_work() || !self.holds_work;
            let admitted = inbox.find_map(|input| held.admit(input, takes_work));
            let Some(input) = admitted.or_else(|| held.release(takes_work)) else { break };
            match input {
                Input::Packet(from, bytes) => {
                    let packet = Packet::decode(&bytes).map_err(|error| error.to_string())?;
                    self.log.note(Everything, format_args!("{id} <- {from} {packet:?}"));
                    node.handle_packet(now, from, packet);
                }
                Input::Request(request_id, request) => {
                    self.log.note(Everything, format_args!("{id} <- {request_id:?} {request:?}"));
                    node.handle_request(now, request_id, request);
                }
                Input::Arriving(peer, lane) => node.handle_arriving(now, peer, lane),
                Input::Unreachable(peer) => node.handle_unreachable(now, peer),
                Input::Refused(peer) => node.handle_refused(now, peer),
                Input::Synced(number) => node.handle_synced(now, number),
                Input::Batch(batch) => {
                    batch.run();
                    node.handle_batch_done(now, batch);
                }
                Input::Job(job) => node.handle_job_done(now, job.run()),
                Input::Flushed(done) => node.handle_flushed(now, done),
                Input::SetAside(place) => node.handle_set_aside(now, place),
                Input::Cancel(request_id) => node.cancel_request(request_id),
                Input::Room(room) => node.handle_room(now, room),
                #[cfg(test)]
                Input::DiskSpace(space) => node.handle_disk_space(now, space),
                Input::StopWanted => node.handle_stop_wanted(now),
                Input::CheckpointsWanted => {
                    node.handle_checkpoints_wanted(host.disk.durable.groups.keys().copied());
                }
            }
        }
        drop(inbox);
        node.advance(now);
        self.swamped.remove(&id);
        self.swamped.extend(node.is_swamped().then_some(id));
        let outputs: Vec<Output> = std::iter::from_fn(|| node.poll_output()).collect();
        let wait = node.next_deadline().map(|due| host.clock.time_until(self.event_queue.now, due));
        let wait = held.can_release(node.takes_work()).then_some(Duration::ZERO).or(wait);
        if !held.is_empty() {
            self.log.count("node: turn with work held back", 1);
            let flushes = outputs.iter().filter(|it| matches!(it, Output::Flush(_)));
            self.log.count("node: flush begun with work held back", flushes.count() as u64);
        }
        let is_idle = !had_inputs && outputs.is_empty() && wait == Some(Duration::ZERO);
        process.idle_turns = if is_idle { process.idle_turns + 1 } else { 0 };
        require!(process.idle_turns < IDLE_TURNS_MAX, "{id} spins on a deadline that has passed");
        Ok((outputs, wait))
    }

    fn carry_out(&mut self, node: NodeId, output: Output) -> Checked {
        match output {
            Output::Send { to, lane, mut packet } => {
                self.network.censor(&mut packet);
                require!(to != node, "{node} sends to itself");
                self.check_splitting(node, &packet)?;
                self.send(node, to, lane, &packet);
            }
            Output::Store { number, writes } => {
                self.log.note(Everything, format_args!("{node} writes {} {writes:?}", number.0));
                self.check_code_is_cached(node, &writes)?;
                self.note_elision(node, &writes);
                self.check_time_order(node, &writes)?;
                self.host(node).disk.write(number, writes);
            }
            Output::Map(map) if map.is_placeholder() => {
                self.log.count("node: started with no map", 1)
            }
            Output::MapTrust(_) | Output::Concluded(_) => {}
            Output::Map(map) => self.note_map(node, map)?,
            Output::StartFrom(map) => {
                self.host(node).recorded_version = map.version;
                self.host(node).first_map = Some(map);
            }
            Output::ForeignMap(from) => {
                require!(self.host(from).disk.is_bad, "{node} refuses the true map of {from}");
                self.log.count("node: refused a map from another history", 1)
            }
            Output::Forked(map) => {
                require!(self.host(node).disk.is_bad, "{node} takes itself to have forked");
                self.log.count("node: found that it had forked", 1);
                self.stop(node, Stop::Killed)?;
                (self.host(node).first_map, self.host(node).disk.durable) =
                    (Some(map), Stored::default());
                self.start(node)?;
            }
            Output::Bookmark(bookmark) => self.host(node).disk.bookmark = Some(bookmark),
            // A late packet from an earlier incarnation can cause this too.
            Output::Restored => {
                self.host(node).disk.bookmark = None;
                self.log.count("node: took itself to be restored", 1);
                self.stop(node, Stop::Killed)?;
                self.start(node)?;
            }
            Output::Exchange(exchange) => {
                let life = self.host(node).life();
                // The script has ended if nobody listens.
                self.exchanges
                    .as_ref()
                    .and_then(|it| it.unbounded_send((node, life, exchange)).ok());
            }
            Output::Removed => self.check_is_removed(node)?,
            Output::OutOfReach { detoured, silent } => {
                self.log.count("node: peer reached by a detour", detoured.len() as u64);
                self.log
                    .note(Story, format_args!("{node} detours to {detoured:?}, not {silent:?}"));
            }
            Output::Run(batch) => {
                self.log.count("node: batch run on another thread", 1);
                // The node may look at a replica before or after another thread has run it.
                if self.random.percent(50) {
                    batch.run();
                }
                let factor = if self.random.percent(2) { 20 } else { 1 };
                let time = self.random.micros(1..=self.pace.turn_us * factor);
                self.schedule_at(node, time, Local::Input(Input::Batch(batch)));
            }
            Output::SetAside { place, .. } => {
                let time = self.random.micros(100..=self.pace.job_us);
                self.schedule_at(node, time, Local::Input(Input::SetAside(place)));
            }
            Output::Job(job) => {
                let time =
                    self.random.micros(100..=self.pace.job_us) + self.host(node).job_slowness;
                self.schedule_at(node, time, Local::Input(Input::Job(job)));
            }
            Output::Flush(flush) => self.begin_flush(node, flush),
            Output::Respond { id, response } => {
                self.log.note(Everything, format_args!("{node} -> {id:?} {response:?}"));
                self.log.digest(&id.0.to_le_bytes());
                if let Some((_, client)) = self.requests.remove(&id) {
                    // A client that is no longer listening is no fault of the node's.
                    client.send(response).ok();
                }
            }
        }
        Ok(())
    }

    fn note_elision(&mut self, id: NodeId, writes: &[Write]) {
        let Some(node) = self.hosts[id.0 as usize].node() else { return };
        for write in writes {
            self.elision.note_write(id, node, write, &mut self.log);
        }
    }

    fn check_time_order(&mut self, id: NodeId, writes: &[Write]) -> Checked {
        let now = self.now();
        let times = (now, self.host(id).clock.read(now).wall_clock);
        let mut writes = writes.iter().filter(|_| self.forger.is_none());
        writes.try_for_each(|write| self.time_order.note_write(write, times, &mut self.log))
    }

    /// However many agents name a module, it is fetched at most once for each time that it is stored.
    fn check_code_is_cached(&mut self, node: NodeId, writes: &[Write]) -> Checked {
        let Some(process) = &mut self.host(node).process else { return Ok(()) };
        let is_module = |it: &&Write| matches!(it, Write::PutBlob { key: BlobKey::Module(_), .. });
        process.modules_stored += writes.iter().filter(is_module).count() as u64;
        let (fetched, stored) =
            (process.node.status().counters.code_fetches, process.modules_stored);
        require!(fetched <= stored, "{node} has fetched {fetched} modules and stored {stored}");
        Ok(())
    }

    /// Checks that a packet survives being split into a head and bodies, as the real transport
    /// splits it. The simulated network carries packets in one piece, which the forger needs.
    fn check_splitting(&mut self, node: NodeId, packet: &Packet) -> Checked {
        let encoded = Encoded::of(packet.clone());
        let count = encoded.bodies.len();
        let is_counted = Encoded::bodies_after(&encoded.head) == Ok(count);
        let is_whole = is_counted && encoded.decode().as_ref() == Ok(packet);
        require!(is_whole, "a packet from {node} does not survive being split: {packet:?}");
        if count > 0 {
            self.log.count("network: packet with bodies", 1);
        }
        Ok(())
    }

    fn send(&mut self, from: NodeId, to: NodeId, lane: Lane, packet: &Packet) {
        let mut buffer = Vec::with_capacity(packet.size_bytes());
        packet.encode_into(&mut buffer);
        self.log.digest(&buffer);
        let sent = &mut self.host(from).sent;
        sent.packets += 1;
        sent.items += (packet.item_count() - packet.forwarded_count(from)) as u64;
        sent.forwarded += packet.forwarded_count(from) as u64;
        sent.bytes += buffer.len() as u64;
        let bytes = Bytes::from(buffer);
        let copies = self.network.carry(self.event_queue.now, (from, to, lane), bytes.len());
        if copies.is_empty() {
            self.log.note(Everything, format_args!("lost: {to} <- {from} {packet:?}"));
        }
        let sending = self.network.time_to_send(bytes.len());
        for step in 1..=sending.as_millis() / ARRIVING_INTERVAL.as_millis() {
            if let Some(delay) = copies.first() {
                let after = *delay - sending + ARRIVING_INTERVAL * step as u32;
                self.schedule_at(to, after, Local::Input(Input::Arriving(from, lane)));
            }
        }
        for delay in copies {
            self.event_queue.schedule(delay, Event::Packet { from, to, bytes: bytes.clone() });
        }
    }

    fn begin_sync(&mut self, node: NodeId) {
        if let Some(number) = self.host(node).disk.begin_sync() {
            let time = self.random.micros(self.pace.sync_us / 8..=self.pace.sync_us);
            let slowness = self.host(node).disk.slowness;
            self.schedule_at(node, time + slowness, Local::Sync(number));
        }
    }

    pub(super) fn sync(&mut self, node: NodeId, number: WriteNumber) -> Checked {
        if self.host(node).disk.hangs > 0 {
            self.host(node).disk.hung_sync = Some(number);
            return Ok(());
        }
        self.log.note(Everything, format_args!("{node} has synced {}", number.0));
        self.hosts[node.0 as usize].disk.finish_sync(number, &mut self.log)?;
        self.give(node, Input::Synced(number));
        self.begin_sync(node);
        Ok(())
    }

    fn observe(&mut self, node: NodeId) -> Checked {
        self.replicas.check(&self.hosts, node)?;
        self.elision.check(node, &mut self.replicas, &mut self.log)?;
        let host = &mut self.hosts[node.0 as usize];
        let Some(process) = &mut host.process else { return Ok(()) };
        self.elision.note_leads(node, &process.node, &mut self.log);
        // The node's report that it has recovered is trusted, as an operator would trust it.
        let may_recover = host.disk.is_bad && !host.is_written_off;
        if may_recover && process.node.status().recovering == 0 {
            host.disk.is_bad = false;
            for (place, index) in std::mem::take(&mut host.disk.owed) {
                let is_back = process.node.with_replica(place, |_, _| ()).is_none()
                    || host.disk.last_index(place.into()) >= index;
                require!(
                    is_back,
                    "{node} says that it has recovered, but lacks {index} of {place:?}"
                );
            }
            self.log.count("node: recovered from a bad disk", 1);
            self.log.note(Story, format_args!("{node} has recovered from its bad disk"));
        }
        if self.log.shows(Story) {
            let led = process.node.status().led;
            let led: Vec<_> = led.iter().map(|led| (led.place, led.term)).collect();
            for (place, term) in led.iter().filter(|each| !process.led.contains(each)) {
                self.log.note(Story, format_args!("{node} leads place {} in term {term}", place.0));
            }
            process.led = led;
        }
        Ok(())
    }
}
