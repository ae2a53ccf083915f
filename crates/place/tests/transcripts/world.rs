//! The places, the wire between them, and the clock. Nothing happens unless the test says so.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use serde_json::Value;
use waypoint_compiler::Sources;
use waypoint_machine::{Answer, Budget, Program, ProgramHash, TableOperation};
use waypoint_place::{
    Backstop, Body, Cargo, Command, Context, Directory, Hints, LaunchKey, Limits, Listing,
    MapFreshness, Message, Moment, NewLaunch, Outcome, Output, Place, PlaceId, Reply, Room,
    Standing, State, Step, Stepped, Summary, Terms, Ticket, Timestamp, Uptime, Uptimes,
};

/// The registrar and the home of every launch.
pub const HOME: PlaceId = PlaceId(0);
/// Where `launch` sends `main` before its first line, so that its home is another place.
pub const A: PlaceId = PlaceId(1);
pub const B: PlaceId = PlaceId(2);

pub const CAPACITY: u64 = 1000;
const PREAMBLE: &str = "from waypoint import agent, spawn, me, go, travel, here, ref, send, \
    receive, sleep, now, rebind, move, AgentFailed, Deadlock, Gone, Moved\n\
    stock = rebind('stock')\n";

pub struct World {
    places: Vec<Place>,
    /// Each applies its leader's records, and must come to the same state.
    followers: Vec<Place>,
    /// The records that each follower has yet to apply.
    unapplied: [Vec<Bytes>; 3],
    pub stores: [crate::flushing::Flushing; 3],
    /// Whether long steps wait for `unpark`.
    pub parks_steps: bool,
    pub parked: Vec<Step>,
    /// The attempts on outside resources that have left, oldest first.
    pub exchanges: VecDeque<Box<waypoint_place::Exchange>>,
    pub loses_hints: bool,
    /// From then on they arrive in any case.
    hints_return_at: Option<Moment>,
    /// Whether no follower answers the heartbeats that confirm a read.
    pub lacks_quorums: bool,
    /// Whether programs lack the name by which a library shows that it has `Cancelled`.
    pub builds_without_cancelled: bool,
    /// Whether programs look as if they came from a release whose `now()` moved within a step.
    pub builds_with_moving_time: bool,
    /// The prelude has no `_Plan`.
    pub builds_without_plans: bool,
    pub builds_with_still_time: bool,
    pub builds_without_marks: bool,
    /// What is sent to it is lost.
    pub unreachable: Option<PlaceId>,
    /// What is sent from it is lost.
    pub mute: Option<PlaceId>,
    /// What is sent from the first to the second is lost.
    pub severed: Option<(PlaceId, PlaceId)>,
    /// All that have been committed, oldest first.
    pub records: Vec<(PlaceId, Bytes)>,
    /// How much each place's node can hold, as a function of the size of the place.
    pub room: fn(PlaceId, u64) -> Room,
    /// Whether `room` is given the size of all the places together.
    pub shares_nodes: bool,
    /// Whether `room` is told only of the work under way, as by a real node. Otherwise it is told of whole states.
    pub counts_only_work: bool,
    /// The most that it has been told of.
    pub peak_counted_bytes: u64,
    /// The largest that the committed state of any place has been.
    pub peak_bytes: u64,
    pub peak_uncommitted_bytes: usize,
    /// How long the next commit takes.
    pub commit_time: Duration,
    around: Surroundings,
    /// Sent and not yet delivered, oldest first.
    pub wire: VecDeque<Message>,
    replies: HashMap<Ticket, Reply>,
    /// Numbers both tickets and leaders.
    counter: u64,
}

struct Surroundings {
    backstop: &'static dyn Backstop,
    now: Moment,
    hints: Hints,
    load_percent: usize,
    owners_load_percent: Vec<(waypoint_place::Tenant, usize)>,
    batches_load_percent: Vec<(waypoint_place::BatchTag, usize)>,
    does_without_witnesses: bool,
    slowdown: u32,
    short_of_room: Option<PlaceId>,
    convoys_at: Option<PlaceId>,
    rooms: [Room; 3],
    /// The disks that each place shares with no other.
    own_disks: [Option<waypoint_place::Headroom>; 3],
    /// How far ahead the wall clock of each place is.
    skews: [Duration; 3],
    /// Whether each place's node has heard those clocks. Otherwise all that it has heard agree with its own.
    hears_skews: bool,
    /// Whether the places are on a cluster's only node.
    is_alone: bool,
    uptimes: Uptimes,
    directory: Arc<Directory>,
    /// What the home's node has instead.
    old_directory: Option<Arc<Directory>>,
    /// With none, every directory is confirmed at every moment.
    map_freshness: Option<MapFreshness>,
    programs: waypoint_place::Programs,
}

