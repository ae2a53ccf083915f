//! How nodes, their runs, and positions in their logs are identified.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A position in [`ClusterMap::nodes`](crate::ClusterMap::nodes). Never reused.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct NodeId(pub u32);

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "n{}", self.0)
    }
}

/// Identifies one run of one node. It is random, so that it does not depend on a disk that may have
/// lost data.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Incarnation(pub [u8; 8]);

/// The end of a log. The derived order, term first, is Raft's "more up to date".
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Position {
    pub term: u64,
    pub index: u64,
}
