//! A group of replicas with nothing around them but disks and a network, which a test controls.
//!
//! Messages and syncs take no time. Everything that the replicas say, write and become is recorded in a
//! transcript, in which `2.5` is the log position with term 2 and index 5.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write as _;
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use expect_test::Expect;
use waypoint_map::{
    ClusterMap, Configuration, Incarnation, NodeEntry, NodeId, Position, SlotAssignment,
};
use waypoint_place::{Command, Moment, PlaceId, Reply, State, Timestamp};

use crate::disk::{Entry, Stored, Write};
use crate::flush::{Flush, Flushed, Store};
use crate::job::{Done, Job};
use crate::packet::{Call, ExclusionMessage, Item, Notice, RaftMessage};
use crate::replica::{Input, Output, Replica, RunSummary, View};
use crate::request_id::RequestId;
use crate::settings::Settings;
use crate::topology::{NodeState, Topology};

pub const PLACE: PlaceId = PlaceId(0);

type Filter = dyn FnMut(u32, u32, &Item) -> bool;

pub struct Group {
    now: Moment,
    settings: Arc<Settings>,
    map: ClusterMap,
    hosts: BTreeMap<NodeId, Host>,
    /// Links that lose everything, in both directions. Each end counts the other as dead.
    cuts: BTreeSet<(NodeId, NodeId)>,
    /// Picks the items that are lost by other links, given their sender and receiver.
    is_dropped: Box<Filter>,
    /// Otherwise the time of day stands still, which a leader records whenever it has a turn.
    pub has_wall_clocks: bool,
    starts: u8,
    calls: u64,
    transcript: String,
}

#[derive(Default)]
struct Host {
    disk: Stored,
    /// The map that the node has stored, if it is not the first.
    map: Option<ClusterMap>,
    /// What the node will find that it has lost, at its next start.
    lost: Option<Position>,
    /// Whether it refuses connections.
    has_crashed: bool,
    process: Option<Process>,
}

struct Process {
    replica: Replica,
    incarnation: Incarnation,
    summary: RunSummary,
    inputs: Vec<Input>,
    is_disk_stalled: bool,
    /// Writes that are not synced, and the outputs that wait for them, in order.
    unsynced: Vec<Output>,
}

fn topology_of(map: &ClusterMap) -> Topology {
    let mut topology = Topology::new(Arc::new(map.clone()), BTreeSet::new());
    // Otherwise every transcript would begin with the record that raises its place's version.
    Arc::get_mut(&mut topology.directory).unwrap().cluster_version = waypoint_place::BASE_VERSION;
    topology
}

impl Group {
    /// A place on the nodes 0, 1 and 2 of four. None of them is running.
    pub fn new() -> Group {
        let node = |number| NodeEntry { name: format!("n{number}"), ..Default::default() };
        let mut map = ClusterMap::new((0..4).map(node).collect(), 1, 100);
        map.places[0].replicas = (0..3).map(NodeId).collect();
        Group {
            now: Moment::default(),
            settings: Arc::default(),
            hosts: map.node_ids().map(|id| (id, Host::default())).collect(),
            map,
            cuts: BTreeSet::new(),
            is_dropped: Box::new(|_, _, _| false),
            has_wall_clocks: false,
            starts: 0,
            calls: 0,
            transcript: String::new(),
        }
    }

    /// A group that node 0 has led for a while, with an empty transcript. Node 2 is its lazy follower.
    pub fn led_by_first() -> Group {
        let mut group = Group::new();
        (0..3).for_each(|node| group.start(node));
        group.run_for(4000);
        group.skip();
        group
    }

