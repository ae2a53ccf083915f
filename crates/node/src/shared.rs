//! The state that a node's groups share: everything except the groups themselves. It is a separate
//! struct so that the node can borrow a group and this state mutably at the same time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use waypoint_place::{Backstop, Context, Directory, Hints, Moment};

use crate::balance::Balancer;
use crate::code::Code;
use crate::coordinator::Coordinator;
use crate::disk::{GroupId, Room, WriteNumber};
use crate::disk_watch::DiskWatch;
use crate::freshness::Freshness;
use crate::group::Promptness;
use crate::interface::{Counters, Now, Output, RequestId, Response};
use crate::job::{Job, Work};
use crate::lag::Lags;
use crate::map::{ClusterMap, METADATA_GROUP, NodeId};
use crate::mesh::Grid;
use crate::metrics::History;
use crate::packet::Item;
use crate::peers::Peers;
use crate::replica_sender::ReplicaSender;
use crate::router::Router;
use crate::schedule::{Line, Permits};
use crate::settings::Settings;
use crate::writer::{Held, Writer};

pub struct Shared {
    pub me: NodeId,
    pub settings: Settings,
    pub backstop: &'static dyn Backstop,
    pub map: Arc<ClusterMap>,
    /// The nodes that are known to be removed. The set only grows, and may be ahead of the map: a
    /// removal must not wait for the metadata group, which may itself be waiting for the removed node.
    pub removed: BTreeSet<NodeId>,
    /// Whether removals have stopped the metadata group. If so, its replicas ignore each other, and a
    /// new group is founded.
    pub is_metadata_group_lost: bool,
    pub needs_arranging: bool,
    pub directory: Arc<Directory>,
    pub freshness: Freshness,
    /// How many places each node is the first replica of.
    pub first_slots: BTreeMap<NodeId, usize>,
    pub now: Now,
    pub random: Random,
    pub peers: Peers,
    pub replica_sender: ReplicaSender,
    pub writer: Writer,
    pub disk_watch: DiskWatch,
    pub room: Room,
    pub code: Code,
    pub hints: Hints,
    pub router: Router,
    pub balancer: Balancer,
    pub outputs: VecDeque<Output>,
    /// Responses to the requests that the node made on its own behalf.
    pub own_responses: VecDeque<(RequestId, Response)>,
    pub has_coordinator_work: bool,
    pub counters: Counters,
    pub history: History,
    pub totals: Totals,
    pub promptness: Promptness,
    pub lags: Lags,

    /// The groups whose places this node leads.
    pub led: BTreeSet<GroupId>,
    /// The led groups whose places have work to do.
    pub runnable: Line,
    /// Groups with applied entries in memory, oldest first.
    pub retained: VecDeque<Retained>,
    pub checkpoint_slots: Permits,
    pub snapshot_slots: Permits,
    pub transfer_slots: Permits,
}

/// Sums over all groups. Each group keeps its own share of them up to date.
#[derive(Clone, Copy, Default)]
pub struct Totals {
    pub agents_under_way: usize,
    pub load_bytes: usize,
    pub retained_bytes: usize,
}

/// The group's entries up to `index` had been applied by `since`.
#[derive(Clone, Copy)]
pub struct Retained {
    pub group: GroupId,
    pub index: u64,
    pub since: Moment,
}

impl Totals {
    pub fn replace_share(&mut self, old: Totals, new: Totals) {
        self.agents_under_way = self.agents_under_way + new.agents_under_way - old.agents_under_way;
        self.load_bytes = self.load_bytes + new.load_bytes - old.load_bytes;
        self.retained_bytes = self.retained_bytes + new.retained_bytes - old.retained_bytes;
    }
}

impl Shared {
    pub fn adopt(&mut self, map: Arc<ClusterMap>) {
        self.directory = Arc::new(map.directory());
        self.has_coordinator_work = Coordinator::has_work(&map);
        self.router.adopt(&map);
        self.first_slots = map.first_slots();
        let shown = map.removed();
        self.removed.extend(&shown);
        let news: Vec<NodeId> = self.removed.difference(&shown).copied().collect();
        self.is_metadata_group_lost = map.is_stopped(METADATA_GROUP, &self.removed);
        self.needs_arranging = !news.is_empty() || map.needs_arranging();
        self.peers.adopt(&map, news, &(&map.neighbours_of(self.me) - &self.removed));
        self.peers.mesh.adopt(Grid::new(&map, &self.removed));
        self.map = map;
    }

    pub fn context(&self) -> Context<'_> {
        Context {
            now: self.now.moment,
            wall_clock: self.now.wall_clock,
            directory: &self.directory,
            map_freshness: self.freshness.known(),
            programs: self.code.programs(),
            backstop: self.backstop,
            hints: &self.hints,
            load_percent: self.load_percent(),
            is_short_of_room: self.is_short_of_room(),
            is_short_of_disk: self.room != Room::Plenty,
            is_impaired: self.balancer.is_impaired(),
            transit: match self.map.region_of_node(self.me) {
                Some(_) => self.settings.wide_area_transit,
                None => Duration::ZERO,
            },
        }
    }

    /// A lack of disk space does not count as load, because launches that wait here can start
    /// elsewhere.
    fn load_percent(&self) -> usize {
        let of_agents = 100 * self.totals.agents_under_way / self.settings.agents_under_way_max;
        of_agents.max(100 * self.writer.unsynced_bytes() / self.settings.unsynced_bytes_max)
    }

    pub fn is_congested(&self) -> bool {
        self.load_percent() >= 100 || self.is_short_of_room()
    }

    fn is_short_of_room(&self) -> bool {
        self.totals.load_bytes > self.settings.load_bytes_max || self.room != Room::Plenty
    }

    pub fn send_once_synced(&mut self, number: WriteNumber, to: NodeId, item: Item) {
        match self.writer.is_synced(number) {
            true => self.peers.send(to, item),
            false => self.writer.hold(number, Held::Send(to, Box::new(item))),
        }
    }

    pub fn start_job(&mut self, work: Work) {
        self.outputs.push_back(Output::Job(Job(work)));
    }

    pub fn respond(&mut self, id: RequestId, response: Response) {
        match id.is_own() {
            true => self.own_responses.push_back((id, response)),
            false => self.outputs.push_back(Output::Respond { id, response }),
        }
    }
}

/// Everything random in a node comes from its seed, through this.
pub struct Random(blake3::OutputReader);

impl Random {
    pub fn new(seed: [u8; 32]) -> Random {
        Random(blake3::Hasher::new_keyed(&seed).finalize_xof())
    }

    pub fn bytes<const COUNT: usize>(&mut self) -> [u8; COUNT] {
        let mut bytes = [0; COUNT];
        self.0.fill(&mut bytes);
        bytes
    }

    /// A random duration from zero to `most`.
    pub fn jitter(&mut self, most: Duration) -> Duration {
        most * u32::from(u16::from_le_bytes(self.bytes())) / u32::from(u16::MAX)
    }
}
