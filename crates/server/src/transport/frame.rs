//! The framing of packets on a connection. A *frame* is a length in four little-endian bytes,
//! followed by that many bytes. A packet consists of one or more frames.

use std::io::{self, IoSlice};
use std::mem;

use bytes::Bytes;

use super::Payload;

pub(super) const HEADER_BYTES: usize = 4;
/// The most memory that a peer can make this node allocate by sending only a header. The pages cost
/// nothing until they are written.
const FIRST_ALLOCATION_BYTES: usize = 8 << 20;
/// Beyond the first allocation, a buffer grows to this many times the bytes that have actually
/// arrived.
const GROWTH_FACTOR: usize = 4;

type Header = [u8; HEADER_BYTES];

/// What the packet takes on the wire.
pub(super) fn size_bytes(packet: &impl Payload) -> usize {
    packet.frames().map(|frame| HEADER_BYTES + frame.len()).sum()
}

pub(super) fn headers(packets: &[impl Payload]) -> Vec<Header> {
    let frames = packets.iter().flat_map(Payload::frames);
    frames.map(|frame| (frame.len() as u32).to_le_bytes()).collect()
}

/// Returns the bytes to send for these packets, in slices of at most `bytes_max`. Nothing is
/// copied.
pub(super) fn slices<'a>(
    packets: &'a [impl Payload],
    headers: &'a [Header],
    bytes_max: usize,
) -> Vec<IoSlice<'a>> {
    let mut slices = Vec::with_capacity(2 * headers.len());
    for (header, frame) in headers.iter().zip(packets.iter().flat_map(Payload::frames)) {
        slices.push(IoSlice::new(header));
        slices.extend(frame.chunks(bytes_max).map(IoSlice::new));
    }
    slices
}

/// Serde would otherwise write a slice one byte at a time.
pub(super) fn as_bytes<S: serde::Serializer>(bytes: &[u8], to: S) -> Result<S::Ok, S::Error> {
    to.serialize_bytes(bytes)
}

/// Makes packets of a byte stream that may arrive in pieces of any size.
pub(super) trait Decoder<P>: Send {
    fn feed(&mut self, input: &[u8]) -> io::Result<()>;
    /// Some of the packets that have been completed since the last call, if there are any.
    fn take_batch(&mut self) -> io::Result<Option<Batch<P>>>;
    fn is_within_a_packet(&self) -> bool;
    /// What must be sent back.
    fn take_replies(&mut self) -> Vec<u8> {
        Vec::new()
    }
}

/// Reassembles packets from their frames.
///
/// Each frame gets its own allocation, of exactly its size. A frame may be kept for hours, and if
/// frames shared a buffer, one small frame would keep the whole buffer in memory.
pub(super) struct Assembler<P> {
    max_bytes: usize,
    header: Vec<u8>,
    body: Vec<u8>,
    /// The frames so far of a packet that is not complete yet.
    frames: Vec<Bytes>,
    frames_bytes: usize,
    batch: Batch<P>,
}

pub(super) struct Batch<P> {
    pub packets: Vec<P>,
    pub bytes: usize,
}

impl<P: Payload> Assembler<P> {
    pub fn new(max_bytes: usize) -> Assembler<P> {
        let batch = Batch { packets: Vec::new(), bytes: 0 };
        let (header, body, frames) = Default::default();
        Assembler { max_bytes, header, body, frames, frames_bytes: 0, batch }
    }

    fn finish_frame(&mut self) -> io::Result<()> {
        self.header.clear();
        self.frames.push(mem::take(&mut self.body).into());
        if let Some(packet) = P::assemble(&mut self.frames)? {
            self.batch.packets.push(packet);
            self.batch.bytes += mem::take(&mut self.frames_bytes);
        }
        Ok(())
    }
}

impl<P: Payload> Decoder<P> for Assembler<P> {
    fn feed(&mut self, mut input: &[u8]) -> io::Result<()> {
        while !input.is_empty() {
            fill(&mut self.header, HEADER_BYTES, &mut input);
            let Some(header) = self.header.first_chunk() else { break };
            let length = u32::from_le_bytes(*header) as usize;
            let packet_bytes = self.frames_bytes + HEADER_BYTES + length;
            if packet_bytes > self.max_bytes {
                let complaint = format!("a packet of {packet_bytes} bytes is too long");
                return Err(io::Error::other(complaint));
            }
            fill(&mut self.body, length, &mut input);
            if self.body.len() == length {
                self.frames_bytes = packet_bytes;
                self.finish_frame()?;
            }
        }
        Ok(())
    }

    fn is_within_a_packet(&self) -> bool {
        !self.header.is_empty() || !self.frames.is_empty()
    }

    fn take_batch(&mut self) -> io::Result<Option<Batch<P>>> {
        let is_ready = !self.batch.packets.is_empty();
        Ok(is_ready.then(|| mem::replace(&mut self.batch, Batch { packets: Vec::new(), bytes: 0 })))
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
    use waypoint_node::Encoded;

    use super::*;

    #[test]
    fn frames_survive_being_cut_anywhere() {
        let packets = [0, 1, 300, 0, 7, 0].map(|length| Bytes::from(vec![length as u8; length]));
        let headers = headers(&packets);
        let stream: Vec<u8> =
            slices(&packets, &headers, 64).iter().flat_map(|slice| slice.to_vec()).collect();
        for piece_bytes in 1..=stream.len() {
            let mut assembler = Assembler::<Bytes>::new(HEADER_BYTES + 300);
            stream.chunks(piece_bytes).for_each(|piece| assembler.feed(piece).unwrap());
            let batch = assembler.take_batch().unwrap().unwrap();
            assert_eq!((batch.packets, batch.bytes), (packets.to_vec(), stream.len()));
        }
    }

    #[test]
    fn packets_of_several_frames_survive_being_cut_anywhere() {
        let packet = |head: &'static [u8], lengths: &[usize]| Encoded {
            head: head.into(),
            bodies: lengths.iter().map(|length| vec![*length as u8; *length].into()).collect(),
            images: Vec::new(),
        };
        let packets = [packet(&[2, 0, 1], &[90, 7]), packet(&[0], &[]), packet(&[1, 5], &[100])];
        let headers = headers(&packets);
        let stream: Vec<u8> =
            slices(&packets, &headers, 64).iter().flat_map(|slice| slice.to_vec()).collect();
        let largest_bytes = size_bytes(&packets[0]);
        for piece_bytes in 1..=stream.len() {
            let mut assembler = Assembler::<Encoded>::new(largest_bytes);
            stream.chunks(piece_bytes).for_each(|piece| assembler.feed(piece).unwrap());
            let batch = assembler.take_batch().unwrap().unwrap();
            assert_eq!((&batch.packets[..], batch.bytes), (&packets[..], stream.len()));
        }
        assert!(Assembler::<Encoded>::new(largest_bytes - 1).feed(&stream).is_err());
    }

    #[test]
    fn a_header_alone_allocates_little() {
        let mut assembler = Assembler::<Bytes>::new(1 << 31);
        assembler.feed(&[0, 0, 0, 0x40, 1, 2, 3]).unwrap();
        assert!(assembler.body.capacity() <= FIRST_ALLOCATION_BYTES);
    }
}
