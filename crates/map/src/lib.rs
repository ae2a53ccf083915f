//! The cluster map: which nodes there are, and which of them hold each place's replicas.
//!
//! Nodes, clients and the cluster's directory all hold copies of it. This crate has the map and the rules
//! for editing it. It does no IO, and knows nothing of how nodes agree on a map or spread it.

mod access;
mod appendix;
mod arrange;
mod backup;
mod configuration;
mod crowding;
mod edit;
mod founding;
mod ids;
mod legacy;
mod milestones;
mod panels;
mod plan;
mod regions;
mod registries;
mod slots;
mod spread;
mod zones;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waypoint_place::{Directory, Era, Listing, Name, PlaceId, Restoration, Standing, VERSION_14};

pub use access::{
    Access, AccessEdit, AccessError, DIRECTORY_LABEL, Grant, OPERATOR, Owner, Role, SealKey,
    TokenHash, TokenTerms, UnixTime,
};
pub use appendix::Appended;
pub use arrange::{Barrier, Report, Survey};
pub use backup::{Backup, BackupEdit};
pub use configuration::{Arrival, Configuration, Stage};
pub use edit::{Edit, EditError};
pub use founding::{DiskId, Founding};
pub use ids::{Incarnation, NodeId, Position};
pub use milestones::Milestones;
pub use plan::PlannedPlace;
pub use slots::SlotAssignment;
pub use spread::Work;

/// The first byte of an encoded packet. A node and a client talk only if they have the same one.
pub const PROTOCOL_VERSION: u8 = waypoint_place::BASE_VERSION;

/// An encoded map begins with 0, and then the number of its format. A map of release 0.1.0 begins with
/// its version, which is never 0.
const HEADER: [u8; 2] = [0, 1];

const REPLICAS_MAX: usize = 3;
/// The offsets in the ring of nodes at which half of the places have their replicas. If replicas were
/// only on adjacent nodes, load could not leave a busy part of the ring. The gaps are uneven, so they
/// never match the even gaps between the metadata group's replicas.
const FAR_STEPS: [usize; REPLICAS_MAX] = [0, 5, 7];

/// The place that holds the map itself. No directory lists it, so no agent can go there.
pub const METADATA_GROUP: PlaceId = PlaceId(u32::MAX);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    pub version: u64,
    /// The last version that changed what agents and clients can observe: which places exist, their
    /// standing, the tokens, the format, or a backup or restore. It is 0 if none has.
    /// No node acts on a packet before it has that version.
    #[serde(default)]
    pub directory_version: u64,
    /// By [`NodeId`].
    pub nodes: Vec<NodeEntry>,
    /// By [`PlaceId`].
    pub places: Vec<PlaceEntry>,
    /// How many of `places` the cluster began with.
    #[serde(rename = "homes")]
    pub first_places: u32,
    /// Those from this one on are the registrars. It is 0 unless they are registries.
    #[serde(default)]
    pub first_registrar: u32,
    /// How many agents a new place holds before it refuses.
    pub initial_capacity: u64,
    /// Those of the first places, if they were given one by one.
    #[serde(default)]
    pub initial_capacities: Vec<u64>,
    pub initial_tables: Vec<Name>,
    #[serde(default)]
    pub access: Access,
    /// The replicas of the [`METADATA_GROUP`].
    #[serde(rename = "keepers")]
    pub metadata_replicas: Vec<NodeId>,
    pub handover: Option<Handover>,
    #[serde(rename = "census")]
    pub loss_recovery: Option<LossRecovery>,
    /// The tables that were created after the cluster, in order, so that a new place can start with
    /// them.
    #[serde(default)]
    /// A name that is listed while that table exists stands for its being dropped.
    pub added_tables: Vec<Name>,
    /// The state of each group's slots, by the place's number. A group that is still as it was when the
    /// cluster was created has no entry.
    #[serde(default, rename = "seatings")]
    pub slot_assignments: BTreeMap<u32, SlotAssignment>,
    /// The nodes that have been down for so long that their replicas are rebuilt elsewhere. They remain
    /// in the cluster, and one that returns joins it again.
    #[serde(default)]
    pub down: BTreeSet<NodeId>,
    #[serde(default)]
    pub founding: Founding,
    #[serde(default)]
    pub backup: Option<Backup>,
    #[serde(default)]
    pub restoration: Option<Restoration>,
    /// The version that the cluster has switched to. See [`ClusterMap::version_in_use`].
    #[serde(default = "legacy::cluster_version")]
    pub cluster_version: u8,
    #[serde(default)]
    pub audit: Option<Audit>,
    /// In an encoded map they follow the rest, if there are any.
    #[serde(skip)]
    pub milestones: Milestones,
}

