//! The chunks that this node has fetched most recently, from any peer.

use std::collections::VecDeque;

use bytes::Bytes;
use foldhash::HashMap;

use super::parcel::ChunkHash;

#[derive(Default)]
pub(in crate::transport) struct Cache {
    chunks: HashMap<ChunkHash, Bytes>,
    /// Oldest first.
    order: VecDeque<ChunkHash>,
    bytes: usize,
}

impl Cache {
    pub(super) fn get(&self, hash: &ChunkHash) -> Option<Bytes> {
        self.chunks.get(hash).cloned()
    }

    pub(super) fn insert(&mut self, hash: ChunkHash, chunk: Bytes, bytes_max: usize) {
        let bytes = chunk.len();
        if self.chunks.insert(hash, chunk).is_none() {
            self.order.push_back(hash);
            self.bytes += bytes;
        }
        while let Some(oldest) = self.order.pop_front_if(|_| self.bytes > bytes_max) {
            self.bytes -= self.chunks.remove(&oldest).map_or(0, |chunk| chunk.len());
        }
    }
}
