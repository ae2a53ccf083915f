//! Taking a backup, and loading one into a new cluster.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A backup whose places are ready to be read.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BackupCut {
    /// The cluster map that goes with the places' copies, encoded, in base 64.
    pub map: String,
}

/// The first line of a response that has a piece of a backup. The piece's bytes follow it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PieceHead {
    /// Pieces fit together only if they agree on this number.
    pub encoding: u64,
    /// Whether no piece follows.
    pub last: bool,
    /// The BLAKE3 hash of the piece.
    pub checksum: String,
    /// With a place's first piece: the programs that it needs.
    pub programs: Vec<String>,
}

/// How much of its state a place of a restored cluster has.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Loaded {
    /// The offset of the piece that it wants next, or `null` once it is whole.
    #[schema(required)]
    pub next: Option<u64>,
}
