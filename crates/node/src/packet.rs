//! What nodes say to each other.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Each lane between two nodes is ordered by itself, and may lose packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    /// Small things that must not wait: pings, votes, acknowledgements and verdicts.
    Control,
    /// Appends, commands and small offers.
    Normal,
    /// Large offers, snapshots and code.
    Bulk,
}

impl Lane {
    pub const ALL: [Lane; 3] = [Lane::Control, Lane::Normal, Lane::Bulk];
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Packet {}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a peer's packet cannot be read: {0}")]
pub struct MalformedPacket(String);

impl Packet {
    /// Appends it to the buffer.
    pub fn encode_into(&self, _buffer: &mut Vec<u8>) {}

    pub fn decode(_bytes: Bytes) -> Result<Packet, MalformedPacket> {
        Ok(Packet {})
    }

    /// Roughly its encoded size, without encoding it.
    pub fn size_bytes(&self) -> usize {
        0
    }
}
