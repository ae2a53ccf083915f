//! The event loop of the node's thread, which passes inputs to the node and carries out its
//! outputs.
//!
//! Each pass of the loop is a *round*: it takes inputs from the inbox, calls `Node::advance`, and
//! hands the outputs to the log, the transport and the worker pools. The loop does not wait for the
//! log, a socket or a long step. Inputs that arrive during one round are handled together in the
//! next, so batching grows with the load: each record, write and packet carries more.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use foldhash::HashMap;
use tokio::sync::{Notify, oneshot, watch};
use waypoint_config::Cluster;
use waypoint_node::{
    ClusterMap, Encoded, Job, Node, NodeId, Now, Output, ReplicaBatch, RequestId, Response,
};
use waypoint_place::{Backstop, PlaceId, State};

use crate::backstop::Supervisor;
use crate::bookmark::BookmarkFile;
use crate::clock::Clock;
use crate::cpu::CpuMeter;
use crate::damage::CurrentCopies;
use crate::data_directory;
use crate::data_directory::Copies;
use crate::handed_in::HandedIn;
use crate::inbox::{HeldWork, Inbox, Input};
use crate::keepalive::{self, Keepalive};
use crate::log::LogWriter;
use crate::logging::{self, EventLog};
use crate::memory_limit::MemoryShare;
use crate::pace::Pace;
use crate::pool::{Pool, Threads};
use crate::process::{self, WORKER_NICENESS};
use crate::serve::nodes_on_host;
use crate::set_aside::set_aside;
use crate::store::StoreThreads;
use crate::transport::{Event, Transport};
use crate::uptimes::UptimeWriter;
use crate::usage::{ResidentMeter, process_cpu_time};

/// Bounds a round, so that a flood of inputs cannot delay the node's pings and acknowledgements.
const INPUTS_PER_ADVANCE_MAX: usize = 1024;

/// Long steps yield to the workers, so on a busy machine it is they that queue, and not commits.
const STEP_NICENESS: i32 = WORKER_NICENESS + 5;
const BLOCKED_STEPS_PER_THREAD: usize = 6;
const CHECKPOINT_THREADS_MAX: usize = 2;
/// So many clients' reads may wait for the disk at once.
const READ_THREADS_MAX: usize = 16;
const SET_ASIDE_THREADS_MAX: usize = 64;

/// The thread pools that run the node's jobs.
///
/// Replicas and short steps share the *main* pool, in which replicas go first. It has fewer threads than the node has
/// cores, and under load they seldom sleep. On a nearly full machine, Linux often makes a thread that wakes wait for a
/// busy core while others are idle (journal/decisions/340-one-pool.md).
///
/// Long steps and checkpoints have separate pools, so that agents in endless loops can neither delay commits nor keep the
/// log from being trimmed. Isolated steps (see `backstop`) have their own thread, because each one may hang for some seconds.
pub struct Workers {
    supervisor: &'static Supervisor,
    main: Pool,
    heavy_replicas: Pool,
    steps: Arc<Pool>,
    steps_max: usize,
    isolated_steps: Pool,
    checkpoints: Pool,
    reads: Pool,
    lost_replicas: Pool,
    handed_in: Arc<HandedIn>,
}

/// How many threads of each kind may run steps.
pub struct StepThreads {
    short: usize,
    long: usize,
    spare: usize,
    node_bytes: u64,
}

impl StepThreads {
    /// `cores` includes those that the node may borrow from others on its machine.
    pub fn new(own_cores: usize, cores: usize, node_bytes: u64) -> StepThreads {
        let (long, spare) = crate::memory_limit::steps_max(node_bytes);
        // With a thread for every core, they only make commits slower.
        let short =
            crate::memory_limit::short_steps_max().min((3 * cores).div_ceil(4)).min(2 * own_cores);
        StepThreads { short, long: long.min(cores), spare, node_bytes }
    }
}

