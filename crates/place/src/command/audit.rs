//! The commands of an audit, which `leader/audit.rs` explains.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{ClosedBatches, Phase};
use crate::agent::cancellation::Cancellation;
use crate::ids::{Era, LaunchKey, Name, PlaceId, Sequence};

/// Each variant's comment begins with its reply.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AuditCommand {
    /// Only format 13 sent this and the next. They keep the numbers of the others.
    Recall(BTreeSet<PlaceId>),
    Reconcile(Vec<Decided>),
    /// `Recollection`, about these places: the audited ones, and those that they answer for.
    RecallAll(BTreeSet<PlaceId>),
    /// `Done`, once the place agrees with all these facts, or has halted. It is `DoneInPart` if the place may have
    /// forgotten something that it sent, and with that where it came from.
    ReconcileAll(Vec<Fact>),
}

/// The highest number of a channel that has a verdict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decided {
    pub from: PlaceId,
    pub to: PlaceId,
    pub sequence: Sequence,
}

/// What one place knows that audited places should know too.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recollection {
    /// Each with the place that it is about.
    pub facts: Vec<(PlaceId, Fact)>,
    pub closed: ClosedBatches,
    /// The last phase of a loss recovery that the place has begun.
    pub reached: (Era, Phase),
}

/// Something that the rest of the cluster relies on a place to remember.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fact {
    /// It has made this offer.
    Offered(Decided),
    /// It has given a verdict on this offer, and on every earlier one of the channel but `unsettled`.
    Answered {
        latest: Decided,
        unsettled: BTreeSet<Sequence>,
    },
    /// It has been through this phase of a loss recovery, unless it is an added place, and was added later.
    Recovered {
        reached: (Era, Phase),
        is_added: bool,
    },
    /// So many places have retired, and can no longer say which of their offers it has answered.
    Retirements(u32),
    /// A launch at this home has been cancelled, or has been [sent a message](crate::KnownLaunch::HAS_MAIL).
    Marked {
        home: PlaceId,
        launch: LaunchKey,
        mark: Cancellation,
    },
    Closed(ClosedBatches),
    Table(Name),
    /// Another place cannot say what it took from this one and passed on. That place has forgotten it, or was lost in this era.
    Unaccounted {
        lost_in: Option<Era>,
    },
}
