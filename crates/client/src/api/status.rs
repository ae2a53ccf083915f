//! A cluster in numbers. `None` stands for what could not be reached.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use waypoint_node::{
    ClusterMap, Counters, LedPlace, METADATA_GROUP, Membership, NodeEntry, PlaceEntry,
};
use waypoint_place::{Standing, Summary};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    pub nodes: Vec<NodeStatus>,
    pub places: Vec<PlaceStatus>,
    /// The metadata group that leads the cluster map.
    #[serde(default)]
    pub map_leader: Option<String>,
    pub totals: Totals,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    pub name: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub region: Option<String>,
    pub up: bool,
    /// How many of its replicas may not vote yet.
    pub recovering: Option<u64>,
    /// It runs, but takes no part in the cluster until its disk has room.
    pub disk_full: bool,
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
    /// Its disks have forgotten what it had committed, and it has stopped until it is declared lost.
    pub halted: bool,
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
    /// Resident now.
    #[serde(default)]
    pub memory_bytes: u64,
    pub peak_memory_bytes: u64,
    /// What its data directory takes now.
    #[serde(default)]
    pub disk_in_use_bytes: u64,
    /// Written to its log.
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
    /// From each node's own view, by node. A node that is beyond the end of `views` has none.
    pub fn gather(map: &ClusterMap, views: &[Option<waypoint_node::Status>]) -> Status {
        let mut leaders: Vec<Option<(&str, &LedPlace)>> = vec![None; map.places.len()];
        let (mut nodes, mut map_leader) = (Vec::new(), None);
        for (index, node) in map.nodes.iter().enumerate() {
            let view = views.get(index).and_then(Option::as_ref);
            for led in view.iter().flat_map(|view| &view.led) {
                let leader = match led.place {
                    METADATA_GROUP => Some(&mut map_leader),
                    place => leaders.get_mut(place.0 as usize),
                };
                // A deposed leader may not know it yet.
                if let Some(leader) = leader
                    && leader.is_none_or(|(_, other)| other.term < led.term)
                {
                    *leader = Some((&node.name, led));
                }
            }
            if node.membership == Membership::Removed {
                continue;
            }
            nodes.push(NodeStatus::new(node, view));
        }
        let places = (map.places.iter().zip(leaders))
            .filter(|(place, _)| {
                matches!(place.listing.standing, Standing::Open | Standing::Retiring)
            })
            .map(|(place, leader)| PlaceStatus::new(map, place, leader));
        let map_leader = map_leader.map(|(name, _)| name.to_owned());
        Status { nodes, places: places.collect(), map_leader, totals: Totals::sum(views) }
    }
}

impl NodeStatus {
    fn new(node: &NodeEntry, view: Option<&waypoint_node::Status>) -> NodeStatus {
        NodeStatus {
            name: node.name.clone(),
            region: node.region.clone(),
            up: view.is_some(),
            recovering: view.map(|view| view.recovering),
            disk_full: view.is_some_and(|view| view.is_disk_full),
            disk_hung: view.is_some_and(|view| view.is_disk_hung),
            stopping: view.is_some_and(|view| view.is_stopping),
            version: view.map(|view| view.release.clone()),
        }
    }
}

impl PlaceStatus {
    fn new(map: &ClusterMap, place: &PlaceEntry, leader: Option<(&str, &LedPlace)>) -> PlaceStatus {
        let figure = |pick: fn(&Summary) -> u64| leader.map(|(_, led)| pick(&led.summary));
        let replicas = place.replicas.iter().filter_map(|node| map.node(*node));
        PlaceStatus {
            name: place.listing.name.clone(),
            region: place.region.clone(),
            leader: leader.map(|(name, _)| name.to_owned()),
            replicas: replicas.map(|node| node.name.clone()).collect(),
            agents: figure(|summary| summary.agents),
            in_doubt: figure(|summary| summary.in_doubt),
            mailboxes: figure(|summary| summary.mailboxes),
            servers: figure(|summary| summary.servers),
            capacity: figure(|summary| summary.capacity),
            launches_running: figure(|summary| summary.launches_running),
            launches_waiting: figure(|summary| summary.launches_waiting),
            halted: leader.is_some_and(|(_, led)| led.summary.is_halted),
            rows: figure(|summary| summary.rows),
        }
    }
}

impl Totals {
    fn sum(views: &[Option<waypoint_node::Status>]) -> Totals {
        let sum = |pick: fn(&Counters) -> u64| {
            views.iter().flatten().map(|view| pick(&view.counters)).reduce(u64::saturating_add)
        };
        Totals {
            hops: sum(|counters| counters.hops),
            refusals: sum(|counters| counters.refusals),
            code_fetches: sum(|counters| counters.code_fetches),
            code_bytes: sum(|counters| counters.code_bytes),
            steps: sum(|counters| counters.steps),
            letters: sum(|counters| counters.letters),
            records: sum(|counters| counters.records),
            elections: sum(|counters| counters.elections),
            snapshots: sum(|counters| counters.snapshots_installed),
        }
    }
}