impl Workers {
    pub fn new(step_threads: StepThreads, supervisor: &'static Supervisor) -> Workers {
        let checkpoint_threads_max = step_threads.long.min(CHECKPOINT_THREADS_MAX);
        let StepThreads { short, long, spare, node_bytes } = step_threads;
        // A step may wait for its replica (`handed_in.rs`), so steps must never have every thread.
        let reserved = 1;
        // A step may wait several times as long as it runs. With memory for only one, none takes its place.
        let substitutes = BLOCKED_STEPS_PER_THREAD * (short - 1);
        Workers {
            supervisor,
            main: Pool::with_threads(
                "worker",
                Threads { common: short, spare: 0, reserved, substitutes },
                WORKER_NICENESS,
            ),
            steps: Pool::with_threads(
                "step",
                Threads { common: long, spare, ..Threads::default() },
                STEP_NICENESS,
            )
            .into(),
            heavy_replicas: Pool::new("leader", short, 0),
            steps_max: long + spare,
            isolated_steps: Pool::new("isolated step", 1, STEP_NICENESS),
            checkpoints: Pool::new("checkpoint", checkpoint_threads_max, WORKER_NICENESS),
            reads: Pool::new("read", READ_THREADS_MAX, 0),
            // One that waits for space must not hold up another that fits.
            lost_replicas: Pool::new("lost replicas", SET_ASIDE_THREADS_MAX, WORKER_NICENESS),
            handed_in: Arc::new(HandedIn::new(node_bytes)),
        }
    }

    /// Their pool, and how many it runs at once.
    pub fn for_long_steps(&self) -> (Arc<Pool>, usize) {
        (self.steps.clone(), self.steps_max)
    }

    fn run_batch(&self, batch: ReplicaBatch, inbox: Arc<Inbox>) {
        let pool = if batch.is_heavy { &self.heavy_replicas } else { &self.main };
        pool.run(move || {
            batch.run();
            inbox.push(Input::BatchDone(batch));
        });
    }

    fn run(&self, job: Job, inbox: Arc<Inbox>) {
        if job.is_read() {
            return self.reads.run(move || inbox.push(Input::JobDone(job.run())));
        }
        let (supervisor, handed_in) = (self.supervisor, Arc::clone(&self.handed_in));
        if job.owners_work().is_some_and(|(launch, _)| supervisor.is_isolated(launch)) {
            let run = move || handed_in.run(|| supervisor.run_isolated(job), inbox);
            return self.isolated_steps.run(run);
        }
        let pool = if job.is_step() { &self.steps } else { &self.checkpoints };
        let pool = if job.is_short_step() { &self.main } else { pool };
        let tenant = job.owners_work().map_or("", |(launch, _)| launch.tenant()).into();
        pool.run_for(tenant, job.urgency(), move || {
            handed_in.run(|| supervisor.run_watched(job), inbox)
        });
    }
}

fn halt_if_stale(kept: std::io::Result<()>) {
    if let Err(error) = kept {
        process::halt_for_good(format_args!(
            "its bookmark can be neither written nor emptied: {error}. Reboot the machine"
        ));
    }
}

pub struct Driver {
    pub node: Node,
    pub handle: crate::handle::NodeHandle,
    pub cluster: Cluster,
    pub data_path: PathBuf,
    pub copies: CurrentCopies,
    pub clock: Clock,
    pub uptimes: UptimeWriter,
    pub bookmark: BookmarkFile,
    pub inbox: Arc<Inbox>,
    pub log: LogWriter,
    pub store: StoreThreads,
    pub transport: Arc<Transport>,
    pub workers: Workers,
    pub pace: Pace,
    pub cpu: CpuMeter,
    pub memory: MemoryShare,
    pub keepalive: Keepalive<waypoint_node::Packet>,
    pub event_log: EventLog,
    pub maps: watch::Sender<Arc<ClusterMap>>,
    pub map_trusts: watch::Sender<waypoint_node::MapTrust>,
    /// Notified when the node learns that it has been removed from the cluster.
    pub removed: Arc<Notify>,
    pub responders: HashMap<RequestId, oneshot::Sender<Response>>,
}

impl Driver {
    fn adopt(&self, map: Arc<ClusterMap>) {
        // Until the map first changes, the operator may correct addresses in `cluster.json`.
        let listed = if map.version == 1 { self.cluster.map() } else { &map };
        let addresses = listed.nodes.iter().map(|node| node.peer_address.clone());
        self.transport.set_peers(map.node_ids().zip(addresses));
        self.copies.set(Copies::of(self.handle.id(), &map));
        self.maps.send_replace(map);
    }

    /// Records the map in `cluster.json`. This is the only place where the loop waits for a disk,
    /// and it happens only when a group of one or two replicas changes.
    fn start_from(&mut self, map: &ClusterMap) {
        if let Err(error) = self.cluster.record_map(map.clone()) {
            process::halt(format_args!(
                "{error}; it must note in cluster.json that a place's replicas have changed, \
                 or it could not survive the loss of its data. Let it write there, and start it again"
            ));
        }
    }

