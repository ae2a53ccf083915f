//! Rebuilds the packets of one connection from their deltas, in order.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;

use super::message::{Instruction, Message, Reply, encode_onto, malformed};
use super::originals::{Holders, Original, OriginalId, Originals};
use crate::transport::Payload;
use crate::transport::frame::{self, Assembler, Batch, Decoder};

/// A few bytes may stand for megabytes, so no more is rebuilt until a batch of this size has been delivered.
const BATCH_BYTES_FULL: usize = 1 << 20;

/// An original, which may have been asked for and not have come yet.
#[derive(Clone)]
enum Source {
    Held(Arc<Original>),
    Wanted(Arc<OnceLock<Arc<Original>>>),
}

pub struct Receiver {
    originals: Arc<Originals>,
    assembler: Assembler<Message>,
    packet_bytes_max: usize,
    /// Each with the sources of its `Use` instructions.
    waiting: VecDeque<(Message, Vec<Source>, std::time::Instant)>,
    wanted: HashMap<OriginalId, Arc<OnceLock<Arc<Original>>>>,
    replies: Vec<u8>,
}

impl Source {
    fn get(&self) -> Option<&Original> {
        match self {
            Source::Held(original) => Some(original),
            Source::Wanted(cell) => cell.get().map(|original| &**original),
        }
    }
}

impl Receiver {
    pub fn new(originals: Arc<Originals>, packet_bytes_max: usize) -> Receiver {
        let (waiting, wanted, replies) = Default::default();
        // A message also has instructions, and originals of up to four times the packet's size.
        let assembler = Assembler::new(packet_bytes_max.saturating_mul(6));
        Receiver { originals, assembler, packet_bytes_max, waiting, wanted, replies }
    }

    /// Keeps the originals that the message brings, and asks for those that it needs.
    fn admit(&mut self, message: Message) -> io::Result<()> {
        let (mut sources, mut brought) = (Vec::new(), None);
        for instruction in message.instructions() {
            match instruction? {
                (Instruction::Keep(id), frame) => {
                    let original = self.originals.keep(id, frame.ok_or_else(malformed)?.clone());
                    crate::x::stage(if self.wanted.contains_key(&id) { "resentKB" } else { "keptKB" }, original.bytes.len() as i64);
                    self.wanted.remove(&id).map(|cell| cell.set(original.clone()));
                    brought = Some(original);
                }
                (Instruction::Use(id, _), _) => {
                    let held = brought.take_if(|it| it.id == id).or_else(|| self.originals.get(id));
                    sources.push(held.map_or_else(|| self.want(id), Source::Held));
                }
                _ => {}
            }
        }
        self.waiting.push_back((message, sources, std::time::Instant::now()));
        Ok(())
    }

    fn want(&mut self, id: OriginalId) -> Source {
        let cell = self.wanted.entry(id).or_insert_with(|| {
            crate::x::stage("want", 0);
            encode_onto(&mut self.replies, &Reply::Want(id));
            Arc::default()
        });
        Source::Wanted(cell.clone())
    }

    fn rebuild<P: Payload>(
        &mut self,
        message: &Message,
        sources: &[Source],
    ) -> io::Result<Option<P>> {
        let delta_count = sources.len();
        let mut sources = sources.iter().filter_map(Source::get);
        let mut next_source = |holders: Holders| {
            sources.next().inspect(|it| _ = it.add_holders(holders)).ok_or_else(malformed)
        };
        let (mut original, mut parts, mut frames) = (&[][..], Vec::new(), Vec::new());
        frames.reserve(message.frames().count() + delta_count);
        let mut room_bytes = self.packet_bytes_max;
        let mut take_room = |bytes: usize| {
            let left = room_bytes.checked_sub(frame::HEADER_BYTES + bytes);
            left.map(|left| room_bytes = left)
                .ok_or_else(|| io::Error::other("a packet is too long"))
        };
        for instruction in message.instructions() {
            let (instruction, frame) = instruction?;
            match instruction {
                Instruction::Keep(_) => {}
                Instruction::Whole => {
                    let frame = frame.ok_or_else(malformed)?;
                    take_room(frame.len())?;
                    frames.push(frame.clone());
                }
                Instruction::Use(_, holders) => original = &next_source(holders)?.bytes,
                Instruction::Old { start, length } => {
                    let old = original.get(start..).and_then(|rest| rest.get(..length));
                    parts.push(old.ok_or_else(malformed)?);
                }
                Instruction::New(bytes) => parts.push(bytes),
                Instruction::End => {
                    take_room(parts.iter().map(|part| part.len()).sum())?;
                    frames.push(parts.concat().into());
                    parts.clear();
                }
                Instruction::WantReceipt => encode_onto(&mut self.replies, &Reply::Receipt),
            }
        }
        match frames.is_empty() {
            true => Ok(None),
            false => P::assemble(&mut frames)?.ok_or_else(malformed).map(Some),
        }
    }
}

impl<P: Payload> Decoder<P> for Receiver {
    fn feed(&mut self, input: &[u8]) -> io::Result<()> {
        self.assembler.feed(input)
    }

    fn take_batch(&mut self) -> io::Result<Option<Batch<P>>> {
        for message in self.assembler.take_batch()?.into_iter().flat_map(|batch| batch.packets) {
            self.admit(message)?;
        }
        let mut batch = Batch { packets: Vec::new(), bytes: 0 };
        let is_ready =
            |(_, sources, _): &mut (_, Vec<Source>, _)| sources.iter().all(|it| it.get().is_some());
        while batch.bytes < BATCH_BYTES_FULL
            && let Some((message, sources, at)) = self.waiting.pop_front_if(is_ready)
        {
            let packet: Option<P> = self.rebuild(&message, &sources)?;
            crate::x::since("rebuild", at);
            batch.bytes += packet.as_ref().map_or(0, frame::size_bytes);
            batch.packets.extend(packet);
        }
        Ok((!batch.packets.is_empty()).then_some(batch))
    }

    fn is_within_a_packet(&self) -> bool {
        self.assembler.is_within_a_packet() || !self.waiting.is_empty()
    }

    fn take_replies(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.replies)
    }
}