impl Surroundings {
    fn context(&self, at: PlaceId) -> Context<'_> {
        let wall_clock = Timestamp((self.now + self.skews[at.0 as usize]).0);
        let mut all = self.skews.map(|skew| Timestamp((self.now + skew).0));
        all.sort_unstable();
        let heard = if self.hears_skews { [all[0], all[2]] } else { [wall_clock; 2] };
        Context {
            now: self.now,
            wall_clock,
            wall_clocks_heard: (!self.is_alone).then_some(heard),
            uptimes: Some(&self.uptimes),
            directory: self
                .old_directory
                .as_ref()
                .filter(|_| at == HOME)
                .unwrap_or(&self.directory),
            map_freshness: self.map_freshness.unwrap_or(MapFreshness {
                confirmed_at: Some(self.now),
                ..MapFreshness::default()
            }),
            programs: &self.programs,
            needs_witnesses: !self.does_without_witnesses,
            has_other_nodes: true,
            hints: &self.hints,
            load_percent: self.load_percent,
            is_impaired: false,
            owners_load_percent: &self.owners_load_percent,
            batches_load_percent: &self.batches_load_percent,
            is_thread_busy: false,
            has_room_for_paused_steps: true,
            convoy_backlog_min: if self.convoys_at == Some(at) { 0 } else { usize::MAX },
            transit: Duration::ZERO,
            slowdown: self.slowdown,
            backstop: self.backstop,
            is_short_of_room: self.short_of_room == Some(at),
            holds_starts: false,
            room: self.rooms[at.0 as usize],
            hosts: &self.own_disks[at.0 as usize],
            is_short_of_disk: false,
        }
    }
}

pub fn the_launch() -> LaunchKey {
    LaunchKey { batch: "batch".into(), id: "launch".into() }
}

impl World {
    pub fn new() -> World {
        World::beginning_with(3)
    }

    pub fn at_version(version: u8) -> World {
        let mut world = World::new();
        world.edit_directory(|it| it.cluster_version = version);
        [HOME, A, B].into_iter().for_each(|place| world.fail_over(place));
        world
    }

    /// The places after this many count as added later.
    pub fn beginning_with(first_places: u32) -> World {
        let listing = |name: &str| Listing { name: name.to_owned(), standing: Standing::Open };
        let directory = Arc::new(Directory::new(["home", "a", "b"].map(listing).into(), 1));
        let place = |id| {
            Place::new(State::new(id, CAPACITY, &["stock".into()]).in_cluster_of(first_places))
        };
        let mut world = World {
            stores: Default::default(),
            places: [HOME, A, B].map(place).into(),
            followers: [HOME, A, B].map(place).into(),
            unapplied: Default::default(),
            parks_steps: false,
            parked: Vec::new(),
            exchanges: VecDeque::new(),
            loses_hints: false,
            hints_return_at: None,
            lacks_quorums: false,
            builds_without_cancelled: false,
            builds_with_moving_time: false,
            builds_without_plans: false,
            builds_with_still_time: false,
            builds_without_marks: false,
            unreachable: None,
            mute: None,
            severed: None,
            records: Vec::new(),
            room: |_, _| Room::default(),
            shares_nodes: false,
            counts_only_work: false,
            peak_counted_bytes: 0,
            peak_bytes: 0,
            peak_uncommitted_bytes: 0,
            commit_time: Duration::ZERO,
            around: Surroundings {
                backstop: &(),
                now: Moment(0),
                hints: Hints::default(),
                load_percent: 0,
                owners_load_percent: Vec::new(),
                batches_load_percent: Vec::new(),
                does_without_witnesses: false,
                slowdown: 1,
                short_of_room: None,
                convoys_at: None,
                rooms: Default::default(),
                own_disks: Default::default(),
                skews: Default::default(),
                hears_skews: false,
                is_alone: false,
                uptimes: Uptimes::new(Uptime { boot: 0, micros: 0 }, &[], Moment(0)),
                directory,
                old_directory: None,
                map_freshness: None,
                programs: HashMap::default(),
            },
            wire: VecDeque::new(),
            replies: HashMap::default(),
            counter: 0,
        };
        [HOME, A, B].into_iter().for_each(|place| world.fail_over(place));
        world
    }