    pub fn start(&mut self, node: u32) {
        let id = NodeId(node);
        self.starts += 1;
        self.host(node).has_crashed = false;
        let (incarnation, seed) = (Incarnation([self.starts; 8]), [self.starts; 32]);
        let (mut disk, store) = (self.disk(node).clone(), self.disk(node).store.clone());
        disk.open_states(&store).unwrap();
        disk.finish_checkpoints();
        let generation = store.spaces().last().map(|it| it.generation).unwrap_or_default();
        let stored = disk.groups.remove(&PLACE.into()).unwrap_or_default();
        let state = match stored.checkpoint {
            Some(_) => Replica::stored_state(&self.map, PLACE.into(), &stored).unwrap(),
            // This has today's version, so that the transcripts need not begin with the record that raises it.
            None => State::new(PLACE, self.map.initial_capacity, &self.map.first_tables(PLACE))
                .in_cluster_of(self.map.first_places)
                .into(),
        };
        let lost = self.host(node).lost.take();
        let view = View { incarnation, ..self.view(id) };
        self.host(node).process = Some(Process {
            replica: Replica::open(&view, PLACE.into(), &stored, state, lost, seed)
                .unwrap()
                .after_generation(generation),
            incarnation,
            summary: RunSummary::default(),
            inputs: Vec::new(),
            is_disk_stalled: false,
            unsynced: Vec::new(),
        });
        for peer in self.running().into_iter().filter(|peer| *peer != id) {
            self.give(peer.0, Input::PeerRestarted(id));
            self.give(peer.0, Input::PeerRevived(id));
        }
    }

    /// Cuts the node's power, so that it also loses its unsynced writes.
    pub fn kill(&mut self, node: u32) {
        self.host(node).process = None;
    }

    /// Ends the node's process, which its peers notice.
    pub fn crash(&mut self, node: u32) {
        (self.host(node).process, self.host(node).has_crashed) = (None, true);
    }

    /// Makes the node store a map in which the place has this configuration, and opens, reconfigures or
    /// deletes its replica to match. A node that is down and remains a member stays down.
    pub fn adopt(&mut self, node: u32, configuration: &Configuration) {
        self.adopt_with_unfilled(node, configuration, None);
    }

    pub fn adopt_with_unfilled(
        &mut self,
        node: u32,
        configuration: &Configuration,
        unfilled: Option<NodeId>,
    ) {
        let (id, mut map) = (NodeId(node), self.map.clone());
        let was_member = self.view(id).topology.map.configuration(PLACE).has_member(id);
        let Configuration { epoch, ref replicas, arrival } = *configuration;
        map.places[0].replicas.clone_from(replicas);
        map.slot_assignments
            .insert(PLACE.0, SlotAssignment { epoch, arrival, unfilled, ..Default::default() });
        self.host(node).map = Some(map);
        self.note(id, &format!("enters epoch {epoch}"));
        if !configuration.has_member(id) {
            (self.host(node).process, self.host(node).disk) = Default::default();
        } else if !was_member {
            self.start(node);
        } else if self.host(node).process.is_some() {
            self.update(node, Replica::reassign_slots);
        }
    }

    pub fn disk(&mut self, node: u32) -> &mut Stored {
        &mut self.host(node).disk
    }

    /// Stops the node and empties its disk. `lost` is what its watermark will say, if it has one.
    pub fn empty(&mut self, node: u32, lost: Option<Position>) -> Stored {
        (self.host(node).process, self.host(node).lost) = (None, lost);
        take(self.disk(node))
    }

    pub fn stall_disk(&mut self, node: u32, is_stalled: bool) {
        self.process(NodeId(node)).is_disk_stalled = is_stalled;
    }

    pub fn cut(&mut self, a: u32, b: u32) {
        self.cuts.extend([(NodeId(a), NodeId(b)), (NodeId(b), NodeId(a))]);
    }

    /// Loses the items that the filter picks, although both ends count each other as alive.
    pub fn drop_if(&mut self, filter: impl FnMut(u32, u32, &Item) -> bool + 'static) {
        self.is_dropped = Box::new(filter);
    }

    pub fn heal(&mut self) {
        for (node, peer) in take(&mut self.cuts) {
            self.give(node.0, Input::PeerRevived(peer));
        }
    }

    pub fn give(&mut self, node: u32, input: Input) {
        if let Some(process) = &mut self.host(node).process {
            process.inputs.push(input);
        }
    }

    /// Sends the node a command that needs a record, as a client at that node would.
    pub fn write(&mut self, node: u32) {
        self.calls += 1;
        let call = Call { incarnation: Incarnation::default(), id: RequestId(self.calls) };
        let command = Command::CreateTable(format!("table-{}", self.calls).into());
        self.give(node, Input::Command { from: NodeId(node), call, at: PLACE, command });
    }

