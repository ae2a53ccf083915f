//! What a replica knows of where its data came from, and when its group must *halt* because of that.
//!
//! Recovery (`recovery.rs`) is right as long as one disk of a group is bad at a time. With more, it would go
//! on from a log that lacks committed entries, or from nothing. So each answer also carries two facts:
//!
//! - Whether the replica is known to have **lost** entries. Its node can tell from its watermark
//!   (`disk/watermark.rs`), and the replica stores the fact until it has caught up. A replica with no entries has
//!   lost some too, if its disk is not a founder's (`node/founding.rs`), or any peer knows that every replica once had one.
//! - The **history** of its log: a random id that the group's first leader chose. Terms and indexes mean
//!   nothing across histories, so Raft would mix two of them up.
//!
//! A replica that finds a quorum of disks lost, or two histories, changes nothing and asks again (`halt.rs`). The halt
//! ends when the right disks are back, or when the operator accepts the loss.

use serde::{Deserialize, Serialize};
use waypoint_map::Position;

/// A log that was lost may have reached any position, unless a watermark says where it ended.
pub const ANY_POSITION: Position = Position { term: u64::MAX, index: u64::MAX };

/// Stands in [`Provenance::lost`] for a copy of a cleanly stopped node's files. They have lost nothing if they were just moved,
/// but look the same if they were put back later. It is below every entry, so by itself it counts as no loss.
pub const MOVED: Position = Position { term: 0, index: 1 };
const MOVED_WHOLE: u64 = 2;

/// The same for moved files that their bookmark shows to be whole, and that show so many entries to have been on another disk too.
/// It is only ever in an answer.
pub fn moved_whole(shared: u64) -> Position {
    Position { term: 0, index: MOVED_WHOLE.saturating_add(shared) }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Provenance {
    pub history: History,
    /// How far the log may once have reached, from when the replica was found to lack entries until it has
    /// recovered. It is the zero position for a new replica, and once the operator has accepted the loss.
    pub lost: Option<Position>,
    /// Whether the operator has accepted the loss, until the replica has recovered.
    pub is_accepted: bool,
}

impl Provenance {
    /// Whether the disk is known to be blank, old or a copy, and the operator has not accepted that.
    pub fn has_lost_data(&self) -> bool {
        self.lost.is_some() && !self.is_accepted
    }

    /// The inverse of [`moved_whole`].
    pub fn shared_if_moved_whole(&self) -> Option<u64> {
        self.lost.filter(|it| it.term == 0)?.index.checked_sub(MOVED_WHOLE)
    }
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct History {
    /// 0 until the replica has heard from a leader.
    pub id: u32,
    pub reach: Reach,
}

/// How far the first entry of a history is known to have got.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum Reach {
    /// A later leader may still replace it, and choose another id.
    #[default]
    Proposed,
    Committed,
    HeldByAll,
}

impl History {
    pub fn conflicts_with(self, other: History) -> bool {
        self.id != other.id && self.reach.min(other.reach) >= Reach::Committed
    }

    /// Takes in the history of the current leader. Every later leader has the first committed entry, and
    /// took the id before it took that entry.
    pub fn follow(&mut self, leaders: History) {
        if self.id == leaders.id {
            self.reach = self.reach.max(leaders.reach);
        } else if self.reach == Reach::Proposed && leaders.id != 0 {
            *self = leaders;
        }
    }
}
