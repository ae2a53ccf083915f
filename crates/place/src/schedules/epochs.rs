//! Which of three places has the originals of the schedules, in a cluster with panels.
//!
//! The three *candidates* are registries of different panels. Each *epoch* belongs to one of them, which is then the first
//! keeper. They agree as in Paxos, with an epoch for a ballot, and `crates/model/src/keepers.rs` checks that:
//!
//! - A candidate serves an epoch once it and another have promised that epoch, and it has the other's copies.
//! - A revision names the epoch in which it was written, so it replaces those of all earlier epochs.
//! - A revision is confirmed once a second candidate has it, and has promised no later epoch.
//!
//! All of this needs format 16.

use serde::{Deserialize, Serialize};
use waypoint_primitives::panels::{PANELS, has_panels};

use crate::common::directory::Directory;
use crate::common::version::VERSION_16;
use crate::ids::{PlaceId, Timestamp};

const CANDIDATES: u32 = 3;
/// A revision that has an epoch has this bit, then the epoch, and then a time of day in milliseconds.
const EPOCH_BIT: u64 = 1 << 62;
const TIME_BITS: u32 = 45;

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize,
)]
pub struct Epoch(u32);

/// What a candidate has stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Epochs {
    pub promised: Epoch,
    pub served: Epoch,
}

impl Epoch {
    /// That of a cluster without candidates, and of the revisions from before format 16.
    pub const NONE: Epoch = Epoch(0);
    /// Any second place has confirmed the earlier revisions. So its keeper gives them to the candidate that promises it.
    pub const FIRST: Epoch = Epoch(CANDIDATES);
    /// It begins when a candidate is declared lost, and all the others must promise it. It is then like `NONE`.
    pub const LAST: Epoch = Epoch((1 << 16) * CANDIDATES / 2);

    pub fn of(revision: u64) -> Epoch {
        Epoch((revision.saturating_sub(EPOCH_BIT) >> TIME_BITS) as u32)
    }

    /// Revisions follow the time of day, so that a keeper that has lost some goes on above its copies.
    pub fn revision_after(self, revision: u64, now: Timestamp) -> u64 {
        let least = match self {
            Epoch::NONE => now.0.min(EPOCH_BIT / 2),
            _ => {
                EPOCH_BIT
                    | u64::from(self.0) << TIME_BITS
                    | (now.0 / 1000).min(1 << (TIME_BITS - 1))
            }
        };
        least.max(revision + 1)
    }

    /// The position of its keeper among the candidates.
    pub fn candidate(self) -> usize {
        (self.0 % CANDIDATES) as usize
    }

    /// How many candidates come between this epoch's and the one at this position, and that one's next epoch.
    pub fn next_of(self, candidate: usize) -> (u32, Epoch) {
        let turn = (candidate as u32 + 2 * CANDIDATES - self.0 % CANDIDATES - 1) % CANDIDATES;
        (turn, Epoch(self.0 + turn + 1).min(Epoch::LAST))
    }

    pub fn needs_a_second_candidate(self) -> bool {
        Epoch::NONE < self && self < Epoch::LAST
    }
}

impl Epochs {
    pub fn promise(self, epoch: Epoch) -> Epochs {
        Epochs { promised: self.promised.max(epoch), ..self }
    }

    pub fn serve(self, epoch: Epoch) -> Epochs {
        if self.promised == epoch { Epochs { served: epoch, ..self } } else { self }
    }

    pub fn serves(self, epoch: Epoch) -> bool {
        self.promised == epoch && self.served == epoch
    }

    pub fn may_confirm(self, revision: u64) -> bool {
        self.promised <= Epoch::of(revision)
    }
}

pub fn candidates(directory: &Directory) -> Option<[PlaceId; CANDIDATES as usize]> {
    let registrars = directory.registrars();
    let of_panel = |panel| PlaceId(registrars.start + panel * registrars.len() as u32 / PANELS);
    (has_panels(&registrars) && directory.cluster_version >= VERSION_16)
        .then(|| [0, 1, 2].map(of_panel))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_revision_names_its_epoch_whatever_the_clock_says() {
        let (mut revision, later) = (0, Epoch::FIRST.next_of(2).1);
        for epoch in [Epoch::NONE, Epoch::FIRST, later, Epoch::LAST] {
            for now in [0, 1_800_000_000_000_000, u64::MAX, 0].map(Timestamp) {
                let next = epoch.revision_after(revision, now);
                assert!(next > revision && Epoch::of(next) == epoch, "{epoch:?} {now:?}");
                revision = next;
            }
        }
    }

    #[test]
    fn the_candidates_take_turns_and_the_first_has_the_first_and_the_last_epoch() {
        assert_eq!([Epoch::NONE, Epoch::FIRST, Epoch::LAST].map(Epoch::candidate), [0; 3]);
        let turns = [(1, Epoch(6)), (2, Epoch(7)), (0, Epoch(5))];
        assert_eq!([0, 1, 2].map(|it| Epoch(4).next_of(it)), turns);
        assert_eq!(Epoch::LAST.next_of(1).1, Epoch::LAST);
    }
}
