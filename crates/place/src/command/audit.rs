//! The commands of an audit, which `leader/audit.rs` explains.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::ids::{PlaceId, Sequence};

/// Each variant's comment begins with its reply.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AuditCommand {
    /// `Decided`, for the channels from these places.
    Recall(BTreeSet<PlaceId>),
    /// `Done`, once the place can no longer issue any of these numbers a second time.
    Reconcile(Vec<Decided>),
}

/// The highest number of a channel that has a verdict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decided {
    pub from: PlaceId,
    pub to: PlaceId,
    pub sequence: Sequence,
}
