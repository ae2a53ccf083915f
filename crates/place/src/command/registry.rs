//! The commands that only a registry takes. `state/registry.rs` explains them. They need format 15.

use serde::{Deserialize, Serialize};

use super::ClosedBatches;
use crate::agent::cancellation::Cancellation;
use crate::ids::{Name, PlaceId};

/// Each variant's comment begins with its reply.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RegistryCommand {
    /// `Homes`: those of the launches that have been claimed here.
    ListHomes(BatchChoice),
    /// `Done`, once these places are bound to hear that the batch is closed, whenever they return.
    Pass { batch: Name, closing: Closing, places: Vec<PlaceId> },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum BatchChoice {
    Named(Name),
    WithPrefix(Name),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Closing {
    Cancelled(Cancellation),
    Forgotten,
}

impl ClosedBatches {
    /// A list without a name.
    pub(crate) fn blank() -> ClosedBatches {
        let (is_complete, cancelled, forgotten, doubtful) = Default::default();
        ClosedBatches { is_complete, cancelled, forgotten, doubtful }
    }

    pub(crate) fn of_one(batch: Name, closing: Closing) -> ClosedBatches {
        let mut closed = ClosedBatches::blank();
        match closing {
            Closing::Cancelled(reason) => closed.cancelled.push((batch, reason)),
            Closing::Forgotten => closed.forgotten.insert(batch),
        }
        closed
    }
}
