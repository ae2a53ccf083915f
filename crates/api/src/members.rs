//! Adding a place, and removing a node.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct NewPlace {
    pub region: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Remove {
    // It gives up a dead node's disk when an ordinary removal would wait or refuse. In the
    // simulator's storms, about half of the removals of a dead node need it
    // (journal/decisions/114-how-the-fault-tests-differ.md). It is off because it can lose confirmed rows
    // (journal/bugs/K1-removal-beside-a-bad-disk.md). Use it only if the node is gone for good, and what
    // `would_lose` names may be lost.
    /// Give up the node's disk at once, even if places are left with a bare majority.
    pub force: bool,
    /// What a forced removal may lose, as the stage `would_lose` gave it.
    pub lose: AtRisk,
    /// Whether the node was already down when the operator asked for its removal. By default it was, if
    /// it does not answer the first request. The replicas of such a node are rebuilt without it at once.
    pub down: Option<bool>,
}

/// What is lost if a node's disk is given up, and the other nodes that are down never return.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct AtRisk {
    /// Places that would have fewer than two of their three replicas, not counting those that have yet to
    /// recover.
    pub places: Vec<String>,
    /// Whether the cluster map would lose its quorum. It is then rebuilt from the newest copy that
    /// remains, which may lack the last changes.
    pub map: bool,
}

impl AtRisk {
    pub fn covers(&self, other: &AtRisk) -> bool {
        (self.map || !other.map) && other.places.iter().all(|place| self.places.contains(place))
    }

    /// Names all of them.
    pub fn describe(&self) -> String {
        let places = (!self.places.is_empty())
            .then(|| format!("the tables and agents of {}", self.places.join(", ")));
        let map = self.map.then(|| "the latest changes to the cluster map".to_owned());
        places.into_iter().chain(map).collect::<Vec<_>>().join(", and ")
    }
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Halts {
    /// What has halted, and could go on from a copy.
    pub halted: AtRisk,
    /// Names the latest start of each of their nodes. A node starts again before it loses more data.
    pub starts: String,
}

/// How far a removal has got.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "stage", rename_all = "snake_case")]
pub enum Removal {
    Moving {
        /// How many have yet to be rebuilt elsewhere.
        replicas: u64,
        /// Other nodes that do not answer, which may be what it waits for.
        down: Vec<String>,
    },
    /// Giving up the node's disk now would lose something, so it has not been given up. Without `force`,
    /// the removal goes on when enough nodes are back. With it, repeat the request with this `lose`.
    WouldLose {
        lose: AtRisk,
        /// Other nodes that do not answer, and whose disks were counted as gone.
        down: Vec<String>,
    },
    Removed {
        /// Places that cannot be rebuilt, because most of their replicas were on removed nodes.
        lost: Vec<String>,
        /// How many replicas have nowhere to go until a node is added.
        unreplaced: u64,
    },
}
