//! A group's *configuration*: which nodes are its members, which of them vote, and what a quorum is.
//!
//! A replica moves by Raft's own method, a learner followed by joint consensus. The difference is that
//! the configurations are in the cluster map and not in the group's log, because a replica whose disk
//! was emptied must know its peers before it can trust any log. Suppose that A, B and X hold a place,
//! and X's replica moves to N. The move has three stages:
//!
//! | [`Stage`] | voters | a quorum | it ends when |
//! |---|---|---|---|
//! | `Learning` | A, B, X | two of A, B, X | the barrier is committed, and N holds it |
//! | `Joint` | A, B, X, N | two of A, B, X, and also two of A, B, N | the same |
//! | `Recovering` | A, B, N | two of A, B, N | N reports that it has recovered |
//!
//! X serves until N has a full copy and votes, so the group can lose any one node at any time. If X is
//! down, the first two stages do not wait for N. A and B then commit both barriers by themselves, which
//! puts everything that X helped to commit on both their disks, and N is filled in the last stage.
//!
//! Three rules make this safe, although nodes learn of a stage at different times and a disk may go
//! back to an earlier one. `crates/model` checks them.
//!
//! 1. Each configuration has an *epoch*, and a replica ignores every message from another epoch.
//! 2. In the first two stages the leader proposes an empty entry, the *barrier*, which plays the part of
//!    Raft's configuration entry. Once it is committed, a quorum has stored this epoch and all the
//!    earlier entries, and so no earlier configuration can commit anything again.
//! 3. A restarted replica recovers only when every other member, even a learner, has answered it in its
//!    own epoch. So it cannot recover into an epoch whose successor has committed a barrier.
//!
//! A move can be cancelled at any time before the last stage, because until then
//! every quorum includes a quorum of the old voters.
//!
//! The slot of a node that was removed by force goes straight to the last stage. To the group, that slot
//! has restarted with an empty disk, which is why a forced removal counts as its one bad disk.

use serde::{Deserialize, Serialize};

use crate::NodeId;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Configuration {
    /// The version of the map in which this configuration began.
    pub epoch: u64,
    /// The nodes that hold the group's slots. A newcomer is listed only in the last stage of its move.
    pub replicas: Vec<NodeId>,
    pub arrival: Option<Arrival>,
}

/// A move that is in progress.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Arrival {
    /// The newcomer.
    pub node: NodeId,
    /// The slot's previous node, or `None` if the group is growing.
    pub from: Option<NodeId>,
    pub stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Stage {
    /// The newcomer is sent a copy, and has no vote.
    Learning,
    /// Every decision needs a majority of the old voters and a majority of the new ones.
    Joint,
    /// The newcomer has the slot, and the previous node is no longer a member.
    Recovering,
}

impl Configuration {
    /// Every node that has a replica in this configuration.
    pub fn members(&self) -> impl Iterator<Item = NodeId> + Clone + '_ {
        self.replicas.iter().copied().chain(self.pending().map(|arrival| arrival.node))
    }

    pub fn has_member(&self, node: NodeId) -> bool {
        self.members().any(|member| member == node)
    }

    pub fn newcomer(&self) -> Option<NodeId> {
        self.arrival.map(|arrival| arrival.node)
    }

    pub fn learner(&self) -> Option<NodeId> {
        self.arrival.filter(|it| it.stage == Stage::Learning).map(|arrival| arrival.node)
    }

    pub fn is_joint(&self) -> bool {
        self.arrival.is_some_and(|arrival| arrival.stage == Stage::Joint)
    }

    /// The move whose newcomer does not have its slot yet. While there is one, the leader must commit a
    /// barrier.
    pub fn pending(&self) -> Option<Arrival> {
        self.arrival.filter(|arrival| arrival.stage != Stage::Recovering)
    }

    /// The nodes that will hold the slots once the move has ended.
    pub fn final_replicas(&self) -> Vec<NodeId> {
        let mut replicas = self.replicas.clone();
        if let Some(Arrival { node, from, .. }) = self.pending() {
            match replicas.iter_mut().find(|slot| Some(**slot) == from) {
                Some(slot) => *slot = node,
                None => replicas.push(node),
            }
        }
        replicas
    }

    /// Whether the members for which `counts` is true are a quorum.
    pub fn is_quorum(&self, counts: impl Fn(NodeId) -> bool) -> bool {
        let is_majority = |voters: &[NodeId]| {
            voters.iter().filter(|node| counts(**node)).count() > voters.len() / 2
        };
        is_majority(&self.replicas) && (!self.is_joint() || is_majority(&self.final_replicas()))
    }

    /// The configuration in which the pending move is at a later stage.
    pub fn at_stage(&self, epoch: u64, stage: Stage) -> Configuration {
        let replicas = match stage {
            Stage::Recovering => self.final_replicas(),
            Stage::Learning | Stage::Joint => self.replicas.clone(),
        };
        Configuration { epoch, replicas, arrival: self.pending().map(|it| Arrival { stage, ..it }) }
    }
}