/// Places that may go on from old copies, and must first learn what the others remember of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Audit {
    /// It changes whenever a place is added.
    pub number: u64,
    pub places: BTreeSet<PlaceId>,
}

/// A retiring place that is empty, and is handing over to its successor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handover {
    pub attempt: u64,
    pub place: PlaceId,
    pub successor: PlaceId,
}

/// Places have been declared lost, and it is not yet known which agents were lost with them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LossRecovery {
    pub era: Era,
    pub lost: Vec<PlaceId>,
    /// The nodes that had replicas of them, which may have survived.
    pub holders: BTreeSet<NodeId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct NodeEntry {
    pub name: String,
    /// Nodes with the same host fail together, so a place's replicas avoid sharing one.
    pub host: String,
    /// `host:port`.
    pub peer_address: String,
    /// `host:port`.
    pub http_address: String,
    #[serde(default)]
    pub membership: Membership,
    #[serde(default)]
    pub region: Option<String>,
    /// Nodes with the same zone may fail together too. `zones.rs` says how it is stored.
    #[serde(skip)]
    pub zone: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Membership {
    #[default]
    Member,
    /// The node is still taking its share of the slots.
    Joining,
    /// The node's slots are moving away, and it is removed once it has none.
    Leaving,
    /// The node is permanently removed. No other node listens to it.
    Removed,
    /// The node is leaving, and was already down when the operator asked for that. Its replicas are
    /// rebuilt from the others at once. If it returns, it becomes `Leaving`.
    PresumedDead,
}

impl Membership {
    pub fn stays(self) -> bool {
        matches!(self, Membership::Member | Membership::Joining)
    }

    pub fn is_leaving(self) -> bool {
        matches!(self, Membership::Leaving | Membership::PresumedDead)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlaceEntry {
    pub listing: Listing,
    /// The first replica is the preferred leader, which leads unless it is down or too busy.
    pub replicas: Vec<NodeId>,
    /// Whether it may retire with rows in its tables.
    pub drops_tables: bool,
    /// Whether the place was lost in such a way that some launches may have left no trace.
    #[serde(default)]
    pub hides_launches: bool,
    /// Whether it has once had to do without a witness, and may not have sent one its copies since.
    #[serde(default)]
    pub owes_copies: bool,
    /// How many of [`ClusterMap::added_tables`] it began with.
    #[serde(default)]
    pub added_tables: usize,
    /// The region that holds all the place's replicas.
    #[serde(default)]
    pub region: Option<String>,
    /// Whether the operator named the host that leads it, so that load does not move its first slot.
    #[serde(default)]
    pub has_chosen_host: bool,
}

impl PlaceEntry {
    fn new(listing: Listing, replicas: Vec<NodeId>, region: Option<String>) -> PlaceEntry {
        let (drops_tables, hides_launches, owes_copies, added_tables) = Default::default();
        PlaceEntry {
            listing,
            replicas,
            drops_tables,
            hides_launches,
            owes_copies,
            added_tables,
            region,
            has_chosen_host: false,
        }
    }
}

impl ClusterMap {
    /// A new cluster, with places named `depot-0` and up, and the tables `inventory` and `manifests`.
    pub fn new(nodes: Vec<NodeEntry>, places: u32, initial_capacity: u64) -> ClusterMap {
        let place = |number: u32| {
            let listing = Listing { name: format!("depot-{number}"), standing: Standing::Open };
            let region = nodes[number as usize % nodes.len()].region.clone();
            PlaceEntry::new(listing, deal_in_region(&nodes, number as usize), region)
        };
        let places: Vec<PlaceEntry> = (0..places).map(place).collect();
        let initial_tables = vec!["inventory".into(), "manifests".into()];
        let first_places = places.len() as u32;
        let (metadata_replicas, handover, loss_recovery) =
            (deal_metadata_replicas(&nodes), None, None);
        ClusterMap {
            version: 1,
            directory_version: 0,
            cluster_version: waypoint_place::VERSION,
            nodes,
            places,
            first_places,
            first_registrar: 0,
            initial_capacity,
            initial_capacities: Vec::new(),
            initial_tables,
            access: Access::default(),
            metadata_replicas,
            handover,
            loss_recovery,
            added_tables: Vec::new(),
            slot_assignments: BTreeMap::new(),
            down: BTreeSet::new(),
            founding: Founding::default(),
            backup: None,
            restoration: None,
            audit: None,
            milestones: Milestones::default(),
        }
    }

    /// Whether this only tells a node whom to ask for a real map. Real versions begin at 1.
    pub fn is_placeholder(&self) -> bool {
        self.version == 0
    }

    pub fn encode(&self) -> Bytes {
        let (appendix, header) = (self.appendix(), HEADER.to_vec());
        let bytes = match (self.milestones.is_empty(), appendix.is_empty()) {
            (true, true) => postcard::to_extend(self, header),
            (false, true) => postcard::to_extend(&(self, &self.milestones), header),
            (_, false) => postcard::to_extend(&(self, &self.milestones, appendix), header),
        };
        bytes.expect("writing to a vector cannot fail").into()
    }

    pub fn decode(bytes: &[u8]) -> Option<ClusterMap> {
        let map = match bytes.strip_prefix(&HEADER) {
            Some(rest) => postcard::take_from_bytes(rest).and_then(|(map, rest)| match rest {
                [] => Ok(map),
                _ => {
                    let (milestones, rest) = postcard::take_from_bytes(rest)?;
                    let appendix =
                        if rest.is_empty() { Vec::new() } else { postcard::from_bytes(rest)? };
                    Ok(ClusterMap { milestones, ..map }.with_appendix(appendix))
                }
            }),
            None if bytes.first() == HEADER.first() => return None,
            None => postcard::from_bytes::<legacy::ClusterMap>(bytes).map(Into::into),
        };
        map.ok().filter(ClusterMap::names_only_what_exists)
    }

    fn names_only_what_exists(&self) -> bool {
        let directory = self.directory();
        let handover =
            self.handover.iter().flat_map(|handover| [handover.place, handover.successor]);
        let mut places = self.place_ids().map(|place| directory.resolve(place)).chain(handover);
        let mut nodes = self.groups().flat_map(|place| self.members(place));
        places.all(|place| self.standing(place).is_some())
            && nodes.all(|node| self.node(node).is_some())
    }

    pub fn standing(&self, place: PlaceId) -> Option<Standing> {
        self.places.get(place.0 as usize).map(|place| place.listing.standing)
    }

    /// Whether a launch or a cancellation must wait for a second place, however long that takes. It need
    /// not if the only registrar has a single replica, as in a cluster for tests. Such a cluster keeps
    /// nothing through the loss of that disk, and after it says that launches may be missing.
    pub fn needs_witnesses(&self) -> bool {
        self.first_places > 1 || self.replicas(PlaceId(0)).len() != 1
    }

    /// The places that may accept a launch without a witness.
    fn places_without_witnesses(&self) -> Vec<PlaceId> {
        let open = self.place_ids().filter(|place| self.standing(*place) == Some(Standing::Open));
        let mut alone: Vec<PlaceId> = open.take(2).collect();
        if alone.len() > 1 {
            alone.clear();
        }
        alone.extend((!self.needs_witnesses()).then_some(PlaceId(0)));
        alone
    }

    /// The places that owe copies of their launches, and now have a witness to send them to.
    pub fn places_with_copies_due(&self) -> impl Iterator<Item = PlaceId> {
        let alone = self.places_without_witnesses();
        self.place_ids().filter(move |place| {
            let entry = &self.places[place.0 as usize];
            entry.owes_copies && !entry.replicas.is_empty() && !alone.contains(place)
        })
    }

    /// Whether the loss recovery that is under way may fail to find some launches.
    pub fn may_have_hidden_launches(&self) -> bool {
        let mut lost = self.loss_recovery.iter().flat_map(|recovery| &recovery.lost);
        lost.any(|place| self.places.get(place.0 as usize).is_some_and(|it| it.hides_launches))
    }

    /// Whether that is only because the lost place answered for others, whose own loss may have hidden some.
    pub fn inherits_hidden_launches(&self) -> bool {
        let era = self.loss_recovery.as_ref().map(|recovery| recovery.era);
        let is_latest = |it| matches!(it, Standing::Lost { era: of, .. } if Some(of) == era);
        self.may_have_hidden_launches()
            && self.places.iter().any(|it| is_latest(it.listing.standing) && !it.hides_launches)
    }

    /// The places of which a node has a replica, the metadata group among them.
    pub fn groups_at(&self, node: NodeId) -> impl Iterator<Item = PlaceId> {
        self.place_ids()
            .chain([METADATA_GROUP])
            .filter(move |place| self.members(*place).any(|member| member == node))
    }

    /// The nodes that share a group with this one.
    pub fn neighbours_of(&self, node: NodeId) -> BTreeSet<NodeId> {
        let members = self.groups_at(node).flat_map(|place| self.members(place));
        members.filter(|other| *other != node).collect()
    }

    /// How many places each node is the first replica of.
    pub fn first_slots(&self) -> BTreeMap<NodeId, usize> {
        let mut counts = BTreeMap::new();
        let places = self.place_ids().filter(|place| !self.spans_regions(*place));
        for node in places.filter_map(|place| self.replicas(place).first()) {
            *counts.entry(*node).or_default() += 1;
        }
        counts
    }

    fn listings(&self) -> impl Iterator<Item = &Listing> {
        self.places.iter().map(|place| &place.listing)
    }

    /// Whether the map is from before any version that this binary runs in. Its next edit raises it to the newest.
    pub fn awaits_raising(&self) -> bool {
        self.cluster_version < VERSION_14
    }

    /// The version in which nodes store and send everything. A map that awaits raising may only be out of date, in a
    /// cluster that still has nodes of version 14, so it allows nothing newer than that.
    pub fn version_in_use(&self) -> u8 {
        self.cluster_version.max(VERSION_14)
    }

    pub fn directory(&self) -> Directory {
        let mut directory = Directory::new(self.listings().cloned().collect(), self.first_places);
        directory.backup = self.backup.map(|backup| backup.order);
        directory.cluster_version = self.version_in_use();
        directory.restoration = self.restoration;
        directory.audited = self.audit.clone().unwrap_or_default().places;
        let nodes = self.places.iter().map(|it| it.replicas.iter().map(|node| node.0).collect());
        directory.nodes = nodes.collect();
        directory.regions = self.places.iter().map(|place| place.region.clone()).collect();
        directory.first_registrar = self.first_registrar;
        directory
    }

    pub fn node(&self, id: NodeId) -> Option<&NodeEntry> {
        self.nodes.get(id.0 as usize)
    }

    /// A node that is not in the map counts as removed.
    pub fn membership(&self, id: NodeId) -> Membership {
        self.node(id).map_or(Membership::Removed, |node| node.membership)
    }

    pub fn removed(&self) -> BTreeSet<NodeId> {
        self.node_ids().filter(|node| self.membership(*node) == Membership::Removed).collect()
    }

    /// The tables that a replica of the place has before its first entry.
    pub fn first_tables(&self, place: PlaceId) -> Vec<Name> {
        let added = self.places.get(place.0 as usize).map_or(0, |place| place.added_tables);
        self.tables_after(added)
    }

    pub fn tables(&self) -> Vec<Name> {
        self.tables_after(self.added_tables.len())
    }

    /// The tables that there were after so many of [`ClusterMap::added_tables`].
    fn tables_after(&self, changes: usize) -> Vec<Name> {
        let mut tables = self.initial_tables.clone();
        for name in self.added_tables.iter().take(changes) {
            if tables.extract_if(.., |it| it == name).count() == 0 {
                tables.push(name.clone());
            }
        }
        tables
    }

    pub fn node_ids(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.nodes.len() as u32).map(NodeId)
    }

    pub fn find_node(&self, name: &str) -> Option<NodeId> {
        self.nodes.iter().position(|node| node.name == name).map(|index| NodeId(index as u32))
    }

    pub fn place_ids(&self) -> impl Iterator<Item = PlaceId> + use<> {
        (0..self.places.len() as u32).map(PlaceId)
    }

    /// The nodes that hold the group's slots. Empty for a place that is not in the map.
    pub fn replicas(&self, place: PlaceId) -> &[NodeId] {
        if place == METADATA_GROUP {
            return &self.metadata_replicas;
        }
        self.places.get(place.0 as usize).map_or(&[], |place| &place.replicas)
    }
}

/// Chooses the replicas of one of a new cluster's places. Places are assigned to nodes round-robin, and
/// each belongs to its node's region. Its other replicas come from a ring of that region's nodes.
fn deal_in_region(nodes: &[NodeEntry], place: usize) -> Vec<NodeId> {
    let (lap, first) = (place / nodes.len(), place % nodes.len());
    let region = &nodes[first].region;
    let count = |nodes: &[NodeEntry]| nodes.iter().filter(|node| node.region == *region).count();
    deal_in_ring(nodes, region, lap * count(nodes) + count(&nodes[..first]))
}

fn deal_in_ring(nodes: &[NodeEntry], region: &Option<String>, place_in_ring: usize) -> Vec<NodeId> {
    let ring: Vec<usize> = (0..nodes.len()).filter(|node| nodes[*node].region == *region).collect();
    let entries: Vec<&NodeEntry> = ring.iter().map(|node| &nodes[*node]).collect();
    deal_replicas(&entries, place_in_ring).iter().map(|it| NodeId(ring[*it] as u32)).collect()
}

/// Chooses a place's replicas from a ring of nodes: the place's own node, and either the next two nodes
/// or the two at `FAR_STEPS`. A node thus shares groups with at most eight others, however large the
/// cluster. A node's places take turns among those four as their second replica, so that all four share
/// its load if it dies. A node in a zone or on a host that the place has already is passed over, if others are left.
fn deal_replicas(nodes: &[&NodeEntry], place: usize) -> Vec<usize> {
    let wanted = nodes.len().min(REPLICAS_MAX);
    let is_far = (place / nodes.len()) % 4 >= 2 && nodes.len() > FAR_STEPS[2];
    let steps = || FAR_STEPS.into_iter().filter(|_| is_far).chain(0..nodes.len());
    let order = zones::interleaved(nodes);
    let first = order.iter().position(|node| *node == place % nodes.len()).unwrap_or_default();
    let ring = || steps().map(|step| order[(first + step) % nodes.len()]);
    let mut chosen: Vec<usize> = Vec::new();
    while chosen.len() < wanted {
        let shared = |node: &usize| fate_shared(nodes[*node], chosen.iter().map(|it| nodes[*it]));
        let free = || ring().filter(|node| !chosen.contains(node));
        let best = free().find(|it| shared(it) == (0, false)).or_else(|| free().min_by_key(shared));
        chosen.extend(best);
    }
    if wanted == REPLICAS_MAX && (place / nodes.len()) % 2 == 1 {
        chosen.swap(1, 2);
    }
    chosen
}

/// How many of the others are in the node's zone, and whether any is on its host.
fn fate_shared<'a>(node: &NodeEntry, others: impl Iterator<Item = &'a NodeEntry>) -> (usize, bool) {
    others.fold((0, false), |(in_zone, on_host), other| {
        (in_zone + usize::from(node.shares_zone_with(other)), on_host || other.host == node.host)
    })
}

/// Chooses the metadata group's replicas in different regions and far apart in the ring, so that losing
/// all of one place's nodes does not lose the map as well.
fn deal_metadata_replicas(nodes: &[NodeEntry]) -> Vec<NodeId> {
    let wanted = nodes.len().min(REPLICAS_MAX);
    let mut chosen: Vec<usize> = Vec::new();
    for rank in 0..wanted {
        let ring = (0..nodes.len()).map(|step| (rank * nodes.len() / wanted + step) % nodes.len());
        let node = ring.filter(|node| !chosen.contains(node)).min_by_key(|node| {
            let (entry, others) = (&nodes[*node], chosen.iter().map(|other| &nodes[*other]));
            let in_region = others.clone().filter(|other| other.region == entry.region).count();
            (in_region, fate_shared(entry, others))
        });
        chosen.extend(node);
    }
    chosen.into_iter().map(|node| NodeId(node as u32)).collect()
}