    pub fn read(&mut self, node: u32) {
        self.calls += 1;
        let call = Call { incarnation: Incarnation::default(), id: RequestId(self.calls) };
        let command = Command::KnowsBatch("batch".into());
        self.give(node, Input::Command { from: NodeId(node), call, at: PLACE, command });
    }

    /// Sends a write to every node, and returns whether one of them confirms it within a second.
    pub fn confirms_a_write(&mut self) -> bool {
        self.skip();
        self.running().into_iter().for_each(|node| self.write(node.0));
        self.run_for(1000);
        take(&mut self.transcript).contains("confirms write")
    }

    /// Calls a method of the node's replica, as its node would.
    pub fn update<T>(&mut self, node: u32, call: impl FnOnce(&mut Replica, &View) -> T) -> T {
        let view = self.view(NodeId(node));
        call(&mut self.process(NodeId(node)).replica, &view)
    }

    /// Runs the replicas until this many milliseconds have passed.
    pub fn run_for(&mut self, milliseconds: u64) {
        let end = self.now + Duration::from_millis(milliseconds);
        loop {
            while self.running().into_iter().fold(false, |busy, id| self.run(id) | busy) {}
            let processes = self.hosts.values().filter_map(|host| host.process.as_ref());
            match processes.filter_map(|it| it.summary.deadline).min().filter(|due| *due <= end) {
                Some(due) => self.now = self.now.max(due),
                None => return self.now = end,
            }
        }
    }

    // `UPDATE_EXPECT` saves rewriting transcripts by hand, here and in other crates. It is off
    // because the tests then accept any change. No journal entry covers it, and its gain was not
    // measured.
    /// Checks what has happened since the last check. To update a test's text after a deliberate
    /// change, run it with `UPDATE_EXPECT=1`, and read the difference.
    pub fn expect(&mut self, expected: Expect) {
        expected.assert_eq(&take(&mut self.transcript));
    }

    pub fn skip(&mut self) {
        self.transcript.clear();
    }

    fn host(&mut self, node: u32) -> &mut Host {
        self.hosts.get_mut(&NodeId(node)).unwrap()
    }

    fn process(&mut self, id: NodeId) -> &mut Process {
        self.host(id.0).process.as_mut().expect("the node is running")
    }

    fn running(&self) -> Vec<NodeId> {
        self.hosts.iter().filter(|(_, host)| host.process.is_some()).map(|(id, _)| *id).collect()
    }

    fn view(&self, me: NodeId) -> View {
        let state_of = |id: NodeId, host: &Host| {
            let is_alive = id == me || (host.process.is_some() && !self.cuts.contains(&(me, id)));
            let alive_since = is_alive.then_some(Moment::default());
            NodeState { alive_since, has_crashed: host.has_crashed, ..NodeState::default() }
        };
        let nodes: Vec<_> =
            self.hosts.iter().map(|(id, host)| (*id, state_of(*id, host))).collect();
        let map = self.hosts[&me].map.as_ref().unwrap_or(&self.map);
        let wall_clock = Timestamp(if self.has_wall_clocks { self.now.0 } else { 0 });
        View {
            has_readers: false,
            me,
            incarnation: self.hosts[&me]
                .process
                .as_ref()
                .map(|it| it.incarnation)
                .unwrap_or_default(),
            nonce: Incarnation::default(),
            lineage: crate::packet::Lineage::Begun(Incarnation::default()),
            now: self.now,
            synced: Default::default(),
            wall_clock,
            uptimes: None,
            wall_clocks_heard: Some([wall_clock; 2]),
            settings: self.settings.clone(),
            topology: Arc::new(topology_of(map)),
            map_freshness: Default::default(),
            backstop: &(),
            programs: Default::default(),
            programs_coming: Vec::new(),
            hints: Default::default(),
            nodes,
            slowdown: 1,
            followers: Default::default(),
            pressure: Default::default(),
            owners_load_percent: Default::default(),
            batches_load_percent: Vec::new(),
            turns_max: 1,
        }
    }

