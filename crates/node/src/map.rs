//! The cluster map: which nodes there are, and which of them hold each place's replicas.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};
use waypoint_place::{Directory, Listing, Name, PlaceId, Standing};

const REPLICAS_MAX: usize = 3;

/// A position in [`ClusterMap::nodes`]. Never reused.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct NodeId(pub u32);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    pub version: u64,
    /// By [`NodeId`].
    pub nodes: Vec<NodeEntry>,
    /// By [`PlaceId`].
    pub places: Vec<PlaceEntry>,
    /// Launches have their homes among this many of the first places.
    pub homes: u32,
    /// How many agents a new place holds before it refuses.
    pub initial_capacity: u64,
    pub initial_tables: Vec<Name>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeEntry {
    pub name: String,
    /// Nodes with the same host fail together, so a place's replicas avoid sharing one.
    pub host: String,
    /// `host:port`.
    pub peer_address: String,
    /// `host:port`.
    pub http_address: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlaceEntry {
    pub listing: Listing,
    /// The first leads whenever it can.
    pub replicas: Vec<NodeId>,
}

impl ClusterMap {
    /// A new cluster, with places named `depot-0` and up, and the tables `inventory` and `manifests`.
    pub fn new(nodes: Vec<NodeEntry>, places: u32, initial_capacity: u64) -> ClusterMap {
        let place = |number: u32| PlaceEntry {
            listing: Listing { name: format!("depot-{number}"), standing: Standing::Open },
            replicas: deal_replicas(&nodes, number as usize),
        };
        let places: Vec<PlaceEntry> = (0..places).map(place).collect();
        let initial_tables = vec!["inventory".into(), "manifests".into()];
        let homes = places.len() as u32;
        ClusterMap { version: 1, nodes, places, homes, initial_capacity, initial_tables }
    }

    pub fn directory(&self) -> Directory {
        Directory::new(self.places.iter().map(|place| place.listing.clone()).collect(), self.homes)
    }

    pub fn node(&self, id: NodeId) -> Option<&NodeEntry> {
        self.nodes.get(id.0 as usize)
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

    /// Empty for a place that is not in the map.
    pub fn replicas(&self, place: PlaceId) -> &[NodeId] {
        self.places.get(place.0 as usize).map_or(&[], |place| &place.replicas)
    }
}

/// A place's copies go to the nodes that follow its own, so that a node shares groups with its four
/// nearest neighbours and no others, however large the cluster. With each lap of the nodes the two
/// followers swap ranks, so that a dead node's places are shared between them.
fn deal_replicas(nodes: &[NodeEntry], place: usize) -> Vec<NodeId> {
    let wanted = nodes.len().min(REPLICAS_MAX);
    let ring = || (0..nodes.len()).map(|step| (place + step) % nodes.len());
    let mut hosts = BTreeSet::new();
    let mut chosen: Vec<usize> =
        ring().filter(|node| hosts.insert(&nodes[*node].host)).take(wanted).collect();
    for node in ring() {
        if chosen.len() < wanted && !chosen.contains(&node) {
            chosen.push(node);
        }
    }
    if wanted == REPLICAS_MAX && (place / nodes.len()) % 2 == 1 {
        chosen.swap(1, 2);
    }
    chosen.into_iter().map(|node| NodeId(node as u32)).collect()
}

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "n{}", self.0)
    }
}
