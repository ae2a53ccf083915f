//! What passes between a place and its host, besides messages and commands.

pub mod baseline;
pub mod concluded;
pub mod consent;
pub mod exchange;
pub mod long;

mod uptimes;

pub use uptimes::{Uptime, Uptimes};

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waypoint_machine::ProgramHash;

use crate::agent::hints::{Hint, Hints};
use crate::command::{Reply, Ticket};
use crate::common::backstop::Backstop;
use crate::common::directory::Directory;
use crate::common::programs::Programs;
use crate::common::tenant::{BatchTag, OwnerCounts, Tenant};
use crate::handoff::message::Message;
use crate::host::long::Step;
use crate::ids::{LaunchKey, Moment, PlaceId, Timestamp};

/// What a leader needs to know of the world around it.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    pub now: Moment,
    pub wall_clock: Timestamp,
    /// The earliest and the latest time of day at the other nodes that this one has heard from.
    pub wall_clocks_heard: Option<[Timestamp; 2]>,
    pub uptimes: Option<&'a Uptimes>,
    pub directory: &'a Arc<Directory>,
    pub map_freshness: MapFreshness,
    /// Whether a launch waits for a witness even while none answers.
    pub needs_witnesses: bool,
    /// Whether the cluster has another node, which may have more memory than this one.
    pub has_other_nodes: bool,
    /// Must contain every program that the place's state refers to, and the programs of every message
    /// and command that is passed in.
    pub programs: &'a Programs,
    pub hints: &'a Hints,
    /// The node's load that counts against every owner. Homes start launches more slowly from 50, and at a trickle
    /// from 100.
    pub load_percent: usize,
    /// The same for each owner that has [agents under way](crate::Place::agents_under_way) at the node.
    pub owners_load_percent: &'a [(Tenant, usize)],
    /// The same for the few batches that go to a place with a [`LongQueue`], which counts against no other.
    pub batches_load_percent: &'a [(BatchTag, usize)],
    /// Whether agents, waiting launches and failed agents' states hold all the memory that the node
    /// allows them. If so, the place accepts launches only from owners that have few of those.
    pub is_short_of_room: bool,
    /// Whether the node's running agents hold all the memory that they may. If so, launches start
    /// only for owners that have few agents. Waiting launches do not count, because only starting
    /// makes them fewer.
    pub holds_starts: bool,
    /// Whether the node is short of disk. If so, the place takes no launches and no arrivals.
    pub is_short_of_disk: bool,
    pub room: Room,
    pub hosts: &'a dyn Hosts,
    /// Whether the node's disk or link makes it far slower than its neighbours.
    pub is_impaired: bool,
    /// How long a verdict may take because of network distance alone, without any queueing. It is zero
    /// unless the cluster spans a wide area.
    pub transit: Duration,
    /// How many times longer than usual to wait for answers, because the node is short of CPU.
    pub slowdown: u32,
    /// Whether other replicas wait for the thread that runs this one. If so, steps leave their scans to workers.
    pub is_thread_busy: bool,
    /// Whether the node has memory for more of [`Place::paused_bytes`](crate::Place::paused_bytes). If not, a step that
    /// moves to a worker begins again there.
    pub has_room_for_paused_steps: bool,
    /// Once so many inputs wait, even small steps go to a worker (`leader/schedule/convoy.rs`).
    pub convoy_backlog_min: usize,
    pub backstop: &'a dyn Backstop,
}

impl Context<'_> {
    pub(crate) fn load_percent_of(&self, owner: &str) -> usize {
        let owner = Tenant::of_owner(owner).unwrap_or_default();
        let own = self.owners_load_percent.iter().find(|(each, _)| *each == owner);
        own.map_or(0, |(_, percent)| *percent).max(self.load_percent)
    }

    /// `None` if the launch's batch has only its owner's load.
    pub(crate) fn load_percent_of_batch(&self, launch: &LaunchKey) -> Option<usize> {
        let batch = (!self.batches_load_percent.is_empty()).then(|| BatchTag::of(launch))?;
        let own = self.batches_load_percent.iter().filter(|(each, _)| each.covers(batch));
        own.map(|(_, percent)| self.load_percent.max(*percent)).max()
    }
}

