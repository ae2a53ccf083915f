//! What a hop of `examples/reconcile.py` costs its places and the machine, on one core and without Raft,
//! disk or network: `cargo bench -p waypoint-place --bench hop -- [AGENTS [CARGO_BYTES]]`.
//!
//! There are many places, each with a leader and two followers, so that each finds its state out of the
//! caches, as at a real node. The run is the same every time, so `valgrind` can count its instructions.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use waypoint_compiler::{Sources, build};
use waypoint_machine::{Budget, Program, TableOperation};
use waypoint_place::{
    Command, Context, Counters, Directory, Hints, LaunchKey, Listing, MapFreshness, Message,
    Moment, NewLaunch, Once, Output, Place, PlaceId, Proposal, Reply, Standing, State, Terms,
    Ticket, Timestamp,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const AGENT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/reconcile.py");
const PLACES: u32 = 600;
const ROWS: u32 = 1000;
const STOPS: usize = 35;
const AGENTS_IN_FLIGHT: u64 = 768;
/// Each round commits what the last one proposed.
const ROUND: Duration = Duration::from_millis(10);
const FOLLOWER_ROUNDS: u64 = 15;

struct Replicas {
    leader: Place,
    follower: Place,
    lazy_follower: Place,
    proposed: Vec<Proposal>,
    unsent: Vec<Proposal>,
}

#[derive(Default)]
struct Cluster {
    places: Vec<Replicas>,
    wire: VecDeque<Message>,
    replies: Vec<Reply>,
    counters: Counters,
    record_bytes: usize,
}

impl Cluster {
    fn round(&mut self, context: Context<'_>, is_followers_turn: bool) {
        for message in std::mem::take(&mut self.wire) {
            self.places[message.to.0 as usize].leader.handle_message(context, message);
        }
        for it in &mut self.places {
            for proposal in it.proposed.drain(..) {
                self.counters += it.leader.handle_committed(context, &proposal.record).unwrap();
                self.record_bytes += proposal.record.len();
                it.unsent.push(proposal);
            }
            if is_followers_turn {
                follow(&mut it.follower, &it.unsent, Bytes::clone);
                follow(&mut it.lazy_follower, &it.unsent, |whole| it.leader.elide(whole).record);
                it.unsent.clear();
            }
            while it.leader.next_deadline(context.now).is_some_and(|due| due <= context.now) {
                it.leader.advance(context);
                it.proposed.extend(it.leader.poll_proposal(context.now));
            }
            while let Some(output) = it.leader.poll_output() {
                match output {
                    Output::Send { message, .. } => self.wire.push_back(message),
                    Output::Reply { reply, .. } => self.replies.push(reply),
                    Output::Run(step) => it.leader.handle_stepped(context, step.run()),
                    _ => {}
                }
            }
        }
    }

    fn ask_all(&mut self, context: Context<'_>, command: Command) -> Reply {
        for (it, id) in self.places.iter_mut().zip(0..) {
            it.leader.handle_command(Ticket(0), PlaceId(id), command.clone());
        }
        (0..2).for_each(|_| self.round(context, true));
        self.replies.pop().expect("every place has replied")
    }

    #[inline(never)]
    fn night(&mut self, mut context: Context<'_>, launches: Vec<NewLaunch>) {
        let (count, mut launches) =
            (launches.len() as u64, launches.into_iter().zip(0..).peekable());
        for round in 0.. {
            let ended = self.counters.launches_ended;
            if ended == count {
                return assert_eq!(self.counters.launches_failed, 0);
            }
            while let Some((launch, n)) = launches.next_if(|(_, n)| *n < ended + AGENTS_IN_FLIGHT) {
                let at = context.directory.registrar_of(&launch.terms.launch);
                let registrar = &mut self.places[at.0 as usize].leader;
                registrar.handle_command(Ticket(n), at, Command::Launch(launch));
            }
            context.now = context.now + ROUND;
            context.wall_clock = Timestamp(context.now.0);
            self.round(context, round % FOLLOWER_ROUNDS == 0);
        }
    }
}

fn follow(follower: &mut Place, proposals: &[Proposal], send: impl Fn(&Bytes) -> Bytes) {
    let records = Vec::from_iter(proposals.iter().map(|it| send(&it.record)));
    assert!(records.iter().zip(proposals).all(|(sent, it)| Place::can_read(sent, &it.programs)));
    follower.follow(&records).unwrap();
}

/// A number below `count`, of which the lower ones are likelier, roughly as in the night.
fn skewed(random: &mut fastrand::Rng, count: u32) -> u32 {
    (random.f64().powi(3) * f64::from(count)) as u32
}

fn main() {
    let mut numbers = std::env::args().filter_map(|word| word.parse::<usize>().ok());
    let (agents, cargo_bytes) = (numbers.next().unwrap_or(8000), numbers.next().unwrap_or(4096));
    let built = build(&Sources::at(AGENT), Budget::default()).unwrap();
    let program = Arc::new(Program::link(&built.modules).unwrap());
    let listing = |id| Listing { name: format!("depot-{id}"), standing: Standing::Open };
    let context = Context {
        now: Moment(0),
        wall_clock: Timestamp(0),
        wall_clocks_heard: None,
        uptimes: None,
        directory: &Arc::new(Directory::new((0..PLACES).map(listing).collect(), PLACES)),
        map_freshness: MapFreshness::default(),
        programs: &[(program.hash(), Arc::new(program.clone().into()))].into_iter().collect(),
        hints: &Hints::default(),
        needs_witnesses: true,
        has_other_nodes: true,
        load_percent: 0,
        is_short_of_room: false,
        holds_starts: false,
        room: Default::default(),
        is_short_of_disk: false,
        is_impaired: false,
        owners_load_percent: &[],
        batches_load_percent: &[],
        is_thread_busy: false,
        has_room_for_paused_steps: true,
        hosts: &None,
        convoy_backlog_min: usize::MAX,
        transit: Duration::ZERO,
        slowdown: 1,
        backstop: &(),
    };

    let mut cluster = Cluster::default();
    for id in 0..PLACES {
        let place = || Place::new(State::new(PlaceId(id), 1 << 20, &["inventory".into()]));
        let (mut leader, follower, lazy_follower) = (place(), place(), place());
        leader.lead(context, [0; 32], None);
        let (proposed, unsent) = Default::default();
        cluster.places.push(Replicas { leader, follower, lazy_follower, proposed, unsent });
    }
    let Reply::Session(session) = cluster.ask_all(context, Command::OpenSession) else { panic!() };
    let value = r#"{"qty":500,"rev":0}"#;
    let put = |row| TableOperation::Put { key: format!("sku-{row:04}"), value: value.to_owned() };
    let (operations, once) = ((0..ROWS).map(put).collect(), Some(Once { session, number: 1 }));
    cluster.ask_all(context, Command::Table { name: "inventory".into(), operations, once });

    let mut random = fastrand::Rng::with_seed(1);
    let launch = |number: usize| {
        let (home, mut stop) = (PlaceId(skewed(&mut random, PLACES)), |_| {
            let (place, row) = (skewed(&mut random, PLACES), skewed(&mut random, ROWS));
            format!(r#"["depot-{place}", "sku-{row:04}", 3]"#)
        });
        let route = Vec::from_iter((0..STOPS).map(&mut stop)).join(",");
        let launch = LaunchKey { batch: "night".into(), id: number.to_string().into() };
        let (limits, tracing) = Default::default();
        let terms = Terms {
            launch,
            home,
            program: program.hash(),
            limits,
            tables: None,
            tracing,
            on_failure: Default::default(),
            options: Vec::new(),
        };
        let arguments = format!(r#"[[{route}], "blob", {cargo_bytes}, {number}]"#).into();
        NewLaunch::new(Arc::new(terms), arguments)
    };
    let launches = (0..agents).map(launch).collect();

    cluster.record_bytes = 0;
    let began = Instant::now();
    cluster.night(context, launches);
    let (taken, hops) = (began.elapsed(), cluster.counters.hops);
    let (micros, bytes) = (taken.as_secs_f64() * 1e6, cluster.record_bytes as u64);
    println!(
        "{hops} hops, each {:.2} µs and {} bytes of records",
        micros / hops as f64,
        bytes / hops
    );
}
