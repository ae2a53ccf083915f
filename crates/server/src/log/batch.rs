//! A batch of the node's writes, on its way to the log.
//!
//! Before a batch can be written it must be *prepared*: encoded, checksummed and deduplicated. That
//! is most of the log's CPU time, and it does not depend on the batches before it. So any thread may
//! prepare a batch, while the log's thread is waiting for a sync. If none has begun when the log's
//! thread reaches the batch, that thread prepares the batch itself.

use std::sync::OnceLock;

use waypoint_node::{Write, WriteNumber};

use super::deduplicate::Deduplicator;
use super::frame::Draft;
use super::item;
use crate::anchors::Anchor;

pub struct Batch {
    pub number: WriteNumber,
    pub size_bytes: usize,
    pub writes: Vec<Write>,
    /// Whether a thread other than the log's has been asked to prepare it.
    pub is_handed_over: bool,
    prepared: OnceLock<Prepared>,
}

pub struct Prepared {
    pub draft: Draft,
    /// The anchors of the bytes to be written, with offsets from the start of the draft's values.
    pub anchors: Vec<Anchor>,
}

impl Batch {
    pub fn new(number: WriteNumber, writes: Vec<Write>) -> Batch {
        let size_bytes = writes.iter().map(Write::size_bytes).sum();
        Batch { number, size_bytes, writes, is_handed_over: false, prepared: OnceLock::new() }
    }

    /// Prepares the batch once. If another thread is doing so, this waits for it.
    pub fn prepare(&self, deduplicator: &Deduplicator) -> &Prepared {
        self.prepared.get_or_init(|| {
            let mut search = deduplicator.search();
            let draft = item::draft_of(&self.writes, |draft, key, fields, data| {
                search.put(draft, key, fields, data)
            });
            Prepared { draft, anchors: search.into_anchors() }
        })
    }

    pub fn awaits_another_thread(&self) -> bool {
        self.is_handed_over && self.prepared.get().is_none()
    }

    /// Prepares the batch again, without any reference to earlier frames.
    pub fn prepare_in_full(&self) -> Prepared {
        Prepared { draft: item::draft_of(&self.writes, Draft::put), anchors: Vec::new() }
    }
}