    /// Runs one replica once, and returns whether it had any input or output.
    fn run(&mut self, id: NodeId) -> bool {
        let view = self.view(id);
        let process = self.process(id);
        let inputs = take(&mut process.inputs);
        let had_inputs = !inputs.is_empty();
        inputs.into_iter().for_each(|input| process.replica.handle(&view, input));
        let now = process.replica.advance(&view);
        let before = std::mem::replace(&mut process.summary, now.clone());
        let mut outputs = take(&mut process.unsynced);
        let held = if process.is_disk_stalled { outputs.len() } else { 0 };
        outputs.extend(std::iter::from_fn(|| process.replica.poll_output()));
        let is_busy = had_inputs || outputs.len() > held;
        if now.has_caught_up && !before.has_caught_up {
            self.note(id, "has recovered");
        }
        match (before.leading_term, now.leading_term) {
            (before, Some(term)) if before != Some(term) => {
                self.note(id, &format!("leads term {term}"))
            }
            (Some(_), None) => self.note(id, "steps down"),
            _ => {}
        }
        outputs.into_iter().for_each(|output| self.carry_out(id, output));
        is_busy
    }

    fn carry_out(&mut self, id: NodeId, output: Output) {
        let process = self.process(id);
        let must_wait = match output {
            Output::Write(_) | Output::WriteInBackground(_) => process.is_disk_stalled,
            Output::SendOnceSynced(..) | Output::AwaitSync(_) => !process.unsynced.is_empty(),
            _ => false,
        };
        if must_wait {
            return process.unsynced.push(output);
        }
        match output {
            Output::Send(to, item) | Output::SendOnceSynced(to, item) => self.send(id, to, item),
            Output::Write(write @ Write::Provenance { .. }) => self.disk(id.0).apply(write),
            // What a leader stores of its own term matters only to a salvage.
            Output::Write(write @ Write::HardState { term, led_term, .. }) if term == led_term => {
                self.disk(id.0).apply(write)
            }
            Output::Write(write) | Output::WriteInBackground(write) => {
                self.note(id, &format!("syncs {}", describe_write(&write)));
                self.disk(id.0).apply(write);
            }
            Output::AwaitSync(number) => self.give(id.0, Input::Synced(number)),
            Output::WantPermit(permit) => self.give(id.0, Input::Permit(permit)),
            Output::Flush(part) => {
                let generation = part.generation;
                let mut done = Flush::of(PLACE.into(), part).run(&mut self.disk(id.0).store);
                let outcome = done.0.remove(0).1.unwrap();
                self.give(id.0, Input::Flushed(Box::new(Flushed { generation, outcome })));
            }
            Output::Job(work) => match Job(work).run().0 {
                Done::PagesRead(read) => self.give(id.0, Input::PagesRead(read)),
                _ => panic!("these tests run no agents"),
            },
            _ => {}
        }
    }

    fn send(&mut self, from: NodeId, to: NodeId, item: Item) {
        let is_dropped = (self.is_dropped)(from.0, to.0, &item);
        let (text, input) = match item {
            Item::Raft { epoch, term, message, clock, history, .. } => (
                describe_message(term, &message),
                Input::Raft { from, epoch, term, message, clock, history },
            ),
            Item::Question { epoch, nonce, .. } => {
                ("recovery question".to_owned(), Input::Question { from, epoch, nonce })
            }
            Item::Answer { epoch, answer, stance, .. } => {
                let text = format!("term {}, log ends at {}", answer.term, at(answer.position));
                let vouched = stance.excluded.filter(|_| stance.vouches);
                let more = vouched.map(|node| format!(", you had excluded {node}"));
                (
                    text + &more.unwrap_or_default(),
                    Input::Answer {
                        from,
                        epoch,
                        answer,
                        stance,
                        terms: Default::default(),
                        doubt: crate::exclusion::Doubt::IfDataIsLost,
                    },
                )
            }
            Item::Exclusion { epoch, message, .. } => (
                describe_exclusion(message),
                Input::Exclusion { from, epoch, message, warrants: [].into() },
            ),
            Item::OtherHistory { epoch, history, .. } => {
                ("other history".to_owned(), Input::OtherHistory { from, epoch, history })
            }
            Item::Notice { notice, .. } if notice != Notice::Working => {
                (format!("{notice:?}"), Input::Notice { from, notice })
            }
            Item::Reply { call, reply: Reply::KnowsBatch(_) } => {
                return self.note(from, &format!("answers read {}", call.id.0));
            }
            Item::Reply { call, .. } => {
                return self.note(from, &format!("confirms write {}", call.id.0));
            }
            _ => return,
        };
        let is_lost =
            is_dropped || self.cuts.contains(&(from, to)) || self.hosts[&to].process.is_none();
        self.note(from, &format!("-> {to}: {text}{}", if is_lost { " (lost)" } else { "" }));
        if !is_lost {
            self.give(to.0, input);
        }
    }

