//! Frames: a packet's length in four little-endian bytes, and then the packet.

use std::io;
use std::mem;

use bytes::Bytes;

use super::Payload;

const HEADER_BYTES: usize = 4;
/// All that a header alone can make us allocate.
const FIRST_ALLOCATION_BYTES: usize = 256 << 10;
/// After that, room is made for this many times what has really arrived.
const GROWTH_FACTOR: usize = 4;

/// Appends the packet's frame, unless it is too long: then it returns false.
pub(super) fn append(buffer: &mut Vec<u8>, packet: &impl Payload, max_bytes: usize) -> bool {
    let start = buffer.len();
    buffer.extend_from_slice(&[0; HEADER_BYTES]);
    packet.encode_into(buffer);
    let length = buffer.len() - start - HEADER_BYTES;
    if length > max_bytes {
        buffer.truncate(start);
        return false;
    }
    buffer[start..][..HEADER_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
    true
}

/// Turns a stream, cut anywhere, back into packets.
///
/// Each frame gets an allocation of its own, and of its own size. A packet's fields are slices of
/// its frame and may be kept for hours, so a shared buffer would be pinned by its smallest part.
pub(super) struct Assembler<P> {
    max_bytes: usize,
    header: Vec<u8>,
    body: Vec<u8>,
    batch: Batch<P>,
}

pub(super) struct Batch<P> {
    pub packets: Vec<P>,
    pub bytes: usize,
}

impl<P: Payload> Assembler<P> {
    pub fn new(max_bytes: usize) -> Assembler<P> {
        let batch = Batch { packets: Vec::new(), bytes: 0 };
        Assembler { max_bytes, header: Vec::new(), body: Vec::new(), batch }
    }

    pub fn feed(&mut self, mut input: &[u8]) -> io::Result<()> {
        while !input.is_empty() {
            fill(&mut self.header, HEADER_BYTES, &mut input);
            let Some(header) = self.header.first_chunk() else { break };
            let length = u32::from_le_bytes(*header) as usize;
            if length > self.max_bytes {
                return Err(io::Error::other(format!("a frame of {length} bytes is too long")));
            }
            fill(&mut self.body, length, &mut input);
            if self.body.len() == length {
                self.header.clear();
                self.batch.packets.push(P::decode(Bytes::from(mem::take(&mut self.body)))?);
                self.batch.bytes += HEADER_BYTES + length;
            }
        }
        Ok(())
    }

    /// The packets that have been completed since the last call, if any.
    pub fn take_batch(&mut self) -> Option<Batch<P>> {
        let is_ready = !self.batch.packets.is_empty();
        is_ready.then(|| mem::replace(&mut self.batch, Batch { packets: Vec::new(), bytes: 0 }))
    }
}

/// Moves input into the buffer until that holds `wanted` bytes.
fn fill(buffer: &mut Vec<u8>, wanted: usize, input: &mut &[u8]) {
    let (taken, rest) = input.split_at(input.len().min(wanted - buffer.len()));
    let arrived = buffer.len() + taken.len();
    if arrived > buffer.capacity() {
        let capacity = (arrived * GROWTH_FACTOR).max(FIRST_ALLOCATION_BYTES).min(wanted);
        buffer.reserve_exact(capacity - buffer.len());
    }
    buffer.extend_from_slice(taken);
    *input = rest;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_survive_being_cut_anywhere() {
        let packets = [0, 1, 300, 0, 7, 0].map(|length| Bytes::from(vec![length as u8; length]));
        let mut stream = Vec::new();
        for packet in &packets {
            assert!(append(&mut stream, packet, 300));
        }
        for piece_bytes in 1..=stream.len() {
            let mut assembler = Assembler::<Bytes>::new(300);
            stream.chunks(piece_bytes).for_each(|piece| assembler.feed(piece).unwrap());
            let batch = assembler.take_batch().unwrap();
            assert_eq!((batch.packets, batch.bytes), (packets.to_vec(), stream.len()));
        }
    }

    #[test]
    fn a_header_alone_allocates_little() {
        let mut assembler = Assembler::<Bytes>::new(1 << 30);
        assembler.feed(&[0, 0, 0, 0x40, 1, 2, 3]).unwrap();
        assert!(assembler.body.capacity() <= FIRST_ALLOCATION_BYTES);
    }
}
