//! A cluster in numbers. `None` stands for what could not be reached.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use waypoint_map::{ClusterMap, Membership, NodeId};
use waypoint_place::{PlaceId, Standing};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    pub nodes: Vec<NodeStatus>,
    pub places: Vec<PlaceStatus>,
    /// The groups that keep the claims on launches' ids, in a cluster that began large, or with three or more regions.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub registries: Vec<PlaceStatus>,
    /// The metadata group that leads the cluster map.
    #[serde(default)]
    pub map_leader: Option<String>,
    /// Why the metadata group has halted, and what to do.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub map_halt: Option<String>,
    pub totals: Totals,
    /// The cluster was restored from a backup, and runs no agent until `waypoint cluster resume`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub paused: bool,
    /// An operator's token that every node once held is still valid. `waypoint token rotate` replaces it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub token_exposed: bool,
    /// The format that the cluster uses.
    #[serde(default)]
    pub format: u8,
    /// A newer one that every node supports. `waypoint upgrade finalize` switches to it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next_format: Option<u8>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    pub name: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub region: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
    pub up: bool,
    /// How many of its replicas may not vote yet, wait for a snapshot, or are readmitting a peer.
    pub recovering: Option<u64>,
    /// The nodes that are up and share a place with it, and to which it has no link that works.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cut_off_from: Vec<String>,
    /// It is up, but its link is far slower than its neighbours'. They lead its places if they can.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub slow: bool,
    /// The best rate that its link has lately reached, if large agents have crossed it over a wide area.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub link_bytes_per_second: Option<u64>,
    /// It runs, but takes no part in the cluster until its disk has room.
    pub disk_full: bool,
    /// Its disk is too small for what its places hold, and may soon be full.
    #[serde(default)]
    pub disk_short: bool,
    /// It runs, but takes no part in the cluster until its disk completes a write.
    #[serde(default)]
    pub disk_hung: bool,
    /// It has been told to stop, and is handing over the places that it leads.
    #[serde(default)]
    pub stopping: bool,
    /// Of the binary that it runs.
    pub version: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PlaceStatus {
    pub name: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub region: Option<String>,
    pub leader: Option<String>,
    pub replicas: Vec<String>,
    /// Those in doubt included.
    pub agents: Option<u64>,
    pub in_doubt: Option<u64>,
    pub mailboxes: Option<u64>,
    pub servers: Option<u64>,
    pub capacity: Option<u64>,
    /// Launches whose home this is, and that have not ended.
    pub launches_running: Option<u64>,
    /// Those of them that wait for room at their first place.
    pub launches_waiting: Option<u64>,
    pub rows: Option<u64>,
    /// Its disks have forgotten what it had committed, or may have, and it has stopped serving.
    pub halted: bool,
    /// Why it has halted, and what to do.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub halt: Option<String>,
}

/// Summed over the nodes that answered, each since it last started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Totals {
    pub hops: Option<u64>,
    pub refusals: Option<u64>,
    pub code_fetches: Option<u64>,
    pub code_bytes: Option<u64>,
    pub steps: Option<u64>,
    /// What places have sent each other apart from agents: messages, calls, replies and results.
    pub letters: Option<u64>,
    /// Entries proposed to the places' logs.
    pub records: Option<u64>,
    pub elections: Option<u64>,
    pub snapshots: Option<u64>,
}

/// What a node says of itself without asking any other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Condition {
    pub disk_full: bool,
    #[serde(default)]
    pub disk_hung: bool,
}

/// What one node's process has used since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Usage {
    pub cpu_seconds: f64,
    /// How many cores it takes itself to have.
    #[serde(default)]
    pub cores: u32,
    /// Resident now.
    #[serde(default)]
    pub memory_bytes: u64,
    pub peak_memory_bytes: u64,
    /// What its data directory takes now.
    #[serde(default)]
    pub disk_in_use_bytes: u64,
    /// Written to its log and its store.
    pub disk_bytes: u64,
    pub syncs: u64,
    /// Sent to other nodes.
    pub wire_bytes: u64,
    pub packets: u64,
    /// Of the places that it led.
    #[serde(default)]
    pub hops: u64,
    #[serde(default)]
    pub code_fetches: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Capacity {
    pub capacity: u64,
    /// One opened for this change alone. With it, the request can be repeated at any node.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub session: Option<u64>,
}

impl Status {
    /// Lists the nodes and places that are in use. The map gives their names, regions and replicas, and
    /// the two functions give everything else.
    pub fn list(
        map: &ClusterMap,
        of_node: impl Fn(NodeId) -> NodeStatus,
        of_place: impl Fn(PlaceId) -> PlaceStatus,
    ) -> Status {
        let nodes = (map.node_ids().zip(&map.nodes))
            .filter(|(_, node)| node.membership != Membership::Removed)
            .map(|(id, node)| NodeStatus {
                name: node.name.clone(),
                region: node.region.clone(),
                zone: node.zone.clone(),
                ..of_node(id)
            });
        let name_of = |node: &NodeId| Some(map.node(*node)?.name.clone());
        let list = |standings: &[Standing]| {
            (map.place_ids().zip(&map.places))
                .filter(|(_, it)| standings.contains(&it.listing.standing))
                .map(|(id, place)| PlaceStatus {
                    name: place.listing.name.clone(),
                    region: place.region.clone(),
                    replicas: place.replicas.iter().filter_map(name_of).collect(),
                    ..of_place(id)
                })
                .collect()
        };
        let (places, registries) =
            (list(&[Standing::Open, Standing::Retiring]), list(&[Standing::Registry]));
        Status { nodes: nodes.collect(), places, registries, ..Status::default() }
    }

    /// The status of a cluster of which no node has answered.
    pub fn unreached(map: &ClusterMap) -> Status {
        Status::list(map, |_| NodeStatus::default(), |_| PlaceStatus::default())
    }
}