    fn start_afresh(&mut self, map: &ClusterMap) -> ! {
        tracing::error!(
            event = "forked",
            "this node's data dates from when it was a place's only replica, and the cluster has \
             grown since, or from a history that a restore has abandoned. Anything that it has confirmed from that data is not in the cluster. It \
             restarts itself, sets its log aside, and catches up from the other replicas"
        );
        self.start_from(map);
        if let Err(error) = data_directory::disown(&self.data_path) {
            process::halt_for_good(format_args!(
                "{error}; move its data aside, and start it again"
            ));
        }
        process::restart([])
    }

    fn set_aside(&self, place: PlaceId, state: Box<State>) {
        let (path, map, inbox) =
            (self.data_path.clone(), self.node.map().clone(), self.inbox.clone());
        self.workers.lost_replicas.run(move || {
            set_aside(&path, &map.directory(), place, &state);
            inbox.push(Input::SetAside(place));
        });
    }

    /// Returns after [`Input::Stop`] or [`Input::StopWanted`], when the log is closed.
    pub fn run(mut self) {
        let mut batch = Vec::new();
        let (mut held, mut resident) = (HeldWork::default(), ResidentMeter::default());
        loop {
            let began = self.clock.now();
            if self.log.progress.take() {
                self.node.handle_disk_progress(began);
            }
            self.cpu.poll().into_iter().for_each(|it| self.node.handle_cpu_use(it));
            self.cpu.poll_seats().into_iter().for_each(|it| self.workers.main.spread_over(it));
            resident.poll().into_iter().for_each(|it| self.node.handle_resident_bytes(it));
            if self.memory.has_changed(|| nodes_on_host(self.node.map(), self.handle.id())) {
                self.node.handle_less_memory(|settings| self.memory.divide(settings));
            }
            self.node.keep_beat(self.pace.calls_for_beat());
            self.node.advance(began);
            self.workers.handed_in.set_node_busy(self.node.is_busy());
            self.dispatch_outputs();
            if self.node.may_stop() {
                return self.finish();
            }

            self.uptimes.update(self.node.uptimes());
            self.event_log.note_round(began.moment, &mut self.node);
            let deadlines =
                self.node.next_deadline().into_iter().chain(self.event_log.next_deadline());
            let release = held.can_release(self.node.takes_work()).then_some(began.moment);
            let deadline =
                deadlines.chain(release).min().and_then(|moment| self.clock.instant(moment));
            self.keepalive.end_round();
            let due = deadline.map(|deadline| deadline.max(Instant::now()));
            std::thread::sleep(self.pace.pause(Instant::now(), deadline));
            self.inbox.take(&mut batch, INPUTS_PER_ADVANCE_MAX, deadline);
            if batch.iter().any(|input| matches!(input, Input::Stop)) {
                return self.finish();
            }
            if let Some(due) = due {
                let was_paused = || self.transport.has_stayed_connected_since(due);
                self.node.handle_suspended(began, due.elapsed(), was_paused);
            }
            self.keepalive.begin_round(|| self.node.pings());
            self.pace.begin_round(Instant::now(), self.node.commit_time(), process_cpu_time);
            let now = self.clock.now();
            let mut moment = began.moment;
            for input in batch.drain(..) {
                // The node's clock must never go back.
                moment = match input {
                    Input::RepeatedPing(_, arrived) => moment.max(self.clock.moment(arrived)),
                    _ => now.moment,
                };
                if let Some(input) = held.admit(input, self.node.takes_work()) {
                    self.handle(Now { moment, ..now }, input);
                }
            }
            for _ in 0..INPUTS_PER_ADVANCE_MAX {
                let Some(input) = held.release(self.node.takes_work()) else { break };
                self.handle(now, input);
            }
        }
    }

    fn finish(mut self) {
        // Waiting for a hung disk would leave the ports open, with no node behind them to answer.
        if !self.node.status().is_disk_hung {
            self.log.finish();
        }
        self.event_log.poll(self.clock.now().moment, &mut self.node);
    }