/// The steps that wait at one place. Slowing a batch that never goes there would not make them fewer.
#[derive(Clone, Debug, PartialEq)]
pub struct LongQueue {
    pub at: PlaceId,
    pub steps: OwnerCounts,
    /// Those whose agents have lately joined it or left it.
    pub batches: Vec<BatchTag>,
}

/// What a host knows of the nodes that places have in common.
pub trait Hosts {
    /// [`Room::disk`] of the place `at`, without the nodes that also hold `other`.
    fn disk_apart_from(&self, at: PlaceId, other: PlaceId) -> Option<Headroom>;

    /// The sum of [`Place::heavy_owners`](crate::Place::heavy_owners) for this node's replicas.
    fn heavy_owners(&self) -> OwnerCounts {
        OwnerCounts::default()
    }
}

/// Hosts for which the answer is the same at all places.
impl Hosts for Option<Headroom> {
    fn disk_apart_from(&self, _: PlaceId, _: PlaceId) -> Option<Headroom> {
        *self
    }
}

/// How much more the nodes of a place's replicas can hold. `None` means that there is no limit.
#[derive(Clone, Copy, Debug, Default)]
pub struct Room {
    pub memory: Option<Headroom>,
    /// What is left of that while the letters that are on their way are being copied. It holds back only what would
    /// add to them, because they could never be delivered if they had to leave room for their own copies.
    pub memory_beside_mail: Option<Headroom>,
    pub disk: Option<Headroom>,
    pub free_disk: Option<FreeDisk>,
    /// What each owner and each table may hold at the place, however much the others have taken.
    pub share_bytes: u64,
    /// The size that the place had when the above was worked out. It may have grown since.
    pub counted_bytes: u64,
    /// The part of that which `memory` leaves out, because it is in the store or on its way there.
    pub stored_bytes: u64,
    /// Whether a node has as many bytes on their way to its disk or its peers as its memory allows.
    pub is_busy: bool,
    /// Whether the leader's node holds too much that is no work under way. Only launches wait for that to shrink, so
    /// that the work which is there can end, and be forgotten.
    pub refuses_launches: bool,
    /// Whether the place must leave its [backlog of sleepers](crate::Place::backlog_paused_until) alone in this turn.
    pub holds_backlog: bool,
    /// The same for the steps that need [leave to grow](crate::Place::growth_paused_until).
    pub holds_growth: bool,
    /// How many places count on the same room, or zero if that is not known.
    pub places: u32,
    /// Whether a commit needs a disk that is nearly full, so that any record may be the place's last.
    pub has_short_disk: bool,
    /// Whether one of the nodes is down. It may be the only one that is large enough for some agent.
    pub has_absent_node: bool,
    /// The numbers of the nodes that set the limits, for display.
    pub node_with_least_memory: u32,
    pub node_with_least_disk: u32,
}

/// What the disks of a place could write now, with nothing set aside for checkpoints. It limits what the place takes
/// over from a retired or lost one, which may be more than it would have let its own agents store.
#[derive(Clone, Copy, Debug)]
pub struct FreeDisk {
    /// A majority of the replicas have this much.
    pub majority_bytes: u64,
    /// So has every replica, except a follower that is short of disk already.
    pub least_bytes: u64,
}

/// How far a place could grow on one node. The unit is large so that every packet can carry this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Headroom {
    /// It is negative if the node holds too much already.
    pub free_mib: i32,
    /// What would be free if the node held nothing.
    pub whole_mib: u32,
}

impl Headroom {
    pub fn new(whole_bytes: u64, used_bytes: u64) -> Headroom {
        let mib = |bytes: u64| (bytes >> 20).min(i32::MAX as u64) as i32;
        let whole_mib = mib(whole_bytes);
        Headroom { free_mib: whole_mib - mib(used_bytes), whole_mib: whole_mib as u32 }
    }