    fn note(&mut self, id: NodeId, text: &str) {
        writeln!(self.transcript, "{} ms: {id} {text}", self.now.0 / 1000).unwrap();
    }
}

fn at(position: Position) -> String {
    format!("{}.{}", position.term, position.index)
}

fn list(entries: &[Entry]) -> String {
    let positions = entries.iter().map(|it| at(Position { term: it.term, index: it.index }));
    format!("[{}]", positions.collect::<Vec<_>>().join(" "))
}

fn describe_write(write: &Write) -> String {
    match write {
        Write::Entries { entries, .. } => list(entries),
        Write::HardState { term, vote: Some(vote), .. } => format!("term {term}, vote for {vote}"),
        Write::HardState { term, .. } => format!("term {term}"),
        Write::Checkpoint { term, index, .. } => format!("a checkpoint at {term}.{index}"),
        Write::Exclusion { promises, .. } => match promises.pacts.first() {
            Some(pact) if promises.vouches => format!("that it vouches for {}", pact.ally),
            Some(pact) => format!("that it listens only to {}", pact.ally),
            None => "that it listens to all".to_owned(),
        },
        other => format!("{other:?}"),
    }
}

fn describe_exclusion(message: ExclusionMessage) -> String {
    match message {
        ExclusionMessage::Propose(_, Some(node)) => format!("exclude {node}?"),
        ExclusionMessage::Propose(_, None) => "release me".to_owned(),
        ExclusionMessage::Pledge(_, it) => format!("pledge, log ends at {}", at(it.position)),
        ExclusionMessage::Refuse(..) => "refusal".to_owned(),
        other => format!("{other:?}"),
    }
}

fn describe_message(term: u64, message: &RaftMessage) -> String {
    let vote = |is_pre_vote: &bool| if *is_pre_vote { "pre-vote" } else { "vote" };
    match message {
        RaftMessage::Append { after, entries, commit, .. } => {
            format!("append {} after {}, commit {commit}", list(entries), at(*after))
        }
        RaftMessage::Appended { index, .. } => format!("has {index}"),
        RaftMessage::NotAppended { index, .. } => format!("lacks {index}"),
        RaftMessage::Heartbeat { round: round @ 1.., .. } => format!("round {round}"),
        RaftMessage::HeartbeatHeard { round: round @ 1.., .. } => format!("heard round {round}"),
        RaftMessage::Heartbeat { commit, .. } => format!("heartbeat, commit {commit}"),
        RaftMessage::HeartbeatHeard { .. } => "heard".to_owned(),
        RaftMessage::Snapshot(part) => {
            let kind = if part.page.is_some() { "page" } else { "probe before page" };
            format!("snapshot at {}, {kind} {}", at(part.position), part.number)
        }
        RaftMessage::WantPages(wanted) => {
            let gap = if wanted.gap_in_pass.is_some() { ", and a gap" } else { "" };
            format!("has {} pages{gap}", wanted.received)
        }
        RaftMessage::WantVote { is_pre_vote, last } => {
            format!("wants {} in term {term}, log ends at {}", vote(is_pre_vote), at(*last))
        }
        RaftMessage::Vote { is_pre_vote, is_granted } => {
            format!("{} {}", if *is_granted { "grants" } else { "refuses" }, vote(is_pre_vote))
        }
        RaftMessage::Preload(_) => panic!("these tests run no agents"),
        RaftMessage::TimeoutNow => "campaign now".to_owned(),
    }
}