    fn handle(&mut self, now: Now, input: Input) {
        match input {
            Input::Transport(Event::Packets { from, packets, receipt }) => {
                for packet in packets {
                    self.handle_packet(now, from, packet);
                }
                drop(receipt);
            }
            Input::RepeatedPing(event, _) => self.handle(now, Input::Transport(event)),
            Input::Transport(Event::Unreachable(peer)) => self.node.handle_unreachable(now, peer),
            Input::Transport(Event::Refused(peer)) => self.node.handle_refused(now, peer),
            Input::Transport(Event::RoundTrip(peer, time)) => {
                self.node.handle_round_trip(peer, time)
            }
            Input::Transport(Event::Transferred(peer, bytes, taken)) => {
                self.node.handle_transfer(now, peer, bytes, taken)
            }
            Input::Transport(Event::Arriving(peer, lane)) => {
                self.node.handle_arriving(now, peer, lane)
            }
            Input::Synced(number) => self.node.handle_synced(now, number),
            Input::BatchDone(batch) => self.node.handle_batch_done(now, batch),
            Input::JobDone(done) => {
                if done.is_large_step() {
                    self.keepalive.expect_large_record(self.node.pings());
                }
                self.node.handle_job_done(now, done);
            }
            Input::Flushed(done) => self.node.handle_flushed(now, done),
            Input::SetAside(place) => self.node.handle_set_aside(now, place),
            Input::Request { id, request, responder } => {
                self.responders.insert(id, responder);
                self.node.handle_request(now, id, request);
            }
            Input::CancelRequest(id) => {
                self.responders.remove(&id);
                self.node.cancel_request(id);
            }
            Input::CheckpointsWanted(groups) => self.node.handle_checkpoints_wanted(groups),
            Input::DiskSpace(space) => self.node.handle_disk_space(now, space),
            Input::Room(room) => self.node.handle_room(now, room),
            Input::StopWanted => self.node.handle_stop_wanted(now),
            Input::Stop => {}
        }
    }

    fn handle_packet(&mut self, now: Now, from: NodeId, packet: Encoded) {
        if packet
            .bodies
            .iter()
            .chain([&packet.head])
            .any(|part| part.len() >= keepalive::PACKET_BYTES_MIN)
        {
            self.keepalive.expect_large_record(self.node.pings());
        }
        match packet.decode() {
            Ok(packet) => {
                self.pace.count(from, packet.item_count());
                self.node.handle_packet(now, from, packet);
            }
            Err(error) => {
                tracing::warn!("{from} sent what cannot be read: {error}");
                self.node.handle_unreachable(now, from);
            }
        }
    }