    /// Runs a program to its end, with nothing going wrong around it.
    pub fn run(limits: Limits, source: &str) -> Arc<Outcome> {
        let mut world = World::new();
        world.launch(limits, source);
        world.finish()
    }

    pub fn launch(&mut self, limits: Limits, source: &str) {
        self.launch_with(limits, source, "[]");
    }

    pub fn launch_with(&mut self, limits: Limits, source: &str, arguments: &'static str) {
        let (head, main) = source.split_once("def main(").expect("there is a `main`");
        let (parameters, body) = main.split_once("):").expect("it has a body");
        let first = if body.starts_with('\n') { "\n    travel('a')" } else { " travel('a');" };
        let source = format!("{head}def main({parameters}):{first}{body}");
        let launch = self.new_launch(limits, &source, arguments);
        assert_eq!(self.submit(launch), Reply::Done);
    }

    /// Gives the launch to its registrar, and lets only that place, the launch's home and any witness talk.
    pub fn submit(&mut self, launch: NewLaunch) -> Reply {
        let places = [HOME, self.around.directory.resolve(HOME), launch.terms.home];
        let ticket = self.tell(HOME, Command::Launch(launch));
        self.work(self.around.directory.resolve(HOME));
        loop {
            if let Some(reply) = self.reply(ticket) {
                return reply;
            }
            let is_copy = |it: &Message| {
                it.from == places[1]
                    && matches!(it.body, Body::Offer { cargo: Cargo::Letter(_), .. })
            };
            let is_theirs = |it: &Message| places.contains(&it.to) || is_copy(it);
            let index = self.wire.iter().position(is_theirs).expect("the launch is under way");
            let message = self.wire.remove(index).unwrap();
            self.deliver(&message);
        }
    }

    pub fn new_launch(
        &mut self,
        limits: Limits,
        source: &str,
        arguments: &'static str,
    ) -> NewLaunch {
        let files = [("test.py".to_owned(), format!("{PREAMBLE}{source}"))];
        let has_older_nodes = self.around.directory.cluster_version < waypoint_place::VERSION_16;
        let sources = Sources::in_memory("test.py", files).with_older_nodes(has_older_nodes);
        let built = waypoint_compiler::build(&sources, Budget::default());
        let mut modules = built.unwrap_or_else(|error| panic!("{error}")).modules;
        if self.builds_without_cancelled {
            modules[0] = crate::unwinding::without_cancelled(&modules[0]);
        }
        if self.builds_without_marks {
            modules[0] = crate::older_cleanups::without_marks(&modules[0]);
        }
        if self.builds_with_still_time || self.builds_with_moving_time {
            modules[0] = crate::tickets::without_name(&modules[0], b"_readings_differ");
        }
        if self.builds_without_plans {
            modules.iter_mut().for_each(|it| *it = crate::tickets::without_name(it, b"_Plan"));
        }
        if self.builds_with_moving_time {
            modules[0] = crate::tickets::with_moving_time(&modules[0]);
        }
        let program = Program::link(&modules).unwrap();
        let hash = program.manifest().hash();
        self.around.programs.insert(hash, Arc::new(Arc::new(program).into()));
        let terms = Arc::new(Terms {
            launch: the_launch(),
            home: HOME,
            program: hash,
            limits,
            tables: None,
            tracing: Default::default(),
            on_failure: Default::default(),
            options: Vec::new(),
        });
        NewLaunch::new(terms, arguments.into())
    }

    /// The places' only node is down for this long, and then starts in the boot with this id.
    pub fn restart_alone(&mut self, down_seconds: f64, id: u64) {
        self.around.now = self.after(down_seconds);
        self.around.is_alone = true;
        let uptime = Uptime { boot: id, micros: id as i64 * 1_000_000_000 };
        self.around.uptimes = Uptimes::new(uptime, &[], Moment(0));
        for place in [HOME, A, B] {
            self.fail_over(place);
            self.work(place);
        }
    }

