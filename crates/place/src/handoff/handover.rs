//! The parts in which a retiring place sends the maps of its homes. `state/handover.rs` explains them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::ids::PlaceId;
use crate::store::map::Page;

/// A home, and the number of one of its kinds of key.
pub type MapId = (PlaceId, u8);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HandoverPart {
    pub attempt: u64,
    pub pages: Vec<(MapId, Page)>,
    /// `None` in the last part.
    pub next: Option<HandoverCursor>,
}

/// Where a part begins, and about how large it is to be.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HandoverCursor {
    pub map: MapId,
    pub key: Option<Bytes>,
    pub bytes_max: usize,
}

impl HandoverPart {
    pub fn size_bytes(&self) -> usize {
        self.pages.iter().map(|(_, page)| page.memory_bytes as usize).sum()
    }
}
