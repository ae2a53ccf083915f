//! What deltas look like on the wire.

use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::originals::{Holders, OriginalId};
use crate::transport::Payload;
use crate::transport::frame::as_bytes;

const COUNT_BYTES: usize = size_of::<u32>();

/// At most one packet. Its first frame is the number of frames that follow, and then instructions.
pub struct Message(Vec<Bytes>);

#[derive(Serialize, Deserialize)]
pub enum Instruction<'a> {
    /// The message's next frame is this original.
    Keep(OriginalId),
    /// The message's next frame is the packet's next.
    Whole,
    /// The ranges that follow are of this original.
    Use(OriginalId, Holders),
    Old {
        start: usize,
        length: usize,
    },
    New(#[serde(serialize_with = "as_bytes")] &'a [u8]),
    /// The old and new bytes since the last `End` are the packet's next frame.
    End,
    WantReceipt,
}

/// What the receiver sends back.
#[derive(Serialize, Deserialize)]
pub enum Reply {
    Want(OriginalId),
    /// It has rebuilt every packet up to the oldest request for a receipt that it had not yet answered.
    Receipt,
}

pub fn encode_onto(bytes: &mut Vec<u8>, value: &impl Serialize) {
    postcard::to_io(value, bytes).expect("writing to a vector cannot fail");
}

pub struct Builder {
    instructions: Vec<u8>,
    frames: Vec<Bytes>,
}

impl Builder {
    pub fn with_capacity(bytes: usize) -> Builder {
        let mut instructions = Vec::with_capacity(COUNT_BYTES + bytes);
        instructions.resize(COUNT_BYTES, 0);
        Builder { instructions, frames: vec![Bytes::new()] }
    }

    pub fn add(&mut self, instruction: Instruction<'_>) {
        encode_onto(&mut self.instructions, &instruction);
    }

    pub fn add_with_frame(&mut self, instruction: Instruction<'_>, frame: &Bytes) {
        self.add(instruction);
        self.frames.push(frame.clone());
    }

    pub fn finish(mut self) -> Message {
        let count = self.frames.len() as u32 - 1;
        self.instructions[..COUNT_BYTES].copy_from_slice(&count.to_le_bytes());
        self.frames[0] = self.instructions.into();
        Message(self.frames)
    }
}

impl Message {
    /// Each instruction, with the frame that it takes, if any.
    pub fn instructions(
        &self,
    ) -> impl Iterator<Item = io::Result<(Instruction<'_>, Option<&Bytes>)>> {
        let (mut rest, mut frames) = (&self.0[0][COUNT_BYTES..], self.0[1..].iter());
        std::iter::from_fn(move || {
            (!rest.is_empty()).then(|| {
                let instruction;
                (instruction, rest) = postcard::take_from_bytes(rest).map_err(|_| malformed())?;
                let takes_frame = matches!(instruction, Instruction::Keep(_) | Instruction::Whole);
                Ok((instruction, takes_frame.then(|| frames.next()).flatten()))
            })
        })
    }
}

impl Payload for Message {
    fn frames(&self) -> impl Iterator<Item = &Bytes> {
        self.0.iter()
    }

    fn assemble(frames: &mut Vec<Bytes>) -> io::Result<Option<Message>> {
        let count = frames[0].first_chunk().map(|count| u32::from_le_bytes(*count) as usize);
        // Each frame has an instruction.
        let count = count.filter(|count| *count < frames[0].len()).ok_or_else(malformed)?;
        Ok((frames.len() > count).then(|| Message(std::mem::take(frames))))
    }
}

pub fn malformed() -> io::Error {
    io::Error::other("a delta is malformed")
}