    /// A new leader takes over, with the committed state alone, as it would read it from a disk.
    pub fn fail_over(&mut self, at: PlaceId) {
        self.catch_up(at);
        let [place, follower] = [&self.places, &self.followers].map(|all| &all[at.0 as usize]);
        assert!(place.state() == follower.state(), "the replicas differ");
        self.restart(at);
    }

    fn catch_up(&mut self, at: PlaceId) {
        let records = std::mem::take(&mut self.unapplied[at.0 as usize]);
        self.followers[at.0 as usize].follow(&records).unwrap();
    }

    pub fn flush(&mut self, at: PlaceId) {
        self.stores[at.0 as usize].flush_all(&mut self.places[at.0 as usize]);
    }

    /// Like `fail_over`, without reading the whole state.
    pub fn restart(&mut self, at: PlaceId) {
        self.counter += 1;
        let place = &mut self.places[at.0 as usize];
        *place = Place::new(self.stores[at.0 as usize].reopen(place.state().current().unwrap()));
        place.lead(self.around.context(at), [self.counter as u8; 32], None);
    }

    /// The place does all that it can without a commit.
    pub fn think(&mut self, at: PlaceId) {
        let size_bytes = self.state(at).size_bytes();
        self.peak_bytes = self.peak_bytes.max(size_bytes);
        let count = |place: &Place| {
            if self.counts_only_work { place.working_bytes() } else { place.state().size_bytes() }
        };
        let own_bytes = count(&self.places[at.0 as usize]);
        let bytes = if self.shares_nodes { self.places.iter().map(count).sum() } else { own_bytes };
        self.peak_counted_bytes = self.peak_counted_bytes.max(bytes);
        let mut room = (self.room)(at, bytes);
        room.stored_bytes += size_bytes.saturating_sub(own_bytes);
        self.around.rooms[at.0 as usize] = Room { counted_bytes: size_bytes, ..room };
        self.around.own_disks[at.0 as usize] = room.disk.filter(|_| !self.shares_nodes);
        let (place, context) = (&mut self.places[at.0 as usize], self.around.context(at));
        place.advance(context);
        self.peak_uncommitted_bytes = self.peak_uncommitted_bytes.max(place.uncommitted_bytes());
        let mut hints = Vec::new();
        self.loses_hints &= self.hints_return_at.is_none_or(|it| self.around.now < it);
        while let Some(output) = place.poll_output() {
            match output {
                Output::Send { message, .. } if Some(message.to) == self.unreachable => {}
                Output::Send { .. } if Some(at) == self.mute => {}
                Output::Send { message, .. } if Some((at, message.to)) == self.severed => {}
                Output::Send { message, .. } => self.wire.push_back(message),
                Output::ReplyIfLeading { .. } if self.lacks_quorums => {}
                Output::Reply { ticket, reply } | Output::ReplyIfLeading { ticket, reply } => {
                    drop(self.replies.insert(ticket, reply))
                }
                Output::Run(step) if self.parks_steps => self.parked.push(*step),
                Output::Run(step) => place.handle_stepped(context, step.run()),
                Output::Exchange(exchange) => self.exchanges.push_back(exchange),
                Output::Broadcast { hint, .. } if !self.loses_hints => hints.push(hint),
                Output::Broadcast { .. }
                | Output::Concluded(_)
                | Output::Hopped(_)
                | Output::SlowLaunches(..)
                | Output::LongQueue(_)
                | Output::ConfirmMap => {}
            }
        }
        for hint in hints {
            self.around.hints.add(self.around.now, hint);
            self.places.iter_mut().for_each(|place| _ = place.handle_hints(&self.around.hints));
        }
    }

    /// The place thinks and commits until it has nothing more to do at this moment.
    pub fn work(&mut self, at: PlaceId) {
        self.think(at);
        while self.deadline(at).is_some_and(|due| due <= self.around.now) {
            self.take_turn(at);
        }
    }

    /// The place commits one record, if it has one ready, and thinks once.
    pub fn take_turn(&mut self, at: PlaceId) {
        self.around.now = self.around.now + std::mem::take(&mut self.commit_time);
        if let Some(record) = self.propose(at) {
            self.commit(at, record);
        }
        self.think(at);
    }

