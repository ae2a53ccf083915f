//! What a retiring place tells the coordinator about itself.

use serde::{Deserialize, Serialize};

use crate::ids::LaunchKey;

/// What keeps a place from retiring.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Occupancy {
    pub agents: u64,
    pub servers: u64,
    /// It is 0 once the operator has saved them.
    pub rows: u64,
    /// Whether it has long owed something to a place that does not answer. It could not hand over until that does.
    pub has_overdue_letters: bool,
    /// The size of the outcomes and mailboxes that a successor would be sent.
    pub handover_bytes: u64,
    /// The most that this place's disks could be handed by another place.
    pub room_bytes: u64,
    /// It is known only after a `Thaw` that named the successor's room.
    pub fit: Option<HandoverFit>,
    /// The launches that the first few residents belong to.
    pub launches: Vec<LaunchKey>,
}

/// How a handover compares with the room that the successor was last known to have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HandoverFit {
    /// Outcomes are compressed, so this may be far less than [`Occupancy::handover_bytes`].
    pub stored_bytes: u64,
    pub room_bytes: u64,
}

impl Occupancy {
    /// What the handover would take of the successor's disks, at most.
    pub fn stored_bytes(&self) -> u64 {
        self.fit.map_or(self.handover_bytes, |it| it.stored_bytes)
    }

    pub fn allows_freezing(&self, drops_tables: bool) -> bool {
        self.agents + self.servers == 0 && (self.rows == 0 || drops_tables)
    }
}
