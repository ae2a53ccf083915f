//! Frames: a length in four little-endian bytes, and then that many bytes. A packet is one or more.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::mem;
use std::sync::Arc;

use bytes::Bytes;

use super::Payload;
use super::skip::{self, Cache, Expected, Layout};

const HEADER_BYTES: usize = 4;
/// All that a header alone can make us allocate. Its pages cost nothing until they are written.
const FIRST_ALLOCATION_BYTES: usize = 8 << 20;
/// After that, room is made for this many times what has really arrived.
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

/// The stream for these packets, in slices of at most `bytes_max`. Nothing is copied.
pub(super) fn slices<'a>(
    packets: &'a [impl Payload],
    headers: &'a [Header],
    bytes_max: usize,
    mut answered: &[(&'a [u8], bool)],
) -> Vec<IoSlice<'a>> {
    let mut slices = Vec::with_capacity(2 * headers.len());
    for (header, frame) in headers.iter().zip(packets.iter().flat_map(Payload::frames)) {
        slices.push(IoSlice::new(header));
        let mut left_bytes = frame.len();
        if answered.is_empty() || !skip::is_chunked(left_bytes) {
            slices.extend(frame.chunks(bytes_max).map(IoSlice::new));
            continue;
        }
        while left_bytes > 0
            && let Some((chunk, is_held)) = answered.split_off_first()
        {
            left_bytes -= chunk.len();
            slices.extend((!is_held).then(|| IoSlice::new(chunk)));
        }
    }
    slices
}

/// Turns a stream, cut anywhere, back into packets.
///
/// Each frame gets an allocation of its own, and of its own size. It may be kept for hours, so a
/// shared buffer would be pinned by its smallest part.
pub(super) struct Assembler<P> {
    max_bytes: usize,
    header: Vec<u8>,
    body: Vec<u8>,
    /// The frames of a packet that has more to come.
    frames: Vec<Bytes>,
    frames_bytes: usize,
    batch: Batch<P>,
    cache: Arc<Cache>,
    is_question: bool,
    expected: VecDeque<Expected>,
    layout: Layout,
    /// To the last question, if it is yet to be sent.
    pub answer: Vec<u8>,
    /// What has really crossed the wire, since it was last counted.
    pub fed_bytes: usize,
}

pub(super) struct Batch<P> {
    pub packets: Vec<P>,
    pub bytes: usize,
}

impl<P: Payload> Assembler<P> {
    pub fn new(max_bytes: usize, cache: Arc<Cache>) -> Assembler<P> {
        let batch = Batch { packets: Vec::new(), bytes: 0 };
        let (header, body, frames) = Default::default();
        let (is_question, expected, layout, answer) = Default::default();
        Assembler {
            max_bytes,
            header,
            body,
            frames,
            frames_bytes: 0,
            batch,
            cache,
            is_question,
            expected,
            layout,
            answer,
            fed_bytes: 0,
        }
    }

    pub fn feed(&mut self, mut input: &[u8]) -> io::Result<()> {
        self.fed_bytes += input.len();
        while !input.is_empty() {
            fill(&mut self.header, HEADER_BYTES, &mut input);
            let Some(header) = self.header.first_chunk() else { break };
            let length = u32::from_le_bytes(*header) as usize;
            if length == skip::QUESTION_MARK as usize {
                self.header.clear();
                self.is_question = true;
                continue;
            }
            let packet_bytes = self.frames_bytes + HEADER_BYTES + length;
            if packet_bytes > self.max_bytes {
                let complaint = format!("a packet of {packet_bytes} bytes is too long");
                return Err(io::Error::other(complaint));
            }
            if !self.expected.is_empty() && skip::is_chunked(length) {
                self.fill_by_chunks(length, &mut input)?;
            } else {
                fill(&mut self.body, length, &mut input);
            }
            if self.body.len() == length {
                self.frames_bytes = packet_bytes;
                self.finish_frame()?;
            }
        }
        Ok(())
    }

    fn fill_by_chunks(&mut self, length: usize, input: &mut &[u8]) -> io::Result<()> {
        self.body.reserve_exact(length - self.body.len());
        while self.body.len() < length {
            let start = self.layout.last().map_or(0, |(_, range)| range.end);
            let chunk = self.expected.front().filter(|chunk| chunk.size_bytes <= length - start);
            let chunk = chunk.ok_or_else(|| io::Error::other("chunks do not fit their frame"))?;
            let end = start + chunk.size_bytes;
            match &chunk.held {
                Some(held) => self.body.extend_from_slice(held),
                None => fill(&mut self.body, end, input),
            }
            if self.body.len() < end {
                break;
            }
            self.layout.push((chunk.hash, start..end));
            self.expected.pop_front();
        }
        Ok(())
    }

    fn finish_frame(&mut self) -> io::Result<()> {
        self.header.clear();
        let frame = Bytes::from(mem::take(&mut self.body));
        if mem::take(&mut self.is_question) {
            self.expected = self.cache.look_up(&frame)?;
            self.answer = self.expected.iter().map(|it| u8::from(it.held.is_some())).collect();
            self.frames_bytes = 0;
            return Ok(());
        }
        if !self.layout.is_empty() {
            self.cache.insert(&frame, mem::take(&mut self.layout));
        }
        self.frames.push(frame);
        if let Some(packet) = P::assemble(&mut self.frames)? {
            self.batch.packets.push(packet);
            self.batch.bytes += mem::take(&mut self.frames_bytes);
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
        let headers = headers(&packets);
        let stream: Vec<u8> =
            slices(&packets, &headers, 64, &[]).iter().flat_map(|slice| slice.to_vec()).collect();
        for piece_bytes in 1..=stream.len() {
            let mut assembler = Assembler::<Bytes>::new(HEADER_BYTES + 300, Arc::default());
            stream.chunks(piece_bytes).for_each(|piece| assembler.feed(piece).unwrap());
            let batch = assembler.take_batch().unwrap();
            assert_eq!((batch.packets, batch.bytes), (packets.to_vec(), stream.len()));
        }
    }

    #[test]
    fn a_header_alone_allocates_little() {
        let mut assembler = Assembler::<Bytes>::new(1 << 31, Arc::default());
        assembler.feed(&[0, 0, 0, 0x40, 1, 2, 3]).unwrap();
        assert!(assembler.body.capacity() <= FIRST_ALLOCATION_BYTES);
    }
}