    pub fn propose(&mut self, at: PlaceId) -> Option<Bytes> {
        Some(self.places[at.0 as usize].poll_proposal(self.around.now)?.record)
    }

    pub fn commit(&mut self, at: PlaceId, record: Bytes) {
        self.places[at.0 as usize].handle_committed(self.around.context(at), &record).unwrap();
        self.unapplied[at.0 as usize].push(record.clone());
        if self.unapplied[at.0 as usize].len() == 7 {
            self.catch_up(at);
        }
        self.stores[at.0 as usize].handle_committed(&mut self.places[at.0 as usize]);
        self.records.push((at, record));
    }

    /// The place goes on for a while, and proposes records, but none is committed.
    pub fn hang_disks(&mut self, at: PlaceId, seconds: f64) {
        for _ in 0..100 {
            self.around.now = self.after(seconds / 100.0);
            self.think(at);
            self.places[at.0 as usize].poll_proposal(self.around.now);
        }
    }

    pub fn stored_bytes(&self) -> usize {
        self.records.iter().map(|(_, record)| record.len()).sum()
    }

    /// The place's records, as they would be sent to a replica now.
    pub fn elided(&self, at: PlaceId) -> Vec<Bytes> {
        let records = self.records.iter().filter(|(place, _)| *place == at);
        records.map(|(_, record)| self.places[at.0 as usize].elide(record).record).collect()
    }

    /// A replica that has applied only these takes the lead, and is the place from now on.
    pub fn replace_by_replica_of(&mut self, at: PlaceId, records: &[Bytes]) {
        self.catch_up(at);
        for replicas in [&mut self.places, &mut self.followers] {
            let mut replica =
                Place::new(State::new(at, CAPACITY, &["stock".into()]).in_cluster_of(3));
            for record in records {
                replica.handle_committed(self.around.context(at), record).unwrap();
            }
            replicas[at.0 as usize] = replica;
        }
        self.stores[at.0 as usize] = Default::default();
        self.fail_over(at);
        self.work(at);
    }

    pub fn program(&self, hash: ProgramHash) -> Arc<Program> {
        self.around.programs[&hash].linked()
    }

    pub fn directory(&self) -> &Directory {
        &self.around.directory
    }

    pub fn state(&self, at: PlaceId) -> &State {
        self.places[at.0 as usize].state().current().unwrap()
    }

    /// Runs the long steps that wait, which must all be this place's.
    pub fn form_convoys_at(&mut self, at: PlaceId) {
        self.around.convoys_at = Some(at);
    }

    pub fn unpark(&mut self, at: PlaceId) {
        self.parks_steps = false;
        self.unpark_and_keep_parking(at);
    }

    pub fn unpark_and_keep_parking(&mut self, at: PlaceId) {
        for step in std::mem::take(&mut self.parked) {
            self.hand_in(at, step.run());
        }
        self.work(at);
    }

    pub fn hand_in(&mut self, at: PlaceId, stepped: Stepped) {
        self.places[at.0 as usize].handle_stepped(self.around.context(at), stepped);
    }

    fn deadline(&self, at: PlaceId) -> Option<Moment> {
        self.places[at.0 as usize].next_deadline(self.around.now)
    }

    /// The message reaches this place, whatever its address, and nothing is committed.
    pub fn hand(&mut self, at: PlaceId, message: &Message) {
        self.places[at.0 as usize].handle_message(self.around.context(at), message.clone());
        self.think(at);
    }

    /// The message reaches its place, which does not act on it yet.
    pub fn enqueue(&mut self, message: Message) {
        let at = message.to;
        self.places[at.0 as usize].handle_message(self.around.context(at), message);
    }

    pub fn agents_under_way(&self, at: PlaceId) -> usize {
        self.places[at.0 as usize].agents_under_way().total()
    }

    pub fn deliver(&mut self, message: &Message) {
        let at = self.around.directory.resolve(message.to);
        self.hand(at, message);
        self.work(at);
    }

    /// Lets all else run until there is a message from one place to the other, and takes it.
    pub fn intercept(&mut self, from: PlaceId, to: PlaceId) -> Message {
        let end = self.after(60.0);
        loop {
            if let Some(index) = self.wire.iter().position(|it| (it.from, it.to) == (from, to)) {
                return self.wire.remove(index).unwrap();
            }
            assert!(self.proceed(end), "nothing went from {from:?} to {to:?}");
        }
    }

