//! A launcher's lease, as clients write it.

use serde::{Deserialize, Serialize};

use waypoint_primitives::ids::Name;

/// Of two copies of one lease, the greater is the newer.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lease {
    /// The launcher draws it at random.
    pub id: Name,
    pub renewal: u64,
    pub state: LeaseState,
    /// Launchers that begin with the same launch have the same one. It is `None` before that launch.
    pub fingerprint: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LeaseState {
    Sending,
    /// A reader saw that the launcher had stopped renewing. It may be dead, or only paused.
    Expired,
    /// Since its last renewal, a repeat of the launcher has finished or the batch has been cancelled.
    Overtaken,
    /// The launcher failed. With the highest number, the lease was closed after it had been overtaken.
    Abandoned,
    /// The launcher sent all of its input.
    Finished,
}

impl Lease {
    /// Whether the other launcher may have sent what this one had yet to send.
    pub fn may_be_repeated_by(&self, other: &Lease) -> bool {
        self.fingerprint.is_none() || self.fingerprint == other.fingerprint
    }

    /// Notes that readers no longer need this launcher if it stays silent.
    pub fn overtake(&mut self) {
        match self.state {
            LeaseState::Sending => self.state = LeaseState::Overtaken,
            LeaseState::Expired => (self.renewal, self.state) = (u64::MAX, LeaseState::Abandoned),
            LeaseState::Overtaken | LeaseState::Abandoned | LeaseState::Finished => {}
        }
    }
}
