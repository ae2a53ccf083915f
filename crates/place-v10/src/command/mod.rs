//! The parts of commands and replies that were stored.

mod lease;
mod loss_recovery;
mod salvage;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::lease::{Lease, LeaseState};
pub use self::loss_recovery::{LossRecoveryOrder, Phase};
pub use self::salvage::{
    Evidence, Found, LettersPrinted, Printed, Salvaged, SalvagedLeftovers, Trust,
};
use super::agent::report::Report;
use waypoint_primitives::ids::{AgentId, Name, PlaceId, SessionId, Timestamp};

/// Identifies a write, so that it applies once however often it is sent. A session has one write in
/// progress at a time, and numbers its writes upwards from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Once {
    pub session: SessionId,
    pub number: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Document {
    pub version: u64,
    pub bytes: Bytes,
}

/// The names of the batches in which no more launches may run, or may have run without trace.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClosedBatches {
    /// False if the sender was added lately, and still waits for these names itself.
    pub is_complete: bool,
    pub cancelled: Vec<Name>,
    pub forgotten: Vec<Name>,
    /// The batches in which a loss may have hidden launches, if the sender has that list.
    pub doubtful: Option<Vec<Name>>,
}

/// A summary of a failed agent. It is stored separately, so that listing failures needs no search of
/// the outcomes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Failed {
    /// The id of the agent's launch.
    pub id: Name,
    pub agent: AgentId,
    pub kind: String,
    pub message: String,
    pub place: PlaceId,
    pub at: Timestamp,
}

impl Failed {
    const TEXT_BYTES_MAX: usize = 200;

    pub fn new(id: Name, report: &Report, at: Timestamp) -> Failed {
        let cut = |text: &str| text[..text.floor_char_boundary(Failed::TEXT_BYTES_MAX)].to_owned();
        let (kind, message) = (cut(&report.failure.kind), cut(&report.failure.message));
        Failed { id, agent: report.agent, kind, message, place: report.place, at }
    }
}
