//! Switching a cluster to a newer release's format.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Finalized {
    /// The one that the cluster now uses.
    pub format: u8,
}