    pub fn pass(&mut self, seconds: f64) {
        let end = self.after(seconds);
        while self.proceed(end) {}
        self.around.now = end;
    }

    /// Lets so many deliveries or deadlines happen.
    pub fn pass_events(&mut self, count: usize) {
        let end = self.after(1e6);
        (0..count).for_each(|_| assert!(self.proceed(end)));
    }

    /// A new world in which the launches that were made for this one can run.
    pub fn with_same_programs(&self) -> World {
        let mut world = World::new();
        world.around.programs = self.around.programs.clone();
        world
    }

    pub fn edit_directory(&mut self, edit: impl FnOnce(&mut Directory)) {
        let (first_registrar, listings) =
            (self.directory().first_registrar, [HOME, A, B].map(|at| self.listing(at)));
        let mut directory = Directory::new(listings.into(), first_registrar + 1);
        directory.first_registrar = first_registrar;
        edit(&mut directory);
        self.around.directory = Arc::new(directory);
    }

    /// Only an owner's command is sent by letter too, so any other cancellation needs some hint to arrive.
    pub fn stop_losing_hints_after(&mut self, seconds: f64) {
        self.hints_return_at = Some(self.after(seconds));
    }

    pub fn set_backstop(&mut self, backstop: &'static dyn Backstop) {
        self.around.backstop = backstop;
    }

    pub fn set_short_of_room(&mut self, at: Option<PlaceId>) {
        self.around.short_of_room = at;
    }

    pub fn set_needs_witnesses(&mut self, needs_witnesses: bool) {
        self.around.does_without_witnesses = !needs_witnesses;
    }

    pub fn set_slowdown(&mut self, slowdown: u32) {
        self.around.slowdown = slowdown;
    }

    pub fn place(&mut self, at: PlaceId) -> &mut Place {
        &mut self.places[at.0 as usize]
    }

    pub fn set_load_percent_of(&mut self, owner: &str, percent: usize) {
        self.around.owners_load_percent =
            vec![(waypoint_place::Tenant::of_owner(owner).unwrap(), percent)];
    }

    pub fn slow_batches(&mut self, batches: &[&str]) {
        let key = |batch: &str| LaunchKey { batch: batch.into(), id: "any".into() };
        let slowed = batches.iter().map(|it| (waypoint_place::BatchTag::of(&key(it)), 100));
        self.around.batches_load_percent = slowed.collect();
    }

    pub fn set_load_percent(&mut self, load_percent: usize) {
        self.around.load_percent = load_percent;
    }

    pub fn set_clock_ahead(&mut self, at: PlaceId, seconds: u64) {
        self.set_skew(at, Duration::from_secs(seconds));
    }

    pub fn set_skew(&mut self, at: PlaceId, ahead: Duration) {
        self.around.skews[at.0 as usize] = ahead;
    }

    pub fn hear_all_clocks(&mut self) {
        self.around.hears_skews = true;
    }

    /// Takes effect like a restart in a time namespace, or on a clone of a virtual machine.
    pub fn set_uptime_ahead(&mut self, seconds: u64) {
        let mut uptime = self.around.uptimes.readings(Moment(0)).next().unwrap();
        uptime.micros += seconds as i64 * 1_000_000;
        self.around.uptimes = Uptimes::new(uptime, &[], Moment(0));
        [HOME, A, B].into_iter().for_each(|place| self.fail_over(place));
    }

    fn after(&self, seconds: f64) -> Moment {
        self.around.now + Duration::from_secs_f64(seconds)
    }

    /// Delivers one message, or else meets the next deadline. Says whether there was either.
    fn proceed(&mut self, end: Moment) -> bool {
        if let Some(message) = self.wire.pop_front() {
            self.deliver(&message);
            return true;
        }
        let deadlines = [HOME, A, B].into_iter().filter_map(|at| Some((self.deadline(at)?, at)));
        let Some((due, at)) = deadlines.min().filter(|(due, _)| *due <= end) else { return false };
        self.around.now = self.around.now.max(due);
        self.work(at);
        true
    }

    /// The command reaches the place, and nothing is committed.
    pub fn tell(&mut self, at: PlaceId, command: Command) -> Ticket {
        self.counter += 1;
        let ticket = Ticket(self.counter);
        let successor = self.around.directory.resolve(at);
        self.places[successor.0 as usize].handle_command(ticket, at, command);
        self.think(successor);
        ticket
    }

