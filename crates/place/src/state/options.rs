//! What versions after 13 have added to a place's state. See [`Options`](crate::Options).

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::ids::Name;
use crate::outside::History;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StateOption {
    /// Of each resource that has ever been unbound or out of reach.
    Histories(Arc<BTreeMap<Name, History>>),
    /// See `state/audit.rs`.
    Retirements(u32),
    /// It is never empty.
    Endings(Arc<super::due::Endings>),
    /// It needs format 15.
    Schedules(Arc<crate::schedules::Schedules>),
    /// Only at a registry. It needs format 15.
    BatchHomes(super::registry::BatchHomes),
    /// It needs format 16.
    Listed(Arc<crate::agent::cancellation::Listed>),
    /// It needs format 16.
    Walk(Box<super::loss_walk::Walk>),
    /// It needs format 16.
    ScheduleEpochs(crate::schedules::Epochs),
    /// It needs format 16.
    Recount(Box<super::recount::Recount>),
}