    fn dispatch_outputs(&mut self) {
        if let Some(limits) = self.node.poll_long_steps_max() {
            self.workers.steps.limit(limits);
        }
        let mut packets = Vec::new();
        while let Some(output) = self.node.poll_output() {
            match output {
                Output::Send { to, lane, packet } => packets.push((to, lane, Encoded::of(packet))),
                Output::Store { number, writes } => self.log.store(number, writes),
                Output::Map(map) => self.adopt(map),
                Output::MapTrust(trust) => drop(self.map_trusts.send_replace(trust)),
                Output::StartFrom(map) => self.start_from(&map),
                Output::Forked(map) => self.start_afresh(&map),
                Output::ForeignMap(from) => tracing::warn!(
                    event = "foreign_map",
                    "{from} has a map from another history of this cluster, with other nodes, places or \
                     replicas, so it is ignored. It may have writes that no other node has. To keep \
                     them, start the machines that were put back on their latest disks. To give them \
                     up, stop {from}, and move its data aside"
                ),
                Output::SetAside { place, state } => self.set_aside(place, state),
                Output::Bookmark(bookmark) => {
                    halt_if_stale(self.bookmark.keep(bookmark, self.node.map().version))
                }
                Output::Restored => {
                    halt_if_stale(self.bookmark.discard());
                    tracing::error!(
                        event = "restored",
                        "this machine has been put back to an earlier state while the node was \
                         running, so the node restarts itself, and catches up from its peers"
                    );
                    process::restart([])
                }
                Output::Exchange(it) => self.handle.exchanges().start(self.handle.clone(), it),
                Output::Concluded(launch) => self.handle.exporter().offer(*launch),
                Output::Removed => self.removed.notify_one(),
                Output::OutOfReach { detoured, silent } => {
                    logging::tell_of_reach(self.node.map(), detoured, silent)
                }
                Output::Run(batch) => self.workers.run_batch(batch, Arc::clone(&self.inbox)),
                Output::Job(job) => self.workers.run(job, Arc::clone(&self.inbox)),
                Output::Flush(flush) => self.store.flush(flush, Arc::clone(&self.inbox)),
                Output::Respond { id, response } => {
                    if let Some(responder) = self.responders.remove(&id) {
                        // The caller may have given up a moment ago.
                        let _ = responder.send(response);
                    }
                }
            }
        }
        // The packets are sent together, so that the network thread is woken only once.
        packets.into_iter().for_each(|(to, lane, packet)| self.transport.send(to, lane, packet));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use waypoint_compiler::Sources;
    use waypoint_config::InitOptions;
    use waypoint_machine::{Budget, Manifest, Module};
    use waypoint_node::{Request, Settings, Stored};
    use waypoint_place::{Command, LaunchKey, Limits, NewLaunch, Terms};

    use super::*;

    /// Runs a cluster of one node on this thread, and returns the first long step of the program.
    fn first_long_step(source: &str) -> Job {
        let files = [("test.py".to_owned(), source.to_owned())];
        let sources = Sources::in_memory("test.py", files);
        let modules = waypoint_compiler::build(&sources, Budget::default()).unwrap().modules;
        let manifest = Manifest { modules: modules.iter().map(Module::hash).collect() };
        let modules = modules.iter().map(|module| module.bytes().clone()).collect();

        let root = tempfile::tempdir().unwrap();
        let cluster = Cluster::init(&root.path().join("c"), &InitOptions::new(1, 1)).unwrap();
        let (map, place, mut now) = (cluster.map().clone(), PlaceId(0), Now::default());
        let mut node =
            Node::new(Settings::default(), NodeId(0), map, Stored::default(), [0; 32], now)
                .unwrap();
        node.handle_request(now, RequestId(0), Request::PutProgram { manifest, modules });
        let mut first_map = None;
        for _ in 0..1000 {
            node.handle_request(now, RequestId(2), Request::Found(first_map.take()));
            node.advance(now);
            while let Some(output) = node.poll_output() {
                match output {
                    Output::Store { number, .. } => node.handle_synced(now, number),
                    Output::Respond {
                        response: Response::Founding { disk: Some(disk), .. },
                        ..
                    } => {
                        first_map =
                            cluster.map().founded_on(&[(NodeId(0), disk)].into()).map(Arc::new);
                    }
                    Output::Job(job) if job.is_step() && !job.is_short_step() => return job,
                    Output::Job(job) => node.handle_job_done(now, job.run()),
                    Output::Respond {
                        response: Response::ProgramStored { program, .. }, ..
                    } => {
                        let terms = Arc::new(Terms {
                            launch: LaunchKey { batch: "b".into(), id: "a".into() },
                            home: place,
                            program,
                            limits: Limits::default(),
                            tables: None,
                            tracing: Default::default(),
                            on_failure: Default::default(),
                            options: Vec::new(),
                        });
                        let command = Command::Launch(NewLaunch::new(terms, "[]".into()));
                        node.handle_request(now, RequestId(1), Request::Command { place, command });
                    }
                    _ => {}
                }
            }
            now.moment = now.moment + Duration::from_millis(20);
        }
        panic!("the program has no long step");
    }

    /// Hands the step in on another thread. Returns the node's input, and a channel that closes once the
    /// worker is free again.
    fn run_on_a_worker(step: Job) -> (Input, mpsc::Receiver<()>) {
        let (done, inbox) = (step.run(), Arc::new(Inbox::default()));
        let ((busy, is_busy), worker_inbox) = (mpsc::channel(), Arc::clone(&inbox));
        std::thread::spawn(move || {
            Arc::new(HandedIn::new(u64::MAX)).run(|| done, worker_inbox);
            drop(busy);
        });
        let mut inputs = Vec::new();
        inbox.take(&mut inputs, 1, None);
        (inputs.remove(0), is_busy)
    }

    #[test]
    fn a_worker_waits_until_the_place_has_taken_a_large_step_but_not_a_small_one() {
        use mpsc::RecvTimeoutError::{Disconnected, Timeout};
        let step_that_keeps = |bytes: usize| {
            first_long_step(&format!(
                "from waypoint import sleep\n\
                 def main():\n    for _ in range(10_000): bytes(32_000)\n    \
                 cargo = 'x' * {bytes}\n    sleep(1)\n    return len(cargo)\n"
            ))
        };
        let (input, is_busy) = run_on_a_worker(step_that_keeps(20 << 20));
        assert_eq!(is_busy.recv_timeout(Duration::from_millis(500)), Err(Timeout));
        // It may yet wait long among its replica's inputs.
        let Input::JobDone(done) = input else { panic!() };
        assert_eq!(is_busy.recv_timeout(Duration::from_millis(100)), Err(Timeout));
        drop(done);
        assert_eq!(is_busy.recv_timeout(Duration::from_secs(120)), Err(Disconnected));

        let (_input, is_busy) = run_on_a_worker(step_that_keeps(1));
        assert_eq!(is_busy.recv_timeout(Duration::from_secs(120)), Err(Disconnected));
    }
}