    /// The free bytes that are left once this many thirty-seconds of the whole are set aside.
    pub fn free_bytes(self, thirty_seconds: i64) -> i64 {
        (i64::from(self.free_mib) << 20) - (i64::from(self.whole_mib) << 15) * thirty_seconds
    }

    /// The one that runs out first.
    pub fn least(all: impl IntoIterator<Item = Headroom>) -> Option<Headroom> {
        all.into_iter().min_by_key(|it| it.free_bytes(2))
    }
}

/// What the node knows about whether its directory is current.
#[derive(Clone, Copy, Debug, Default)]
pub struct MapFreshness {
    /// The directory shows every change that was made before this moment.
    pub confirmed_at: Option<Moment>,
    /// When the node last started or woke from a pause, during which it may have missed a change.
    pub suspect_since: Moment,
    /// By this moment, any peer that can reach the node will have told it about a missed change.
    pub suspect_until: Moment,
}

pub enum Output {
    /// A step waits for a later [`MapFreshness::confirmed_at`]. Call [`Place::advance`](crate::Place::advance) once there is one.
    ConfirmMap,
    /// Send this to the leader of the place that answers for `message.to`. A retry suggests that
    /// earlier attempts went to the wrong node.
    Send {
        message: Message,
        is_retry: bool,
    },
    Reply {
        ticket: Ticket,
        reply: Reply,
    },
    /// A reply that no later record has shown to be current. Send it only once a quorum has confirmed, after this
    /// moment, that this replica still leads.
    ReplyIfLeading {
        ticket: Ticket,
        reply: Reply,
    },
    Run(Box<Step>),
    /// Send this to every node, including this one. Delivery need not be reliable. But a repeat must find a way round a
    /// broken link, since nothing else may carry its cancellations.
    Broadcast {
        hint: Hint,
        is_repeat: bool,
    },
    /// An agent from this place was accepted. The duration runs from the first offer to the verdict,
    /// minus the time for which the verdict was held. It is for display only.
    Hopped(Duration),
    /// This batch's agents queue at that place. Until then, the host should report it as fully loaded to all its homes.
    SlowLaunches(BatchTag, crate::ids::PlaceId, Moment),
    /// Comes several times a second while many steps wait here, and once more, empty, when few do.
    LongQueue(Box<LongQueue>),
    Exchange(Box<exchange::Exchange>),
    Concluded(Box<concluded::Concluded>),
}

/// A record to replicate. Proposals must be committed in the order in which they were polled. If that
/// is impossible, the node must call [`Place::depose`](crate::Place::depose).
pub struct Proposal {
    pub record: Bytes,
    /// The programs that the record refers to. A replica must store them before it stores the record.
    pub programs: Vec<ProgramHash>,
    /// How much of the record is small images of agents that are leaving, and that no flush is likely to write.
    pub passing_bytes: usize,
}

/// What this replica has committed as a leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    /// Agents accepted from another place.
    pub hops: u64,
    /// Agents refused here.
    pub refusals: u64,
    pub steps: u64,
    /// Steps that ended on a worker thread.
    pub long_steps: u64,
    /// Attempts on a worker thread that were discarded, because somebody else wanted the same rows.
    pub conflicts: u64,
    pub letters: u64,
    /// Launches that have ended with this place as their home.
    pub launches_ended: u64,
    /// How many of the ended launches failed.
    pub launches_failed: u64,
}

impl std::ops::AddAssign for Counters {
    fn add_assign(&mut self, other: Counters) {
        self.hops += other.hops;
        self.refusals += other.refusals;
        self.steps += other.steps;
        self.long_steps += other.long_steps;
        self.conflicts += other.conflicts;
        self.letters += other.letters;
        self.launches_ended += other.launches_ended;
        self.launches_failed += other.launches_failed;
    }
}
