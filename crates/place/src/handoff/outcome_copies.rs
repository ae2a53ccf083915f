//! The changes and letters by which outcomes get their second copies. `state/outcome_copies.rs` explains them.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use waypoint_machine::ProgramHash;

use crate::agent::report::Outcome;
use crate::command::Salvaged;
use crate::home::ListId;
use crate::ids::{Name, PlaceId, owner_of};

/// Some consecutive outcomes of a list, which another place is to be sent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Consignment {
    pub list: ListId,
    pub purpose: Purpose,
    pub positions: Range<u64>,
    pub urgency: Urgency,
}

impl Consignment {
    pub(crate) fn new(list: ListId, purpose: Purpose, positions: Range<u64>) -> Consignment {
        Consignment { list, purpose, positions, urgency: Urgency::Low }
    }
}

/// How much of its room a witness is asked to give up for some copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Urgency {
    /// Another place may have more.
    Low,
    /// No place has plenty, and the outcomes are shown already.
    Medium,
    /// No place has plenty, and nobody can read the outcomes until one takes them.
    High,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Purpose {
    /// They go to a witness, so that they can be shown.
    Show,
    /// They are shown already, and go to a witness because they have no second copy.
    Repair,
    /// They are the copies that were sent to `witness`, and go to the stand-in of their home.
    Return { witness: PlaceId },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum CopyChange {
    Send {
        to: PlaceId,
        consignment: Consignment,
    },
    /// Shows the outcomes up to this position, although they have no witness.
    ShowAlone {
        list: ListId,
        end: u64,
    },
    /// Drops the arguments of the launches that have these outcomes.
    Release {
        consignment: Consignment,
        registrars: Range<u32>,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum CopyLetter {
    /// To a witness.
    Copies { list: ListId, outcomes: Vec<Arc<Outcome>>, urgency: Urgency },
    /// To a registrar: these launches no longer need their arguments.
    Release { batch: Name, ids: Vec<Name> },
    /// From a witness to a stand-in.
    Returned(Salvaged),
}

impl CopyLetter {
    pub fn owner(&self) -> &str {
        let (CopyLetter::Copies { list: ListId { batch, .. }, .. }
        | CopyLetter::Release { batch, .. }
        | CopyLetter::Returned(Salvaged { batch, .. })) = self;
        owner_of(batch)
    }

    pub fn programs(&self) -> Vec<ProgramHash> {
        match self {
            CopyLetter::Copies { outcomes, .. } => {
                outcomes.iter().filter_map(|it| it.program()).collect()
            }
            CopyLetter::Returned(salvaged) => {
                let of_outcomes = salvaged.outcomes.iter().map(|it| it.outcome.program());
                let of_states = salvaged.left.iter().map(|(.., saved)| saved.needed_program());
                let of_leftovers = salvaged.leftovers.iter().map(|it| it.leftovers.program());
                of_outcomes.chain(of_states).chain(of_leftovers).flatten().collect()
            }
            CopyLetter::Release { .. } => Vec::new(),
        }
    }

    pub fn size_bytes(&self) -> usize {
        match self {
            CopyLetter::Copies { outcomes, .. } => outcomes.iter().map(|it| it.size_bytes()).sum(),
            CopyLetter::Returned(salvaged) => salvaged.size_bytes(),
            CopyLetter::Release { ids, .. } => ids.iter().map(|id| id.len()).sum(),
        }
    }
}