    pub fn reply(&mut self, ticket: Ticket) -> Option<Reply> {
        self.replies.remove(&ticket)
    }

    pub fn ask(&mut self, at: PlaceId, command: Command) -> Reply {
        let ticket = self.tell(at, command);
        self.work(self.around.directory.resolve(at));
        self.reply(ticket).expect("the place has replied")
    }

    pub fn set_capacity(&mut self, at: PlaceId, capacity: u64) {
        let Reply::Session(session) = self.ask(at, Command::OpenSession) else { panic!() };
        assert_eq!(self.ask(at, Command::SetCapacity { capacity, session }), Reply::Done);
    }

    /// Does the coordinator's part, for a place that is empty, and then tells every place the news.
    pub fn retire(&mut self, place: PlaceId, successor: PlaceId) {
        let freeze = Command::Freeze { attempt: 1, successor, drops_tables: true };
        self.ask(place, freeze.clone());
        self.pass(5.0);
        assert_eq!(self.ask(place, freeze), Reply::Done);
        self.set_standing(place, Standing::Retired { successor });
    }

    pub fn set_standing(&mut self, place: PlaceId, standing: Standing) {
        let mut listings = [HOME, A, B].map(|at| self.listing(at));
        listings[place.0 as usize].standing = standing;
        self.around.directory = Arc::new(Directory::new(listings.into(), 1));
    }

    pub fn set_audited(&mut self, places: &[PlaceId]) {
        self.edit_directory(|directory| directory.audited.extend(places));
    }

    /// Whether the home's node has a map from before `b` was added.
    pub fn set_home_ignorant_of_b(&mut self, is_ignorant: bool) {
        let listings = [HOME, A].map(|at| self.listing(at));
        self.around.old_directory = is_ignorant.then(|| Directory::new(listings.into(), 1).into());
    }

    pub fn set_map_freshness(&mut self, freshness: Option<MapFreshness>) {
        self.around.map_freshness = freshness;
        [HOME, A, B].into_iter().for_each(|at| self.work(at));
    }

    fn listing(&self, at: PlaceId) -> Listing {
        self.around.directory.listing(at).unwrap().clone()
    }

    pub fn row(&mut self, at: PlaceId, key: &str) -> Option<Value> {
        let operations = vec![TableOperation::Get { key: key.to_owned() }];
        match self.ask(at, Command::Table { name: "stock".into(), operations, once: None }) {
            Reply::Answers(answers) => match &answers[0] {
                Answer::Json(text) => Some(serde_json::from_str(text).unwrap()),
                _ => None,
            },
            other => panic!("{other:?}"),
        }
    }

    /// Of the committed state.
    pub fn summary(&self, at: PlaceId) -> Summary {
        self.state(at).summary()
    }

    /// Lets a minute pass. By then the launch must have ended, and left nothing behind.
    pub fn finish(&mut self) -> Arc<Outcome> {
        self.pass(60.0);
        // The replicas of a place that has retired are deleted, with what it has handed over.
        let is_kept =
            |at: &PlaceId| !matches!(self.listing(*at).standing, Standing::Retired { .. });
        for at in [HOME, A, B].into_iter().filter(is_kept) {
            let Summary { agents, servers, mailboxes, unsettled, .. } = self.summary(at);
            assert_eq!([agents, servers, mailboxes, unsettled], [0; 4], "left at {at:?}");
        }
        match self.ask(HOME, Command::Results { batch: "batch".into(), from: 0, wait: false }) {
            Reply::Results(mut results) => results.outcomes.pop().expect("the launch has ended"),
            other => panic!("{other:?}"),
        }
    }
}

#[track_caller]
pub fn result(outcome: &Outcome) -> Value {
    match &outcome.result {
        Ok(json) => serde_json::from_str(json).unwrap(),
        Err(report) => panic!("{}", report.failure.traceback),
    }
}

/// The type of each report, `main`'s first.
pub fn failures(outcome: &Outcome) -> Vec<&str> {
    let of_main = outcome.result.as_ref().err().map(|report| &**report);
    of_main.into_iter().chain(&outcome.failures).map(|it| it.failure.kind.as_str()).collect()
}
